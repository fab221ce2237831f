//! Fills SIMD lanes with the blocks of concurrent bodies.
//!
//! A body queues its blocks instead of hashing them. When its queue is full, or the body ends, its
//! task claims the longest queues of other bodies too, and hashes all of them in one batch. There
//! is no hashing thread and no timer, and a body that finds no company is hashed alone.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;

use crate::kernel::{HashState, Kernel};
use crate::lanes::{Lane, MAX_QUEUED_BYTES, MIN_RUN_COST, hash_lanes, select_kernel};

/// Bytes per body in one batch. It bounds how long a batch occupies its thread, to about 1 ms.
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Batcher {
    kernel: Option<Kernel>,
    queues: Mutex<Slab<Queue>>,
}

struct Queue {
    /// `None` while a batch has claimed it.
    state: Option<HashState>,
    /// Each run is one or more whole blocks.
    runs: VecDeque<Bytes>,
    byte_count: usize,
    /// Whether the body was dropped while claimed. The batch then removes the queue.
    is_abandoned: bool,
    released: Arc<Notify>,
}

/// The claimed blocks of several bodies, each with the key of its queue.
type Batch = Vec<(usize, Lane)>;

/// One body's handle to its queue.
pub(crate) struct BlockQueue<'a> {
    batcher: &'a Batcher,
    key: usize,
    released: Arc<Notify>,
}

enum Progress {
    Done,
    Claimed(Batch),
    ClaimedByOther,
}

impl Batcher {
    pub fn new(kernel: Option<Kernel>) -> Self {
        Self { kernel, queues: Mutex::default() }
    }

    pub fn create_queue(&self, state: HashState) -> BlockQueue<'_> {
        let released = Arc::new(Notify::new());
        let queue = Queue {
            state: Some(state),
            runs: VecDeque::new(),
            byte_count: 0,
            is_abandoned: false,
            released: released.clone(),
        };
        BlockQueue { batcher: self, key: self.queues.lock().insert(queue), released }
    }

    /// Claims the queue `key` and the longest others, unless `is_done` holds for it.
    fn claim_lanes(&self, key: usize, is_done: fn(&Queue) -> bool) -> Progress {
        let mut queues = self.queues.lock();
        if is_done(&queues[key]) {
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
        ready.truncate(
            select_kernel(self.kernel, ready.len()).map_or(1, |kernel| kernel.lane_count),
        );
        let byte_count = ready[0].1.byte_count.min(BATCH_BYTES);
        Progress::Claimed(
            ready.into_iter().map(|(key, queue)| (key, queue.claim_lane(byte_count))).collect(),
        )
    }

    fn run_batch(&self, mut batch: Batch) {
        hash_lanes(self.kernel, batch.iter_mut().map(|(_, lane)| lane));
        let mut queues = self.queues.lock();
        for (key, Lane { state, .. }) in batch {
            queues[key].state = Some(state);
            queues[key].released.notify_one();
            if queues[key].is_abandoned {
                queues.remove(key);
            }
        }
    }
}

impl Queue {
    fn has_space(&self) -> bool {
        self.byte_count.max(self.runs.len() * MIN_RUN_COST) <= MAX_QUEUED_BYTES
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

impl BlockQueue<'_> {
    /// Appends `run`, which is one or more whole blocks.
    pub fn push_run(&mut self, run: Bytes) {
        let queue = &mut self.batcher.queues.lock()[self.key];
        queue.byte_count += run.len();
        queue.runs.push_back(run);
    }

    /// Hashes until the queue is within [`MAX_QUEUED_BYTES`].
    pub async fn enforce_limit(&mut self) {
        self.hash_until(Queue::has_space).await;
    }

    /// Hashes all queued blocks.
    pub async fn finish(mut self) -> HashState {
        self.hash_until(Queue::is_drained).await;
        self.batcher.queues.lock()[self.key].state.expect("an empty queue is never claimed")
    }

    /// A batch contains no await point, so cancellation never leaves a queue claimed.
    async fn hash_until(&mut self, is_done: fn(&Queue) -> bool) {
        loop {
            match self.batcher.claim_lanes(self.key, is_done) {
                Progress::Done => return,
                Progress::ClaimedByOther => self.released.notified().await,
                Progress::Claimed(batch) => self.batcher.run_batch(batch),
            }
        }
    }
}

impl Drop for BlockQueue<'_> {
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

    #[tokio::test]
    async fn a_queue_dropped_during_a_batch_does_not_affect_its_successor() {
        let batcher = Batcher::new(list_kernels().first().copied());
        let mut abandoned = batcher.create_queue(HashState::MD5);
        abandoned.push_run(vec![1; BLOCK_SIZE].into());
        let Progress::Claimed(batch) = batcher.claim_lanes(abandoned.key, Queue::is_drained) else {
            panic!("the queue was not claimed");
        };
        drop(abandoned);
        let successor = batcher.create_queue(HashState::MD5);
        batcher.run_batch(batch);

        assert_eq!(successor.finish().await, HashState::MD5);
        assert!(batcher.queues.lock().is_empty());
    }

    #[tokio::test]
    async fn a_queue_stays_bounded_while_other_bodies_are_idle() {
        let batcher = Batcher::new(list_kernels().first().copied());
        let mut queues: Vec<_> = (0..20).map(|_| batcher.create_queue(HashState::MD5)).collect();
        queues[0].push_run(vec![1; 2 * MAX_QUEUED_BYTES].into());
        queues[0].enforce_limit().await;
        assert_eq!(batcher.queues.lock()[queues[0].key].byte_count, MAX_QUEUED_BYTES);
    }
}
