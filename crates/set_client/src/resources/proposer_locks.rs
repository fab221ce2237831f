//! Lets one proposer of this node work on a register at a time, and hands each the round that its
//! predecessor committed. Deferrable proposers and the others take turns, each in their order of
//! arrival.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_consensus::Proposal;
use barrow_types::{RegisterId, SetGeneration, SetId};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

/// A continued round sends its change without first seeing 9 disks. If they are gone, the outcome
/// is unknown where a prepare phase would have failed definitely. An older round therefore repeats its
/// prepare phase, which needs no fsync and so proves less, or is dropped.
const ROUND_LIFETIME: Duration = Duration::from_secs(1);
/// Bytes of saved rounds per generation.
const GENERATION_SIZE: usize = 1 << 20;

/// Several sets and generations may have a register of the same id, each with its own value and ballots.
type LockId = (SetId, SetGeneration, RegisterId);

tokio::task_local! {
    static DEFERRABLE_SCOPE: ();
}

/// Limits the changes of such requests to at most every second round of a busy register. `request` must
/// repeat them after a timeout or an unknown outcome.
pub fn run_as_deferrable<F: Future>(request: F) -> impl Future<Output = F::Output> {
    DEFERRABLE_SCOPE.scope((), request)
}

#[derive(Default)]
pub struct ProposerLocks {
    queues: Mutex<BTreeMap<LockId, Queue>>,
    rounds: Mutex<CommittedRounds>,
}

#[derive(Default)]
struct Queue {
    mutexes: QueueMutexes,
    /// The holder and the waiters.
    user_count: usize,
}

/// Each serves its waiters in their order of arrival. A proposer locks that of its class before `round`.
#[derive(Clone, Default)]
struct QueueMutexes {
    deferrable: Arc<tokio::sync::Mutex<()>>,
    ordinary: Arc<tokio::sync::Mutex<()>>,
    round: Arc<tokio::sync::Mutex<()>>,
}

/// When the new generation is full, it replaces the old one.
#[derive(Default)]
struct CommittedRounds {
    new: BTreeMap<LockId, (Proposal, Instant)>,
    old: BTreeMap<LockId, (Proposal, Instant)>,
    new_size: usize,
}

/// A round that this node has committed, and that the next change may continue.
#[derive(Debug, PartialEq)]
pub struct SavedRound {
    pub proposal: Proposal,
    /// Whether a prepare phase with the ballot of `proposal` must come first.
    pub repeats_prepare: bool,
}

pub struct ProposerLock<'a> {
    locks: &'a ProposerLocks,
    id: LockId,
    guards: Vec<OwnedMutexGuard<()>>,
}

impl ProposerLocks {
    /// While `is_contended`, this node gets too few rounds for requests with short timeouts to share
    /// them equally. A deferrable proposer whose turn has come then also waits for all the others.
    pub(crate) async fn acquire_lock(
        &self,
        id: LockId,
        is_contended: impl Fn() -> bool,
    ) -> ProposerLock<'_> {
        let mutexes = {
            let mut queues = self.queues.lock();
            let queue = queues.entry(id).or_default();
            queue.user_count += 1;
            queue.mutexes.clone()
        };
        // The value exists before the wait, so that a cancelled waiter leaves the queue too.
        let mut lock = ProposerLock { locks: self, id, guards: Vec::new() };
        let is_deferrable = DEFERRABLE_SCOPE.try_get().is_ok();
        if is_deferrable {
            lock.guards.push(mutexes.deferrable.lock_owned().await);
        }
        if !is_deferrable || is_contended() {
            lock.guards.push(mutexes.ordinary.lock_owned().await);
        }
        lock.guards.push(mutexes.round.lock_owned().await);
        lock
    }
}

impl ProposerLock<'_> {
    /// Removes the saved round, because it may be continued only once. It may have any age if the
    /// change `has_fence`, or is deferrable.
    pub(crate) fn take_committed_round(&self, has_fence: bool) -> Option<SavedRound> {
        let mut rounds = self.locks.rounds.lock();
        let (proposal, time) =
            rounds.new.remove(&self.id).or_else(|| rounds.old.remove(&self.id))?;
        let is_recent = time.elapsed() < ROUND_LIFETIME;
        let is_usable = is_recent || has_fence || DEFERRABLE_SCOPE.try_get().is_ok();
        is_usable.then_some(SavedRound { proposal, repeats_prepare: has_fence || !is_recent })
    }

    pub(crate) fn save_committed_round(&self, proposal: Proposal) {
        let mut rounds = self.locks.rounds.lock();
        if rounds.new_size >= GENERATION_SIZE {
            rounds.old = std::mem::take(&mut rounds.new);
            rounds.new_size = 0;
        }
        rounds.new_size += size_of::<Proposal>() + proposal.value.payload.body.len();
        rounds.new.insert(self.id, (proposal, Instant::now()));
    }
}

impl Drop for ProposerLock<'_> {
    fn drop(&mut self) {
        let mut queues = self.locks.queues.lock();
        let queue = queues.get_mut(&self.id).expect("a queue outlives its users");
        queue.user_count -= 1;
        if queue.user_count == 0 {
            queues.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn round_is_continued_once_and_queues_are_removed() {
        let (locks, id) = (
            ProposerLocks::default(),
            (SetId(0), SetGeneration::FIRST, RegisterId::for_bucket("masters")),
        );
        let lock = locks.acquire_lock(id, || false).await;
        assert!(locks.acquire_lock(id, || false).now_or_never().is_none());

        lock.save_committed_round(Proposal::default());
        lock.take_committed_round(false);
        assert_eq!(lock.take_committed_round(false), None);
        drop(lock);
        assert!(locks.queues.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn deferrable_proposer_continues_an_old_round_after_a_prepare_phase() {
        let locks = ProposerLocks::default();
        let id = (SetId(0), SetGeneration::FIRST, RegisterId::for_bucket("masters"));
        let lock = locks.acquire_lock(id, || false).await;
        let take_old_round = async || {
            lock.save_committed_round(Proposal::default());
            tokio::time::advance(ROUND_LIFETIME).await;
            lock.take_committed_round(false).map(|round| round.repeats_prepare)
        };
        assert_eq!(take_old_round().await, None);
        assert_eq!(run_as_deferrable(take_old_round()).await, Some(true));
    }

    #[tokio::test(start_paused = true)]
    async fn deferrable_proposers_get_every_second_round() {
        let (locks, order) = (ProposerLocks::default(), Mutex::new(String::new()));
        let id = (SetId(0), SetGeneration::FIRST, RegisterId::for_bucket("masters"));
        let run_proposer = async |class| {
            let _lock = locks.acquire_lock(id, || false).await;
            order.lock().push(class);
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        let run_proposers = |class| futures::future::join_all([class; 4].map(&run_proposer));
        tokio::join!(run_proposers('o'), run_as_deferrable(run_proposers('d')));
        assert_eq!(*order.lock(), "odododod");
    }

    #[tokio::test(start_paused = true)]
    async fn proposers_keep_their_order_when_the_register_becomes_contended() {
        let (locks, order) = (ProposerLocks::default(), Mutex::new(Vec::new()));
        let id = (SetId(0), SetGeneration::FIRST, RegisterId::for_bucket("masters"));
        let run_proposer = async |index| {
            let _lock = locks.acquire_lock(id, || index >= 3).await;
            order.lock().push(index);
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        futures::future::join_all((0..6).map(&run_proposer)).await;
        assert_eq!(*order.lock(), [0, 1, 2, 3, 4, 5]);
    }

    #[tokio::test]
    async fn register_of_another_set_or_generation_has_its_own_lock_and_round() {
        let (locks, id) = (ProposerLocks::default(), RegisterId::for_bucket("masters"));
        let lock = locks.acquire_lock((SetId(0), SetGeneration::FIRST, id), || false).await;
        lock.save_committed_round(Proposal::default());
        for other_id in [(SetId(1), SetGeneration::FIRST, id), (SetId(0), SetGeneration(1), id)] {
            let other = locks.acquire_lock(other_id, || false).await;
            assert_eq!(other.take_committed_round(false), None);
        }
    }
}
