//! Calls, multiplexed on one connection per peer.
//!
//! A message is a [`Prefix`], whose tag is the call id, and a body. Replies may come in any order.
//! Messages that are queued while the connection's task waits for a CPU share one system call.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::connection::{Connection, write_slices};
use super::prefix::{PREFIX_SIZE, Prefix, encode_prefix};
use super::replies::ReplyQueues;
use crate::{MAX_MESSAGE_SIZE, RpcError, Service};

/// Set in the call id of a reply that exceeds the size limit. The body is then the reply's size.
const TOO_LARGE_FLAG: u64 = 1 << 63;
pub(super) const MAX_BATCH_LENGTH: usize = 256;
/// The memory that unsent requests to one peer may hold.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_SIZE;
/// What a queued message holds besides its body.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

pub(super) struct Message {
    prefix: [u8; PREFIX_SIZE],
    body: Bytes,
    _queue_permit: Option<OwnedSemaphorePermit>,
}

impl Message {
    fn new(call_id: u64, body: Bytes, queue_permit: Option<OwnedSemaphorePermit>) -> Self {
        Self { prefix: encode_prefix(call_id, &body), body, _queue_permit: queue_permit }
    }

    fn for_reply(call_id: u64, reply: Bytes) -> Self {
        if reply.len() <= MAX_MESSAGE_SIZE {
            return Self::new(call_id, reply, None);
        }
        let size = Bytes::copy_from_slice(&(reply.len() as u64).to_be_bytes());
        Self::new(call_id | TOO_LARGE_FLAG, size, None)
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.body.len() + MESSAGE_OVERHEAD_BYTES
    }
}

/// The messages that wait for one connection.
pub(super) trait MessageSource {
    /// Waits for messages, and adds them to the empty `batch`. Adds none if the source has closed.
    fn receive_batch(&mut self, batch: &mut Vec<Message>) -> impl Future<Output = ()> + Send;
}

impl MessageSource for mpsc::UnboundedReceiver<Message> {
    async fn receive_batch(&mut self, batch: &mut Vec<Message>) {
        self.recv_many(batch, MAX_BATCH_LENGTH).await;
    }
}

type CallResult = Result<Bytes, RpcError>;
type PendingCalls = Arc<Mutex<HashMap<u64, oneshot::Sender<CallResult>>>>;

/// The callers' end of a control connection. Dropping it closes the connection.
pub(super) struct CallQueue {
    requests: mpsc::UnboundedSender<Message>,
    queue_capacity: Arc<Semaphore>,
    pending_calls: PendingCalls,
    next_call_id: u64,
}

/// The connection's end of a [`CallQueue`].
pub(super) struct CallDriver {
    requests: mpsc::UnboundedReceiver<Message>,
    pending_calls: PendingCalls,
}

impl CallQueue {
    pub(super) fn new() -> (Self, CallDriver) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let pending_calls = PendingCalls::default();
        let driver = CallDriver { requests: receiver, pending_calls: pending_calls.clone() };
        let queue_capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        (Self { requests: sender, queue_capacity, pending_calls, next_call_id: 0 }, driver)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }

    pub(super) fn has_pending_calls(&self) -> bool {
        !self.pending_calls.lock().is_empty()
    }

    pub(super) fn start_call(&mut self, request: Bytes) -> Result<PendingReply, RpcError> {
        let queued_bytes = (request.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        let permit = self.queue_capacity.clone().try_acquire_many_owned(queued_bytes);
        let permit = permit.map_err(|_| RpcError::Congested)?;
        let call_id = self.next_call_id;
        self.next_call_id += 1;
        let (sender, receiver) = oneshot::channel();
        self.pending_calls.lock().insert(call_id, sender);
        let reply = PendingReply { call_id, receiver, pending_calls: self.pending_calls.clone() };
        let message = Message::new(call_id, request, Some(permit));
        self.requests.send(message).map_err(|_| RpcError::Disconnected)?;
        Ok(reply)
    }
}

/// Unregisters its call when dropped, so that calls to a stalled disk do not accumulate.
pub(super) struct PendingReply {
    call_id: u64,
    receiver: oneshot::Receiver<CallResult>,
    pending_calls: PendingCalls,
}

impl PendingReply {
    pub(super) async fn receive_reply(mut self) -> CallResult {
        (&mut self.receiver).await.unwrap_or(Err(RpcError::Disconnected))
    }
}

impl Drop for PendingReply {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.pending_calls.lock().remove(&self.call_id);
        }
    }
}

impl CallDriver {
    /// Sends requests and delivers replies until the connection or the queue closes.
    pub(super) async fn run_calls(&mut self, connection: Connection) -> io::Result<()> {
        let pending_calls = &self.pending_calls;
        exchange_messages(connection, &mut self.requests, |call_id, mut body| {
            let sender = pending_calls.lock().remove(&(call_id & !TOO_LARGE_FLAG));
            let result = if call_id & TOO_LARGE_FLAG == 0 {
                Ok(body)
            } else {
                let size = body.try_get_u64().unwrap_or(u64::MAX) as usize;
                Err(RpcError::TooLarge { size, limit: MAX_MESSAGE_SIZE })
            };
            if let Some(sender) = sender {
                _ = sender.send(result);
            }
        })
        .await
    }

    /// Closes the queue and answers every pending call with `error`.
    pub(super) fn fail_calls(self, error: &RpcError) {
        drop(self.requests);
        for (_, sender) in self.pending_calls.lock().drain() {
            _ = sender.send(Err(error.clone()));
        }
    }
}

/// Answers the calls that arrive on `connection` until it closes.
pub(super) async fn serve_calls(
    connection: Connection,
    service: Arc<dyn Service>,
    reply_queues: &ReplyQueues,
) {
    let (replies, mut reply_queue) = reply_queues.create_queue();
    _ = exchange_messages(connection, &mut reply_queue, |call_id, request| {
        let (service, replies) = (service.clone(), replies.clone());
        tokio::spawn(async move {
            replies.send_reply(Message::for_reply(call_id, service.handle_call(request).await));
        });
    })
    .await;
}

/// Returns `Ok` when `outgoing` closes, and an error when the connection does.
async fn exchange_messages(
    mut connection: Connection,
    outgoing: &mut impl MessageSource,
    handle_message: impl FnMut(u64, Bytes),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(&mut connection.socket);
    tokio::select! {
        result = read_messages(reader, handle_message) => result,
        result = write_messages(writer, outgoing) => result,
    }
}

/// Passes the id and body of each message to `handle_message`, until `reader` fails or ends.
pub async fn read_messages(
    reader: impl AsyncRead + Unpin,
    mut handle_message: impl FnMut(u64, Bytes),
) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        let mut prefix = [0; PREFIX_SIZE];
        reader.read_exact(&mut prefix).await?;
        let prefix = Prefix::from_bytes(&prefix)?;
        let mut body = vec![0; prefix.body_size];
        reader.read_exact(&mut body).await?;
        prefix.verify_body(&body)?;
        handle_message(prefix.tag, body.into());
    }
}

async fn write_messages(
    mut writer: impl AsyncWrite + Unpin,
    outgoing: &mut impl MessageSource,
) -> io::Result<()> {
    let mut batch = Vec::new();
    loop {
        outgoing.receive_batch(&mut batch).await;
        if batch.is_empty() {
            return Ok(());
        }
        let mut slices = Vec::with_capacity(2 * batch.len());
        for message in &batch {
            slices.extend([IoSlice::new(&message.prefix), IoSlice::new(&message.body)]);
        }
        write_slices(&mut writer, &mut slices).await?;
        batch.clear();
    }
}
