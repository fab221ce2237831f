//! What status shows of webhooks and remotes.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::records::TargetName;

/// The work that waits for one webhook or remote, in one set or in all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryBacklog {
    #[serde(flatten)]
    pub target: TargetName,
    pub key_count: u64,
    /// 0 for a remote.
    pub event_count: u64,
    /// Of the pending versions. 0 for a webhook.
    pub bytes: u64,
    /// For how long the oldest event or version has been waiting.
    pub age_seconds: u64,
}

impl AddAssign<&Self> for DeliveryBacklog {
    fn add_assign(&mut self, other: &Self) {
        self.key_count += other.key_count;
        self.event_count += other.event_count;
        self.bytes += other.bytes;
        self.age_seconds = self.age_seconds.max(other.age_seconds);
    }
}

/// Why the latest deliveries of one node to one webhook or remote have failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryFailure {
    #[serde(flatten)]
    pub target: TargetName,
    /// `bucket/key`.
    pub key: String,
    pub error: String,
    pub age_seconds: u64,
}
