//! The scheduling policy of one disk, as a state machine without I/O.
//!
//! Metadata jobs have their own threads. The other lanes share the disk by weight, and only a
//! small window of their jobs runs at once, so that the device's queue stays short. A job that
//! later jobs have overtaken is a straggler: it keeps its thread but leaves the window. Every running
//! job counts against the node's [budget](crate::budget) of threads.
//!
//! On a disk that seeks, [`Slices`] also decides when each kind of transfer may run. On any other, the
//! window is also limited [by its time](super::window).

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::rate::Sample;
use super::slices::{Backlog, Group, Slices, compute_read_slice_time};
use super::window::{Direction, Entry};
use super::{IoClass, MAX_HARD_DISK_BYTES_PER_SECOND, Request, Transfer};
use crate::DiskLoad;
use crate::budget::{Charge, Demand, DiskAccounts};

const MAX_RUNNING_METADATA_JOBS: usize = 16;
/// Includes stragglers.
const MAX_RUNNING_DATA_JOBS: usize = 48;
/// At any speed, the window is full when it has both this many jobs and this many bytes.
const WINDOW_JOB_COUNT: usize = 4;
const WINDOW_BYTES: u64 = 4 << 20;
/// While the node is short of threads, a window grows to only this many jobs.
const MIN_WINDOW_JOB_COUNT: usize = 2;
/// What a job costs at least, as an allowance for seeks and system calls.
const MIN_JOB_COST_BYTES: u64 = 128 << 10;
const MAX_QUEUED_JOBS_PER_LANE: usize = 8192;

/// A large read runs alone on a disk that seeks, but keeps other jobs waiting for at most this long.
const EXCLUSIVE_READ_TIMEOUT: Duration = Duration::from_secs(1);

const METADATA_LANE: usize = 0;
/// Their readers fetch ahead, whereas a client probably waits for a small read.
const LARGE_READ_LANE: usize = 3;
const LANE_CLASSES: [IoClass; 7] = [
    IoClass::Metadata,
    IoClass::Client,
    IoClass::Client,
    IoClass::Client,
    IoClass::Repair,
    IoClass::Scrub,
    IoClass::Replication,
];
/// Shares of a saturated disk, by lane: metadata (unused), the writes, small reads and large reads of
/// clients, repair, scrub and replication. Against client writes alone, the last three get 15%, 3% and 10%.
const LANE_WEIGHTS: [u64; 7] = [1, 56, 56, 56, 10, 2, 6];
/// What each waiting large read adds to the weight of its lane: about as much as each of the shards
/// that a saturated disk has queued.
const LARGE_READ_WEIGHT: u64 = 2;
const LARGE_READ_BASE_WEIGHT: u64 = 3;

/// Identifies a job, and orders it in its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId {
    lane: usize,
    since: Instant,
    sequence: u64,
}

struct Lane<J> {
    jobs: BTreeMap<JobId, (Transfer, J)>,
    /// The cost of the jobs started, divided by the lane's weight.
    virtual_time: u64,
}

impl<J> Lane<J> {
    fn get_next_transfer(&self) -> Option<Transfer> {
        self.jobs.first_key_value().map(|(_, (transfer, _))| *transfer)
    }
}

struct RunningJob {
    id: JobId,
    transfer: Transfer,
    started_at: Instant,
    /// Present if the job moves shard bytes.
    entry: Option<Entry>,
    /// The cost of the jobs that started later and finished earlier.
    overtaking_cost: u64,
    /// Whether this is a large read that the next one may overlap.
    allows_next_read: bool,
    _thread: Charge,
}

impl RunningJob {
    fn is_straggler(&self) -> bool {
        self.overtaking_cost >= 2 * get_cost(self.transfer)
    }
}

pub struct Queue<J> {
    accounts: DiskAccounts,
    lanes: [Lane<J>; LANE_WEIGHTS.len()],
    /// In the order of starting.
    running: Vec<RunningJob>,
    virtual_time: u64,
    next_sequence: u64,
    backlog_bytes: u64,
    /// The end of the last job during which a file operation finished.
    pub responded_at: Instant,
    transfer_finished_at: Instant,
    client_active_at: Option<Instant>,
    /// Scrub does not count, so that it never delays a commit.
    large_read_started_at: Option<Instant>,
    queued_write_bytes: u64,
    pub slices: Slices,
    /// When the last call of [`Self::start_job`] must be repeated, if no job arrives or ends before.
    pub wake_at: Option<Instant>,
    writes: Direction,
    reads: Direction,
}

fn get_cost(transfer: Transfer) -> u64 {
    transfer.get_size().max(MIN_JOB_COST_BYTES)
}

impl<J> Queue<J> {
    pub fn new(accounts: DiskAccounts, now: Instant) -> Self {
        Self {
            accounts,
            lanes: std::array::from_fn(|_| Lane { jobs: BTreeMap::new(), virtual_time: 0 }),
            running: Vec::new(),
            virtual_time: 0,
            next_sequence: 0,
            backlog_bytes: 0,
            responded_at: now,
            transfer_finished_at: now,
            client_active_at: None,
            large_read_started_at: None,
            queued_write_bytes: 0,
            slices: Slices::new(now),
            wake_at: None,
            writes: Direction::new(now),
            reads: Direction::new(now),
        }
    }

    /// Queues `job`, or returns it if its lane is full.
    pub fn push_job(&mut self, request: Request, job: J, now: Instant) -> Result<JobId, J> {
        // Repair stores manifests too.
        if request.class == IoClass::Client && request.transfer != Transfer::MANIFEST {
            self.client_active_at = Some(now);
        }
        let index = match (request.class, request.transfer) {
            (IoClass::Metadata, _) => METADATA_LANE,
            (IoClass::Client, transfer) if transfer.is_write() => 1,
            (IoClass::Client, transfer) if transfer.is_large_read() => LARGE_READ_LANE,
            (IoClass::Client, _) => 2,
            (IoClass::Repair, _) => 4,
            (IoClass::Scrub, _) => 5,
            (IoClass::Replication, _) => 6,
        };
        let waiting_lanes = self.lanes[METADATA_LANE + 1..].iter().filter(|it| !it.jobs.is_empty());
        let virtual_time =
            waiting_lanes.map(|lane| lane.virtual_time).fold(self.virtual_time, u64::min);
        let lane = &mut self.lanes[index];
        if lane.jobs.len() >= MAX_QUEUED_JOBS_PER_LANE {
            return Err(job);
        }
        if lane.jobs.is_empty() {
            // An idle lane earns no credit beyond that of the lanes which a group has deferred.
            lane.virtual_time = lane.virtual_time.max(virtual_time);
        }
        let id = JobId { lane: index, since: request.since, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.backlog_bytes += request.transfer.get_size();
        self.queued_write_bytes += request.transfer.get_written_size();
        lane.jobs.insert(id, (request.transfer, job));
        Ok(id)
    }

    /// Removes a job unless it has started.
    pub fn cancel_job(&mut self, id: JobId) -> Option<J> {
        let (transfer, job) = self.lanes[id.lane].jobs.remove(&id)?;
        self.backlog_bytes -= transfer.get_size();
        self.queued_write_bytes -= transfer.get_written_size();
        Some(job)
    }

    /// Returns the next job to run, if one may start now.
    pub fn start_job(&mut self, now: Instant) -> Option<(JobId, J)> {
        self.wake_at = self.slices.update_phase(&self.get_backlog(now), now);
        let index = self.select_lane(now)?;
        let weight = self.get_weight(index);
        let lane = &mut self.lanes[index];
        let (id, (transfer, job)) = lane.jobs.pop_first()?;
        if index != METADATA_LANE {
            self.virtual_time = self.virtual_time.max(lane.virtual_time);
            let cost = get_cost(transfer) + self.slices.get_seek_cost(transfer);
            lane.virtual_time += cost / weight;
            self.queued_write_bytes -= transfer.get_written_size();
            self.slices.record_start(transfer, now);
            if transfer.is_large_read() && LANE_CLASSES[index] != IoClass::Scrub {
                self.large_read_started_at = Some(now);
            }
        }
        let _thread = match index {
            METADATA_LANE => self.accounts.metadata_threads.charge(1),
            _ => self.accounts.transfer_threads.charge(1),
        };
        let entry = (transfer != Transfer::None).then(|| {
            let running = self.list_window_entries();
            self.get_direction(transfer).record_start(transfer.get_size(), &running, now)
        });
        self.running.push(RunningJob {
            id,
            transfer,
            started_at: now,
            entry,
            overtaking_cost: 0,
            allows_next_read: false,
            _thread,
        });
        Some((id, job))
    }

    /// A few downloads cannot take half of the disk from hundreds of parts, but many can.
    fn get_weight(&self, index: usize) -> u64 {
        if index != LARGE_READ_LANE {
            return LANE_WEIGHTS[index];
        }
        let waiting_count = self.lanes[index].jobs.len() as u64;
        LANE_WEIGHTS[index].min(LARGE_READ_BASE_WEIGHT + waiting_count * LARGE_READ_WEIGHT)
    }

    /// Returns 2 if no transfer has finished in the time that a whole window takes, and otherwise
    /// one. If every job in the window straggles, only a job beyond the window can overtake them.
    fn get_window_factor(&self, now: Instant) -> usize {
        let rate = self.writes.rate.get_rate(now).map_or(0, |rate| rate.bytes_per_second);
        let idle_bytes = (now - self.transfer_finished_at).as_secs_f64() * rate as f64;
        if idle_bytes > WINDOW_BYTES as f64 { 2 } else { 1 }
    }

    fn get_backlog(&self, now: Instant) -> Backlog {
        let has_reads = |(lane, class): (&Lane<J>, IoClass)| {
            matches!(class, IoClass::Client | IoClass::Repair | IoClass::Replication)
                && lane.get_next_transfer().is_some_and(|transfer| !transfer.is_write())
        };
        let rate = self.reads.rate.get_rate(now).map_or(0, |rate| rate.bytes_per_second);
        let read_slice_time = compute_read_slice_time(rate);
        let has_reads = self.lanes.iter().zip(LANE_CLASSES).any(has_reads)
            || self.large_read_started_at.is_some_and(|time| now < time + read_slice_time);
        let read_slice_time = if has_reads { read_slice_time } else { Duration::ZERO };
        Backlog { write_bytes: self.queued_write_bytes, read_slice_time }
    }

    fn list_running_transfers(&self) -> impl Iterator<Item = &RunningJob> + Clone {
        self.running.iter().filter(|job| job.id.lane != METADATA_LANE)
    }

    fn list_window_entries(&self) -> Vec<Entry> {
        let window = self.list_running_transfers().filter(|job| !job.is_straggler());
        window.filter_map(|job| job.entry).collect()
    }

    fn get_direction(&mut self, transfer: Transfer) -> &mut Direction {
        if transfer.is_write() { &mut self.writes } else { &mut self.reads }
    }

    fn is_window_full(&self, now: Instant) -> bool {
        let transfers = self.list_running_transfers();
        let window = transfers.clone().filter(|job| !job.is_straggler());
        let window_bytes: u64 = window.clone().map(|job| get_cost(job.transfer)).sum();
        let factor = self.get_window_factor(now);
        let is_starved = window.clone().count() < factor * MIN_WINDOW_JOB_COUNT;
        let demand = if is_starved { Demand::Required } else { Demand::Optional };
        transfers.count() >= MAX_RUNNING_DATA_JOBS
            || !self.accounts.transfer_threads.can_charge(1, demand)
            || window.count() >= factor * WINDOW_JOB_COUNT
                && window_bytes >= factor as u64 * WINDOW_BYTES
    }

    fn select_lane(&mut self, now: Instant) -> Option<usize> {
        let metadata_job_count = self.running.len() - self.list_running_transfers().count();
        if !self.lanes[METADATA_LANE].jobs.is_empty()
            && metadata_job_count < MAX_RUNNING_METADATA_JOBS
            && self.accounts.metadata_threads.can_charge(1, Demand::Required)
        {
            return Some(METADATA_LANE);
        }
        if self.slices.is_paused() || self.is_window_full(now) {
            return None;
        }
        let (index, transfer) = (METADATA_LANE + 1..self.lanes.len())
            .filter_map(|index| Some((index, self.lanes[index].get_next_transfer()?)))
            .min_by_key(|&(index, transfer)| {
                (
                    self.slices.is_deferred(LANE_CLASSES[index], transfer),
                    self.lanes[index].virtual_time,
                )
            })?;
        let start_time = self.get_start_time(transfer, now);
        if start_time > now {
            self.wake_at = Some(self.wake_at.map_or(start_time, |time| time.min(start_time)));
            return None;
        }
        Some(index)
    }

    /// The kernel cuts a large read into dozens of commands. An idle drive runs them in order, with one
    /// seek. A busy one resumes at whichever is nearest, and needs about four. So it runs alone,
    /// until it [allows the next one](Self::allow_next_read).
    ///
    /// Writes that start together reach the drive out of order, and XFS moves one that finds the
    /// allocator locked to a distant part of the disk. So a write runs alone for half of its time.
    fn get_start_time(&mut self, transfer: Transfer, now: Instant) -> Instant {
        if !self.slices.detector.may_seek() {
            if transfer == Transfer::None {
                return now;
            }
            let running = self.list_window_entries();
            return self.get_direction(transfer).get_start_time(&running, now);
        }
        let may_overlap = transfer.is_large_read() && self.list_running_transfers().count() == 1;
        let get_exclusive_time = |job: &RunningJob| {
            if !(transfer.is_large_read() || job.transfer.is_large_read()) {
                self.slices.pacer.compute_transfer_time(job.transfer.get_written_size() / 2)
            } else if may_overlap && job.allows_next_read {
                Duration::ZERO
            } else {
                EXCLUSIVE_READ_TIMEOUT
            }
        };
        self.list_running_transfers()
            .map(|job| job.started_at + get_exclusive_time(job))
            .fold(self.slices.get_start_time(transfer, now), Instant::max)
    }

    /// Applies to the oldest running large read that has not called it yet.
    pub fn allow_next_read(&mut self) {
        let is_exclusive =
            |job: &&mut RunningJob| job.transfer.is_large_read() && !job.allows_next_read;
        if let Some(job) = self.running.iter_mut().find(is_exclusive) {
            job.allows_next_read = true;
        }
    }

    /// Records the end of a running job. A failed transfer says nothing about the service rate.
    pub fn finish_job(&mut self, id: JobId, succeeded: bool, now: Instant) {
        let index = self.running.iter().position(|job| job.id == id).expect("the job is running");
        let job = self.running.remove(index);
        self.backlog_bytes -= job.transfer.get_size();
        let service_time = now - job.started_at.max(self.transfer_finished_at);
        let sample =
            Sample { bytes: job.transfer.get_size(), service_time, latency: now - job.started_at };
        let Some(entry) = job.entry.filter(|_| succeeded) else { return };
        // A grouped write may have reached only the cache, so `finish_sync` measures it.
        if !matches!(job.transfer, Transfer::GroupedWrite(_)) {
            self.get_direction(job.transfer).record_finish(entry, sample, now);
        }
        self.transfer_finished_at = now;
        for earlier in &mut self.running[..index] {
            earlier.overtaking_cost += get_cost(job.transfer);
        }
    }

    /// Returns whether a commit would interrupt transfers or a group, on a disk that seeks.
    pub fn is_busy_seeking(&self) -> bool {
        let has_transfers = self.backlog_bytes > 0 && self.slices.detector.is_known_to_seek();
        has_transfers || self.slices.has_group()
    }

    /// Returns whether other work would interrupt transfers, on a disk that may seek.
    pub fn has_seeking_transfers(&self) -> bool {
        self.backlog_bytes > 0 && self.slices.detector.may_seek()
    }

    pub fn is_ready_to_sync(&self, now: Instant) -> bool {
        self.slices.is_ready_to_sync(self.list_running_transfers().next().is_some(), now)
    }

    /// Records that the fsyncs of `group` have made `shard_count` shards durable.
    pub fn finish_sync(&mut self, group: &Group, shard_count: usize, now: Instant) {
        let (total_bytes, latency) =
            (group.written_bytes + group.read_bytes, now - group.opened_at);
        self.slices.pacer.record_sync(total_bytes, latency, now);
        self.transfer_finished_at = now;
        let bytes = group.written_bytes.checked_div(shard_count as u64).unwrap_or(0);
        if bytes > 0 {
            let service_time = latency.mul_f64(bytes as f64 / total_bytes as f64);
            for _ in 0..shard_count {
                self.writes.rate.record_sample(Sample { bytes, service_time, latency }, now);
            }
        }
    }

    pub fn has_running_write(&self) -> bool {
        self.running.iter().any(|job| job.transfer.is_write())
    }

    pub fn count_running_jobs(&self) -> usize {
        self.running.len()
    }

    pub fn get_load(&self, now: Instant) -> DiskLoad {
        let stalled_since = self.running.get(1).map(|job| job.started_at.max(self.responded_at));
        let mut read_rate = self.reads.rate.get_rate(now);
        if let Some(rate) = read_rate.as_mut().filter(|_| self.slices.detector.is_known_to_seek()) {
            rate.bytes_per_second = rate.bytes_per_second.min(MAX_HARD_DISK_BYTES_PER_SECOND);
        }
        DiskLoad {
            write_rate: self.writes.rate.get_rate(now),
            read_rate,
            backlog_bytes: self.backlog_bytes,
            client_idle_time: self.client_active_at.map(|time| now - time),
            stall_age: now - stalled_since.unwrap_or(now),
        }
    }
}
