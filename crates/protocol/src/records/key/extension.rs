//! The fields that version 4 appends to the key record.
//!
//! They have their default values in a record that was last changed by a release before 0.4.0.

use barrow_types::{Timestamp, UploadId};
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::SigningOrder;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Extension {
    pub signing_order: SigningOrder,
    /// How many of the logged answers no change has followed. `None` stands for all of them.
    pub current_answer_count: Option<usize>,
    /// How often the running expiries of the key have been cancelled.
    pub expiry_fence_count: u64,
    /// The first and the last upload of the latest series of objects whose bytes were found equal.
    identical_uploads: Option<(UploadId, UploadId)>,
    /// The latest date of an object whose predecessor has a date in the same second.
    pub last_shared_date: Option<Timestamp>,
}

impl KeyRecord {
    /// Returns the first upload that is known to have had the bytes of `id`, which may be `id` itself.
    pub fn find_first_identical(&self, id: UploadId) -> UploadId {
        self.extension
            .identical_uploads
            .filter(|&(_, last)| last == id)
            .map_or(id, |(first, _)| first)
    }

    pub fn record_identical_uploads(&mut self, first: UploadId, last: UploadId) {
        self.extension.identical_uploads = Some((first, last));
    }
}
