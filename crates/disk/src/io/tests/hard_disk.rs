//! Runs the scheduling policy against a model of a disk that seeks and has a write cache.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::io::queue::{JobId, Queue};
use crate::io::{
    Group, IoClass, MAX_GROUP_BYTES, MAX_HARD_DISK_BYTES_PER_SECOND, Request, Transfer,
};

const SHARD_SIZE: u64 = 8 << 20;
const MEDIA_RATE: f64 = 200e6;
const SEEK_TIME: Duration = Duration::from_millis(10);
const COMMIT_TIME: Duration = Duration::from_millis(40);
const STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

const WRITE: (IoClass, Transfer) = (IoClass::Client, Transfer::GroupedWrite(SHARD_SIZE));
const READ: (IoClass, Transfer) = (IoClass::Client, Transfer::Read(SHARD_SIZE));
const SMALL_READ: (IoClass, Transfer) = (IoClass::Client, Transfer::Read(256 << 10));
const REPAIR_READ: (IoClass, Transfer) = (IoClass::Repair, Transfer::Read(SHARD_SIZE));

/// The drive works in the order of submission. A write finishes at once, in an unlimited cache.
struct Model {
    queue: Queue<Request>,
    rate: f64,
    now: Instant,
    busy_until: Instant,
    running: BTreeMap<(Instant, JobId), Request>,
    unsynced_count: usize,
    /// The end of the running commit, its group and its shards.
    commit: Option<(Instant, Group, usize)>,
}

#[derive(Debug, Default)]
struct Outcome {
    /// The shards of each committed group.
    group_sizes: Vec<usize>,
    read_latencies: Vec<Duration>,
    /// The longest time that an fsync would have waited for the cache.
    max_cache_time: Duration,
    max_running_read_count: usize,
}

impl Outcome {
    fn compute_write_share(&self, duration: Duration) -> f64 {
        let byte_count = self.group_sizes.iter().sum::<usize>() as u64 * SHARD_SIZE;
        byte_count as f64 / duration.as_secs_f64() / MEDIA_RATE
    }
}

impl Model {
    fn new() -> Self {
        let now = Instant::now();
        let mut queue = Queue::new(Default::default(), now);
        queue.slices.detector.record_group_sync(COMMIT_TIME, Duration::ZERO, now);
        let running = BTreeMap::new();
        Self {
            queue,
            rate: MEDIA_RATE,
            now,
            busy_until: now,
            running,
            unsynced_count: 0,
            commit: None,
        }
    }

    /// Returns a model that has measured its rate, and has writes queued for minutes.
    fn create_saturated() -> Self {
        let mut model = Self::new();
        model.submit_jobs(WRITE, 4000);
        model.advance_time(5 * SECOND);
        model
    }

    fn submit_jobs(&mut self, (class, transfer): (IoClass, Transfer), count: usize) {
        let request = Request { class, transfer, since: self.now };
        for _ in 0..count {
            self.queue.push_job(request, request, self.now).unwrap();
        }
    }

    fn occupy_drive(&mut self, duration: Duration) -> Instant {
        self.busy_until = self.busy_until.max(self.now) + duration;
        self.busy_until
    }

    fn advance_time(&mut self, duration: Duration) -> Outcome {
        let (end, mut outcome) = (self.now + duration, Outcome::default());
        while self.now < end {
            self.finish_jobs(&mut outcome);
            self.run_commit(&mut outcome);
            self.start_jobs();
            outcome.max_cache_time = outcome.max_cache_time.max(self.busy_until - self.now);
            let reads = self.running.values().filter(|request| !request.transfer.is_write());
            outcome.max_running_read_count = outcome.max_running_read_count.max(reads.count());
            self.now += STEP;
        }
        outcome
    }

    fn start_jobs(&mut self) {
        while let Some((id, request)) = self.queue.start_job(self.now) {
            let time = Duration::from_secs_f64(request.transfer.get_size() as f64 / self.rate);
            let end = if request.transfer.is_write() {
                self.occupy_drive(time);
                self.now
            } else {
                self.occupy_drive(SEEK_TIME + time)
            };
            self.running.insert((end, id), request);
        }
    }

    fn finish_jobs(&mut self, outcome: &mut Outcome) {
        while let Some(entry) = self.running.first_entry().filter(|job| job.key().0 <= self.now) {
            let ((_, id), request) = entry.remove_entry();
            self.queue.finish_job(id, true, self.now);
            if request.transfer.is_write() {
                self.unsynced_count += 1;
            } else {
                outcome.read_latencies.push(self.now - request.since);
            }
        }
    }

    /// Does what the task of group commit does.
    fn run_commit(&mut self, outcome: &mut Outcome) {
        if let Some((_, group, count)) = self.commit.take_if(|(end, ..)| *end <= self.now) {
            self.queue.finish_sync(&group, count, self.now);
            self.queue.slices.resume_transfers(self.now);
            outcome.group_sizes.push(count);
        }
        if self.commit.is_none() && self.unsynced_count > 0 {
            self.queue.slices.request_sync(self.now);
            if self.queue.is_ready_to_sync(self.now) {
                let group = self.queue.slices.begin_sync().unwrap();
                let count = std::mem::take(&mut self.unsynced_count);
                self.commit = Some((self.occupy_drive(COMMIT_TIME), group, count));
            }
        }
    }
}

#[test]
fn saturated_disk_writes_full_groups_and_keeps_its_cache_short() {
    let mut model = Model::create_saturated();
    let outcome = model.advance_time(60 * SECOND);
    assert!(outcome.group_sizes.iter().all(|&size| size as u64 * SHARD_SIZE >= MAX_GROUP_BYTES));
    assert!(outcome.compute_write_share(60 * SECOND) > 0.94, "{outcome:?}");
    assert!(outcome.max_cache_time < SECOND / 4, "{outcome:?}");
    let reported_rate = model.queue.get_load(model.now).write_rate.unwrap().bytes_per_second;
    assert!((0.9..1.0).contains(&(reported_rate as f64 / MEDIA_RATE)), "{reported_rate} bytes/s");
}

#[test]
fn groups_of_a_few_parts_in_flight_stay_equal_and_leave_writes_queued() {
    // A part is acknowledged at the commit after its own, and its client then sends the next.
    let (mut model, mut group_sizes) = (Model::new(), Vec::new());
    model.submit_jobs(WRITE, 40);
    for _ in 0..600 {
        for size in model.advance_time(100 * STEP).group_sizes {
            model.submit_jobs(WRITE, group_sizes.last().copied().unwrap_or(0));
            group_sizes.push(size);
        }
    }
    assert!(group_sizes[5..].iter().all(|size| (15..=18).contains(size)), "{group_sizes:?}");
    let outcome = Outcome { group_sizes, ..Outcome::default() };
    assert!(outcome.compute_write_share(60 * SECOND) > 0.92, "{outcome:?}");
}

#[test]
fn hard_disk_does_not_report_the_rate_of_reads_from_a_cache() {
    let mut model = Model::new();
    model.rate = 100.0 * MEDIA_RATE;
    model.submit_jobs(READ, 20);
    model.advance_time(SECOND);
    let rate = model.queue.get_load(model.now).read_rate.unwrap();
    assert_eq!(rate.bytes_per_second, MAX_HARD_DISK_BYTES_PER_SECOND);
}

#[test]
fn lone_shard_is_committed_without_leaving_the_disk_idle() {
    let mut model = Model::new();
    model.submit_jobs(WRITE, 100);
    model.advance_time(10 * SECOND);
    model.submit_jobs(WRITE, 1);
    assert_eq!(model.advance_time(Duration::from_millis(85)).group_sizes, [1]);
}

#[test]
fn pacing_follows_a_disk_that_recovers_from_a_long_slowdown() {
    let mut model = Model::create_saturated();
    model.rate = MEDIA_RATE / 20.0;
    // Four full groups at that rate replace every sample of the pacer.
    model.advance_time(120 * SECOND);
    model.rate = MEDIA_RATE;
    model.advance_time(8 * SECOND);
    let outcome = model.advance_time(20 * SECOND);
    assert!(outcome.compute_write_share(20 * SECOND) > 0.9, "{outcome:?}");
}

#[test]
fn large_reads_run_one_at_a_time_and_get_their_lanes_share_between_full_groups() {
    for (job, expected_share) in [(READ, 0.45..0.55), (REPAIR_READ, 0.12..0.16)] {
        let mut model = Model::create_saturated();
        model.submit_jobs(job, 2000);
        let outcome = model.advance_time(60 * SECOND);
        let read_time = SEEK_TIME.as_secs_f64() + SHARD_SIZE as f64 / MEDIA_RATE;
        let share = outcome.read_latencies.len() as f64 * read_time / 60.0;
        assert!(expected_share.contains(&share), "{job:?} has {share} of the time");
        assert_eq!(outcome.max_running_read_count, 1);
        assert!(outcome.group_sizes.iter().all(|&size| size >= 32), "{:?}", outcome.group_sizes);
    }
}

#[test]
fn share_of_large_reads_grows_with_their_number() {
    for (waiting_count, expected_share) in [(2, 0.04..0.12), (6, 0.13..0.22), (40, 0.42..0.55)] {
        let (mut model, mut read_count) = (Model::create_saturated(), 0);
        model.submit_jobs(READ, waiting_count);
        for _ in 0..6000 {
            let finished_count = model.advance_time(10 * STEP).read_latencies.len();
            model.submit_jobs(READ, finished_count);
            read_count += finished_count;
        }
        let read_time = SEEK_TIME.as_secs_f64() + SHARD_SIZE as f64 / MEDIA_RATE;
        let share = read_count as f64 * read_time / 60.0;
        assert!(expected_share.contains(&share), "{waiting_count} reads have {share} of the time");
    }
}

#[test]
fn only_one_large_read_overlaps_another_and_only_once_that_allows_it() {
    let mut model = Model::new();
    model.submit_jobs(READ, 3);
    let (first, _) = model.queue.start_job(model.now).unwrap();
    assert!(model.queue.start_job(model.now).is_none());
    model.queue.allow_next_read();
    assert!(model.queue.start_job(model.now).is_some());
    model.queue.allow_next_read();
    assert!(model.queue.start_job(model.now).is_none());
    model.queue.finish_job(first, true, model.now);
    assert!(model.queue.start_job(model.now).is_some());
}

#[test]
fn write_runs_alone_until_it_ends_or_has_had_half_of_its_time() {
    let mut model = Model::new();
    model.submit_jobs(WRITE, 100);
    model.advance_time(10 * SECOND);
    // The pacer would delay the third of three whole shards.
    model.submit_jobs((IoClass::Client, Transfer::GroupedWrite(SHARD_SIZE / 2)), 3);
    let (first, _) = model.queue.start_job(model.now).unwrap();
    assert!(model.queue.start_job(model.now).is_none());
    model.queue.finish_job(first, true, model.now);
    assert!(model.queue.start_job(model.now).is_some());
    assert!(model.queue.start_job(model.now).is_none());
    let wake_at = model.queue.wake_at.unwrap();
    assert!((8 * STEP..11 * STEP).contains(&(wake_at - model.now)), "{:?}", wake_at - model.now);
    assert!(model.queue.start_job(wake_at).is_some());
}

#[test]
fn urgent_syncs_end_each_group_after_one_slice() {
    let (mut model, mut group_sizes) = (Model::create_saturated(), Vec::new());
    for _ in 0..3000 {
        model.queue.slices.is_sync_urgent = true;
        group_sizes.extend(model.advance_time(STEP).group_sizes);
    }
    assert!(group_sizes.len() > 10, "{group_sizes:?}");
    assert!(group_sizes[2..].iter().all(|&size| size == 4), "{group_sizes:?}");
}

#[test]
fn fsync_of_the_registers_holds_writes_and_leaves_the_cache_short_for_the_next() {
    let mut model = Model::create_saturated();
    for index in 0..6 {
        assert!(model.queue.slices.try_interrupt_group(model.now));
        let synced_at = model.occupy_drive(2 * SEEK_TIME);
        assert!(index == 0 || synced_at - model.now < 150 * STEP, "{:?}", synced_at - model.now);
        model.advance_time(synced_at - model.now);
        assert!(model.busy_until <= model.now + COMMIT_TIME, "a write has started");
        model.queue.slices.end_interruption(true, model.now);
        model.advance_time(COMMIT_TIME + STEP);
        assert!(model.busy_until > model.now + COMMIT_TIME / 2, "the writes have not resumed");
    }
}

#[test]
fn stuck_fsync_of_the_registers_holds_writes_only_for_its_timeout() {
    let mut model = Model::create_saturated();
    assert!(model.queue.slices.try_interrupt_group(model.now));
    model.advance_time(SECOND);
    assert!(model.advance_time(20 * SECOND).compute_write_share(20 * SECOND) > 0.9);
}

#[test]
fn small_read_waits_neither_for_a_group_nor_for_large_reads() {
    let mut model = Model::create_saturated();
    for _ in 0..50 {
        model.submit_jobs(READ, 2);
        model.submit_jobs(SMALL_READ, 1);
        let submitted_at = model.now;
        let is_small = |request: &Request| request.transfer.get_size() < SHARD_SIZE;
        while !model.running.values().any(is_small) {
            model.advance_time(STEP);
        }
        assert!(model.busy_until - submitted_at < SECOND / 2);
        model.advance_time(Duration::from_millis(700));
    }
}

#[test]
fn shards_of_a_light_load_share_commits_while_repair_needs_the_disk() {
    // Reads are always waiting in the first case, and only now and then in the second.
    for (initial_read_count, added_read_count) in [(2000, 0), (3, 1)] {
        let (mut model, mut group_sizes) = (Model::new(), Vec::new());
        model.submit_jobs(REPAIR_READ, initial_read_count);
        for index in 0..200 {
            model.submit_jobs(WRITE, 1);
            model.submit_jobs(REPAIR_READ, added_read_count * (index % 2));
            group_sizes.extend(model.advance_time(Duration::from_millis(107)).group_sizes);
        }
        assert!(group_sizes.iter().sum::<usize>() >= 190, "{group_sizes:?}");
        assert!(group_sizes.iter().all(|size| (4..=10).contains(size)), "{group_sizes:?}");
    }
}

#[test]
fn stuck_large_read_delays_other_transfers_only_for_its_timeout() {
    let mut model = Model::new();
    model.submit_jobs(READ, 1);
    assert!(model.queue.start_job(model.now).is_some());
    model.submit_jobs(WRITE, 1);
    assert!(model.queue.start_job(model.now).is_none());
    let wake_at = model.queue.wake_at.unwrap();
    assert_eq!(wake_at - model.now, SECOND);
    assert!(model.queue.start_job(wake_at).is_some());
}
