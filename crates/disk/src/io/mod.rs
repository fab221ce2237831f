//! Runs a disk's blocking jobs in the order that [`queue`] chooses.

mod pacer;
mod queue;
mod rate;
mod replacement;
mod seek_detector;
mod slices;
mod sync_turn;
#[cfg(test)]
mod tests;
mod window;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

pub use barrow_disk_types::{IoClass, MAX_HARD_DISK_BYTES_PER_SECOND};
use barrow_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::budget::DiskAccounts;
use crate::volume::{DeviceErrors, Watcher};
use crate::{
    DeviceErrno, DiskError, DiskLoad, DiskResult, FaultChange, Faults, File, FileSystem, Volume,
};
use queue::{JobId, Queue};

pub(crate) use slices::{Group, MAX_GROUP_BYTES};
pub(crate) use sync_turn::RegisterTurn;

/// Only disks that seek get reads of this size, from readers whose read-ahead covers a wait.
pub const MIN_LARGE_READ_BYTES: u64 = 2 << 20;

/// The shard bytes that a job moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transfer {
    None,
    Read(u64),
    Write(u64),
    /// The last write of a shard that is fsynced with its group.
    GroupedWrite(u64),
}

impl Transfer {
    /// The write of a manifest that is fsynced with the next group.
    pub const MANIFEST: Self = Self::GroupedWrite(0);

    fn get_size(self) -> u64 {
        match self {
            Self::None => 0,
            Self::Read(size) | Self::Write(size) | Self::GroupedWrite(size) => size,
        }
    }

    fn is_write(self) -> bool {
        matches!(self, Self::Write(_) | Self::GroupedWrite(_))
    }

    fn get_written_size(self) -> u64 {
        if self.is_write() { self.get_size() } else { 0 }
    }

    fn is_large_read(self) -> bool {
        matches!(self, Self::Read(size) if size >= MIN_LARGE_READ_BYTES)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub class: IoClass,
    pub transfer: Transfer,
    /// When the work that the job belongs to began. The oldest work of a class runs first.
    pub since: Instant,
}

impl Request {
    pub fn new(class: IoClass, transfer: Transfer) -> Self {
        Self { class, transfer, since: Instant::now() }
    }
}

/// Does the I/O, reports to its second argument whether it succeeded, then delivers its result.
type QueuedJob = Box<dyn FnOnce(&dyn FileSystem, &dyn Fn(bool)) + Send>;

/// The I/O scheduler of one [`Volume`]. It outlives each opening of the disk, so that the bound on
/// threads holds while a stalled disk is reopened.
#[derive(Clone)]
pub struct DiskIo(Arc<Scheduler>);

struct Scheduler {
    volume: Volume,
    queue: Mutex<Queue<QueuedJob>>,
    /// Runs the timers. Only an open disk has shard transfers, which may have to wait for one.
    environment: OnceLock<Environment>,
    /// When the earliest running timer expires.
    timer_deadline: Mutex<Option<Instant>>,
    ready_to_sync: Notify,
    job_finished: Notify,
    /// Present while the registers wait for the end of a group. It is locked after `queue`.
    register_request: Mutex<Option<oneshot::Sender<RegisterTurn>>>,
    has_stale_files: Arc<AtomicBool>,
}

impl DiskIo {
    pub fn new(volume: Volume) -> Self {
        Self(Arc::new(Scheduler {
            queue: Mutex::new(Queue::new(volume.accounts.clone(), Instant::now())),
            volume,
            environment: OnceLock::new(),
            timer_deadline: Mutex::default(),
            ready_to_sync: Notify::new(),
            job_finished: Notify::new(),
            register_request: Mutex::default(),
            has_stale_files: Arc::default(),
        }))
    }

    pub(crate) fn enable_timers(&self, environment: &Environment) {
        self.0.environment.get_or_init(|| environment.clone());
    }

    pub fn get_load(&self) -> DiskLoad {
        self.0.queue.lock().get_load(Instant::now())
    }

    /// Changes the injected faults, also for the jobs that they currently delay.
    pub fn change_faults(&self, change: &FaultChange) -> DiskResult<()> {
        match (&self.0.volume.injector, change) {
            (Some(injector), _) => {
                injector.change_faults(change).map(|()| self.get_device_errors().forget_errors())
            }
            (None, FaultChange::Clear) => Ok(()),
            (None, FaultChange::Set(_)) => Err(DiskError::InvalidArgument(
                "fault injection needs faults.enabled = true in this node's configuration".into(),
            )),
        }
    }

    /// Selects the error of the operations that the injected `error_rate` fails.
    pub fn set_fault_errno(&self, errno: DeviceErrno) {
        if let Some(injector) = &self.0.volume.injector {
            injector.set_errno(errno);
        }
    }

    pub fn get_faults(&self) -> Faults {
        self.0.volume.injector.as_ref().map(|injector| injector.get_faults()).unwrap_or_default()
    }

    /// Returns whether an operation has failed within the last minute. Call it periodically.
    pub fn has_recent_error(&self) -> bool {
        self.get_device_errors().has_recent_error()
    }

    pub(crate) fn get_device_errors(&self) -> &DeviceErrors {
        &self.0.volume.errors
    }

    /// Returns the flag that tells an opening to search `tmp/` for the files of earlier ones.
    pub(crate) fn get_stale_file_flag(&self) -> Arc<AtomicBool> {
        self.0.has_stale_files.clone()
    }

    pub(crate) fn get_accounts(&self) -> &DiskAccounts {
        &self.0.volume.accounts
    }

    pub(crate) fn get_watcher(&self) -> Option<&Arc<Watcher>> {
        self.0.volume.get_watcher()
    }

    /// Runs a blocking job that moves no shard bytes. Dropping the future cancels the job unless
    /// it has started.
    pub async fn run_job<T: Send + 'static>(
        &self,
        class: IoClass,
        job: impl FnOnce(&dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        self.run_request(Request::new(class, Transfer::None), job).await
    }

    pub(crate) async fn run_request<T: Send + 'static>(
        &self,
        request: Request,
        job: impl FnOnce(&dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        let (sender, receiver) = oneshot::channel();
        let job: QueuedJob = Box::new(move |file_system, report_outcome| {
            let result = job(file_system);
            report_outcome(result.is_ok());
            let _ = sender.send(result);
        });
        let _guard = CancelGuard { io: self, id: self.submit_job(request, job)? };
        receiver.await.unwrap_or_else(|_| Err(DiskError::Io("the job was aborted".into())))
    }

    /// Starts the large read of the calling job so that a hard disk needs one seek for it. The next
    /// large read may start on return, because the drive has all commands and finishes them first.
    pub(crate) fn start_large_read(&self, file: &dyn File, offset: u64, length: usize) {
        let mut queue = self.0.queue.lock();
        if !queue.slices.detector.may_seek() {
            return;
        }
        // An fsync waits for the results of other fsyncs, which may hang.
        let needs_flush =
            std::mem::take(&mut queue.slices.has_cached_writes) && queue.count_running_jobs() == 1;
        drop(queue);
        if needs_flush {
            // The drive would leave the read for its cached writes. On a file without changes, this
            // only flushes the cache. The volume passes a failure on to the files that were written.
            let _ = file.sync_data();
        }
        file.start_sequential_read(offset, length, &|| {
            self.0.queue.lock().count_running_jobs() == 1
        });
        self.0.queue.lock().allow_next_read();
        self.start_jobs();
    }

    /// Runs a metadata job whose result nobody needs. It is skipped if the queue is full.
    pub(crate) fn spawn_cleanup(&self, job: impl FnOnce(&dyn FileSystem) + Send + 'static) {
        let job: QueuedJob = Box::new(move |file_system, report_outcome| {
            job(file_system);
            report_outcome(true);
        });
        let _ = self.submit_job(Request::new(IoClass::Metadata, Transfer::None), job);
    }

    fn submit_job(&self, request: Request, job: QueuedJob) -> DiskResult<JobId> {
        let pushed = self.0.queue.lock().push_job(request, job, Instant::now());
        self.start_jobs();
        pushed.map_err(|_| DiskError::Overloaded)
    }

    fn start_jobs(&self) {
        loop {
            let (mut queue, now) = (self.0.queue.lock(), Instant::now());
            let Some((id, job)) = queue.start_job(now) else {
                let (wake_at, is_ready_to_sync) = (queue.wake_at, queue.is_ready_to_sync(now));
                drop(queue);
                if is_ready_to_sync {
                    self.0.ready_to_sync.notify_waiters();
                } else if let Some(deadline) = wake_at {
                    self.start_timer(deadline);
                }
                return;
            };
            drop(queue);
            let io = self.clone();
            self.0.volume.executor.spawn_job(Box::new(move || {
                let result_count = io.get_device_errors().get_result_count();
                job(&*io.0.volume.file_system, &|succeeded| {
                    let (mut queue, now) = (io.0.queue.lock(), Instant::now());
                    queue.finish_job(id, succeeded, now);
                    // A stalled disk also finishes jobs, such as reads of cached registers.
                    if io.get_device_errors().get_result_count() != result_count {
                        queue.responded_at = now;
                    }
                });
                io.0.job_finished.notify_waiters();
                io.start_jobs();
            }));
        }
    }

    /// Calls [`Self::start_jobs`] at `deadline`, unless a timer will do so earlier.
    fn start_timer(&self, deadline: Instant) {
        let Some(environment) = self.0.environment.get() else { return };
        let mut timer_deadline = self.0.timer_deadline.lock();
        if timer_deadline.is_some_and(|earliest| earliest <= deadline) {
            return;
        }
        *timer_deadline = Some(deadline);
        drop(timer_deadline);
        let scheduler = Arc::downgrade(&self.0);
        environment.spawn_task(async move {
            sleep_until(deadline).await;
            let Some(io) = scheduler.upgrade().map(Self) else { return };
            io.0.timer_deadline.lock().take_if(|earliest| *earliest == deadline);
            io.start_jobs();
        });
    }
}

struct CancelGuard<'a> {
    io: &'a DiskIo,
    id: JobId,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        // The job is dropped after the lock is released, because its destructor may submit another.
        let job = self.io.0.queue.lock().cancel_job(self.id);
        if job.is_some() {
            // Other lanes or a group may have waited for it.
            self.io.start_jobs();
        }
    }
}
