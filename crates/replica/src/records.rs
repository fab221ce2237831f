//! This disk's own copies of its set's records. They may be outdated or uncommitted.

use std::sync::Arc;

use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::{ChangeCursor, ChangedUploads, ListChangedUploads};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, KeyRecord, decode_record};
use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use bytes::Bytes;

use crate::handler::DiskHandler;
use crate::replica::Replica;

impl DiskHandler<ListChangedUploads> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ListChangedUploads) -> DiskResult<ChangedUploads> {
        let start_number = self.disk.get_registers().get_starts()?.get_start_number(self.member);
        let start = (self.disk.get_incarnation(), start_number);
        let after = call.after.filter(|cursor| cursor.start == start);
        let (uploads, offset) = self.disk.list_changed_uploads(after.map(|cursor| cursor.offset));
        Ok(ChangedUploads { uploads, cursor: ChangeCursor { start, offset } })
    }
}

impl Replica {
    /// Returns the value that the disk has accepted for a key's register.
    pub async fn read_local_record(&self, register: RegisterId) -> DiskResult<KeyRecord> {
        let state = self.disk.get_registers().read_local(register).await?;
        decode_record(&state.accepted.value.payload)
            .map_err(|error| DiskError::Corrupt(format!("register {register:?} ({error})")))
    }
}

impl Replica {
    /// Returns this disk's copy of a key record, which may be outdated or uncommitted. A register
    /// without an object, such as that of a bucket, yields an empty record.
    pub async fn read_local_key(&self, register: RegisterId) -> DiskResult<KeyRecord> {
        let payload = self.disk.get_registers().read_local(register).await?.accepted.value.payload;
        let mut keys = payload.index_entries.iter().map(|entry| &entry.key);
        if !keys.any(|key| key.starts_with(ALL_OBJECTS_SCOPE.as_bytes())) {
            return Ok(KeyRecord::default());
        }
        KeyRecord::from_bytes(&payload.body)
            .map_err(|error| DiskError::Corrupt(format!("register {register:?} ({error})")))
    }

    /// Shows `visit` the objects in this disk's index, from index key `start` until it returns
    /// `false`. The key of a row is [`ALL_OBJECTS_SCOPE`] followed by `bucket/key`.
    pub async fn scan_objects<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        mut visit: impl FnMut(&mut S, IndexRow) -> bool + Send + 'static,
    ) -> DiskResult<S> {
        let visit_row = move |state: &mut S, row: IndexRow| {
            let is_object = row.key.starts_with(ALL_OBJECTS_SCOPE.as_bytes());
            if is_object && visit(state, row) { ScanStep::Next } else { ScanStep::Stop }
        };
        self.disk.get_registers().scan_index(start, state, visit_row).await
    }
}
