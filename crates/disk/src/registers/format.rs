//! The tables of the database, and the records in them.

use barrow_consensus::{AcceptorState, Ballot, StartVector};
pub(super) use barrow_disk_types::{IndexRow, RegisterKey};
use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use bytes::Bytes;
use redb::TableDefinition;
use serde::{Deserialize, Serialize};

pub(crate) const LOG_PATH: &str = "registers.redb.log";
/// An empty file that exists from an opening that has found the log damaged until the next catch-up.
pub(crate) const LOG_DAMAGE_PATH: &str = "registers.redb.log.damaged";
/// The latest database that was found corrupt. Nothing reads it.
pub(super) const CORRUPT_DATABASE_PATH: &str = "registers.redb.corrupt";

/// Maps a [`RegisterKey`] to a [`StoredRegister`].
pub(super) const REGISTER_TABLE: TableDefinition<&RegisterKey, &[u8]> =
    TableDefinition::new("registers");
/// Maps an index key to a [`StoredIndexRow`].
pub(super) const INDEX_TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("index");
/// Holds the [`MemberState`].
pub(super) const MEMBER_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("member");

pub(super) fn encode_key(RegisterId(mut bytes): RegisterId) -> RegisterKey {
    bytes.reverse();
    bytes
}

pub(super) fn decode_key(mut key: RegisterKey) -> RegisterId {
    key.reverse();
    RegisterId(key)
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredRegister(pub AcceptorState);

impl Versioned for StoredRegister {
    const FORMAT_NAME: &str = "register";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredIndexRow {
    pub summary: Bytes,
    pub register: RegisterId,
    pub vote: Option<Ballot>,
}

impl Versioned for StoredIndexRow {
    const FORMAT_NAME: &str = "index row";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MemberState {
    pub is_blank: bool,
    pub starts: StartVector,
}

/// A database without a member state is blank, so a crash at any point leaves it blank.
impl Default for MemberState {
    fn default() -> Self {
        Self { is_blank: true, starts: StartVector::default() }
    }
}

impl Versioned for MemberState {
    const FORMAT_NAME: &str = "member state";
    const FORMAT_VERSION: u8 = 1;
}
