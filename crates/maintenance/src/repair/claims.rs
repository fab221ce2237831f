//! Lets one rebuild serve every member that lacks a part, without two members writing one shard.
//!
//! Whichever of them reaches the part first claims the shards of the others. Otherwise each would
//! read the same 8 shards, and the fewer holders an object had, the slower its repair would be.

use std::sync::Arc;

use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::ClaimShard;
use barrow_replica::DiskHandler;
use barrow_types::{PartInfo, UploadRef};

use crate::maintained::MaintainedReplica;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Granted,
    /// A gateway or another member is writing the shard, or is about to.
    Busy,
    Committed,
}

pub(crate) async fn claim_shard(
    replica: &MaintainedReplica,
    upload: UploadRef,
    part: &PartInfo,
) -> DiskResult<Claim> {
    let inventory = replica.disk.get_part_inventory(upload, part.number).await?;
    if inventory.committed.contains(part) {
        return Ok(Claim::Committed);
    }
    if replica.disk.get_report().is_full {
        return Err(DiskError::Full);
    }
    let is_granted = !inventory.in_progress.contains(&(part.number, part.version))
        && replica.repair_queue.claims.acquire_claim(upload, part.number);
    Ok(if is_granted { Claim::Granted } else { Claim::Busy })
}

impl DiskHandler<ClaimShard> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: ClaimShard) -> DiskResult<bool> {
        // A shared rebuild runs at the speed of its slowest target.
        Ok(!self.disk.get_report().is_slow
            && self.repair_queue.has_task(call.upload.register)
            && claim_shard(self, call.upload, &call.part).await? == Claim::Granted)
    }
}
