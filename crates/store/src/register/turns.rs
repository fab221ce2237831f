//! Lets one proposer of this node work on a register at a time, in order of arrival, and hands
//! each the round that its predecessor committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_consensus::Proposal;
use barrow_types::RegisterId;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout_at};

use crate::StoreError;

/// A continued round sends its change without first seeing 9 disks. If they are gone, the outcome
/// is unknown where a prepare phase would have failed definitely, so only recent rounds continue.
const ROUND_LIFETIME: Duration = Duration::from_secs(1);
/// Bytes of saved rounds per generation.
const GENERATION_SIZE: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Turns {
    queues: Mutex<BTreeMap<RegisterId, Queue>>,
    rounds: Mutex<CommittedRounds>,
}

#[derive(Default)]
struct Queue {
    lock: Arc<tokio::sync::Mutex<()>>,
    /// The holder and the waiters.
    user_count: usize,
}

/// When the new generation is full, it replaces the old one.
#[derive(Default)]
struct CommittedRounds {
    new: BTreeMap<RegisterId, (Proposal, Instant)>,
    old: BTreeMap<RegisterId, (Proposal, Instant)>,
    new_size: usize,
}

pub(super) struct Turn<'a> {
    turns: &'a Turns,
    id: RegisterId,
    guard: Option<OwnedMutexGuard<()>>,
}

impl Turns {
    pub async fn wait_for_turn(
        &self,
        id: RegisterId,
        deadline: Instant,
    ) -> Result<Turn<'_>, StoreError> {
        let lock = {
            let mut queues = self.queues.lock();
            let queue = queues.entry(id).or_default();
            queue.user_count += 1;
            queue.lock.clone()
        };
        // The turn exists before the wait, so that a cancelled waiter leaves the queue too.
        let mut turn = Turn { turns: self, id, guard: None };
        let guard = timeout_at(deadline, lock.lock_owned()).await;
        turn.guard = Some(guard.map_err(|_| StoreError::Contended)?);
        Ok(turn)
    }
}

impl Turn<'_> {
    /// Removes the saved round, because it may be continued only once.
    pub fn take_committed_round(&self) -> Option<Proposal> {
        let mut rounds = self.turns.rounds.lock();
        let (proposal, time) =
            rounds.new.remove(&self.id).or_else(|| rounds.old.remove(&self.id))?;
        (time.elapsed() < ROUND_LIFETIME).then_some(proposal)
    }

    pub fn save_committed_round(&self, proposal: Proposal) {
        let mut rounds = self.turns.rounds.lock();
        if rounds.new_size >= GENERATION_SIZE {
            rounds.old = std::mem::take(&mut rounds.new);
            rounds.new_size = 0;
        }
        rounds.new_size += size_of::<Proposal>() + proposal.value.payload.body.len();
        rounds.new.insert(self.id, (proposal, Instant::now()));
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut queues = self.turns.queues.lock();
        let queue = queues.get_mut(&self.id).expect("a queue outlives its users");
        queue.user_count -= 1;
        if queue.user_count == 0 {
            queues.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn round_is_continued_once_and_queues_are_removed() {
        let (turns, id) = (Turns::default(), RegisterId::for_bucket("masters"));
        let turn = turns.wait_for_turn(id, Instant::now()).await.unwrap();
        let second = turns.wait_for_turn(id, Instant::now()).await;
        assert_eq!(second.err(), Some(StoreError::Contended));

        turn.save_committed_round(Proposal::default());
        turn.take_committed_round();
        assert_eq!(turn.take_committed_round(), None);
        drop(turn);
        assert!(turns.queues.lock().is_empty());
    }
}
