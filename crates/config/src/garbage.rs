//! The `[garbage]` section: deletion of unreferenced files and idle uploads.

use std::time::Duration;

use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

const DAY: Duration = Duration::from_hours(24);

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GarbageConfig {
    /// How long the files of a deleted, overwritten or aborted upload stay after their last
    /// reader. It covers the time between a GET's read of the key and its first lease.
    #[serde(with = "humantime_serde")]
    pub grace_period: Duration,
    /// How often each disk checks all its files for garbage that it was not told about.
    #[serde(with = "humantime_serde")]
    pub sweep_interval: Duration,
    /// A multipart upload that gets no part for this long is aborted.
    #[serde(with = "humantime_serde")]
    pub upload_expiry: Duration,
    /// The length of a day in lifecycle rules. Tests shorten it, which needs `faults.enabled`.
    #[serde(with = "humantime_serde")]
    pub lifecycle_day: Duration,
}

impl Default for GarbageConfig {
    fn default() -> Self {
        Self {
            grace_period: Duration::from_secs(15),
            sweep_interval: Duration::from_mins(10),
            upload_expiry: 7 * DAY,
            lifecycle_day: DAY,
        }
    }
}

impl GarbageConfig {
    pub(crate) fn validate_values(&self, allows_faults: bool) -> Result<(), InvalidValue> {
        let minimum = Duration::from_millis(100);
        let shortest_day = if allows_faults { Duration::from_secs(1) } else { DAY };
        check_range("garbage.grace_period", self.grace_period, minimum..=DAY)?;
        check_range("garbage.sweep_interval", self.sweep_interval, minimum..=7 * DAY)?;
        check_range("garbage.lifecycle_day", self.lifecycle_day, shortest_day..=DAY)?;
        check_range("garbage.upload_expiry", self.upload_expiry, minimum..=3650 * DAY)
    }
}
