//! Lets one rebuild serve every member that lacks a part, without two members writing one shard.
//!
//! Whichever of them reaches the part first claims the shards of the others. Otherwise each would
//! read the same 8 shards, and the fewer holders an object had, the slower its repair would be.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult};
use barrow_types::{PartInfo, PartNumber, UploadRef};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Store;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;

/// A claim need only last until the claimant opens its stream, which marks the shard as in progress.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

/// When each claim on a disk's shards expires.
#[derive(Default)]
pub(super) struct Claims(Mutex<BTreeMap<(UploadRef, PartNumber), Instant>>);

impl Claims {
    fn acquire_claim(&self, upload: UploadRef, number: PartNumber) -> bool {
        let (mut claims, now) = (self.0.lock(), Instant::now());
        claims.retain(|_, expires_at| *expires_at > now);
        let is_free = !claims.contains_key(&(upload, number));
        claims.entry((upload, number)).or_insert(now + CLAIM_LIFETIME);
        is_free
    }

    pub fn release_claim(&self, upload: UploadRef, number: PartNumber) {
        self.0.lock().remove(&(upload, number));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Granted,
    /// A gateway or another member is writing the shard, or is about to.
    Busy,
    Committed,
}

pub(super) async fn claim_shard(
    disk: &LocalDisk,
    upload: UploadRef,
    part: &PartInfo,
) -> DiskResult<Claim> {
    let inventory = disk.get_part_inventory(upload, part.number).await?;
    if inventory.committed.contains(part) {
        return Ok(Claim::Committed);
    }
    if disk.get_report().is_full {
        return Err(DiskError::Full);
    }
    let is_granted = !inventory.in_progress.contains(&(part.number, part.version))
        && disk.ledger.claims.acquire_claim(upload, part.number);
    Ok(if is_granted { Claim::Granted } else { Claim::Busy })
}

/// Replies whether the caller should rebuild this disk's shard too.
#[derive(Serialize, Deserialize)]
pub(super) struct ClaimShard {
    pub upload: UploadRef,
    pub part: PartInfo,
}

impl DiskCall for ClaimShard {
    const METHOD: &str = "repair.claim_shard";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Reply = bool;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<bool> {
        // A shared rebuild runs at the speed of its slowest target.
        Ok(!disk.get_report().is_slow
            && disk.ledger.has_task(self.upload.register)
            && claim_shard(disk, self.upload, &self.part).await? == Claim::Granted)
    }
}
