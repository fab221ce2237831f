//! The versioning and object lock settings of a bucket.

use barrow_types::{Retention, RetentionMode, Timestamp};
use serde::{Deserialize, Serialize};

use super::{BucketError, BucketSettings};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum VersioningStatus {
    /// Versioning has never been configured.
    #[default]
    Unversioned,
    Enabled,
    Suspended,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Versioning {
    /// Rises with each change of `status`.
    pub revision: u64,
    pub status: VersioningStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RetentionPeriod {
    Days(u32),
    Years(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DefaultRetention {
    pub mode: RetentionMode,
    pub period: RetentionPeriod,
}

impl DefaultRetention {
    pub fn start_retention(self, now: Timestamp) -> Retention {
        let days = match self.period {
            RetentionPeriod::Days(days) => u64::from(days),
            // With as many leap days as the years can have.
            RetentionPeriod::Years(years) => 365 * u64::from(years) + u64::from(years.div_ceil(4)),
        };
        let until = Timestamp(now.0.saturating_add(days.saturating_mul(DAY_MS)));
        Retention { mode: self.mode, until }
    }

    /// Orders compliance above governance, and then a longer period above a shorter one.
    pub(super) fn get_strength(self) -> (bool, Timestamp) {
        (self.mode == RetentionMode::Compliance, self.start_retention(Timestamp(0)).until)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectLockSettings {
    pub default_retention: Option<DefaultRetention>,
}

impl BucketSettings {
    /// Enables or suspends versioning. A bucket with object lock or replication cannot suspend it.
    pub fn set_versioning(&mut self, is_enabled: bool) -> Result<(), BucketError> {
        if !is_enabled && (self.object_lock.is_some() || !self.list_replication_rules().is_empty())
        {
            return Err(BucketError::ObjectLockNeedsVersioning);
        }
        let status =
            if is_enabled { VersioningStatus::Enabled } else { VersioningStatus::Suspended };
        if status != self.versioning.status {
            self.versioning = Versioning { revision: self.versioning.revision + 1, status };
        }
        Ok(())
    }

    /// Object lock can never be disabled again.
    pub fn set_object_lock(&mut self, settings: ObjectLockSettings) -> Result<(), BucketError> {
        if self.versioning.status != VersioningStatus::Enabled {
            return Err(BucketError::ObjectLockNeedsVersioning);
        }
        self.object_lock = Some(settings);
        Ok(())
    }
}
