//! The queue of the forwarded keys that this node has emptied, and will return to their homes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use barrow_types::{ObjectKey, RegisterId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A key stays for this long, in which a client that has aborted an upload often starts the next.
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// Bounds the memory of a node that cannot reach the homes. Further keys stay on their owner.
const MAX_KEY_COUNT: usize = 32_768;

#[derive(Default)]
pub struct EmptiedKeys(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each key with the time at which it is due.
    queue: VecDeque<(Instant, ObjectKey)>,
    queued_registers: BTreeSet<RegisterId>,
}

impl EmptiedKeys {
    pub fn push_key(&self, key: ObjectKey) {
        let (register, mut state) = (RegisterId::for_key(&key), self.0.lock());
        if state.queue.len() < MAX_KEY_COUNT && state.queued_registers.insert(register) {
            state.queue.push_back((Instant::now() + RETURN_DELAY, key));
        }
    }

    /// Returns the oldest key once it is due. If there is none, returns `None` before the next is due.
    pub async fn pop_key(&self) -> Option<ObjectKey> {
        let due_at = self.0.lock().queue.front().map(|&(due_at, _)| due_at);
        let deadline = due_at.unwrap_or_else(|| Instant::now() + RETURN_DELAY);
        if deadline > Instant::now() {
            sleep_until(deadline).await;
        }
        let mut state = self.0.lock();
        let (_, key) = due_at.and_then(|_| state.queue.pop_front())?;
        state.queued_registers.remove(&RegisterId::for_key(&key));
        Some(key)
    }
}
