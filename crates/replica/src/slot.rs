//! Opens one disk, keeps it in service, and reopens it after a failure or a replacement.
//!
//! Which member the disk has, if any, changes with the moves that its node learns of.

mod labels;
mod retirement;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskIo, DiskResult, DiskState, Label, Volume, VolumeContents};
use barrow_protocol::messages::ResetAttempt;
use barrow_protocol::reports::{SpareState, SpareStatus};
use barrow_protocol::usage::classify_entry;
use barrow_set_client::{Cluster, SetClient, Worker};
use barrow_types::{DiskId, Incarnation, Role, SetId};
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::labels::get_labelled_position;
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
/// A disk that cannot be opened is tried again after this fraction of the time for which that has lasted.
/// Its set may lack a quorum until it returns.
const FAILURE_AGE_DIVISOR: u32 = 32;

impl ClosedDisk {
    const OPENING: Self = Self { state: DiskState::Opening, reason: None, is_retired: false };

    pub fn new(state: DiskState, reason: impl ToString) -> Self {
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
pub trait OpenMember: Send + Sync + 'static {
    fn get_replica(&self) -> &Arc<Replica>;
    /// Starts the background work other than the replica's own. It ends when the handles are dropped.
    fn start_workers(self: &Arc<Self>) -> Vec<RemoteHandle<()>>;
}

/// A configured directory, and the disk in it if that is open.
pub struct DiskSlot<O> {
    pub id: DiskId,
    io: Mutex<DiskIo>,
    cluster: Arc<Cluster>,
    contents: Mutex<Result<Arc<O>, ClosedDisk>>,
    /// Applies while the disk has no member.
    spare_status: Mutex<SpareStatus>,
    /// The result of the last [`Self::detect_retired_data`].
    retired_sets: Mutex<BTreeSet<SetId>>,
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

impl<O: OpenMember> DiskSlot<O> {
    pub fn new(cluster: Arc<Cluster>, id: DiskId, volume: Volume) -> Self {
        Self {
            id,
            io: Mutex::new(DiskIo::new(volume)),
            cluster,
            contents: Mutex::new(Err(ClosedDisk::OPENING)),
            spare_status: Mutex::default(),
            retired_sets: Mutex::default(),
            transition: tokio::sync::Mutex::default(),
            abandonment: tokio::sync::Notify::new(),
        }
    }

    pub fn get_io(&self) -> DiskIo {
        self.io.lock().clone()
    }

    /// Returns the disk id that operators see, such as `store7/disk3`.
    pub fn get_name(&self) -> String {
        self.cluster.map.get_disk_name(self.id)
    }

    pub fn get_directory(&self) -> Option<&str> {
        self.cluster.config.disk_directories.get(&self.id).map(String::as_str)
    }

    /// Returns `None` while the disk is a spare.
    pub fn get_role(&self) -> Option<Role> {
        self.cluster.find_local_role(self.id.index)
    }

    /// Returns the latest generation of the set of `role`, even if that is pending.
    fn find_set(&self, role: Role) -> Result<SetClient, ClosedDisk> {
        self.cluster.find_latest_generation(role.set).ok_or(ClosedDisk::OPENING)
    }

    /// Returns `None` while the disk has a member.
    pub fn get_spare_status(&self) -> Option<SpareStatus> {
        let mut status = self.spare_status.lock().clone();
        // A disk that hangs as a member never closes, so no worker examines it.
        if status.state == SpareState::Opening && self.get_io().get_load().is_stalled() {
            let reason = "no operation has finished for seconds".to_owned();
            (status.state, status.error) = (SpareState::Failed, Some(reason));
        }
        self.get_role().is_none().then(|| SpareStatus {
            id: self.get_name(),
            path: self.get_directory().map(str::to_owned),
            retired_sets: self.list_retired_sets(),
            ..status
        })
    }

    pub fn update_spare_status(&self, update: impl FnOnce(&mut SpareStatus)) {
        update(&mut self.spare_status.lock());
    }

    /// Returns the numbers of the sets of which the disk keeps files from before their resets.
    pub fn list_retired_sets(&self) -> Vec<u32> {
        self.retired_sets.lock().iter().map(|set| set.0).collect()
    }

    /// Returns the disk if it is open, even while it catches up, and otherwise why it is not.
    pub fn get_contents(&self) -> Result<Arc<O>, ClosedDisk> {
        let opening = self.contents.lock().clone()?;
        let Replica { set, epoch, .. } = &**opening.get_replica();
        let has_moved = self.get_role().map(|role| role.epoch) != Some(*epoch);
        if set.is_retired() || has_moved { Err(ClosedDisk::OPENING) } else { Ok(opening) }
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

    /// Durably stores the node's cluster version, retirements and moves in the label of the open disk.
    pub async fn update_label(&self) -> DiskResult<()> {
        let _transition = self.transition.lock().await;
        let retirements = self.cluster.get_retirements();
        let Some(opening) = self.get_opening() else { return Ok(()) };
        let version = self.cluster.versions.get_cluster_version();
        let disk = &opening.get_replica().disk;
        self.cancel_on_abandonment(async {
            disk.update_label(version, retirements).await?;
            disk.store_membership(&self.cluster.get_membership()).await
        })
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

    /// Keeps the disk in service, and runs `run_spare` while it has no member. It never returns.
    pub async fn run_life_cycle<F: Future<Output = Infallible>>(
        &self,
        create_opening: impl Fn(Disk, SetClient, Role) -> O,
        run_spare: impl Fn() -> F,
    ) {
        let worker = self.cluster.workers.register_worker(&format!("open-disk{}", self.id.index));
        loop {
            let io = self.get_io();
            let root_id = io.read_root_id().await;
            let replacement = io.wait_for_replacement(root_id, &self.cluster.environment).shared();
            let opening = async {
                let mut closed_at = Instant::now();
                while !io.is_replaced(root_id).await {
                    let replacement = replacement.clone();
                    let Some(role) = self.get_role() else {
                        self.run_as_spare(run_spare(), replacement).await;
                        continue;
                    };
                    if self.run_opening(role, &worker, &create_opening, replacement).await {
                        closed_at = Instant::now();
                    } else {
                        let delay = closed_at.elapsed() / FAILURE_AGE_DIVISOR;
                        sleep(delay.clamp(2 * MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
                    }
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

    async fn wait_for_other_role(&self, role: Option<Role>) {
        let mut changes = self.cluster.subscribe_to_membership();
        while self.get_role() == role && changes.changed().await.is_ok() {}
    }

    /// Runs `task` until the disk gets a member or `replacement` is ready.
    async fn run_as_spare(
        &self,
        task: impl Future<Output = Infallible>,
        replacement: impl Future<Output = ()>,
    ) {
        self.transition.lock().await.disk = None;
        self.publish_contents(Err(ClosedDisk::OPENING));
        tokio::select! {
            biased;
            () = self.wait_for_other_role(None) => {}
            () = replacement => self.retired_sets.lock().clear(),
            never = task => match never {},
        }
        *self.spare_status.lock() = SpareStatus::default();
        if let Some(disk) = &self.transition.lock().await.disk {
            disk.close().await;
        }
        // A job of `task` that has started may still delete files.
        self.get_io().wait_until_idle().await;
    }

    /// Opens a blank spare, so that it can store shards of the member of `role`. It answers no call.
    pub async fn open_for_copy(&self, role: Role) -> Result<(Disk, SetClient), ClosedDisk> {
        let mut transition = self.transition.lock().await;
        let set = self.find_set(role)?;
        let contents = self.inspect_contents().await?;
        let environment = self.cluster.environment.clone();
        let label = self.create_label(role);
        let disk = Disk::open(self.get_io(), environment, label, &contents, classify_entry).await?;
        Ok((transition.disk.insert(disk).clone(), set))
    }

    /// Opens the disk, serves it until it fails, loses `role` or `replacement` is ready, and closes it.
    /// Returns false if it cannot be opened.
    async fn run_opening(
        &self,
        role: Role,
        worker: &Worker,
        create_opening: impl Fn(Disk, SetClient, Role) -> O,
        replacement: impl Future<Output = ()>,
    ) -> bool {
        let mut transition = self.transition.lock().await;
        let opened = worker.track_step(self.open_disk(role)).await;
        // Status reports why a disk is closed.
        worker.record_success();
        transition.disk = opened.as_ref().ok().map(|(disk, _)| disk.clone());
        let opened = opened.map(|(disk, set)| Arc::new(create_opening(disk, set, role)));
        self.publish_contents(opened.clone());
        drop(transition);
        let Ok(opening) = opened else { return false };
        let generation = opening.get_replica().set.generation;
        let mut retirements = self.cluster.subscribe_to_retirements();
        let retirement = retirements.wait_for(|known| known.get_generation(role.set) != generation);
        self.publish_contents(Err(tokio::select! {
            biased;
            () = retirement.map(drop) => ClosedDisk::OPENING,
            () = self.wait_for_other_role(Some(role)) => ClosedDisk::OPENING,
            () = replacement => ClosedDisk::OPENING,
            closed = serve_disk(&opening) => closed,
        }));
        let _transition = self.transition.lock().await;
        worker.track_step(opening.get_replica().disk.close()).await;
        true
    }

    fn publish_contents(&self, contents: Result<Arc<O>, ClosedDisk>) {
        let closed = contents.as_ref().err().cloned();
        let previous = std::mem::replace(&mut *self.contents.lock(), contents);
        if closed != previous.err()
            && let Some(ClosedDisk { state, reason: Some(reason), .. }) = closed
        {
            let disk = self.get_name();
            let directory = self.get_directory();
            tracing::error!(disk, directory, %state, reason, "a disk is out of service");
        }
    }

    /// The caller must hold `transition`.
    async fn open_disk(&self, role: Role) -> Result<(Disk, SetClient), ClosedDisk> {
        let Cluster { environment, versions, .. } = &*self.cluster;
        let (contents, label) = loop {
            let contents = self.inspect_contents().await?;
            let label = self.choose_label(contents.clone(), role)?;
            let has_retired_data = self.detect_retired_data().await?;
            if !has_retired_data || !self.get_io().finish_retirement(label.clone()).await? {
                break (contents, label);
            }
        };
        let set = self.find_set(role)?;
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
        if role.epoch > 0 && matches!(contents, VolumeContents::Blank { .. }) {
            self.prepare_target(role).await?;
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

    /// Precedes the first opening of the target of a move.
    async fn prepare_target(&self, role: Role) -> DiskResult<()> {
        let io = self.get_io();
        if io.read_spare_marker().await?.is_some_and(|marker| !marker.is_copy_for(role)) {
            io.erase_marked_files().await?;
        }
        // Once this disk has started, the set refuses the nodes that have missed the move.
        self.cluster.announce_membership().await;
        Ok(())
    }
}

/// Runs the disk's tasks until it must be reopened.
async fn serve_disk(opening: &Arc<impl OpenMember>) -> ClosedDisk {
    let replica = opening.get_replica();
    let _own_tasks = [
        replica.environment.spawn_scoped(keep_caught_up(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_anti_entropy()),
        replica.environment.spawn_scoped(replica.clone().run_commit_marks()),
        replica.environment.spawn_scoped(replica.clone().record_identity()),
        replica.environment.spawn_scoped(monitor_disk(replica.clone())),
        replica.environment.spawn_scoped(replica.clone().run_read_checks()),
    ];
    let _search_task = (replica.epoch > 0)
        .then(|| replica.environment.spawn_scoped(replica.clone().search_former_disks()));
    let _other_tasks = opening.start_workers();
    tokio::select! {
        biased;
        never = run_probes(replica) => match never {},
        error = wait_for_failure(replica) => error.into(),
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
        replica.environment.sleep_until_tick(CHECK_INTERVAL).await;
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
    if let Err(error) = replica.catch_up_disk().await {
        if error.is_lack_of_space() {
            // The next attempt needs the space of that file. An error leaves the disk as full as it is.
            _ = replica.disk.get_registers().delete_corrupt_database().await;
        }
        return Err(error.to_string());
    }
    replica.disk.set_initial_version(replica.set.get_versions().get_cluster_version());
    let is_replacement = replica.disk.is_blank();
    replica.disk.write_label().await.map_err(|error| error.to_string())?;
    if is_replacement {
        barrow_runtime::audit_layout_change("replace_disk", replica.get_name());
    }
    replica.repair_listener.request_inventory();
    Ok(())
}

async fn wait_for_failure(replica: &Replica) -> DiskError {
    let mut failure_count = 0;
    loop {
        let delay = if failure_count == 0 { CHECK_INTERVAL } else { MIN_RETRY_DELAY };
        replica.environment.sleep_until_tick(delay).await;
        match replica.disk.check_volume().await {
            Ok(()) => failure_count = 0,
            Err(error) if failure_count + 1 == MAX_FAILED_CHECKS => return error,
            Err(DiskError::Stalled | DiskError::Overloaded) => {}
            Err(_) => failure_count += 1,
        }
    }
}
