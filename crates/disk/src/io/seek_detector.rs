//! Decides from the time of fsyncs whether a device seeks.
//!
//! On a hard disk, the fsync of a new file is slow, because it empties the write cache and visits the
//! file system's journal. A repeated fsync then has nothing to do. Only such a device gains from
//! groups: on an SSD both fsyncs are quick, and on a device with high latency both are slow.
//!
//! Only the difference between the two decides, and it is measured apart from the group's other work.
//! So no measurement depends on the current verdict, and the usual ones outvote any burst of outliers.

use std::time::Duration;

use tokio::time::Instant;

/// A hard disk takes longer to fsync a new file: two seeks, and the file's own transfer.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(15);
/// Half a revolution. A hard disk can be under [`SLOW_SYNC_TIME`] if its cache is empty, but not under this.
pub const MIN_SEEK_TIME: Duration = Duration::from_millis(4);
/// The bound of [`SeekDetector::balance`], in both directions.
const MAX_BALANCE: i32 = 4;
/// A device with high latency tries a group again after this many fsync times, which keeps the cost
/// of those trials low.
const TRIAL_INTERVAL_FACTOR: u32 = 100;
const MIN_TRIAL_INTERVAL: Duration = Duration::from_mins(1);
/// A device that is certain to seek is measured only this often.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct SeekDetector {
    /// The recent measurements that indicate seeks, less those that do not.
    balance: i32,
    /// When a group last showed that the device's latency explains its slow fsyncs.
    latency_found_at: Option<Instant>,
    measured_at: Option<Instant>,
}

impl SeekDetector {
    /// A device is assumed to seek until it is measured.
    pub fn may_seek(&self) -> bool {
        self.balance >= 0
    }

    pub fn is_known_to_seek(&self) -> bool {
        self.balance > 0
    }

    pub fn needs_measurement(&self, now: Instant) -> bool {
        self.balance < MAX_BALANCE
            || self.measured_at.is_none_or(|time| now >= time + CONFIRMATION_INTERVAL)
    }

    /// Records the fsync of a new file, and the shortest time of that and its `repeated` fsyncs.
    /// Transfers were paused for all of them.
    pub fn record_group_sync(&mut self, first: Duration, repeated: Duration, now: Instant) {
        let step = if first >= SLOW_SYNC_TIME && repeated >= first / 2 {
            self.latency_found_at = Some(now);
            -1
        } else if first - repeated < MIN_SEEK_TIME {
            -1
        } else if first < SLOW_SYNC_TIME {
            -i32::from(!self.is_known_to_seek())
        } else {
            1
        };
        self.balance = (self.balance + step).clamp(-MAX_BALANCE, MAX_BALANCE);
        self.measured_at = Some(now);
    }

    /// Records an fsync that ran beside transfers. Only a group can tell seeks from latency, so slow ones
    /// lead to the trial of a group, and only groups end that trial.
    pub fn record_single_sync(&mut self, time: Duration, now: Instant) {
        if self.may_seek() {
            return;
        }
        // The interval follows the present fsyncs, so it shrinks once a fault has ended.
        let interval = MIN_TRIAL_INTERVAL.max(time * TRIAL_INTERVAL_FACTOR);
        if time < SLOW_SYNC_TIME {
            self.balance = (self.balance - 1).max(-MAX_BALANCE);
        } else if self.latency_found_at.is_none_or(|found_at| now >= found_at + interval) {
            self.balance += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times of a new file's fsync, and of its repetition.
    type SyncTimes = (Duration, Duration);

    const fn create_times(first_us: u64, repeated_us: u64) -> SyncTimes {
        (Duration::from_micros(first_us), Duration::from_micros(repeated_us))
    }

    const HARD_DISK: SyncTimes = create_times(50_000, 200);
    const SSD: SyncTimes = create_times(200, 200);
    const NETWORK_VOLUME: SyncTimes = create_times(7000, 6000);
    const HIGH_LATENCY: SyncTimes = create_times(50_000, 50_000);
    const HANGING: SyncTimes = create_times(9_000_000, 9_000_000);

    /// Fsyncs one shard per second as the write path would, and returns how many formed a group.
    fn count_groups(
        detector: &mut SeekDetector,
        now: &mut Instant,
        times: impl IntoIterator<Item = SyncTimes>,
    ) -> usize {
        let is_grouped = |&(first, repeated): &SyncTimes| {
            let is_grouped = detector.may_seek();
            *now += Duration::from_secs(1);
            if !is_grouped {
                detector.record_single_sync(first, *now);
            } else if detector.needs_measurement(*now) {
                detector.record_group_sync(first, repeated, *now);
            }
            is_grouped
        };
        times.into_iter().filter(is_grouped).count()
    }

    #[test]
    fn only_a_device_with_a_quick_second_fsync_keeps_forming_groups() {
        for (times, expected) in
            [(HARD_DISK, 100), (SSD, 1), (NETWORK_VOLUME, 1), (HIGH_LATENCY, 2)]
        {
            let group_count =
                count_groups(&mut SeekDetector::default(), &mut Instant::now(), [times; 100]);
            assert_eq!(group_count, expected, "fsync times {times:?}");
        }
    }

    #[test]
    fn a_hard_disk_recovers_from_any_misjudgment() {
        for times in [SSD, NETWORK_VOLUME, HIGH_LATENCY, HANGING] {
            let (mut detector, mut now) = (SeekDetector::default(), Instant::now());
            count_groups(&mut detector, &mut now, [times; 100]);
            let group_count = count_groups(&mut detector, &mut now, [HARD_DISK; 100]);
            assert!(group_count >= 75, "{group_count} groups after {times:?}");
            detector.record_group_sync(times.0, times.1, now);
            assert!(detector.is_known_to_seek(), "one disturbed fsync has changed the verdict");
        }
    }

    #[test]
    fn a_device_without_seeks_recovers_from_any_burst_of_outliers() {
        for times in [SSD, NETWORK_VOLUME, HIGH_LATENCY] {
            let (mut detector, mut now) = (SeekDetector::default(), Instant::now());
            count_groups(&mut detector, &mut now, [HARD_DISK; 100]);
            let group_count = count_groups(&mut detector, &mut now, [times; 200]);
            assert!(group_count <= 40, "{group_count} groups with {times:?}");
        }
    }

    #[test]
    fn scattered_outliers_cause_no_groups() {
        let times = (0..1000).map(|index| if index % 10 == 0 { HARD_DISK } else { NETWORK_VOLUME });
        assert_eq!(count_groups(&mut SeekDetector::default(), &mut Instant::now(), times), 3);
    }
}
