//! Which tags and locks a worker writes to a copy, as functions without I/O.
//!
//! Only a client's release ends a hold, and no retention shrinks. A remote with stamps gets whatever it
//! has not seen. A plain remote gets only what has changed here, or what a repair finds missing.

use std::collections::BTreeMap;

use barrow_protocol::records::{AttributeChange, CopyReason, CopyWork, HoldStamps, Version};
use barrow_types::{ObjectInfo, Timestamp};

use super::decisions::LocalEntry;
use crate::error::DeliveryResult;
use crate::targets::{RemoteKey, RemoteObject};

pub(super) type Tags = BTreeMap<String, String>;

/// What is known of a copy.
pub(super) struct ObservedCopy<'a> {
    pub object: &'a RemoteObject,
    /// `None` unless [`LocalEntry::needs_tags`].
    pub tags: Option<Tags>,
    pub remote: &'a RemoteKey,
    /// The earliest time that may be the true one, by the clock that enforces the version's lock.
    pub now: Timestamp,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct AttributePlan {
    /// In the order in which to send them.
    pub changes: Vec<AttributeChange>,
    /// Whether a client of the remote has released the hold that the version still has.
    pub is_hold_released: bool,
}

impl AttributePlan {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The newest tags and hold among the versions of one origin. A repeat makes a second such version, and
/// later changes reach only one of them.
pub(super) struct MergedAttributes<'a> {
    pub tags: &'a Tags,
    pub tags_stamp: u64,
    pub hold: HoldStamps,
    /// Whether another version has newer tags, and sends them itself. It may have a copy of its own, and no
    /// later change would then reach that of this version.
    pub are_tags_superseded: bool,
    /// The same for the hold.
    pub is_hold_superseded: bool,
}

impl<'a> LocalEntry<'a> {
    /// Returns whether [`Self::plan_attributes`] needs the tags of `copy`. HeadObject need not show that
    /// it has any. `is_new` if this worker has just created it.
    pub fn needs_tags(&self, copy: &RemoteObject, work: CopyWork, is_new: bool) -> bool {
        let has_tags =
            self.version.object.as_ref().is_some_and(|it| !it.attributes.tags.is_empty());
        match is_new || self.has_reason(CopyReason::Publication) {
            true => has_tags || copy.has_tags || work.sends_tags,
            false => work.sends_tags || work.repairs,
        }
    }

    /// Returns whether a non-empty plan must be made again with the other versions of the key.
    pub fn needs_other_versions(&self, work: CopyWork) -> bool {
        self.version.has_arrived() || work.repairs
    }

    pub fn merge_attributes(
        &self,
        object: &'a ObjectInfo,
        versions: &'a [Version],
    ) -> MergedAttributes<'a> {
        let (own, origin_id) = (self.version, self.version.get_origin_id());
        let mut newest = (own.stamps.tags, own.label.sequence, &object.attributes.tags);
        let mut hold = own.get_hold_stamps();
        let mut senders = Vec::new();
        for version in versions.iter().filter(|it| it.label != own.label) {
            if let Some(other) = version.object.as_ref().filter(|other| other.etag == object.etag)
                && version.get_origin_id() == origin_id
            {
                let tags = (version.stamps.tags, version.label.sequence, &other.attributes.tags);
                newest = newest.max(tags);
                hold.merge_stamps(&version.get_hold_stamps());
                senders.extend(version.has_active_copy(self.destination).then_some(version));
            }
        }
        MergedAttributes {
            are_tags_superseded: senders.iter().any(|it| it.stamps.tags > own.stamps.tags),
            is_hold_superseded: hold != own.get_hold_stamps()
                && senders.iter().any(|it| it.get_hold_stamps() == hold),
            tags: newest.2,
            tags_stamp: newest.0,
            hold,
        }
    }

    /// Returns what `work` must change of `copy`. A copy that `is_new` must have all attributes.
    pub fn plan_attributes(
        &self,
        versions: &'a [Version],
        copy: &ObservedCopy,
        work: CopyWork,
        is_new: bool,
    ) -> DeliveryResult<AttributePlan> {
        let mut plan = AttributePlan::default();
        let Some(object) = &self.version.object else { return Ok(plan) };
        let adds_all = work.repairs || is_new || self.has_reason(CopyReason::Publication);
        let MergedAttributes {
            tags,
            tags_stamp,
            mut hold,
            are_tags_superseded,
            is_hold_superseded,
        } = self.merge_attributes(object, versions);
        let retention = self.plan_retention(object, copy, work, adds_all)?;
        plan.changes.extend(retention.extension);

        let (is_held, remote_hold) =
            (hold.is_held(), copy.object.stamps.get_hold(copy.object.lock));
        let releases = work.sends_hold && !is_held && remote_hold.is_held();
        if copy.remote.site.is_some() {
            // The remote may have got the hold before it had stamps.
            if releases {
                hold.release_unstamped_hold();
            }
            hold.merge_stamps(&remote_hold);
            plan.is_hold_released = work.repairs
                && is_held
                && !hold.is_held()
                && self.version.get_hold_stamps().is_held();
            // All holds from before the stamps look alike, so an earlier release may be of another one.
            let keeps_hold =
                copy.object.stamps.hold.is_empty() && remote_hold.is_held() && !work.sends_hold;
            if hold != remote_hold && (hold.is_held() || !keeps_hold) {
                plan.changes.push(AttributeChange::StampedHold(hold));
            }
        } else if releases || (is_held && !remote_hold.is_held() && (adds_all || work.sends_hold)) {
            plan.changes.push(AttributeChange::LegalHold(is_held));
        }

        let are_tags_due =
            (adds_all || work.sends_tags) && copy.tags.as_ref().is_some_and(|it| it != tags);
        let remote_stamp = copy.object.stamps.tags;
        if copy.remote.site.is_none() {
            plan.changes.extend(are_tags_due.then(|| AttributeChange::Tags(tags.clone())));
        } else if tags_stamp > remote_stamp || (tags_stamp == remote_stamp && are_tags_due) {
            plan.changes
                .push(AttributeChange::StampedTags { tags: tags.clone(), stamp: tags_stamp });
        }
        plan.changes.retain(|change| match change {
            AttributeChange::Tags(_) | AttributeChange::StampedTags { .. } => !are_tags_superseded,
            AttributeChange::LegalHold(_) | AttributeChange::StampedHold(_) => !is_hold_superseded,
            _ => true,
        });
        // This comes last, because it needs a further right.
        plan.changes.extend(retention.mode_change);
        Ok(plan)
    }
}

pub(super) fn get_attribute_name(change: &AttributeChange) -> &'static str {
    match change {
        AttributeChange::Tags(_) | AttributeChange::StampedTags { .. } => "tags",
        AttributeChange::Retention { .. } | AttributeChange::StampedRetention { .. } => "retention",
        AttributeChange::LegalHold(_) | AttributeChange::StampedHold(_) => "legal hold",
    }
}
