//! Fills SIMD lanes with the blocks of concurrent bodies.
//!
//! A body queues its blocks instead of hashing them. When enough bodies have blocks, or the body
//! ends, its task claims the longest queues of the others too, and hashes all of them in one batch.
//! The longer its own queue, the fewer lanes it requires, so no body ever waits for another's
//! bytes. There is no timer.
//!
//! A batch of one or two bodies takes as long as all the other work on their bytes. It therefore runs
//! on a blocking thread, while the bodies' tasks receive and encode the next bytes.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;

use crate::Crc64;
use crate::kernel::{HashState, Kernel};
use crate::lanes::{Lane, MAX_QUEUED_RUNS, SCALAR_LANE_COUNT, count_usable_lanes, hash_lanes};

/// Bytes per body in one batch. It bounds how long a batch occupies its thread, to about 1 ms.
const BATCH_BYTES: usize = 256 << 10;
/// A queue of this length is hashed even alone. A batch also starts when about half of the lanes
/// have queues of half this length, and so on, which bounds the sum of all queues.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// What a queued run counts for at least.
const MIN_RUN_COST: usize = MAX_QUEUED_BYTES / MAX_QUEUED_RUNS;

pub(crate) struct Batcher {
    kernel: Option<Kernel>,
    queues: Mutex<Slab<Queue>>,
}

struct Queue {
    /// `None` while a batch has claimed it.
    state: Option<HashState>,
    /// Of the runs that `state` covers, read again after they were hashed.
    crc: Crc64,
    /// Each run is one or more whole blocks.
    runs: VecDeque<Bytes>,
    byte_count: usize,
    /// Whether the body was dropped while claimed. The batch then removes the queue.
    is_abandoned: bool,
    released: Arc<Notify>,
}

/// The claimed blocks of several bodies, each with the key and the CRC of its queue.
type Batch = Vec<(usize, Crc64, Lane)>;

/// One body's handle to its queue.
pub(crate) struct BlockQueue {
    /// Is shared with the blocking thread that hashes for this body, if there is one.
    entry: Arc<QueueEntry>,
    /// The cost of the runs pushed since the other queues were last inspected.
    unchecked_cost: usize,
    released: Arc<Notify>,
}

/// Dropping it removes the queue.
struct QueueEntry {
    batcher: &'static Batcher,
    key: usize,
}

/// What a thread hashes for.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Like `NoBatchDue`, but leaves a scalar batch to another thread unless the queue is full.
    NoSimdBatchDue,
    NoBatchDue,
    Drained,
}

enum Progress {
    Done,
    Claimed(Batch),
    ClaimedByOther,
    ScalarBatchDue,
}

impl Batcher {
    pub fn new(kernel: Option<Kernel>) -> Self {
        Self { kernel, queues: Mutex::default() }
    }

    pub fn create_queue(&'static self, state: HashState) -> BlockQueue {
        let released = Arc::new(Notify::new());
        let queue = Queue {
            state: Some(state),
            crc: Crc64::default(),
            runs: VecDeque::new(),
            byte_count: 0,
            is_abandoned: false,
            released: released.clone(),
        };
        let entry = QueueEntry { batcher: self, key: self.queues.lock().insert(queue) };
        BlockQueue { entry: Arc::new(entry), unchecked_cost: 0, released }
    }

    fn is_batch_due(&self, queues: &Slab<Queue>, key: usize) -> bool {
        let lane_count = count_usable_lanes(self.kernel, queues.len());
        let free_bytes = MAX_QUEUED_BYTES.saturating_sub(queues[key].get_cost());
        let filled_count = queues.iter().filter(|(_, queue)| queue.can_fill_lane()).count();
        queues[key].get_cost() >= BATCH_BYTES
            && filled_count * MAX_QUEUED_BYTES >= lane_count * free_bytes
    }

    /// Claims the queue `key` and the longest others, unless it has reached `goal`.
    fn claim_lanes(&self, key: usize, goal: Goal) -> Progress {
        let mut queues = self.queues.lock();
        let is_done = match goal {
            Goal::NoSimdBatchDue | Goal::NoBatchDue => !self.is_batch_due(&queues, key),
            Goal::Drained => queues[key].is_drained(),
        };
        if is_done {
            return Progress::Done;
        }
        if queues[key].state.is_none() {
            return Progress::ClaimedByOther;
        }
        let mut ready: Vec<_> = queues
            .iter_mut()
            .filter(|(_, queue)| queue.state.is_some() && queue.byte_count > 0)
            .collect();
        ready.sort_unstable_by_key(|(other, queue)| (*other != key, Reverse(queue.byte_count)));
        ready.truncate(count_usable_lanes(self.kernel, ready.len()));
        if goal == Goal::NoSimdBatchDue
            && ready.len() <= SCALAR_LANE_COUNT
            && ready[0].1.get_cost() < MAX_QUEUED_BYTES
        {
            return Progress::ScalarBatchDue;
        }
        let byte_count = ready[0].1.byte_count.min(BATCH_BYTES);
        Progress::Claimed(
            ready
                .into_iter()
                .map(|(key, queue)| (key, queue.crc, queue.claim_lane(byte_count)))
                .collect(),
        )
    }

    fn run_batch(&self, mut batch: Batch) {
        let inputs: Vec<_> = batch.iter().map(|(.., lane)| lane.runs.clone()).collect();
        hash_lanes(self.kernel, batch.iter_mut().map(|(.., lane)| lane));
        for ((_, crc, _), runs) in batch.iter_mut().zip(inputs) {
            *crc = runs.iter().fold(*crc, |crc, run| crc.append_bytes(run));
        }
        let mut queues = self.queues.lock();
        for (key, crc, Lane { state, .. }) in batch {
            (queues[key].state, queues[key].crc) = (Some(state), crc);
            queues[key].released.notify_one();
            if queues[key].is_abandoned {
                queues.remove(key);
            }
        }
    }
}

impl Queue {
    fn get_cost(&self) -> usize {
        self.byte_count.max(self.runs.len() * MIN_RUN_COST)
    }

    fn can_fill_lane(&self) -> bool {
        self.state.is_some() && self.byte_count >= BATCH_BYTES
    }

    fn is_drained(&self) -> bool {
        self.byte_count == 0 && self.state.is_some()
    }

    fn claim_lane(&mut self, mut byte_count: usize) -> Lane {
        let mut runs = VecDeque::new();
        while byte_count > 0
            && let Some(first) = self.runs.front_mut()
        {
            let length = first.len().min(byte_count);
            runs.push_back(first.split_to(length));
            self.runs.pop_front_if(|run| run.is_empty());
            self.byte_count -= length;
            byte_count -= length;
        }
        Lane { state: self.state.take().expect("the queue is not claimed"), runs }
    }
}

impl BlockQueue {
    /// Appends `run`, which is one or more whole blocks.
    pub fn push_run(&mut self, run: Bytes) {
        let queue = &mut self.entry.batcher.queues.lock()[self.entry.key];
        self.unchecked_cost += run.len().max(MIN_RUN_COST);
        queue.byte_count += run.len();
        queue.runs.push_back(run);
    }

    /// Runs the batches that are due, which keeps the queue within about [`MAX_QUEUED_BYTES`].
    pub async fn enforce_limit(&mut self) {
        if self.unchecked_cost >= BATCH_BYTES {
            self.unchecked_cost = 0;
            self.hash_until(Goal::NoSimdBatchDue).await;
        }
    }

    /// Hashes all queued blocks.
    pub async fn finish(mut self) -> (HashState, Crc64) {
        self.hash_until(Goal::Drained).await;
        let queue = &self.entry.batcher.queues.lock()[self.entry.key];
        (queue.state.expect("an empty queue is never claimed"), queue.crc)
    }

    /// A batch contains no await point, so cancellation never leaves a queue claimed.
    async fn hash_until(&mut self, goal: Goal) {
        let QueueEntry { batcher, key } = *self.entry;
        loop {
            match batcher.claim_lanes(key, goal) {
                Progress::Done => return,
                Progress::ClaimedByOther => self.released.notified().await,
                Progress::Claimed(batch) => batcher.run_batch(batch),
                Progress::ScalarBatchDue => return self.start_background_batches(),
            }
        }
    }

    /// The thread claims its batches itself, so the body does not depend on when it starts.
    fn start_background_batches(&self) {
        if Arc::strong_count(&self.entry) > 1 {
            return;
        }
        let entry = self.entry.clone();
        tokio::task::spawn_blocking(move || {
            let QueueEntry { batcher, key } = *Arc::as_ref(&entry);
            while let Progress::Claimed(batch) = batcher.claim_lanes(key, Goal::NoBatchDue) {
                batcher.run_batch(batch);
            }
        });
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        let mut queues = self.batcher.queues.lock();
        if queues[self.key].state.is_some() {
            queues.remove(self.key);
        } else {
            queues[self.key].is_abandoned = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::{BLOCK_SIZE, list_kernels};

    fn create_batcher(kernel: Option<Kernel>) -> &'static Batcher {
        Box::leak(Box::new(Batcher::new(kernel)))
    }

    #[test]
    fn a_lone_body_is_hashed_by_another_thread_but_never_waits_for_one() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let batcher = create_batcher(list_kernels().first().copied());
            let mut queue = batcher.create_queue(HashState::MD5);
            let count_queued_bytes = || batcher.queues.lock()[0].byte_count;
            let (release, released) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || released.recv());

            for pushed_count in 1..2 * MAX_QUEUED_BYTES / BATCH_BYTES {
                queue.push_run(vec![1; BATCH_BYTES].into());
                queue.enforce_limit().await;
                let expected = (pushed_count * BATCH_BYTES).min(MAX_QUEUED_BYTES - BATCH_BYTES);
                assert_eq!(count_queued_bytes(), expected);
            }
            drop(release);
            // The only blocking thread runs its jobs in order.
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            assert_eq!(count_queued_bytes(), 0);
        });
    }

    #[tokio::test]
    async fn a_queue_dropped_during_a_batch_does_not_affect_its_successor() {
        let batcher = create_batcher(list_kernels().first().copied());
        let mut abandoned = batcher.create_queue(HashState::MD5);
        abandoned.push_run(vec![1; BLOCK_SIZE].into());
        let Progress::Claimed(batch) = batcher.claim_lanes(abandoned.entry.key, Goal::Drained)
        else {
            panic!("the queue was not claimed");
        };
        drop(abandoned);
        let successor = batcher.create_queue(HashState::MD5);
        batcher.run_batch(batch);

        assert_eq!(successor.finish().await, (HashState::MD5, Crc64::default()));
        assert!(batcher.queues.lock().is_empty());
    }

    #[tokio::test]
    async fn a_queue_stays_bounded_while_other_bodies_are_idle() {
        let batcher = create_batcher(list_kernels().first().copied());
        let mut queues: Vec<_> = (0..20).map(|_| batcher.create_queue(HashState::MD5)).collect();
        queues[0].push_run(vec![1; 2 * MAX_QUEUED_BYTES].into());
        queues[0].enforce_limit().await;
        assert!(batcher.queues.lock()[queues[0].entry.key].byte_count < MAX_QUEUED_BYTES);
    }

    #[tokio::test]
    async fn a_short_queue_is_hashed_only_in_a_full_batch() {
        for kernel in list_kernels() {
            let batcher = create_batcher(Some(kernel));
            let mut queues: Vec<_> =
                (0..kernel.lane_count).map(|_| batcher.create_queue(HashState::MD5)).collect();
            for (queue, pushed_count) in queues.iter_mut().zip(1..) {
                queue.push_run(vec![1; BATCH_BYTES].into());
                queue.enforce_limit().await;
                let queued_bytes: usize =
                    batcher.queues.lock().iter().map(|(_, queue)| queue.byte_count).sum();
                assert_eq!(queued_bytes, pushed_count % kernel.lane_count * BATCH_BYTES);
            }
        }
    }
}
