//! How long each set holds its permits, which shows whether its disks have work queued.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::SetId;

/// The mean follows about this many of the latest permits.
const MEAN_SAMPLE_COUNT: u32 = 32;

#[derive(Default)]
pub(crate) struct HoldTimes {
    latest: BTreeMap<SetId, Duration>,
    mean: Duration,
}

impl HoldTimes {
    pub(crate) fn record_release(&mut self, set: SetId, hold_time: Duration) {
        self.latest.insert(set, hold_time);
        self.mean = (self.mean * (MEAN_SAMPLE_COUNT - 1) + hold_time) / MEAN_SAMPLE_COUNT;
    }

    pub(crate) fn get_mean(&self) -> Duration {
        self.mean
    }

    /// Returns whether `set` released its latest permit in under half of the mean time.
    pub(crate) fn is_underloaded(&self, set: SetId) -> bool {
        self.latest.get(&set).copied().unwrap_or_default() < self.mean / 2
    }
}
