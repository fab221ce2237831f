//! What a key's record holds about its noncurrent versions. Its size does not depend on how many
//! there are.
//!
//! After the reset of a set, a record can be older than the version registers of its key. Such
//! *orphans* are ordinary older versions: every decision reads the registers instead of counting.

use std::collections::VecDeque;

use barrow_types::{Limit, Timestamp, UploadId, mark_rare_branch};
use serde::{Deserialize, Serialize};

use super::KeyError;
use crate::records::version::{Version, VersionLabel, VersionUpdate, VersioningState};

/// A request that has read version registers must read them again after this many evictions. Each request
/// that waits ahead of it for the key's register can cause one.
const EVICTION_LOG_LENGTH: Limit<usize> = Limit::new(512, 2);

/// What a request has read from version registers, after it had read the key's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct NoncurrentView {
    /// [`KeyRecord::get_eviction_count`](super::KeyRecord::get_eviction_count) before the reads.
    pub eviction_count: u64,
    /// The register of the version that the request names.
    pub target: Option<(UploadId, Option<Version>)>,
    /// The newest version that the key's record did not hold, or `Some(None)` if there was none.
    pub newest: Option<Option<Version>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct History {
    pub state: VersioningState,
    pub last_sequence: u64,
    /// An estimate, because it does not include orphans.
    pub noncurrent_count: u64,
    /// Whether `updates` may lack a noncurrent version.
    pub has_archive: bool,
    /// The null version, if it is noncurrent.
    pub null_label: Option<VersionLabel>,
    /// Whether the current version has been noncurrent, so that it has or may get a register.
    pub is_current_restored: bool,
    /// How often the lock of a noncurrent version has been changed.
    pub lock_change_count: u64,
    last_revision: u64,
    /// In ascending revision, at most one for each version.
    updates: Vec<VersionUpdate>,
    eviction_count: u64,
    /// The last evictions, oldest first.
    evictions: VecDeque<Eviction>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Eviction {
    sequence: u64,
    /// False if the update deleted its version or made it current.
    is_noncurrent: bool,
}

impl History {
    pub fn get_updates(&self) -> &[VersionUpdate] {
        &self.updates
    }

    pub fn get_last_revision(&self) -> u64 {
        self.last_revision
    }

    pub fn get_eviction_count(&self) -> u64 {
        self.eviction_count
    }

    pub fn may_have_noncurrent(&self) -> bool {
        self.has_archive || self.find_newest_held().is_some()
    }

    /// Keeps later sequences and revisions above those of orphans. Only a reset makes `now` matter.
    pub fn advance_counters(&mut self, now: Timestamp) {
        self.last_sequence = self.last_sequence.max(now.0);
        self.last_revision = self.last_revision.max(now.0);
    }

    pub fn find_update(&self, upload: UploadId) -> Option<&VersionUpdate> {
        self.updates.iter().find(|update| update.label.upload == upload)
    }

    /// A change through this reference gets no revision, so a concurrent flush can lose it.
    pub fn find_version_mut(&mut self, upload: UploadId) -> Option<&mut Version> {
        self.updates.iter_mut().find(|update| update.label.upload == upload)?.version.as_mut()
    }

    pub fn add_update(&mut self, label: VersionLabel, version: Option<Version>) {
        self.updates.retain(|update| update.label.upload != label.upload);
        self.last_revision += 1;
        self.updates.push(VersionUpdate { label, revision: self.last_revision, version });
    }

    pub fn evict_update(&mut self, revision: u64) {
        let Some(index) = self.updates.iter().position(|it| it.revision == revision) else {
            return;
        };
        if self.evictions.len() >= EVICTION_LOG_LENGTH.get() {
            self.evictions.pop_front();
        }
        let VersionUpdate { label, version, .. } = self.updates.remove(index);
        let is_noncurrent = version.is_some_and(|version| version.replaced.is_some());
        self.evictions.push_back(Eviction { sequence: label.sequence, is_noncurrent });
        self.eviction_count += 1;
        self.has_archive |= is_noncurrent;
    }

    pub fn add_noncurrent(&mut self, version: Version, now: Timestamp) {
        let label = version.label;
        self.noncurrent_count += 1;
        self.null_label = label.is_null.then_some(label).or(self.null_label);
        self.add_update(label, Some(Version { replaced: Some(now), ..version }));
    }

    /// `restored` is the version if it becomes current, and `None` if it is deleted.
    pub fn remove_noncurrent(&mut self, label: VersionLabel, restored: Option<Version>) {
        self.noncurrent_count = self.noncurrent_count.saturating_sub(1);
        self.null_label.take_if(|null| null.upload == label.upload);
        self.add_update(label, restored);
    }

    /// Records that no noncurrent version exists, even if a reset has lost some that were counted.
    pub fn clear_noncurrent(&mut self) {
        (self.noncurrent_count, self.has_archive, self.null_label) = (0, false, None);
    }

    /// Returns the noncurrent version with this `sequence` and `upload`, if it exists.
    pub fn find_noncurrent(
        &self,
        sequence: u64,
        upload: UploadId,
        view: &NoncurrentView,
    ) -> Result<Option<Version>, KeyError> {
        let version = match (self.find_update(upload), &view.target) {
            (Some(update), _) => &update.version,
            (None, Some((read, version))) if *read == upload => {
                self.check_view(view, |eviction| eviction.sequence == sequence)?;
                version
            }
            (None, _) if self.eviction_count == 0 => &None,
            (None, _) => return Err(KeyError::ViewOutdated),
        };
        let version = version.clone().filter(|version| version.label.sequence == sequence);
        // The register of an orphan can claim that it is current. Only the key's record decides that.
        Ok(version.map(|it| Version { replaced: it.replaced.or(Some(it.label.published)), ..it }))
    }

    /// Returns the version that precedes the current one.
    pub fn find_newest_noncurrent(
        &self,
        view: &NoncurrentView,
    ) -> Result<Option<Version>, KeyError> {
        let get_sequence = |version: &Version| version.label.sequence;
        let newest_held = self.find_newest_held();
        if !self.has_archive {
            return Ok(newest_held.cloned());
        }
        let read = view.newest.as_ref().ok_or(KeyError::ViewOutdated)?.as_ref();
        // The view says nothing about the versions before `read`, which the record may have
        // deleted, or made current, since.
        let newest = match read {
            Some(read) if newest_held.map(get_sequence) < Some(get_sequence(read)) => {
                if self.find_update(read.label.upload).is_some() {
                    return Err(KeyError::ViewOutdated);
                }
                Some(read)
            }
            _ => newest_held,
        };
        let sequence = newest.map(get_sequence);
        self.check_view(view, |eviction| {
            Some(eviction.sequence) == sequence
                || (Some(eviction.sequence) > sequence && eviction.is_noncurrent)
        })?;
        Ok(newest.cloned())
    }

    fn find_newest_held(&self) -> Option<&Version> {
        let held = self.updates.iter().filter_map(|update| update.version.as_ref());
        held.filter(|version| version.replaced.is_some()).max_by_key(|it| it.label.sequence)
    }

    /// Fails if an eviction for which `is_relevant` holds may have happened since `view` was read.
    fn check_view(
        &self,
        view: &NoncurrentView,
        is_relevant: impl Fn(&Eviction) -> bool,
    ) -> Result<(), KeyError> {
        let count = self.eviction_count.checked_sub(view.eviction_count);
        let start = count.and_then(|count| self.evictions.len().checked_sub(count as usize));
        let is_valid = start.is_some_and(|start| !self.evictions.range(start..).any(is_relevant));
        if !is_valid {
            mark_rare_branch!("an eviction has outdated a view of version registers");
            return Err(KeyError::ViewOutdated);
        }
        Ok(())
    }
}
