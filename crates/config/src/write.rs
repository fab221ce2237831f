//! The `[write]` section: shard writes and stragglers.

use bytesize::ByteSize;
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriteConfig {
    /// Memory of one node for shards that lag behind their part. When it is used up, parts wait
    /// for their lagging shards.
    pub straggler_budget: ByteSize,
    /// What happens to the shards that are unfinished when 9 are committed.
    pub straggler_policy: StragglerPolicy,
    /// Whether writes skip a disk that is much slower than the rest of its set.
    pub exclude_slow_disks: bool,
    /// Whether a disk may write a straggling shard to a second file.
    pub hedge_writes: bool,
    /// Whether a node that answers late also gets no register reads, and stays skipped until it
    /// answers fast. Fewer uploads then fail through a node with almost no CPU time. It is off
    /// because a less starved node misses more shards. Turn it on if such nodes cannot be taken out
    /// of the clients' rotation; see "Gateways with almost no CPU time" in `journal/site.md`.
    pub offload_late_nodes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StragglerPolicy {
    /// Acknowledge the part, and finish them in the background.
    Finish,
    /// Acknowledge the part after them. This needs no straggler memory and gives every
    /// acknowledged part all of its shards, but is off because each straggler delays its part and
    /// holds a permit. Turn it on if disks never straggle; see `journal/stragglers.md`.
    Wait,
    /// Cancel them. This needs no straggler memory, but is off because Complete then has to rebuild
    /// shards of most parts. Turn it on only to repeat the comparison in `journal/stragglers.md`.
    Drop,
}

impl Default for WriteConfig {
    fn default() -> Self {
        Self {
            straggler_budget: ByteSize::mib(256),
            straggler_policy: StragglerPolicy::Finish,
            exclude_slow_disks: true,
            hedge_writes: true,
            offload_late_nodes: false,
        }
    }
}
