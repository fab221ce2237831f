//! Limits repair's small reads beside clients by bytes.
//!
//! The disk's scheduler runs several small reads at once, and a client's read cannot overtake what the
//! drive has queued. Large reads need no limit here, because a disk that seeks runs each alone.

use std::time::Duration;

use barrow_disk::{DiskLoad, IoClass, MIN_LARGE_READ_BYTES};
use tokio::sync::{Semaphore, SemaphorePermit};

const CLIENT_IDLE_TIME: Duration = Duration::from_secs(5);
/// A read waits for the disk scheduler's whole window of clients' jobs, so repair gets only the share
/// of the disk that it has of that window. This leaves the share to the scheduler.
const MAX_BYTES_IN_FLIGHT: u64 = 1 << 20;
/// What a read counts at least, as an allowance for its seek.
const MIN_READ_COST_BYTES: u64 = 128 << 10;

pub struct ReadLimits(Semaphore);

impl Default for ReadLimits {
    fn default() -> Self {
        Self(Semaphore::new(MAX_BYTES_IN_FLIGHT as usize))
    }
}

impl ReadLimits {
    /// Waits until a read of `size` bytes may go to a disk with `load`.
    pub(crate) async fn acquire_lock(
        &self,
        class: IoClass,
        size: u64,
        load: DiskLoad,
    ) -> Option<SemaphorePermit<'_>> {
        let has_clients = load.client_idle_time.is_some_and(|time| time < CLIENT_IDLE_TIME);
        if class != IoClass::Repair || size >= MIN_LARGE_READ_BYTES || !has_clients {
            return None;
        }
        self.0.acquire_many(size.clamp(MIN_READ_COST_BYTES, MAX_BYTES_IN_FLIGHT) as u32).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns how many of 20 equal reads may start at once.
    fn count_started_reads(class: IoClass, size: u64, client_idle_time: Option<Duration>) -> usize {
        let (limits, load) =
            (ReadLimits::default(), DiskLoad { client_idle_time, ..DiskLoad::default() });
        let guards = [(); 20].map(|()| limits.acquire_lock(class, size, load).now_or_never());
        guards.iter().flatten().count()
    }

    #[test]
    fn only_small_repair_reads_beside_clients_are_serialized() {
        let (active, idle) = (Some(Duration::ZERO), Some(CLIENT_IDLE_TIME));
        assert_eq!(count_started_reads(IoClass::Client, 1 << 20, active), 20);
        assert_eq!(count_started_reads(IoClass::Client, 8 << 20, active), 20);
        assert_eq!(count_started_reads(IoClass::Repair, 1 << 20, active), 1);
        assert_eq!(count_started_reads(IoClass::Repair, 1 << 20, idle), 20);
        assert_eq!(count_started_reads(IoClass::Repair, 4 << 20, active), 20);
    }

    #[test]
    fn small_repair_reads_beside_clients_are_limited_by_bytes() {
        for (size, expected) in [(16 << 10, 8), (256 << 10, 4)] {
            assert_eq!(count_started_reads(IoClass::Repair, size, Some(Duration::ZERO)), expected);
        }
    }
}
