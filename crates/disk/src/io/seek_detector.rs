//! Decides from the time of fsyncs whether a device seeks.
//!
//! On a hard disk, the fsync of a new file is slow, because it empties the write cache and visits the
//! file system's journal. A second fsync then has nothing to do. Only such a device gains from
//! groups: on an SSD both fsyncs are quick, and on a device with high latency both are slow.

use std::time::Duration;

use tokio::time::Instant;

/// A hard disk takes longer to fsync a new file: two seeks, and the file's own transfer.
pub const SLOW_SYNC_TIME: Duration = Duration::from_millis(15);
/// Half a revolution. A hard disk can be under [`SLOW_SYNC_TIME`] if its cache is empty, but not under this.
const MIN_SEEKING_SYNC_TIME: Duration = Duration::from_millis(4);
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
    /// Until then, slow fsyncs are explained by the latency of the device.
    next_trial_at: Option<Instant>,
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

    /// Records the fsync of a new file, and the time of a second fsync if the disk was paused for both.
    pub fn record_sync(&mut self, first: Duration, second: Option<Duration>, now: Instant) {
        let step = match second {
            _ if first < MIN_SEEKING_SYNC_TIME => -1,
            _ if first < SLOW_SYNC_TIME => -i32::from(!self.is_known_to_seek()),
            Some(second) if second < SLOW_SYNC_TIME.max(first / 2) => 1,
            Some(second) => {
                let interval = MIN_TRIAL_INTERVAL.max(second * TRIAL_INTERVAL_FACTOR);
                self.next_trial_at = Some(now + interval);
                -1
            }
            // Only a group can tell seeks from latency, so this leads to one trial at most.
            None => {
                i32::from(!self.may_seek() && self.next_trial_at.is_none_or(|time| time <= now))
            }
        };
        self.balance = (self.balance + step).clamp(-MAX_BALANCE, MAX_BALANCE);
        self.measured_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_micros(200);
    const SLOW: Duration = Duration::from_millis(50);

    /// Fsyncs one shard per second as the write path would, and returns how many formed a group.
    fn count_groups(
        detector: &mut SeekDetector,
        now: &mut Instant,
        (first, second): (Duration, Duration),
    ) -> usize {
        let is_grouped = |_: &u32| {
            let is_grouped = detector.may_seek();
            *now += Duration::from_secs(1);
            detector.record_sync(first, is_grouped.then_some(second), *now);
            is_grouped
        };
        (0..100).filter(is_grouped).count()
    }

    #[test]
    fn only_a_device_with_a_quick_second_fsync_keeps_forming_groups() {
        for (times, expected) in [((SLOW, QUICK), 100), ((QUICK, QUICK), 1), ((SLOW, SLOW), 2)] {
            let group_count =
                count_groups(&mut SeekDetector::default(), &mut Instant::now(), times);
            assert_eq!(group_count, expected, "fsync times {times:?}");
        }
    }

    #[test]
    fn a_hard_disk_recovers_from_either_misjudgment() {
        for times in [(QUICK, QUICK), (SLOW, SLOW)] {
            let (mut detector, mut now) = (SeekDetector::default(), Instant::now());
            count_groups(&mut detector, &mut now, times);
            assert!(count_groups(&mut detector, &mut now, (SLOW, QUICK)) >= 75, "after {times:?}");
            detector.record_sync(SLOW, Some(SLOW), now);
            assert!(detector.is_known_to_seek(), "one disturbed fsync has changed the verdict");
        }
    }
}
