//! How a reset gives the successor of a retired set the versions of one key.
//!
//! It imports them from the newest to the oldest. The first becomes current, and no import ever
//! replaces or removes a version. Each step can be repeated, and has no effect on a record that
//! [has changed](KeyRecord::has_changed_in) since the successor began to serve.

#[cfg(test)]
mod tests;

use barrow_types::{NodeId, ObjectData, ObjectKey, SetGeneration, SetId, Timestamp, UploadId};

use super::{KeyError, KeyRecord, NoncurrentView};
use crate::records::conditions::WriteConditions;
use crate::records::version::{Version, VersionLabel, VersioningState};

/// A version as the disks of a retired set have it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RetiredVersion {
    pub key: ObjectKey,
    pub version: Version,
    /// `None` if the key had no history.
    versioning: Option<VersioningState>,
    deleted_order: u64,
}

impl RetiredVersion {
    /// `record` is the key's record on the disks that have `version`.
    pub fn new(mut version: Version, record: &KeyRecord) -> Self {
        // An empty object is whole without its files.
        if let Some(object) = version.object.as_mut().filter(|object| object.size == 0) {
            object.data = ObjectData::Inline(Default::default());
        }
        let versioning = record.history.as_ref().map(|history| history.state);
        Self {
            key: record.key.clone(),
            version,
            versioning,
            deleted_order: record.optional.deleted_order,
        }
    }
}

/// The successor on which a record imports versions, and the time by its clock.
#[derive(Clone, Copy)]
pub struct ImportTarget {
    pub set: SetId,
    pub generation: SetGeneration,
    pub now: Timestamp,
}

impl KeyRecord {
    /// Creates the upload that the first version of a key needs. As with a PutObject, it keeps a
    /// concurrent DeleteBucket from overlooking the key. Returns `None` if the import must stop.
    pub fn begin_import(
        &mut self,
        key: &ObjectKey,
        target: ImportTarget,
        nonce: u64,
        gateway: NodeId,
    ) -> Result<Option<UploadId>, KeyError> {
        if self.has_changed_in(target.generation) {
            return Ok(None);
        }
        let conditions = &WriteConditions::default();
        let (id, _) = self.begin_put(key, nonce, target.now, gateway, conditions)?;
        self.restoration_count += 1;
        Ok(Some(id))
    }

    /// Adds `retired` unless the key has it, and ends the `upload` from [`Self::begin_import`]. The
    /// object has no holders, and so counts as lost until a salvage has copied its files.
    ///
    /// `view` must have the register of the version.
    pub fn import_version(
        &mut self,
        retired: &RetiredVersion,
        target: ImportTarget,
        upload: Option<UploadId>,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        let has_upload = upload.is_some_and(|id| self.abort_upload(id).is_ok());
        let label = retired.version.label;
        if self.has_changed_in(target.generation)
            || self.conflicts_with_import(label)
            || self.find_version(Some(label.get_unique_id()), view)?.is_some()
        {
            return Ok(());
        }
        if self.current.is_none() && !has_upload {
            return Err(KeyError::BucketUnconfirmed);
        }
        let mut version = retired.version.clone();
        if let Some(object) = &mut version.object
            && let ObjectData::Sharded { manifest, .. } = object.data
        {
            object.data =
                ObjectData::Sharded { set: target.set, manifest, holders: Box::default() };
        }
        self.restoration_count += 1;
        self.reserve_upload_number(label.upload);
        if let Some(state) = retired.versioning {
            let history = self.history.get_or_insert_default();
            history.state = history.state.max(state);
            history.last_sequence = history.last_sequence.max(label.sequence);
            history.advance_counters(target.now);
        }
        self.optional.deleted_order = self.optional.deleted_order.max(retired.deleted_order);
        self.observe_stamp(version.stamps.order.max(retired.deleted_order));
        self.queue_imported_version(&mut version, target.now);
        match (self.current, &mut self.history) {
            (None, _) => self.set_current(Some(version)),
            (Some(_), Some(history)) => {
                let replaced = version.replaced.unwrap_or(target.now);
                history.add_noncurrent(version, replaced);
            }
            (Some(_), None) => {}
        }
        Ok(())
    }

    /// Two resets can read different survivors, and so disagree on a request that was never
    /// acknowledged. Either outcome of such a request is correct, so the first import decides.
    fn conflicts_with_import(&self, label: VersionLabel) -> bool {
        self.current.is_some_and(|current| label.sequence > current.sequence)
            || (label.is_null && self.find_null_label().is_some())
    }

    pub(in crate::records) fn get_restoration_count(&self) -> u64 {
        self.restoration_count
    }

    /// Keeps the deletion rule from taking `id` for an upload that is yet to be created. The number
    /// of another set is not adopted, because later uploads would name that set.
    fn reserve_upload_number(&mut self, id: UploadId) {
        if self.issues_numbers_like(id) && id.number > self.last_upload_number {
            (self.last_upload_number, self.last_forgotten_number) = (id.number, id.number);
        }
    }

    /// Returns whether this record may yet create the upload `id`.
    pub(super) fn may_issue_upload(&self, id: UploadId) -> bool {
        let has_foreign_uploads = self.restoration_count > 0 && !self.issues_numbers_like(id);
        id.number > self.last_upload_number && !has_foreign_uploads
    }

    fn issues_numbers_like(&self, id: UploadId) -> bool {
        UploadId { number: self.last_upload_number, ..id }.get_set() == id.get_set()
    }
}
