//! Decides what a disk repairs next, and how much of it at once.

use std::future::pending;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use barrow_protocol::messages::MissingHolders;
use barrow_replica::RepairListener;
use barrow_set_client::Worker;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId, WRITE_QUORUM};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::object::{ObjectRepair, Outcome};
use super::window::RebuildWindow;
use crate::maintained::MaintainedReplica;
use crate::repair_queue::{Check, Lane, MAX_BACKLOG, Task};
use crate::set_scan::SetScan;

/// A round starts no shard after this long, so that a more urgent object need not wait for it.
const ROUND_DURATION: Duration = Duration::from_secs(20);
/// The least time from the start of one round to the next, since each begins with 12 calls.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A scan, which grows with the backlog, is followed by a pause of this multiple of its duration.
const SCAN_PAUSE_FACTOR: u32 = 50;
/// A good disk can seem slow for seconds. One that is slow only because of its repair must have
/// time to recover before status names it.
const DEFERRAL_DELAY: Duration = Duration::from_secs(10);
/// A round gives up the objects with under 8 live holders once this many more of those have failed than
/// were repaired. Lost objects thus cost a bounded amount of work, however many there are.
const MAX_FUTILE_ATTEMPT_COUNT: isize = 64;
/// What each of those failures adds to the pause after its round.
const FUTILE_ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
const MAX_IDLE_PAUSE: Duration = Duration::from_secs(10);
/// An object takes one permit for each `BYTES_PER_PERMIT` of shards, and at most a quarter of them. So
/// many small objects share their register commits, and large ones are finished four at a time.
const PERMIT_COUNT: usize = 64;
const BYTES_PER_PERMIT: u64 = 512 << 10;

/// A regular round starts at the deadline of the previous one, whose last shards take seconds on a busy
/// hard disk. The claims on those shards keep the two rounds apart.
pub async fn run_rounds(replica: &MaintainedReplica, lane: Lane) {
    let worker = &replica.workers.register_worker("repair");
    let (turn, window) = (&Semaphore::new(1), &RebuildWindow::default());
    let overlap_count = if lane == Lane::Regular { 2 } else { 1 };
    let run_loop = |_| run_rounds_in_turn(replica, lane, worker, turn, window);
    join_all((0..overlap_count).map(run_loop)).await;
}

async fn run_rounds_in_turn(
    replica: &MaintainedReplica,
    lane: Lane,
    worker: &Worker,
    turn: &Semaphore,
    window: &RebuildWindow,
) {
    loop {
        let mut turn = turn.acquire().await.ok();
        let tasks = wait_for_due_tasks(replica, worker, lane).await;
        let started_at = Instant::now();
        let scan = scan_live_members(replica).await;
        if lane == Lane::Regular && replica.repair_queue.is_backlog_partial() {
            check_urgent_objects(replica, &scan);
        }
        let deadline = started_at + ROUND_DURATION;
        let (scan, futile_count) = (scan.into(), AtomicIsize::new(0));
        let round = Round { replica, lane, scan, window, worker, deadline, futile_count };
        let release_turn = async {
            sleep_until(deadline).await;
            turn = None;
            pending().await
        };
        let task_count = tokio::select! {
            biased;
            task_count = round.run_tasks(tasks) => task_count,
            never = round.refresh_scan() => never,
            never = release_turn => never,
        };
        let pause = match task_count {
            0 => started_at.elapsed() * SCAN_PAUSE_FACTOR,
            _ => FUTILE_ATTEMPT_PAUSE * round.futile_count.load(Relaxed).max(0) as u32,
        };
        let pause = pause.min(MAX_IDLE_PAUSE);
        drop(round);
        sleep(pause.max(MIN_ROUND_INTERVAL.saturating_sub(started_at.elapsed()))).await;
    }
}

/// Queues the objects that other members lack too, because the pass may reach them only much later.
fn check_urgent_objects(replica: &MaintainedReplica, scan: &SetScan) {
    let (queue, own) = (&replica.repair_queue, MemberSet::from_iter([replica.member]));
    // The members whose passes are running too list only what this disk's pass finds at the same time.
    let is_urgent = |missing: &MissingHolders| !((missing.lacking & scan.audited) - own).is_empty();
    let urgent =
        scan.missing_holders.iter().filter(|(id, it)| is_urgent(it) && !queue.has_task(**id));
    let mut registers = Vec::from_iter(urgent.map(|(&register, _)| register));
    registers.sort_by_key(|&register| (scan.get_sources(register) - own).len());
    // The pass keeps the backlog at its limit and a page, so these need an allowance of their own.
    let queued_count =
        scan.missing_holders.values().filter(|it| is_urgent(it)).count() - registers.len();
    registers.truncate(MAX_BACKLOG.get().saturating_sub(queued_count));
    registers.into_iter().for_each(|register| queue.add_check(register, Check::Record));
}

async fn scan_live_members(replica: &MaintainedReplica) -> SetScan {
    // Calls to failed members would only time out.
    replica.scan_set(!replica.set.get_health().failed, None).await
}

async fn wait_for_due_tasks(
    replica: &MaintainedReplica,
    worker: &Worker,
    lane: Lane,
) -> Vec<(RegisterId, Task)> {
    loop {
        let (mut tasks, now) = (replica.repair_queue.list_startable_tasks(lane), Instant::now());
        let task_added = replica.repair_queue.wait_for_added_task(lane);
        match tasks.iter().map(|(_, task)| task.due_at).min() {
            None => {
                if lane == Lane::Retry && replica.repair_queue.count_tasks(lane) == 0 {
                    // The tasks that failed have ended, so the worker is no longer failing.
                    worker.record_success();
                }
                task_added.await;
            }
            Some(due_at) if due_at > now => _ = timeout_at(due_at, task_added).await,
            Some(_) => {
                tasks.retain(|(_, task)| task.due_at <= now);
                return tasks;
            }
        }
        // Tasks arrive in bursts.
        sleep(MIN_ROUND_INTERVAL / 10).await;
    }
}

/// Returns the key of an object's order. Those with the fewest live holders are first, and of them those
/// that gain a holder soonest. Members break ties differently, so that two of them rarely change one
/// register at once.
fn compute_urgency_key(
    register: RegisterId,
    pending_bytes: u64,
    scan: &SetScan,
    member: MemberIndex,
) -> impl Ord + use<> {
    let size_class = (pending_bytes / BYTES_PER_PERMIT).checked_ilog2();
    (scan.get_sources(register).len(), size_class, register.0[register.0.len() - 1 - member])
}

pub struct Round<'a> {
    pub replica: &'a MaintainedReplica,
    pub lane: Lane,
    pub scan: Mutex<SetScan>,
    pub window: &'a RebuildWindow,
    worker: &'a Worker,
    pub deadline: Instant,
    /// Of the attempts on objects with under 8 live holders, those that did not finish minus those that did.
    futile_count: AtomicIsize,
}

impl Round<'_> {
    /// Returns whether more work on the register's object may start.
    ///
    /// Each shard takes 8 reads from the disks that clients are using. While they are, a disk that
    /// stays slow is worth that only for an object that is down to a write quorum of holders.
    pub(crate) fn may_continue(&self, register: RegisterId) -> bool {
        let (slow_since, scan) = (*self.replica.activity.slow_since.lock(), self.scan.lock());
        let is_deferred = slow_since.is_some_and(|time| time.elapsed() >= DEFERRAL_DELAY)
            && scan.is_serving_clients
            && scan.get_sources(register).len() > WRITE_QUORUM;
        Instant::now() < self.deadline
            && !is_deferred
            && !self.replica.repair_queue.has_unrecorded_damage(register)
            && self.replica.disk.check_serving().is_ok()
    }

    fn lacks_sources(&self, register: RegisterId) -> bool {
        self.scan.lock().get_sources(register).len() < READ_QUORUM
    }

    fn is_futile(&self) -> bool {
        self.futile_count.load(Relaxed) >= MAX_FUTILE_ATTEMPT_COUNT
    }

    /// Follows peers that fail or join during the round, and clients that come and go.
    async fn refresh_scan(&self) -> ! {
        let mut pause = MIN_ROUND_INTERVAL;
        loop {
            sleep(pause).await;
            let started_at = Instant::now();
            let scan = scan_live_members(self.replica).await;
            *self.scan.lock() = scan;
            pause = MIN_ROUND_INTERVAL.max(started_at.elapsed() * SCAN_PAUSE_FACTOR);
        }
    }

    /// Returns the number of tasks that were eligible.
    async fn run_tasks(&self, mut tasks: Vec<(RegisterId, Task)>) -> usize {
        tasks.retain(|&(register, _)| self.may_continue(register));
        match self.lane {
            Lane::Regular => {
                let (scan, member) = (&self.scan.lock(), self.replica.member);
                tasks.sort_by_cached_key(|&(id, task)| {
                    compute_urgency_key(id, task.pending_bytes, scan, member)
                });
            }
            // Every task gets its turn, and those that may succeed now get theirs first. Status reports
            // only a repeated failure, so that repetition must not wait for all other tasks.
            Lane::Retry => tasks.sort_by_cached_key(|&(id, task)| {
                (self.lacks_sources(id), !task.has_unreported_failure(), task.due_at)
            }),
        }
        let task_count = tasks.len();
        let permits = &Semaphore::new(PERMIT_COUNT);
        let run_task = |(rank, (register, task)): (usize, (RegisterId, Task))| async move {
            if self.lane == Lane::Regular && self.lacks_sources(register) {
                return self.replica.repair_queue.set_lane(register, Lane::Retry);
            }
            let permit_count =
                (task.pending_bytes / BYTES_PER_PERMIT).clamp(1, PERMIT_COUNT as u64 / 4);
            let _permits = permits.acquire_many(permit_count as u32).await;
            if self.may_continue(register) && !(self.is_futile() && self.lacks_sources(register)) {
                self.run_task(register, rank).await;
            }
        };
        stream::iter(tasks).enumerate().for_each_concurrent(PERMIT_COUNT, run_task).await;
        task_count
    }

    async fn run_task(&self, register: RegisterId, rank: usize) {
        let lacks_sources = self.lane == Lane::Retry && self.lacks_sources(register);
        let result =
            self.worker.track_step(ObjectRepair::repair_object(self, register, rank)).await;
        self.worker.record_run(result.as_ref());
        if lacks_sources {
            let increment = match result {
                Ok(Outcome::Finished) => -1,
                Ok(Outcome::AwaitsHints) => 0,
                // A peer that lacks the object too may have claimed the shard for an attempt that fails.
                Ok(Outcome::Unfinished) | Err(_) => 1,
            };
            self.futile_count.fetch_add(increment, Relaxed);
        }
        let lane = if result.is_ok() { Lane::Regular } else { Lane::Retry };
        match result {
            Ok(Outcome::AwaitsHints | Outcome::Unfinished) => {}
            Ok(Outcome::Finished) => self.replica.repair_queue.record_attempt(register, None),
            Err(error) => {
                metrics::counter!("barrow_repair_failures_total").increment(1);
                let error =
                    format!("{}: {error}", self.replica.set.describe_member(self.replica.member));
                tracing::debug!(?register, error, "a repair failed");
                self.replica.repair_queue.record_attempt(register, Some(error));
                self.replica.repair_queue.attempt_failed.notify_one();
            }
        }
        if lane != self.lane {
            self.replica.repair_queue.set_lane(register, lane);
        }
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::SET_SIZE;

    use super::*;

    #[test]
    fn objects_with_the_fewest_live_holders_and_then_the_fewest_bytes_are_repaired_first() {
        // Member 11 is dead, so whether it lacks an object makes no difference.
        let mut scan = SetScan { live: (0..11).collect(), ..SetScan::default() };
        let objects = [
            (vec![0, 1], 9 << 30),
            (vec![0, 11], 1),
            (vec![0, 1, 2], 1 << 40),
            (vec![0, 3], 1 << 30),
        ];
        let mut tasks = Vec::new();
        for (index, (lacking, pending_bytes)) in objects.into_iter().enumerate() {
            let register = RegisterId([index as u8; 32]);
            let missing =
                MissingHolders { lacking: lacking.into_iter().collect(), ..Default::default() };
            scan.missing_holders.insert(register, missing);
            tasks.push((register, pending_bytes));
        }
        for member in 0..SET_SIZE {
            let mut tasks = tasks.clone();
            tasks.sort_by_key(|&(id, bytes)| compute_urgency_key(id, bytes, &scan, member));
            let indexes: Vec<_> = tasks.iter().map(|(id, _)| id.0[0]).collect();
            assert_eq!(indexes, [2, 3, 0, 1], "member {member}");
        }
    }
}
