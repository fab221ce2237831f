//! One node's requests for one set, and their order.

use std::cmp::Reverse;
use std::time::Duration;

use tokio::time::Instant;

use super::{POLL_INTERVAL, Ticket};
use crate::{Limits, Request};

/// A set keeps its share for this long after its last request. Without it, a slow set would take
/// each permit in the gap between a fast set's reply and that client's next request.
pub(super) const SHARE_RETENTION: Duration = Duration::from_secs(10);
/// The rate of grants is averaged over about this time.
const RATE_WINDOW: Duration = Duration::from_secs(10);
/// An upload stays in the comparison of ages for this long after a request, which covers 3 attempts.
const UPLOAD_RETENTION: Duration = Duration::from_secs(150);
const MAX_RECENT_UPLOADS: usize = 1024;

/// The lowest rank gets the next permit, and the highest leaves a full queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub postponed_upload: Option<u64>,
    retry_count: Reverse<u32>,
    /// Present if some uploads may fail. Every node then finishes the same ones, the oldest.
    pub creation_order: Option<u64>,
    pub ticket: Ticket,
}

pub(super) struct SetState {
    pub permits_in_use: usize,
    pub queue_depth: usize,
    pub last_active: Instant,
    /// The size of the bodies that got a permit since `interval_start`.
    pub granted_bytes: u64,
    interval_start: Instant,
    /// The grants of about the last [`RATE_WINDOW`].
    recent_grant_count: f64,
    /// The creation order and latest arrival of recent uploads, in ascending order.
    recent_uploads: Vec<(u64, Instant)>,
    /// Whether the queue takes longer to serve than two attempts of a part can wait.
    is_overloaded: bool,
    /// The creation order from which uploads get only the capacity that older ones leave, until
    /// the queue is under half full and can be served within one timeout.
    first_postponed: Option<u64>,
}

/// A PutObject is newer than every upload.
fn get_creation_order(request: &Request) -> u64 {
    request.get_upload().map_or(u64::MAX, |upload| upload.nonce)
}

impl SetState {
    pub fn new(now: Instant) -> Self {
        Self {
            permits_in_use: 0,
            queue_depth: 0,
            last_active: now,
            granted_bytes: 0,
            interval_start: now,
            recent_grant_count: 0.0,
            recent_uploads: Vec::new(),
            is_overloaded: false,
            first_postponed: None,
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.permits_in_use + self.queue_depth > 0 || now < self.last_active + SHARE_RETENTION
    }

    pub fn advance_time(&mut self, now: Instant, limits: Limits) {
        let elapsed = now - self.interval_start;
        if elapsed < POLL_INTERVAL {
            return;
        }
        (self.granted_bytes, self.interval_start) = (0, now);
        self.recent_uploads.retain(|&(_, arrival)| now < arrival + UPLOAD_RETENTION);
        self.recent_grant_count *= (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
        let grants_per_timeout =
            self.recent_grant_count * limits.queue_timeout.div_duration_f64(RATE_WINDOW);
        self.is_overloaded = self.queue_depth as f64 > 2.0 * grants_per_timeout;
        if (self.queue_depth as f64) < grants_per_timeout.min(limits.queue_limit as f64 / 2.0) {
            self.first_postponed = None;
        }
    }

    pub fn compute_rank(&self, ticket: Ticket, request: &Request) -> Rank {
        let order = get_creation_order(request);
        Rank {
            postponed_upload: self.is_postponed(order).then_some(order),
            retry_count: Reverse(ticket.retry_count),
            creation_order: (ticket.retry_count > 0 || self.is_overloaded).then_some(order),
            ticket,
        }
    }

    /// Returns the share of the recent uploads that are not older than `creation_order`. Every node
    /// sees a sample of the same uploads, so the nodes agree on it without a message.
    pub fn compute_seniority(&self, creation_order: u64) -> f64 {
        let older_count = self.recent_uploads.partition_point(|&(it, _)| it < creation_order);
        1.0 - older_count as f64 / self.recent_uploads.len().max(1) as f64
    }

    pub fn record_arrival(&mut self, request: &Request, now: Instant) {
        self.queue_depth += 1;
        let (uploads, order) = (&mut self.recent_uploads, get_creation_order(request));
        match uploads.binary_search_by_key(&order, |&(it, _)| it) {
            Ok(index) => uploads[index].1 = now,
            Err(index) if uploads.len() < MAX_RECENT_UPLOADS => uploads.insert(index, (order, now)),
            Err(_) => {}
        }
    }

    pub fn record_grant(&mut self, request: &Request) {
        self.permits_in_use += 1;
        self.granted_bytes = self.granted_bytes.saturating_add(request.size);
        self.recent_grant_count += 1.0;
        // The older uploads have left capacity, so this one now counts among them.
        let order = get_creation_order(request);
        if self.is_postponed(order) {
            self.first_postponed = order.checked_add(1);
        }
    }

    /// Records that the upload of `request` has failed for lack of capacity. Newer ones would
    /// fail too, after their retries have taken disk time from the older ones.
    pub fn postpone_uploads_from(&mut self, request: &Request) {
        let order = get_creation_order(request);
        self.first_postponed = Some(self.first_postponed.unwrap_or(order).min(order));
    }

    fn is_postponed(&self, creation_order: u64) -> bool {
        self.first_postponed.is_some_and(|first| creation_order >= first)
    }
}
