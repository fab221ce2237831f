//! Finds the memory that one node may plan with.

use barrow_config::Config;
use barrow_types::NodeId;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// Returns the memory of this machine or container, divided among the nodes on the host of `node`.
pub fn measure_node_memory(config: &Config, node: NodeId) -> u64 {
    let memory = MemoryRefreshKind::nothing().with_ram();
    let system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory));
    let total_bytes =
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    let host = &config.get_node(node).host;
    total_bytes / config.nodes.iter().filter(|other| other.host == *host).count() as u64
}
