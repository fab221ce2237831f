//! The admission policy as a synchronous state machine. The caller supplies the time.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::{PartNumber, SetId, UploadId};
use tokio::time::Instant;

use crate::hold_times::HoldTimes;
use crate::refusals::RefusalHistory;
use crate::{AdmissionStatus, Limits, QueueOrder, Refusal, Request};

/// A set keeps its share for this long after its last request. Without it, a slow set would take
/// each permit in the gap between a fast set's reply and that client's next request.
const SHARE_RETENTION: Duration = Duration::from_secs(10);

/// An upload counts as slow for this long after one of its bodies arrived too slowly.
const SLOW_UPLOAD_RETENTION: Duration = Duration::from_mins(2);

/// Identifies a request from [`Scheduler::submit_request`] until it is refused or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    sequence: u64,
    set: SetId,
    upload: Option<UploadId>,
}

pub(crate) type Decision = (Ticket, Result<(), Refusal>);

struct Waiter {
    ticket: Ticket,
    part_number: Option<PartNumber>,
    retry_count: u32,
    arrival: Instant,
    /// Halfway to `deadline`. From then on, avoiding a refusal matters more than fairness.
    urgent_from: Instant,
    deadline: Instant,
}

impl Waiter {
    fn get_creation_order(&self) -> Option<u64> {
        self.ticket.upload.map(|upload| upload.nonce)
    }
}

/// The lowest priority value gets the next permit.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// Retries wait only when some uploads will fail. Older uploads go first, so that every node
    /// finishes the same ones.
    Retry {
        retry_count: Reverse<u32>,
        creation_order: Option<u64>,
    },
    Urgent {
        deadline: Instant,
    },
    Normal {
        set_permits: usize,
        upload_permits: usize,
    },
    /// Replaces the two above when most requests will time out. Equal shares would then spend disk
    /// bandwidth on the newest uploads, which are the ones that fail.
    Overloaded {
        set_permits: usize,
        creation_order: Option<u64>,
    },
}

#[derive(Default)]
struct UploadState {
    permits_in_use: usize,
    waiters: Vec<Waiter>,
}

struct SetState {
    permits_in_use: usize,
    queue_depth: usize,
    last_active: Instant,
    /// All PutObject requests share the entry `None`.
    uploads: BTreeMap<Option<UploadId>, UploadState>,
}

pub(crate) struct Scheduler {
    limits: Limits,
    order: QueueOrder,
    status: AdmissionStatus,
    sets: BTreeMap<SetId, SetState>,
    refusals: RefusalHistory,
    /// When each slow upload stops counting as slow.
    slow_uploads: BTreeMap<UploadId, Instant>,
    grant_times: BTreeMap<Ticket, Instant>,
    hold_times: HoldTimes,
    is_isolated: bool,
    next_sequence: u64,
    decisions: Vec<Decision>,
}

impl Scheduler {
    pub(crate) fn new(limits: Limits, order: QueueOrder) -> Self {
        let Limits { permits, queue_limit, .. } = limits;
        Self {
            limits,
            order,
            status: AdmissionStatus { permits, queue_limit, ..AdmissionStatus::default() },
            sets: BTreeMap::new(),
            refusals: RefusalHistory::default(),
            slow_uploads: BTreeMap::new(),
            grant_times: BTreeMap::new(),
            hold_times: HoldTimes::default(),
            is_isolated: false,
            next_sequence: 0,
            decisions: Vec::new(),
        }
    }

    pub(crate) fn get_queue_timeout(&self) -> Duration {
        self.limits.queue_timeout
    }

    pub(crate) fn get_status(&self) -> AdmissionStatus {
        self.status
    }

    /// Returns the grants and refusals since the last call.
    pub(crate) fn drain_decisions(&mut self) -> impl Iterator<Item = Decision> {
        self.decisions.drain(..)
    }

    /// Adds a request. The caller must call [`Self::expire_request`] at the returned deadline.
    pub(crate) fn submit_request(&mut self, request: Request, now: Instant) -> (Ticket, Instant) {
        let (upload, part_number) = request.part.unzip();
        let ticket = Ticket { sequence: self.next_sequence, set: request.set, upload };
        self.next_sequence += 1;
        let timeout = request.timeout.unwrap_or(Duration::MAX).min(self.limits.queue_timeout);
        let refusal_count = request.part.map_or(0, |part| self.refusals.take_count(part));
        let deadline = now + timeout;
        let set = self.sets.entry(request.set).or_insert_with(|| SetState {
            permits_in_use: 0,
            queue_depth: 0,
            last_active: now,
            uploads: BTreeMap::new(),
        });
        set.uploads.entry(upload).or_default().waiters.push(Waiter {
            ticket,
            part_number,
            retry_count: refusal_count.max(request.attempt.saturating_sub(1)),
            arrival: now,
            urgent_from: now + timeout / 2,
            deadline,
        });
        set.queue_depth += 1;
        self.status.queue_depth += 1;

        self.refuse_first_attempts_if_isolated(now);
        self.grant_permits(now);
        if self.status.queue_depth > self.limits.queue_limit {
            self.refuse_request(self.select_victim(), Refusal::QueueFull, now);
        }
        self.status.queue_depth_peak = self.status.queue_depth_peak.max(self.status.queue_depth);
        (ticket, deadline)
    }

    /// Ends the wait of `ticket`, if it still waits.
    pub(crate) fn expire_request(&mut self, ticket: Ticket, now: Instant) {
        // Time alone can make a request eligible for a permit that was reserved for other sets.
        self.grant_permits(now);
        self.refuse_request(ticket, Refusal::Timeout, now);
    }

    /// Withdraws a waiting request, or releases the permit of a granted one.
    pub(crate) fn remove_request(&mut self, ticket: Ticket, now: Instant) {
        if let Some(grant_time) = self.grant_times.remove(&ticket) {
            self.hold_times.record_release(ticket.set, now - grant_time);
            self.add_permits(ticket, -1);
        } else {
            self.take_waiter(ticket);
        }
        self.remove_idle_upload(ticket, now);
        self.grant_permits(now);
    }

    pub(crate) fn record_slow_upload(&mut self, upload: UploadId, now: Instant) {
        self.slow_uploads.insert(upload, now + SLOW_UPLOAD_RETENTION);
    }

    pub(crate) fn set_isolated(&mut self, is_isolated: bool, now: Instant) {
        self.is_isolated = is_isolated;
        self.refuse_first_attempts_if_isolated(now);
        self.grant_permits(now);
    }

    fn refuse_first_attempts_if_isolated(&mut self, now: Instant) {
        if !self.is_isolated {
            return;
        }
        let first_attempts = self.iterate_waiters().filter(|(.., waiter)| waiter.retry_count == 0);
        for ticket in Vec::from_iter(first_attempts.map(|(.., waiter)| waiter.ticket)) {
            self.refuse_request(ticket, Refusal::Isolated, now);
        }
    }

    /// Returns false once waiting no longer absorbs the load on `set`, which shows in its retries:
    /// they go first, so if they wait long or fill the queue, parts will run out of attempts. Retries
    /// of slow uploads do not count, because they wait for their own share of the permits.
    pub(crate) fn accepts_new_upload(&self, set: SetId, now: Instant) -> bool {
        let retries = self
            .iterate_retries()
            .filter(|retry| retry.ticket.set == set && !self.is_slow(retry.ticket.upload));
        retries.map(|retry| retry.arrival).min().is_none_or(|oldest| {
            now - oldest < self.limits.queue_timeout / 2 && !self.is_filled_with_retries()
        })
    }

    fn is_filled_with_retries(&self) -> bool {
        self.iterate_retries().count() > (self.limits.queue_limit / 2).max(self.limits.permits)
    }

    fn iterate_retries(&self) -> impl Iterator<Item = &Waiter> {
        self.iterate_waiters().map(|(.., waiter)| waiter).filter(|waiter| waiter.retry_count > 0)
    }

    fn iterate_waiters(&self) -> impl Iterator<Item = (&SetState, &UploadState, &Waiter)> {
        let uploads =
            self.sets.values().flat_map(|set| set.uploads.values().map(move |u| (set, u)));
        uploads.flat_map(|(set, upload)| upload.waiters.iter().map(move |w| (set, upload, w)))
    }

    fn grant_permits(&mut self, now: Instant) {
        if self.is_isolated {
            return;
        }
        while self.status.permits_in_use < self.limits.permits && self.status.queue_depth > 0 {
            self.sets.retain(|_, set| {
                !set.uploads.is_empty() || now < set.last_active + SHARE_RETENTION
            });
            self.slow_uploads.retain(|_, expiry| now < *expiry);
            let Some(ticket) = self.select_next(now) else { return };
            self.take_waiter(ticket);
            self.add_permits(ticket, 1);
            self.grant_times.insert(ticket, now);
            self.status.granted_count += 1;
            self.decisions.push((ticket, Ok(())));
        }
    }

    fn select_next(&self, now: Instant) -> Option<Ticket> {
        let is_overloaded = self.is_overloaded();
        let admits_slow_upload = self.admits_slow_upload();
        let candidates = self
            .iterate_waiters()
            .filter(|(.., waiter)| admits_slow_upload || !self.is_slow(waiter.ticket.upload))
            .filter_map(|(set, upload, waiter)| {
                Some((
                    self.compute_priority(set, upload, waiter, is_overloaded, now)?,
                    waiter.ticket,
                ))
            });
        candidates.min().map(|(_, ticket)| ticket)
    }

    /// Returns whether serving the whole queue would take more than twice the timeout.
    fn is_overloaded(&self) -> bool {
        let round_count = self.status.queue_depth / self.limits.permits;
        self.hold_times.get_mean() * round_count as u32 > 2 * self.limits.queue_timeout
    }

    fn is_slow(&self, upload: Option<UploadId>) -> bool {
        upload.is_some_and(|upload| self.slow_uploads.contains_key(&upload))
    }

    /// A client that loses its permit for sending too slowly returns with a retry, which goes
    /// first. So all slow uploads together get a quarter of the permits, or half of the unused
    /// ones.
    fn admits_slow_upload(&self) -> bool {
        let uploads = self.sets.values().flat_map(|set| &set.uploads);
        let slow_uploads = uploads.filter(|(id, _)| self.is_slow(**id));
        let slow_permits: usize = slow_uploads.map(|(_, upload)| upload.permits_in_use).sum();
        let permits = self.limits.permits;
        slow_permits * 4 < permits || slow_permits < permits - self.status.permits_in_use
    }

    /// Returns `None` if the waiter's set may not take another permit.
    ///
    /// A slow set is one that accumulates permits. A set may always have an equal share, and more
    /// while it leaves as many free as it holds. Urgent requests leave only a quarter of the
    /// permits to the other sets, because refusing them fails uploads.
    fn compute_priority(
        &self,
        set: &SetState,
        upload: &UploadState,
        waiter: &Waiter,
        is_overloaded: bool,
        now: Instant,
    ) -> Option<Priority> {
        if self.order == QueueOrder::Fifo {
            return Some(Priority::Normal { set_permits: 0, upload_permits: 0 });
        }
        let (permits, set_permits) = (self.limits.permits, set.permits_in_use);
        let is_within_share = set_permits * self.sets.len() < permits
            || set_permits < permits - self.status.permits_in_use;
        let is_within_urgent_share = is_within_share || set_permits * 4 < permits * 3;
        if waiter.retry_count > 0 {
            let (retry_count, creation_order) =
                (Reverse(waiter.retry_count), waiter.get_creation_order());
            is_within_urgent_share.then_some(Priority::Retry { retry_count, creation_order })
        } else if set_permits == 0 && self.hold_times.is_underloaded(waiter.ticket.set) {
            // The set's disks are idle while its parts wait, so it yields only to requests that are
            // about to time out. journal/site.md has the gain.
            let deadline = waiter.deadline.min(now + self.limits.queue_timeout / 5);
            Some(Priority::Urgent { deadline })
        } else if is_overloaded {
            let creation_order = waiter.get_creation_order();
            (is_within_share || is_within_urgent_share && now >= waiter.urgent_from)
                .then_some(Priority::Overloaded { set_permits, creation_order })
        } else if now >= waiter.urgent_from {
            is_within_urgent_share.then_some(Priority::Urgent { deadline: waiter.deadline })
        } else {
            // Each PutObject is an upload of its own, which holds no other permit.
            let upload_permits = waiter.ticket.upload.map_or(0, |_| upload.permits_in_use);
            is_within_share.then_some(Priority::Normal { set_permits, upload_permits })
        }
    }

    /// Selects the request that leaves an overfull queue: one with the most attempts left, of the
    /// set and upload that occupy most of the queue. Once retries fill the queue, spreading
    /// refusals like this would fail every upload, so they all go to the newest one.
    fn select_victim(&self) -> Ticket {
        let is_shedding = self.is_filled_with_retries();
        let candidates = self.iterate_waiters().map(|(set, upload, waiter)| {
            let rank = if is_shedding {
                (Reverse(0), set.queue_depth, 0, waiter.get_creation_order())
            } else {
                (Reverse(waiter.retry_count), set.queue_depth, upload.waiters.len(), None)
            };
            ((self.order == QueueOrder::Fair).then_some(rank), waiter.ticket)
        });
        candidates.max().expect("an overfull queue has a waiter").1
    }

    fn refuse_request(&mut self, ticket: Ticket, refusal: Refusal, now: Instant) {
        let Some(waiter) = self.take_waiter(ticket) else { return };
        if let Some(part) = ticket.upload.zip(waiter.part_number) {
            self.refusals.set_count(part, waiter.retry_count.saturating_add(1));
        }
        self.remove_idle_upload(ticket, now);
        self.status.refused_count += 1;
        self.decisions.push((ticket, Err(refusal)));
    }

    fn take_waiter(&mut self, ticket: Ticket) -> Option<Waiter> {
        let set = self.sets.get_mut(&ticket.set)?;
        let waiters = &mut set.uploads.get_mut(&ticket.upload)?.waiters;
        let index = waiters.iter().position(|waiter| waiter.ticket == ticket)?;
        set.queue_depth -= 1;
        self.status.queue_depth -= 1;
        Some(waiters.swap_remove(index))
    }

    fn add_permits(&mut self, ticket: Ticket, change: isize) {
        let set = self.sets.get_mut(&ticket.set).expect("a ticket keeps its set");
        let upload = set.uploads.get_mut(&ticket.upload).expect("a ticket keeps its upload");
        let status = &mut self.status;
        for count in
            [&mut upload.permits_in_use, &mut set.permits_in_use, &mut status.permits_in_use]
        {
            *count = count.strict_add_signed(change);
        }
        status.permits_in_use_peak = status.permits_in_use_peak.max(status.permits_in_use);
    }

    fn remove_idle_upload(&mut self, ticket: Ticket, now: Instant) {
        let set = self.sets.get_mut(&ticket.set).expect("a ticket keeps its set");
        set.last_active = now;
        let upload = &set.uploads[&ticket.upload];
        if upload.permits_in_use == 0 && upload.waiters.is_empty() {
            set.uploads.remove(&ticket.upload);
        }
    }
}
