//! The lifecycle rules of a bucket, and what they find expired.

use std::time::Duration;

use barrow_types::{StartCorrections, Timestamp};
use serde::{Deserialize, Serialize};

/// When a current object is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expiration {
    /// Days after its publication. A delete marker without other versions expires then too.
    Days(u32),
    Date(Timestamp),
    /// No object expires. If true, a delete marker without other versions does at once.
    ExpiredObjectDeleteMarker(bool),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LifecycleRule {
    pub id: String,
    pub is_enabled: bool,
    pub prefix: String,
    /// Whether the client gave `prefix` in a `Filter`, where it expects to read it back.
    pub has_filter: bool,
    pub expiration: Option<Expiration>,
    pub noncurrent_days: Option<u32>,
    pub incomplete_upload_days: Option<u32>,
}

/// What a rule can expire, with the time from which its age counts, by the clock of the set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expirable {
    CurrentObject(Timestamp),
    /// A delete marker that is its key's only version.
    OnlyDeleteMarker(Timestamp),
    NoncurrentVersion(Timestamp),
    IncompleteUpload(Timestamp),
}

impl Expirable {
    /// Returns this item with the latest time at which its age may have begun.
    pub fn correct_start(mut self, corrections: &StartCorrections) -> Self {
        let (Self::CurrentObject(start)
        | Self::OnlyDeleteMarker(start)
        | Self::NoncurrentVersion(start)
        | Self::IncompleteUpload(start)) = &mut self;
        *start = start.add_duration(corrections.find_delay(*start));
        self
    }
}

impl LifecycleRule {
    /// Returns whether the rule expires `item` of `key` at `now`, with days of length `day`.
    pub fn is_expired(&self, key: &str, item: Expirable, now: Timestamp, day: Duration) -> bool {
        use Expirable::*;
        let is_older = |start, days: u32| now.duration_since(start) >= day.saturating_mul(days);
        let is_due = match (item, self.expiration) {
            (NoncurrentVersion(start), _) => {
                self.noncurrent_days.is_some_and(|it| is_older(start, it))
            }
            (IncompleteUpload(start), _) => {
                self.incomplete_upload_days.is_some_and(|days| is_older(start, days))
            }
            (_, None) => false,
            (CurrentObject(start) | OnlyDeleteMarker(start), Some(Expiration::Days(days))) => {
                is_older(start, days)
            }
            (_, Some(Expiration::Date(date))) => now >= date,
            (_, Some(Expiration::ExpiredObjectDeleteMarker(is_enabled))) => {
                is_enabled && matches!(item, OnlyDeleteMarker(_))
            }
        };
        is_due && self.is_enabled && key.starts_with(&self.prefix)
    }
}
