//! The lifecycle expiries that may be running on a set.

use std::collections::BTreeSet;

use barrow_consensus::IndexEntry;
use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const EXPIRY_REGISTER: RegisterId = RegisterId(*b"..the running expiries of a set.");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryBatch {
    /// Is random, so that two batches of the same keys differ.
    pub id: u64,
    pub bucket: String,
    pub keys: BTreeSet<RegisterId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryRecord {
    pub running: Option<ExpiryBatch>,
}

impl Versioned for ExpiryRecord {
    const FORMAT_NAME: &str = "expiry record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for ExpiryRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}
