//! Gives client connections a small kernel receive buffer while the admission queue is long.
//!
//! A waiting request fills its buffer. An open connection cannot shrink it without dropping bytes
//! of the window that it has advertised, so the listener's size changes instead, and a connection
//! of the wrong size is closed after a response. See `journal/admission.md`.

use std::io;
use std::os::fd::AsFd;

use barrow_config::S3Config;
use socket2::SockRef;

/// Linux doubles it, which gives a window of about 60 kB.
const SMALL_SIZE: usize = 32 << 10;
/// The queue of a normal peak has about 100 requests.
const LONG_QUEUE_DEPTH: usize = 192;
/// Within this distance of [`LONG_QUEUE_DEPTH`], connections of both sizes stay open.
const DEPTH_HYSTERESIS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReceiveBuffer {
    /// `s3.receive_buffer_size`.
    Configured,
    Small,
}

impl ReceiveBuffer {
    pub fn for_queue_depth(queue_depth: usize) -> Self {
        if queue_depth > LONG_QUEUE_DEPTH { Self::Small } else { Self::Configured }
    }

    pub fn from_socket(socket: &impl AsFd) -> Self {
        match SockRef::from(socket).recv_buffer_size() {
            Ok(size) if size <= 2 * SMALL_SIZE => Self::Small,
            _ => Self::Configured,
        }
    }

    /// Applies to the connections whose handshake starts after this call.
    pub fn configure_listener(self, listener: &impl AsFd, config: &S3Config) -> io::Result<()> {
        SockRef::from(listener).set_recv_buffer_size(match self {
            Self::Configured => config.receive_buffer_size.as_u64() as usize,
            Self::Small => SMALL_SIZE,
        })
    }

    /// Returns whether a connection with this buffer should be closed at `queue_depth`.
    pub fn needs_replacement(self, queue_depth: usize) -> bool {
        self != Self::for_queue_depth(queue_depth)
            && queue_depth.abs_diff(LONG_QUEUE_DEPTH) > DEPTH_HYSTERESIS
    }
}
