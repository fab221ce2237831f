//! The `[scrub]` section: background verification of stored shards.

use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

const DEFAULT_INTERVAL: Duration = Duration::from_hours(24 * 14);
const DEFAULT_INTERVAL_WITH_BANDWIDTH: Duration = Duration::from_hours(24 * 7);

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
    /// Returns the time from the start of one pass over a disk to the start of the next. With
    /// `bandwidth`, it counts from the end of the pass.
    pub fn get_interval(&self) -> Duration {
        let default = self.bandwidth.map_or(DEFAULT_INTERVAL, |_| DEFAULT_INTERVAL_WITH_BANDWIDTH);
        self.interval.unwrap_or(default)
    }

    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        let range = Duration::from_secs(1)..=Duration::from_hours(24 * 365);
        check_range("scrub.interval", self.get_interval(), range)?;
        self.bandwidth.map_or(Ok(()), |bandwidth| {
            check_range("scrub.bandwidth", bandwidth, ByteSize::kb(1)..=ByteSize::tb(1))
        })
    }
}
