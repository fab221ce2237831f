//! One node's requests for one set, and their order.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::{POLL_INTERVAL, STOCK_RETRY_COUNT, Ticket};
use crate::{Limits, Request};

/// A set keeps its share for this long after its last request. Without it, a slow set would take
/// each permit in the gap between a fast set's reply and that client's next request.
pub(super) const SHARE_RETENTION: Duration = Duration::from_secs(10);
/// An upload stays in the comparison of ages for this long after a request, which covers 3 attempts.
const UPLOAD_RETENTION: Duration = Duration::from_secs(150);
const MAX_RECENT_UPLOADS: usize = 1024;
pub(super) const MAX_URGENCY: u32 = 1_000_000;

/// The lowest rank gets the next permit, and the highest leaves a full queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    retry_count: Reverse<u32>,
    /// From 0 to [`MAX_URGENCY`].
    pub urgency: Reverse<u32>,
    pub ticket: Ticket,
}

pub(super) struct SetState {
    pub permits_in_use: usize,
    pub queue_depth: usize,
    pub last_active: Instant,
    /// The sizes of the bodies that have a permit, and that their disks do not count yet.
    pub unannounced_bodies: BTreeMap<Ticket, u64>,
    /// The size of the bodies that were unannounced at `interval_start`, or got a permit since.
    pub granted_bytes: u64,
    interval_start: Instant,
    /// The size of the waiting bodies.
    queued_bytes: u64,
    /// Supplies the predictor of the set's delay.
    latest_request: Option<Request>,
    /// The creation order and latest arrival of recent uploads, in ascending order.
    recent_uploads: Vec<(u64, Instant)>,
    /// Whether the queues of all nodes take longer to serve than the attempts of a part can wait.
    is_overloaded: bool,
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
            unannounced_bodies: BTreeMap::new(),
            granted_bytes: 0,
            interval_start: now,
            queued_bytes: 0,
            latest_request: None,
            recent_uploads: Vec::new(),
            is_overloaded: false,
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
        self.interval_start = now;
        self.granted_bytes = self.unannounced_bodies.values().copied().fold(0, u64::saturating_add);
        self.recent_uploads.retain(|&(_, arrival)| now < arrival + UPLOAD_RETENTION);
        // Every node has about as many requests for the set as this one.
        let request = self.latest_request.as_ref().filter(|_| self.queue_depth > 0);
        self.is_overloaded = request.is_some_and(|request| {
            let total_bytes = self.queued_bytes.saturating_mul(request.node_count as u64);
            (request.predict_delay)(total_bytes) > limits.queue_timeout * (STOCK_RETRY_COUNT + 1)
        });
    }

    /// `wait_share` is the share of the queue timeout that has passed.
    pub fn compute_rank(&self, ticket: Ticket, request: &Request, wait_share: f64) -> Rank {
        // Ranking by seniority makes every node finish the same uploads. Ranking last attempts by
        // it alone would fail the newest upload even if all could finish, and ranking second attempts
        // by it would exhaust that client's retry quota.
        let seniority_weight = match (ticket.retry_count, self.is_overloaded) {
            // Shortly before its deadline, a first attempt precedes those of older uploads.
            (0, false) if wait_share < 0.8 => 0.8,
            (..STOCK_RETRY_COUNT, false) => 0.0,
            (STOCK_RETRY_COUNT.., false) => 0.5,
            (STOCK_RETRY_COUNT.., true) => 0.65,
            _ => 1.0,
        };
        let seniority = self.compute_seniority(get_creation_order(request));
        let urgency = seniority_weight * seniority + (1.0 - seniority_weight) * wait_share;
        let is_deferrable = ticket.retry_count == 0 && !self.is_overloaded && wait_share < 0.8;
        let urgency = if is_deferrable { urgency * 0.8 } else { urgency };
        let urgency = Reverse((urgency * f64::from(MAX_URGENCY)) as u32);
        Rank { retry_count: Reverse(ticket.retry_count), urgency, ticket }
    }

    /// Returns the share of the recent uploads that are not older than `creation_order`. Every node
    /// sees a sample of the same uploads, so the nodes agree on it without a message.
    fn compute_seniority(&self, creation_order: u64) -> f64 {
        let older_count = self.recent_uploads.partition_point(|&(it, _)| it < creation_order);
        1.0 - older_count as f64 / self.recent_uploads.len().max(1) as f64
    }

    pub fn record_arrival(&mut self, request: &Request, now: Instant) {
        self.queue_depth += 1;
        self.queued_bytes = self.queued_bytes.saturating_add(request.size);
        self.latest_request = Some(request.clone());
        let (uploads, order) = (&mut self.recent_uploads, get_creation_order(request));
        match uploads.binary_search_by_key(&order, |&(it, _)| it) {
            Ok(index) => uploads[index].1 = now,
            Err(index) if uploads.len() < MAX_RECENT_UPLOADS => uploads.insert(index, (order, now)),
            Err(_) => {}
        }
    }

    pub fn record_departure(&mut self, request: &Request) {
        self.queue_depth -= 1;
        self.queued_bytes = self.queued_bytes.saturating_sub(request.size);
    }

    pub fn record_grant(&mut self, ticket: Ticket, request: &Request) {
        self.unannounced_bodies.insert(ticket, request.size);
        self.permits_in_use += 1;
        self.granted_bytes = self.granted_bytes.saturating_add(request.size);
    }
}
