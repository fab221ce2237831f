//! Loads and caches manifests. A manifest is named by its hash, so a cached one is never stale.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::ReadManifest;
use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, SET_SIZE, UploadRef};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::client::SetClient;

/// The wait for one member before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

impl SetClient {
    /// Returns the manifest `hash` of `upload`, from the cache or from any one member.
    pub async fn load_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Result<Arc<Manifest>, StoreError> {
        let cell = self.resources.manifests.lock().get_cell(hash);
        let loading = cell.get_or_try_init(|| async {
            let manifest = Manifest::from_bytes(&self.fetch_encoded_manifest(upload, hash).await?)?;
            let size = size_of_val(manifest.parts.as_slice());
            self.resources.manifests.lock().insert_cell(hash, cell.clone(), size);
            Ok(Arc::new(manifest))
        });
        loading.await.cloned()
    }

    /// Returns the bytes that have `hash`, from any one member.
    pub async fn fetch_encoded_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Result<Bytes, StoreError> {
        let health = self.get_health();
        let mut members: Vec<_> = (0..SET_SIZE).collect();
        members.rotate_left(self.environment.generate_u64() as usize % SET_SIZE);
        members.sort_by_key(|&member| {
            ((health.failed | health.slow).contains(member), !self.is_local(member))
        });

        let call = ReadManifest { upload, hash };
        let mut unasked = members.into_iter();
        let mut replies = FuturesUnordered::new();
        loop {
            replies.extend(unasked.next().map(|member| self.call_member(member, &call)));
            match timeout(HEDGE_DELAY, replies.next()).await {
                Ok(Some(Ok(reply))) if ManifestHash::from_encoded(&reply.value) == hash => {
                    return Ok(reply.value);
                }
                Ok(None) => {
                    return Err(StoreError::NoQuorum {
                        set: self.id,
                        available_count: 0,
                        required_count: 1,
                    });
                }
                _ => {}
            }
        }
    }
}
