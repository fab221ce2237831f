//! The stored time of a set, which no jump of the wall clocks can move.

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::{RegisterId, Timestamp};
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const CLOCK_REGISTER: RegisterId = RegisterId(*b"..the counted time of the set...");

/// Advances by monotonic time. Later values compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockRecord {
    /// How often `time` was set: once at first, and then only by an operator.
    pub generation: u64,
    pub time: Timestamp,
}

impl ClockRecord {
    /// Returns `None` if the register was never written.
    pub fn get_time(&self) -> Option<Timestamp> {
        (self.generation > 0).then_some(self.time)
    }
}

impl Versioned for ClockRecord {
    const FORMAT_NAME: &str = "clock record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for ClockRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}
