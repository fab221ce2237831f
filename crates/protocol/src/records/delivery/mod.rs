//! What a bucket delivers to other systems: events to webhooks, and copies of versions to remotes.
//!
//! The swap that changes a key also adds the resulting work to the *outbox* in the key's record, so
//! no crash can separate the two. The outbox has one queue for each [`DeliveryTarget`], and each
//! queue has an entry in the index. A key in a bucket without rules has neither.

mod events;
mod index;
mod replication;

use std::fmt;
use std::sync::Arc;

use barrow_types::NodeId;
use serde::{Deserialize, Serialize};

pub use self::events::*;
pub use self::index::*;
pub use self::replication::*;

/// The notification and replication rules of a bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeliveryRules {
    pub notifications: Vec<NotificationRule>,
    pub replication: Vec<ReplicationRule>,
    /// The `Role` of the replication configuration. It is only returned to clients.
    pub replication_role: String,
}

/// What a swap on a key must know to fill the outbox. The default adds nothing to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DeliveryPolicy {
    /// `None` for a bucket without rules.
    pub rules: Option<Arc<DeliveryRules>>,
    /// The node that runs the swap, and that delivers the queues which the swap creates.
    pub node: Option<NodeId>,
    pub source: ChangeSource,
}

impl DeliveryPolicy {
    pub(crate) fn list_replication_rules(&self) -> &[ReplicationRule] {
        self.rules.as_ref().map_or(&[], |rules| &rules.replication)
    }
}

/// Who has requested a change, as far as that affects deliveries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ChangeSource {
    #[default]
    Client,
    CopyObject,
    Lifecycle,
    /// The replication of another cluster. Its delete markers and changes of attributes are not
    /// replicated, because they could return to that cluster and undo a later change there.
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
