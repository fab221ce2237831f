//! The `[write]` section: shard writes and stragglers.

use bytesize::ByteSize;
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriteConfig {
    /// Memory of one node for shards that lag behind their part. When it is used up, parts wait
    /// for their lagging shards.
    pub straggler_budget: ByteSize,
}

impl Default for WriteConfig {
    fn default() -> Self {
        Self { straggler_budget: ByteSize::mib(256) }
    }
}
