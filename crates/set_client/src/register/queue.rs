//! Lets the proposers of a contended register run one at a time, in order of arrival.
//!
//! With slow rounds, random backoff cannot keep many nodes from pre-empting each other. They then
//! wait in a queue on one member. Safety does not depend on it: a proposer that gets no answer, or
//! asks another member, competes as before.

use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{PollProposerQueue, TICKET_LIFETIME};
use barrow_types::{MemberIndex, RegisterId, SET_SIZE};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use crate::client::SetClient;
use crate::health::SetHealth;
use crate::resources::proposer_locks::ProposerLock;
use crate::retry::Retry;

/// A register counts as contended once other proposers have delayed one operation for this long.
const CONTENDED_DELAY: Duration = Duration::from_millis(500);
const CONTENTION_LIFETIME: Duration = Duration::from_mins(2);
/// A change that fails loses its position, and its retry waits just as long. Stock clients wait 60 s.
const CONTENDED_TIMEOUT: Duration = Duration::from_secs(50);
const MAX_CONTENDED_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = TICKET_LIFETIME.checked_div(8).unwrap();
/// The next proposer polls at this fraction of the time that it has waited.
const POLL_INTERVAL_DIVISOR: u32 = 128;

/// The registers for which this node has recently competed with others.
pub struct ContendedRegisters(Mutex<LruCache<RegisterId, ContendedRegister>>);

struct ContendedRegister {
    /// When other proposers last delayed an operation.
    delayed_at: Instant,
    /// Each urgent change holds a clone.
    urgency_token: Arc<()>,
    /// Locked while this node has a ticket in the register's queue.
    ticket_mutex: Arc<tokio::sync::Mutex<()>>,
}

impl Default for ContendedRegisters {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CONTENDED_COUNT)))
    }
}

impl ContendedRegisters {
    /// Records that other proposers have delayed an operation on `id` since `started_at`.
    pub(crate) fn record_delay(&self, id: RegisterId, started_at: Instant) {
        if started_at.elapsed() >= CONTENDED_DELAY {
            let now = Instant::now();
            let create_entry = || ContendedRegister {
                delayed_at: now,
                urgency_token: Arc::default(),
                ticket_mutex: Arc::default(),
            };
            self.0.lock().get_or_insert_mut(id, create_entry).delayed_at = now;
        }
    }

    fn is_contended(&self, id: RegisterId) -> bool {
        self.0
            .lock()
            .peek(&id)
            .is_some_and(|entry| entry.delayed_at.elapsed() < CONTENTION_LIFETIME)
    }

    fn has_urgent_change(&self, id: RegisterId) -> bool {
        self.0.lock().peek(&id).is_some_and(|entry| Arc::strong_count(&entry.urgency_token) > 1)
    }

    fn get_ticket_mutex(&self, id: RegisterId) -> Arc<tokio::sync::Mutex<()>> {
        self.0.lock().peek(&id).map(|entry| entry.ticket_mutex.clone()).unwrap_or_default()
    }

    /// Extends `retry` if `id` is contended. If the request's deadline prevents that, it returns a token
    /// that makes this node's tickets urgent, including those of the changes that hold its lock.
    pub(crate) fn extend_timeout(&self, id: RegisterId, retry: &mut Retry) -> Option<Arc<()>> {
        if !self.is_contended(id) || retry.set_timeout(CONTENDED_TIMEOUT) {
            return None;
        }
        self.0.lock().peek(&id).map(|entry| entry.urgency_token.clone())
    }
}

/// The first position in a register's queue. Dropping it admits the next proposer.
pub(crate) struct Ticket {
    _position: watch::Receiver<Option<u32>>,
    /// Whether another proposer was ahead.
    pub has_waited: bool,
}

impl SetClient {
    /// Returns whether other nodes have recently delayed this one's changes of the register `id`.
    pub fn is_contended(&self, id: RegisterId) -> bool {
        self.resources.contended_registers.is_contended(id)
    }

    /// Waits for this node's earlier proposers of `id`, until the deadline of `retry`.
    pub(crate) async fn acquire_lock(
        &self,
        id: RegisterId,
        retry: &mut Retry,
    ) -> Result<ProposerLock<'_>, StoreError> {
        let lock_id = (self.id, self.generation, id);
        let mut lock = pin!(self.resources.locks.acquire_lock(lock_id, || self.is_contended(id)));
        // The first writers of a burst all arrive before their register is known to be contended.
        loop {
            let _urgency = self.resources.contended_registers.extend_timeout(id, retry);
            let next_check = retry.get_deadline().min(Instant::now() + CONTENDED_DELAY);
            match timeout_at(next_check, &mut lock).await {
                Ok(lock) => return Ok(lock),
                Err(_) if next_check == retry.get_deadline() => return Err(StoreError::Contended),
                Err(_) => {}
            }
        }
    }

    /// Waits for the earlier proposers of `id` on all nodes. Returns `None` at once unless it is contended.
    pub(crate) async fn acquire_ticket(&self, id: RegisterId) -> Option<Ticket> {
        if !self.resources.contended_registers.is_contended(id) {
            return None;
        }
        let (started_at, (sender, mut position)) = (Instant::now(), watch::channel(None));
        self.environment.spawn_task(self.clone().poll_queue(id, sender));
        let has_waited = position.wait_for(Option::is_some).await.is_ok_and(|it| *it != Some(0));
        if has_waited && position.wait_for(|it| *it == Some(0)).await.is_ok() {
            self.resources.contended_registers.record_delay(id, started_at);
        }
        Some(Ticket { _position: position, has_waited })
    }

    /// Prefers a member that is not slow, because each turn needs round trips to it.
    fn find_queue_member(&self, id: RegisterId) -> Option<MemberIndex> {
        let SetHealth { slow, failed } = self.get_health();
        let members = (0..SET_SIZE).map(|offset| (usize::from(id.0[31]) + offset) % SET_SIZE);
        members.filter(|&it| !failed.contains(it)).min_by_key(|&it| slow.contains(it))
    }

    /// Keeps a ticket in the queue until `position` has no receiver, a call fails, or this node lacks
    /// the quorum to use its turn.
    async fn poll_queue(self, id: RegisterId, position: watch::Sender<Option<u32>>) {
        // This node's previous ticket must leave the queue first. Otherwise the new one may wait for
        // it, and its proposer then repeats the prepare phase although no other node has proposed.
        let _guard = self.resources.contended_registers.get_ticket_mutex(id).lock_owned().await;
        if position.is_closed() {
            return;
        }
        let (started_at, ticket) = (Instant::now(), self.environment.generate_u64());
        while let Some(member) = self.find_queue_member(id) {
            let is_urgent = self.resources.contended_registers.has_urgent_change(id);
            let is_finished = position.is_closed() || self.check_known_quorum().is_err();
            let call = PollProposerQueue { id, ticket, is_urgent, is_finished };
            let reply = self.call_member(member, &call).await;
            let Some(reply) = reply.ok().filter(|_| !is_finished) else { return };
            position.send_replace(Some(reply.value));
            let interval = match reply.value {
                0 => MAX_POLL_INTERVAL,
                count => (started_at.elapsed() / POLL_INTERVAL_DIVISOR)
                    .max(MIN_POLL_INTERVAL)
                    .saturating_mul(count),
            };
            _ = timeout(interval.min(MAX_POLL_INTERVAL), position.closed()).await;
        }
    }
}
