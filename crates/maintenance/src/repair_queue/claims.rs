//! Reserves the shards that some member is about to rebuild.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::{PartNumber, UploadRef};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A claim need only last until the claimant opens its stream, which marks the shard as in progress.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

/// When each claim on a disk's shards expires.
#[derive(Default)]
pub struct Claims(Mutex<BTreeMap<(UploadRef, PartNumber), Instant>>);

impl Claims {
    pub(crate) fn acquire_claim(&self, upload: UploadRef, number: PartNumber) -> bool {
        let (mut claims, now) = (self.0.lock(), Instant::now());
        claims.retain(|_, expires_at| *expires_at > now);
        let is_free = !claims.contains_key(&(upload, number));
        claims.entry((upload, number)).or_insert(now + CLAIM_LIFETIME);
        is_free
    }

    pub(crate) fn release_claim(&self, upload: UploadRef, number: PartNumber) {
        self.0.lock().remove(&(upload, number));
    }
}
