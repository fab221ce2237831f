//! The state and the stream of one client connection.

mod download;
pub(crate) mod liveness;
pub(crate) mod proxy;
mod receive_buffer;
pub(crate) mod slots;
pub(crate) mod stream;

use std::net::SocketAddr;
use std::sync::Weak;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use barrow_gateway::RequestWatch;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::slots::Slot;

pub(crate) use self::download::DownloadMeter;
pub(crate) use self::receive_buffer::ReceiveBuffer;
pub(crate) use self::slots::ConnectionSlots;

/// What a connection shares with the request that it is serving.
pub(crate) struct ConnectionState {
    /// The address that a trusted proxy has named, or else that of the TCP peer.
    pub client: SocketAddr,
    pub slot: Slot,
    pub receive_buffer: ReceiveBuffer,
    pub download: DownloadMeter,
    /// Set from the headers of a request until the end of its body.
    pub has_unread_body: AtomicBool,
    /// Set to send a `100 Continue` in a case where hyper sends none.
    pub needs_continue: AtomicBool,
    /// Set from the response to a large body until the next request.
    pub is_upload_answered: AtomicBool,
    /// Whether all of the last response has been flushed.
    pub is_flushed: AtomicBool,
    /// Set from when hyper has taken the last byte of a response until its next flush.
    pub is_response_buffered: AtomicBool,
    /// Set once the TLS session needs new keys, which only a new connection can give it.
    pub needs_new_keys: AtomicBool,
    /// Belongs to the running request, if that is a Complete.
    pub completion_watch: watch::Sender<Weak<RequestWatch>>,
    /// Keeps a stopping node running during a GetObject. The response body cannot own it, because
    /// hyper drops that while it still buffers the last bytes.
    pub drain_token: Mutex<Option<TaskTrackerToken>>,
}

impl ConnectionState {
    pub fn is_upload_finished(&self) -> bool {
        self.is_upload_answered.load(Relaxed) && self.is_flushed.load(Relaxed)
    }

    fn record_flush(&self) {
        if self.is_response_buffered.swap(false, Relaxed) {
            self.download.finish_download();
            self.is_flushed.store(true, Relaxed);
            self.slot.set_idle(true);
            *self.drain_token.lock() = None;
        }
    }
}
