//! Loads and caches manifests. A manifest is named by its hash, so a cached one is never stale.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskError;
use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, SET_SIZE, UploadRef};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lru::LruCache;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::{Store, StoreError};

const CACHE_CAPACITY_BYTES: usize = 64 << 20;
/// An allowance for the key and the bookkeeping of a cache entry.
const ENTRY_OVERHEAD_BYTES: usize = 2048;
/// The wait for one member before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct ReadManifest {
    upload: UploadRef,
    hash: ManifestHash,
}

impl DiskCall for ReadManifest {
    const METHOD: &str = "read.manifest";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Bytes;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> Result<Bytes, DiskError> {
        disk.read_manifest(self.upload, self.hash).await
    }
}

/// Concurrent readers of one object share a cell, so only one of them loads the manifest.
type ManifestCell = Arc<OnceCell<Arc<Manifest>>>;

pub(super) struct ManifestCache {
    /// Each cell with the bytes that it is charged for.
    entries: LruCache<ManifestHash, (ManifestCell, usize)>,
    size: usize,
}

impl Default for ManifestCache {
    fn default() -> Self {
        Self { entries: LruCache::unbounded(), size: 0 }
    }
}

impl ManifestCache {
    fn get_cell(&mut self, hash: ManifestHash) -> ManifestCell {
        if let Some((cell, _)) = self.entries.get(&hash) {
            return cell.clone();
        }
        let cell = ManifestCell::default();
        self.insert_cell(hash, cell.clone(), 0);
        cell
    }

    fn insert_cell(&mut self, hash: ManifestHash, cell: ManifestCell, manifest_size: usize) {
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

impl Store {
    /// Returns the manifest `hash` of `upload`, from the cache or from any one member.
    pub async fn load_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Result<Arc<Manifest>, StoreError> {
        let cell = self.read.manifests.lock().get_cell(hash);
        let loading = cell.get_or_try_init(|| async {
            let manifest = Manifest::from_bytes(&self.fetch_encoded_manifest(upload, hash).await?)?;
            let size = size_of_val(manifest.parts.as_slice());
            self.read.manifests.lock().insert_cell(hash, cell.clone(), size);
            Ok(Arc::new(manifest))
        });
        loading.await.cloned()
    }

    /// Returns the bytes that have `hash`, from any one member.
    pub(crate) async fn fetch_encoded_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Result<Bytes, StoreError> {
        let set = self.map.get_set(upload.register);
        let (disks, health) = (self.map.get_members(set), self.get_set_health(set));
        let mut members: Vec<_> = (0..SET_SIZE).collect();
        members.rotate_left(self.environment.generate_u64() as usize % SET_SIZE);
        members.sort_by_key(|&member| {
            ((health.failed | health.slow).contains(member), disks[member].node != self.node)
        });

        let call = ReadManifest { upload, hash };
        let mut unasked = members.into_iter();
        let mut replies = FuturesUnordered::new();
        loop {
            replies.extend(unasked.next().map(|member| self.call_disk(disks[member], &call)));
            match timeout(HEDGE_DELAY, replies.next()).await {
                Ok(Some(Ok(reply))) if ManifestHash::from_encoded(&reply.value) == hash => {
                    return Ok(reply.value);
                }
                Ok(None) => {
                    return Err(StoreError::NoQuorum {
                        set,
                        available_count: 0,
                        required_count: 1,
                    });
                }
                _ => {}
            }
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
