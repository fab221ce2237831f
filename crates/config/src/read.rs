//! The `[read]` section: object reads.

use std::time::Duration;

use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadConfig {
    /// How long disks keep a deleted or overwritten object after a running GET last renewed its
    /// lease.
    #[serde(with = "humantime_serde")]
    pub lease_duration: Duration,
}

impl Default for ReadConfig {
    fn default() -> Self {
        Self { lease_duration: Duration::from_secs(30) }
    }
}

impl ReadConfig {
    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        let range = Duration::from_millis(100)..=Duration::from_hours(1);
        check_range("read.lease_duration", self.lease_duration, range)
    }
}
