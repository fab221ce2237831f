//! What a disk has of one upload.

use barrow_types::{ManifestHash, PartInfo, PartNumber, PartVersion};
use serde::{Deserialize, Serialize};

/// Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The attempts whose shard is durable on this disk.
    pub committed: Vec<PartInfo>,
    /// The attempts that have an open [`crate::ShardWriter`].
    pub in_progress: Vec<(PartNumber, PartVersion)>,
    /// Attempts that count for versions, although this disk may lack their shard.
    pub markers: Vec<PartInfo>,
    pub manifests: Vec<ManifestHash>,
}

impl Inventory {
    /// Returns the highest version of part `number`, uncommitted ones and markers included.
    pub fn get_highest_version(&self, number: PartNumber) -> Option<PartVersion> {
        let durable = self.committed.iter().chain(&self.markers);
        durable
            .map(|part| (part.number, part.version))
            .chain(self.in_progress.iter().copied())
            .filter_map(|(other, version)| (other == number).then_some(version))
            .max()
    }
}
