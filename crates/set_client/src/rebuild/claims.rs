//! Drives a rebuild without duplicate work, for Complete, backfill and repair.
//!
//! Whoever reaches a part first claims the shards of all members that lack it. Otherwise each would
//! read the same 8 shards, and the fewer holders an object had, the slower its repair would be.

use std::time::Duration;

use barrow_disk_types::{DiskError, IoClass};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Claim, ClaimShard};
use barrow_protocol::versions::ResolvedPart;
use barrow_types::{MemberSet, PartInfo, READ_QUORUM, UploadRef};
use futures::StreamExt;
use tokio::time::sleep;

use super::PartRebuild;
use crate::client::SetClient;
use crate::error::CallError;
use crate::resources::rebuild_budget::SetReservation;
use crate::retry::inherit_deadline;

/// An optional target that takes longer to answer is left out.
const OPTIONAL_CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_CONCURRENCY: usize = 8;
/// A rebuild queues behind seconds of clients' shards, so it needs about as many bytes of parts in
/// progress as they have to get an equal share of the disks.
const CLIENT_CLASS_BYTES_IN_FLIGHT: u64 = 64 << 20;

pub struct Rebuild<'a> {
    pub upload: UploadRef,
    pub part: &'a PartInfo,
    /// The members that are expected to have their shard.
    pub sources: MemberSet,
    pub targets: MemberSet,
    /// Members that get their shard only if one of `targets` does, from the same reads.
    pub optional_targets: MemberSet,
    /// With [`IoClass::Client`], a full target stores its shard in its reserve.
    pub class: IoClass,
}

impl<'a> Rebuild<'a> {
    pub const MAX_CONCURRENCY: usize = 256;

    /// Returns how many of `parts` to rebuild at a time.
    pub fn compute_concurrency(parts: &[ResolvedPart], class: IoClass) -> usize {
        let part_size = parts.iter().map(|part| part.info.size).fold(1, u64::max);
        let bytes = if class == IoClass::Client { CLIENT_CLASS_BYTES_IN_FLIGHT } else { 0 };
        ((bytes / part_size) as usize).clamp(MIN_CONCURRENCY, Self::MAX_CONCURRENCY)
    }

    pub fn new(
        upload: UploadRef,
        part: &'a PartInfo,
        sources: MemberSet,
        targets: MemberSet,
        class: IoClass,
    ) -> Self {
        Self { upload, part, sources, targets, optional_targets: MemberSet::EMPTY, class }
    }
}

/// A target that is in no field had its shard already.
#[derive(Default)]
pub struct RebuildOutcome {
    pub rebuilt: MemberSet,
    /// Members whose shard someone else is writing.
    pub busy: MemberSet,
    /// Members that did not answer, or could not store their shard.
    pub failed: MemberSet,
}

impl SetClient {
    /// Rebuilds the targets' shards that are neither committed nor being written. Fails if the part
    /// cannot be decoded.
    pub async fn rebuild_missing_shards(
        &self,
        rebuild: Rebuild<'_>,
    ) -> Result<RebuildOutcome, StoreError> {
        if rebuild.targets.is_empty() {
            return Ok(RebuildOutcome::default());
        }
        let mut reservation = self.reserve_set_memory(&rebuild).await;
        if !reservation.has_node_memory()
            && let Some(delegate) = self.select_delegate(&rebuild)
        {
            drop(reservation);
            if let Some(outcome) = self.delegate_rebuild(delegate, &rebuild).await {
                return Ok(outcome);
            }
            reservation = self.reserve_set_memory(&rebuild).await;
        }
        self.rebuild_locally(rebuild, reservation).await
    }

    pub(super) async fn reserve_set_memory(&self, rebuild: &Rebuild<'_>) -> SetReservation {
        let budget = &self.resources.rebuild_budget;
        budget.reserve_set_memory(self.id, rebuild.class, rebuild.part.size).await
    }

    pub(super) async fn rebuild_locally(
        &self,
        Rebuild { upload, part, sources, targets, optional_targets, class }: Rebuild<'_>,
        reservation: SetReservation,
    ) -> Result<RebuildOutcome, StoreError> {
        // A claim would expire during this wait.
        let memory = reservation.reserve_node_memory(|| self.choose_rebuild_window()).await;
        let call = ClaimShard { upload, part: part.clone() };
        let (mut outcome, mut granted) = (RebuildOutcome::default(), MemberSet::EMPTY);
        let mut replies = self.call_members(targets, &call);
        while let Some((member, reply)) = replies.next().await {
            match reply.map(|reply| reply.value) {
                Ok(Claim::Granted) => granted.insert(member),
                Ok(Claim::Busy) => outcome.busy.insert(member),
                Ok(Claim::Committed) => {}
                // Such a disk grants no claim to others either.
                Err(CallError::Disk(DiskError::Full)) if class == IoClass::Client => {
                    granted.insert(member)
                }
                Err(_) => outcome.failed.insert(member),
            }
        }
        if granted.is_empty() {
            return Ok(outcome);
        }
        let replies = self.call_members(optional_targets, &call);
        let replies: Vec<_> = replies.take_until(sleep(OPTIONAL_CLAIM_TIMEOUT)).collect().await;
        for (member, reply) in replies {
            if reply.is_ok_and(|reply| reply.value == Claim::Granted) {
                granted.insert(member);
            }
        }

        // A member that is not known to have its shard may still have it.
        let sources = if sources.len() >= READ_QUORUM { sources } else { !granted };
        let (set, part) = (self.clone(), part.clone());
        let rebuild = PartRebuild { upload, part, targets: granted, class, memory };
        // Callers run many rebuilds in one task, and one core encodes for only half a hard disk.
        let task = self.environment.spawn_with_output(inherit_deadline(async move {
            match set.rebuild_part(&rebuild, sources).await {
                Err(_) if sources != !granted => set.rebuild_part(&rebuild, !granted).await,
                result => result,
            }
        }));
        outcome.rebuilt = task.await?;
        outcome.failed = outcome.failed | (granted - outcome.rebuilt);
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{PartVersion, Timestamp};

    use super::*;

    #[test]
    fn only_small_parts_at_client_priority_raise_the_concurrency() {
        for (size, class, expected) in
            [(0, IoClass::Client, 256), (64 << 20, IoClass::Client, 8), (1, IoClass::Repair, 8)]
        {
            let (version, modified) = (PartVersion { counter: 1, attempt_id: 1 }, Timestamp(0));
            let info = PartInfo {
                number: 1,
                version,
                size,
                md5: [0; 16],
                checksum: None,
                modified,
                optional: Default::default(),
            };
            let part = ResolvedPart::new(info, MemberSet::ALL, MemberSet::EMPTY);
            assert_eq!(Rebuild::compute_concurrency(&[part], class), expected);
        }
    }
}
