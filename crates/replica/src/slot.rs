//! Opens one disk, keeps it in service, and reopens it after a failure or a replacement.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskIo, DiskResult, DiskState, Label, Volume, VolumeContents};
use barrow_placement::ClusterMap;
use barrow_set_client::{Cluster, SetClient};
use barrow_types::encoding::Versioned;
use barrow_types::version::ClusterVersion;
use barrow_types::{DiskId, Incarnation, MemberIndex};
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::monitor::monitor_disk;
use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that fails some of its operations still serves most reads, so it is closed only after
/// this many checks in a row have failed.
const MAX_FAILED_CHECKS: usize = 5;
pub const CATCH_UP_WORKER: &str = "catch-up";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl ClosedDisk {
    fn new(state: DiskState, reason: impl ToString) -> Self {
        Self { state, reason: Some(reason.to_string()) }
    }
}

impl From<DiskError> for ClosedDisk {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Locked | DiskError::UnsupportedFormat(_) => {
                Self::new(DiskState::Foreign, error)
            }
            _ => Self::new(DiskState::Failed, error),
        }
    }
}

/// Why a slot has no open disk.
#[derive(Clone, PartialEq, Eq)]
pub struct ClosedDisk {
    pub state: DiskState,
    pub reason: Option<String>,
}

/// One opening of a disk: its [`Replica`], and whatever else lives as long.
pub trait Opening: Send + Sync + 'static {
    fn get_replica(&self) -> &Arc<Replica>;
    /// Starts the background work other than the replica's own. It ends when the handles are dropped.
    fn start_workers(self: &Arc<Self>) -> Vec<RemoteHandle<()>>;
}

/// A configured directory, and the disk in it if that is open.
pub struct DiskSlot<O> {
    pub id: DiskId,
    pub set: SetClient,
    pub member: MemberIndex,
    pub io: DiskIo,
    cluster: Arc<Cluster>,
    contents: Mutex<Result<Arc<O>, ClosedDisk>>,
    /// Held while the disk is opened or formatted.
    transition: tokio::sync::Mutex<()>,
}

impl<O: Opening> DiskSlot<O> {
    pub fn new(cluster: Arc<Cluster>, id: DiskId, volume: Volume) -> Self {
        let (set, member) = cluster.map.locate_disk(id);
        Self {
            id,
            set: cluster.get_set(set),
            member,
            io: DiskIo::new(volume),
            cluster,
            contents: Mutex::new(Err(ClosedDisk { state: DiskState::Opening, reason: None })),
            transition: tokio::sync::Mutex::default(),
        }
    }

    /// Returns the disk if it is open, even while it catches up, and otherwise why it is not.
    pub fn get_contents(&self) -> Result<Arc<O>, ClosedDisk> {
        self.contents.lock().clone()
    }

    pub fn get_opening(&self) -> Option<Arc<O>> {
        self.contents.lock().as_ref().ok().cloned()
    }

    pub async fn format_blank_disk(&self, incarnation: Incarnation) -> DiskResult<()> {
        let opening = self.get_opening().ok_or(DiskError::NotServing(DiskState::Opening))?;
        let disk = &opening.get_replica().disk;
        if disk.get_incarnation() != incarnation {
            let reason = "the disk was reopened or replaced meanwhile; repeat the command";
            return Err(DiskError::InvalidArgument(reason.into()));
        }
        let _transition = self.transition.lock().await;
        disk.format_blank_disk().await
    }

    /// Keeps the disk in service. It never returns.
    pub async fn run_life_cycle(&self, create_opening: impl Fn(Disk) -> O) {
        // Retains the directory's lock while the disk is reopened, so that no other opener gets it.
        let mut previous_opening = None;
        loop {
            let opened = self.open_disk().await.map(|disk| Arc::new(create_opening(disk)));
            drop(previous_opening.take());
            self.publish_contents(opened.clone());
            let Ok(opening) = opened else {
                sleep(MAX_RETRY_DELAY).await;
                continue;
            };
            self.publish_contents(Err(serve_disk(&opening).await));
            let _transition = self.transition.lock().await;
            opening.get_replica().disk.close().await;
            previous_opening = Some(opening);
        }
    }

    fn publish_contents(&self, contents: Result<Arc<O>, ClosedDisk>) {
        let closed = contents.as_ref().err().cloned();
        let previous = std::mem::replace(&mut *self.contents.lock(), contents);
        if closed != previous.err()
            && let Some(ClosedDisk { state, reason: Some(reason) }) = closed
        {
            let disk = self.set.get_member_name(self.member);
            let directory = self.set.get_member_directory(self.member);
            tracing::error!(disk, directory, %state, reason, "a disk is out of service");
        }
    }

    async fn open_disk(&self) -> Result<Disk, ClosedDisk> {
        let _transition = self.transition.lock().await;
        let Cluster { map, config, environment, .. } = &*self.cluster;
        let contents = self.io.inspect_volume().await?;
        let mut label = match contents.clone() {
            VolumeContents::Labelled(label) => match self.find_label_conflict(&label) {
                Some(conflict) => return Err(ClosedDisk::new(DiskState::Foreign, conflict)),
                None => label,
            },
            VolumeContents::Unknown(reason) => {
                return Err(ClosedDisk::new(DiskState::Foreign, reason));
            }
            VolumeContents::Blank { is_mount_point: false }
                if config.storage.require_mount_point =>
            {
                let reason =
                    "the directory is not a mount point, and storage.require_mount_point is true";
                return Err(ClosedDisk::new(DiskState::Unmounted, reason));
            }
            VolumeContents::Blank { .. } => {
                let incarnation = Incarnation(environment.generate_u64());
                Label {
                    disk: self.id,
                    member: self.member,
                    incarnation,
                    cluster_map: map.to_bytes(),
                    cluster_version: ClusterVersion::OLDEST,
                }
            }
        };
        let versions = &self.cluster.versions;
        versions
            .merge_version(label.cluster_version)
            .map_err(|error| ClosedDisk::new(DiskState::Foreign, error))?;
        label.cluster_version = versions.get_cluster_version();
        Ok(Disk::open(self.io.clone(), environment.clone(), label, &contents).await?)
    }

    fn find_label_conflict(&self, label: &Label) -> Option<String> {
        let stored_map = match ClusterMap::from_bytes(&label.cluster_map) {
            Ok(stored_map) => stored_map,
            Err(error) => return Some(error.to_string()),
        };
        if let Some(conflict) = self.cluster.map.find_conflict(&stored_map) {
            if stored_map.cluster_id == self.cluster.map.cluster_id {
                self.cluster.report_layout_conflict(conflict.clone());
            }
            return Some(conflict);
        }
        (label.disk != self.id).then(|| {
            let name = self.cluster.map.get_disk_name(label.disk);
            let directory = self.cluster.config.disk_directories.get(&label.disk);
            let advice = directory.map(|directory| format!(", which belongs at {directory}"));
            format!("the disk is labelled as {name}{}", advice.unwrap_or_default())
        })
    }
}

/// Runs the disk's tasks until it must be reopened.
async fn serve_disk(opening: &Arc<impl Opening>) -> ClosedDisk {
    let replica = opening.get_replica();
    let _own_tasks = [
        replica.environment.spawn_scoped(keep_caught_up(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_anti_entropy()),
        replica.environment.spawn_scoped(monitor_disk(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_read_checks()),
    ];
    let _other_tasks = opening.start_workers();
    tokio::select! {
        biased;
        never = run_probes(replica) => match never {},
        error = wait_for_failure(&replica.disk) => error.into(),
        () = replica.disk.wait_until_closed() => ClosedDisk { state: DiskState::Opening, reason: None },
    }
}

/// Is separate from the checks of the volume, which may hang.
async fn run_probes(replica: &Replica) -> Infallible {
    let mut logged_fault = None;
    loop {
        replica.disk.start_probes();
        let fault = replica.disk.describe_fault();
        if fault != logged_fault {
            let (disk, directory) = (replica.get_name(), replica.get_directory());
            match &fault {
                Some(reason) => tracing::error!(disk, directory, reason, "a disk fails its probes"),
                None => tracing::info!(disk, directory, "a disk passes its probes again"),
            }
            logged_fault = fault;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn keep_caught_up(replica: Arc<Replica>) {
    let (disk, directory) = (replica.get_name(), replica.get_directory());
    let worker = replica.workers.register_worker(CATCH_UP_WORKER);

    loop {
        tracing::info!(
            disk,
            directory,
            is_blank = replica.disk.is_blank(),
            "a disk is catching up"
        );
        let mut delay = MIN_RETRY_DELAY;
        while worker.record_run(catch_up(&replica).await).is_none() {
            sleep(delay / 2 + replica.environment.generate_jitter(delay / 2)).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }

        tracing::info!(disk, directory, "a disk is serving");
        replica.disk.get_registers().wait_until_not_voting().await;
        sleep(MIN_RETRY_DELAY).await;
    }
}

async fn catch_up(replica: &Replica) -> Result<(), String> {
    replica.catch_up_disk().await.map_err(|error| error.to_string())?;
    replica.disk.write_label().await.map_err(|error| error.to_string())?;
    replica.repair_listener.request_inventory();
    Ok(())
}

async fn wait_for_failure(disk: &Disk) -> DiskError {
    let mut failure_count = 0;
    loop {
        sleep(if failure_count == 0 { CHECK_INTERVAL } else { MIN_RETRY_DELAY }).await;
        match disk.check_volume().await {
            Ok(()) => failure_count = 0,
            Err(error) if failure_count + 1 == MAX_FAILED_CHECKS => return error,
            Err(DiskError::Stalled | DiskError::Overloaded) => {}
            Err(_) => failure_count += 1,
        }
    }
}
