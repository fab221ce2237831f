//! Serves the disks of retired sets on this node, and the sources of moves. It only reads them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk::{
    DiskError, DiskIo, DiskResult, DiskState, Inventory, Label, ReadOnlyDisk, ShardFooter,
    SpareMarker, StoredShards, Volume, VolumeContents, parse_retired_directory,
};
use barrow_placement::ClusterMap;
use barrow_protocol::messages::{
    CheckOldDatabase, DiskScan, FindDisksOfAnyCluster, FindOldDisks, ListOldFiles, ListOldShards,
    ListOldUploads, OldDisk, OldVolume, ReadOldManifest, ReadOldRegisters, ReadOldShard,
    ReadVacatedRegisters, ScanOldIndex,
};
use barrow_protocol::records::{RETIREMENTS_REGISTER, decode_record};
use barrow_protocol::reports::SpareState;
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::{NodeHandler, create_name_visitor, get_labelled_position};
use barrow_types::encoding::Versioned;
use barrow_types::{
    DiskId, Incarnation, Limit, MoveEpoch, RegisterId, Retirements, Role, SetGeneration, UploadRef,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::former_damage::FormerDamage;
use crate::handlers::MAX_SCAN_BYTES;
use crate::node::Node;

/// An opening ends after this long, so that the operator can unmount the disk.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A label that fails this many reads lies on a bad sector.
const LABEL_ATTEMPT_COUNT: usize = 3;
const REGISTER_PAGE_BYTES: Limit<usize> = Limit::new(256 << 10, 256);

/// Whose disks a search accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    ThisCluster,
    AnyCluster,
}

#[derive(Default)]
struct Opening {
    disk: Arc<OnceCell<ReadOnlyDisk>>,
    was_used: bool,
    /// Whether it began while the disk's own opening could change the database, or recover it.
    may_be_outdated: bool,
}

#[derive(Default)]
pub struct OldDisks {
    mounted_volumes: Mutex<BTreeMap<String, Volume>>,
    openings: Mutex<BTreeMap<OldDisk, Opening>>,
    damage: FormerDamage,
}

impl OldDisks {
    /// Makes `path` lead to `volume`. A simulated node has no other paths.
    pub fn mount_volume(&self, path: &str, volume: Volume) {
        self.mounted_volumes.lock().insert(path.to_owned(), volume);
    }

    /// Makes the next calls on `volume` independent of what earlier ones have read and failed to read.
    fn refresh_openings(&self, volume: &OldVolume) {
        let mut openings = self.openings.lock();
        for (_, opening) in openings.iter_mut().filter(|(disk, _)| disk.volume == *volume) {
            if opening.may_be_outdated {
                *opening = Opening::default();
            } else if let Some(disk) = opening.disk.get() {
                disk.reset_failure_count();
            }
        }
    }
}

impl Node {
    fn access_volume(&self, volume: &OldVolume) -> DiskResult<DiskIo> {
        Ok(match volume {
            &OldVolume::Position(index) => {
                self.find_disk(DiskId { node: self.cluster.node, index })?.get_io()
            }
            OldVolume::Path(path) => {
                let volume = self.old_disks.mounted_volumes.lock().get(path).cloned();
                let is_real = !self.cluster.environment.is_deterministic();
                let volume = volume.or_else(|| is_real.then(|| Volume::from_directory(path)));
                DiskIo::new(volume.ok_or(DiskError::NotFound)?)
            }
        })
    }

    /// Fails unless `label` is from `origin`.
    fn describe_old_disk(
        &self,
        label: &Label,
        volume: &OldVolume,
        directory: &str,
        origin: Origin,
    ) -> DiskResult<OldDisk> {
        let map = ClusterMap::from_bytes(&label.cluster_map)?;
        if origin == Origin::ThisCluster
            && let Some(conflict) = self.cluster.map.find_extension_conflict(&map)
        {
            return Err(DiskError::InvalidArgument(conflict));
        }
        let Label { generation, member, incarnation, .. } = *label;
        let (set, node) = (get_labelled_position(label, &map).0, self.cluster.node);
        let (volume, directory) = (volume.clone(), directory.to_owned());
        Ok(OldDisk { set, generation, member, incarnation, volume, directory, node })
    }

    /// Describes a retired `directory` of a configured disk by its name and that disk's position.
    fn describe_survivor(&self, volume: &OldVolume, directory: &str) -> Option<OldDisk> {
        let (&OldVolume::Position(index), node) = (volume, self.cluster.node) else { return None };
        let (generation, incarnation) = parse_retired_directory(directory)?;
        let Role { set, member, .. } = self.cluster.find_local_role(index)?;
        let (volume, directory) = (volume.clone(), directory.to_owned());
        Some(OldDisk { set, generation, member, incarnation, volume, directory, node })
    }

    /// Describes the configured disk `index` by its registers, if it has lost its label but kept
    /// those. Returns `None` for a blank disk.
    async fn describe_unlabelled_member(&self, io: &DiskIo, index: u16) -> Option<OldDisk> {
        let (disk, node) = (ReadOnlyDisk::new(io.clone(), ""), self.cluster.node);
        disk.read_starts().await.ok()??;
        let state = disk.read_register(RETIREMENTS_REGISTER).await.ok()?;
        let retirements: Retirements = decode_record(&state.accepted.value.payload).ok()?;
        let Role { set, member, .. } = self.cluster.find_local_role(index)?;
        Some(OldDisk {
            set,
            generation: retirements.get_generation(set),
            member,
            incarnation: Incarnation(0),
            volume: OldVolume::Position(index),
            directory: String::new(),
            node,
        })
    }

    /// Describes the copy of a drain on the spare `index`. Fails if the spare is not mounted, because it
    /// may then be a vacated disk that still has its files.
    async fn describe_unlabelled_spare(
        &self,
        io: &DiskIo,
        index: u16,
    ) -> DiskResult<Option<OldDisk>> {
        if matches!(io.inspect_volume().await?, VolumeContents::Blank { is_mount_point: false })
            && self.cluster.config.storage.require_mount_point
        {
            return Err(DiskError::NotServing(DiskState::Unmounted));
        }
        let Some(SpareMarker::Copy { set, member, .. }) = io.read_spare_marker().await? else {
            return Ok(None);
        };
        Ok(Some(OldDisk {
            set,
            generation: SetGeneration::INVALID,
            member,
            incarnation: Incarnation(0),
            volume: OldVolume::Position(index),
            directory: String::new(),
            node: self.cluster.node,
        }))
    }

    /// Fails unless the volume of `disk` still has it.
    async fn access_old_disk(&self, disk: &OldDisk) -> DiskResult<DiskIo> {
        // The errors of a call describe the disk's files, so these must differ from them.
        let unmounted = DiskError::NotServing(DiskState::Unmounted);
        let io = self.access_volume(&disk.volume).map_err(|_| unmounted.clone())?;
        let found = self.identify_old_disk(&io, &disk.volume, &disk.directory, Origin::AnyCluster);
        if found.await?.contains(disk) { Ok(io) } else { Err(unmounted) }
    }

    async fn find_old_disks(&self, volume: &OldVolume, origin: Origin) -> DiskResult<Vec<OldDisk>> {
        let (io, mut disks) = (self.access_volume(volume)?, Vec::new());
        // Every command begins with this call.
        self.old_disks.refresh_openings(volume);
        // The root comes first, because a reset moves its label to a subdirectory.
        disks.extend(self.identify_old_disk(&io, volume, "", origin).await?);
        for directory in io.list_retired_directories().await? {
            disks.extend(self.identify_old_disk(&io, volume, &directory, origin).await?);
        }
        Ok(disks)
    }

    /// Without a readable label, the shards tell the disk's set and member.
    async fn identify_old_disk(
        &self,
        io: &DiskIo,
        volume: &OldVolume,
        directory: &str,
        origin: Origin,
    ) -> DiskResult<BTreeSet<OldDisk>> {
        let mut label = io.read_label(directory).await;
        for _ in 1..LABEL_ATTEMPT_COUNT {
            if let Err(DiskError::Io(_)) = label {
                label = io.read_label(directory).await;
            }
        }
        if let (&OldVolume::Position(index), "", Ok(None)) = (volume, directory, &label) {
            return Ok(BTreeSet::from_iter(match self.cluster.find_local_role(index) {
                Some(_) => self.describe_unlabelled_member(io, index).await,
                None => self.describe_unlabelled_spare(io, index).await?,
            }));
        }
        let label_error = match label {
            Ok(Some(label)) => {
                return Ok([self.describe_old_disk(&label, volume, directory, origin)?].into());
            }
            Ok(None) => None,
            Err(error @ DiskError::Io(_)) => match self.describe_survivor(volume, directory) {
                Some(disk) => return Ok([disk].into()),
                None => Some(error),
            },
            Err(error) => return Err(error),
        };
        let describe_disk = |ShardFooter { upload, part, shard_index }| OldDisk {
            set: upload.id.get_set().unwrap_or_else(|| self.cluster.map.get_set(upload.register)),
            generation: SetGeneration::INVALID,
            member: part.version.get_member(shard_index),
            incarnation: Incarnation(0),
            volume: volume.clone(),
            directory: directory.to_owned(),
            node: self.cluster.node,
        };
        let footers = io.sample_shard_footers(directory).await?;
        match label_error.filter(|_| footers.is_empty()) {
            Some(error) => Err(error),
            None => Ok(footers.into_iter().map(describe_disk).collect()),
        }
    }

    /// Returns the move that has vacated `disk`, once the disk is closed and its label has that move.
    fn find_departure(&self, disk: &OldDisk) -> Option<MoveEpoch> {
        let (&OldVolume::Position(index), "") = (&disk.volume, &*disk.directory) else {
            return None;
        };
        let id = DiskId { node: self.cluster.node, index };
        let is_vacated = self.find_disk(id).ok()?.get_spare_status()?.state == SpareState::Vacated;
        self.cluster.get_membership().find_disk_move(id).filter(|_| is_vacated).map(|it| it.epoch)
    }

    async fn open_old_disk(self: &Arc<Self>, disk: &OldDisk) -> DiskResult<ReadOnlyDisk> {
        let may_change = disk.directory.is_empty()
            && matches!(disk.volume, OldVolume::Position(_))
            && self.find_departure(disk).is_none();
        let opening = {
            let mut openings = self.old_disks.openings.lock();
            let opening = openings.entry(disk.clone()).or_insert_with(|| {
                let closing = close_when_idle(Arc::downgrade(self), disk.clone());
                self.cluster.environment.spawn_task(closing);
                Default::default()
            });
            if opening.may_be_outdated && !may_change {
                *opening = Opening::default();
            }
            opening.was_used = true;
            opening.may_be_outdated = may_change;
            opening.disk.clone()
        };
        let open =
            || async { Ok(ReadOnlyDisk::new(self.access_old_disk(disk).await?, &disk.directory)) };
        opening.get_or_try_init(open).await.cloned()
    }
}

async fn close_when_idle(node: Weak<Node>, disk: OldDisk) {
    loop {
        sleep(IDLE_TIMEOUT).await;
        let Some(node) = node.upgrade() else { return };
        let mut openings = node.old_disks.openings.lock();
        let opening = openings.get_mut(&disk).expect("only this task removes the entry");
        if !std::mem::take(&mut opening.was_used) && Arc::strong_count(&opening.disk) == 1 {
            openings.remove(&disk);
            return;
        }
    }
}

impl NodeHandler<FindOldDisks> for Node {
    async fn handle_call(self: &Arc<Self>, call: FindOldDisks) -> DiskResult<Vec<OldDisk>> {
        self.find_old_disks(&call.0, Origin::ThisCluster).await
    }
}

impl NodeHandler<FindDisksOfAnyCluster> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        call: FindDisksOfAnyCluster,
    ) -> DiskResult<Vec<OldDisk>> {
        self.find_old_disks(&call.0, Origin::AnyCluster).await
    }
}

impl NodeHandler<ScanOldIndex> for Node {
    async fn handle_call(self: &Arc<Self>, call: ScanOldIndex) -> DiskResult<DiskScan> {
        let scan = DiskScan { rows: Vec::new(), end: Position::End };
        let visit_row =
            create_name_visitor(Selection::new(call.prefix, ""), call.limit, MAX_SCAN_BYTES);
        self.open_old_disk(&call.disk).await?.scan_index(call.start, scan, visit_row).await
    }
}

impl NodeHandler<CheckOldDatabase> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        call: CheckOldDatabase,
    ) -> DiskResult<Option<StartVector>> {
        self.open_old_disk(&call.0).await?.read_starts().await
    }
}

impl NodeHandler<ReadOldRegisters> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadOldRegisters,
    ) -> DiskResult<Vec<AcceptorState>> {
        let (disk, mut states) = (self.open_old_disk(&call.disk).await?, Vec::new());
        for id in call.ids {
            states.push(disk.read_register(id).await?);
        }
        Ok(states)
    }
}

impl NodeHandler<ReadVacatedRegisters> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        ReadVacatedRegisters { disk, epoch, after }: ReadVacatedRegisters,
    ) -> DiskResult<(StartVector, Vec<(RegisterId, AcceptorState)>)> {
        if self.find_departure(&disk) != Some(epoch) {
            return Err(DiskError::InvalidArgument("the disk may still vote".into()));
        }
        let disk = self.open_old_disk(&disk).await?;
        let starts =
            disk.read_starts().await?.ok_or(DiskError::NotServing(DiskState::CatchingUp))?;
        Ok((starts, disk.read_register_page(after, REGISTER_PAGE_BYTES.get()).await?))
    }
}

impl NodeHandler<ListOldUploads> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListOldUploads) -> DiskResult<Vec<UploadRef>> {
        self.open_old_disk(&call.disk).await?.list_uploads(call.first_byte).await
    }
}

impl NodeHandler<ListOldShards> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListOldShards) -> DiskResult<StoredShards> {
        self.open_old_disk(&call.disk).await?.list_shards(call.upload).await
    }
}

impl NodeHandler<ListOldFiles> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListOldFiles) -> DiskResult<Inventory> {
        let mut inventory =
            self.open_old_disk(&call.disk).await?.get_inventory(call.upload).await?;
        if inventory == Inventory::default() {
            // A disk that was unmounted since its opening lists nothing either, which proves no loss.
            self.access_old_disk(&call.disk).await?;
        }
        self.old_disks.damage.add_corrupt_shards(&call.disk, call.upload, &mut inventory);
        Ok(inventory)
    }
}

impl NodeHandler<ReadOldManifest> for Node {
    async fn handle_call(self: &Arc<Self>, call: ReadOldManifest) -> DiskResult<Bytes> {
        self.open_old_disk(&call.disk).await?.read_manifest(call.upload, call.hash).await
    }
}

impl NodeHandler<ReadOldShard> for Node {
    async fn handle_call(self: &Arc<Self>, call: ReadOldShard) -> DiskResult<Bytes> {
        let disk = self.open_old_disk(&call.disk).await?;
        let result = disk.read_shard(call.upload, &call.part, call.range.clone()).await;
        let result = result.and_then(|bytes| Ok(bytes.into_bytes()?));
        if self.find_departure(&call.disk).is_some() {
            self.old_disks.damage.record_read(&call, &result);
        }
        result
    }
}
