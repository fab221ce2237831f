//! Paces the periodic scans of a disk's metadata while clients write to it.
//!
//! Metadata jobs bypass the I/O scheduler's shares. A scan at full speed would therefore make its
//! disk slower than the others of its set, and uploads would skip it.

use std::time::Duration;

use tokio::time::Instant;

use crate::maintained::MaintainedReplica;

/// A scan takes one part in this many of the disk's time, as scrub does.
const SHARE_DIVISOR: u32 = 32;
const WRITE_IDLE_TIME: Duration = Duration::from_secs(1);
/// Bounds the pause after a step that has waited for something other than the disk.
const MAX_PAUSE: Duration = Duration::from_secs(2);

impl MaintainedReplica {
    /// Returns the pause after a step that began at `started_at`, in a scan that runs `concurrency`
    /// steps at a time. Returns `None` while no client writes.
    pub(crate) fn compute_scan_pause(
        &self,
        started_at: Instant,
        concurrency: usize,
    ) -> Option<Duration> {
        let pause = started_at.elapsed() * (SHARE_DIVISOR * concurrency as u32 - 1);
        self.activity.has_recent_shard(WRITE_IDLE_TIME).then_some(pause.min(MAX_PAUSE))
    }
}
