//! What two sites need to agree on the order of a key's versions, and on their locks and tags.
//!
//! A *stamp* is the time of a client's change in microseconds, above every earlier stamp of its key.
//! Replication sends stamps with each write, so that a delayed or returning change undoes no later one.
//! A *plain* remote, such as MinIO or release 0.5.0, neither stores nor shows them.

use std::collections::BTreeMap;

use barrow_types::{ClusterId, ObjectLock, Timestamp, VersionId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::retention::RetentionStamps;
use crate::records::version::{Version, VersionLabel};

/// The stamp of a version is its sequence times this, which leaves room to raise one in between.
pub const STAMPS_PER_MILLISECOND: u64 = 1000;
/// No clock shows a later time in milliseconds. Release 0.5.0 has stored any text as a source id.
const MAX_SEQUENCE: u64 = 1 << 50;
const MAX_HOLD_SITE_COUNT: usize = 32;

/// Identifies one bucket of one cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SiteId(pub u64);

impl SiteId {
    /// Stands for the site of a hold that was set with its version, or by release 0.5.0.
    const UNKNOWN: Self = Self(0);

    pub fn new(cluster: ClusterId, bucket: &str) -> Self {
        let digest: [u8; 32] =
            Sha256::new().chain_update(cluster.0).chain_update(bucket).finalize().into();
        Self(u64::from_be_bytes(digest.as_chunks().0[0]))
    }

    /// Returns a stamp above `previous`. Two sites rarely return the same one, even at the same time.
    pub(crate) fn issue_stamp(self, previous: u64, now: Timestamp) -> u64 {
        let sequence = now.0.max(previous / STAMPS_PER_MILLISECOND + 1);
        convert_to_stamp(sequence) + self.0 % STAMPS_PER_MILLISECOND
    }
}

/// Returns the lowest stamp of the millisecond `sequence`.
pub fn convert_to_stamp(sequence: u64) -> u64 {
    sequence.min(2 * MAX_SEQUENCE) * STAMPS_PER_MILLISECOND
}

/// Returns the sequence that later versions must exceed to be above `stamp`. The limit keeps their own
/// stamps plausible.
pub(crate) fn convert_to_sequence(stamp: u64) -> u64 {
    (stamp / STAMPS_PER_MILLISECOND).min(MAX_SEQUENCE / 2)
}

/// For each site, the stamps of its latest hold and of the latest one that a client has released.
///
/// A release ends only the holds that its site has seen, whatever the clocks show. Merging takes each
/// maximum, so sites agree in whichever order and however often their changes arrive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HoldStamps(BTreeMap<SiteId, (u64, u64)>);

impl HoldStamps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_held(&self) -> bool {
        self.0.values().any(|(held, released)| held > released)
    }

    pub(crate) fn add_hold(&mut self, site: SiteId, now: Timestamp) {
        let (held, released) = self.0.entry(site).or_default();
        *held = site.issue_stamp((*held).max(*released), now);
    }

    pub(crate) fn release_holds(&mut self) {
        self.0.values_mut().for_each(|(held, released)| *released = *held);
    }

    /// Ends a hold that was set with its version, or by release 0.5.0.
    pub fn release_unstamped_hold(&mut self) {
        self.merge_stamps(&Self([(SiteId::UNKNOWN, (1, 1))].into()));
    }

    pub fn merge_stamps(&mut self, other: &Self) {
        for (&site, &(held, released)) in &other.0 {
            let own = self.0.entry(site).or_default();
            *own = (own.0.max(held), own.1.max(released));
        }
    }

    pub fn is_plausible(&self) -> bool {
        self.0.len() <= MAX_HOLD_SITE_COUNT
            && self.0.values().all(|&(held, released)| is_plausible(held) && released <= held)
    }
}

pub(super) fn is_plausible(stamp: u64) -> bool {
    stamp < convert_to_stamp(MAX_SEQUENCE)
}

/// The stamps of one version. The default is valid for a version that replication has never touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Stamps {
    /// Where a client has written a version that has arrived, unless release 0.5.0 has sent it.
    pub origin: Option<SiteId>,
    /// When a client has written a version that has arrived. At 0, the origin's id has the time.
    pub created: u64,
    /// The version with the highest order belongs on top. A restore *raises* it above `created`. It is
    /// 0 for a delete marker whose author is unknown or a lifecycle rule.
    pub order: u64,
    pub tags: u64,
    pub hold: HoldStamps,
    pub retention: RetentionStamps,
}

impl Stamps {
    pub fn is_plausible(&self) -> bool {
        [self.created, self.order, self.tags].into_iter().all(is_plausible)
            && self.hold.is_plausible()
            && self.retention.is_plausible()
    }

    /// Returns `None` if the version has no such stamp, and `origin_id` is no version id of Barrow.
    pub fn find_created(&self, origin_id: &str) -> Option<u64> {
        match origin_id.parse() {
            _ if self.created != 0 => Some(self.created),
            Ok(VersionId::Unique { sequence, .. }) if sequence < MAX_SEQUENCE => {
                Some(convert_to_stamp(sequence))
            }
            _ => None,
        }
    }

    /// Returns [`Self::hold`] of a version with `lock`, including a hold without a stamp.
    pub fn get_hold(&self, lock: ObjectLock) -> HoldStamps {
        match lock.legal_hold {
            Some(true) if self.hold.is_empty() => HoldStamps([(SiteId::UNKNOWN, (1, 0))].into()),
            _ => self.hold.clone(),
        }
    }
}

/// What a site with stamps adds to the copy of a version or delete marker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StampedWrite {
    pub stamps: Stamps,
    /// The write fails unless this is the unique id of the key's current version. Unlike an entity tag,
    /// it also tells delete markers and equal objects apart.
    pub expected_current: Option<VersionId>,
}

impl Version {
    /// Returns whether replication has written this version here.
    pub fn has_arrived(&self) -> bool {
        self.stamps.created != 0 || self.find_source_id().is_some()
    }

    /// Returns whether another site may have this version. Only then do its changes get stamps.
    pub(crate) fn is_replicated(&self) -> bool {
        !self.copies.is_empty() || self.has_arrived()
    }

    pub fn get_created_stamp(&self) -> u64 {
        let created = self.stamps.find_created(&self.get_origin_id());
        // Release 0.4.0 has added its set's generation to the sequences of a key, which then show no time.
        let VersionLabel { sequence, published, .. } = self.label;
        created.unwrap_or(convert_to_stamp(if sequence < MAX_SEQUENCE {
            sequence
        } else {
            published.0
        }))
    }

    pub fn get_order(&self) -> u64 {
        self.stamps.order.max(self.get_created_stamp())
    }

    pub fn is_order_raised(&self) -> bool {
        self.stamps.order > self.get_created_stamp()
    }

    pub fn get_hold_stamps(&self) -> HoldStamps {
        self.stamps.get_hold(self.object.as_ref().map(|it| it.attributes.lock).unwrap_or_default())
    }

    /// Returns the stamps that a copy gets from `site`, which has this version.
    pub fn describe_stamps(&self, site: SiteId) -> Stamps {
        // Both are above 0 even for an object of release 0.1.0, which has no sequence.
        Stamps {
            origin: if self.has_arrived() { self.stamps.origin } else { Some(site) },
            created: self.get_created_stamp().max(1),
            order: self.get_order().max(1),
            tags: self.stamps.tags,
            hold: self.get_hold_stamps(),
            retention: RetentionStamps {
                changes: self.stamps.retention.changes.clone(),
                ..RetentionStamps::default()
            },
        }
    }
}
