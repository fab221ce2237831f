//! Serves the disks of retired sets that are mounted on this node. It only reads them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_consensus::AcceptorState;
use barrow_disk::{DiskError, DiskIo, DiskResult, Inventory, Label, ReadOnlyDisk, Volume};
use barrow_placement::ClusterMap;
use barrow_protocol::messages::{
    DiskScan, FindOldDisks, ListOldFiles, OldDisk, OldVolume, ReadOldManifest, ReadOldRegisters,
    ReadOldShard, ScanOldIndex,
};
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::{NodeHandler, create_name_visitor};
use barrow_types::DiskId;
use barrow_types::encoding::Versioned;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::node::Node;

/// An opening ends after this long, so that the operator can unmount the disk.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

type Opening = Arc<OnceCell<ReadOnlyDisk>>;

#[derive(Default)]
pub struct OldDisks {
    mounted_volumes: Mutex<BTreeMap<String, Volume>>,
    /// Each has a flag that says whether it was used recently.
    openings: Mutex<BTreeMap<OldDisk, (Opening, bool)>>,
}

impl OldDisks {
    /// Makes `path` lead to `volume`. A simulated node has no other paths.
    pub fn mount_volume(&self, path: &str, volume: Volume) {
        self.mounted_volumes.lock().insert(path.to_owned(), volume);
    }
}

impl Node {
    fn access_volume(&self, volume: &OldVolume) -> DiskResult<DiskIo> {
        Ok(match volume {
            &OldVolume::Position(index) => {
                self.find_disk(DiskId { node: self.cluster.node, index })?.io.clone()
            }
            OldVolume::Path(path) => {
                let volume = self.old_disks.mounted_volumes.lock().get(path).cloned();
                let is_real = !self.cluster.environment.is_deterministic();
                let volume = volume.or_else(|| is_real.then(|| Volume::from_directory(path)));
                DiskIo::new(volume.ok_or(DiskError::NotFound)?)
            }
        })
    }

    /// Fails unless `label` is of this cluster.
    fn describe_old_disk(
        &self,
        label: &Label,
        volume: &OldVolume,
        directory: &str,
    ) -> DiskResult<OldDisk> {
        let map = ClusterMap::from_bytes(&label.cluster_map)?;
        if let Some(conflict) = self.cluster.map.find_extension_conflict(&map) {
            return Err(DiskError::InvalidArgument(conflict));
        }
        let Label { generation, member, incarnation, .. } = *label;
        let (set, node) = (map.locate_disk(label.disk).0, self.cluster.node);
        let (volume, directory) = (volume.clone(), directory.to_owned());
        Ok(OldDisk { set, generation, member, incarnation, volume, directory, node })
    }

    async fn open_old_disk(self: &Arc<Self>, disk: &OldDisk) -> DiskResult<ReadOnlyDisk> {
        let opening = {
            let mut openings = self.old_disks.openings.lock();
            let (opening, is_used) = openings.entry(disk.clone()).or_insert_with(|| {
                let closing = close_when_idle(Arc::downgrade(self), disk.clone());
                self.cluster.environment.spawn_task(closing);
                Default::default()
            });
            *is_used = true;
            opening.clone()
        };
        let open = || async {
            let opened =
                ReadOnlyDisk::open(self.access_volume(&disk.volume)?, &disk.directory).await?;
            let label = opened.get_label().ok_or(DiskError::NotFound)?;
            if self.describe_old_disk(label, &disk.volume, &disk.directory)? != *disk {
                return Err(DiskError::Io("the directory has another disk than before".into()));
            }
            Ok(opened)
        };
        opening.get_or_try_init(open).await.cloned()
    }
}

async fn close_when_idle(node: Weak<Node>, disk: OldDisk) {
    loop {
        sleep(IDLE_TIMEOUT).await;
        let Some(node) = node.upgrade() else { return };
        let mut openings = node.old_disks.openings.lock();
        let (opening, is_used) = openings.get_mut(&disk).expect("only this task removes the entry");
        if !std::mem::take(is_used) && Arc::strong_count(opening) == 1 {
            openings.remove(&disk);
            return;
        }
    }
}

/// A disk whose database is missing or corrupt still has its shards.
fn ignore_lost_database<T>(result: DiskResult<T>, empty: T) -> DiskResult<T> {
    match result {
        Err(DiskError::NotFound | DiskError::Corrupt(_)) => Ok(empty),
        result => result,
    }
}

impl NodeHandler<FindOldDisks> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        FindOldDisks(volume): FindOldDisks,
    ) -> DiskResult<Vec<OldDisk>> {
        let (io, mut disks) = (self.access_volume(&volume)?, Vec::new());
        // The root comes first, because a reset moves its label to a subdirectory.
        if let Some(label) = io.read_label("").await? {
            disks.push(self.describe_old_disk(&label, &volume, "")?);
        }
        for directory in io.list_retired_directories().await? {
            if let Some(label) = io.read_label(&directory).await? {
                disks.push(self.describe_old_disk(&label, &volume, &directory)?);
            }
        }
        Ok(disks)
    }
}

impl NodeHandler<ScanOldIndex> for Node {
    async fn handle_call(self: &Arc<Self>, call: ScanOldIndex) -> DiskResult<DiskScan> {
        let create_scan = || DiskScan { rows: Vec::new(), end: Position::End };
        let visit_row = create_name_visitor(Selection::new(call.prefix, ""), call.limit);
        let disk = self.open_old_disk(&call.disk).await?;
        ignore_lost_database(
            disk.scan_index(call.start, create_scan(), visit_row).await,
            create_scan(),
        )
    }
}

impl NodeHandler<ReadOldRegisters> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadOldRegisters,
    ) -> DiskResult<Vec<AcceptorState>> {
        let (disk, mut states) = (self.open_old_disk(&call.disk).await?, Vec::new());
        for id in call.ids {
            states.push(ignore_lost_database(disk.read_register(id).await, Default::default())?);
        }
        Ok(states)
    }
}

impl NodeHandler<ListOldFiles> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListOldFiles) -> DiskResult<Inventory> {
        self.open_old_disk(&call.disk).await?.get_inventory(call.upload).await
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
        Ok(disk.read_shard(call.upload, &call.part, call.range).await?.into_bytes()?)
    }
}
