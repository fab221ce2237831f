//! A [`Stream`] on a connection of its own.
//!
//! The caller's task reads and writes the socket itself, so a payload passes through no queue and
//! is not copied in user space.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_buffer::FileBytes;
use bytes::Bytes;
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::connection::Connection;
use super::frame::{FramePrefix, FrameReader, write_end_marker, write_frame};
use super::half::{Half, split_connection};
use crate::transport::copy_payload;
use crate::{Frame, FrameReceiver, FrameSender, RpcError, Stream};

/// How long the end markers may take once the sender and the receiver are both dropped.
const END_TIMEOUT: Duration = Duration::from_secs(30);

/// Starts a stream. `release_connection` runs if both directions end with their marker.
pub(super) fn create_stream(
    connection: Connection,
    release_connection: impl FnOnce(Connection) + Send + 'static,
) -> Stream {
    let [write_half, read_half] = split_connection(connection, release_connection);
    let stream_dropped = CancellationToken::new();
    let finisher = Arc::new(Finisher {
        runtime: Handle::current(),
        _drop_guard: stream_dropped.clone().drop_guard(),
        stream_dropped,
    });
    let sender = TcpSender { half: Some(write_half), finisher: finisher.clone() };
    let receiver = TcpReceiver {
        half: Some(read_half),
        reader: FrameReader::default(),
        has_ended: false,
        finisher,
    };
    Stream { sender: Box::new(sender), receiver: Box::new(receiver) }
}

/// Exchanges the end markers on behalf of `drop`, which cannot wait.
struct Finisher {
    runtime: Handle,
    stream_dropped: CancellationToken,
    _drop_guard: DropGuard,
}

impl Finisher {
    fn run_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        let mut future = future.boxed();
        // The socket is usually ready, which saves a task.
        if future.as_mut().now_or_never().is_some() {
            return;
        }
        let stream_dropped = self.stream_dropped.clone();
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = future => {}
                () = stream_dropped.cancelled().then(|()| sleep(END_TIMEOUT)) => {}
            }
        });
    }
}

struct TcpSender {
    half: Option<Half>,
    finisher: Arc<Finisher>,
}

#[async_trait]
impl FrameSender for TcpSender {
    async fn send_frame(&mut self, header: Bytes, payload: &[Bytes]) -> Result<(), RpcError> {
        let prefix = FramePrefix::for_frame(&header, payload)?;
        self.run_write(async |half| write_frame(half, prefix, &header, payload).await).await
    }

    async fn send_file_frame(&mut self, header: Bytes, payload: FileBytes) -> Result<(), RpcError> {
        let pages = match payload {
            FileBytes::Piped(pages) if self.half.as_ref().is_some_and(Half::is_plain) => pages,
            payload => return self.send_frame(header, &[copy_payload(payload)?]).await,
        };
        let prefix = FramePrefix::new(&header, pages.len())?;
        self.run_write(async |half| {
            write_frame(half, prefix, &header, &[]).await?;
            half.splice_pages(pages).await
        })
        .await
    }
}

impl TcpSender {
    async fn run_write(
        &mut self,
        write: impl AsyncFnOnce(&mut Half) -> io::Result<()>,
    ) -> Result<(), RpcError> {
        // This future owns the half, so that cancelling it mid-frame closes the connection.
        let mut half = self.half.take().ok_or(RpcError::Disconnected)?;
        if write(&mut half).await.is_err() {
            half.fail_direction();
            return Err(RpcError::Disconnected);
        }
        self.half = Some(half);
        Ok(())
    }
}

impl Drop for TcpSender {
    fn drop(&mut self) {
        let Some(mut half) = self.half.take() else { return };
        self.finisher.run_detached(async move {
            match write_end_marker(&mut half).await {
                Ok(()) => half.finish_direction(),
                Err(_) => half.fail_direction(),
            }
        });
    }
}

struct TcpReceiver {
    half: Option<Half>,
    reader: FrameReader,
    has_ended: bool,
    finisher: Arc<Finisher>,
}

#[async_trait]
impl FrameReceiver for TcpReceiver {
    async fn receive_frame(&mut self) -> Result<Option<Frame>, RpcError> {
        if let Some(half) = &mut self.half {
            match self.reader.read_frame(half).await {
                Ok(Some(frame)) => return Ok(Some(frame)),
                result => self.has_ended = result.is_ok(),
            }
        }
        let half = self.half.take();
        if !self.has_ended {
            return Err(RpcError::Disconnected);
        }
        if let Some(half) = half {
            half.finish_direction();
        }
        Ok(None)
    }
}

impl Drop for TcpReceiver {
    fn drop(&mut self) {
        let Some(mut half) = self.half.take() else { return };
        let mut reader = std::mem::take(&mut self.reader);
        self.finisher.run_detached(async move {
            if reader.read_end_marker(&mut half).await.is_ok() {
                half.finish_direction();
            }
        });
    }
}
