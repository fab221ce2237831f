//! Fits a node's limits to the number of descriptors that it may open.

use barrow_config::Config;
use rustix::process::{Resource, getrlimit};

/// A permit opens 12 shard streams, and its node serves as many, each with a file. The remainder is
/// for stragglers, reads and the disks' own files.
const DESCRIPTORS_PER_PERMIT: usize = 64;

pub struct DescriptorShares {
    pub max_connections: usize,
    pub permits: usize,
}

/// Gives client connections at most half of the descriptors, so that they leave the disks theirs.
pub fn divide_descriptors(config: &Config) -> DescriptorShares {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let max_connections = config.s3.max_connections.min(limit / 2);
    let permits = ((limit - max_connections) / DESCRIPTORS_PER_PERMIT).max(1);
    let permits = permits.min(config.admission.permits);
    if (max_connections, permits) != (config.s3.max_connections, config.admission.permits) {
        tracing::warn!(
            limit,
            max_connections,
            permits,
            "the limit on open files lowers s3.max_connections or admission.permits"
        );
    }
    DescriptorShares { max_connections, permits }
}
