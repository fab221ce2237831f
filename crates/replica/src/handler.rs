//! The receiving side of the three kinds of message.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::envelope::{DiskCall, NodeCall, StreamCall};
use barrow_rpc::Stream;
use bytes::Bytes;

pub trait DiskHandler<C: DiskCall>: Send + Sync + 'static {
    fn handle_call(self: &Arc<Self>, call: C) -> impl Future<Output = DiskResult<C::Reply>> + Send;
}

pub trait NodeHandler<C: NodeCall>: Send + Sync + 'static {
    fn handle_call(self: &Arc<Self>, call: C) -> impl Future<Output = C::Reply> + Send;
}

pub trait StreamHandler<C: StreamCall>: Send + Sync + 'static {
    /// `payload` is that of the first frame.
    fn serve_stream(
        self: &Arc<Self>,
        call: C,
        payload: Bytes,
        stream: Stream,
    ) -> impl Future<Output = ()> + Send;
}
