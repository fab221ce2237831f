//! The `[repair]` section: rebuilding of missing shards.

use std::time::Duration;

use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RepairConfig {
    /// The least time between two inventory passes of a disk, which find missing and truncated
    /// files. A disk with many files pauses longer, so that passes take at most 0.5% of its time.
    #[serde(with = "humantime_serde")]
    pub inventory_interval: Duration,
    /// How long a member is out of service before a spare takes over.
    #[serde(with = "humantime_serde")]
    pub spare_delay: Duration,
}

impl Default for RepairConfig {
    fn default() -> Self {
        Self { inventory_interval: Duration::from_secs(30), spare_delay: Duration::from_mins(30) }
    }
}

impl RepairConfig {
    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        let range = Duration::from_secs(1)..=Duration::from_hours(24 * 365);
        check_range("repair.inventory_interval", self.inventory_interval, range.clone())?;
        check_range("repair.spare_delay", self.spare_delay, range)
    }
}
