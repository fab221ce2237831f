//! Timing of a request body: the wait for `100 Continue`, injected faults and the idle timeout.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use http_body::Frame;
use http_body_util::StreamBody;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::link::Link;

const TRICKLE_WRITES_PER_SECOND: u64 = 10;

pub(crate) type Chunks = Box<dyn Iterator<Item = Bytes> + Send>;
pub(crate) type RequestBody = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

/// Misbehaviour of a client while it sends a body. Offsets count bytes on the wire.
#[derive(Clone, Debug)]
pub enum BodyFault {
    /// Limits the transfer rate.
    Trickle { bytes_per_second: u64 },
    /// Sends nothing after `offset` until `resume` is cancelled.
    Pause { offset: u64, resume: CancellationToken },
    /// Closes the connection at `offset`.
    Disconnect { offset: u64 },
}

/// Signals that pass between one attempt and its body, which the connection's task polls.
#[derive(Default)]
pub(crate) struct BodySignals {
    pub continue_received: Notify,
    chunk_sent: Notify,
}

impl BodySignals {
    /// Stock clients send the body anyway when the server stays silent for `continue_timeout`.
    async fn wait_for_continue(&self, continue_timeout: Option<Duration>) {
        if let Some(duration) = continue_timeout {
            _ = timeout(duration, self.continue_received.notified()).await;
        }
    }

    /// Returns once the connection has taken no chunk for `duration`.
    pub async fn wait_until_idle(&self, duration: Duration) {
        while timeout(duration, self.chunk_sent.notified()).await.is_ok() {}
    }
}

pub(crate) fn build_body(
    chunks: Chunks,
    continue_timeout: Option<Duration>,
    fault: Option<BodyFault>,
    link: Option<Arc<Link>>,
    signals: Arc<BodySignals>,
) -> RequestBody {
    let sender = BodySender {
        chunks,
        pending: Bytes::new(),
        offset: 0,
        continue_timeout,
        fault,
        link,
        signals,
    };
    let frames = stream::unfold(sender, |mut sender| async {
        Some((sender.take_chunk().await?.map(Frame::data), sender))
    });
    StreamBody::new(frames.fuse().boxed())
}

pub(crate) fn build_streaming_body(
    chunks: BoxStream<'static, io::Result<Bytes>>,
    continue_timeout: Option<Duration>,
    signals: Arc<BodySignals>,
) -> RequestBody {
    let frames = async move {
        signals.wait_for_continue(continue_timeout).await;
        chunks.inspect(move |_| signals.chunk_sent.notify_one()).map_ok(Frame::data)
    };
    StreamBody::new(frames.flatten_stream().boxed())
}

struct BodySender {
    chunks: Chunks,
    /// The rest of a chunk that a fault has split.
    pending: Bytes,
    offset: u64,
    continue_timeout: Option<Duration>,
    fault: Option<BodyFault>,
    link: Option<Arc<Link>>,
    signals: Arc<BodySignals>,
}

impl BodySender {
    async fn take_chunk(&mut self) -> Option<io::Result<Bytes>> {
        self.signals.wait_for_continue(self.continue_timeout.take()).await;
        if self.pending.is_empty() {
            self.pending = self.chunks.next()?;
            if let Some(link) = &self.link {
                link.transmit_bytes(self.pending.len() as u64).await;
            }
        }
        Some(self.apply_fault().await.map(|length| {
            self.offset += length;
            self.signals.chunk_sent.notify_one();
            self.pending.split_to(length as usize)
        }))
    }

    /// Waits as long as the fault requires, and returns how many pending bytes may follow.
    async fn apply_fault(&mut self) -> io::Result<u64> {
        let available = self.pending.len() as u64;
        match &self.fault {
            None => Ok(available),
            Some(BodyFault::Trickle { bytes_per_second }) => {
                let length = (bytes_per_second / TRICKLE_WRITES_PER_SECOND).clamp(1, available);
                sleep(Duration::from_secs_f64(length as f64 / *bytes_per_second as f64)).await;
                Ok(length)
            }
            Some(BodyFault::Pause { offset, .. } | BodyFault::Disconnect { offset })
                if self.offset < *offset =>
            {
                Ok(available.min(offset - self.offset))
            }
            Some(BodyFault::Pause { resume, .. }) => {
                resume.cancelled().await;
                Ok(available)
            }
            Some(BodyFault::Disconnect { .. }) => {
                // hyper flushes its buffer only when the body is pending.
                tokio::task::yield_now().await;
                Err(io::Error::other("injected disconnect"))
            }
        }
    }
}
