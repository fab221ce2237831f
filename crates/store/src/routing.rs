//! The server side of node-to-node messages.
//!
//! A module defines a message by implementing [`DiskCall`], [`NodeCall`] or [`StreamCall`], and
//! adds it to the [`Router`]. On the wire a request is its method name and a disk index, followed
//! by the message. Changing the fields of a released message requires a new method name.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use barrow_disk::{DiskError, DiskReport};
use barrow_rpc::{Service, Stream};
use barrow_types::encoding::{decode_value, encode_value};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::local_disks::LocalDisk;
use crate::{CallError, Store};

pub(crate) const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) trait Message: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {}

/// A request to one disk. Its reply travels with the disk's [`DiskReport`].
pub(crate) trait DiskCall: Message {
    const METHOD: &str;
    const TIMEOUT: Duration = DEFAULT_CALL_TIMEOUT;
    /// Whether a disk that has not caught up yet may answer.
    const ALLOWS_CATCHING_UP: bool = false;
    type Reply: Message;

    fn execute(
        self,
        store: &Store,
        disk: &LocalDisk,
    ) -> impl Future<Output = Result<Self::Reply, DiskError>> + Send;
}

/// A request to a node as a whole.
pub(crate) trait NodeCall: Message {
    const METHOD: &str;
    const TIMEOUT: Duration = DEFAULT_CALL_TIMEOUT;
    type Reply: Message;

    fn execute(self, store: &Store) -> impl Future<Output = Self::Reply> + Send;
}

/// The header of the first frame of a stream to one disk. If the disk is unavailable, the stream
/// ends without a frame.
pub(crate) trait StreamCall: Message {
    const METHOD: &str;

    /// `payload` is that of the first frame.
    fn serve_stream(
        self,
        store: &Store,
        disk: &LocalDisk,
        payload: Bytes,
        stream: Stream,
    ) -> impl Future<Output = ()> + Send;
}

/// Why a node did not execute a call.
#[derive(Serialize, Deserialize)]
pub(crate) enum Refusal {
    Unsupported,
    DiskUnavailable,
}

impl From<Refusal> for CallError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Unsupported => Self::Unsupported,
            Refusal::DiskUnavailable => Self::DiskUnavailable,
        }
    }
}

/// The wire form of a reply.
pub(crate) type Response<T> = Result<T, Refusal>;
pub(crate) type DiskOutcome<T> = (DiskReport, Result<T, DiskError>);

pub(crate) fn encode_request(method: &str, disk_index: u16, message: &impl Serialize) -> Bytes {
    encode_value(&(method, disk_index, message))
}

struct Request<'a> {
    method: &'a str,
    disk_index: u16,
    message: &'a [u8],
}

impl<'a> Request<'a> {
    fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        let ((method, disk_index), message) = postcard::take_from_bytes(bytes).ok()?;
        Some(Self { method, disk_index, message })
    }

    fn decode_message<M: Message>(&self) -> Option<M> {
        decode_value("request", self.message).ok()
    }
}

type CallHandler = for<'a> fn(&'a Store, &Request) -> Option<BoxFuture<'a, Bytes>>;
type StreamHandler = for<'a> fn(&'a Store, &Request, Bytes, Stream) -> Option<BoxFuture<'a, ()>>;

#[derive(Default)]
pub(crate) struct Router {
    calls: BTreeMap<&'static str, CallHandler>,
    streams: BTreeMap<&'static str, StreamHandler>,
}

impl Router {
    pub(crate) fn add_disk_call<C: DiskCall>(&mut self) {
        insert_handler(&mut self.calls, C::METHOD, |store, request| {
            let response =
                execute_on_disk::<C>(store, request.disk_index, request.decode_message()?);
            Some(response.map(|response| encode_value(&response)).boxed())
        });
    }

    pub(crate) fn add_node_call<C: NodeCall>(&mut self) {
        insert_handler(&mut self.calls, C::METHOD, |store, request| {
            let reply = request.decode_message::<C>()?.execute(store);
            Some(reply.map(|reply| encode_value(&Response::Ok(reply))).boxed())
        });
    }

    pub(crate) fn add_stream_call<C: StreamCall>(&mut self) {
        insert_handler(&mut self.streams, C::METHOD, |store, request, payload, stream| {
            let call: C = request.decode_message()?;
            let disk = store.get_ready_disk(request.disk_index)?;
            Some(async move { call.serve_stream(store, &disk, payload, stream).await }.boxed())
        });
    }
}

fn insert_handler<H>(handlers: &mut BTreeMap<&'static str, H>, method: &'static str, handler: H) {
    assert!(handlers.insert(method, handler).is_none(), "method {method} has two handlers");
}

async fn execute_on_disk<C: DiskCall>(
    store: &Store,
    disk_index: u16,
    call: C,
) -> Response<DiskOutcome<C::Reply>> {
    let disk = if C::ALLOWS_CATCHING_UP {
        store.get_open_disk(disk_index)
    } else {
        store.get_ready_disk(disk_index)
    };
    let disk = disk.ok_or(Refusal::DiskUnavailable)?;
    let result = call.execute(store, &disk).await;
    Ok((disk.get_report(), result))
}

#[async_trait]
impl Service for Store {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        let handling = Request::from_bytes(&request)
            .and_then(|request| self.router.calls.get(request.method)?(self, &request));
        match handling {
            Some(response) => response.await,
            None => encode_value(&Response::<()>::Err(Refusal::Unsupported)),
        }
    }

    async fn handle_stream(&self, mut stream: Stream) {
        let Ok(Some(frame)) = stream.receiver.receive_frame().await else { return };
        let handling = Request::from_bytes(&frame.header).and_then(|request| {
            self.router.streams.get(request.method)?(self, &request, frame.payload, stream)
        });
        if let Some(serving) = handling {
            serving.await;
        }
    }
}
