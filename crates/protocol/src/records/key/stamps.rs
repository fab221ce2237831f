//! How a [`KeyRecord`] stamps the changes of its clients, and merges those of other sites.

use std::time::Duration;

use barrow_types::{ObjectAttributes, Timestamp};

use super::{AttributeChange, KeyError, KeyRecord};
use crate::records::delivery::{
    ChangeSource, CopyWork, RetentionAuthor, STAMPS_PER_MILLISECOND, Stamps, convert_to_sequence,
    convert_to_stamp, ends_earlier,
};
use crate::records::order::SIGNING_RESOLUTION;
use crate::records::version::{Version, VersionLabel, WritePolicy};

impl KeyRecord {
    /// Returns a stamp that no version which this key has ever had exceeds.
    pub fn get_last_stamp(&self) -> u64 {
        let sequence = self.history.as_ref().map_or(0, |history| history.last_sequence);
        convert_to_stamp(sequence) + STAMPS_PER_MILLISECOND - 1
    }

    /// Returns whether the deletion of newer versions has made the current one current.
    pub fn is_current_restored(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.is_current_restored)
    }

    /// Returns whether `version` is a delete marker that a lifecycle rule of release 0.4.0 has added, which
    /// has no flag. No client's signature is older than its change by a rule's `day`.
    pub fn is_unflagged_expiry(&self, version: &Version, day: Duration) -> bool {
        let (signed, added) = (
            self.get_signing_order().find_last_signing_time(),
            Timestamp(version.label.upload.nonce),
        );
        version.object.is_none()
            && !version.is_replicated()
            && version.stamps.order == 0
            && signed
                .is_some_and(|time| added.duration_since(time) >= day.max(2 * SIGNING_RESOLUTION))
    }

    /// Puts later versions above `stamp`, which may come from a clock that is ahead.
    pub(super) fn observe_stamp(&mut self, stamp: u64) {
        if let Some(history) = &mut self.history {
            history.last_sequence = history.last_sequence.max(convert_to_sequence(stamp));
        }
    }

    /// Gives `version` an order above `stamp`. Returns whether it had a lower one.
    pub(super) fn raise_order(&mut self, version: &mut Version, stamp: u64) -> bool {
        let previous = version.get_order();
        version.stamps.order = previous.max(stamp + 1);
        self.observe_stamp(version.stamps.order);
        version.stamps.order > previous
    }

    /// Stamps the replica or marker that has just become current. `received` comes with a copy, and `covered` is
    /// the version that was current before.
    pub(super) fn stamp_current_version(
        &mut self,
        received: Option<&Stamps>,
        covered: Option<&Version>,
        policy: &WritePolicy,
    ) {
        let delivery = &policy.delivery;
        let Some(mut version) = delivery.has_stamps.then(|| self.copy_current()).flatten() else {
            return;
        };
        let is_marker = version.object.is_none();
        match (received, delivery.source) {
            (Some(stamps), _) => version.stamps = stamps.clone(),
            // Release 0.5.0 sends no time. The marker must hide nothing that is newer than `covered`.
            (_, ChangeSource::Replication) if is_marker => {
                version.stamps.created = covered.map_or(0, Version::get_order) + 1;
            }
            (_, ChangeSource::Client)
                if is_marker
                    && (!delivery.list_replication_rules().is_empty()
                        || covered.is_some_and(Version::is_replicated)) =>
            {
                version.stamps.order = version.get_order();
            }
            _ => {}
        }
        self.observe_stamp(version.get_order());
        self.optional.current_stamps = version.stamps;
    }
}

/// Changes the tags or the lock of the version `label` with `attributes` and `stamps`, which `is_replicated`.
/// Returns what its copies then need, or `None` if the change is not to be sent on.
pub(super) fn apply_stamped_change(
    (attributes, stamps): (&mut ObjectAttributes, &mut Stamps),
    label: VersionLabel,
    is_replicated: bool,
    change: &AttributeChange,
    policy: &WritePolicy,
) -> Result<Option<CopyWork>, KeyError> {
    let (site, mut work) = (policy.delivery.site, CopyWork::default());
    // Release 0.5.0 sends its changes without stamps. They get none here either, which that site's later
    // changes would not exceed, and are not sent on, because they could return and undo those.
    let is_from_client = policy.delivery.source != ChangeSource::Replication;
    let needs_stamp = (policy.delivery.has_stamps && is_replicated) || *stamps != Stamps::default();
    let previous_hold = stamps.get_hold(attributes.lock);
    let mut hold = previous_hold.clone();
    match change {
        AttributeChange::Tags(tags) => {
            attributes.tags.clone_from(tags);
            let stamp = site.issue_stamp(stamps.tags, policy.now);
            stamps.tags = if needs_stamp && is_from_client { stamp } else { 0 };
            work.sends_tags = true;
        }
        AttributeChange::StampedTags { tags, stamp } => {
            if *stamp < stamps.tags || (*stamp, tags) == (stamps.tags, &attributes.tags) {
                return Ok(None);
            }
            (attributes.tags, stamps.tags) = (tags.clone(), *stamp);
            return Ok(Some(CopyWork { sends_tags: true, ..work }));
        }
        &AttributeChange::LegalHold(is_held) => {
            match is_held {
                false => hold.release_holds(),
                true if is_from_client => hold.add_hold(site, policy.now),
                true if hold.is_held() => {}
                true => hold = Default::default(),
            }
            if needs_stamp && (is_from_client || !stamps.hold.is_empty()) {
                stamps.hold = hold;
            }
            attributes.lock.legal_hold = Some(is_held);
            work.sends_hold = is_held || previous_hold.is_held();
        }
        AttributeChange::StampedHold(received) => {
            hold.merge_stamps(received);
            if !hold.is_plausible() {
                return Err(KeyError::PreconditionFailed);
            }
            if hold == previous_hold {
                return Ok(None);
            }
            work.sends_hold = hold.is_held() || previous_hold.is_held();
            (attributes.lock.legal_hold, stamps.hold) = (Some(hold.is_held()), hold);
            return Ok(Some(work));
        }
        &AttributeChange::Retention { retention, .. } => {
            let previous = std::mem::replace(&mut attributes.lock.retention, retention);
            if needs_stamp && is_from_client {
                let author = RetentionAuthor { site, sequence: label.sequence };
                stamps.retention.record_client_change(author, (previous, retention), policy.now);
            }
            work.sends_retention = true;
        }
        AttributeChange::StampedRetention { retention, changes, .. } => {
            let previous = attributes.lock.retention;
            // A change of the mode bypasses governance, and a client may have extended the date meanwhile.
            let is_shorter = retention
                .zip(previous)
                .is_some_and(|(new, old)| ends_earlier(new.until, old.until));
            let actual = retention.or(previous);
            changes.iter().for_each(|&change| stamps.retention.merge_change(change, actual));
            if is_shorter || !stamps.retention.is_plausible() {
                return Err(KeyError::PreconditionFailed);
            }
            attributes.lock.retention = actual;
            return Ok(Some(CopyWork { sends_retention: true, ..work }));
        }
    }
    Ok(is_from_client.then_some(work))
}
