//! Events, and the rules that select them for a webhook.

use std::borrow::Cow;

use barrow_types::{ETag, Limit, NodeId, Timestamp, VersionId, mark_rare_branch};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// The events that one key keeps for one webhook. Every swap transfers them, at about 100 bytes each.
pub const MAX_PENDING_EVENTS: Limit<usize> = Limit::new(256, 3);

/// Records store the index of each variant, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EventKind {
    Put,
    Copy,
    CompleteMultipartUpload,
    Delete,
    DeleteMarkerCreated,
    Expiration,
    ExpirationDeleteMarkerCreated,
    TaggingPut,
    TaggingDelete,
    RetentionPut,
    ReplicationCompleted,
    /// Replaces the events beyond [`MAX_PENDING_EVENTS`]. No rule selects it.
    Collapsed,
}

impl EventKind {
    const SELECTABLE: [Self; 11] = [
        Self::Put,
        Self::Copy,
        Self::CompleteMultipartUpload,
        Self::Delete,
        Self::DeleteMarkerCreated,
        Self::Expiration,
        Self::ExpirationDeleteMarkerCreated,
        Self::TaggingPut,
        Self::TaggingDelete,
        Self::RetentionPut,
        Self::ReplicationCompleted,
    ];

    /// Returns the `eventName` of a message. A rule prefixes it with `s3:`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Put => "ObjectCreated:Put",
            Self::Copy => "ObjectCreated:Copy",
            Self::CompleteMultipartUpload => "ObjectCreated:CompleteMultipartUpload",
            Self::Delete => "ObjectRemoved:Delete",
            Self::DeleteMarkerCreated => "ObjectRemoved:DeleteMarkerCreated",
            Self::Expiration => "LifecycleExpiration:Delete",
            Self::ExpirationDeleteMarkerCreated => "LifecycleExpiration:DeleteMarkerCreated",
            Self::TaggingPut => "ObjectTagging:Put",
            Self::TaggingDelete => "ObjectTagging:Delete",
            Self::RetentionPut => "ObjectRetention:Put",
            Self::ReplicationCompleted => "Replication:OperationCompletedReplication",
            Self::Collapsed => "Barrow:EventsCollapsed",
        }
    }

    /// Returns whether the event reports that a version no longer exists.
    pub(crate) fn is_deletion(self) -> bool {
        matches!(self, Self::Delete | Self::Expiration)
    }

    /// Returns whether `pattern`, such as `s3:ObjectCreated:*`, selects any kind.
    pub fn is_supported_pattern(pattern: &str) -> bool {
        Self::SELECTABLE.iter().any(|kind| kind.matches_pattern(pattern))
    }

    fn matches_pattern(self, pattern: &str) -> bool {
        let Some(pattern) = pattern.strip_prefix("s3:") else { return false };
        let family = self.get_name().split_once(':').map(|(family, _)| family);
        pattern == self.get_name() || pattern.strip_suffix(":*") == family
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NotificationRule {
    pub id: String,
    /// A name in the configuration file.
    pub webhook: String,
    /// As the client has written them, such as `s3:ObjectCreated:*`.
    pub event_patterns: Vec<String>,
    pub prefix: Option<String>,
    pub suffix: Option<String>,
}

impl NotificationRule {
    pub fn selects_event(&self, key: &str, kind: EventKind) -> bool {
        let key = key.as_bytes();
        matches_filter(self.prefix.as_deref(), |text| key.starts_with(text))
            && matches_filter(self.suffix.as_deref(), |text| key.ends_with(text))
            && self.event_patterns.iter().any(|pattern| kind.matches_pattern(pattern))
    }
}

/// Amazon S3 requires a filter's `value` to be encoded like a form field, and MinIO takes it literally.
/// A rule does not say which it means, so either reading selects a key.
fn matches_filter(value: Option<&str>, is_match: impl Fn(&[u8]) -> bool) -> bool {
    value.is_none_or(|value| {
        is_match(value.as_bytes())
            || is_match(&Cow::from(percent_decode_str(&value.replace('+', " "))))
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    /// Rises with each event of the key.
    pub sequencer: u64,
    pub kind: EventKind,
    /// By the clock of the set.
    pub time: Timestamp,
    pub rule_id: String,
    /// `None` if the key has no history.
    pub version: Option<VersionId>,
    /// The size and entity tag. `None` for a deletion or a delete marker.
    pub object: Option<(u64, ETag)>,
}

/// The events of one key that one webhook has not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventQueue {
    /// The gateway that has created the queue. It delivers until the queue is empty or a delivery fails.
    pub node: Option<NodeId>,
    /// Oldest first, and never empty.
    pub events: Vec<Event>,
}

impl EventQueue {
    /// A full queue replaces its last event and `event` with one [`EventKind::Collapsed`].
    pub(crate) fn push_event(&mut self, mut event: Event) {
        if self.events.len() >= MAX_PENDING_EVENTS.get() {
            mark_rare_branch!("the events of a key collapse");
            self.events.pop();
            event = Event { kind: EventKind::Collapsed, version: None, object: None, ..event };
        }
        self.events.push(event);
    }
}
