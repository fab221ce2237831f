//! What a bucket delivers to other systems: events to webhooks, and copies of versions to remotes.
//!
//! The swap that changes a key also adds the resulting work to the *outbox* in the key's record, so
//! no crash can separate the two. The outbox has one queue for each [`DeliveryTarget`], and each
//! queue has an entry in the index. A key in a bucket without rules has neither.

mod events;
mod index;
mod replication;
mod retention;
mod stamps;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use barrow_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::events::*;
pub use self::index::*;
pub use self::replication::*;
pub use self::retention::*;
pub use self::stamps::*;

/// The notification and replication rules of a bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeliveryRules {
    pub notifications: Vec<NotificationRule>,
    pub replication: Vec<ReplicationRule>,
    /// The `Role` of the replication configuration. It is only returned to clients.
    pub replication_role: String,
    /// The bucket's record stores this in an optional field.
    #[serde(skip)]
    pub epochs: Epochs,
}

/// For each destination, the stamp at which it went from no rules to some. Its name may stand for
/// another cluster since then, so what was known of its copies must be verified again.
pub type Epochs = BTreeMap<Destination, u64>;

impl DeliveryRules {
    /// `now` is `None` in a cluster without `Feature::REPLICATION_STAMPS`.
    pub fn set_replication_rules(&mut self, rules: &[ReplicationRule], now: Option<Timestamp>) {
        let find_epoch = |ReplicationRule { destination, .. }: &ReplicationRule| {
            let epoch = match self.has_destination(destination) {
                true => *self.epochs.get(destination)?,
                false => convert_to_stamp(now?.0),
            };
            Some((destination.clone(), epoch))
        };
        self.epochs = rules.iter().filter_map(find_epoch).collect();
        self.replication = rules.to_vec();
    }

    /// A disabled rule counts too, because it still copies its pending versions.
    pub fn has_destination(&self, destination: &Destination) -> bool {
        self.replication.iter().any(|rule| rule.destination == *destination)
    }

    /// Returns 0 for rules from release 0.5.0.
    pub fn get_epoch(&self, destination: &Destination) -> u64 {
        self.epochs.get(destination).copied().unwrap_or_default()
    }
}

/// What a swap on a key must know to fill the outbox. The default adds nothing to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DeliveryPolicy {
    /// `None` for a bucket without rules.
    pub rules: Option<Arc<DeliveryRules>>,
    /// The node that runs the swap, and that delivers the queues which the swap creates.
    pub node: Option<NodeId>,
    pub source: ChangeSource,
    /// The bucket itself.
    pub site: SiteId,
    /// Whether the cluster has `Feature::REPLICATION_STAMPS`. Until then, a swap records pending work
    /// as release 0.5.0 does.
    pub has_stamps: bool,
}

impl DeliveryPolicy {
    pub(crate) fn list_replication_rules(&self) -> &[ReplicationRule] {
        self.rules.as_ref().map_or(&[], |rules| &rules.replication)
    }

    pub fn has_destination(&self, destination: &Destination) -> bool {
        self.rules.as_ref().is_some_and(|rules| rules.has_destination(destination))
    }
}

/// Who has requested a change, as far as that affects deliveries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ChangeSource {
    #[default]
    Client,
    CopyObject,
    Lifecycle,
    /// The replication of another cluster. Its delete markers, tags and holds are sent on only if they
    /// have [`Stamps`]. Otherwise they could return to that cluster and undo a later change there.
    Replication,
}

/// The receiver of one queue in a key's outbox.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DeliveryTarget {
    Webhook(String),
    Remote(Destination),
}

impl DeliveryTarget {
    pub fn get_name(&self) -> TargetName {
        match self {
            Self::Webhook(name) => TargetName { kind: TargetKind::Webhook, name: name.clone() },
            Self::Remote(Destination { remote, .. }) => {
                TargetName { kind: TargetKind::Remote, name: remote.clone() }
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetKind {
    Webhook,
    Remote,
}

impl TargetKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Webhook => "webhook",
            Self::Remote => "remote",
        }
    }
}

/// A webhook or remote of the configuration file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TargetName {
    pub kind: TargetKind,
    pub name: String,
}

impl fmt::Display for TargetName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.kind.get_name(), self.name)
    }
}
