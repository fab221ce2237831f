//! Inventory passes, which compare every object in a disk's index with its files.
//!
//! A pass runs beside the queue of checks and only adds to it, so that status never waits for one.
//! On a full hard disk a pass takes many minutes. Such a *long* pass pauses between objects and
//! compares only names if it is periodic. One that an operator requests compares sizes, and pauses only
//! for clients. The pass after a start never pauses, because the disk is no holder until it ends,
//! unless it finds more missing objects than repair can keep in memory.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use barrow_disk::registers::IndexRow;
use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::records::ALL_OBJECTS_SCOPE;
use barrow_replica::{RepairListener, list_open_uploads};
use barrow_set_client::Worker;
use barrow_types::{Limit, RegisterId, UploadRef, mark_rare_branch};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::inventory::{BATCH_DELAY, CHECK_CONCURRENCY, check_register, discard_damaged_shards};
use crate::maintained::MaintainedReplica;
use crate::repair_queue::{Check, Lane, MAX_BACKLOG};
use crate::set_scan::is_serving_clients;

const PAGE_SIZE: Limit<usize> = Limit::new(256, 2);
/// A pass is long after this time, or after it has checked this many sizes. Each of those leaves
/// 1.3 KB in the kernel's inode cache.
const LONG_PASS_DURATION: Limit<Duration> =
    Limit::new(Duration::from_secs(15), Duration::from_millis(1));
const LONG_PASS_SHARD_COUNT: u64 = 100_000;
/// In a long pass, each of the concurrent checks is followed by this multiple of its duration.
const REST_FACTOR: u32 = 15;
/// The pause after a pass is at least this multiple of its duration, which keeps passes to 0.5% of
/// the time however many files the disk has.
const PAUSE_FACTOR: u32 = 200;
/// A seek. A pass that took longer for each object and shard has waited for other work.
const MAX_CHECK_COST: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_hours(24);
const LISTING_ATTEMPT_COUNT: usize = 5;

pub(super) async fn run_passes(replica: &MaintainedReplica) {
    let (queue, interval) = (&replica.repair_queue, replica.config.repair.inventory_interval);
    let worker = replica.workers.register_worker("inventory");
    let (mut pause, mut last_duration) = (interval, Duration::ZERO);
    loop {
        let _ = timeout(pause, queue.wait_for_pass_request()).await;
        let number = queue.start_pass();
        let pass = Pass {
            replica,
            worker: &worker,
            is_requested: queue.is_pass_requested(number),
            number,
            started_at: Instant::now(),
            paused_time: Mutex::default(),
            object_count: AtomicU64::new(0),
            missing_count: AtomicU64::new(0),
            shard_count: AtomicU64::new(0),
        };
        let result = pass.run_pass().await;
        queue.set_backlog_partial(false);
        if worker.record_run(result).is_none() {
            sleep(BATCH_DELAY).await;
            pause = Duration::ZERO;
            continue;
        }
        queue.finish_pass(pass.number);
        let duration = pass.get_duration();
        let earlier_duration = std::mem::replace(&mut last_duration, duration);
        // One pass of a small disk that met a stall must not postpone the next for hours.
        let typical =
            if pass.has_many_shards() { duration } else { duration.min(earlier_duration) };
        let check_count = pass.object_count.load(Relaxed) + pass.shard_count.load(Relaxed);
        pause = compute_pause(typical, check_count).max(interval);
        pause += replica.environment.generate_jitter(pause / 8);
    }
}

fn compute_pause(duration: Duration, check_count: u64) -> Duration {
    (duration.min(MAX_CHECK_COST.mul_f64(check_count as f64)) * PAUSE_FACTOR).min(MAX_PAUSE)
}

struct Pass<'a> {
    replica: &'a MaintainedReplica,
    worker: &'a Worker,
    /// Whether a start or an operator has asked for the pass.
    is_requested: bool,
    number: u64,
    started_at: Instant,
    /// The time for which the pass has yielded to uploads.
    paused_time: Mutex<Duration>,
    object_count: AtomicU64,
    /// The objects for which this pass has caused a repair.
    missing_count: AtomicU64,
    /// Of the objects checked so far.
    shard_count: AtomicU64,
}

impl Pass<'_> {
    fn get_duration(&self) -> Duration {
        self.started_at.elapsed().saturating_sub(*self.paused_time.lock())
    }

    fn has_many_shards(&self) -> bool {
        self.shard_count.load(Relaxed) > LONG_PASS_SHARD_COUNT
    }

    async fn run_pass(&self) -> DiskResult<()> {
        let queue = &self.replica.repair_queue;
        self.replica.disk.check_serving()?;
        // The index no longer names a deleted object, and a commit that reported an error can have
        // deleted one without a notification.
        for register in queue.list_registers() {
            queue.add_check(register, Check::Holders);
        }
        // A key whose object has just been replaced by a delete marker is not among the objects.
        for (register, _) in self.replica.list_unflushed().await? {
            queue.add_check(register, Check::Record);
        }
        self.worker.track_step(queue.flush_checks()).await;
        if !self.is_requested {
            return self.check_objects().await;
        }
        let checks = async {
            self.check_objects().await?;
            self.check_open_uploads().await
        };
        self.replica.disk.renew_watches(checks).await
    }

    /// Backfill compares only the names of these shards, and rebuilds those that this discards.
    async fn check_open_uploads(&self) -> DiskResult<()> {
        let uploads = list_open_uploads(self.replica.disk.get_registers()).await?;
        let check_upload = |upload| self.worker.track_step(self.check_open_upload(upload));
        stream::iter(uploads).map(Ok).try_for_each_concurrent(CHECK_CONCURRENCY, check_upload).await
    }

    async fn check_open_upload(&self, upload: UploadRef) -> DiskResult<()> {
        for _ in 0..LISTING_ATTEMPT_COUNT {
            match self.replica.disk.get_unsynced_inventory(upload).await {
                Err(DiskError::Io(_)) => self.replica.disk.check_device().await?,
                inventory => {
                    return discard_damaged_shards(self.replica, upload, inventory?.committed)
                        .await;
                }
            }
        }
        // The shards in an unreadable directory count nowhere, and must not keep the pass from ending.
        Ok(())
    }

    async fn check_files(&self, register: RegisterId) {
        let (queue, started_at) = (&self.replica.repair_queue, Instant::now());
        self.object_count.fetch_add(1, Relaxed);
        let is_long = self.has_many_shards() || self.get_duration() > LONG_PASS_DURATION.get();
        let check = if is_long && !self.is_requested { Check::Names } else { Check::Files };
        let result = check_register(self.replica, register, check, &self.shard_count);
        match self.worker.track_step(result).await {
            Ok(None) => {}
            Ok(Some(result)) if queue.try_omit(&result) => {}
            // The queue repeats the check, in order with those that later changes cause.
            Ok(Some(result)) if !result.needs_repair => queue.add_check(register, Check::Holders),
            _ => {
                self.missing_count.fetch_add((!queue.has_task(register)).into(), Relaxed);
                queue.schedule_file_check(register);
            }
        }
        let is_urgent = self.is_requested && !is_serving_clients(&self.replica.disk.get_report());
        if !queue.is_pass_requested(queue.get_next_pass())
            && let Some(pause) = self.replica.compute_scan_pause(started_at, CHECK_CONCURRENCY)
        {
            *self.paused_time.lock() += pause / CHECK_CONCURRENCY as u32;
            sleep(pause).await;
        } else if is_long && queue.has_finished_pass() && !is_urgent {
            sleep(started_at.elapsed() * REST_FACTOR).await;
        }
    }

    /// Checks each object in the index, and waits for the checks that this has queued.
    async fn check_objects(&self) -> DiskResult<()> {
        let mut next_key = Some(Bytes::from(ALL_OBJECTS_SCOPE));
        while let Some(start) = next_key {
            self.replica.disk.check_serving()?;
            let collect_row = |rows: &mut Vec<IndexRow>, row| {
                rows.push(row);
                rows.len() <= PAGE_SIZE.get()
            };
            let scan = self.replica.scan_objects(start, Vec::new(), collect_row);
            let rows = self.worker.track_step(scan).await?;
            next_key = rows.get(PAGE_SIZE.get()).map(|row| row.key.clone());
            let registers: Vec<_> =
                rows.iter().take(PAGE_SIZE.get()).map(|row| row.register).collect();
            let check_files = |register| self.check_files(register);
            stream::iter(registers).for_each_concurrent(CHECK_CONCURRENCY, check_files).await;
            self.worker.track_step(self.replica.repair_queue.flush_checks()).await;
            if next_key.is_some() {
                self.wait_for_short_backlog().await;
            }
        }
        Ok(())
    }

    /// A pass that has found [`MAX_BACKLOG`] missing objects keeps at most as many waiting for repair.
    /// Repairs that have failed do not count, because they may never succeed.
    async fn wait_for_short_backlog(&self) {
        let queue = &self.replica.repair_queue;
        while self.missing_count.load(Relaxed) >= MAX_BACKLOG.get() as u64
            && queue.count_tasks(Lane::Regular) >= MAX_BACKLOG.get()
        {
            mark_rare_branch!("an inventory pass waits for repair");
            queue.set_backlog_partial(true);
            sleep(BATCH_DELAY).await;
            *self.paused_time.lock() += BATCH_DELAY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_a_pass_has_waited_does_not_postpone_the_next() {
        let duration = Duration::from_secs(3);
        assert_eq!(compute_pause(duration, 5), Duration::from_secs(10));
        assert_eq!(compute_pause(duration, 5000), Duration::from_secs(600));
        assert_eq!(compute_pause(Duration::from_hours(1), 2_400_000), MAX_PAUSE);
    }
}
