//! The delivery of events and copies.

use std::time::Duration;

use barrow_types::{ObjectKey, RegisterId, SetId, VersionId};
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;
use crate::records::{DeliveryTarget, Destination, OutboxQueue};

/// Asks a node whether it is delivering the queue of the key with `register` for `target`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IsDeliveryRunning {
    pub register: RegisterId,
    pub target: DeliveryTarget,
}

impl NodeCall for IsDeliveryRunning {
    const METHOD: &str = "delivery.is_running";
    /// A node that does not answer only causes repeated work.
    const TIMEOUT: Duration = Duration::from_secs(3);
    type Reply = bool;
}

/// What can have preceded an attempt on a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    /// The node has just created the queue.
    None,
    /// Every earlier attempt has ended, and its writes have settled.
    Stopped,
    /// The node of an earlier attempt does not answer, and may still be running it.
    Silent,
}

/// Makes a node run one attempt on `queue` in place of the caller, unless it is doing so already. The
/// caller repeats this until the attempt has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptDelivery {
    pub set: SetId,
    pub key: ObjectKey,
    pub queue: OutboxQueue,
    pub predecessor: Predecessor,
    /// Whether the caller's configuration has the webhook. The node then drops no events for lack of it.
    pub has_webhook: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptProgress {
    Running,
    Succeeded,
    ClaimLost,
    /// The failure is no sign that other keys will fail.
    Refused(String),
    /// A write may still take effect.
    Unsettled(String),
    Failed(String),
}

impl NodeCall for AttemptDelivery {
    const METHOD: &str = "delivery.attempt";
    type Reply = AttemptProgress;
}

/// Makes a node send one part of a version to a remote upload, unless it is doing so already. A part
/// can take longer than a call, so the caller repeats this until the part has ended.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyPart {
    pub key: ObjectKey,
    pub version: VersionId,
    pub destination: Destination,
    pub remote_upload_id: String,
    /// The index in the version's manifest.
    pub part_index: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartProgress {
    Running,
    Stored,
    /// The remote has asked for fewer requests.
    Throttled,
    Failed {
        reason: String,
    },
}

impl NodeCall for CopyPart {
    const METHOD: &str = "delivery.copy_part";
    type Reply = PartProgress;
}
