//! Makes the shard files of a disk durable in groups.
//!
//! An fsync of a new file makes a hard disk seek to the file system's journal and back, which takes
//! almost as long as writing a shard of 8 MiB. One journal write covers every file that is complete
//! by then. So written files wait for each other, and transfers pause while the group is fsynced
//! and committed, which keeps the head at the journal.
//!
//! Every wait for a group is limited to a multiple of the previous group's fsync time, so one stuck
//! write does not stop the disk. A stuck fsync does, because later ones need its result.
//! A device with a quick fsync gains nothing from groups, and gets none.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::{Limit, UploadRef, mark_rare_branch};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use super::commit::CommitRequester;
use super::directory::Directory;
use crate::{Disk, DiskError, DiskResult, File, IoClass};

/// A group of this size is due. It bounds how long one flush keeps other requests waiting.
const MAX_GROUP_BYTES: u64 = 128 << 20;
/// The same while clients read, or did so within [`READER_IDLE_TIME`].
const MAX_GROUP_BYTES_BESIDE_READS: u64 = 24 << 20;
const READER_IDLE_TIME: Duration = Duration::from_secs(10);
/// A hard disk takes longer to fsync a new file: two seeks, and the file's own transfer.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(15);
/// The bound of [`State::quick_sync_balance`], in both directions.
const MAX_SYNC_BALANCE: i32 = 4;
/// Threads that share the fsyncs of a group.
const SYNC_JOB_COUNT: Limit<usize> = Limit::new(4, 1);
/// Limits the collection of a group and the pause for its commit, in units of the last fsync time.
const TIMEOUT_FACTOR: u32 = 4;
/// What a small group takes on a hard disk.
const INITIAL_SYNC_TIME: Duration = Duration::from_millis(100);
const MAX_COLLECTION_TIME: Duration = Duration::from_secs(1);
/// A shard that requests no commit within this fraction of the fsync time waits for its gateway.
const COMMIT_REQUEST_DIVISOR: u32 = 32;

#[derive(Default)]
pub struct GroupCommit {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// The written files that will form the next group.
    members: Vec<Member>,
    /// The directories whose markers wait for the next commit of a group.
    directories: BTreeMap<UploadRef, Arc<Directory>>,
    /// The size of `members` and of the groups whose fsyncs are running.
    unsynced_bytes: u64,
    /// The writes that have not started.
    queued_count: usize,
    /// The running writes that started after the previous group. Older ones are stragglers.
    running_count: usize,
    group_number: u64,
    /// How long an fsync of the last group took, or a lower bound of that.
    last_sync_time: Option<Duration>,
    /// Recent quick fsyncs, less the slow ones.
    quick_sync_balance: i32,
    /// Whether the last group's writes took longer than an fsync. The fsync then has no write cache
    /// to drain, and a pause would only leave the device idle.
    is_write_bound: bool,
    has_task: bool,
}

struct Member {
    file: Box<dyn File>,
    size: u64,
    sender: oneshot::Sender<DiskResult<CommitRequester>>,
}

impl GroupCommit {
    /// Returns whether the device behaves like a hard disk. It is assumed to until it is measured.
    pub fn has_slow_syncs(&self) -> bool {
        self.state.lock().quick_sync_balance <= 0
    }

    /// Fsyncs `file`, measures the device by it, and returns the time.
    pub fn sync_and_measure(&self, file: &dyn File) -> io::Result<Duration> {
        let started_at = Instant::now();
        file.sync_data()?;
        let duration = started_at.elapsed();
        let step = if duration < SLOW_SYNC_TIME { 1 } else { -1 };
        let balance = &mut self.state.lock().quick_sync_balance;
        *balance = (*balance + step).clamp(-MAX_SYNC_BALANCE, MAX_SYNC_BALANCE);
        Ok(duration)
    }

    /// Has the next group commit `directory`, if one is forming. Returns how long to wait for that.
    pub fn add_directory(&self, directory: &Arc<Directory>) -> Duration {
        let mut state = self.state.lock();
        if state.unsynced_bytes == 0 && state.queued_count + state.running_count == 0 {
            return Duration::ZERO;
        }
        state.directories.insert(directory.upload, directory.clone());
        MAX_COLLECTION_TIME
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.state.lock().unsynced_bytes
    }

    /// Waits until `has_memory` holds, or until no queued write is left that would release some.
    pub async fn wait_for_memory(&self, has_memory: impl Fn() -> bool) {
        self.wait_until(|state| has_memory() || state.queued_count == 0).await;
    }

    async fn wait_until(&self, condition: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }
}

/// The last write of a shard file, from its submission until the file joins a group.
pub struct GroupedWrite {
    disk: Disk,
    size: u64,
    /// The [`State::group_number`] at which the write started.
    started_in: Option<u64>,
    /// Set once the write has succeeded.
    member: Option<Member>,
}

/// A written file whose group has not been fsynced yet.
pub struct PendingSync(oneshot::Receiver<DiskResult<CommitRequester>>);

impl PendingSync {
    pub async fn wait_until_synced(self) -> DiskResult<CommitRequester> {
        self.0.await.map_err(|_| DiskError::Io("the fsync was aborted".into()))?
    }
}

impl GroupedWrite {
    pub fn new(disk: &Disk, size: u64) -> Self {
        disk.0.uploads.group_commit.state.lock().queued_count += 1;
        Self { disk: disk.clone(), size, started_in: None, member: None }
    }

    /// Calls `write`, and adds the file that it returns to the next group.
    pub fn run_write(
        mut self,
        write: impl FnOnce() -> DiskResult<Box<dyn File>>,
    ) -> DiskResult<PendingSync> {
        let mut state = self.disk.0.uploads.group_commit.state.lock();
        state.queued_count -= 1;
        state.running_count += 1;
        self.started_in = Some(state.group_number);
        drop(state);
        let (sender, receiver) = oneshot::channel();
        self.member = Some(Member { file: write()?, size: self.size, sender });
        Ok(PendingSync(receiver))
    }
}

impl Drop for GroupedWrite {
    fn drop(&mut self) {
        let group_commit = &self.disk.0.uploads.group_commit;
        let mut state = group_commit.state.lock();
        state.queued_count -= usize::from(self.started_in.is_none());
        state.running_count -= usize::from(self.started_in == Some(state.group_number));
        let mut needs_task = false;
        if let Some(member) = self.member.take() {
            state.unsynced_bytes += member.size;
            state.members.push(member);
            needs_task = !std::mem::replace(&mut state.has_task, true);
        }
        drop(state);
        group_commit.changed.notify_waiters();
        if needs_task {
            self.disk.0.environment.spawn_task(run_groups(self.disk.clone()));
        }
    }
}

/// Runs while the disk has written files that are in no group.
async fn run_groups(disk: Disk) {
    let uploads = &disk.0.uploads;
    let group_commit = &uploads.group_commit;
    loop {
        let (sync_time, is_write_bound) = {
            let mut state = group_commit.state.lock();
            state.has_task = !state.members.is_empty();
            if !state.has_task {
                return;
            }
            (state.last_sync_time.unwrap_or(INITIAL_SYNC_TIME), state.is_write_bound)
        };
        let has_readers = disk.0.io.has_client_reads(READER_IDLE_TIME);
        let max_bytes = if has_readers { MAX_GROUP_BYTES_BESIDE_READS } else { MAX_GROUP_BYTES };
        // A group starts while as many bytes are still in memory. They keep the disk busy until the
        // group's clients have sent their next parts.
        let is_due = |state: &State| {
            let member_bytes: u64 = state.members.iter().map(|member| member.size).sum();
            member_bytes >= uploads.buffered_bytes.get_total().min(max_bytes)
        };
        let limit = sync_time.max(SLOW_SYNC_TIME) * TIMEOUT_FACTOR;
        let _ = timeout(limit.min(MAX_COLLECTION_TIME), group_commit.wait_until(is_due)).await;
        let pause = (!is_write_bound).then(|| disk.0.io.pause_transfers());
        if pause.is_some() {
            let drained = group_commit.wait_until(|state| state.running_count == 0);
            let _ = timeout(sync_time, drained).await;
        }
        let members = {
            let mut state = group_commit.state.lock();
            (state.group_number, state.running_count) = (state.group_number + 1, 0);
            std::mem::take(&mut state.members)
        };
        if !run_or_detach(&disk, limit, commit_group(disk.clone(), members)).await {
            group_commit.state.lock().last_sync_time = Some(limit);
        }
    }
}

/// Returns whether `task` has finished within `limit`. If not, it continues in the background.
async fn run_or_detach(
    disk: &Disk,
    limit: Duration,
    task: impl Future<Output = ()> + Send + 'static,
) -> bool {
    let mut task = Box::pin(task);
    let is_finished = timeout(limit, &mut task).await.is_ok();
    if !is_finished {
        disk.0.environment.spawn_task(task);
    }
    is_finished
}

/// Fsyncs the files of `members`, and commits those whose writers then request it.
async fn commit_group(disk: Disk, members: Vec<Member>) {
    let started_at = Instant::now();
    let size: u64 = members.iter().map(|member| member.size).sum();
    let (files, senders): (Vec<_>, Vec<_>) =
        members.into_iter().map(|member| (member.file, member.sender)).collect();
    let result = sync_files(&disk, files).await;
    let write_time = disk.0.io.record_sync(senders.len(), result.is_ok(), started_at);
    let sync_time = *result.as_ref().unwrap_or(&Duration::ZERO);
    {
        let mut state = disk.0.uploads.group_commit.state.lock();
        state.unsynced_bytes -= size;
        state.last_sync_time = Some(sync_time);
        state.is_write_bound = write_time > sync_time;
    }
    let uses_cache = write_time <= sync_time && disk.0.uploads.group_commit.has_slow_syncs();
    // The writes that were running when a group became due join it too.
    disk.0.write_meter.lock().set_group_bytes(if uses_cache { MAX_GROUP_BYTES / 2 * 3 } else { 0 });
    if senders.len() > 1 {
        mark_rare_branch!("several shards share a group commit");
    }
    metrics::counter!("barrow_disk_fsync_groups_total").increment(1);
    metrics::counter!("barrow_disk_fsync_group_shards_total").increment(senders.len() as u64);

    let (mut requests, mut directories) = (Vec::new(), Vec::new());
    for sender in senders {
        let (requester, request) = oneshot::channel();
        let _ = sender.send(result.clone().map(|_| requester));
        requests.push(request);
    }
    let receive_requests = async {
        while let Some(request) = requests.last_mut() {
            directories.extend(request.await);
            requests.pop();
        }
    };
    let _ = timeout(sync_time / COMMIT_REQUEST_DIVISOR, receive_requests).await;
    for mut request in requests {
        // A request that is sent after this fails, and its shard commits by itself.
        request.close();
        directories.extend(request.try_recv());
    }
    let marked = std::mem::take(&mut disk.0.uploads.group_commit.state.lock().directories);
    directories.extend(marked.into_values());
    if !directories.is_empty() {
        let owner = disk.clone();
        let commit = async move { owner.commit_pending_shards(directories).await };
        run_or_detach(&disk, sync_time, commit).await;
    }
}

/// Returns the time of one fsync. One failure fails all `files`: a device that has failed a flush may
/// have dropped any of their data, and its next flush can still succeed.
async fn sync_files(disk: &Disk, mut files: Vec<Box<dyn File>>) -> DiskResult<Duration> {
    let batch_size = files.len().div_ceil(SYNC_JOB_COUNT.get());
    let mut jobs = Vec::new();
    while !files.is_empty() {
        // The job also closes its files, which may block.
        let batch = files.split_off(files.len().saturating_sub(batch_size));
        jobs.push(disk.run_job(IoClass::Metadata, move |disk, _| {
            // The first fsync does the work of the others too.
            let duration = disk.0.uploads.group_commit.sync_and_measure(&*batch[0])?;
            batch[1..].iter().try_for_each(|file| file.sync_data())?;
            Ok(duration)
        }));
    }
    join_all(jobs).await.into_iter().try_fold(Duration::ZERO, |longest, it| Ok(longest.max(it?)))
}
