//! What all typed register values have in common.

use std::fmt::Debug;

use barrow_consensus::{IndexEntry, Payload};
use barrow_types::encoding::Versioned;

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
}

pub fn encode_record(record: &impl RegisterRecord) -> Payload {
    Payload { body: record.to_bytes(), index_entries: record.get_index_entries() }
}

pub fn decode_record<R: RegisterRecord>(payload: &Payload) -> Result<R, StoreError> {
    if payload.body.is_empty() { Ok(R::default()) } else { Ok(R::from_bytes(&payload.body)?) }
}
