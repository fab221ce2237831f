//! The part of a disk's scrub that status and the admin command reach.

use std::time::Duration;

use barrow_protocol::reports::ScrubStatus;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The part of a disk's scrub that status and the admin command reach.
#[derive(Default)]
pub struct Scrubber {
    pub status: Mutex<ScrubStatus>,
    /// Notified with `status` locked.
    pub requested: Notify,
    /// During a scheduled pass, when it should have reached its current position. A pass that an
    /// operator requested runs as fast as it can.
    pub due_at: Mutex<Option<Instant>>,
}

impl Scrubber {
    pub fn get_status(&self) -> ScrubStatus {
        ScrubStatus { has_pass_ids: true, ..*self.status.lock() }
    }

    /// Returns how far a scheduled pass is behind. It also grows while the pass is stuck.
    pub fn get_lag(&self) -> Duration {
        self.due_at.lock().map_or(Duration::ZERO, |due_at| due_at.elapsed())
    }

    pub fn request_pass(&self) {
        let mut status = self.status.lock();
        (status.is_running, status.completed_fraction) = (true, 0.0);
        status.is_requested = true;
        self.requested.notify_one();
    }

    /// Lets a requested pass continue at the pace of a scheduled one.
    pub fn cancel_request(&self) {
        let mut status = self.status.lock();
        if std::mem::take(&mut status.is_requested) {
            *self.due_at.lock() = Some(Instant::now());
        }
    }

    /// Starts the schedule of the current pass, unless it has one or was requested.
    pub(crate) fn start_schedule(&self) {
        let status = self.status.lock();
        if !status.is_requested {
            self.due_at.lock().get_or_insert_with(Instant::now);
        }
    }

    /// Returns whether another pass has been requested meanwhile.
    pub(crate) fn finish_pass(&self, has_skipped_files: bool) -> bool {
        let mut status = self.status.lock();
        *self.due_at.lock() = None;
        if !has_skipped_files {
            status.verified_pass = status.started_pass;
        }
        status.completed_passes += 1;
        status.completed_fraction = 1.0;
        status.is_running = self.requested.notified().now_or_never().is_some();
        status.is_requested &= status.is_running;
        status.is_running
    }
}
