//! The `[memory]` section: one budget for the requests and the disks of a node.
//!
//! Requests have fixed bounds, and the disks share what these leave.

use bytesize::ByteSize;
use serde::Deserialize;

use crate::AdmissionConfig;
use crate::error::{InvalidValue, check_range};

/// Downloads take up to 2.25 GiB, XML documents 1.8 GiB and rebuilds 1.5 GiB. Replies to other nodes,
/// cached manifests and idle buffers take the rest.
const FIXED_BYTES: u64 = 6 << 30;
const BYTES_PER_PERMIT: u64 = 20 << 20;
const BYTES_PER_WAITING_REQUEST: u64 = 512 << 10;
/// The register database's cache and log, and the listings of active uploads.
const CACHE_BYTES_PER_DISK: u64 = 8 << 20;
/// A disk is guaranteed almost half of this, which must hold the streams that keep it busy.
const MIN_BUFFER_BYTES_PER_DISK: u64 = 48 << 20;
/// However small the machine is, the default lets a few hard disks write their largest groups.
const MIN_DEFAULT_BUFFER_BYTES: u64 = 3 << 30;
/// The default is at most this for [`DENSE_NODE_DISK_COUNT`] disks, and in proportion for more.
const MAX_DEFAULT_BUDGET_BYTES: u64 = 16 << 30;
const DENSE_NODE_DISK_COUNT: u64 = 60;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MemoryConfig {
    /// The most memory that one node uses, apart from `write.straggler_budget`.
    pub budget: Option<ByteSize>,
}

/// Returns the part of the budget that is not for the disks' buffers.
fn compute_request_bytes(admission: &AdmissionConfig, disk_count: u64) -> u64 {
    FIXED_BYTES
        + BYTES_PER_PERMIT * admission.permits as u64
        + BYTES_PER_WAITING_REQUEST * admission.queue_limit as u64
        + CACHE_BYTES_PER_DISK * disk_count
}

impl MemoryConfig {
    /// Returns the memory for the buffers of a node's `disk_count` disks. `node_memory_bytes` is the
    /// node's share of its machine.
    pub fn compute_buffer_bytes(
        &self,
        admission: &AdmissionConfig,
        disk_count: usize,
        node_memory_bytes: u64,
    ) -> u64 {
        let disk_count = disk_count as u64;
        let request_bytes = compute_request_bytes(admission, disk_count);
        if let Some(budget) = self.budget {
            return budget.as_u64() - request_bytes;
        }
        let max_bytes = MAX_DEFAULT_BUDGET_BYTES * disk_count.max(DENSE_NODE_DISK_COUNT)
            / DENSE_NODE_DISK_COUNT;
        let min_buffer_bytes = MIN_DEFAULT_BUFFER_BYTES.max(MIN_BUFFER_BYTES_PER_DISK * disk_count);
        (node_memory_bytes / 2).min(max_bytes).saturating_sub(request_bytes).max(min_buffer_bytes)
    }

    /// `max_disk_count` is the most disks and spares of one node.
    pub(crate) fn validate_values(
        &self,
        admission: &AdmissionConfig,
        max_disk_count: usize,
    ) -> Result<(), InvalidValue> {
        let disk_count = max_disk_count as u64;
        let min_bytes = compute_request_bytes(admission, disk_count)
            + MIN_BUFFER_BYTES_PER_DISK * disk_count.max(1);
        let range = ByteSize::gib(min_bytes.div_ceil(1 << 30))..=ByteSize::tib(16);
        self.budget.map_or(Ok(()), |budget| check_range("memory.budget", budget, range))
    }
}
