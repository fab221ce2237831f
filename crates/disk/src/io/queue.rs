//! The scheduling policy of one disk, as a state machine without I/O.
//!
//! Metadata jobs have their own threads. The other lanes share the disk by weight, and only a
//! small window of their jobs runs at once, so that the device's queue stays short. A job that
//! later jobs have overtaken is a straggler: it keeps its thread but leaves the window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::rate::{RateEstimator, Sample};
use super::{IoClass, Request, Transfer};
use crate::DiskLoad;

const MAX_RUNNING_METADATA_JOBS: usize = 16;
/// Includes stragglers.
const MAX_RUNNING_DATA_JOBS: usize = 48;
/// The window is full when it has both this many jobs and this many bytes.
const WINDOW_JOB_COUNT: usize = 4;
const WINDOW_BYTES: u64 = 4 << 20;
/// What a job costs at least, as an allowance for seeks and system calls.
const MIN_JOB_COST_BYTES: u64 = 128 << 10;
const MAX_QUEUED_JOBS_PER_LANE: usize = 8192;

const METADATA_LANE: usize = 0;
/// Shares of a saturated disk, by lane: metadata (unused), client writes, client reads, repair and
/// scrub. Against client writes alone, repair gets 12% and scrub 3%.
const LANE_WEIGHTS: [u64; 5] = [1, 28, 28, 4, 1];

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

struct RunningJob {
    id: JobId,
    transfer: Transfer,
    started_at: Instant,
    /// The cost of the jobs that started later and finished earlier.
    overtaking_cost: u64,
}

pub struct Queue<J> {
    lanes: [Lane<J>; LANE_WEIGHTS.len()],
    /// In the order of starting.
    running: Vec<RunningJob>,
    virtual_time: u64,
    next_sequence: u64,
    backlog_bytes: u64,
    job_finished_at: Instant,
    transfer_finished_at: Instant,
    client_active_at: Option<Instant>,
    pub client_read_at: Option<Instant>,
    /// Whether only metadata jobs may start.
    pub is_paused: bool,
    /// Of the grouped writes that wait for their fsync, oldest first.
    unsynced_samples: VecDeque<Sample>,
    write_rate: RateEstimator,
    read_rate: RateEstimator,
}

fn get_cost(transfer: Transfer) -> u64 {
    transfer.get_size().max(MIN_JOB_COST_BYTES)
}

impl<J> Queue<J> {
    pub fn new(now: Instant) -> Self {
        Self {
            lanes: std::array::from_fn(|_| Lane { jobs: BTreeMap::new(), virtual_time: 0 }),
            running: Vec::new(),
            virtual_time: 0,
            next_sequence: 0,
            backlog_bytes: 0,
            job_finished_at: now,
            transfer_finished_at: now,
            client_active_at: None,
            client_read_at: None,
            is_paused: false,
            unsynced_samples: VecDeque::new(),
            write_rate: RateEstimator::default(),
            read_rate: RateEstimator::default(),
        }
    }

    /// Queues `job`, or returns it if its lane is full.
    pub fn push_job(&mut self, request: Request, job: J, now: Instant) -> Result<JobId, J> {
        if request.class == IoClass::Client {
            self.client_active_at = Some(now);
            if let Transfer::Read(_) = request.transfer {
                self.client_read_at = Some(now);
            }
        }
        let index = match (request.class, request.transfer) {
            (IoClass::Metadata, _) => METADATA_LANE,
            (IoClass::Client, Transfer::Write(_) | Transfer::GroupedWrite(_)) => 1,
            (IoClass::Client, _) => 2,
            (IoClass::Repair, _) => 3,
            (IoClass::Scrub, _) => 4,
        };
        let lane = &mut self.lanes[index];
        if lane.jobs.len() >= MAX_QUEUED_JOBS_PER_LANE {
            return Err(job);
        }
        // An idle lane earns no credit.
        lane.virtual_time = lane.virtual_time.max(self.virtual_time);
        let id = JobId { lane: index, since: request.since, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.backlog_bytes += request.transfer.get_size();
        lane.jobs.insert(id, (request.transfer, job));
        Ok(id)
    }

    /// Removes a job unless it has started.
    pub fn cancel_job(&mut self, id: JobId) -> Option<J> {
        let (transfer, job) = self.lanes[id.lane].jobs.remove(&id)?;
        self.backlog_bytes -= transfer.get_size();
        Some(job)
    }

    /// Returns the next job to run, if one may start now.
    pub fn start_job(&mut self, now: Instant) -> Option<(JobId, J)> {
        let index = self.select_lane(now)?;
        let lane = &mut self.lanes[index];
        let (id, (transfer, job)) = lane.jobs.pop_first()?;
        if index != METADATA_LANE {
            self.virtual_time = lane.virtual_time;
            lane.virtual_time += get_cost(transfer) / LANE_WEIGHTS[index];
        }
        self.running.push(RunningJob { id, transfer, started_at: now, overtaking_cost: 0 });
        Some((id, job))
    }

    /// Returns 2 if no transfer has finished in the time that a whole window takes, and otherwise
    /// one. If every job in the window straggles, only a job beyond the window can overtake them.
    fn get_window_factor(&self, now: Instant) -> usize {
        let rate = self.write_rate.get_rate(now).map_or(0, |rate| rate.bytes_per_second);
        let idle_bytes = (now - self.transfer_finished_at).as_secs_f64() * rate as f64;
        if idle_bytes > WINDOW_BYTES as f64 { 2 } else { 1 }
    }

    fn select_lane(&self, now: Instant) -> Option<usize> {
        let data_jobs = self.running.iter().filter(|job| job.id.lane != METADATA_LANE);
        let data_job_count = data_jobs.clone().count();
        if !self.lanes[METADATA_LANE].jobs.is_empty()
            && self.running.len() - data_job_count < MAX_RUNNING_METADATA_JOBS
        {
            return Some(METADATA_LANE);
        }
        let window = data_jobs.filter(|job| job.overtaking_cost < 2 * get_cost(job.transfer));
        let factor = self.get_window_factor(now);
        let is_window_full = window.clone().count() >= factor * WINDOW_JOB_COUNT
            && window.map(|job| get_cost(job.transfer)).sum::<u64>()
                >= factor as u64 * WINDOW_BYTES;
        if self.is_paused || is_window_full || data_job_count >= MAX_RUNNING_DATA_JOBS {
            return None;
        }
        (METADATA_LANE + 1..self.lanes.len())
            .filter(|&index| !self.lanes[index].jobs.is_empty())
            .min_by_key(|&index| self.lanes[index].virtual_time)
    }

    /// Records the end of a running job. A failed transfer says nothing about the service rate.
    pub fn finish_job(&mut self, id: JobId, succeeded: bool, now: Instant) {
        let index = self.running.iter().position(|job| job.id == id).expect("the job is running");
        let job = self.running.remove(index);
        self.backlog_bytes -= job.transfer.get_size();
        self.job_finished_at = now;
        let service_time = now - job.started_at.max(self.transfer_finished_at);
        let sample =
            Sample { bytes: job.transfer.get_size(), service_time, latency: now - job.started_at };
        match job.transfer {
            Transfer::Read(_) if succeeded => self.read_rate.record_sample(sample, now),
            Transfer::Write(_) if succeeded => self.write_rate.record_sample(sample, now),
            Transfer::GroupedWrite(_) if succeeded => self.unsynced_samples.push_back(sample),
            _ => return,
        }
        self.transfer_finished_at = now;
        for earlier in &mut self.running[..index] {
            earlier.overtaking_cost += get_cost(job.transfer);
        }
    }

    /// Shares the time of a group's fsyncs among its `write_count` writes, which may have reached
    /// only the device's cache before. Returns the time of the writes alone.
    pub fn finish_sync(
        &mut self,
        write_count: usize,
        succeeded: bool,
        started_at: Instant,
        now: Instant,
    ) -> Duration {
        let write_count = write_count.min(self.unsynced_samples.len());
        let samples: Vec<_> = self.unsynced_samples.drain(..write_count).collect();
        let write_time = samples.iter().map(|sample| sample.service_time).sum();
        if !succeeded {
            return write_time;
        }
        let total_bytes: u64 = samples.iter().map(|sample| sample.bytes).sum();
        let sync_time = now - started_at.max(self.transfer_finished_at);
        for mut sample in samples {
            sample.service_time += sync_time.mul_f64(sample.bytes as f64 / total_bytes as f64);
            sample.latency += now - started_at;
            self.write_rate.record_sample(sample, now);
        }
        self.transfer_finished_at = now;
        write_time
    }

    pub fn has_running_jobs(&self) -> bool {
        !self.running.is_empty()
    }

    pub fn get_load(&self, now: Instant) -> DiskLoad {
        let stalled_since = self.running.get(1).map(|job| job.started_at.max(self.job_finished_at));
        DiskLoad {
            write_rate: self.write_rate.get_rate(now),
            read_rate: self.read_rate.get_rate(now),
            backlog_bytes: self.backlog_bytes,
            client_idle_time: self.client_active_at.map(|time| now - time),
            stall_age: now - stalled_since.unwrap_or(now),
        }
    }
}
