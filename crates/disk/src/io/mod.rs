//! Runs a disk's blocking jobs in the order that [`queue`] chooses.

mod queue;
mod rate;
mod replacement;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::volume::{DeviceErrors, Watcher};
use crate::{
    DeviceErrno, DiskError, DiskLoad, DiskResult, FaultChange, Faults, FileSystem, Volume,
};
use queue::{JobId, Queue};

/// Whose share of the disk a job uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IoClass {
    /// Small jobs that never wait behind shard transfers.
    Metadata,
    Client,
    Repair,
    Scrub,
}

/// The shard bytes that a job moves.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Transfer {
    None,
    Read(u64),
    Write(u64),
    /// A write whose service time is complete only at [`DiskIo::record_sync`].
    GroupedWrite(u64),
}

impl Transfer {
    fn get_size(self) -> u64 {
        match self {
            Self::None => 0,
            Self::Read(size) | Self::Write(size) | Self::GroupedWrite(size) => size,
        }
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
}

impl DiskIo {
    pub fn new(volume: Volume) -> Self {
        Self(Arc::new(Scheduler { volume, queue: Mutex::new(Queue::new(Instant::now())) }))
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

    /// Runs a metadata job whose result nobody needs. It is skipped if the queue is full.
    pub(crate) fn spawn_cleanup(&self, job: impl FnOnce(&dyn FileSystem) + Send + 'static) {
        let job: QueuedJob = Box::new(move |file_system, report_outcome| {
            job(file_system);
            report_outcome(true);
        });
        let _ = self.submit_job(Request::new(IoClass::Metadata, Transfer::None), job);
    }

    /// Returns whether a client has requested shard bytes within the last `duration`.
    pub(crate) fn has_client_reads(&self, duration: Duration) -> bool {
        self.0.queue.lock().client_read_at.is_some_and(|time| time.elapsed() < duration)
    }

    /// Starts only metadata jobs until the returned guard is dropped.
    pub(crate) fn pause_transfers(&self) -> TransferPause<'_> {
        self.0.queue.lock().is_paused = true;
        TransferPause(self)
    }

    /// Records the end of the fsyncs of the `write_count` oldest [`Transfer::GroupedWrite`]s, and
    /// returns how long those writes kept the disk busy.
    pub(crate) fn record_sync(
        &self,
        write_count: usize,
        succeeded: bool,
        started_at: Instant,
    ) -> Duration {
        self.0.queue.lock().finish_sync(write_count, succeeded, started_at, Instant::now())
    }

    fn submit_job(&self, request: Request, job: QueuedJob) -> DiskResult<JobId> {
        let pushed = self.0.queue.lock().push_job(request, job, Instant::now());
        self.start_jobs();
        pushed.map_err(|_| DiskError::Overloaded)
    }

    fn start_jobs(&self) {
        loop {
            let Some((id, job)) = self.0.queue.lock().start_job(Instant::now()) else { return };
            let io = self.clone();
            self.0.volume.executor.spawn_job(Box::new(move || {
                job(&*io.0.volume.file_system, &|succeeded| {
                    io.0.queue.lock().finish_job(id, succeeded, Instant::now());
                });
                io.start_jobs();
            }));
        }
    }
}

pub(crate) struct TransferPause<'a>(&'a DiskIo);

impl Drop for TransferPause<'_> {
    fn drop(&mut self) {
        self.0.0.queue.lock().is_paused = false;
        self.0.start_jobs();
    }
}

struct CancelGuard<'a> {
    io: &'a DiskIo,
    id: JobId,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        // The job is dropped after the lock is released, because its destructor may submit another.
        let _job = self.io.0.queue.lock().cancel_job(self.id);
    }
}
