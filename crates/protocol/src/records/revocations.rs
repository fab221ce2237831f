//! The list of revoked access keys, of which every set has a register.

use std::collections::BTreeSet;

use barrow_consensus::IndexEntry;
use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RevocationRecord {
    pub key_ids: BTreeSet<String>,
}

impl Versioned for RevocationRecord {
    const FORMAT_NAME: &str = "revocation record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for RevocationRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

/// The id is not a hash, so no bucket or object key has it.
pub const REVOCATIONS_REGISTER: RegisterId = RegisterId(*b"..revoked access keys of the set");
