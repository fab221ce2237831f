//! Makes the shard files of a hard disk durable in groups.
//!
//! An fsync of a new file makes a hard disk seek to the file system's journal and back, which takes
//! almost as long as writing a shard of 8 MiB. One journal write covers every file that is complete
//! by then. So written files wait until the disk's scheduler ends their group. They are then fsynced
//! together, and renamed together. Manifests and markers use the same visit to the journal.
//!
//! That takes two journal writes, with a revolution between them. Where the journal
//! [keeps their order](File::needs_only_flush), a flush of the drive's cache replaces the first.
//!
//! Transfers pause for that, but only for a limited time, so a stuck fsync does not stop reads.
//! It does stop later groups, because their fsyncs need its result.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::{Limit, UploadRef, mark_rare_branch};
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::commit::CommitRequester;
use super::directory::Directory;
use crate::io::{Group, MAX_GROUP_BYTES};
use crate::{Disk, DiskError, DiskResult, File, IoClass, OpenMode};

/// Threads that share the fsyncs of a group after the first. On a hard disk each only flushes an empty
/// cache, but one thread would need more than a revolution for 30 of them.
const SYNC_JOB_COUNT: Limit<usize> = Limit::new(4, 1);
/// After this long, transfers and the next group proceed beside a group's commit. It exceeds the time
/// of a full write cache, because every fsync of a commit that overlaps writes must empty that again.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// A shard that requests no commit this soon after its fsync waits for its gateway.
const COMMIT_REQUEST_TIMEOUT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct GroupCommit {
    state: Mutex<State>,
    write_ended: Notify,
}

#[derive(Default)]
struct State {
    /// The written files that will form the next group.
    members: Vec<Member>,
    /// The directories whose pending commits wait for the next group.
    directories: BTreeMap<UploadRef, Arc<Directory>>,
    /// The size of `members` and of the groups whose fsyncs are running.
    unsynced_bytes: u64,
    /// The writes that have not started.
    queued_count: usize,
    /// Whether a write has ended since the last group, even if it has failed.
    has_new_write: bool,
    has_task: bool,
}

struct Member {
    file: Box<dyn File>,
    needs_only_flush: bool,
    /// The bytes of a shard, or 0 for a manifest.
    size: u64,
    sender: oneshot::Sender<DiskResult<CommitRequester>>,
}

/// How a group makes its files durable.
#[derive(Clone, Copy, PartialEq)]
enum SyncMethod {
    Flush,
    Fsync,
    /// The first fsync also shows whether the device seeks.
    MeasuredFsync,
}

impl GroupCommit {
    pub fn get_unsynced_bytes(&self) -> u64 {
        self.state.lock().unsynced_bytes
    }

    /// Waits until `has_memory` holds, or until no queued write is left that would release some.
    pub async fn wait_for_memory(&self, has_memory: impl Fn() -> bool) {
        loop {
            let write_ended = self.write_ended.notified();
            if has_memory() || self.state.lock().queued_count == 0 {
                return;
            }
            write_ended.await;
        }
    }
}

impl Disk {
    /// Ends the current group early if it has a shard or a commit of `upload`, for which a client waits.
    pub fn expedite_commits(&self, upload: UploadRef) {
        let uploads = &self.0.uploads;
        if uploads.get_directory(upload).unsynced_shards.receiver_count() > 0
            || uploads.group_commit.state.lock().directories.contains_key(&upload)
        {
            self.0.io.expedite_sync();
        }
    }

    /// Has the next group commit `directory`. Returns false instead if the caller should do that now.
    pub(super) fn join_next_group(&self, directory: &Arc<Directory>) -> bool {
        let is_busy = self.0.io.is_busy_seeking();
        if is_busy {
            let mut state = self.0.uploads.group_commit.state.lock();
            state.directories.insert(directory.upload, directory.clone());
            self.start_group_task(state);
        }
        is_busy
    }

    fn start_group_task(&self, mut state: MutexGuard<State>) {
        if !std::mem::replace(&mut state.has_task, true) {
            drop(state);
            self.0.environment.spawn_task(run_groups(self.clone()));
        }
    }
}

/// The last write of a shard file, from its submission until the file joins a group.
pub struct GroupedWrite {
    disk: Disk,
    size: u64,
    has_started: bool,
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
        Self { disk: disk.clone(), size, has_started: false, member: None }
    }

    /// Calls `write`, and adds the file that it returns to the next group.
    pub fn run_write(
        mut self,
        write: impl FnOnce() -> DiskResult<Box<dyn File>>,
    ) -> DiskResult<PendingSync> {
        self.disk.0.uploads.group_commit.state.lock().queued_count -= 1;
        self.has_started = true;
        let (sender, receiver) = oneshot::channel();
        let file = write()?;
        let needs_only_flush = file.needs_only_flush();
        self.member = Some(Member { file, needs_only_flush, size: self.size, sender });
        Ok(PendingSync(receiver))
    }
}

impl Drop for GroupedWrite {
    fn drop(&mut self) {
        let group_commit = &self.disk.0.uploads.group_commit;
        let mut state = group_commit.state.lock();
        state.queued_count -= usize::from(!self.has_started);
        if let Some(member) = self.member.take() {
            state.unsynced_bytes += member.size;
            state.members.push(member);
        }
        // The scheduler may have opened a group for this write, which only the task can end.
        state.has_new_write = true;
        self.disk.start_group_task(state);
        group_commit.write_ended.notify_waiters();
    }
}

/// Runs while the disk has writes or directories that are in no group.
async fn run_groups(disk: Disk) {
    let group_commit = &disk.0.uploads.group_commit;
    loop {
        {
            let mut state = group_commit.state.lock();
            state.has_task = state.has_new_write || !state.directories.is_empty();
            if !state.has_task {
                return;
            }
        }
        let (_turn, group) = disk.0.io.wait_for_sync_turn().await;
        let members = {
            let mut state = group_commit.state.lock();
            state.has_new_write = false;
            std::mem::take(&mut state.members)
        };
        let mut commit = Box::pin(commit_group(disk.clone(), group, members));
        if timeout(PAUSE_TIMEOUT, &mut commit).await.is_err() {
            disk.0.environment.spawn_task(commit);
        }
    }
}

/// Fsyncs the files of `members`, and commits every directory that has asked for it by then.
/// The registers come last, because their file is far from the journal.
async fn commit_group(disk: Disk, group: Group, members: Vec<Member>) {
    let method = if members.is_empty() {
        SyncMethod::Fsync
    } else if disk.0.io.needs_measurement() {
        SyncMethod::MeasuredFsync
    } else if members.iter().all(|member| member.needs_only_flush) {
        SyncMethod::Flush
    } else {
        SyncMethod::Fsync
    };
    if method == SyncMethod::Fsync {
        // The drive still empties its cache, so creating the markers now takes none of its time.
        commit_waiting_directories(&disk, Vec::new()).await;
    }
    if !members.is_empty() {
        let requests = sync_members(&disk, &group, members, method).await;
        commit_waiting_directories(&disk, receive_commit_requests(requests).await).await;
    }
    disk.0.io.grant_register_turn().await;
}

/// Commits `directories`, and those that wait for the next group.
async fn commit_waiting_directories(disk: &Disk, mut directories: Vec<Arc<Directory>>) {
    let waiting = std::mem::take(&mut disk.0.uploads.group_commit.state.lock().directories);
    directories.extend(waiting.into_values());
    if !directories.is_empty() {
        disk.commit_pending_shards(directories).await;
    }
}

/// Tells each of `members` the result of the fsyncs, and returns the channels for their commit requests.
async fn sync_members(
    disk: &Disk,
    group: &Group,
    members: Vec<Member>,
    method: SyncMethod,
) -> Vec<oneshot::Receiver<Arc<Directory>>> {
    let size: u64 = members.iter().map(|member| member.size).sum();
    let shard_count = members.iter().filter(|member| member.size > 0).count();
    let (files, senders): (Vec<_>, Vec<_>) =
        members.into_iter().map(|member| (member.file, member.sender)).collect();
    let result = match method {
        SyncMethod::Flush => flush_files(disk, files).await,
        _ => sync_files(disk, files, method).await,
    };
    if result.is_ok() && shard_count > 0 {
        disk.0.io.record_sync(group, shard_count);
    }
    disk.0.uploads.group_commit.state.lock().unsynced_bytes -= size;
    // Reads run between two groups too.
    let group_bytes = if disk.0.io.may_seek() { MAX_GROUP_BYTES / 2 * 3 } else { 0 };
    disk.0.write_meter.lock().set_group_bytes(group_bytes);
    if shard_count > 1 {
        mark_rare_branch!("several shards share a group commit");
    }
    metrics::counter!("barrow_disk_fsync_groups_total").increment(1);
    metrics::counter!("barrow_disk_fsync_group_shards_total").increment(shard_count as u64);

    let send_result = |sender: oneshot::Sender<_>| {
        let (requester, request) = oneshot::channel();
        let _ = sender.send(result.clone().map(|()| requester));
        request
    };
    senders.into_iter().map(send_result).collect()
}

async fn receive_commit_requests(
    mut requests: Vec<oneshot::Receiver<Arc<Directory>>>,
) -> Vec<Arc<Directory>> {
    let mut directories = Vec::new();
    let receive_all = async {
        while let Some(request) = requests.last_mut() {
            directories.extend(request.await);
            requests.pop();
        }
    };
    let _ = timeout(COMMIT_REQUEST_TIMEOUT, receive_all).await;
    for mut request in requests {
        // A request that is sent after this fails, and its shard joins the next group.
        request.close();
        directories.extend(request.try_recv());
    }
    directories
}

/// Like [`sync_files`] for files that need only a flush. It does not write the journal.
async fn flush_files(disk: &Disk, files: Vec<Box<dyn File>>) -> DiskResult<()> {
    mark_rare_branch!("a flush replaces the fsyncs of a group");
    disk.run_job(IoClass::Metadata, move |disk, file_system| {
        // The fsync of a file without changes only flushes the drive's cache. Every writable opening has
        // its token, whereas a blank disk and the target of a drain have no label.
        file_system.open_file(disk.get_token()?, OpenMode::Read)?.sync_data()?;
        Ok(files.iter().try_for_each(|file| file.confirm_flush())?)
    })
    .await
}

/// One failure fails all `files`: a device that has failed a flush may have dropped any of their data,
/// and its next flush can still succeed. Each job also closes its files, which may block.
async fn sync_files(
    disk: &Disk,
    mut files: Vec<Box<dyn File>>,
    method: SyncMethod,
) -> DiskResult<()> {
    // On a hard disk, the first fsync does the work of the others too.
    let first_job = disk.run_job(IoClass::Metadata, move |disk, _| {
        let first = files.pop().expect("the caller has a member");
        match method {
            SyncMethod::MeasuredFsync => disk.0.io.sync_and_measure(&*first)?,
            _ => first.sync_data()?,
        }
        Ok(files)
    });
    let mut files = first_job.await?;
    let batch_size = files.len().div_ceil(SYNC_JOB_COUNT.get());
    let mut jobs = Vec::new();
    while !files.is_empty() {
        let batch = files.split_off(files.len().saturating_sub(batch_size));
        jobs.push(disk.run_job(IoClass::Metadata, move |_, _| {
            batch.iter().try_for_each(|file| file.sync_data())?;
            Ok(())
        }));
    }
    join_all(jobs).await.into_iter().collect()
}
