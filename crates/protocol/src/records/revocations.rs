//! The access keys that the cluster refuses, of which every set has a register.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use barrow_consensus::IndexEntry;
use barrow_types::encoding::{DecodeError, Versioned, encode_value, migrate_from};
use barrow_types::{RegisterId, SetGeneration, SetId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RevocationRecord {
    pub key_ids: BTreeSet<String>,
    /// By the generation of set 0 that their reset has activated.
    pub gaps: BTreeMap<SetGeneration, RecordGap>,
}

/// A reset by release 0.4.0 whose survivors may have missed revocations and changes of buckets. No
/// later release opens one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordGap {
    /// The generations of each set whose disks have the missing changes. The end is its successor.
    pub generations: BTreeMap<SetId, Range<SetGeneration>>,
    /// The keys that have signed the reset. All others are *suspended* while the gap is open.
    pub trusted_key_ids: BTreeSet<String>,
    /// Whether the operator has accepted the records as they are.
    pub is_closed: bool,
}

impl RevocationRecord {
    pub fn merge_record(&mut self, other: &Self) {
        self.key_ids.extend(other.key_ids.iter().cloned());
        for (&id, other) in &other.gaps {
            let gap = self.gaps.entry(id).or_default();
            for (&set, other) in &other.generations {
                let range = gap.generations.entry(set).or_default();
                *range = range.start.max(other.start)..range.end.max(other.end);
            }
            gap.trusted_key_ids.extend(other.trusted_key_ids.iter().cloned());
            gap.is_closed |= other.is_closed;
        }
    }

    pub fn has_open_gap(&self) -> bool {
        self.gaps.values().any(|gap| !gap.is_closed)
    }

    /// Returns whether `key_id` may have been revoked in an open gap.
    pub fn is_key_suspended(&self, key_id: &str) -> bool {
        let latest_open_gap = self.gaps.values().rfind(|gap| !gap.is_closed);
        latest_open_gap.is_some_and(|gap| !gap.trusted_key_ids.contains(key_id))
    }
}

impl Versioned for RevocationRecord {
    const FORMAT_NAME: &str = "revocation record";
    const FORMAT_VERSION: u8 = 2;

    fn to_bytes(&self) -> Bytes {
        match self.gaps.is_empty() {
            true => RevocationRecordV1 { key_ids: self.key_ids.clone() }.to_bytes(),
            false => encode_value(&(Self::FORMAT_VERSION, self)),
        }
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<RevocationRecordV1, _>(bytes)
    }
}

impl RegisterRecord for RevocationRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

/// The record as releases 0.2.0 and 0.3.0 wrote it. Never change this definition.
#[derive(Clone, Serialize, Deserialize)]
pub struct RevocationRecordV1 {
    key_ids: BTreeSet<String>,
}

impl Versioned for RevocationRecordV1 {
    const FORMAT_NAME: &str = RevocationRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<RevocationRecordV1> for RevocationRecord {
    fn from(RevocationRecordV1 { key_ids }: RevocationRecordV1) -> Self {
        Self { key_ids, ..Self::default() }
    }
}

/// The id is not a hash, so no bucket or object key has it.
pub const REVOCATIONS_REGISTER: RegisterId = RegisterId(*b"..revoked access keys of the set");
