//! The `[scrub]` section: background verification of stored shards.

use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

const DEFAULT_INTERVAL: Duration = Duration::from_hours(24 * 14);
const DEFAULT_INTERVAL_WITH_BANDWIDTH: Duration = Duration::from_hours(24 * 7);
/// A larger disk gets a proportionally longer default interval. Scrub then reads at most 521 TB a
/// year from it, and drives are rated for 550.
const MAX_CAPACITY_AT_DEFAULT_INTERVAL: ByteSize = ByteSize::tb(20);
const MAX_INTERVAL: Duration = Duration::from_hours(24 * 365);

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScrubConfig {
    /// See [`Self::get_interval`].
    #[serde(with = "humantime_serde")]
    pub interval: Option<Duration>,
    /// What a scheduled pass reads per second from each disk. By default it follows from the stored
    /// bytes and the interval.
    pub bandwidth: Option<ByteSize>,
}

impl ScrubConfig {
    /// Returns the time from the start of one pass over a disk of `capacity_bytes` to the start of the
    /// next. With `bandwidth`, it counts from the end of the pass.
    pub fn get_interval(&self, capacity_bytes: u64) -> Duration {
        let factor = capacity_bytes as f64 / MAX_CAPACITY_AT_DEFAULT_INTERVAL.as_u64() as f64;
        let default = match self.bandwidth {
            None => DEFAULT_INTERVAL.mul_f64(factor.max(1.0)).min(MAX_INTERVAL),
            Some(_) => DEFAULT_INTERVAL_WITH_BANDWIDTH,
        };
        self.interval.unwrap_or(default)
    }

    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        let range = Duration::from_secs(1)..=MAX_INTERVAL;
        self.interval.map_or(Ok(()), |interval| check_range("scrub.interval", interval, range))?;
        self.bandwidth.map_or(Ok(()), |bandwidth| {
            check_range("scrub.bandwidth", bandwidth, ByteSize::kb(1)..=ByteSize::tb(1))
        })
    }
}
