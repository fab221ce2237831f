//! The index entries of outboxes.
//!
//! Each queue has the index key `x` kind name `/` time `/` destination bucket `/` bucket `/` key. The
//! queues of one webhook or remote are thus adjacent, and the oldest comes first.
//!
//! A bucket whose rules apply to existing versions has the index key `y` bucket, with a digest of them.

use barrow_consensus::IndexEntry;
use barrow_types::encoding::{Versioned, encode_value};
use barrow_types::{NodeId, ObjectKey, Timestamp};
use serde::{Deserialize, Serialize};

use super::{DeliveryTarget, Destination, TargetKind, TargetName};
use crate::records::bucket::BucketRecord;
use crate::records::summary::{decode_summary, encode_summary};

pub const OUTBOX_SCOPE: &str = "x";
pub const EXISTING_RULES_SCOPE: &str = "y";

/// Returns the entry from which a disk learns that it must scan the keys of a bucket, if it must. It
/// has the revision, so that the scan also restarts if equal rules are deleted and put again.
pub(crate) fn create_existing_rules_entry(record: &BucketRecord) -> Option<IndexEntry> {
    let bucket = record.get_bucket()?;
    let mut rules = bucket.settings.list_replication_rules().iter();
    rules.any(|rule| rule.applies_to_existing_versions()).then(|| IndexEntry {
        key: format!("{EXISTING_RULES_SCOPE}{}", bucket.name).into(),
        summary: encode_value(&record.get_revision()),
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueSummary {
    /// The node that may be delivering the queue.
    pub node: Option<NodeId>,
    /// The number of events for a webhook, and the bytes of the pending versions for a remote.
    pub size: u64,
}

impl Versioned for QueueSummary {
    const FORMAT_NAME: &str = "outbox index entry";
    const FORMAT_VERSION: u8 = 1;
}

impl TargetName {
    /// Returns the prefix of the index keys of this target's queues.
    pub fn format_scope(&self) -> String {
        let kind = match self.kind {
            TargetKind::Webhook => 'w',
            TargetKind::Remote => 'r',
        };
        format!("{OUTBOX_SCOPE}{kind}{}/", self.name)
    }

    /// The inverse of [`Self::format_scope`].
    pub fn from_scope(scope: &[u8]) -> Option<Self> {
        let scope = str::from_utf8(scope).ok()?.strip_prefix(OUTBOX_SCOPE)?.strip_suffix('/')?;
        match scope.split_at_checked(1)? {
            ("w", name) => Some(Self { kind: TargetKind::Webhook, name: name.into() }),
            ("r", name) => Some(Self { kind: TargetKind::Remote, name: name.into() }),
            _ => None,
        }
    }
}

/// One queue of one key, as the index describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexedQueue {
    pub target: DeliveryTarget,
    pub key: ObjectKey,
    /// When the oldest pending work was queued, by the clock of the set.
    pub since: Timestamp,
    pub summary: QueueSummary,
}

impl IndexedQueue {
    pub(crate) fn to_entry(&self) -> IndexEntry {
        let destination_bucket = match &self.target {
            DeliveryTarget::Webhook(_) => "",
            DeliveryTarget::Remote(destination) => &destination.bucket,
        };
        let (scope, ObjectKey { bucket, key }) = (self.target.get_name().format_scope(), &self.key);
        IndexEntry {
            key: format!("{scope}{:016x}/{destination_bucket}/{bucket}/{key}", self.since.0).into(),
            summary: encode_summary(&self.summary),
        }
    }

    /// Returns `None` unless the arguments are those of an entry in [`OUTBOX_SCOPE`].
    pub fn from_entry(index_key: &[u8], summary: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(str::from_utf8(index_key).ok()?.splitn(5, '/'));
        let [scope, since, destination_bucket, bucket, key] = fields[..] else { return None };
        let TargetName { kind, name } = TargetName::from_scope(&index_key[..=scope.len()])?;
        let target = match kind {
            TargetKind::Webhook => DeliveryTarget::Webhook(name),
            TargetKind::Remote => DeliveryTarget::Remote(Destination {
                remote: name,
                bucket: destination_bucket.into(),
            }),
        };
        let since = Timestamp(u64::from_str_radix(since, 16).ok()?);
        let summary = decode_summary(summary).ok()?;
        Some(Self { target, key: ObjectKey::new(bucket, key), since, summary })
    }
}
