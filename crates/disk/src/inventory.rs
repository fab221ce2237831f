//! Builds an [`Inventory`] from the files of an upload.

use crate::Inventory;
use crate::format::UploadFile;

impl UploadFile {
    pub(crate) fn is_listed_in(&self, inventory: &Inventory) -> bool {
        match self {
            Self::Shard(part) => inventory.committed.binary_search(part).is_ok(),
            Self::Marker(part) => inventory.markers.binary_search(part).is_ok(),
            Self::Refusal(part) => inventory.refusals.binary_search(part).is_ok(),
            Self::Manifest(hash) => inventory.manifests.contains(hash),
            Self::Corrupt(_) | Self::Fingerprints(_) | Self::UnkeyedFingerprints(_) => false,
        }
    }

    pub(crate) fn set_presence(&self, inventory: &mut Inventory, is_present: bool) {
        match self {
            Self::Shard(part) => update_sorted_list(&mut inventory.committed, part, is_present),
            Self::Marker(part) => update_sorted_list(&mut inventory.markers, part, is_present),
            Self::Refusal(part) => update_sorted_list(&mut inventory.refusals, part, is_present),
            Self::Manifest(hash) => update_sorted_list(&mut inventory.manifests, hash, is_present),
            Self::Corrupt(part) => update_sorted_list(&mut inventory.corrupt, part, is_present),
            Self::Fingerprints(_) | Self::UnkeyedFingerprints(_) => {}
        }
    }
}

impl FromIterator<UploadFile> for Inventory {
    fn from_iter<I: IntoIterator<Item = UploadFile>>(files: I) -> Self {
        let mut inventory = Self::default();
        files.into_iter().for_each(|file| file.set_presence(&mut inventory, true));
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
