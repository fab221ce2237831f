//! Sends large reads, and repair's reads beside clients, to the disk one at a time.
//!
//! The kernel cuts a large read into dozens of commands. An idle drive runs them in order, with one
//! seek. A busy one resumes at whichever is nearest, and needs about four. A small read also cannot
//! overtake what the drive has queued. See `journal/whole-shard-reads.md`.

use std::time::Duration;

use barrow_disk::{DiskLoad, IoClass};
use tokio::sync::{Mutex, MutexGuard};

/// Only disks that seek get reads of this size, from readers whose read-ahead covers a wait.
const MIN_LARGE_READ_BYTES: u64 = 2 << 20;
const CLIENT_IDLE_TIME: Duration = Duration::from_secs(5);

/// The classes have separate locks, so that the disk's scheduler decides their shares.
#[derive(Default)]
pub struct ReadLimits {
    client_lock: Mutex<()>,
    repair_lock: Mutex<()>,
}

impl ReadLimits {
    /// Waits until a read of `size` bytes may go to a disk with `load`.
    pub(crate) async fn acquire_lock(
        &self,
        class: IoClass,
        size: u64,
        load: DiskLoad,
    ) -> Option<MutexGuard<'_, ()>> {
        let has_clients = load.client_idle_time.is_some_and(|time| time < CLIENT_IDLE_TIME);
        let is_large = size >= MIN_LARGE_READ_BYTES;
        match class {
            IoClass::Repair if is_large || has_clients => Some(self.repair_lock.lock().await),
            _ if is_large => Some(self.client_lock.lock().await),
            _ => None,
        }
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
    fn only_large_reads_and_repair_beside_clients_are_serialized() {
        let (active, idle) = (Some(Duration::ZERO), Some(CLIENT_IDLE_TIME));
        assert_eq!(count_started_reads(IoClass::Client, 1 << 20, active), 20);
        assert_eq!(count_started_reads(IoClass::Client, 8 << 20, active), 1);
        assert_eq!(count_started_reads(IoClass::Repair, 1 << 20, active), 1);
        assert_eq!(count_started_reads(IoClass::Repair, 1 << 20, idle), 20);
        assert_eq!(count_started_reads(IoClass::Repair, 4 << 20, idle), 1);
    }
}
