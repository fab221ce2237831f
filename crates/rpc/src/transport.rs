//! The network seam, which TCP implements in production and a model in the simulation.

use async_trait::async_trait;
use barrow_buffer::FileBytes;
use barrow_types::NodeId;
use barrow_types::version::NodeVersions;
use bytes::Bytes;
use futures::future::BoxFuture;

/// Limit of a call's request or reply, and of a frame's header.
pub const MAX_MESSAGE_SIZE: usize = 32 << 20;
/// Limit of a frame's payload.
pub const MAX_PAYLOAD_SIZE: usize = 9 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// Nothing was sent.
    #[error("cannot connect to the node: {reason}")]
    Unreachable { reason: String },
    /// The peer may have received and executed what was sent.
    #[error("the connection to the node was lost")]
    Disconnected,
    /// Nothing was sent.
    #[error("too many calls to the node are outstanding")]
    Congested,
    #[error("a message of {size} bytes exceeds the limit of {limit} bytes")]
    TooLarge { size: usize, limit: usize },
}

/// The client side of a node. `node` may be the node itself.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Queues `request` at once, and returns a future of the reply. The request is delivered at
    /// most once, also if the future is dropped. The caller applies the timeout.
    fn call(&self, node: NodeId, request: Bytes) -> BoxFuture<'static, Result<Bytes, RpcError>>;

    /// Opens a stream. The peer's [`Service`] receives it no later than its first frame.
    async fn open_stream(&self, node: NodeId) -> Result<Stream, RpcError>;

    /// Makes `node` reachable. Every lower id must be known. A node that the current
    /// configuration has under the same name keeps its address.
    fn add_node(&self, _node: NodeId, _name: &str, _address: NodeAddress) {}

    /// Returns the versions that the transport accepts from peers. The store raises them.
    fn get_versions(&self) -> NodeVersions {
        NodeVersions::default()
    }

    /// Returns whether damage to a frame's payload in transit ends its stream. Otherwise the
    /// receiver has to verify the payload. Calls and frame headers are always protected.
    fn protects_payloads(&self) -> bool {
        false
    }
}

/// The server side of a node. Each call and stream runs in its own task, which is not cancelled
/// when the peer disconnects.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    async fn handle_call(&self, request: Bytes) -> Bytes;

    async fn handle_stream(&self, stream: Stream);
}

/// An ordered, flow-controlled sequence of frames in each direction.
///
/// Dropping `sender` ends that direction after the frames already sent. Dropping `receiver` while
/// the peer still has frames to send resets the stream.
pub struct Stream {
    pub sender: Box<dyn FrameSender>,
    pub receiver: Box<dyn FrameReceiver>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    pub header: Bytes,
    /// Starts at a page-aligned address, as direct I/O requires.
    pub payload: Bytes,
}

#[async_trait]
pub trait FrameSender: Send + Sync {
    /// Sends a frame whose payload is the concatenation of `payload`, waiting while the peer is
    /// not reading. Cancelling this future resets the stream.
    async fn send_frame(&mut self, header: Bytes, payload: &[Bytes]) -> Result<(), RpcError>;

    /// Like [`Self::send_frame`]. An unencrypted connection sends `payload` without copying it.
    async fn send_file_frame(&mut self, header: Bytes, payload: FileBytes) -> Result<(), RpcError> {
        self.send_frame(header, &[copy_payload(payload)?]).await
    }
}

pub(crate) fn copy_payload(payload: FileBytes) -> Result<Bytes, RpcError> {
    payload.into_bytes().map_err(|_| RpcError::Disconnected)
}

#[async_trait]
pub trait FrameReceiver: Send + Sync {
    /// Returns `None` after the peer has ended its direction. Cancelling this future loses nothing.
    async fn receive_frame(&mut self) -> Result<Option<Frame>, RpcError>;
}

#[derive(Clone, Debug)]
pub struct NodeAddress {
    /// A name or an IP address. Under TLS, the node's certificate must be valid for it.
    pub host: String,
    pub port: u16,
}
