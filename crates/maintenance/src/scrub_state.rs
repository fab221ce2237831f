//! The part of a disk's scrub that status and the admin command reach.

use barrow_protocol::reports::ScrubStatus;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The part of a disk's scrub that status and the admin command reach.
#[derive(Default)]
pub struct Scrubber {
    pub status: Mutex<ScrubStatus>,
    /// Notified with `status` locked.
    pub requested: Notify,
}

impl Scrubber {
    pub fn get_status(&self) -> ScrubStatus {
        *self.status.lock()
    }

    pub fn request_pass(&self) {
        let mut status = self.status.lock();
        (status.is_running, status.completed_fraction) = (true, 0.0);
        self.requested.notify_one();
    }

    /// Returns whether another pass has been requested meanwhile.
    pub(crate) fn finish_pass(&self) -> bool {
        let mut status = self.status.lock();
        status.completed_passes += 1;
        status.completed_fraction = 1.0;
        status.is_running = self.requested.notified().now_or_never().is_some();
        status.is_running
    }
}
