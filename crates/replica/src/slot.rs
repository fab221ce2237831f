//! Opens one disk, keeps it in service, and reopens it after a failure or a replacement.

mod retirement;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskIo, DiskResult, DiskState, Label, Volume, VolumeContents};
use barrow_placement::ClusterMap;
use barrow_protocol::messages::ResetAttempt;
use barrow_protocol::usage::classify_entry;
use barrow_set_client::{Cluster, SetClient, Worker};
use barrow_types::encoding::Versioned;
use barrow_types::version::ClusterVersion;
use barrow_types::{DiskId, Incarnation, MemberIndex, SetId};
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::monitor::monitor_disk;
use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that fails some of its operations still serves most reads, so it is closed only after
/// this many checks in a row have failed.
const MAX_FAILED_CHECKS: usize = 5;
/// How long the jobs of a replaced disk may delay the opening of its replacement.
const REPLACED_DISK_TIMEOUT: Duration = Duration::from_secs(3);
pub const CATCH_UP_WORKER: &str = "catch-up";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl ClosedDisk {
    const OPENING: Self = Self { state: DiskState::Opening, reason: None, is_retired: false };

    fn new(state: DiskState, reason: impl ToString) -> Self {
        Self { state, reason: Some(reason.to_string()), is_retired: false }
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
    /// Whether the disk belongs to a retired generation of its set.
    pub is_retired: bool,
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
    pub set_id: SetId,
    pub member: MemberIndex,
    io: Mutex<DiskIo>,
    cluster: Arc<Cluster>,
    contents: Mutex<Result<Arc<O>, ClosedDisk>>,
    has_retired_data: AtomicBool,
    /// Held while the disk is opened, formatted or retired, or gets another label.
    transition: tokio::sync::Mutex<Transition>,
    /// Signals that the jobs of a replaced disk were abandoned.
    abandonment: tokio::sync::Notify,
}

#[derive(Default)]
struct Transition {
    /// The latest opening. It retains the directory's lock while the disk is reopened, so that no
    /// other opener gets it.
    disk: Option<Disk>,
    /// The only reset that may retire the disk.
    reset_attempt: Option<ResetAttempt>,
}

impl<O: Opening> DiskSlot<O> {
    pub fn new(cluster: Arc<Cluster>, id: DiskId, volume: Volume) -> Self {
        let (set_id, member) = cluster.map.locate_disk(id);
        Self {
            id,
            set_id,
            member,
            io: Mutex::new(DiskIo::new(volume)),
            cluster,
            contents: Mutex::new(Err(ClosedDisk::OPENING)),
            has_retired_data: AtomicBool::new(false),
            transition: tokio::sync::Mutex::default(),
            abandonment: tokio::sync::Notify::new(),
        }
    }

    pub fn get_io(&self) -> DiskIo {
        self.io.lock().clone()
    }

    /// Returns the latest generation of the disk's set, even if that is pending.
    pub fn get_set(&self) -> SetClient {
        self.cluster.get_latest_generation(self.set_id)
    }

    /// Returns whether the disk keeps files of a retired generation beside its own.
    pub fn has_retired_data(&self) -> bool {
        self.has_retired_data.load(Ordering::Relaxed)
    }

    /// Returns the disk if it is open, even while it catches up, and otherwise why it is not.
    pub fn get_contents(&self) -> Result<Arc<O>, ClosedDisk> {
        let opening = self.contents.lock().clone()?;
        if opening.get_replica().set.is_retired() { Err(ClosedDisk::OPENING) } else { Ok(opening) }
    }

    pub fn get_opening(&self) -> Option<Arc<O>> {
        self.get_contents().ok()
    }

    pub async fn format_blank_disk(&self, incarnation: Incarnation) -> DiskResult<()> {
        let opening = self.get_opening().ok_or(DiskError::NotServing(DiskState::Opening))?;
        let disk = &opening.get_replica().disk;
        if disk.get_incarnation() != incarnation {
            let reason = "the disk was reopened or replaced meanwhile; repeat the command";
            return Err(DiskError::InvalidArgument(reason.into()));
        }
        let _transition = self.transition.lock().await;
        self.cancel_on_abandonment(disk.format_blank_disk()).await
    }

    /// Durably stores the node's cluster version and retirements in the label of the open disk.
    pub async fn update_label(&self) -> DiskResult<()> {
        let _transition = self.transition.lock().await;
        let retirements = self.cluster.get_retirements();
        let Some(opening) = self.get_opening() else { return Ok(()) };
        let version = self.cluster.versions.get_cluster_version();
        self.cancel_on_abandonment(opening.get_replica().disk.update_label(version, retirements))
            .await
    }

    /// Must enclose the I/O of every call that holds `transition`. A disk that hangs would otherwise
    /// keep its replacement from opening.
    async fn cancel_on_abandonment<T>(
        &self,
        operation: impl Future<Output = DiskResult<T>>,
    ) -> DiskResult<T> {
        tokio::select! {
            biased;
            () = self.abandonment.notified() => Err(DiskError::NotServing(DiskState::Opening)),
            result = operation => result,
        }
    }

    /// Adopts the retirements in the disk's label, and returns its map, if it is of this cluster.
    pub async fn load_label(&self) -> Option<ClusterMap> {
        let contents = self.get_io().inspect_volume().await.ok()?;
        let VolumeContents::Labelled(label) = &contents else { return None };
        let map = ClusterMap::from_bytes(&label.cluster_map).ok();
        _ = self.choose_label(contents);
        map.filter(|map| map.cluster_id == self.cluster.map.cluster_id)
    }

    /// Keeps the disk in service. It never returns.
    pub async fn run_life_cycle(&self, create_opening: impl Fn(Disk, SetClient) -> O) {
        let worker = self.cluster.workers.register_worker(&format!("open-disk{}", self.id.index));
        loop {
            let io = self.get_io();
            let root_id = io.read_root_id().await;
            let replacement = io.wait_for_replacement(root_id).shared();
            let opening = async {
                while !io.is_replaced(root_id).await {
                    self.run_opening(&worker, &create_opening, replacement.clone()).await;
                }
                // Closing waits only for the registers, but any job that hangs blocks the replacement.
                io.wait_until_idle().await;
            };
            tokio::select! {
                biased;
                () = opening => {}
                () = replacement.clone().then(|()| sleep(REPLACED_DISK_TIMEOUT)) => {
                    *self.io.lock() = io.abandon_jobs();
                    self.abandonment.notify_waiters();
                }
            }
        }
    }

    /// Opens the disk, serves it until it fails or `replacement` is ready, and closes it.
    async fn run_opening(
        &self,
        worker: &Worker,
        create_opening: impl Fn(Disk, SetClient) -> O,
        replacement: impl Future<Output = ()>,
    ) {
        let mut transition = self.transition.lock().await;
        let opened = worker.track_step(self.open_disk()).await;
        // Status reports why a disk is closed.
        worker.record_success();
        transition.disk = opened.as_ref().ok().map(|(disk, _)| disk.clone());
        let opened = opened.map(|(disk, set)| Arc::new(create_opening(disk, set)));
        self.publish_contents(opened.clone());
        drop(transition);
        let Ok(opening) = opened else {
            return sleep(MAX_RETRY_DELAY).await;
        };
        let generation = opening.get_replica().set.generation;
        let mut retirements = self.cluster.subscribe_to_retirements();
        let retirement = retirements.wait_for(|it| it.get_generation(self.set_id) != generation);
        self.publish_contents(Err(tokio::select! {
            biased;
            () = retirement.map(drop) => ClosedDisk::OPENING,
            () = replacement => ClosedDisk::OPENING,
            closed = serve_disk(&opening) => closed,
        }));
        let _transition = self.transition.lock().await;
        worker.track_step(opening.get_replica().disk.close()).await;
    }

    fn publish_contents(&self, contents: Result<Arc<O>, ClosedDisk>) {
        let closed = contents.as_ref().err().cloned();
        let previous = std::mem::replace(&mut *self.contents.lock(), contents);
        if closed != previous.err()
            && let Some(ClosedDisk { state, reason: Some(reason), .. }) = closed
        {
            let set = self.get_set();
            let disk = set.get_member_name(self.member);
            let directory = set.get_member_directory(self.member);
            tracing::error!(disk, directory, %state, reason, "a disk is out of service");
        }
    }

    /// The caller must hold `transition`.
    async fn open_disk(&self) -> Result<(Disk, SetClient), ClosedDisk> {
        let Cluster { environment, versions, .. } = &*self.cluster;
        let (contents, label) = loop {
            let contents = self.get_io().inspect_volume().await?;
            let label = self.choose_label(contents.clone())?;
            self.detect_retired_data().await?;
            if !self.has_retired_data() || !self.get_io().finish_retirement(label.clone()).await? {
                break (contents, label);
            }
        };
        let set = self.get_set();
        if label.generation != set.generation {
            let reason = format!(
                "the disk is from before the reset of set {}, or from an earlier format",
                set.id.0
            );
            return Err(ClosedDisk {
                is_retired: true,
                ..ClosedDisk::new(DiskState::Foreign, reason)
            });
        }
        let open_with = |label| {
            Disk::open(self.get_io(), environment.clone(), label, &contents, classify_entry)
        };
        let updated_label = Label {
            cluster_version: versions.get_cluster_version(),
            retirements: self.cluster.get_retirements(),
            ..label.clone()
        };
        let disk = match open_with(updated_label).await {
            // The update then stays pending, as on a disk that was open when it became full.
            Err(DiskError::Full) => open_with(label).await,
            result => result,
        };
        Ok((disk?, set))
    }

    async fn detect_retired_data(&self) -> DiskResult<()> {
        let directories = self.get_io().list_retired_directories().await?;
        self.has_retired_data.store(!directories.is_empty(), Ordering::Relaxed);
        Ok(())
    }

    /// Returns the stored label, whose version and retirements it adopts, or a new one for a blank
    /// disk. Fails if `contents` must not be written.
    fn choose_label(&self, contents: VolumeContents) -> Result<Label, ClosedDisk> {
        let Cluster { map, config, environment, versions, .. } = &*self.cluster;
        match contents {
            VolumeContents::Labelled(label) => {
                if let Some(conflict) = self.find_label_conflict(&label) {
                    return Err(ClosedDisk::new(DiskState::Foreign, conflict));
                }
                versions
                    .merge_version(label.cluster_version)
                    .map_err(|error| ClosedDisk::new(DiskState::Foreign, error))?;
                self.cluster.adopt_retirements(&label.retirements);
                Ok(label)
            }
            VolumeContents::Unknown(reason) => Err(ClosedDisk::new(DiskState::Foreign, reason)),
            VolumeContents::Blank { is_mount_point: false }
                if config.storage.require_mount_point =>
            {
                let reason =
                    "the directory is not a mount point, and storage.require_mount_point is true";
                Err(ClosedDisk::new(DiskState::Unmounted, reason))
            }
            VolumeContents::Blank { .. } => Ok(Label {
                disk: self.id,
                member: self.member,
                incarnation: Incarnation(environment.generate_u64()),
                cluster_map: map.to_bytes(),
                cluster_version: ClusterVersion::OLDEST,
                generation: self.get_set().generation,
                retirements: self.cluster.get_retirements(),
                optional: Default::default(),
            }),
        }
    }

    fn find_label_conflict(&self, label: &Label) -> Option<String> {
        let stored_map = match ClusterMap::from_bytes(&label.cluster_map) {
            Ok(stored_map) => stored_map,
            Err(error) => return Some(error.to_string()),
        };
        if label.disk == self.id {
            return self.cluster.map.find_conflict(&stored_map);
        }
        // A label has the map of the expansion that added its own node.
        self.cluster.map.find_extension_conflict(&stored_map).or_else(|| {
            let name = stored_map.get_disk_name(label.disk);
            let directory = self.cluster.config.disk_directories.get(&label.disk);
            let advice = directory.map(|directory| format!(", which belongs at {directory}"));
            Some(format!("the disk is labelled as {name}{}", advice.unwrap_or_default()))
        })
    }
}

/// Runs the disk's tasks until it must be reopened.
async fn serve_disk(opening: &Arc<impl Opening>) -> ClosedDisk {
    let replica = opening.get_replica();
    let _own_tasks = [
        replica.environment.spawn_scoped(keep_caught_up(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_anti_entropy()),
        replica.environment.spawn_scoped(replica.clone().run_commit_marks()),
        replica.environment.spawn_scoped(replica.clone().record_identity()),
        replica.environment.spawn_scoped(monitor_disk(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_read_checks()),
    ];
    let _other_tasks = opening.start_workers();
    tokio::select! {
        biased;
        never = run_probes(replica) => match never {},
        error = wait_for_failure(&replica.disk) => error.into(),
        () = replica.disk.wait_until_closed() => ClosedDisk::OPENING,
    }
}

/// Is separate from the checks of the volume, which may hang.
async fn run_probes(replica: &Replica) -> Infallible {
    let (worker, mut logged_fault) = (replica.workers.register_worker("probes"), None);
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
        // Status reports a fault as the disk's error.
        worker.record_success();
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
    replica.disk.set_initial_version(replica.set.get_versions().get_cluster_version());
    let is_replacement = replica.disk.is_blank();
    replica.disk.write_label().await.map_err(|error| error.to_string())?;
    if is_replacement {
        barrow_runtime::audit_layout_change("replace_disk", replica.get_name());
    }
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
