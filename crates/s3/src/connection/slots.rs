//! Bounds the client connections of a node, so that idle ones never lock others out.
//!
//! A connection is busy from a request's headers until its response is flushed, and otherwise idle.
//! At the limit, a new connection replaces the one that has been idle longest.

use std::collections::BTreeMap;
use std::sync::Arc;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// Signed requests leave one in this many connections for health checks and refusals.
const RESERVE_DIVISOR: usize = 16;

pub(crate) struct ConnectionSlots {
    limit: usize,
    free_slots: Arc<Semaphore>,
    idle: Mutex<IdleConnections>,
}

#[derive(Default)]
struct IdleConnections {
    /// In the order in which the connections became idle.
    evictions: BTreeMap<u64, CancellationToken>,
    next_sequence: u64,
}

/// One connection's share of [`ConnectionSlots`].
pub(crate) struct Slot {
    slots: Arc<ConnectionSlots>,
    /// The key in [`IdleConnections::evictions`], while the connection is idle.
    idle_sequence: Mutex<Option<u64>>,
    /// Cancelled when the connection must close.
    pub eviction: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self {
            limit,
            free_slots: Arc::new(Semaphore::new(limit)),
            idle: Mutex::default(),
        })
    }

    /// Returns an idle slot, or `None` if every connection is busy.
    pub async fn acquire_slot(self: &Arc<Self>) -> Option<Slot> {
        if self.free_slots.available_permits() == 0 {
            let Some((_, eviction)) = self.idle.lock().evictions.pop_first() else {
                counter!("barrow_s3_refused_connections_total").increment(1);
                return None;
            };
            eviction.cancel();
            counter!("barrow_s3_evicted_connections_total").increment(1);
        }
        let slot = Slot {
            _permit: self.free_slots.clone().acquire_owned().await.ok()?,
            slots: self.clone(),
            idle_sequence: Mutex::default(),
            eviction: CancellationToken::new(),
        };
        slot.set_idle(true);
        gauge!("barrow_s3_connections").increment(1);
        Some(slot)
    }

    pub fn close_idle_connections(&self) {
        std::mem::take(&mut self.idle.lock().evictions)
            .values()
            .for_each(CancellationToken::cancel);
    }
}

impl Slot {
    pub fn set_idle(&self, is_idle: bool) {
        let mut idle_sequence = self.idle_sequence.lock();
        let mut idle = self.slots.idle.lock();
        if let Some(sequence) = idle_sequence.take() {
            idle.evictions.remove(&sequence);
        }
        if is_idle {
            idle.next_sequence += 1;
            let sequence = *idle_sequence.insert(idle.next_sequence);
            idle.evictions.insert(sequence, self.eviction.clone());
        }
    }

    /// Returns whether the busy connections extend into the reserve.
    pub fn is_reserve_in_use(&self) -> bool {
        let ConnectionSlots { limit, free_slots, idle } = &*self.slots;
        free_slots.available_permits() + idle.lock().evictions.len() < limit / RESERVE_DIVISOR
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.set_idle(false);
        gauge!("barrow_s3_connections").decrement(1);
    }
}
