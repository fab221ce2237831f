//! The `[admission]` section: how many request bodies a node accepts at a time.

use std::time::Duration;

use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

/// The defaults are for this many disks per node. They grow in proportion to more.
const BASE_DISK_COUNT: usize = 12;
/// At 2.8 GB/s, a node admits this many parts of 64 MiB within the default `queue_timeout`.
const MAX_DEFAULT_QUEUE_LIMIT: usize = 2048;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// Request bodies in flight on one node.
    pub permits: usize,
    /// Requests that may wait for a permit.
    pub queue_limit: usize,
    /// The longest wait for a permit.
    #[serde(with = "humantime_serde")]
    pub queue_timeout: Duration,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self { permits: 32, queue_limit: 1024, queue_timeout: Duration::from_secs(50) }
    }
}

impl AdmissionConfig {
    /// Scales the values that `section`, the same section as it is written, does not set.
    pub(crate) fn scale_defaults(&mut self, section: Option<&toml::Value>, disks_per_node: usize) {
        let is_default = |key| section.and_then(|section| section.get(key)).is_none();
        let scale_value = |value| value * disks_per_node.max(BASE_DISK_COUNT) / BASE_DISK_COUNT;
        if is_default("permits") {
            self.permits = scale_value(self.permits);
        }
        if is_default("queue_limit") {
            self.queue_limit = scale_value(self.queue_limit).min(MAX_DEFAULT_QUEUE_LIMIT);
        }
    }

    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        check_range("admission.permits", self.permits, 1..=65_536)?;
        check_range("admission.queue_limit", self.queue_limit, 0..=1_000_000)?;
        let timeout_range = Duration::ZERO..=Duration::from_hours(1);
        check_range("admission.queue_timeout", self.queue_timeout, timeout_range)
    }
}
