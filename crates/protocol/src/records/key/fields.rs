//! The optional fields of the key record.

use std::collections::BTreeMap;

use barrow_types::UploadId;
use barrow_types::encoding::DecodeError;
use barrow_types::optional_fields::{OptionalFields, TaggedValues};
use serde::Deserialize;

use super::KeyRecord;
use crate::records::delivery::{
    CopyQueue, CopyStates, Destination, EventQueue, ExistingScan, Stamps,
};
use crate::records::invocations::InvocationId;
use crate::records::version::StoredStamps;

barrow_types::optional_fields! {
    /// The fields that the key record has gained since its last format version.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
    pub struct KeyFields {
        /// The last sequencer of an event, number of a pending copy or number of a claim.
        10 => pub(super) last_outbox_number: u64,
        /// By webhook.
        11 => pub(super) event_queues: BTreeMap<String, EventQueue>,
        12 => pub(super) copy_queues: BTreeMap<Destination, CopyQueue>,
        13 => pub(super) existing_scans: BTreeMap<Destination, ExistingScan>,
        /// Of the current version.
        14 => pub(super) current_copies: CopyStates,
        /// Of the versions in the updates. It is empty in memory, where each version has its own.
        15 => update_copies: BTreeMap<UploadId, CopyStates>,
        /// Of the current version.
        16 => pub(super) current_stamps: Stamps,
        /// The details of `current_copies`. It is empty in memory, where each state has its own.
        17 => current_details: StoredStamps,
        /// Of the versions in the updates. It is empty in memory too.
        18 => update_stamps: BTreeMap<UploadId, StoredStamps>,
        /// The highest order of the deleted versions that another site may have.
        19 => pub(super) deleted_order: u64,
        /// The id of the version that each of the last copies has read, oldest first.
        20 => pub(super) copy_sources: Vec<(InvocationId, String)>,
        /// Of the current object and those in the updates. It is empty in memory too.
        70 => additional_crc64s: BTreeMap<UploadId, u64>,
    }
}

impl OptionalFields for KeyRecord {
    fn to_tagged_values(&self) -> TaggedValues {
        let versions = self.get_updates().iter().filter_map(|update| update.version.as_ref());
        let replicated = versions.clone().filter(|version| !version.copies.is_empty());
        let update_copies = replicated.map(|it| (it.label.upload, it.copies.clone())).collect();
        let update_stamps = versions
            .clone()
            .map(|it| (it.label.upload, StoredStamps::new(&it.stamps, &it.copies)))
            .filter(|(_, stamps)| *stamps != StoredStamps::default())
            .collect();
        let current_details = StoredStamps::new(&Stamps::default(), &self.optional.current_copies);
        let objects = versions.filter_map(|version| version.object.as_ref()).chain(&self.object);
        let additional_crc64s =
            objects.filter_map(|it| Some((it.upload_id, it.additional_crc64?))).collect();
        let nested = KeyFields {
            update_copies,
            current_details,
            update_stamps,
            additional_crc64s,
            ..KeyFields::default()
        };
        let mut values = self.optional.to_tagged_values();
        values.extend(nested.to_tagged_values());
        values
    }

    fn set_tagged_values(
        &mut self,
        format: &'static str,
        values: &TaggedValues,
    ) -> Result<(), DecodeError> {
        self.optional.set_tagged_values(format, values)?;
        for (upload, copies) in std::mem::take(&mut self.optional.update_copies) {
            let version = self.history.as_mut().and_then(|it| it.find_version_mut(upload));
            version.ok_or(DecodeError::Malformed { format })?.copies = copies;
        }
        for (upload, stamps) in std::mem::take(&mut self.optional.update_stamps) {
            let version = self.history.as_mut().and_then(|it| it.find_version_mut(upload));
            let version = version.ok_or(DecodeError::Malformed { format })?;
            version.stamps = stamps.unpack_stamps(&mut version.copies);
        }
        std::mem::take(&mut self.optional.current_details)
            .unpack_stamps(&mut self.optional.current_copies);
        for (upload, crc) in std::mem::take(&mut self.optional.additional_crc64s) {
            // A version that has become current again is in an update too.
            let current = self.object.as_mut().filter(|object| object.upload_id == upload);
            let version = self.history.as_mut().and_then(|it| it.find_version_mut(upload));
            for object in current.into_iter().chain(version.and_then(|it| it.object.as_mut())) {
                object.additional_crc64 = Some(crc);
            }
        }
        Ok(())
    }
}
