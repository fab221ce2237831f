//! What a disk has of one upload.

use barrow_types::{ManifestHash, PartInfo, PartNumber, PartVersion};
use serde::{Deserialize, Serialize};

use crate::format::UploadFile;

/// Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The attempts whose shard is durable on this disk.
    pub committed: Vec<PartInfo>,
    /// The attempts that have an open [`crate::ShardWriter`].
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

    pub(crate) fn contains_file(&self, file: &UploadFile) -> bool {
        match file {
            UploadFile::Shard(part) => self.committed.binary_search(part).is_ok(),
            UploadFile::Marker(part) => self.markers.binary_search(part).is_ok(),
            UploadFile::Refusal(part) => self.refusals.binary_search(part).is_ok(),
            UploadFile::Manifest(hash) => self.manifests.contains(hash),
            UploadFile::Corrupt(_)
            | UploadFile::Fingerprints(_)
            | UploadFile::UnkeyedFingerprints(_) => false,
        }
    }

    pub(crate) fn set_presence(&mut self, file: &UploadFile, is_present: bool) {
        match file {
            UploadFile::Shard(part) => update_sorted_list(&mut self.committed, part, is_present),
            UploadFile::Marker(part) => update_sorted_list(&mut self.markers, part, is_present),
            UploadFile::Refusal(part) => update_sorted_list(&mut self.refusals, part, is_present),
            UploadFile::Manifest(hash) => update_sorted_list(&mut self.manifests, hash, is_present),
            UploadFile::Corrupt(part) => update_sorted_list(&mut self.corrupt, part, is_present),
            UploadFile::Fingerprints(_) | UploadFile::UnkeyedFingerprints(_) => {}
        }
    }
}

impl FromIterator<UploadFile> for Inventory {
    fn from_iter<I: IntoIterator<Item = UploadFile>>(files: I) -> Self {
        let mut inventory = Self::default();
        files.into_iter().for_each(|file| inventory.set_presence(&file, true));
        inventory
    }
}

fn update_sorted_list<T: Ord + Clone>(list: &mut Vec<T>, item: &T, is_present: bool) {
    match list.binary_search(item) {
        Err(index) if is_present => list.insert(index, item.clone()),
        Ok(index) if !is_present => drop(list.remove(index)),
        _ => {}
    }
}
