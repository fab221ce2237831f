//! What every change of a key's record must preserve. The proposer checks it before each proposal,
//! independently of the methods that make the changes.

use barrow_types::{ObjectData, ObjectInfo, Timestamp, WRITE_QUORUM};

use super::{KeyRecord, Ownership, Upload, UploadState};
use crate::records::delivery::EventQueue;
use crate::records::invariants::{Invariants, check_object_change, require_invariant};
use crate::records::version::VersionLabel;

impl KeyRecord {
    pub(in crate::records) fn check_invariants(&self, previous: &Self) -> Invariants {
        require_invariant(
            self.last_upload_number >= previous.last_upload_number
                && self.last_forgotten_number >= previous.last_forgotten_number,
            "upload numbers only rise",
        )?;
        require_invariant(
            previous.key == Default::default() || self.key == previous.key,
            "a record keeps its key",
        )?;
        self.check_ownership(previous)?;
        self.check_uploads(previous)?;
        self.check_counters(previous)?;
        self.check_current_version(previous)?;
        self.check_outbox(previous)?;
        // A contested record is only a copy, so even its locked versions can be dropped.
        let is_abandoned = matches!(self.get_ownership(), Ownership::Released(_))
            && self.restoration_count > previous.restoration_count;
        if is_abandoned { Ok(()) } else { self.check_held_versions(previous) }
    }

    fn check_ownership(&self, previous: &Self) -> Invariants {
        require_invariant(
            self.is_empty() || self.is_owner(self.get_claimed_home().is_none()),
            "only the owner has versions or uploads",
        )?;
        let is_readopted = matches!(
            (previous.get_ownership(), self.get_ownership()),
            (Ownership::Released(ended), Ownership::Owned(generation)) if generation == ended
        );
        require_invariant(!is_readopted, "a released generation stays released")
    }

    fn check_uploads(&self, previous: &Self) -> Invariants {
        let numbers = self.uploads.iter().map(|upload| upload.id.number);
        require_invariant(
            numbers.chain([self.last_upload_number + 1]).is_sorted_by(|a, b| a < b),
            "uploads have issued numbers, in ascending order",
        )?;
        self.uploads.iter().try_for_each(|upload| match previous.find_upload(upload.id) {
            None => require_invariant(
                upload.id.number > previous.last_upload_number,
                "an ended upload stays ended",
            ),
            Some(old) => require_invariant(
                upload.epoch > old.epoch
                    || (upload.epoch == old.epoch
                        && [old.state, UploadState::Open].contains(&upload.state)),
                "an ended completion epoch stays ended",
            ),
        })
    }

    fn check_counters(&self, previous: &Self) -> Invariants {
        let list_counters = |record: &Self| {
            let sequence = record.history.as_ref().map_or(0, |history| history.last_sequence);
            let (revision, eviction_count) =
                (record.get_last_revision(), record.get_eviction_count());
            [sequence, revision, eviction_count, record.get_lock_change_count()]
        };
        let mut counters = list_counters(self).into_iter().zip(list_counters(previous));
        require_invariant(counters.all(|(new, old)| new >= old), "history counters only rise")?;
        let get_state = |record: &Self| record.history.as_ref().map(|history| history.state);
        require_invariant(
            get_state(self) >= get_state(previous),
            "the bucket generation and versioning state only rise",
        )
    }

    fn check_outbox(&self, previous: &Self) -> Invariants {
        let last_number = self.optional.last_outbox_number;
        let is_ordered = |queue: &EventQueue| {
            let sequencers = queue.events.iter().map(|event| event.sequencer);
            sequencers.chain([last_number + 1]).is_sorted_by(|a, b| a < b)
        };
        require_invariant(
            last_number >= previous.optional.last_outbox_number
                && self.optional.event_queues.values().all(is_ordered),
            "the sequencers of events only rise",
        )?;
        let updated = self.get_updates().iter().filter_map(|update| update.version.as_ref());
        let noncurrent =
            updated.filter(|it| it.replaced.is_some()).map(|it| (it.label, &it.copies));
        let current = self.current.map(|label| (label, &self.optional.current_copies));
        noncurrent.chain(current).try_for_each(|(label, copies)| {
            let is_queued = |destination| {
                self.find_copy_queue(destination)
                    .is_some_and(|it| it.first_sequence <= label.sequence)
            };
            require_invariant(
                copies.iter().all(|(it, state)| state.pending.is_none() || is_queued(it)),
                "a pending version is in the queue of its destination",
            )
        })
    }

    fn check_current_version(&self, previous: &Self) -> Invariants {
        require_invariant(
            self.object
                .as_ref()
                .is_none_or(|it| self.current.map(|it| it.upload) == Some(it.upload_id)),
            "the current object has the current label",
        )?;
        let Some(label) = self.current.filter(|_| self.current != previous.current) else {
            return Ok(());
        };
        if self.restoration_count > previous.restoration_count {
            return require_invariant(previous.current.is_none(), "an import replaces no version");
        }
        let upload = previous.find_upload(label.upload);
        let is_restored = self.history.as_ref().is_some_and(|history| history.is_current_restored);
        if is_restored {
            return require_invariant(
                previous.current.is_some_and(|removed| label.sequence < removed.sequence),
                "only the deletion of the current version restores an older one",
            );
        }
        require_invariant(
            label.upload.number > previous.last_upload_number
                || upload.and_then(Upload::get_running_epoch).is_some(),
            "only a completing upload is published",
        )?;
        require_invariant(
            self.find_upload(label.upload).is_none(),
            "a published upload has ended",
        )?;
        require_invariant(
            !self.has_history() || previous.current.is_none_or(|it| it.sequence < label.sequence),
            "a new version is the newest",
        )?;
        match self.object.as_ref().map(|object| &object.data) {
            Some(ObjectData::Sharded { holders, .. }) => require_invariant(
                holders.get_members().len() >= WRITE_QUORUM,
                "a published object has 9 holders",
            ),
            _ => Ok(()),
        }
    }

    fn check_held_versions(&self, previous: &Self) -> Invariants {
        let mut eviction_count = previous.get_eviction_count();
        // Every change of a version raises the revision to the time of the set.
        let latest_time = Timestamp(self.get_last_revision());
        let updated = previous.get_updates().iter().map(|update| update.label);
        for label in previous.current.into_iter().chain(updated) {
            match (previous.get_version_state(label), self.get_version_state(label)) {
                (_, VersionState::NotHeld) if previous.current != Some(label) => {
                    eviction_count += 1
                }
                (VersionState::Deleted, new) => require_invariant(
                    matches!(new, VersionState::Deleted),
                    "a deleted version stays deleted",
                )?,
                (VersionState::Object(old), VersionState::Object(new)) => {
                    check_object_change(old, Some(new), latest_time)?;
                }
                (VersionState::Object(old), _) => {
                    let is_held = old.attributes.lock.legal_hold == Some(true);
                    require_invariant(!is_held, "a version with a legal hold is not removed")?;
                    check_object_change(old, None, latest_time)?;
                }
                (VersionState::DeleteMarker | VersionState::NotHeld, _) => {}
            }
        }
        require_invariant(
            eviction_count <= self.get_eviction_count(),
            "only an eviction removes an update",
        )
    }

    fn get_version_state(&self, label: VersionLabel) -> VersionState<'_> {
        let update = self.get_updates().iter().find(|update| update.label == label);
        let object = match update.map(|update| &update.version) {
            _ if self.current == Some(label) => &self.object,
            Some(Some(version)) => &version.object,
            Some(None) => return VersionState::Deleted,
            None => return VersionState::NotHeld,
        };
        object.as_ref().map_or(VersionState::DeleteMarker, VersionState::Object)
    }
}

/// What a key's record says about one version.
enum VersionState<'a> {
    Object(&'a ObjectInfo),
    DeleteMarker,
    Deleted,
    NotHeld,
}
