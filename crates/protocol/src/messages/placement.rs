//! The load of a set, and the keys that it owns for other sets.

use barrow_disk_types::STALL_THRESHOLD;
use barrow_types::RegisterId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

use super::listing::DiskScan;
use crate::envelope::DiskCall;

/// The keys of one set that are being uploaded, as one member sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UploadCounts {
    pub active_count: u32,
    /// Those of the active uploads that may not show in the disk's queue yet.
    pub reserved_count: u32,
}

/// Needs no I/O.
#[derive(Serialize, Deserialize)]
pub struct ReadUploadLoad;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct UploadLoad {
    pub uploads: UploadCounts,
    /// The bytes per second at which the disk has written parts, if it has since it started.
    pub write_rate: Option<u64>,
    /// Whether the disk has written a part recently.
    pub is_rate_recent: bool,
}

impl DiskCall for ReadUploadLoad {
    const METHOD: &str = "placement.read_load";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = UploadLoad;
}

/// Counts an upload of `register` as active, unless over `max_active_count` are.
#[derive(Serialize, Deserialize)]
pub struct ReserveUpload {
    pub register: RegisterId,
    pub max_active_count: u32,
}

impl DiskCall for ReserveUpload {
    const METHOD: &str = "placement.reserve";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    /// The counts before the call.
    type Reply = UploadCounts;
}

/// Lets an idle disk measure how fast it writes. Concurrent calls share one measurement.
#[derive(Serialize, Deserialize)]
pub struct ProbeWriteSpeed;

impl DiskCall for ProbeWriteSpeed {
    const METHOD: &str = "placement.probe_speed";
    /// Long enough that a slow disk does not count as a node that answers late.
    const TIMEOUT: Duration = Duration::from_secs(20);
    /// Bytes per second, or `None` if the disk is writing shards or lacks ample space.
    type Reply = Option<u64>;
}

/// Lists a page of the index rows with `prefix` from `start`, even while the disk catches up.
#[derive(Serialize, Deserialize)]
pub struct ScanClaims {
    pub prefix: Bytes,
    pub start: Bytes,
}

impl DiskCall for ScanClaims {
    const METHOD: &str = "placement.scan_claims";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = DiskScan;
}
