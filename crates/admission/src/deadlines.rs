//! Finds the waiting bodies that must start now, so that their clients keep their uploads alive.
//!
//! A stock client has three attempts for a body, and each waits for one queue timeout. Their refusals
//! have different costs:
//!
//! | Refused attempt | Cost |
//! |---|---|
//! | First | The upload survives one fault less |
//! | Second | An SDK loses 5 of the 500 tokens of its retry quota for good |
//! | Third | The upload fails |
//!
//! A body thus has three deadlines. The planner serves bodies earliest deadline first, but only as far
//! as that is needed to meet the deadlines, the costliest first. The caller distributes the remaining
//! capacity. If even the last deadlines cannot all be met, the planner gives up the newest uploads.

use std::num::NonZeroUsize;
use std::time::Duration;

use barrow_types::UploadId;
use lru::LruCache;
use tokio::time::Instant;

/// The callers plan this often while bodies wait.
pub(crate) const PLAN_INTERVAL: Duration = Duration::from_millis(100);
/// After this many attempts of a part, a stock client aborts its upload.
pub const STOCK_ATTEMPT_COUNT: u32 = 3;
/// This many third attempts cost 200 tokens of a retry quota. 16 parts in flight borrow another 160.
const MAX_THIRD_ATTEMPT_COUNT: u32 = 40;
pub(crate) const MAX_TRACKED_UPLOADS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The weight of a grant in the measured rate falls by a factor of e in this time.
const RATE_DECAY_TIME: Duration = Duration::from_secs(20);
/// A plan still meets its deadlines if the bodies take this much longer than the measured rate says.
const SERVICE_TIME_MARGIN: f64 = 1.2;
/// What a body costs besides its bytes: each of its 8 data shards takes another block of 4 KiB.
const BODY_OVERHEAD_BYTES: u64 = 32 << 10;

/// What the order of a queue depends on.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    /// `None` for PutObject.
    pub upload: Option<UploadId>,
    pub size: u64,
    /// The client's earlier attempts of this request.
    pub retry_count: u32,
    /// False if the body may be a stream, which its client cannot send again.
    pub can_be_resent: bool,
    /// True if it only [reserves the turn of a retry](crate::Admission::reserve_retry), and has no body.
    pub is_placeholder: bool,
    /// When this attempt is refused.
    pub deadline: Instant,
    /// The time from the attempt's arrival to `deadline`.
    pub timeout: Duration,
}

impl Waiter {
    /// Returns a lower value for an older upload. A PutObject is newer than every upload.
    pub(crate) fn get_creation_order(&self) -> u64 {
        self.upload.map_or(u64::MAX, |upload| upload.nonce)
    }

    /// Returns whether a stock client would send the body again after a refusal or an eviction.
    pub(crate) fn can_be_retried(&self) -> bool {
        self.can_be_resent && self.retry_count < STOCK_ATTEMPT_COUNT - 1
    }

    pub(crate) fn is_deadline_near(&self, now: Instant) -> bool {
        self.deadline <= now + self.get_deadline_margin()
    }

    /// Returns how long this attempt has waited, up to its timeout.
    pub(crate) fn get_wait_time(&self, now: Instant) -> Duration {
        self.timeout.saturating_sub(self.deadline - now)
    }

    /// Returns how long the body has waited, if each earlier attempt did so until its timeout.
    pub(crate) fn estimate_total_wait(&self, now: Instant) -> Duration {
        let attempt_count = self.retry_count.min(STOCK_ATTEMPT_COUNT - 1) + 1;
        (self.timeout * attempt_count).saturating_sub(self.deadline - now)
    }

    pub(crate) fn get_cost_bytes(&self) -> u64 {
        self.size.saturating_add(BODY_OVERHEAD_BYTES)
    }

    /// Returns how long before a deadline the body should start.
    fn get_deadline_margin(&self) -> Duration {
        Duration::from_secs(1) + self.timeout / 10
    }

    /// Returns the time until the body is refused for the `attempt_count`th time, or else for the next.
    fn compute_remaining_time(&self, attempt_count: u32, now: Instant) -> Duration {
        let later_attempt_count = attempt_count.saturating_sub(self.retry_count.saturating_add(1));
        let later_attempt_count = if self.can_be_resent { later_attempt_count } else { 0 };
        (self.deadline - now) + self.timeout * later_attempt_count
    }
}

/// A body of an upload that the plan keeps alive.
struct PlannedBody<K> {
    key: K,
    waiter: Waiter,
    service_seconds: f64,
    /// The attempts that the plan lets the body use.
    attempt_count: u32,
}

impl<K> PlannedBody<K> {
    fn get_utilization(&self) -> f64 {
        self.compute_utilization(self.attempt_count)
    }

    /// Returns the share of the capacity that the client needs for this body and its successors, if
    /// each waits for `attempt_count` timeouts.
    fn compute_utilization(&self, attempt_count: u32) -> f64 {
        self.service_seconds / (self.waiter.timeout * attempt_count).as_secs_f64()
    }
}

pub(crate) struct Plan<K> {
    /// The keys of the bodies that must precede the others, in their order.
    pub urgent: Vec<K>,
    /// Whether the plan gives up some uploads.
    pub is_overloaded: bool,
}

pub(crate) struct DeadlinePlanner {
    /// Exponentially weighted sums of the granted bytes and of the time, while bodies were waiting.
    granted_bytes: f64,
    backlog_seconds: f64,
    updated_at: Instant,
    third_attempt_counts: LruCache<UploadId, u32>,
}

impl DeadlinePlanner {
    pub fn new(now: Instant) -> Self {
        Self {
            granted_bytes: 0.0,
            backlog_seconds: 0.0,
            updated_at: now,
            third_attempt_counts: LruCache::sparse(MAX_TRACKED_UPLOADS),
        }
    }

    /// `had_backlog` is whether bodies have waited since the previous call.
    pub fn advance_time(&mut self, now: Instant, had_backlog: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        if had_backlog {
            let weight = (-elapsed.div_duration_f64(RATE_DECAY_TIME)).exp();
            self.granted_bytes *= weight;
            self.backlog_seconds = self.backlog_seconds * weight + elapsed.as_secs_f64();
        }
    }

    /// Only a grant that leaves a backlog says something about the capacity.
    pub fn record_grant(&mut self, waiter: &Waiter, has_backlog: bool) {
        if has_backlog {
            self.granted_bytes += waiter.get_cost_bytes() as f64;
        }
        if let Some(upload) = waiter.upload
            && waiter.retry_count >= STOCK_ATTEMPT_COUNT - 1
        {
            *self.third_attempt_counts.get_or_insert_mut(upload, || 0) += 1;
        }
    }

    /// A grant whose body has not reached the disks says nothing about the capacity.
    pub fn record_unused_grant(&mut self, cost_bytes: u64) {
        self.granted_bytes = (self.granted_bytes - cost_bytes as f64).max(0.0);
    }

    fn get_max_attempt_count(&self, waiter: &Waiter) -> u32 {
        let third_attempt_count = waiter.upload.and_then(|id| self.third_attempt_counts.peek(&id));
        if !waiter.can_be_resent {
            1
        } else if third_attempt_count.is_some_and(|&count| count >= MAX_THIRD_ATTEMPT_COUNT) {
            STOCK_ATTEMPT_COUNT - 1
        } else {
            STOCK_ATTEMPT_COUNT
        }
    }

    /// Returns the time per byte of the recent grants, or zero before the first.
    pub fn get_seconds_per_byte(&self) -> f64 {
        if self.granted_bytes > 0.0 { self.backlog_seconds / self.granted_bytes } else { 0.0 }
    }

    /// `waiters` must be sorted by [`Waiter::get_creation_order`].
    pub fn create_plan<K: Copy>(
        &self,
        waiters: &[(K, Waiter)],
        seconds_per_byte: f64,
        now: Instant,
    ) -> Plan<K> {
        let mut others = Vec::from_iter(waiters.iter().map(|&(key, waiter)| PlannedBody {
            key,
            waiter,
            service_seconds: waiter.get_cost_bytes() as f64 * seconds_per_byte,
            attempt_count: self.get_max_attempt_count(&waiter),
        }));
        let mut guaranteed = take_guaranteed_bodies(&mut others);
        let feasible_count = count_feasible_bodies(&guaranteed, now);
        keep_whole_uploads(&mut guaranteed, feasible_count);
        let guaranteed_share = sum_utilizations(&guaranteed);
        fit_bodies(&mut others, 1.0 - guaranteed_share);
        let feasible_count = count_feasible_bodies(&others, now);
        keep_whole_uploads(&mut others, feasible_count);

        let is_overloaded = guaranteed.len() + others.len() < waiters.len();
        // Each group plans with the capacity that the other leaves, and the later one goes first.
        let other_share = sum_utilizations(&others);
        let mut groups = [
            find_urgent_bodies(guaranteed, 1.0 - other_share, now),
            find_urgent_bodies(others, 1.0 - guaranteed_share, now),
        ];
        groups.sort_by(|left, right| right.lateness.total_cmp(&left.lateness));
        Plan { urgent: groups.into_iter().flat_map(|group| group.keys).collect(), is_overloaded }
    }
}

fn sum_utilizations<K>(bodies: &[PlannedBody<K>]) -> f64 {
    bodies.iter().map(PlannedBody::get_utilization).sum()
}

struct UrgentBodies<K> {
    keys: Vec<K>,
    /// The most seconds by which one of them would miss its planned start.
    lateness: f64,
}

/// Returns the bodies that must start now, so that the share `capacity` of the set meets all deadlines.
fn find_urgent_bodies<K>(
    mut bodies: Vec<PlannedBody<K>>,
    capacity: f64,
    now: Instant,
) -> UrgentBodies<K> {
    let (mut keys, mut lateness) = (Vec::new(), f64::MIN);
    for min_attempt_count in (1..=STOCK_ATTEMPT_COUNT).rev() {
        let get_slack = |PlannedBody { waiter, attempt_count, .. }: &PlannedBody<K>| {
            let remaining_time =
                waiter.compute_remaining_time(min_attempt_count.max(*attempt_count), now);
            remaining_time.as_secs_f64() - waiter.get_deadline_margin().as_secs_f64()
        };
        bodies.sort_by(|left, right| get_slack(left).total_cmp(&get_slack(right)));
        let (mut seconds_ahead, mut urgent_count) = (0.0, 0);
        for (index, body) in bodies.iter().enumerate() {
            if seconds_ahead * SERVICE_TIME_MARGIN >= get_slack(body) {
                urgent_count = index + 1;
                lateness = f64::max(lateness, seconds_ahead - get_slack(body));
            }
            seconds_ahead += body.service_seconds / capacity;
        }
        keys.extend(bodies.drain(..urgent_count).map(|body| body.key));
    }
    UrgentBodies { keys, lateness }
}

/// Removes and returns the bodies with the longest timeout, if two attempts of theirs cover the backlog.
///
/// A client with a shorter timeout needs more than an equal share of the capacity to stay alive. These
/// bodies get their equal share first, so that their refusals depend only on the backlog.
fn take_guaranteed_bodies<K>(bodies: &mut Vec<PlannedBody<K>>) -> Vec<PlannedBody<K>> {
    let backlog_seconds: f64 = bodies.iter().map(|body| body.service_seconds).sum();
    let max_timeout = bodies.iter().map(|body| body.waiter.timeout).max().unwrap_or_default();
    let covers_backlog = |&count: &u32| backlog_seconds <= (max_timeout * count).as_secs_f64();
    let Some(attempt_count) = (1..STOCK_ATTEMPT_COUNT).find(covers_backlog) else {
        return Vec::new();
    };
    // Equal timeouts differ by the time that their requests took to reach the queue.
    let is_guaranteed = |body: &mut PlannedBody<K>| {
        body.waiter.timeout + body.waiter.get_deadline_margin() >= max_timeout
            && body.attempt_count >= attempt_count
    };
    bodies.extract_if(.., is_guaranteed).map(|body| PlannedBody { attempt_count, ..body }).collect()
}

/// Gives `bodies` as few attempts as the share `capacity` of the set allows, and removes the newest
/// uploads if it is too small for all.
fn fit_bodies<K>(bodies: &mut Vec<PlannedBody<K>>, capacity: f64) {
    let mut utilization = sum_utilizations(bodies);
    if bodies.iter().map(|body| body.compute_utilization(1)).sum::<f64>() <= capacity {
        bodies.iter_mut().for_each(|body| body.attempt_count = 1);
    } else if utilization <= capacity {
        // As many of the oldest uploads as possible need no third attempts.
        for body in bodies {
            let attempt_count = body.attempt_count.min(2);
            utilization += body.compute_utilization(attempt_count) - body.get_utilization();
            if utilization > capacity {
                break;
            }
            body.attempt_count = attempt_count;
        }
    } else {
        // Some uploads must fail. Third attempts would only let more of them start, and fail later.
        utilization = 0.0;
        let add_body = |body: &mut PlannedBody<K>| {
            body.attempt_count = body.attempt_count.min(2);
            utilization += body.get_utilization();
            utilization
        };
        let sums = bodies.iter_mut().map(add_body);
        let affordable_count = sums.take_while(|&utilization| utilization <= capacity).count();
        keep_whole_uploads(bodies, affordable_count);
    }
}

/// Truncates `bodies` to `count`. An upload fails with its first late part, so one that would be cut
/// loses all of its bodies.
fn keep_whole_uploads<K>(bodies: &mut Vec<PlannedBody<K>>, count: usize) {
    let cut_upload = bodies.get(count).and_then(|body| body.waiter.upload);
    bodies.truncate(count);
    bodies.retain(|body| cut_upload.is_none() || body.waiter.upload != cut_upload);
}

/// Returns how many of the first `bodies` can all start before their last deadlines.
fn count_feasible_bodies<K>(bodies: &[PlannedBody<K>], now: Instant) -> usize {
    let get_remaining_time =
        |body: &PlannedBody<K>| body.waiter.compute_remaining_time(STOCK_ATTEMPT_COUNT, now);
    let mut deadlines = Vec::from_iter(bodies.iter().map(get_remaining_time).zip(0..));
    deadlines.sort_unstable();
    let is_feasible = |&count: &usize| {
        let mut seconds_ahead = 0.0;
        deadlines.iter().filter(|&&(_, index)| index < count).all(|&(remaining_time, index)| {
            let starts_in_time = seconds_ahead <= remaining_time.as_secs_f64();
            seconds_ahead += bodies[index].service_seconds;
            starts_in_time
        })
    };
    Vec::from_iter(1..=bodies.len()).partition_point(is_feasible)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_waiter(now: Instant) -> Waiter {
        let timeout = Duration::from_secs(50);
        let deadline = now + timeout;
        Waiter {
            upload: None,
            size: 0,
            retry_count: 0,
            can_be_resent: true,
            is_placeholder: false,
            deadline,
            timeout,
        }
    }

    /// Returns the indexes of the urgent ones of `waiters`, which are empty bodies that take 1 s each.
    fn list_urgent_bodies(waiters: Vec<Waiter>, now: Instant) -> Vec<usize> {
        let waiters = Vec::from_iter(waiters.into_iter().enumerate());
        let seconds_per_byte = 1.0 / BODY_OVERHEAD_BYTES as f64;
        DeadlinePlanner::new(now).create_plan(&waiters, seconds_per_byte, now).urgent
    }

    #[test]
    fn bodies_are_urgent_once_they_would_miss_their_deadlines_at_a_slightly_lower_rate() {
        let now = Instant::now();
        for (count, expected_count) in [(37, 0), (38, 38)] {
            let urgent = list_urgent_bodies(vec![create_waiter(now); count], now);
            assert_eq!(urgent.len(), expected_count);
        }
    }

    #[test]
    fn stream_precedes_bodies_that_can_use_a_second_attempt() {
        let now = Instant::now();
        let mut waiters = vec![create_waiter(now); 60];
        (waiters[59].can_be_resent, waiters[59].deadline) = (false, now + Duration::from_secs(5));
        waiters[0].deadline = now + Duration::from_secs(4);
        assert_eq!(list_urgent_bodies(waiters, now)[0], 59);
    }

    #[test]
    fn grants_without_a_backlog_do_not_raise_the_rate() {
        let now = Instant::now();
        let (mut planner, waiter) = (DeadlinePlanner::new(now), create_waiter(now));
        planner.advance_time(now + Duration::from_secs(1), true);
        planner.record_grant(&waiter, true);
        planner.record_grant(&waiter, false);
        assert_eq!(planner.get_seconds_per_byte(), 1.0 / BODY_OVERHEAD_BYTES as f64);
    }
}
