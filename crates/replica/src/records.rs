//! This disk's own copies of its set's records. They may be outdated or uncommitted.

use std::fmt::Display;
use std::sync::Arc;

use barrow_consensus::Payload;
use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::{ChangeCursor, ChangedUploads, ListChangedUploads};
use barrow_protocol::records::{
    ALL_OBJECTS_SCOPE, HeldObject, KeyRecord, ObjectEntryFilter, VersionRecord, decode_record,
};
use barrow_types::{RegisterId, UploadRef};
use bytes::Bytes;

use crate::handler::DiskHandler;
use crate::replica::Replica;

impl DiskHandler<ListChangedUploads> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ListChangedUploads) -> DiskResult<ChangedUploads> {
        let start_number = self.disk.get_registers().get_starts()?.get_start_number(self.member);
        // The incarnation differs between epochs, so the cursor does without those bits.
        let start = (self.disk.get_incarnation(), start_number as u64);
        let after = call.after.filter(|cursor| cursor.start == start);
        let (uploads, offset) = self.disk.list_changed_uploads(after.map(|cursor| cursor.offset));
        Ok(ChangedUploads { uploads, cursor: ChangeCursor { start, offset } })
    }
}

impl Replica {
    /// Returns the value that the disk has accepted for a key's register.
    pub async fn read_local_record(&self, register: RegisterId) -> DiskResult<KeyRecord> {
        self.read_local_value(register, decode_record).await
    }

    /// Returns the value that the disk has accepted for the version register of `upload`.
    pub async fn read_local_version(&self, upload: UploadRef) -> DiskResult<VersionRecord> {
        self.read_local_value(upload.get_version_register(), decode_record).await
    }

    /// Returns the current or noncurrent object in any register, and [`HeldObject::list_unflushed`].
    pub async fn read_local_objects(
        &self,
        register: RegisterId,
    ) -> DiskResult<(Option<HeldObject>, Vec<HeldObject>)> {
        let decode = |payload: &Payload| {
            let held = HeldObject::from_payload(payload)?;
            HeldObject::list_unflushed(payload).map(|unflushed| (held, unflushed))
        };
        self.read_local_value(register, decode).await
    }

    /// Returns the uploads of the objects of [`Self::read_local_objects`].
    pub async fn list_local_uploads(&self, register: RegisterId) -> DiskResult<Vec<UploadRef>> {
        let (held, unflushed) = self.read_local_objects(register).await?;
        Ok(held.iter().chain(&unflushed).map(|object| object.upload).collect())
    }

    async fn read_local_value<T, E: Display>(
        &self,
        register: RegisterId,
        decode: fn(&Payload) -> Result<T, E>,
    ) -> DiskResult<T> {
        let state = self.disk.get_registers().read_local(register).await?;
        decode(&state.accepted.value.payload)
            .map_err(|error| DiskError::Corrupt(format!("register {register:?} ({error})")))
    }

    /// Shows `visit` the objects in this disk's index, from index key `start` until it returns
    /// `false`. They include the noncurrent ones, and `ObjectName` parses the key of a row.
    /// The rows of unflushed versions have the register of their key.
    pub async fn scan_objects<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        mut visit: impl FnMut(&mut S, IndexRow) -> bool + Send + 'static,
    ) -> DiskResult<S> {
        let mut filter = ObjectEntryFilter::default();
        let visit_row = move |state: &mut S, row: IndexRow| {
            let is_object = row.key.starts_with(ALL_OBJECTS_SCOPE.as_bytes());
            let is_skipped = !filter.accept_entry(&row.key, &row.summary);
            if is_object && (is_skipped || visit(state, row)) {
                ScanStep::Next
            } else {
                ScanStep::Stop
            }
        };
        self.disk.get_registers().scan_index(start, state, visit_row).await
    }
}
