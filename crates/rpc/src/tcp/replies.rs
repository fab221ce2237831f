//! The replies that wait for their connections, within one memory limit for the whole node.
//!
//! A gateway continues once a quorum has answered, so nothing slows its calls to a node with a slow
//! link. Above the limit, the connection with the longest queue loses its oldest replies. Their
//! callers time out, as after any lost message. Pausing the requests instead would bound nothing,
//! because a few kilobytes of them can produce gigabytes of replies.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::control::{MAX_BATCH_LENGTH, Message, MessageSource};
use crate::MAX_MESSAGE_SIZE;

pub(super) const MAX_QUEUED_REPLY_BYTES: usize = 8 * MAX_MESSAGE_SIZE;
/// A batch that is being sent is outside the limit. It ends with the reply that reaches this size.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Replies up to this size, such as acknowledgements, are sent first and dropped last.
const MAX_SMALL_REPLY_BYTES: usize = 4 << 10;

#[derive(Default)]
struct Queue {
    small: VecDeque<Message>,
    large: VecDeque<Message>,
    byte_count: usize,
}

#[derive(Default)]
struct Queues {
    by_connection: HashMap<u64, Queue>,
    next_connection_id: u64,
    byte_count: usize,
}

impl Queues {
    fn remove_reply(
        &mut self,
        connection_id: u64,
        pop_reply: impl FnOnce(&mut Queue) -> Option<Message>,
    ) -> Option<Message> {
        let queue = self.by_connection.get_mut(&connection_id)?;
        let reply = pop_reply(queue)?;
        queue.byte_count -= reply.count_bytes();
        self.byte_count -= reply.count_bytes();
        Some(reply)
    }

    fn drop_excess_replies(&mut self) {
        while self.byte_count > MAX_QUEUED_REPLY_BYTES
            && let Some((&id, _)) = self.by_connection.iter().max_by_key(|(_, it)| it.byte_count)
        {
            self.remove_reply(id, |it| it.large.pop_front().or_else(|| it.small.pop_front()));
            metrics::counter!("barrow_rpc_dropped_replies_total").increment(1);
        }
    }
}

/// A cheap handle to the queues of all of a node's connections.
#[derive(Clone, Default)]
pub(super) struct ReplyQueues(Arc<Mutex<Queues>>);

impl ReplyQueues {
    pub(super) fn create_queue(&self) -> (ReplySender, ReplyReceiver) {
        let mut queues = self.0.lock();
        let connection_id = queues.next_connection_id;
        queues.next_connection_id += 1;
        queues.by_connection.insert(connection_id, Queue::default());
        let sender = ReplySender { queues: self.clone(), connection_id, arrival: Arc::default() };
        (sender.clone(), ReplyReceiver(sender))
    }
}

#[derive(Clone)]
pub(super) struct ReplySender {
    queues: ReplyQueues,
    connection_id: u64,
    arrival: Arc<Notify>,
}

impl ReplySender {
    /// Does nothing if the connection has closed.
    pub(super) fn send_reply(&self, reply: Message) {
        let (mut queues, byte_count) = (self.queues.0.lock(), reply.count_bytes());
        let Some(queue) = queues.by_connection.get_mut(&self.connection_id) else { return };
        let is_small = byte_count <= MAX_SMALL_REPLY_BYTES;
        if is_small { &mut queue.small } else { &mut queue.large }.push_back(reply);
        queue.byte_count += byte_count;
        queues.byte_count += byte_count;
        queues.drop_excess_replies();
        drop(queues);
        self.arrival.notify_one();
    }
}

/// Dropping it frees the queued replies.
pub(super) struct ReplyReceiver(ReplySender);

impl ReplyReceiver {
    /// Every batch has space for a large reply, so that small ones cannot starve it.
    fn fill_batch(&self, batch: &mut Vec<Message>) {
        let (mut queues, id) = (self.0.queues.0.lock(), self.0.connection_id);
        let small = std::iter::from_fn(|| queues.remove_reply(id, |it| it.small.pop_front()));
        batch.extend(small.take(MAX_BATCH_LENGTH));
        let mut byte_count = 0;
        while byte_count < MAX_BATCH_BYTES
            && let Some(reply) = queues.remove_reply(id, |it| it.large.pop_front())
        {
            byte_count += reply.count_bytes();
            batch.push(reply);
        }
    }
}

impl MessageSource for ReplyReceiver {
    async fn receive_batch(&mut self, batch: &mut Vec<Message>) {
        self.fill_batch(batch);
        while batch.is_empty() {
            self.0.arrival.notified().await;
            self.fill_batch(batch);
        }
    }
}

impl Drop for ReplyReceiver {
    fn drop(&mut self) {
        let mut queues = self.0.queues.0.lock();
        if let Some(queue) = queues.by_connection.remove(&self.0.connection_id) {
            queues.byte_count -= queue.byte_count;
        }
    }
}
