//! The one rule by which reports count the holders of an object or of a part of an open upload.

use barrow_types::MemberSet;

/// What a set knows about the files of one object or part.
pub(crate) struct Evidence {
    /// The live members whose files have been compared with their records.
    pub checked: MemberSet,
    /// The members that should have the files, according to the record or an inventory.
    pub recorded: MemberSet,
    /// The members with a finding about these files that has not been checked yet.
    pub suspected: MemberSet,
    /// Whether the shards together have failed to give a part's digest.
    pub is_undecodable: bool,
}

impl Evidence {
    pub fn select_live_holders(&self) -> MemberSet {
        if self.is_undecodable {
            return MemberSet::EMPTY;
        }
        (self.checked & self.recorded) - self.suspected
    }
}
