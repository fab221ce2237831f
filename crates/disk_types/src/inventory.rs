//! What a disk has of an upload.

use std::collections::{BTreeMap, BTreeSet};

use barrow_types::{ManifestHash, PartInfo, PartNumber, PartVersion, UploadRef};
use serde::{Deserialize, Serialize};

/// Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The attempts whose shard is durable on this disk.
    pub committed: Vec<PartInfo>,
    /// The attempts that have an open shard writer.
    pub in_progress: Vec<(PartNumber, PartVersion)>,
    /// Attempts that have won, whether or not this disk has their shard.
    pub markers: Vec<PartInfo>,
    /// The attempts whose shard was committed here and has failed verification since.
    pub corrupt: Vec<PartInfo>,
    /// Attempts that were refused because a later request had written other content.
    pub refusals: Vec<PartInfo>,
    pub manifests: Vec<ManifestHash>,
}

impl Inventory {
    /// Returns the entries of part `number`.
    pub fn select_part(&self, number: PartNumber) -> Self {
        let select = |parts: &[PartInfo]| {
            let start = parts.partition_point(|part| part.number < number);
            parts[start..].iter().take_while(|part| part.number == number).cloned().collect()
        };
        let in_progress = self.in_progress.iter().copied().filter(|(other, _)| *other == number);
        Self {
            committed: select(&self.committed),
            in_progress: in_progress.collect(),
            markers: select(&self.markers),
            corrupt: select(&self.corrupt),
            refusals: select(&self.refusals),
            manifests: Vec::new(),
        }
    }
}

/// The committed shards of one upload.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredShards {
    /// Each with the number of its inode. XFS and ext4 allocate inodes and blocks in about the same
    /// order, so reading the shards in that order saves seeks.
    pub parts: Vec<(u64, PartInfo)>,
    pub has_manifest: bool,
}

/// The parts whose shards did not decode to their digest.
pub type UndecodableParts = BTreeMap<UploadRef, BTreeSet<PartInfo>>;
