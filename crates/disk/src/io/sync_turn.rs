//! How group commit asks the scheduler for the disk, and tells it the times of its fsyncs.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::seek_detector::MIN_SEEK_TIME;
use super::{DiskIo, Group};
use crate::File;

/// A slow fsync is repeated until it is quick, up to this often. On a hard disk, a repetition is slow
/// only if it meets the fsync of a metadata job.
const MAX_REPEAT_COUNT: usize = 3;
/// A group does not end while its first write hangs, and ends late on a slow disk.
const REGISTER_TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// A write that takes longer has not merely entered the drive's cache.
const RUNNING_WRITE_TIMEOUT: Duration = Duration::from_millis(20);

/// Once its group is due, only metadata jobs start until this is dropped.
pub(crate) struct SyncTurn<'a>(&'a DiskIo);

/// Permits one fsync of the registers. Transfers are limited until it is dropped.
pub(crate) enum RegisterTurn {
    Immediate,
    /// The fsync runs in the middle of a group.
    Interruption(Interruption),
    /// The group has ended, and keeps the transfers paused.
    AfterGroup {
        _sender: oneshot::Sender<()>,
    },
}

pub(crate) struct Interruption {
    io: DiskIo,
    has_synced: bool,
}

impl RegisterTurn {
    /// Records that the fsync has run, and thereby emptied the drive's cache.
    pub fn record_sync(&mut self) {
        if let Self::Interruption(interruption) = self {
            interruption.has_synced = true;
        }
    }

    /// Returns whether another fsync may follow in this turn, while the head is still at the registers.
    pub fn try_extend(&mut self) -> bool {
        let Self::Interruption(Interruption { io, has_synced: has_synced @ true }) = self else {
            return false;
        };
        let (slices, now) = (&mut io.0.queue.lock().slices, Instant::now());
        slices.end_interruption(true, now);
        *has_synced = !slices.try_interrupt_group(now);
        !*has_synced
    }
}

impl Drop for Interruption {
    fn drop(&mut self) {
        self.io.0.queue.lock().slices.end_interruption(self.has_synced, Instant::now());
        self.io.start_jobs();
    }
}

impl DiskIo {
    /// Returns whether the device behaves like a hard disk. It is assumed to until it is measured.
    pub(crate) fn may_seek(&self) -> bool {
        self.0.queue.lock().slices.detector.may_seek()
    }

    /// Unlike [`Self::may_seek`], it is false until the device has been measured.
    pub(crate) fn is_known_to_seek(&self) -> bool {
        self.0.queue.lock().slices.detector.is_known_to_seek()
    }

    /// Returns whether the next group must call [`Self::sync_and_measure`].
    pub(crate) fn needs_measurement(&self) -> bool {
        self.0.queue.lock().slices.detector.needs_measurement(Instant::now())
    }

    /// Returns whether a commit should wait for the next group instead of interrupting the disk.
    pub(crate) fn is_busy_seeking(&self) -> bool {
        self.0.queue.lock().is_busy_seeking()
    }

    /// Returns whether a job that can wait would interrupt the transfers of a hard disk.
    pub(crate) fn has_seeking_transfers(&self) -> bool {
        self.0.queue.lock().has_seeking_transfers()
    }

    /// Ends the current group early, because a small request waits for its commit.
    pub(crate) fn expedite_sync(&self) {
        self.0.queue.lock().slices.is_sync_urgent = true;
        self.start_jobs();
    }

    #[cfg(test)]
    pub(crate) fn is_sync_urgent(&self) -> bool {
        self.0.queue.lock().slices.is_sync_urgent
    }

    /// Returns when the registers may be fsynced. Under a steady stream of changes, a hard disk does that
    /// once at the end of each group, and keeps its transfers paused until the result is dropped.
    pub(crate) async fn wait_for_register_turn(&self) -> RegisterTurn {
        let (sender, receiver) = oneshot::channel();
        let may_interrupt = {
            let mut queue = self.0.queue.lock();
            if !queue.slices.has_seeking_group() {
                return RegisterTurn::Immediate;
            }
            let may_interrupt = queue.slices.try_interrupt_group(Instant::now());
            *self.0.register_request.lock() = (!may_interrupt).then_some(sender);
            may_interrupt
        };
        if may_interrupt {
            let interruption = Interruption { io: self.clone(), has_synced: false };
            _ = timeout(RUNNING_WRITE_TIMEOUT, self.wait_for_running_writes()).await;
            return RegisterTurn::Interruption(interruption);
        }
        self.expedite_sync();
        let granted = timeout(REGISTER_TURN_TIMEOUT, receiver).await;
        granted.ok().and_then(Result::ok).unwrap_or(RegisterTurn::Immediate)
    }

    /// Commands that wait behind a flush reach the drive together, and it resumes at whichever is nearest.
    async fn wait_for_running_writes(&self) {
        loop {
            let job_finished = self.0.job_finished.notified();
            if !self.0.queue.lock().has_running_write() {
                return;
            }
            job_finished.await;
        }
    }

    /// Lets the registers be fsynced if they wait for that, and returns afterwards.
    pub(crate) async fn grant_register_turn(&self) {
        let Some(request) = self.0.register_request.lock().take() else { return };
        let (_sender, receiver) = oneshot::channel();
        _ = request.send(RegisterTurn::AfterGroup { _sender });
        _ = receiver.await;
    }

    /// Waits until the current group is due and its writes have finished.
    pub(crate) async fn wait_for_sync_turn(&self) -> (SyncTurn<'_>, Group) {
        let turn = SyncTurn(self);
        loop {
            let ready = self.0.ready_to_sync.notified();
            {
                let (mut queue, now) = (self.0.queue.lock(), Instant::now());
                queue.slices.request_sync(now);
                if queue.is_ready_to_sync(now)
                    && let Some(group) = queue.slices.begin_sync()
                {
                    return (turn, group);
                }
            }
            self.start_jobs();
            ready.await;
        }
    }

    /// Records that the fsyncs of `group` have made `shard_count` shards durable.
    pub(crate) fn record_sync(&self, group: &Group, shard_count: usize) {
        self.0.queue.lock().finish_sync(group, shard_count, Instant::now());
    }

    /// Fsyncs the new `file` of a group, and measures the device by that. Transfers must be paused, and
    /// no other fsync of the group may precede this one, because it would do the work.
    pub(crate) fn sync_and_measure(&self, file: &dyn File) -> io::Result<()> {
        let first = measure_sync_time(file)?;
        let mut repeated = first;
        for _ in 0..MAX_REPEAT_COUNT {
            if repeated >= MIN_SEEK_TIME {
                repeated = repeated.min(measure_sync_time(file)?);
            }
        }
        self.0.queue.lock().slices.detector.record_group_sync(first, repeated, Instant::now());
        Ok(())
    }

    /// Fsyncs the new `file` outside a group, and records how long that took.
    pub(crate) fn sync_single_file(&self, file: &dyn File) -> io::Result<()> {
        let time = measure_sync_time(file)?;
        self.0.queue.lock().slices.detector.record_single_sync(time, Instant::now());
        Ok(())
    }
}

fn measure_sync_time(file: &dyn File) -> io::Result<Duration> {
    let started_at = Instant::now();
    file.sync_data().map(|()| started_at.elapsed())
}

impl Drop for SyncTurn<'_> {
    fn drop(&mut self) {
        self.0.0.queue.lock().slices.resume_transfers(Instant::now());
        // The task of another opening of the disk must repeat its request.
        self.0.0.ready_to_sync.notify_waiters();
        self.0.start_jobs();
        let mut queue = self.0.0.queue.lock();
        let mut request = self.0.0.register_request.lock();
        request.take_if(|_| !queue.slices.has_group());
        queue.slices.is_sync_urgent |= request.is_some();
    }
}
