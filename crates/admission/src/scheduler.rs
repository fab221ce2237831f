//! The permits of one node as a synchronous state machine. The caller supplies the time.
//!
//! A request is *ready* once its set has granted it. Of the ready requests, those that are about to
//! miss a [deadline](crate::deadlines) go first. The others are queued fairly: each counts as having
//! arrived later by the time for which its [sender](senders) has recently held permits.

mod eviction;
mod senders;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use barrow_types::{PartNumber, SetId, UploadId};
use lru::LruCache;
use tokio::time::Instant;

use self::senders::{Sender, Senders};
use self::shares::{Demand, PermitCounts};
use crate::counter::Counter;
use crate::deadlines::{DeadlinePlanner, PLAN_INTERVAL, Plan, Waiter};
use crate::{AdmissionStatus, BodySpeed, Limits, Refusal, Request};

/// Such a body arrives within 1 s at the default minimum rate.
const MAX_SMALL_BODY_SIZE: u64 = 128 << 10;
/// Fair queueing adds this to the permit time of a sender whose next body is not small.
const LARGE_BODY_PERMIT_TIME: Duration = Duration::from_secs(5);
/// It subtracts the request's wait, divided by this.
const WAIT_TIME_DIVISOR: u32 = 10;
/// Sets have shares for this long after requests for two of them. A slow set would otherwise take each
/// permit in the gap between a fast set's reply and that client's next request.
const SET_SHARE_RETENTION: Duration = Duration::from_secs(10);
const MAX_REFUSED_PARTS: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// Identifies a request until it is refused or removed. An earlier request has a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

pub(crate) type Decision = (Ticket, Result<(), Refusal>);

pub(crate) struct Entry {
    pub request: Request,
    pub waiter: Waiter,
    /// Once the request has a permit, when its sender was last charged for it.
    charged_at: Instant,
}

/// The lowest rank gets the next permit.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Planned {
        position: usize,
    },
    /// A refusal is imminent, and would cost retry tokens or the upload.
    NearDeadline {
        can_be_retried: bool,
        deadline: Instant,
    },
    Fair {
        start_time: Instant,
    },
}

pub(crate) struct Scheduler {
    limits: Limits,
    status: AdmissionStatus,
    waiting: BTreeMap<Ticket, Entry>,
    /// The waiting requests that their sets have granted.
    ready: BTreeSet<Ticket>,
    granted: BTreeMap<Ticket, Entry>,
    planner: DeadlinePlanner,
    /// The position of each urgent request in the latest plan.
    urgent: BTreeMap<Ticket, usize>,
    planned_at: Instant,
    senders: Senders,
    latest_set: Option<SetId>,
    sets_shared_until: Instant,
    /// Recognizes the retries of clients that do not declare their attempt number.
    refusal_counts: LruCache<(UploadId, PartNumber), u32>,
    is_isolated: bool,
    next_ticket: u64,
    decisions: Vec<Decision>,
}

impl Scheduler {
    pub(crate) fn new(limits: Limits, now: Instant) -> Self {
        let Limits { permits, queue_limit, .. } = limits;
        Self {
            limits,
            status: AdmissionStatus { permits, queue_limit, ..AdmissionStatus::default() },
            waiting: BTreeMap::new(),
            ready: BTreeSet::new(),
            granted: BTreeMap::new(),
            planner: DeadlinePlanner::new(now),
            urgent: BTreeMap::new(),
            planned_at: now,
            senders: Senders::default(),
            latest_set: None,
            sets_shared_until: now,
            refusal_counts: LruCache::sparse(MAX_REFUSED_PARTS),
            is_isolated: false,
            next_ticket: 0,
            decisions: Vec::new(),
        }
    }

    pub(crate) fn get_queue_timeout(&self) -> Duration {
        self.limits.queue_timeout
    }

    pub(crate) fn get_status(&self) -> AdmissionStatus {
        let (permits_in_use, queue_depth) = (self.granted.len(), self.waiting.len());
        AdmissionStatus { permits_in_use, queue_depth, ..self.status }
    }

    /// Returns the grants and refusals since the last call.
    pub(crate) fn drain_decisions(&mut self) -> impl Iterator<Item = Decision> {
        self.decisions.drain(..)
    }

    /// Gives `request` its ticket and deadline, for [`Self::add_waiter`].
    pub(crate) fn create_entry(&mut self, request: Request, now: Instant) -> (Ticket, Entry) {
        let timeout = request.timeout.unwrap_or(Duration::MAX).min(self.limits.queue_timeout);
        let refusal_count = request.part.and_then(|part| self.refusal_counts.pop(&part));
        // A placeholder for a retry continues the refused attempt, and is not the next one.
        let refusal_count = refusal_count.filter(|_| !request.has_waited);
        let waiter = Waiter {
            upload: request.get_upload(),
            size: request.size,
            retry_count: refusal_count.unwrap_or(0).max(request.attempt.saturating_sub(1)),
            can_be_resent: request.part.is_some() || !request.origin.may_be_stream,
            is_placeholder: false,
            deadline: now + timeout,
            timeout: if request.has_waited { self.limits.queue_timeout } else { timeout },
        };
        self.next_ticket += 1;
        (Ticket(self.next_ticket), Entry { request, waiter, charged_at: now })
    }

    /// Queues a request. The caller must call [`Self::expire_request`] at its deadline.
    pub(crate) fn add_waiter(
        &mut self,
        ticket: Ticket,
        entry: Entry,
        is_ready: bool,
        now: Instant,
    ) {
        let set = entry.request.set;
        if self.latest_set.replace(set).is_some_and(|previous| previous != set) {
            self.sets_shared_until = now + SET_SHARE_RETENTION;
        }
        self.waiting.insert(ticket, entry);
        if is_ready {
            self.record_set_grant(ticket, now);
        } else if self.is_isolated {
            self.grant_permits(now);
        }
        if self.waiting.len() > self.limits.queue_limit {
            self.refuse_request(self.select_victim(), Refusal::QueueFull, now);
        }
        self.status.queue_depth_peak = self.status.queue_depth_peak.max(self.waiting.len());
    }

    /// Makes `ticket` ready, if it still waits.
    pub(crate) fn record_set_grant(&mut self, ticket: Ticket, now: Instant) {
        if !self.waiting.contains_key(&ticket) {
            return;
        }
        self.planner.advance_time(now, !self.ready.is_empty());
        self.ready.insert(ticket);
        self.grant_permits(now);
    }

    /// Ends the wait of `ticket`, if it still waits.
    pub(crate) fn expire_request(&mut self, ticket: Ticket, now: Instant) {
        self.refuse_request(ticket, Refusal::Timeout, now);
    }

    /// Withdraws a waiting request, or releases the permit of a granted one and returns its entry.
    pub(crate) fn remove_request(&mut self, ticket: Ticket, now: Instant) -> Option<Entry> {
        self.take_waiter(ticket, now);
        let entry = self.granted.remove(&ticket)?;
        let (sender, progress) =
            (Sender::from_request(&entry.request), &entry.request.origin.progress);
        self.senders.charge_sender(sender, now - entry.charged_at, progress.get_speed(), now);
        if progress.is_evicted() && progress.get_speed() != BodySpeed::Fast {
            self.record_failed_attempt(&entry);
        }
        self.grant_permits(now);
        Some(entry)
    }

    pub(crate) fn record_failed_set(&mut self, ticket: Ticket, set: SetId) {
        let request = &mut self.granted.get_mut(&ticket).expect("the ticket has a permit").request;
        if set != request.set {
            request.origin.source_set = Some(set);
        }
    }

    pub(crate) fn set_isolated(&mut self, is_isolated: bool, now: Instant) {
        self.is_isolated = is_isolated;
        self.grant_permits(now);
    }

    /// Gives the free permits to the first ready requests that are within their shares.
    pub(crate) fn grant_permits(&mut self, now: Instant) {
        if self.is_isolated {
            let first_attempts = self.waiting.iter().filter(|(_, it)| it.waiter.retry_count == 0);
            for ticket in Vec::from_iter(first_attempts.map(|(&ticket, _)| ticket)) {
                self.refuse_request(ticket, Refusal::Isolated, now);
            }
            return;
        }
        if now >= self.planned_at + PLAN_INTERVAL {
            self.charge_holders(now);
            self.plan_urgent_requests(now);
        }
        if self.ready.is_empty() || self.granted.len() == self.limits.permits {
            return;
        }
        let mut counts = self.count_permits(now);
        for ticket in self.order_ready_requests(now) {
            let demand = self.describe_waiter(&self.waiting[&ticket], now);
            if counts.has_available_permit(demand) {
                self.grant_permit(ticket, now);
                counts.add_holder(self.describe_holder(&self.granted[&ticket], now), 1);
            }
            if self.granted.len() == self.limits.permits {
                return;
            }
        }
    }

    /// Returns whether `ticket` still waits, and the latest body of its sender was slow.
    pub(crate) fn is_slow_waiter(&self, ticket: Ticket, now: Instant) -> bool {
        let entry = self.waiting.get(&ticket);
        entry.is_some_and(|entry| self.describe_waiter(entry, now).speed >= BodySpeed::Slow)
    }

    /// Returns the number of requests that wait only because the node has no permit left.
    pub(crate) fn count_permit_waiters(&self, now: Instant) -> usize {
        if self.granted.len() < self.limits.permits {
            return 0;
        }
        let counts = self.count_permits(now);
        let demands = self.ready.iter().map(|it| self.describe_waiter(&self.waiting[it], now));
        demands.filter(|&demand| counts.is_within_bottleneck_shares(demand)).count()
    }

    fn charge_holders(&mut self, now: Instant) {
        for holder in self.granted.values_mut() {
            let duration = now - std::mem::replace(&mut holder.charged_at, now);
            let speed = holder.request.origin.progress.get_speed();
            self.senders.charge_sender(Sender::from_request(&holder.request), duration, speed, now);
        }
    }

    /// Fair queueing spreads the permits over all uploads. If those cannot all be kept alive, it would
    /// let all of them fail, so the plan then decides instead.
    fn plan_urgent_requests(&mut self, now: Instant) {
        let entries = self.ready.iter().map(|&ticket| (ticket, &self.waiting[&ticket]));
        let entries = entries.filter(|(_, entry)| !self.is_below_minimum_rate(entry, now));
        let mut waiters = Vec::from_iter(entries.map(|(ticket, entry)| (ticket, entry.waiter)));
        waiters.sort_by_key(|(_, waiter)| waiter.get_creation_order());
        self.planner.advance_time(now, !self.ready.is_empty());
        let Plan { urgent, is_overloaded } =
            self.planner.create_plan(&waiters, self.planner.get_seconds_per_byte(), now);
        self.urgent = urgent.into_iter().zip(0..).filter(|_| is_overloaded).collect();
        self.planned_at = now;
    }

    fn is_below_minimum_rate(&self, entry: &Entry, now: Instant) -> bool {
        self.senders.get_speed(Sender::from_request(&entry.request), now) == BodySpeed::BelowMinimum
    }

    fn order_ready_requests(&self, now: Instant) -> Vec<Ticket> {
        let mut tickets = Vec::from_iter(self.ready.iter().copied());
        tickets.sort_by_cached_key(|ticket| self.compute_rank(*ticket, now));
        tickets
    }

    fn compute_rank(&self, ticket: Ticket, now: Instant) -> Rank {
        let entry @ Entry { request, waiter, .. } = &self.waiting[&ticket];
        if let Some(&position) = self.urgent.get(&ticket) {
            return Rank::Planned { position };
        }
        if (waiter.retry_count > 0 || !waiter.can_be_resent)
            && waiter.is_deadline_near(now)
            && !self.is_below_minimum_rate(entry, now)
        {
            return Rank::NearDeadline {
                can_be_retried: waiter.can_be_retried(),
                deadline: waiter.deadline,
            };
        }
        let mut permit_time = self.senders.get_permit_time(Sender::from_request(request), now);
        if request.size > MAX_SMALL_BODY_SIZE {
            permit_time += LARGE_BODY_PERMIT_TIME;
        }
        Rank::Fair {
            start_time: now + permit_time - waiter.estimate_total_wait(now) / WAIT_TIME_DIVISOR,
        }
    }

    fn count_permits(&self, now: Instant) -> PermitCounts {
        let holders = self.granted.values().map(|holder| self.describe_holder(holder, now));
        PermitCounts::new(self.limits.permits, holders)
    }

    fn describe_waiter(&self, entry: &Entry, now: Instant) -> Demand {
        let Entry { request, waiter, .. } = entry;
        let sender = Sender::from_request(request);
        let speed = match (sender, self.senders.get_speed(sender, now)) {
            // Programs of different speeds can share the id of a client.
            (Sender::Client(_), BodySpeed::BelowMinimum) => BodySpeed::Slow,
            (_, speed) => speed,
        };
        // A stream is as slow as the program that produces it, whatever its client has sent before.
        let is_proven = self.senders.has_proved_fast(sender, now) && waiter.can_be_resent;
        Demand {
            sender,
            shared_set: (now < self.sets_shared_until).then_some(request.set),
            speed,
            may_be_slow: !is_proven && request.size > MAX_SMALL_BODY_SIZE,
            can_be_retried: waiter.can_be_retried(),
            is_about_to_fail: !waiter.can_be_retried()
                && waiter.is_deadline_near(now)
                && !self.is_below_minimum_rate(entry, now),
        }
    }

    fn describe_holder(&self, holder: &Entry, now: Instant) -> Demand {
        let (demand, speed) =
            (self.describe_waiter(holder, now), holder.request.origin.progress.get_speed());
        let may_be_slow =
            speed >= BodySpeed::Slow || speed != BodySpeed::Fast && demand.may_be_slow;
        Demand { speed, may_be_slow, ..demand }
    }

    fn grant_permit(&mut self, ticket: Ticket, now: Instant) {
        let entry = self.take_waiter(ticket, now).expect("the ticket waits");
        self.planner.record_grant(&entry.waiter, !self.ready.is_empty());
        self.granted.insert(ticket, Entry { charged_at: now, ..entry });
        self.status.permits_in_use_peak = self.status.permits_in_use_peak.max(self.granted.len());
        self.status.granted_count += 1;
        self.decisions.push((ticket, Ok(())));
    }

    /// Selects the request that leaves an overfull queue. It is of the set with most requests, a first
    /// attempt if there is any, and then belongs to the newest upload.
    fn select_victim(&self) -> Ticket {
        let mut depths = Counter::default();
        self.waiting.values().for_each(|entry| depths.add_count(entry.request.set, 1));
        let victim = self.waiting.iter().max_by_key(|(_, Entry { request, waiter, .. })| {
            (depths.get_count(request.set), waiter.retry_count == 0, waiter.get_creation_order())
        });
        *victim.expect("an overfull queue has a waiter").0
    }

    fn refuse_request(&mut self, ticket: Ticket, refusal: Refusal, now: Instant) {
        let Some(entry) = self.take_waiter(ticket, now) else { return };
        self.record_failed_attempt(&entry);
        self.status.refused_count += 1;
        self.decisions.push((ticket, Err(refusal)));
    }

    fn record_failed_attempt(&mut self, Entry { request, waiter, .. }: &Entry) {
        if let Some(part) = request.part {
            self.refusal_counts.put(part, waiter.retry_count.saturating_add(1));
        }
    }

    fn take_waiter(&mut self, ticket: Ticket, now: Instant) -> Option<Entry> {
        self.planner.advance_time(now, !self.ready.is_empty());
        self.ready.remove(&ticket);
        self.waiting.remove(&ticket)
    }
}
