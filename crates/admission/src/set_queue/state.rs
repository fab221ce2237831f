//! The decisions of a set's queue as a synchronous state machine. The caller supplies the time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use barrow_types::UploadId;
use tokio::time::Instant;

use super::client_timeouts::ClientTimeouts;
use super::{DelayPredictor, TARGET_DELAY};
use crate::deadlines::{DeadlinePlanner, PLAN_INTERVAL, Waiter};

/// A body whose deadline is near starts at up to this write delay, as do those ahead of it. With a queue
/// timeout, that is below the 60 s for which stock clients wait.
const NEAR_DEADLINE_DELAY: Duration = Duration::from_millis(7500);
/// A larger body starts only at the target delay. The disks count a part of each such body for as long as
/// they write it, so enough of them would hold the delay at their limit for minutes. The delay beyond
/// the target stays available for the deadlines of smaller bodies.
const MAX_HURRIED_BODY_SIZE: u64 = 1 << 30;
/// The disks refuse a granted body if its delay is this much longer than the queue allows. The queue's
/// estimate is too short if the disks have idled for late bodies, or if there is a second queue.
const CONFIRMATION_MARGIN: Duration = Duration::from_secs(1);
/// With small parts, the target is the time for this many. The disks serve their queues in order, so
/// more would spread the set's rate over so many uploads that few of them finish.
const MAX_STARTED_BODY_COUNT: u64 = 128;
const MIN_TARGET_DELAY: Duration = Duration::from_secs(1);
/// The oldest uploads that have this many parts waiting or at the disks share the set equally, as all do
/// at an ordinary peak. Newer ones get what those leave, and what their deadlines require. The number
/// falls by one for every two parts beyond it, because uploads that share the set all finish late.
const EQUAL_SHARE_PART_COUNT: u64 = 256;
/// Without a grant or a report for this long, one body goes to measure the delay again.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Uploads differ in their delay only if they wait for different slow disks, so few are tried.
const MAX_SKIPPED_BODY_COUNT: usize = 32;
/// The weight of the newest body in the moving average of sizes is one in this many.
const SIZE_SAMPLE_COUNT: u64 = 32;
/// So large that the disks' present delays do not distort the time that is predicted for it.
const RATE_SAMPLE_BYTES: u64 = 1 << 40;

pub(super) type TicketId = u64;

/// Returns the write delay up to which a set admits bodies. `predict_time` gets a number of typical bodies.
pub fn compute_target_delay(predict_time: impl FnOnce(u64) -> Duration) -> Duration {
    predict_time(MAX_STARTED_BODY_COUNT).clamp(MIN_TARGET_DELAY, TARGET_DELAY)
}

pub(super) struct QueueState {
    waiting: BTreeMap<TicketId, Waiter>,
    /// The latest plan, followed by later arrivals. It may have tickets that no longer wait.
    order: VecDeque<TicketId>,
    /// The start of the latest plan, up to its last urgent body whose deadline is near.
    hurried: BTreeSet<TicketId>,
    /// The bodies in that start which are too large to hurry. They must not hide those behind them.
    unhurried_count: usize,
    planned_at: Instant,
    planner: DeadlinePlanner,
    /// The size and the grant time of the bodies that no report includes yet.
    granted: BTreeMap<TicketId, (u64, Instant)>,
    predict_delay: DelayPredictor,
    reported_at: Instant,
    /// When the latest report or grant will be [`PROBE_INTERVAL`] old.
    probe_due_at: Instant,
    mean_body_bytes: u64,
    pub client_timeouts: ClientTimeouts,
}

impl QueueState {
    pub fn new(predict_delay: DelayPredictor, now: Instant) -> Self {
        Self {
            waiting: BTreeMap::new(),
            order: VecDeque::new(),
            hurried: BTreeSet::new(),
            unhurried_count: 0,
            planned_at: now,
            planner: DeadlinePlanner::new(now),
            granted: BTreeMap::new(),
            predict_delay,
            reported_at: now,
            probe_due_at: now,
            mean_body_bytes: 0,
            client_timeouts: ClientTimeouts::new(),
        }
    }

    /// If the queue has been idle, starts again from `last_known_delay`. That may be outdated, so a
    /// probe stays due.
    pub fn restart_if_idle(&mut self, last_known_delay: DelayPredictor, now: Instant) {
        if self.waiting.is_empty() && now >= self.probe_due_at {
            (self.predict_delay, self.reported_at) = (last_known_delay, now);
        }
    }

    pub fn add_waiter(&mut self, ticket: TicketId, waiter: Waiter, now: Instant) {
        self.planner.advance_time(now, !self.waiting.is_empty());
        self.mean_body_bytes = match self.mean_body_bytes {
            0 => waiter.get_cost_bytes(),
            mean => mean - mean / SIZE_SAMPLE_COUNT + waiter.get_cost_bytes() / SIZE_SAMPLE_COUNT,
        };
        self.waiting.insert(ticket, waiter);
        self.order.push_back(ticket);
    }

    pub fn remove_waiter(&mut self, ticket: TicketId, now: Instant) {
        self.planner.advance_time(now, !self.waiting.is_empty());
        self.waiting.remove(&ticket);
    }

    /// Ends the grant of `ticket`, if it has one, and adopts the `report` of its disks.
    ///
    /// Bodies that start together report in any order. So of those that were granted before the current
    /// report arrived, only one with a longer delay replaces it.
    pub fn finish_grant(&mut self, ticket: TicketId, report: Option<DelayPredictor>, now: Instant) {
        let grant = self.granted.remove(&ticket);
        let Some(report) = report else {
            return self.planner.record_unused_grant(grant.map_or(0, |(bytes, _)| bytes));
        };
        let is_concurrent = grant.is_some_and(|(_, granted_at)| granted_at < self.reported_at);
        if !is_concurrent || report(None, 0) >= self.estimate_delay(None, 0, now) {
            (self.predict_delay, self.reported_at) = (report, now);
        }
        self.probe_due_at = now + PROBE_INTERVAL;
    }

    /// Returns the bodies that may start now, each with the longest delay that its disks may confirm.
    pub fn grant_bodies(&mut self, now: Instant) -> Vec<(TicketId, Duration)> {
        self.planner.advance_time(now, !self.waiting.is_empty());
        if now >= self.planned_at + PLAN_INTERVAL {
            self.plan_order(now);
        }
        let target_delay = self.compute_target_delay();
        // A gateway that lacks permits, or has died, must not keep the set from the others.
        self.granted.retain(|_, &mut (_, granted_at)| now < granted_at + target_delay);
        let mut granted_bytes =
            self.granted.values().fold(0, |sum, &(size, _)| u64::saturating_add(sum, size));
        let (mut grants, mut index) = (Vec::new(), 0);
        while index < MAX_SKIPPED_BODY_COUNT + self.unhurried_count
            && let Some(&ticket) = self.order.get(index)
        {
            if let Some(&waiter) = self.waiting.get(&ticket) {
                let delay_limit =
                    if self.hurried.contains(&ticket) { NEAR_DEADLINE_DELAY } else { target_delay };
                if self.estimate_delay(waiter.upload, granted_bytes, now) <= delay_limit {
                    grants.push((ticket, delay_limit.max(TARGET_DELAY) + CONFIRMATION_MARGIN));
                    self.planner.record_grant(&waiter, self.waiting.len() > 1);
                } else if now >= self.probe_due_at {
                    grants.push((ticket, delay_limit));
                } else {
                    index += 1;
                    continue;
                }
                granted_bytes = granted_bytes.saturating_add(waiter.get_cost_bytes());
                self.record_grant(ticket, waiter, now);
            }
            self.order.remove(index);
        }
        grants
    }

    fn record_grant(&mut self, ticket: TicketId, waiter: Waiter, now: Instant) {
        self.waiting.remove(&ticket);
        self.granted.insert(ticket, (waiter.get_cost_bytes(), now));
        self.probe_due_at = now + PROBE_INTERVAL;
    }

    fn compute_target_delay(&self) -> Duration {
        compute_target_delay(|count| {
            self.predict_service_time(self.mean_body_bytes.saturating_mul(count))
        })
    }

    fn predict_service_time(&self, bytes: u64) -> Duration {
        (self.predict_delay)(None, bytes).saturating_sub((self.predict_delay)(None, 0))
    }

    /// The disks have worked since the report, and will also get `granted_bytes`.
    fn estimate_delay(
        &self,
        upload: Option<UploadId>,
        granted_bytes: u64,
        now: Instant,
    ) -> Duration {
        let worked_time = (self.predict_delay)(upload, 0).min(now - self.reported_at);
        (self.predict_delay)(upload, granted_bytes).saturating_sub(worked_time)
    }

    /// Orders the urgent bodies first, then PutObjects and the parts of the oldest uploads by their
    /// arrival, and then the other parts by the age of their upload.
    fn plan_order(&mut self, now: Instant) {
        let apply_timeout = |(&id, &waiter)| (id, self.client_timeouts.apply_timeout(waiter, now));
        let planned = BTreeMap::from_iter(self.waiting.iter().map(apply_timeout));
        let mut waiters = Vec::from_iter(planned.iter().map(|(&id, &waiter)| (id, waiter)));
        waiters.sort_by_key(|(_, waiter)| waiter.get_creation_order());
        // Each estimate can be too slow, which would give up uploads needlessly: that of the grants
        // after a stall, and that of the disks while different uploads wait for different slow ones.
        let seconds_per_byte = (self.predict_service_time(RATE_SAMPLE_BYTES).as_secs_f64()
            / RATE_SAMPLE_BYTES as f64)
            .min(self.planner.get_seconds_per_byte());
        self.order = self.planner.create_plan(&waiters, seconds_per_byte, now).urgent.into();
        let is_near = |ticket| planned[ticket].is_deadline_near(now);
        let hurried_count = self.order.iter().rposition(is_near).map_or(0, |index| index + 1);
        let is_small = |ticket: &&TicketId| planned[ticket].size <= MAX_HURRIED_BODY_SIZE;
        self.hurried = self.order.iter().take(hurried_count).filter(is_small).copied().collect();
        self.unhurried_count = hurried_count - self.hurried.len();
        let body_time = self.predict_service_time(self.mean_body_bytes);
        let started_count =
            (TARGET_DELAY.div_duration_f64(body_time) as u64).min(MAX_STARTED_BODY_COUNT);
        let max_sharing_count = (EQUAL_SHARE_PART_COUNT - started_count) as usize;
        let excess_count = waiters.len().saturating_sub(max_sharing_count);
        let last_sharing_order = waiters
            .get((max_sharing_count - 1).saturating_sub(excess_count / 2))
            .map_or(u64::MAX, |(_, waiter)| waiter.get_creation_order());
        waiters.sort_by_cached_key(|(_, waiter)| {
            let creation_order = waiter.upload.map_or(0, |_| waiter.get_creation_order());
            (creation_order.max(last_sharing_order), Reverse(waiter.estimate_total_wait(now)))
        });
        // The second occurrence of an urgent ticket has no effect.
        self.order.extend(waiters.into_iter().map(|(ticket, _)| ticket));
        self.planned_at = now;
    }
}
