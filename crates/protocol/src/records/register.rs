//! What all typed register values have in common.

use std::fmt::Debug;

use barrow_consensus::{IndexEntry, Payload};
use barrow_types::encoding::Versioned;
use barrow_types::version::OLDEST_VERSION;

use super::demand::SpaceDemand;
use super::invariants::Invariants;
use crate::error::StoreError;

/// The typed value of a register. `Default` is the value of a register that was never written.
pub trait RegisterRecord:
    Versioned + Debug + Clone + Default + PartialEq + Send + Sync + 'static
{
    /// Returns the rows that this value contributes to the listing index.
    fn get_index_entries(&self) -> Vec<IndexEntry>;

    /// Classifies the change from `previous` to this value, for a set that is full.
    fn get_space_demand(&self, _previous: &Self) -> SpaceDemand {
        SpaceDemand::Essential
    }

    /// Checks the change from `previous` to this value. A change that fails is never proposed.
    fn check_transition(&self, _previous: &Self) -> Invariants {
        Ok(())
    }

    /// Returns the lowest `write_version` at which [`Self::encode_payload`] keeps the optional
    /// fields of this value. A stored value proves that the cluster has reached that version.
    fn get_required_version(&self) -> u16 {
        OLDEST_VERSION
    }

    /// Encodes the value so that every node of the cluster version `write_version` can read it.
    fn encode_payload(&self, _write_version: u16) -> Payload {
        encode_record(self)
    }
}

pub fn encode_record(record: &impl RegisterRecord) -> Payload {
    Payload { body: record.to_bytes(), index_entries: record.get_index_entries() }
}

pub fn decode_record<R: RegisterRecord>(payload: &Payload) -> Result<R, StoreError> {
    if payload.body.is_empty() { Ok(R::default()) } else { Ok(R::from_bytes(&payload.body)?) }
}
