//! Replication rules, and the state of each version's copies.
//!
//! Each version stores a [`CopyState`] for each destination, so pending work is never dropped and
//! the key's record does not grow with it. That record only has a [`CopyQueue`], which tells a worker
//! where to look.

use std::collections::BTreeMap;
use std::fmt;

use barrow_types::encoding::encode_value;
use barrow_types::{NodeId, ObjectInfo, Timestamp, VersionId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::DeliveryRules;
use crate::records::version::{Version, VersionLabel};

/// The stored header in which a replica has the id of the version that was first written.
pub const SOURCE_VERSION_HEADER: &str = "x-amz-meta-barrow-source-version";
/// The stored header in which a replica has the date of that version.
pub const SOURCE_DATE_HEADER: &str = "x-amz-meta-barrow-source-date";
/// The header in which a copy at a plain remote has its raised [`Stamps::order`](super::Stamps::order).
pub const SOURCE_ORDER_HEADER: &str = "x-amz-meta-barrow-source-order";
/// Marks a request as [`ChangeSource::Replication`](super::ChangeSource::Replication).
pub const REPLICATION_REQUEST_HEADER: &str = "x-barrow-replication";

/// A bucket of a remote.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Destination {
    /// A name in the configuration file.
    pub remote: String,
    pub bucket: String,
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.remote, self.bucket)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicationRule {
    pub id: String,
    pub is_enabled: bool,
    /// Of the rules that select a delete marker for one destination, the highest decides.
    pub priority: Option<u32>,
    pub prefix: String,
    /// An object must have all of them. A rule with tags selects no delete marker.
    pub tags: BTreeMap<String, String>,
    /// Whether the client gave `prefix` in a `Filter`, where it expects to read it back.
    pub has_filter: bool,
    pub destination: Destination,
    pub copies_delete_markers: bool,
    /// Whether the rule also applies to the versions from before it.
    pub copies_existing_objects: bool,
}

impl ReplicationRule {
    pub fn applies_to_existing_versions(&self) -> bool {
        self.is_enabled && self.copies_existing_objects
    }

    fn matches_version(&self, key: &str, object: Option<&ObjectInfo>) -> bool {
        let has_tag =
            |(name, value)| object.is_some_and(|it| it.attributes.tags.get(name) == Some(value));
        self.is_enabled && key.starts_with(&self.prefix) && self.tags.iter().all(has_tag)
    }
}

/// Returns the destinations to which `rules` copy `object` of `key`, or a delete marker for `None`.
pub fn select_destinations<'a>(
    rules: impl IntoIterator<Item = &'a ReplicationRule>,
    key: &str,
    object: Option<&ObjectInfo>,
) -> Vec<&'a Destination> {
    let mut matching =
        Vec::from_iter(rules.into_iter().filter(|it| it.matches_version(key, object)));
    matching.sort_by_key(|rule| rule.priority);
    let deciding = BTreeMap::from_iter(matching.into_iter().map(|it| (&it.destination, it)));
    let selecting =
        deciding.into_values().filter(|it| object.is_some() || it.copies_delete_markers);
    selecting.map(|rule| &rule.destination).collect()
}

/// The enabled rules of one destination that apply to the existing versions of one key.
pub struct ExistingSelection<'a> {
    pub destination: &'a Destination,
    rules: Vec<&'a ReplicationRule>,
    epoch: u64,
}

impl<'a> ExistingSelection<'a> {
    /// Returns one selection for each destination that has such rules.
    pub fn list_selections(delivery: Option<&'a DeliveryRules>, key: &str) -> Vec<Self> {
        let Some(delivery) = delivery else { return Vec::new() };
        let mut by_destination = BTreeMap::<_, Vec<_>>::new();
        for rule in &delivery.replication {
            if rule.applies_to_existing_versions() && key.starts_with(&rule.prefix) {
                by_destination.entry(&rule.destination).or_default().push(rule);
            }
        }
        let create_selection = |(destination, rules)| Self {
            destination,
            rules,
            epoch: delivery.get_epoch(destination),
        };
        by_destination.into_iter().map(create_selection).collect()
    }

    /// A noncurrent delete marker is never selected, because its copy would hide a later version. Nor
    /// is that of a lifecycle rule.
    pub fn selects_version(&self, key: &str, version: &Version) -> bool {
        let object = version.object.as_ref();
        (object.is_some() || (version.replaced.is_none() && !version.is_expiry_marker()))
            && !select_destinations(self.rules.iter().copied(), key, object).is_empty()
    }

    /// Returns whether `version` is selected, and has not been queued in this epoch.
    pub fn needs_version(&self, key: &str, version: &Version) -> bool {
        let state = version.copies.get(self.destination).map(|state| state.details);
        state.is_none_or(|it| it.is_cancelled || it.epoch != self.epoch)
            && self.selects_version(key, version)
    }

    pub(crate) fn compute_digest(&self) -> u64 {
        let digest: [u8; 32] = Sha256::digest(encode_value(&self.rules)).into();
        // Rules without an epoch keep the digest of release 0.5.0, so that an upgrade scans nothing.
        u64::from_be_bytes(digest.as_chunks().0[0]) ^ self.epoch
    }
}

/// How far the existing versions of a key have been queued for one destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ExistingScan {
    /// [`ExistingSelection::compute_digest`] of the rules that every version since the start of the
    /// scan has been published with.
    pub rules_digest: u64,
    /// Distinguishes a running scan from an earlier one, whose worker can have missed a version. `None`
    /// once it is complete.
    pub number: Option<u64>,
}

/// The copies of one version, by destination.
pub type CopyStates = BTreeMap<Destination, CopyState>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyState {
    /// The destination's version id of the copy. `None` until one exists, and for a delete marker.
    pub remote_id: Option<String>,
    /// `None` once the copy and its attributes have been read back.
    pub pending: Option<PendingCopy>,
    /// The record that holds the version stores this in an optional field.
    #[serde(skip)]
    pub details: CopyDetails,
}

impl CopyState {
    /// Returns whether the destination has the version, or is to get it.
    pub fn is_active(&self) -> bool {
        self.remote_id.is_some() || !self.details.is_cancelled
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyDetails {
    /// [`DeliveryRules::get_epoch`] when the version was first queued, or last queued for a repair.
    pub epoch: u64,
    /// It outlasts a cancellation.
    pub work: CopyWork,
    /// Whether the version was pending when the destination lost its rules.
    pub is_cancelled: bool,
}

/// What has changed since a copy was last verified. A plain remote has no stamps to compare, so only
/// this keeps a worker from undoing what that remote's own clients have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyWork {
    pub sends_tags: bool,
    /// Only this releases a hold at a plain remote.
    pub sends_hold: bool,
    pub sends_retention: bool,
    /// The version has become current again, and so also replaces a delete marker without a stamp.
    pub restores: bool,
    /// A scan or an operator asks for whatever the copy lacks.
    pub repairs: bool,
    /// Like `restores`, for a restore that has arrived from another site. A delete marker without a stamp
    /// cannot show it to be outdated, so it replaces none at the version's origin.
    pub forwards_restore: bool,
}

impl CopyWork {
    pub const REPAIR: Self = Self {
        sends_tags: false,
        sends_hold: false,
        sends_retention: false,
        restores: false,
        repairs: true,
        forwards_restore: false,
    };

    pub fn merge_work(self, other: Self) -> Self {
        Self {
            sends_tags: self.sends_tags || other.sends_tags,
            sends_hold: self.sends_hold || other.sends_hold,
            sends_retention: self.sends_retention || other.sends_retention,
            restores: self.restores || other.restores,
            repairs: self.repairs || other.repairs,
            forwards_restore: self.forwards_restore || other.forwards_restore,
        }
    }

    /// Returns the reason by which release 0.5.0 asks for this work.
    pub(crate) fn to_reason(self) -> CopyReason {
        match self {
            Self { restores: true, .. } => CopyReason::Reordering,
            _ if self == Self::default() => CopyReason::Replica,
            _ => CopyReason::Comparison,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingCopy {
    /// Changes whenever the version is queued again, so that a worker cannot complete a later request.
    pub number: u64,
    pub reason: CopyReason,
}

/// Why a version is pending. A later variant includes the work of the earlier ones. The last two occur
/// only before cluster version 6, which records [`CopyWork`] instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CopyReason {
    /// The destination may have the version, for example because it has sent it.
    Replica,
    /// The version is new, so the destination cannot have it before the first attempt.
    Publication,
    /// The destination may have the version, possibly with other attributes.
    Comparison,
    /// This version must become current there again, above the copy of an older or a deleted one.
    Reordering,
}

/// The right to run a [`CopyQueue`]. A worker stops once the queue has another claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueueClaim {
    pub node: NodeId,
    pub number: u64,
}

/// The multipart upload at a destination that copies the version with the unique id `version`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RemoteUpload {
    pub version: VersionId,
    pub id: String,
}

/// Summarizes the versions of one key that are pending for one destination.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyQueue {
    pub claim: Option<QueueClaim>,
    /// No version with a lower sequence is pending.
    pub first_sequence: u64,
    /// How often a version has been queued other than by its publication.
    pub requeue_count: u64,
    /// Too high if a pending `null` version has been replaced.
    pub version_count: u64,
    pub bytes: u64,
    /// No pending version was queued earlier, by the clock of the set.
    pub since: Timestamp,
    /// Stored before the first part is sent. One upload publishes at most one copy, however many
    /// workers complete it.
    pub upload: Option<RemoteUpload>,
}

/// The value of `x-amz-replication-status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicationStatus {
    Pending,
    Completed,
    Replica,
}

impl ReplicationStatus {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Pending => "PENDING",
            Self::Completed => "COMPLETED",
            Self::Replica => "REPLICA",
        }
    }
}

impl Version {
    pub fn find_pending_copy(&self, destination: &Destination) -> Option<PendingCopy> {
        self.copies.get(destination)?.pending
    }

    /// Returns the work for `destination`, including what the reason of release 0.5.0 stands for. That
    /// release has not recorded which attribute has changed.
    pub fn get_copy_work(&self, destination: &Destination) -> CopyWork {
        let Some(state) = self.copies.get(destination) else { return CopyWork::default() };
        let reason = state.pending.map_or(CopyReason::Replica, |pending| pending.reason);
        let repairs = reason >= CopyReason::Comparison;
        let is_released =
            self.object.as_ref().is_some_and(|it| it.attributes.lock.legal_hold == Some(false));
        state.details.work.merge_work(CopyWork {
            sends_hold: repairs && is_released,
            restores: reason == CopyReason::Reordering,
            repairs,
            ..CopyWork::default()
        })
    }

    pub fn has_active_copy(&self, destination: &Destination) -> bool {
        self.copies.get(destination).is_some_and(CopyState::is_active)
    }

    /// Returns whether this is a delete marker that a lifecycle rule has added.
    pub fn is_expiry_marker(&self) -> bool {
        self.object.is_none() && self.label.upload.nonce & VersionLabel::EXPIRY_FLAG != 0
    }

    pub fn has_pending_copy(&self) -> bool {
        self.copies.values().any(|state| state.pending.is_some())
    }

    pub fn get_size(&self) -> u64 {
        self.object.as_ref().map_or(0, |object| object.size)
    }

    /// Returns the id of the version from which this one was replicated, if it is a replica.
    pub fn find_source_id(&self) -> Option<&str> {
        str::from_utf8(self.object.as_ref()?.attributes.headers.get(SOURCE_VERSION_HEADER)?).ok()
    }

    /// Returns the id that this version and all of its copies share.
    pub fn get_origin_id(&self) -> String {
        self.find_source_id().map_or_else(|| self.label.get_unique_id().to_string(), str::to_owned)
    }

    /// A replica whose only destination has the original stays [`ReplicationStatus::Replica`].
    pub fn find_replication_status(&self) -> Option<ReplicationStatus> {
        let source_id = self.find_source_id();
        let is_copy = |state: &CopyState| {
            !state.details.is_cancelled
                && (source_id.is_none() || state.remote_id.as_deref() != source_id)
        };
        if self.has_pending_copy() {
            Some(ReplicationStatus::Pending)
        } else if self.copies.values().any(is_copy) {
            Some(ReplicationStatus::Completed)
        } else {
            source_id.map(|_| ReplicationStatus::Replica)
        }
    }
}
