//! The manifests that this node has read most recently.

use std::sync::Arc;

use barrow_types::{Manifest, ManifestHash};
use lru::LruCache;
use tokio::sync::OnceCell;

const CACHE_CAPACITY_BYTES: usize = 64 << 20;
/// An allowance for the key and the bookkeeping of a cache entry.
const ENTRY_OVERHEAD_BYTES: usize = 2048;

/// Concurrent readers of one object share a cell, so only one of them loads the manifest.
pub type ManifestCell = Arc<OnceCell<Arc<Manifest>>>;

pub struct ManifestCache {
    /// Each cell with the bytes that it is charged for.
    pub entries: LruCache<ManifestHash, (ManifestCell, usize)>,
    pub size: usize,
}

impl Default for ManifestCache {
    fn default() -> Self {
        Self { entries: LruCache::unbounded(), size: 0 }
    }
}

impl ManifestCache {
    pub(crate) fn get_cell(&mut self, hash: ManifestHash) -> ManifestCell {
        if let Some((cell, _)) = self.entries.get(&hash) {
            return cell.clone();
        }
        let cell = ManifestCell::default();
        self.insert_cell(hash, cell.clone(), 0);
        cell
    }

    pub(crate) fn insert_cell(
        &mut self,
        hash: ManifestHash,
        cell: ManifestCell,
        manifest_size: usize,
    ) {
        let size = ENTRY_OVERHEAD_BYTES + manifest_size;
        self.size += size;
        self.size -= self.entries.put(hash, (cell, size)).map_or(0, |(_, size)| size);
        while self.size > CACHE_CAPACITY_BYTES
            && let Some((_, (_, size))) = self.entries.pop_lru()
        {
            self.size -= size;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_evicts_the_least_recently_used_manifest() {
        let mut cache = ManifestCache::default();
        let [first, second, third] = [1, 2, 3].map(|byte| ManifestHash([byte; 32]));
        for hash in [first, second, first, third] {
            let cell = cache.get_cell(hash);
            cache.insert_cell(hash, cell, CACHE_CAPACITY_BYTES / 3);
        }
        assert_eq!(
            [first, second, third].map(|hash| cache.entries.contains(&hash)),
            [true, false, true]
        );
        assert_eq!(cache.size, 2 * (CACHE_CAPACITY_BYTES / 3 + ENTRY_OVERHEAD_BYTES));
    }
}
