//! Makes one disk a holder of one object: shards, then the manifest, then the register.

use barrow_disk::{DiskError, IoClass};
use barrow_erasure::PartLayout;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Holders, Manifest, MemberSet, ObjectData, PartInfo, PartNumber, READ_QUORUM, RegisterId,
    UploadRef,
};
use futures::{StreamExt, stream};

use super::rounds::Round;
use crate::StoreError;

/// Enough to keep the disk writing while the next shards are read behind client traffic.
const PART_CONCURRENCY: usize = 6;

#[derive(Debug, thiserror::Error)]
pub(super) enum RepairError {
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
pub(super) enum Outcome {
    Finished,
    /// The round has ended, or a gateway is still writing a shard.
    Unfinished,
}

pub(super) struct ObjectRepair<'a> {
    round: &'a Round<'a>,
    upload: UploadRef,
}

impl<'a> ObjectRepair<'a> {
    /// Acts on the local copy of the register. If that is outdated, the register refuses the new
    /// holder and garbage collection removes the files.
    pub async fn repair_object(
        round: &'a Round<'a>,
        register: RegisterId,
    ) -> Result<Outcome, RepairError> {
        let Round { store, disk, .. } = round;
        let record = disk.read_local_key(register).await?;
        let Some(object) = record.get_object() else { return Ok(Outcome::Finished) };
        let ObjectData::Sharded { manifest, holders, .. } = &object.data else {
            return Ok(Outcome::Finished);
        };
        let upload = UploadRef { register, id: object.upload_id };

        let manifest = store.load_manifest(upload, *manifest).await?;
        if (Self { round, upload }).rebuild_missing_shards(&manifest).await? == Outcome::Unfinished
        {
            return Ok(Outcome::Unfinished);
        }
        disk.store_manifest(upload, manifest.to_bytes()).await?;
        let holder = Some(disk.get_incarnation());
        if holders.0[disk.member] != holder {
            let add_holder = |holders: &mut Holders| holders.0[disk.member] = holder;
            let _ = store
                .change_key(record.get_key(), |record| record.update_holders(upload.id, add_holder))
                .await?;
        }
        metrics::counter!("barrow_repair_objects_total").increment(1);
        Ok(Outcome::Finished)
    }

    /// A part that cannot be rebuilt does not stop the others.
    async fn rebuild_missing_shards(&self, manifest: &Manifest) -> Result<Outcome, RepairError> {
        let disk = self.round.disk;
        let inventory = disk.get_inventory(self.upload).await?;
        let is_missing = |part: &&PartInfo| inventory.committed.binary_search(part).is_err();
        let missing: Vec<_> = manifest.parts.iter().filter(is_missing).cloned().collect();
        disk.ledger
            .set_pending_bytes(self.upload.register, missing.iter().map(get_shard_length).sum());

        let mut results = stream::iter(missing)
            .map(|part| self.rebuild_shard(part))
            .buffer_unordered(PART_CONCURRENCY);
        let mut combined = Ok(Outcome::Finished);
        while let Some(result) = results.next().await {
            combined = combined.and_then(|outcome| Ok(outcome.max(result?)));
        }
        combined
    }

    async fn rebuild_shard(&self, part: PartInfo) -> Result<Outcome, RepairError> {
        let (Round { store, disk, survey, .. }, upload, number) =
            (self.round, self.upload, part.number);
        if !self.round.may_continue(upload.register) {
            return Ok(Outcome::Unfinished);
        }
        if disk.get_report().is_full {
            return Err(DiskError::Full.into());
        }
        let inventory = disk.get_part_inventory(upload, number).await?;
        if inventory.committed.contains(&part) {
            return Ok(Outcome::Finished);
        }
        if inventory.in_progress.contains(&(number, part.version)) {
            return Ok(Outcome::Unfinished);
        }

        let target = MemberSet::from_iter([disk.member]);
        let holders = survey.get_sources(upload.register) - target;
        let rebuild = |sources| store.rebuild_part(upload, &part, sources, target, IoClass::Repair);
        let mut rebuilt = None;
        if holders.len() >= READ_QUORUM && holders != !target {
            rebuilt = rebuild(holders).await.ok();
        }
        let committed = match rebuilt {
            Some(committed) => committed,
            // A member that lacks some of the object may still have this part.
            None => rebuild(!target)
                .await
                .map_err(|source| RepairError::Unreadable { number, source })?,
        };
        if committed != target {
            return Err(RepairError::Unwritable { number });
        }
        disk.ledger.record_rebuilt_shard(upload.register, get_shard_length(&part));
        Ok(Outcome::Finished)
    }
}

fn get_shard_length(part: &PartInfo) -> u64 {
    PartLayout::new(part.size).get_shard_length()
}
