//! The `[scrub]` section: background verification of stored shards.

use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScrubConfig {
    /// The time from the end of one pass over a disk to the start of the next.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// What a scheduled pass reads per second from each disk. The default covers 20 TB in 23 days.
    pub bandwidth: ByteSize,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        Self { interval: Duration::from_hours(24 * 7), bandwidth: ByteSize::mb(10) }
    }
}

impl ScrubConfig {
    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        let range = Duration::from_secs(1)..=Duration::from_hours(24 * 365);
        check_range("scrub.interval", self.interval, range)?;
        check_range("scrub.bandwidth", self.bandwidth, ByteSize::kb(1)..=ByteSize::tb(1))
    }
}
