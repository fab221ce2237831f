//! The identity of a set across resets.
//!
//! A reset *retires* a lost set, and formats a *successor* on the same disk positions. The successor
//! has the same [`SetId`] and a higher [`SetGeneration`]. Every message to a disk and every label
//! names a generation, so the state of two generations never mixes.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::encoding::Versioned;
use crate::{SetId, Timestamp};

/// The default value is the generation of a set that has never been reset.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SetGeneration(pub u64);

impl SetGeneration {
    pub const FIRST: Self = Self(0);
    /// No disk has this generation. Every other is lower, so 60 bits suffice.
    pub const INVALID: Self = Self((1 << 60) - 1);
    const RANDOM_BITS: u32 = 24;

    /// Returns a generation above this one, with some bits of `random`.
    ///
    /// `now` matters only if the whole cluster has forgotten a generation, because all its disks
    /// were replaced. The new generation then still outranks a disk of the forgotten one.
    pub fn generate_successor(self, now: Timestamp, random: u64) -> Self {
        let seconds = (now.0 / 1000).min(u32::MAX.into());
        let counter = ((self.0 >> Self::RANDOM_BITS) + 1).max(seconds);
        Self(counter << Self::RANDOM_BITS | random >> (u64::BITS - Self::RANDOM_BITS))
    }

    /// Returns what this generation adds to the time in the sequences of new versions. That exceeds
    /// any time of [`Self::FIRST`], and grows by 24 days for each second between two resets.
    pub fn get_sequence_offset(self) -> u64 {
        self.0 >> Self::RANDOM_BITS << 31
    }
}

impl fmt::Display for SetGeneration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

/// The latest generation of one set. All lower ones are retired. A later state compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Successor {
    pub generation: SetGeneration,
    /// Whether it has all its records, and so serves requests. Until then it is *pending*.
    pub is_active: bool,
}

/// The successors of all sets that have been reset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retirements(BTreeMap<SetId, Successor>);

impl Versioned for Retirements {
    const FORMAT_NAME: &str = "retirements";
    const FORMAT_VERSION: u8 = 1;
}

impl Retirements {
    pub fn from_successor(set: SetId, generation: SetGeneration, is_active: bool) -> Self {
        Self([(set, Successor { generation, is_active })].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SetId, Successor)> {
        self.0.iter().map(|(&set, &successor)| (set, successor))
    }

    pub fn get_generation(&self, set: SetId) -> SetGeneration {
        self.0.get(&set).map_or(SetGeneration::FIRST, |successor| successor.generation)
    }

    /// Returns the highest generation of any set.
    pub fn get_highest_generation(&self) -> SetGeneration {
        self.0.values().map(|successor| successor.generation).max().unwrap_or_default()
    }

    pub fn is_pending(&self, set: SetId) -> bool {
        self.0.get(&set).is_some_and(|successor| !successor.is_active)
    }

    /// Adopts the later state of each set, and returns whether any has changed.
    pub fn merge_retirements(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (set, successor) in other.iter() {
            if self.0.get(&set) < Some(&successor) {
                self.0.insert(set, successor);
                has_changed = true;
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_is_higher_and_valid_with_any_clock() {
        let mut generation = SetGeneration::FIRST;
        for (now, random) in [(0, 0), (u64::MAX, u64::MAX), (0, 0)] {
            let successor = generation.generate_successor(Timestamp(now), random);
            assert!(generation < successor && successor < SetGeneration::INVALID);
            generation = successor;
        }
    }
}
