//! The `[admission]` section: how many request bodies a node accepts at a time.

use std::time::Duration;

use serde::Deserialize;

use crate::error::{InvalidValue, check_range};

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
    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        check_range("admission.permits", self.permits, 1..=65_536)?;
        check_range("admission.queue_limit", self.queue_limit, 0..=1_000_000)?;
        let timeout_range = Duration::ZERO..=Duration::from_hours(1);
        check_range("admission.queue_timeout", self.queue_timeout, timeout_range)
    }
}
