//! A two-level tree of digests, with which two disks find the registers that they disagree on.
//!
//! The key space has 64 groups of 64 ranges. A range's digest is the XOR of a hash per register,
//! so a write updates it in constant time. The tree is kept in memory and rebuilt on opening.

use std::ops::RangeInclusive;

use barrow_consensus::{AcceptorState, Ballot};
use barrow_types::encoding::encode_value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A register id in reverse byte order. The first bytes of an id select the set, so only the last
/// ones are uniform on one disk.
pub type RegisterKey = [u8; 32];

const FAN_OUT: usize = 64;
/// Bits of a key's first two bytes that do not select its range.
const UNUSED_PREFIX_BITS: u32 = u16::BITS - 2 * FAN_OUT.ilog2();

/// Identifies the state of a register, since equal ballots imply equal values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterVersion {
    pub promised: Ballot,
    pub accepted: Ballot,
}

impl RegisterVersion {
    pub fn is_behind(self, other: Self) -> bool {
        self.promised < other.promised || self.accepted < other.accepted
    }

    /// A register that was never written hashes to 0, like one that is absent.
    pub fn compute_hash(self, key: &RegisterKey) -> u64 {
        if self == Self::default() {
            return 0;
        }
        let hash = Sha256::new().chain_update(key).chain_update(encode_value(&self)).finalize();
        u64::from_le_bytes(*hash.first_chunk().expect("SHA-256 has 32 bytes"))
    }
}

impl From<&AcceptorState> for RegisterVersion {
    fn from(state: &AcceptorState) -> Self {
        Self { promised: state.promised, accepted: state.accepted.ballot }
    }
}

/// The digests of all groups, or of all ranges of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests(Vec<u64>);

impl Digests {
    pub fn list_differing_groups(&self, other: &Self) -> Vec<DigestGroup> {
        self.list_differences(other).map(|index| DigestGroup(index as u8)).collect()
    }

    fn list_differences(&self, other: &Self) -> impl Iterator<Item = usize> {
        (0..FAN_OUT).filter(|&index| self.0.get(index) != other.0.get(index))
    }
}

/// One 64th of the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DigestGroup(u8);

impl DigestGroup {
    pub fn list_differing_ranges(
        self,
        digests: &Digests,
        other: &Digests,
    ) -> Vec<RangeInclusive<RegisterKey>> {
        let indexes = digests.list_differences(other);
        indexes.map(|index| get_range_bounds(self.get_first_range() + index)).collect()
    }

    fn get_first_range(self) -> usize {
        usize::from(self.0) % FAN_OUT * FAN_OUT
    }
}

fn get_range_bounds(range_index: usize) -> RangeInclusive<RegisterKey> {
    let first_prefix = (range_index as u16) << UNUSED_PREFIX_BITS;
    let last_prefix = first_prefix | ((1 << UNUSED_PREFIX_BITS) - 1);
    let (mut first, mut last) = ([0; 32], [u8::MAX; 32]);
    first[..2].copy_from_slice(&first_prefix.to_be_bytes());
    last[..2].copy_from_slice(&last_prefix.to_be_bytes());
    first..=last
}

pub struct DigestTree {
    range_digests: Vec<u64>,
}

impl Default for DigestTree {
    fn default() -> Self {
        Self { range_digests: vec![0; FAN_OUT * FAN_OUT] }
    }
}

impl DigestTree {
    /// Adds `hash` to the range of `key`, or removes it if it was added before.
    pub fn toggle_hash(&mut self, key: &RegisterKey, hash: u64) {
        let range_index = u16::from_be_bytes([key[0], key[1]]) >> UNUSED_PREFIX_BITS;
        self.range_digests[usize::from(range_index)] ^= hash;
    }

    pub fn get_group_digests(&self) -> Digests {
        let combine = |group: &[u64]| group.iter().fold(0, |digest, range| digest ^ range);
        Digests(self.range_digests.chunks(FAN_OUT).map(combine).collect())
    }

    pub fn get_range_digests(&self, group: DigestGroup) -> Digests {
        Digests(self.range_digests[group.get_first_range()..][..FAN_OUT].to_vec())
    }
}
