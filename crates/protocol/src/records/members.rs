//! The register in which a set without a generation stores which disks belong to its history.

use std::collections::BTreeMap;

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::{Incarnation, MemberIndex, RegisterId};
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const MEMBERS_REGISTER: RegisterId = RegisterId(*b"..first incarnations of members.");

/// The first disk that has served at each position in cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord(pub BTreeMap<MemberIndex, Incarnation>);

impl Versioned for MemberRecord {
    const FORMAT_NAME: &str = "member record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for MemberRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}
