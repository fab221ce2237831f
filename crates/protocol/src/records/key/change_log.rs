//! Marks the records that have changed since their set began to serve.
//!
//! A reset can be paused while another one finishes its work. When it resumes, it must not import a
//! version into a key that a client has written or deleted meanwhile, so it skips every marked record.

use barrow_types::SetGeneration;
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::version::VersionLabel;

/// Only `written_in` is used. The other fields are those in which releases up to 0.4.0 logged the
/// changes of single versions, and remain because stored records have them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    generation: SetGeneration,
    /// The generation of the record's set at the last change while that set served.
    written_in: SetGeneration,
    first_written_sequence: u64,
    null_changed_in: SetGeneration,
    emptied_in: SetGeneration,
    lock_changed_in: SetGeneration,
    deleted_ranges: Vec<DeletedRange>,
    expired_marker: Option<VersionLabel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct DeletedRange {
    deleted_in: SetGeneration,
    first: u64,
    last: u64,
}

impl KeyRecord {
    /// Must precede every change of this record on a set that has `generation` and is not pending.
    pub fn mark_changed(&mut self, generation: SetGeneration) {
        if generation != SetGeneration::FIRST {
            self.changes.get_or_insert_default().written_in = generation;
        }
    }

    /// Returns whether a reset must leave this record alone. `generation` is that of the record's set.
    pub fn has_changed_in(&self, generation: SetGeneration) -> bool {
        self.changes.as_ref().is_some_and(|changes| changes.written_in == generation)
    }
}
