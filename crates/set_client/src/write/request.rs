//! One request to write a part, and whether its failure is definite.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_types::{PartNumber, Timestamp};
use tokio::sync::SetOnce;

/// An UploadPart or UploadPartCopy. The caller keeps it, so that it can still ask
/// [`may_take_effect`](Self::may_take_effect) after it has cancelled the write.
pub struct PartRequest {
    pub number: PartNumber,
    pub signed_at: Option<Timestamp>,
    /// With a longer delay at its disks, the request fails before it reads the body.
    pub delay_limit: Duration,
    /// Whether the client has already used an attempt, so that it may have none left after this one.
    pub is_retry: bool,
    /// Set once the disks have accepted the attempt, before its body is read.
    pub opened: SetOnce<()>,
    has_sent_commit: AtomicBool,
}

impl PartRequest {
    /// `signed_at` is the client's time when it sent the request. A request without one is never
    /// refused as stale.
    pub fn new(number: PartNumber, signed_at: Option<Timestamp>) -> Self {
        Self {
            number,
            signed_at,
            delay_limit: Duration::MAX,
            is_retry: false,
            opened: SetOnce::new(),
            has_sent_commit: AtomicBool::new(false),
        }
    }

    /// Returns whether a Commit has been sent. Until then, a failed attempt can never win.
    pub fn may_take_effect(&self) -> bool {
        self.has_sent_commit.load(Relaxed)
    }

    pub(crate) fn record_commit(&self) {
        self.has_sent_commit.store(true, Relaxed);
    }
}
