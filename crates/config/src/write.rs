//! The `[write]` section: shard writes and stragglers.

use bytesize::ByteSize;
use serde::Deserialize;

const MIN_DEFAULT_BUDGET_BYTES: u64 = 512 << 20;
/// Has space for 512 shards of parts of 64 MiB.
const MAX_DEFAULT_BUDGET_BYTES: u64 = 4 << 30;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriteConfig {
    /// Memory of one node for the shards that disks have not stored yet: lagging streams and hints.
    pub straggler_budget: Option<ByteSize>,
    /// The node's share of its machine's memory, from which the default budget follows.
    #[serde(skip)]
    pub node_memory_bytes: u64,
}

impl WriteConfig {
    pub fn get_straggler_budget_bytes(&self) -> u64 {
        let default_bytes =
            (self.node_memory_bytes / 8).clamp(MIN_DEFAULT_BUDGET_BYTES, MAX_DEFAULT_BUDGET_BYTES);
        self.straggler_budget.map_or(default_bytes, |size| size.as_u64())
    }
}
