//! The worker of a disk that has no member. Its slot ends it as soon as the disk gets one.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use barrow_disk::{DiskResult, DiskState, Label, SpareMarker, VolumeContents};
use barrow_protocol::records::{MoveRecord, PlannedMove, RETIREMENTS_REGISTER};
use barrow_protocol::reports::{SpareState, SpareStatus};
use barrow_replica::{ClosedDisk, DiskSlot, ShardCopier, SourceReads};
use barrow_types::version::Feature;
use barrow_types::{Move, Retirements, Role, SetId, mark_rare_branch};
use tokio::time::{Instant, sleep, timeout};

use super::copy::DrainCopy;
use crate::administration::Administration;
use crate::maintained::MaintainedReplica;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An idle spare is written this often, so that it is not found dead only when it is needed.
const PROBE_INTERVAL: Duration = Duration::from_mins(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(7);
/// The longest pause between two verdicts on the set of a vacated disk.
const MAX_RELEASE_INTERVAL: Duration = Duration::from_mins(1);

struct Spare<'a> {
    administration: &'a Administration,
    slot: &'a DiskSlot<MaintainedReplica>,
    probed_at: Option<Instant>,
    /// The pause after the next verdict that does not release a vacated disk.
    release_interval: Duration,
    /// Whether the last copy to this disk has ended with its failure. It stays failed until one advances,
    /// because the mover replaces only a target that is unusable without interruption.
    has_copy_failed: bool,
}

impl Administration {
    pub async fn run_spare(&self, slot: &DiskSlot<MaintainedReplica>) -> Infallible {
        let mut spare = Spare {
            administration: self,
            slot,
            probed_at: None,
            release_interval: CHECK_INTERVAL,
            has_copy_failed: false,
        };
        loop {
            if let Err(ClosedDisk { state, reason, .. }) = spare.run_step().await {
                let state = match state {
                    DiskState::Unmounted => SpareState::Unmounted,
                    DiskState::Foreign => SpareState::Foreign,
                    _ => SpareState::Failed,
                };
                spare.publish_state(state, reason);
                spare.probed_at = None;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Spare<'_> {
    fn publish_state(&self, state: SpareState, error: Option<String>) {
        self.slot.update_spare_status(|status| {
            *status = SpareStatus { state, error, copy: None, ..status.clone() };
        });
    }

    /// Reports the disk as failed while `operation` takes too long. Cancelling it instead would
    /// leave one more hanging job on the disk with each attempt.
    async fn watch_for_stall<T>(&self, operation: impl Future<Output = T>) -> T {
        let mut operation = pin!(operation);
        if let Ok(result) = timeout(STALL_TIMEOUT, &mut operation).await {
            return result;
        }
        let reason = format!("no operation has finished for {STALL_TIMEOUT:?}");
        self.publish_state(SpareState::Failed, Some(reason));
        operation.await
    }

    async fn run_step(&mut self) -> Result<(), ClosedDisk> {
        let io = self.slot.get_io();
        let inspection = async {
            let contents = self.slot.inspect_contents().await?;
            Ok::<_, ClosedDisk>((
                contents,
                io.read_spare_marker().await?,
                io.measure_space().await?,
                self.slot.detect_retired_data().await?,
            ))
        };
        let (contents, marker, space, has_retired_data) = self.watch_for_stall(inspection).await?;
        self.slot.update_spare_status(|status| status.total_bytes = space.total_bytes);
        if let VolumeContents::Labelled(label) = contents {
            return self.release_when_unneeded(label, has_retired_data).await;
        }
        let Some(record) = self.administration.cluster.get_known_move_record().or_else(|| {
            // A copy is neither continued nor erased before the mover has told whether it is needed.
            (!matches!(marker, Some(SpareMarker::Copy { .. }))).then(Default::default)
        }) else {
            return Ok(());
        };
        let drain = record.find_reservation(self.slot.id).copied();
        match (marker, drain) {
            (Some(SpareMarker::Copy { .. }), _) if self.has_retired_copy().await? => {
                Err(refuse_retired_data())
            }
            (Some(marker), Some(drain)) if marker.is_copy_for(drain.role) => {
                self.receive_copy(drain).await
            }
            (Some(SpareMarker::Copy { set, .. }), _)
                if !self.is_copy_unneeded(set, &record).await? =>
            {
                Ok(())
            }
            (Some(_), _) => {
                self.publish_state(SpareState::Erasing, None);
                Ok(io.erase_marked_files().await?)
            }
            // The old data would take the space of the member's shards.
            (None, _) if has_retired_data => Err(refuse_retired_data()),
            (None, _) => {
                self.check_empty_disk().await?;
                let Some(drain) = drain else { return Ok(()) };
                io.write_spare_marker(self.create_marker(drain.role)).await?;
                self.receive_copy(drain).await
            }
        }
    }

    fn create_marker(&self, Role { set, member, .. }: Role) -> SpareMarker {
        let cluster = &self.administration.cluster;
        let has_generation = cluster.versions.has_feature(Feature::COPY_GENERATIONS);
        let generation = has_generation.then(|| cluster.get_retirements().get_generation(set));
        SpareMarker::Copy { set, member, generation }
    }

    async fn has_retired_copy(&self) -> DiskResult<bool> {
        Ok(self.watch_for_stall(self.slot.find_retired_copy()).await?.is_some())
    }

    /// Returns whether the copy of a member of `set`, which `record` does not reserve, may be erased.
    /// A delayed survey may have brought an earlier record. And a set that cannot be read may be lost,
    /// in which case the copy may have the eighth shard of its objects.
    async fn is_copy_unneeded(&self, set: SetId, record: &MoveRecord) -> DiskResult<bool> {
        let Some(set) = self.administration.cluster.find_set(set) else { return Ok(false) };
        let is_current = |current: MoveRecord| {
            current.find_reservation(self.slot.id) == record.find_reservation(self.slot.id)
        };
        Ok(self.administration.read_move_record().await.is_ok_and(is_current)
            && set.read_register::<Retirements>(RETIREMENTS_REGISTER).await.is_ok()
            // These reads may have told this node of a reset.
            && !self.has_retired_copy().await?
            && self.slot.get_role().is_none())
    }

    async fn check_empty_disk(&mut self) -> Result<(), ClosedDisk> {
        let io = self.slot.get_io();
        if self.watch_for_stall(io.has_uploads()).await? {
            return Err(ClosedDisk::new(DiskState::Foreign, "it has shards, but no label"));
        }
        if self.probed_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL) {
            self.watch_for_stall(io.probe_spare()).await?;
            self.probed_at = Some(Instant::now());
        }
        self.has_copy_failed = false;
        self.publish_state(SpareState::Ready, None);
        Ok(())
    }

    /// Returns once the record no longer has `drain`, or the disk fails.
    async fn receive_copy(&mut self, drain: PlannedMove) -> Result<(), ClosedDisk> {
        let cluster = &self.administration.cluster;
        let (disk, set) = self.slot.open_for_copy(drain.role).await?;
        if !self.has_copy_failed {
            self.publish_state(SpareState::Receiving, None);
        }
        let is_reserved = || {
            let record = cluster.get_known_move_record().unwrap_or_default();
            let current = record.find_reservation(self.slot.id);
            current.is_some_and(|current| current.role == drain.role) && !set.is_retired()
        };
        let record = cluster.get_known_move_record().unwrap_or_default();
        let node_drains = record.drains.values().filter(|other| other.target.node == cluster.node);
        let reads = &SourceReads::default();
        let copier = ShardCopier { set: &set, member: drain.role.member, disk: &disk, reads };
        let copy =
            DrainCopy::new(self.slot, copier, drain, node_drains.count(), self.has_copy_failed);
        let watch_disk = async {
            while is_reserved() {
                self.watch_for_stall(disk.check_volume()).await?;
                if !copy.has_target_failed() {
                    self.slot.update_spare_status(|status| status.state = SpareState::Receiving);
                }
                sleep(CHECK_INTERVAL).await;
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = watch_disk => result,
            error = copy.run_passes() => Err(error),
        };
        self.slot.update_spare_status(|status| status.copy = None);
        self.has_copy_failed = result.is_err();
        disk.close().await;
        Ok(result?)
    }

    /// Keeps the files of a member that has left this disk, at least until its new disk has everything,
    /// and for as long as the disk `has_retired_data`.
    async fn release_when_unneeded(
        &mut self,
        label: Label,
        has_retired_data: bool,
    ) -> Result<(), ClosedDisk> {
        let cluster = &self.administration.cluster;
        let (set_id, member) = self.slot.read_position(&label)?;
        let departure = cluster.get_membership().find_disk_move(self.slot.id).copied();
        let is_own = |entry: &Move| entry.set == set_id && entry.member == member;
        let Some(departure) = departure.filter(is_own) else {
            let reason = format!("it has files of member {member} of set {}", set_id.0);
            return Err(ClosedDisk::new(DiskState::Foreign, reason));
        };
        let Some(set) = cluster.find_set(set_id) else { return Ok(()) };
        if set.generation != label.generation {
            let reason = format!("it is from before the reset of set {}", set_id.0);
            return Err(ClosedDisk::new(DiskState::Foreign, reason));
        }
        if label.optional.membership.find_disk_move(self.slot.id) != Some(&departure) {
            // Otherwise the disk would vote again after a start at which no peer tells of the move.
            let mut updated = label.clone();
            updated.optional.membership.merge_membership(&cluster.get_membership());
            return Ok(self
                .watch_for_stall(self.slot.get_io().replace_label(label, updated))
                .await?);
        }
        self.publish_state(SpareState::Vacated, None);
        if has_retired_data || !departure.cause.is_source_reusable() {
            return Ok(());
        }
        if self.administration.is_member_complete(&set, member).await {
            mark_rare_branch!("a vacated disk is erased, and becomes a spare");
            let disk = self.slot.get_name();
            tracing::warn!(disk, set = set_id.0, "erasing a disk whose member has moved");
            self.slot.get_io().release_disk(label).await?;
        } else {
            sleep(self.release_interval).await;
            let max_interval = cluster.config.repair.spare_delay.min(MAX_RELEASE_INTERVAL);
            self.release_interval = max_interval.min(self.release_interval * 5 / 4);
        }
        Ok(())
    }
}

fn refuse_retired_data() -> ClosedDisk {
    ClosedDisk::new(DiskState::Foreign, "it has data from before the reset of a set")
}
