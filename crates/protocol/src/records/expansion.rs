//! The progress of one expansion. Every set has a register for each expansion number.
//!
//! The register on [`DECIDING_SET`] decides which nodes get the number. All others are copies.

use barrow_consensus::IndexEntry;
use barrow_placement::{Expansion, ExpansionNumber};
use barrow_types::encoding::Versioned;
use barrow_types::{RegisterId, SetId};
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

pub const DECIDING_SET: SetId = SetId(0);

/// A record never returns to an earlier phase.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum ExpansionPhase {
    #[default]
    Undecided,
    /// Readers ignore this phase, because they may see it before 9 disks have accepted it. Its nodes
    /// may therefore be removed, and another proposal replaces it.
    Decided,
    /// The sets are in the map. Listings and changes to buckets include them.
    Listed,
    /// Every set has committed `Listed`, and the new sets have received the buckets and the revoked
    /// keys since. They may take keys.
    Active,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExpansionRecord {
    pub phase: ExpansionPhase,
    pub expansion: Expansion,
}

impl Versioned for ExpansionRecord {
    const FORMAT_NAME: &str = "expansion record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for ExpansionRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

impl ExpansionRecord {
    /// The id is not a hash, so no bucket or object key has it.
    pub fn get_register_id(number: ExpansionNumber) -> RegisterId {
        let mut id = *b"......expansion of the cluster..";
        id[..4].copy_from_slice(&number.to_le_bytes());
        RegisterId(id)
    }

    /// Replaces a proposal of nodes that is not listed. The proposal of a created set is final,
    /// because moves may already have given disks to the id of that set.
    pub fn propose_expansion(&mut self, expansion: &Expansion) {
        if self.phase == ExpansionPhase::Decided && !self.expansion.is_created_set() {
            self.expansion.clone_from(expansion);
        }
        self.merge_record(&Self { phase: ExpansionPhase::Decided, expansion: expansion.clone() });
    }

    /// Lists `expansion`, whose proposal 9 disks must have accepted, unless another has replaced it.
    pub fn list_proposal(&mut self, expansion: &Expansion) {
        if self.phase == ExpansionPhase::Decided && self.expansion == *expansion {
            self.phase = ExpansionPhase::Listed;
        }
    }

    /// Adopts `other` if it is in a later phase.
    pub fn merge_record(&mut self, other: &Self) {
        if other.phase > self.phase {
            self.clone_from(other);
        }
    }
}
