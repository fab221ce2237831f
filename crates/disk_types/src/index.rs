//! The rows of a disk's listing index, and their totals.

use std::collections::BTreeMap;

use barrow_consensus::Ballot;
use barrow_types::RegisterId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An index entry of the proposal that this disk holds for `register`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRow {
    pub key: Bytes,
    pub summary: Bytes,
    pub register: RegisterId,
    /// The row is committed if a read quorum reports the same ballot here.
    pub vote: Option<Ballot>,
}

/// By group. A group without entries is absent.
pub type IndexTotals = BTreeMap<Vec<u8>, GroupTotals>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupTotals {
    pub entry_count: u64,
    pub size: u64,
}
