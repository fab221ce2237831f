//! The register in which every set stores the retirements of all sets.

use barrow_consensus::IndexEntry;
use barrow_types::{RegisterId, Retirements};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const RETIREMENTS_REGISTER: RegisterId = RegisterId(*b"..retirements of all of the sets");

impl RegisterRecord for Retirements {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}
