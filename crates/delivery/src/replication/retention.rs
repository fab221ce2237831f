//! Which retention a worker writes to a copy, as functions without I/O. None ever shrinks.
//!
//! A remote with stamps gets each change of a client once, and never one of its own. A plain remote, a new
//! copy and a repair get the version's whole retention.

use barrow_protocol::records::{
    AttributeChange, CopyWork, RetentionAuthor, RetentionChange, covers_retention, ends_earlier,
};
use barrow_types::{ObjectInfo, Retention, RetentionMode, Timestamp};

use super::attributes::ObservedCopy;
use super::decisions::LocalEntry;
use crate::error::{DeliveryError, DeliveryResult};
use crate::targets::RemoteKey;

#[derive(Default)]
pub(super) struct RetentionPlan {
    pub extension: Option<AttributeChange>,
    /// From governance to compliance, which needs a further right.
    pub mode_change: Option<AttributeChange>,
}

impl LocalEntry<'_> {
    /// Returns whether `remote` has written this version, and shows what its clients have done to it.
    pub fn has_stamped_origin_at(&self, remote: &RemoteKey) -> bool {
        remote.site.is_some() && self.has_origin_at(remote)
    }

    /// Returns whether a client of the origin has shortened or removed the retention that `object` still has.
    pub fn is_retention_removed(&self, object: &ObjectInfo, copy: &ObservedCopy) -> bool {
        self.has_stamped_origin_at(copy.remote)
            && find_binding_retention(object, copy.now).is_some_and(|own| has_removed(copy, own))
    }

    /// `adds_all` if `copy` must have all attributes of `object`.
    pub fn plan_retention(
        &self,
        object: &ObjectInfo,
        copy: &ObservedCopy,
        work: CopyWork,
        adds_all: bool,
    ) -> DeliveryResult<RetentionPlan> {
        let own = find_binding_retention(object, copy.now);
        let Some(own) = own.filter(|_| adds_all || work.sends_retention) else {
            return Ok(RetentionPlan::default());
        };
        let actual = copy.object.lock.retention.filter(|actual| actual.until > copy.now);
        let Some(remote_site) = copy.remote.site else { return plan_requests(own, actual) };
        let remote_stamps = &copy.object.stamps.retention;
        let mut changes = self.version.stamps.retention.changes.clone();
        changes.retain(|change| {
            change.author.site != remote_site.id
                && !remote_stamps.has_applied(change)
                && change.retention.until > copy.now
                && covers_retention(Some(own), change.retention)
        });
        let needs_own = match work.repairs {
            true => !self.is_retention_removed(object, copy),
            // A new copy at the origin is a repeat, which has taken its retention from there.
            false => adds_all && !self.has_origin_at(copy.remote) && !has_removed(copy, own),
        };
        if needs_own
            && !covers_retention(actual, own)
            && !covers_retention(combine_changes(&changes), own)
        {
            // The remote sends on only what has a stamp. A client's next change here exceeds this one.
            let author = RetentionAuthor { site: self.site, sequence: self.version.label.sequence };
            let previous = self.version.stamps.retention.get_stamp(author);
            let stamp = previous.max(remote_stamps.get_stamp(author)) + 1;
            changes.retain(|change| change.author != author);
            changes.push(RetentionChange { author, stamp, retention: own });
        }
        let Some(mut required) = combine_changes(&changes) else {
            return Ok(RetentionPlan::default());
        };
        // A change of the mode must keep the copy's date, which may have reached this version meanwhile.
        required.until =
            actual.map_or(required.until, |it| required.until.max(it.until.min(own.until)));
        let mut plan = plan_requests(required, actual)?;
        // Only the last request has the stamps, so that a retry still finds the changes unapplied.
        let last =
            if plan.mode_change.is_some() { &mut plan.mode_change } else { &mut plan.extension };
        let (retention, bypasses_governance) = match *last {
            Some(AttributeChange::Retention { retention, bypasses_governance }) => {
                (retention, bypasses_governance)
            }
            _ => (None, false),
        };
        *last = Some(AttributeChange::StampedRetention { retention, bypasses_governance, changes });
        Ok(plan)
    }
}

/// Returns whether `copy` lacks `retention` because its own client has ended one that was as long.
fn has_removed(copy: &ObservedCopy, retention: Retention) -> bool {
    !covers_retention(copy.object.lock.retention, retention)
        && !ends_earlier(copy.object.stamps.retention.removed_until, retention.until)
}

/// Returns the weakest retention that covers all `changes`.
fn combine_changes(changes: &[RetentionChange]) -> Option<Retention> {
    changes.iter().map(|change| change.retention).reduce(|first, second| Retention {
        mode: if first.mode == RetentionMode::Compliance { first.mode } else { second.mode },
        until: first.until.max(second.until),
    })
}

/// Returns the requests that give a copy with the binding retention `actual` at least `required`.
fn plan_requests(required: Retention, actual: Option<Retention>) -> DeliveryResult<RetentionPlan> {
    let (mode, until) = (actual.unwrap_or(required).mode, required.until);
    let extension = actual.is_none_or(|actual| ends_earlier(actual.until, until)).then_some(
        AttributeChange::Retention {
            retention: Some(Retention { mode, until }),
            bypasses_governance: false,
        },
    );
    if mode != RetentionMode::Governance || required.mode != RetentionMode::Compliance {
        return Ok(RetentionPlan { extension, mode_change: None });
    }
    if actual.is_some_and(|actual| ends_earlier(until, actual.until)) {
        let reason = "the copy has a governance retention that is longer than the version's compliance retention";
        return Err(DeliveryError::Mismatch(reason.into()));
    }
    let change =
        AttributeChange::Retention { retention: Some(required), bypasses_governance: true };
    Ok(RetentionPlan { extension, mode_change: Some(change) })
}

/// A remote refuses a date in the past.
pub(super) fn find_binding_retention(object: &ObjectInfo, now: Timestamp) -> Option<Retention> {
    object.attributes.lock.retention.filter(|retention| retention.until > now)
}
