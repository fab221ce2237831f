//! Makes one disk a holder of one object: shards, then the manifest, then the register.

use std::future::ready;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use barrow_disk::{DiskError, DiskResult, IoClass};
use barrow_erasure::PartLayout;
use barrow_protocol::StoreError;
use barrow_protocol::records::{HeldObject, ManifestReceipts};
use barrow_set_client::Rebuild;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, MemberSet, ObjectData, ObjectInfo, PartInfo, PartNumber, RegisterId, UploadRef,
    WRITE_QUORUM,
};
use futures::{StreamExt, stream};
use tokio::time::timeout_at;

use super::inventory::discard_damaged_shards;
use super::rounds::Round;
use crate::repair_queue::Lane;

/// The shards of one object that are rebuilt or wait for the window. They fill a hard disk's group.
const MAX_SHARDS_IN_FLIGHT: usize = 32;
/// A retry ends after this many parts in a row have failed, and any other attempt after one.
const MAX_FAILED_PART_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("part {number} cannot be rebuilt: {source}")]
    Unreadable { number: PartNumber, source: StoreError },
    #[error("the rebuilt shard of part {number} could not be written")]
    Unwritable { number: PartNumber },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Finished,
    /// Nothing was attempted, because gateways are going to send shards.
    AwaitsHints,
    /// The round has ended, or another node is still writing a shard.
    Unfinished,
}

pub struct ObjectRepair<'a> {
    round: &'a Round<'a>,
    /// That of the key or, for a flushed noncurrent version, its own.
    register: RegisterId,
    /// The object's position in the round.
    rank: usize,
    upload: UploadRef,
    /// A member that lacks any object of a register is reported to lack all of them.
    shares_register: bool,
}

impl<'a> ObjectRepair<'a> {
    /// Repairs every object in the local copy of the register. If that is outdated, the register
    /// refuses the new holder and garbage collection removes the files.
    pub(crate) async fn repair_object(
        round: &'a Round<'a>,
        register: RegisterId,
        rank: usize,
    ) -> Result<Outcome, RepairError> {
        let (held, unflushed) = round.replica.read_local_objects(register).await?;
        let shares_register = held.iter().len() + unflushed.len() > 1;
        let mut combined = Ok(Outcome::Finished);
        for HeldObject { upload, object, .. } in held.into_iter().chain(unflushed) {
            let result =
                Self { round, register, rank, upload, shares_register }.repair_files(&object).await;
            combined = combine_results(combined, result);
        }
        combined
    }

    async fn repair_files(&self, object: &ObjectInfo) -> Result<Outcome, RepairError> {
        let Self { round: Round { replica, .. }, register, upload, .. } = *self;
        let ObjectData::Sharded { manifest: hash, holders, .. } = &object.data else {
            return Ok(Outcome::Finished);
        };
        // Each attempt reads the manifest and some shards, which would slow the disks down for as long as
        // hints take. The tenth holder removes most of an object's risk. One that is only slow or silent
        // counts, because each move of a fault would otherwise make most of the backlog urgent.
        let holder_count = (holders.get_members() - replica.set.get_refusing_members()).len();
        if replica.expect_hints(upload, holder_count <= WRITE_QUORUM) {
            return Ok(Outcome::AwaitsHints);
        }

        let encoded_manifest = replica.set.fetch_encoded_manifest(upload, *hash).await?;
        let manifest = Manifest::from_bytes(&encoded_manifest).map_err(StoreError::from)?;
        // An audit costs seeks, and a master takes many rounds. Storing the manifest audits the shards
        // anyway, so only a failure causes another.
        let mut has_failed = self.round.lane == Lane::Retry;
        loop {
            if has_failed {
                self.audit_existing_shards(&manifest).await?;
            }
            if self.rebuild_missing_shards(&manifest).await? == Outcome::Unfinished {
                return Ok(Outcome::Unfinished);
            }
            match replica.disk.store_manifest(upload, encoded_manifest.clone()).await {
                Ok(_) => break,
                Err(error) if has_failed => return Err(error.into()),
                Err(_) => has_failed = true,
            }
        }
        if holders.0[replica.member] != Some(replica.disk.get_incarnation()) {
            let starts = replica.extend_catch_up(WRITE_QUORUM).await?;
            let mut receipts = ManifestReceipts::new(replica.set.id, *hash);
            receipts.add_receipt(replica.member, replica.disk.get_incarnation(), &starts);
            let _ = if register == upload.register {
                replica.set.record_holders(upload, &receipts).await?
            } else {
                replica.set.record_version_holders(upload, &receipts).await?
            };
        }
        metrics::counter!("barrow_repair_objects_total").increment(1);
        Ok(Outcome::Finished)
    }

    /// Each retry starts at a random part, so that parts which cannot be rebuilt do not stop the others.
    async fn rebuild_missing_shards(&self, manifest: &Manifest) -> Result<Outcome, RepairError> {
        let replica = self.round.replica;
        let inventory = replica.disk.get_inventory(self.upload).await?;
        let is_missing = |part: &&PartInfo| inventory.committed.binary_search(part).is_err();
        let mut missing: Vec<_> = manifest.parts.iter().filter(is_missing).cloned().collect();
        replica
            .repair_queue
            .set_pending_bytes(self.register, missing.iter().map(get_shard_length).sum());

        let is_retry = self.round.lane == Lane::Retry;
        if is_retry {
            let start = (replica.environment.generate_u64() as usize).checked_rem(missing.len());
            missing.rotate_left(start.unwrap_or(0));
        }
        let max_failure_count = if is_retry { MAX_FAILED_PART_COUNT } else { 1 };
        let failure_count = AtomicUsize::new(0);
        let mut results = stream::iter(missing)
            .take_while(|_| ready(failure_count.load(Relaxed) < max_failure_count))
            .map(|part| self.rebuild_shard(part))
            .buffer_unordered(MAX_SHARDS_IN_FLIGHT);
        let mut combined = Ok(Outcome::Finished);
        while let Some(result) = results.next().await {
            match result {
                Ok(_) if is_retry => failure_count.store(0, Relaxed),
                Ok(_) => {}
                Err(_) => _ = failure_count.fetch_add(1, Relaxed),
            }
            combined = combine_results(combined, result);
        }
        combined
    }

    /// Discards the listed shards that cannot be reused.
    async fn audit_existing_shards(&self, manifest: &Manifest) -> DiskResult<()> {
        let (replica, upload) = (self.round.replica, self.upload);
        let inventory = replica.disk.get_inventory(upload).await?;
        let mut existing = manifest.parts.clone();
        existing.retain(|part| inventory.committed.binary_search(part).is_ok());
        if existing.is_empty() {
            return Ok(());
        }
        discard_damaged_shards(replica, upload, existing).await
    }

    async fn rebuild_shard(&self, part: PartInfo) -> Result<Outcome, RepairError> {
        let (Round { replica, scan, window, deadline, .. }, upload) = (self.round, self.upload);
        let permit =
            timeout_at(*deadline, window.acquire_permit(self.rank, get_shard_length(&part)));
        let Some(permit) = permit.await.ok().filter(|_| self.round.may_continue(self.register))
        else {
            return Ok(Outcome::Unfinished);
        };
        // The wait for memory precedes the shard's stream, and may be most of the time.
        let _work = replica.rebuild_rate.start_work();
        let own = MemberSet::from_iter([replica.member]);
        let holders = match self.shares_register {
            true => scan.lock().live - own,
            false => scan.lock().get_sources(self.register) - own,
        };
        let lacking_peers = scan.lock().live - holders - own;
        let rebuild = Rebuild {
            // A shared rebuild runs at the speed of its slowest target.
            optional_targets: lacking_peers - replica.set.get_health().slow,
            ..Rebuild::new(upload, &part, holders, own, IoClass::Repair)
        };
        let result = replica.set.rebuild_missing_shards(rebuild).await;
        // A shard that was not claimed has waited in no disk's queue.
        if result.as_ref().ok().is_none_or(|it| !(it.rebuilt | it.failed).is_empty()) {
            permit.record_duration();
        }
        match result {
            Ok(outcome) if outcome.failed.contains(replica.member) => {
                Err(match replica.disk.get_report().is_full {
                    true => DiskError::Full.into(),
                    false => RepairError::Unwritable { number: part.number },
                })
            }
            Ok(outcome) if outcome.busy.contains(replica.member) => Ok(Outcome::Unfinished),
            Ok(_) => Ok(Outcome::Finished),
            Err(source) => Err(RepairError::Unreadable { number: part.number, source }),
        }
    }
}

fn combine_results(
    first: Result<Outcome, RepairError>,
    second: Result<Outcome, RepairError>,
) -> Result<Outcome, RepairError> {
    Ok(first?.max(second?))
}

fn get_shard_length(part: &PartInfo) -> u64 {
    PartLayout::new(part.size).get_shard_length()
}
