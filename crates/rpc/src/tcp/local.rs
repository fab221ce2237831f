//! Calls and streams from a node to itself, which need no socket.

use std::sync::Arc;

use async_trait::async_trait;
use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::sync::mpsc;

use super::frame::FramePrefix;
use crate::{Frame, FrameReceiver, FrameSender, RpcError, Service, Stream};

/// About as much as the socket buffers of a remote stream hold.
const CHANNEL_FRAME_COUNT: usize = 2;

pub(super) fn call_service(
    service: Arc<dyn Service>,
    request: Bytes,
) -> BoxFuture<'static, Result<Bytes, RpcError>> {
    let task = tokio::spawn(async move { service.handle_call(request).await });
    task.map_err(|_| RpcError::Disconnected).boxed()
}

pub(super) fn open_stream(service: Arc<dyn Service>) -> Stream {
    let (sender, service_receiver) = create_channel();
    let (service_sender, receiver) = create_channel();
    let service_stream = Stream { sender: service_sender, receiver: service_receiver };
    tokio::spawn(async move { service.handle_stream(service_stream).await });
    Stream { sender, receiver }
}

fn create_channel() -> (Box<dyn FrameSender>, Box<dyn FrameReceiver>) {
    let (frames, receiver) = mpsc::channel(CHANNEL_FRAME_COUNT + 1);
    let end_permit = frames.clone().try_reserve_owned().expect("a new channel has capacity");
    let sender = LocalSender(Some((frames, end_permit)));
    (Box::new(sender), Box::new(LocalReceiver { receiver, has_ended: false }))
}

/// `None` is the end marker. A channel that closes without it was reset.
type Item = Option<Frame>;

/// The permit reserves space for the end marker.
struct LocalSender(Option<(mpsc::Sender<Item>, mpsc::OwnedPermit<Item>)>);

#[async_trait]
impl FrameSender for LocalSender {
    async fn send_frame(&mut self, header: Bytes, payload: &[Bytes]) -> Result<(), RpcError> {
        FramePrefix::for_frame(&header, payload)?;
        // This future owns the channel, so that cancelling it resets the stream.
        let (frames, end_permit) = self.0.take().ok_or(RpcError::Disconnected)?;
        let permit = frames.reserve().await.map_err(|_| RpcError::Disconnected)?;
        let payload = match payload {
            [] => Bytes::new(),
            [chunk] if chunk.as_ptr().addr().is_multiple_of(ALIGNMENT) => chunk.clone(),
            chunks => AlignedBuffer::from_chunks(chunks).freeze(),
        };
        permit.send(Some(Frame { header, payload }));
        self.0 = Some((frames, end_permit));
        Ok(())
    }
}

impl Drop for LocalSender {
    fn drop(&mut self) {
        if let Some((_, end_permit)) = self.0.take() {
            end_permit.send(None);
        }
    }
}

struct LocalReceiver {
    receiver: mpsc::Receiver<Item>,
    has_ended: bool,
}

#[async_trait]
impl FrameReceiver for LocalReceiver {
    async fn receive_frame(&mut self) -> Result<Option<Frame>, RpcError> {
        if self.has_ended {
            return Ok(None);
        }
        let item = self.receiver.recv().await.ok_or(RpcError::Disconnected)?;
        self.has_ended = item.is_none();
        Ok(item)
    }
}
