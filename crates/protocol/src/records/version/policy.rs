//! What a swap on a key must know about its bucket and the time.

use std::time::Duration;

use barrow_types::{Retention, StartCorrections, TimeBounds, Timestamp};
use serde::{Deserialize, Serialize};

use super::VersionLabel;
use crate::records::bucket::{BucketGeneration, BucketInfo, Versioning};
use crate::records::{DeliveryPolicy, KeyError};

/// Later states of a bucket's versioning compare greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct VersioningState {
    pub generation: BucketGeneration,
    pub versioning: Versioning,
}

/// A gateway may pause for any time between reading this and using it. That is safe, because a key
/// keeps the latest `state` that it has seen, an early `now` ends no retention, and the age of a
/// replaced version counts from its flush.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WritePolicy {
    pub state: VersioningState,
    pub has_object_lock: bool,
    /// For an object that is published without a retention of its own.
    pub default_retention: Option<Retention>,
    /// By the clock of the set.
    pub now: Timestamp,
    /// How far `now` may be ahead of the true time.
    pub max_clock_lead: Duration,
    pub max_clock_lag: Duration,
    /// The part of `max_clock_lead` that a short outage explains as well as a jump of the clocks.
    pub possible_outage: Duration,
    pub delivery: DeliveryPolicy,
    /// See [`TimeBounds`].
    pub follows_outage: bool,
    pub corrections: StartCorrections,
}

impl WritePolicy {
    pub fn new(bucket: &BucketInfo, time: TimeBounds) -> Self {
        let (generation, settings) = (bucket.generation, &bucket.settings);
        let default = settings.object_lock.and_then(|lock| lock.default_retention);
        Self {
            state: VersioningState { generation, versioning: settings.versioning },
            has_object_lock: settings.object_lock.is_some(),
            default_retention: default.map(|default| default.start_retention(time.latest)),
            now: time.wall_time,
            max_clock_lead: time.wall_time.duration_since(time.earliest),
            max_clock_lag: time.latest.duration_since(time.wall_time),
            possible_outage: time.earliest_after_outage.duration_since(time.earliest),
            delivery: DeliveryPolicy { rules: settings.delivery.clone(), ..Default::default() },
            follows_outage: time.follows_outage,
            corrections: time.corrections,
        }
    }

    /// Fails unless the lock of the version with `label` `permits_change` at the earliest time that
    /// may be the true one.
    pub fn check_lock(
        &self,
        label: VersionLabel,
        permits_change: impl Fn(Timestamp) -> bool,
    ) -> Result<(), KeyError> {
        let delay = self.max_clock_lead + self.corrections.find_delay(label.published);
        let earliest = self.now.subtract_duration(delay);
        if permits_change(earliest) {
            Ok(())
        } else if permits_change(earliest.add_duration(self.possible_outage)) {
            Err(KeyError::RetentionUncertain)
        } else {
            Err(KeyError::Locked)
        }
    }

    /// Returns the time from which the age of a new version counts.
    pub fn get_latest_time(&self) -> Timestamp {
        self.now.add_duration(self.max_clock_lag).to_period_start(self.follows_outage)
    }
}
