//! Authenticated node-to-node calls and streams.
//!
//! This crate moves opaque bytes; the messages belong to `barrow-protocol`. A node sends through a
//! [`Transport`] and answers through a [`Service`]. Calls are small and share one connection per
//! peer. A [`Stream`] has a connection to itself, so neither a call nor another stream ever waits
//! behind its bytes.

mod tcp;
mod tls;
mod transport;

pub use tcp::{TcpOptions, TcpTransport, bind_listener};
pub use tls::{TlsError, TlsIdentity};
pub use transport::{
    Frame, FrameReceiver, FrameSender, MAX_MESSAGE_SIZE, MAX_PAYLOAD_SIZE, NodeAddress, RpcError,
    Service, Stream, Transport,
};

/// The parsers of the wire format, exported for fuzzing.
pub mod wire {
    pub use crate::tcp::control::read_messages;
    pub use crate::tcp::frame::FrameReader;
    pub use crate::tcp::prefix::{PREFIX_SIZE, encode_prefix};
}
