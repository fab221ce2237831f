//! The admission policy as a synchronous state machine. The caller supplies the time.

mod eviction;
mod set_state;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::{SetId, UploadId};
use tokio::time::Instant;

use self::set_state::{MAX_URGENCY, Rank, SetState};
use self::shares::{Bottleneck, PermitCounts, Share};
use crate::refusals::RefusalHistory;
use crate::{AdmissionStatus, BodySpeed, Limits, Refusal, Request};

/// The caller calls [`Scheduler::grant_permits`] this often while requests wait.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Every request may start while its set's delay is below this.
const BASE_DELAY_LIMIT: Duration = Duration::from_secs(4);
/// Each of three attempts raises the limit by up to this. A higher rank has a higher limit, so it
/// also precedes the requests on other nodes. The queue timeout plus the highest limit is below
/// the 60 s for which stock clients wait.
const DELAY_LIMIT_STEP: Duration = Duration::from_millis(1500);
/// After this many retries of a part, a stock client aborts its upload.
const STOCK_RETRY_COUNT: u32 = 2;
/// How long a request that returns its permit gets no other.
const REQUEUE_BACKOFF: Duration = Duration::from_millis(500);
/// A sender counts as slow for this long after one of its bodies was, or until one is fast.
const SLOW_SENDER_RETENTION: Duration = Duration::from_mins(2);
/// Such a body ends within 16 s at the default minimum rate, so it never needs to be evicted.
const MAX_SMALL_BODY_SIZE: u64 = 2 << 20;

/// The delay depends on the upload, because that selects the slow disks that a quorum needs.
type DelayCache = BTreeMap<(SetId, Option<UploadId>), Duration>;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Upload(UploadId),
    Client(u64),
}

impl Sender {
    fn from_request(request: &Request) -> Self {
        request.get_upload().map_or(Self::Client(request.origin.client_id), Self::Upload)
    }
}

/// Identifies a request until it is refused or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub deadline: Instant,
    sequence: u64,
    pub retry_count: u32,
}

impl Ticket {
    /// Returns whether a stock client would send `request` again after an eviction.
    fn can_be_retried(&self, request: &Request) -> bool {
        self.retry_count < STOCK_RETRY_COUNT && request.can_be_resent()
    }
}

/// A grant has the longest delay of the set at which the request may start.
pub(crate) type Decision = (Ticket, Result<Duration, Refusal>);

struct Entry {
    request: Request,
    eligible_from: Instant,
}

pub(crate) struct Scheduler {
    limits: Limits,
    status: AdmissionStatus,
    waiting: BTreeMap<Ticket, Entry>,
    granted: BTreeMap<Ticket, Request>,
    sets: BTreeMap<SetId, SetState>,
    refusals: RefusalHistory,
    /// When each slow sender stops counting as slow.
    slow_senders: BTreeMap<Sender, Instant>,
    is_isolated: bool,
    next_sequence: u64,
    decisions: Vec<Decision>,
}

impl Scheduler {
    pub(crate) fn new(limits: Limits) -> Self {
        let Limits { permits, queue_limit, .. } = limits;
        Self {
            limits,
            status: AdmissionStatus { permits, queue_limit, ..AdmissionStatus::default() },
            waiting: BTreeMap::new(),
            granted: BTreeMap::new(),
            sets: BTreeMap::new(),
            refusals: RefusalHistory::default(),
            slow_senders: BTreeMap::new(),
            is_isolated: false,
            next_sequence: 0,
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

    /// Adds a request. The caller must call [`Self::expire_request`] at the ticket's deadline.
    pub(crate) fn submit_request(&mut self, request: Request, now: Instant) -> Ticket {
        let timeout = request.timeout.unwrap_or(Duration::MAX).min(self.limits.queue_timeout);
        let refusal_count = request.part.map_or(0, |part| self.refusals.take_count(part));
        let retry_count = refusal_count.max(request.attempt.saturating_sub(1));
        self.next_sequence += 1;
        let ticket = Ticket { deadline: now + timeout, sequence: self.next_sequence, retry_count };
        self.add_waiter(ticket, Entry { request, eligible_from: now }, now);
        ticket
    }

    /// Releases the permit of `ticket`, and lets it wait again with its rank and deadline.
    pub(crate) fn requeue_request(&mut self, ticket: Ticket, now: Instant) {
        let request = self.release_permit(ticket, now).expect("the ticket has a permit");
        self.add_waiter(ticket, Entry { request, eligible_from: now + REQUEUE_BACKOFF }, now);
    }

    /// Ends the wait of `ticket`, if it still waits.
    pub(crate) fn expire_request(&mut self, ticket: Ticket, now: Instant) {
        self.refuse_request(ticket, Refusal::Timeout, now);
    }

    /// Withdraws a waiting request, or releases the permit of a granted one.
    pub(crate) fn remove_request(&mut self, ticket: Ticket, now: Instant) {
        self.take_waiter(ticket, now);
        if self.release_permit(ticket, now).is_some() {
            self.grant_permits(now);
        }
    }

    /// Records that the delay of its set now includes the body of `ticket`, which has a permit.
    pub(crate) fn record_announcement(&mut self, ticket: Ticket, now: Instant) {
        self.get_set(self.granted[&ticket].set, now).unannounced_bodies.remove(&ticket);
    }

    pub(crate) fn record_failed_set(&mut self, ticket: Ticket, set: SetId) {
        let request = self.granted.get_mut(&ticket).expect("the ticket has a permit");
        if set != request.set {
            request.origin.source_set = Some(set);
        }
    }

    pub(crate) fn set_isolated(&mut self, is_isolated: bool, now: Instant) {
        self.is_isolated = is_isolated;
        self.grant_permits(now);
    }

    /// Gives the free permits to the first requests that their sets have room for.
    pub(crate) fn grant_permits(&mut self, now: Instant) {
        if self.is_isolated {
            let first_attempts = self.waiting.keys().filter(|ticket| ticket.retry_count == 0);
            for ticket in Vec::from_iter(first_attempts.copied()) {
                self.refuse_request(ticket, Refusal::Isolated, now);
            }
            return;
        }
        self.update_slow_senders(now);
        self.sets.retain(|_, set| set.is_active(now));
        self.sets.values_mut().for_each(|set| set.advance_time(now, self.limits));
        if self.granted.len() == self.limits.permits {
            return;
        }
        let shares = self.granted.values().map(|request| self.get_share(request));
        let mut counts = PermitCounts::new(self.limits.permits, shares);
        let mut delays = DelayCache::new();
        let has_only_slow_waiters = self.waiting.iter().all(|(&ticket, it)| {
            self.get_share(&it.request).0 == Bottleneck::Client
                || !self.is_within_own_shares(ticket)
        });
        for rank @ Rank { ticket, .. } in self.rank_waiters(now) {
            let Entry { request, eligible_from } = &self.waiting[&ticket];
            let share = self.get_share(request);
            // After a fifth of its timeout, a slow client gets the permits that nobody else requests.
            let may_exceed_share = has_only_slow_waiters
                && (now - *eligible_from) * 4 >= ticket.deadline - now
                && counts.can_exceed_share(ticket.can_be_retried(request));
            if now >= *eligible_from
                && (may_exceed_share || counts.has_room(share, ticket.retry_count, self.sets.len()))
                && self.is_within_own_shares(ticket)
                && self.is_within_delay_limit(rank, &mut delays)
            {
                self.grant_permit(ticket, compute_delay_limit(rank), now);
                counts.add_count(share, 1);
                delays.clear();
            }
            if self.granted.len() == self.limits.permits {
                return;
            }
        }
    }

    fn is_within_own_shares(&self, ticket: Ticket) -> bool {
        let request = &self.waiting[&ticket].request;
        self.is_within_key_share(request) && self.is_within_unevictable_share(ticket, request)
    }

    /// The writers of a contended key leave three times as many permits free as they hold. Slow ones
    /// wait for their clients and not for the key, so they have the share of slow clients instead.
    fn is_within_key_share(&self, request: &Request) -> bool {
        let key = request.origin.contended_key;
        let holders =
            self.granted.values().filter(|it| it.origin.progress.get_speed() < BodySpeed::Slow);
        let holders = holders.filter(|it| it.origin.contended_key == key);
        key.is_none() || 3 * holders.count() < (self.limits.permits - self.granted.len()).max(1)
    }

    /// Streams and last attempts cannot be evicted above the minimum rate. So the last eighth of the
    /// permits goes to a large one only if its sender has none in transfer.
    fn is_within_unevictable_share(&self, ticket: Ticket, request: &Request) -> bool {
        let is_unevictable = |ticket: &Ticket, request: &Request| {
            request.size > MAX_SMALL_BODY_SIZE && !ticket.can_be_retried(request)
        };
        let mut holders = self.granted.iter().filter(|(ticket, it)| {
            is_unevictable(ticket, it)
                && matches!(it.origin.progress.get_speed(), BodySpeed::Unknown | BodySpeed::Slow)
        });
        !is_unevictable(&ticket, request)
            || holders.clone().count() < self.limits.permits - self.limits.permits / 8
            || holders.all(|(_, it)| Sender::from_request(it) != Sender::from_request(request))
    }

    fn grant_permit(&mut self, ticket: Ticket, delay_limit: Duration, now: Instant) {
        let request = self.take_waiter(ticket, now).expect("the ticket waits");
        self.get_set(request.set, now).record_grant(ticket, &request);
        self.granted.insert(ticket, request);
        self.status.permits_in_use_peak = self.status.permits_in_use_peak.max(self.granted.len());
        self.status.granted_count += 1;
        self.decisions.push((ticket, Ok(delay_limit)));
    }

    fn compute_rank(&self, ticket: Ticket, now: Instant) -> Rank {
        let (request, timeout) = (&self.waiting[&ticket].request, self.limits.queue_timeout);
        let wait_share = 1.0 - (ticket.deadline - now).div_duration_f64(timeout.max(POLL_INTERVAL));
        self.sets[&request.set].compute_rank(ticket, request, wait_share)
    }

    fn rank_waiters(&self, now: Instant) -> Vec<Rank> {
        let mut ranks = Vec::from_iter(self.waiting.keys().map(|&it| self.compute_rank(it, now)));
        ranks.sort();
        ranks
    }

    /// Returns whether the set of a waiting request has room for it.
    fn is_within_delay_limit(&self, rank: Rank, delays: &mut DelayCache) -> bool {
        let request = &self.waiting[&rank.ticket].request;
        let predict = || (request.predict_delay)(self.sets[&request.set].granted_bytes);
        let delay = *delays.entry((request.set, request.get_upload())).or_insert_with(predict);
        delay <= compute_delay_limit(rank)
    }

    /// Returns the requests that wait for a permit and not for their set, key or client, in their order.
    fn list_permit_waiters(&self, now: Instant) -> impl Iterator<Item = Ticket> {
        let (ranks, mut delays) = (self.rank_waiters(now).into_iter(), DelayCache::new());
        let ranks = ranks.filter(|it| self.is_within_own_shares(it.ticket));
        ranks.filter(move |&it| self.is_within_delay_limit(it, &mut delays)).map(|it| it.ticket)
    }

    /// Returns the number of requests that wait only because the node has no permit left.
    pub(crate) fn count_permit_waiters(&self, now: Instant) -> usize {
        let is_exhausted = self.granted.len() == self.limits.permits;
        if is_exhausted { self.list_permit_waiters(now).count() } else { 0 }
    }

    fn get_share(&self, request: &Request) -> Share {
        match request.origin.source_set {
            Some(source_set) => (Bottleneck::SourceSet, source_set),
            None if self.slow_senders.contains_key(&Sender::from_request(request)) => {
                (Bottleneck::Client, request.set)
            }
            None => (Bottleneck::TargetSet, request.set),
        }
    }

    fn update_slow_senders(&mut self, now: Instant) {
        self.slow_senders.retain(|_, expiry| now < *expiry);
        let is_slow = |request: &&Request| request.origin.progress.get_speed() >= BodySpeed::Slow;
        let senders = self.granted.values().filter(is_slow).map(Sender::from_request);
        self.slow_senders.extend(senders.map(|sender| (sender, now + SLOW_SENDER_RETENTION)));
    }

    fn add_waiter(&mut self, ticket: Ticket, entry: Entry, now: Instant) {
        self.get_set(entry.request.set, now).record_arrival(&entry.request, now);
        self.waiting.insert(ticket, entry);
        self.grant_permits(now);
        if self.waiting.len() > self.limits.queue_limit {
            self.refuse_request(self.select_victim(now), Refusal::QueueFull, now);
        }
        self.status.queue_depth_peak = self.status.queue_depth_peak.max(self.waiting.len());
    }

    /// Selects the request that leaves an overfull queue: the last of the set with most requests.
    fn select_victim(&self, now: Instant) -> Ticket {
        let victim = self.waiting.iter().max_by_key(|&(&ticket, entry)| {
            (self.sets[&entry.request.set].queue_depth, self.compute_rank(ticket, now))
        });
        *victim.expect("an overfull queue has a waiter").0
    }

    fn refuse_request(&mut self, ticket: Ticket, refusal: Refusal, now: Instant) {
        let Some(request) = self.take_waiter(ticket, now) else { return };
        self.record_failed_attempt(ticket, &request);
        self.status.refused_count += 1;
        self.decisions.push((ticket, Err(refusal)));
    }

    fn record_failed_attempt(&mut self, ticket: Ticket, request: &Request) {
        if let Some(part) = request.part {
            self.refusals.set_count(part, ticket.retry_count.saturating_add(1));
        }
    }

    fn take_waiter(&mut self, ticket: Ticket, now: Instant) -> Option<Request> {
        let request = self.waiting.remove(&ticket)?.request;
        self.get_set(request.set, now).record_departure(&request);
        Some(request)
    }

    fn release_permit(&mut self, ticket: Ticket, now: Instant) -> Option<Request> {
        self.update_slow_senders(now);
        let request = self.granted.remove(&ticket)?;
        if request.origin.progress.get_speed() == BodySpeed::Fast {
            self.slow_senders.remove(&Sender::from_request(&request));
        } else if request.origin.progress.is_evicted() {
            self.record_failed_attempt(ticket, &request);
        }
        let set = self.get_set(request.set, now);
        set.permits_in_use -= 1;
        set.unannounced_bodies.remove(&ticket);
        Some(request)
    }

    /// Returns the state of a set that is active at `now`.
    fn get_set(&mut self, id: SetId, now: Instant) -> &mut SetState {
        let set = self.sets.entry(id).or_insert_with(|| SetState::new(now));
        set.last_active = now;
        set
    }
}

fn compute_delay_limit(rank: Rank) -> Duration {
    let retry_count = rank.ticket.retry_count.min(STOCK_RETRY_COUNT);
    BASE_DELAY_LIMIT + DELAY_LIMIT_STEP * (retry_count * MAX_URGENCY + rank.urgency.0) / MAX_URGENCY
}
