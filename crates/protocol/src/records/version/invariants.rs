//! What every change of a version's register must preserve.

use barrow_types::Timestamp;

use super::{Version, VersionRecord};
use crate::records::invariants::{Invariants, check_object_change, require_invariant};

impl VersionRecord {
    /// One update can both release a legal hold and delete the version, so only the key's record
    /// checks legal holds.
    pub(super) fn check_invariants(&self, previous: &Self) -> Invariants {
        require_invariant(self.revision >= previous.revision, "revisions only rise")?;
        // An orphan is deleted without an update, or replaced by its reopened upload.
        let is_same = |old: &&Version| self.version.as_ref().is_none_or(|it| it.label == old.label);
        let old = previous.version.as_ref().filter(is_same).and_then(|it| it.object.as_ref());
        let Some(old) = old.filter(|_| self.revision > previous.revision) else { return Ok(()) };
        let new = self.version.as_ref().and_then(|version| version.object.as_ref());
        // The revision of an update is at least the time at which it was decided.
        check_object_change(old, new, Timestamp(self.revision))
    }
}
