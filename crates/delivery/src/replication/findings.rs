//! What `compare` reports of a version, as functions without I/O.
//!
//! Whatever a worker would write for a repair is a difference. So is a change by a client of the remote,
//! unless the version has come from there, or the change is older than the rules: a failback meets those.

use barrow_protocol::records::{
    AttributeChange, CopyWork, Destination, Repair, ReplicationRule, Version, select_destinations,
};

use super::attributes::{ObservedCopy, get_attribute_name};
use super::decisions::LocalEntry;
use super::verification::find_content_difference;
use crate::error::DeliveryResult;
use crate::targets::{RemoteEntry, RemoteKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    /// The sites differ in a way that replication leaves alone.
    Note(&'static str),
    Difference(&'static str, Repair),
}

impl Finding {
    fn from_difference(name: &'static str) -> Option<Self> {
        Some(Self::Difference(name, Repair::default()))
    }
}

/// One key at one destination.
pub(super) struct KeyComparison<'a> {
    /// Oldest first.
    pub versions: &'a [Version],
    pub remote: &'a RemoteKey,
    /// [`KeyRecord::is_current_restored`](barrow_protocol::records::KeyRecord::is_current_restored).
    pub is_current_restored: bool,
    /// [`DeliveryRules::get_epoch`](barrow_protocol::records::DeliveryRules::get_epoch).
    pub epoch: u64,
}

/// A version from before the rules counts too. A delete marker counts only while it is current, or the
/// newest version that has been replicated.
pub(super) fn list_compared_versions<'a>(
    key: &str,
    versions: &'a [Version],
    destination: &Destination,
    rules: &[ReplicationRule],
) -> Vec<&'a Version> {
    let is_selected = |version: &Version| {
        (version.object.is_some() || (version.replaced.is_none() && !version.is_expiry_marker()))
            && select_destinations(rules, key, version.object.as_ref()).contains(&destination)
    };
    let mut compared = Vec::from_iter(
        versions.iter().filter(|it| it.has_active_copy(destination) || is_selected(it)),
    );
    let head = compared.last().map(|version| version.label);
    compared.retain(|version| version.object.is_some() || Some(version.label) == head);
    compared
}

impl<'a> KeyComparison<'a> {
    /// Returns at most one finding about `copy`, which needs its tags, and one about the current version.
    /// The head is the last of [`list_compared_versions`].
    pub fn compare_version(
        &self,
        entry: LocalEntry<'a>,
        copy: Option<&ObservedCopy>,
        is_head: bool,
    ) -> DeliveryResult<Vec<Finding>> {
        let is_marker = entry.version.object.is_none();
        let difference = if is_marker { None } else { self.compare_object(entry, copy)? };
        let has_order = is_head && (is_marker || copy.is_some());
        Ok(difference
            .into_iter()
            .chain(has_order.then(|| self.compare_order(entry)).flatten())
            .collect())
    }

    fn compare_object(
        &self,
        entry: LocalEntry<'a>,
        copy: Option<&ObservedCopy>,
    ) -> DeliveryResult<Option<Finding>> {
        let work = entry.get_work().merge_work(CopyWork::REPAIR);
        let Some((object, copy)) = entry.version.object.as_ref().zip(copy) else {
            return Ok(match entry.may_send_copy(self.remote, work) {
                true => Finding::from_difference("absent"),
                false => Some(Finding::Note("deleted")),
            });
        };
        if let Some(name) = find_content_difference(object, copy.object) {
            return Ok(Finding::from_difference(name));
        }
        let mut plan = entry.plan_attributes(&[], copy, work, false)?;
        if !plan.is_empty() {
            plan = entry.plan_attributes(self.versions, copy, work, false)?;
        }
        let is_held_there = copy.object.lock.legal_hold == Some(true);
        // A change that only carries stamps shows no difference.
        let is_visible = |change: &&AttributeChange| match change {
            AttributeChange::StampedHold(hold) => hold.is_held() != is_held_there,
            AttributeChange::StampedTags { tags, .. } => copy.tags.as_ref() != Some(tags),
            AttributeChange::StampedRetention { retention, .. } => retention.is_some(),
            _ => true,
        };
        let merged = entry.merge_attributes(object, self.versions);
        let remote_stamp = copy.object.stamps.tags;
        let has_newer_tags =
            remote_stamp > merged.tags_stamp && copy.tags.as_ref() != Some(merged.tags);
        let must_replace_tags =
            has_newer_tags && remote_stamp > self.epoch && !entry.has_origin_at(self.remote);
        let repair =
            Repair { tags_above: must_replace_tags.then_some(remote_stamp), order_above: None };
        Ok(match plan.changes.iter().find(is_visible) {
            Some(change) => Some(Finding::Difference(get_attribute_name(change), repair)),
            None if plan.is_hold_released => Some(Finding::Difference("legal hold", repair)),
            None if must_replace_tags => Some(Finding::Difference("tags", repair)),
            None if entry.is_retention_removed(object, copy) => {
                Some(Finding::Note("removed retention"))
            }
            None if has_newer_tags => Some(Finding::Note("newer tags")),
            None => {
                (is_held_there && !merged.hold.is_held()).then_some(Finding::Note("further hold"))
            }
        })
    }

    fn compare_order(&self, head: LocalEntry) -> Option<Finding> {
        let (version, remote) = (head.version, self.remote);
        let name = if version.object.is_some() { "not current" } else { "delete marker" };
        // At a plain remote, the date of a client's object tells too little about a version of its second.
        let is_certain = !head.is_kept_below(remote) || version.is_order_raised();
        if head.is_above(remote) && is_certain {
            return Finding::from_difference(name);
        }
        if version.replaced.is_some() {
            return None;
        }
        // Release 0.5.0 has not raised the order of a restored version, and has not always copied it.
        // This release has no reason to if the version was not replicated then, and has got its rules later.
        let is_unraised = self.is_current_restored
            && version.stamps.order == 0
            && (version.has_arrived() || self.epoch == 0);
        let (order, is_wrong) = match &remote.current {
            Some(RemoteEntry::Object(current)) if current.is_copy_of(version) => return None,
            Some(RemoteEntry::Object(current)) => {
                let may_be_known = current.get_order() <= head.last_stamp;
                let is_deleted_here = match (&current.source_id, current.stamps.origin) {
                    (Some(_), Some(origin)) => origin == head.site,
                    (Some(_), None) => may_be_known,
                    (None, _) => may_be_known && is_unraised && remote.site.is_some(),
                };
                // The restore of the remote's own version may have been pending at a failover.
                let is_unrestored = remote.site.is_some() && current.stamps.order == 0;
                let is_older_here = (current.source_id.is_some() || is_unrestored)
                    && self.versions.iter().any(|it| current.is_copy_of(it));
                (current.get_order(), is_deleted_here || is_older_here)
            }
            _ if version.object.is_none() => return None,
            Some(RemoteEntry::Marker { stamps, .. }) if stamps.order != 0 => {
                let is_from_here = stamps.origin == Some(head.site);
                let is_from_client =
                    stamps.order > self.epoch && (!version.has_arrived() || stamps.created == 0);
                (stamps.order, (is_from_here || is_from_client) && !head.has_origin_at(remote))
            }
            _ => (
                version.get_order(),
                !version.has_arrived() || is_unraised || version.is_order_raised(),
            ),
        };
        Some(match remote.find_object() {
            _ if is_wrong => {
                Finding::Difference(name, Repair { order_above: Some(order), tags_above: None })
            }
            Some(_) => Finding::Note("newer object"),
            None => Finding::Note("delete marker"),
        })
    }
}
