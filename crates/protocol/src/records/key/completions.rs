//! The multipart uploads that a key has published recently, to answer a repeated Complete.

use std::collections::VecDeque;

use barrow_types::{Timestamp, UploadId};
use serde::{Deserialize, Serialize};

use super::{PartListDigest, PublishedObject};
use crate::records::invocations::ANSWER_LIFETIME;

/// This many completions stay, however old they are.
const MIN_COMPLETION_COUNT: usize = 16;
/// Bounds the record of a hot key. An entry takes about 100 bytes.
pub const MAX_COMPLETION_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct LoggedCompletion {
    pub id: UploadId,
    pub digest: PartListDigest,
    pub object: PublishedObject,
}

/// Oldest first, each with its time by the clock of the set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct CompletionLog(VecDeque<(LoggedCompletion, Timestamp)>);

impl super::KeyRecord {
    /// Returns true if the multipart upload `id` has ended unpublished, and false if it is open, was
    /// published or is forgotten.
    pub fn was_upload_aborted(&self, id: UploadId) -> bool {
        (self.last_forgotten_number + 1..=self.last_upload_number).contains(&id.number)
            && self.uploads.iter().all(|upload| upload.id.number != id.number)
            && self.completions.0.iter().all(|(entry, _)| entry.id.number != id.number)
    }
}

impl CompletionLog {
    pub fn find_object(&self, id: UploadId, digest: PartListDigest) -> Option<&PublishedObject> {
        let mut entries = self.0.iter().map(|(entry, _)| entry);
        entries.find(|entry| entry.id == id && entry.digest == digest).map(|entry| &entry.object)
    }

    /// Returns the highest upload number that the log has dropped in exchange, or 0.
    pub fn add_completion(&mut self, completion: LoggedCompletion, now: Timestamp) -> u64 {
        self.0.push_back((completion, now));
        let expired = self.0.iter().take_while(|(_, it)| now.duration_since(*it) > ANSWER_LIFETIME);
        let unexpired_count = self.0.len() - expired.count();
        let retained_count = unexpired_count.clamp(MIN_COMPLETION_COUNT, MAX_COMPLETION_COUNT);
        let dropped = self.0.drain(..self.0.len().saturating_sub(retained_count));
        dropped.map(|(entry, _)| entry.id.number).max().unwrap_or(0)
    }

    /// Version 2 has no times, so its entries count as expired.
    pub fn from_v2(entries: Vec<LoggedCompletion>) -> Self {
        Self(entries.into_iter().map(|entry| (entry, Timestamp::default())).collect())
    }
}
