//! The outbox queues that this node's swaps have created, on their way to its delivery workers.

use barrow_protocol::records::OutboxQueue;
use barrow_types::{ObjectKey, SetId};
use tokio::sync::{Mutex, mpsc};

/// The coordinator of its set finds a queue that does not fit.
const CAPACITY: usize = 4096;

/// A queue that 9 members of `set` have accepted.
pub struct NewQueue {
    pub set: SetId,
    pub key: ObjectKey,
    pub queue: OutboxQueue,
}

pub struct NewQueues {
    sender: mpsc::Sender<NewQueue>,
    receiver: Mutex<mpsc::Receiver<NewQueue>>,
}

impl Default for NewQueues {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(CAPACITY);
        Self { sender, receiver: Mutex::new(receiver) }
    }
}

impl NewQueues {
    pub(crate) fn push_queue(&self, queue: NewQueue) {
        _ = self.sender.try_send(queue);
    }

    pub async fn pop_queue(&self) -> NewQueue {
        self.receiver.lock().await.recv().await.expect("this struct keeps a sender")
    }
}
