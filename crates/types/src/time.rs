//! Wall-clock time.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::StartCorrections;

/// Wall-clock time in milliseconds since the Unix epoch. Safety never depends on it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub fn from_system_time(time: SystemTime) -> Self {
        Self(0).add_duration(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }

    /// Saturates at the end of the year 9999, because no date format has a later one.
    pub fn to_system_time(self) -> SystemTime {
        const MAX_FORMATTABLE_MS: u64 = 253_402_300_799_999;
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.0.min(MAX_FORMATTABLE_MS))
    }

    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }

    pub fn subtract_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis() as u64))
    }

    pub fn get_distance(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }

    /// Is negative if `other` is later than `self`.
    pub fn count_seconds_since(self, other: Self) -> i64 {
        (self.0.wrapping_sub(other.0) as i64 as f64 / 1000.0).round() as i64
    }

    /// Returns zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// The range that contains the true time, unless the wall clocks are behind after an outage. A period
/// that protects data starts at `latest`, and has ended only if `earliest` and `corrections` say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    /// The time of the wall clocks, which is one of the bounds.
    pub wall_time: Timestamp,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// The time if a short outage is why `earliest` is behind the wall clocks. Otherwise `earliest`.
    pub earliest_after_outage: Timestamp,
    /// Whether the set has had an outage since its clocks were last confirmed.
    pub follows_outage: bool,
    pub corrections: StartCorrections,
}

impl TimeBounds {
    pub fn new(wall_time: Timestamp, counted_time: Timestamp) -> Self {
        Self {
            wall_time,
            earliest: wall_time.min(counted_time),
            latest: wall_time.max(counted_time),
            earliest_after_outage: wall_time.min(counted_time),
            follows_outage: false,
            corrections: StartCorrections::default(),
        }
    }

    /// Returns the time to store for a period that begins now.
    pub fn get_period_start(&self) -> Timestamp {
        self.latest.to_period_start(self.follows_outage)
    }
}

impl From<Timestamp> for TimeBounds {
    fn from(time: Timestamp) -> Self {
        Self::new(time, time)
    }
}
