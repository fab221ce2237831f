//! A permit pool with a bounded queue, for requests without a large body.
//!
//! A slow set or a slow client keeps its permits for long, and would collect all of them. So each
//! must leave a share free, and a free permit goes to the request whose set and client hold fewest.
//!
//! Those shares do not separate the requests of one set and client. So one that is about to wait for
//! something that the others do not need moves to the *secondary pool*, which has the same limits.

mod transfer;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use barrow_types::SetId;
use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::counter::Counter;
use crate::{Limits, Refusal};

pub use self::transfer::TransferablePermit;

/// A set gets no permit once it holds this many times the free ones: at most 3/4 of all.
const SET_HELD_PER_FREE: usize = 3;
/// The same for a client, 7/8. It is higher, so that one slow set does not use up a client's share.
const CLIENT_HELD_PER_FREE: usize = 7;
/// The memory that the requests in the queue of a secondary pool may retain.
const MAX_RETAINED_BYTES: usize = 256 << 20;

/// On whose behalf a request uses a permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requester {
    /// `None` for a request that concerns no set.
    pub set: Option<SetId>,
    pub client: IpAddr,
}

/// The permits of one class of request. Clones share them.
#[derive(Clone)]
pub struct Pool {
    class: &'static str,
    limits: Limits,
    state: Arc<Mutex<State>>,
    secondary_state: Arc<Mutex<State>>,
    /// Has a permit for each unused byte of [`MAX_RETAINED_BYTES`].
    retention_budget: Arc<Semaphore>,
}

pub struct PoolPermit {
    pool: Pool,
    requester: Requester,
}

#[derive(Default)]
struct State {
    held: Counts,
    waiting: Counts,
    /// By sequence number, which is the order of arrival. Dropping a sender refuses its request.
    queues: BTreeMap<Requester, BTreeMap<u64, oneshot::Sender<PoolPermit>>>,
    next_sequence: u64,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_set: Counter<Option<SetId>>,
    by_client: Counter<IpAddr>,
    by_requester: Counter<Requester>,
}

/// Withdraws a waiting request when dropped.
struct QueueEntry<'a> {
    pool: &'a Pool,
    requester: Requester,
    sequence: u64,
}

impl Pool {
    /// `class` labels the pool's metrics.
    pub fn new(class: &'static str, limits: Limits) -> Self {
        Self {
            class,
            limits,
            state: Arc::default(),
            secondary_state: Arc::default(),
            retention_budget: Semaphore::new(MAX_RETAINED_BYTES).into(),
        }
    }

    /// Waits for a permit, with a timeout that counts from `arrival`. Dropping the future withdraws
    /// the request.
    pub async fn acquire_permit(
        &self,
        requester: Requester,
        arrival: Instant,
    ) -> Result<PoolPermit, Refusal> {
        let (receiver, _entry) = {
            let mut state = self.state.lock();
            // Every release serves all eligible waiters, so this overtakes none of them.
            if state.is_eligible(requester, self.limits.permits) {
                state.held.add_count(requester, 1);
                return Ok(PoolPermit { pool: self.clone(), requester });
            }
            let (sender, receiver) = oneshot::channel();
            let sequence = state.add_waiter(requester, sender);
            if state.waiting.total > self.limits.queue_limit {
                state.refuse_waiter();
            }
            (receiver, QueueEntry { pool: self, requester, sequence })
        };
        match timeout_at(arrival + self.limits.queue_timeout, receiver).await {
            Ok(Ok(permit)) => Ok(permit),
            Ok(Err(_)) => Err(record_refusal(self.class, Refusal::QueueFull)),
            Err(_) => Err(record_refusal(self.class, Refusal::Timeout)),
        }
    }
}

pub(crate) fn record_refusal(class: &'static str, refusal: Refusal) -> Refusal {
    let labels = [("class", class), ("reason", refusal.get_label())];
    counter!("barrow_pool_refused_total", &labels).increment(1);
    refusal
}

impl Drop for PoolPermit {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.held.add_count(self.requester, -1);
        let grants =
            Vec::from_iter(std::iter::from_fn(|| state.grant_next(self.pool.limits.permits)));
        // A failed send drops its permit, which takes the lock again.
        drop(state);
        for (requester, sender) in grants {
            let _ = sender.send(Self { pool: self.pool.clone(), requester });
        }
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.pool.state.lock().remove_waiter(self.requester, self.sequence);
    }
}

impl State {
    fn is_eligible(&self, requester: Requester, permit_count: usize) -> bool {
        let Counts { total, by_set, by_client, by_requester } = &self.held;
        let free_count = permit_count - total;
        // Behind a load balancer, all clients may have one address. So it can always reach each set.
        by_set.get_count(requester.set) < SET_HELD_PER_FREE * free_count
            && (by_client.get_count(requester.client) < CLIENT_HELD_PER_FREE * free_count
                || by_requester.get_count(requester) == 0)
    }

    fn grant_next(
        &mut self,
        permit_count: usize,
    ) -> Option<(Requester, oneshot::Sender<PoolPermit>)> {
        let (_, sequence, requester) = self
            .queues
            .iter()
            .filter(|&(&requester, _)| self.is_eligible(requester, permit_count))
            .filter_map(|(&it, queue)| Some((self.held.sum_counts(it), *queue.keys().next()?, it)))
            .min()?;
        self.held.add_count(requester, 1);
        Some((requester, self.remove_waiter(requester, sequence)?))
    }

    /// Refuses the newest request of the set and client that occupy most of the queue.
    fn refuse_waiter(&mut self) {
        let newest = self.queues.iter().filter_map(|(&requester, queue)| {
            Some((self.waiting.sum_counts(requester), *queue.keys().next_back()?, requester))
        });
        if let Some((_, sequence, requester)) = newest.max() {
            self.remove_waiter(requester, sequence);
        }
    }

    fn add_waiter(&mut self, requester: Requester, sender: oneshot::Sender<PoolPermit>) -> u64 {
        self.next_sequence += 1;
        self.queues.entry(requester).or_default().insert(self.next_sequence, sender);
        self.waiting.add_count(requester, 1);
        self.next_sequence
    }

    fn remove_waiter(
        &mut self,
        requester: Requester,
        sequence: u64,
    ) -> Option<oneshot::Sender<PoolPermit>> {
        let queue = self.queues.get_mut(&requester)?;
        let sender = queue.remove(&sequence)?;
        if queue.is_empty() {
            self.queues.remove(&requester);
        }
        self.waiting.add_count(requester, -1);
        Some(sender)
    }
}

impl Counts {
    fn add_count(&mut self, requester: Requester, change: isize) {
        self.total = self.total.strict_add_signed(change);
        self.by_set.add_count(requester.set, change);
        self.by_client.add_count(requester.client, change);
        self.by_requester.add_count(requester, change);
    }

    fn sum_counts(&self, requester: Requester) -> usize {
        self.by_set.get_count(requester.set) + self.by_client.get_count(requester.client)
    }
}
