//! Remembers the damaged shards that reads have found on vacated disks.
//!
//! Nothing changes such a disk, so it would go on listing them as intact. After a restart, the repairs
//! that need those shards find the damage again.

use std::collections::BTreeSet;

use barrow_disk::{DiskError, DiskResult, Inventory};
use barrow_erasure::{PartIdentity, PartLayout, STORED_BLOCK_SIZE};
use barrow_protocol::messages::{OldDisk, ReadOldShard};
use barrow_types::{PartInfo, UploadRef};
use bytes::Bytes;
use parking_lot::Mutex;

const MAX_SHARD_COUNT: usize = 65_536;

#[derive(Default)]
pub(crate) struct FormerDamage(Mutex<BTreeSet<(UploadRef, PartInfo, OldDisk)>>);

impl FormerDamage {
    pub fn record_read(&self, call: &ReadOldShard, result: &DiskResult<Bytes>) {
        let is_damaged = match result {
            Ok(bytes) => !are_whole_blocks_intact(call, bytes),
            Err(error) => matches!(error, DiskError::Corrupt(_) | DiskError::Io(_)),
        };
        if is_damaged {
            let mut shards = self.0.lock();
            if shards.len() == MAX_SHARD_COUNT {
                shards.pop_first();
            }
            shards.insert((call.upload, call.part.clone(), call.disk.clone()));
        }
    }

    /// Lists the damaged shards as corrupt too. They stay committed, because the fault may have ended.
    pub fn add_corrupt_shards(&self, disk: &OldDisk, upload: UploadRef, inventory: &mut Inventory) {
        let shards = self.0.lock();
        let is_damaged =
            |part: &&PartInfo| shards.contains(&(upload, (*part).clone(), disk.clone()));
        inventory.corrupt.extend(inventory.committed.iter().filter(is_damaged).cloned());
        inventory.corrupt.sort();
        inventory.corrupt.dedup();
    }
}

/// The range of `call` may begin and end within a block.
fn are_whole_blocks_intact(call: &ReadOldShard, bytes: &[u8]) -> bool {
    let ReadOldShard { disk, upload, part, range } = call;
    let first_stripe = range.start.div_ceil(STORED_BLOCK_SIZE as u64);
    let offset = (first_stripe * STORED_BLOCK_SIZE as u64 - range.start) as usize;
    let mut blocks = bytes.get(offset..).unwrap_or_default();
    if range.end < PartLayout::new(part.size).get_shard_length() {
        blocks = &blocks[..blocks.len() - blocks.len() % STORED_BLOCK_SIZE];
    }
    let identity = PartIdentity::new(upload.id, part.number, part.version);
    identity.verify_blocks(part.version.get_shard_index(disk.member), first_stripe, blocks).is_ok()
}
