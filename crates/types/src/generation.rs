//! The identity of a set across resets.
//!
//! A reset *retires* a lost set, and formats a *successor* on the same disk positions. The successor
//! has the same [`SetId`] and a higher [`SetGeneration`]. Every message to a disk and every label
//! names a generation, so the state of two generations never mixes. A format also chooses a
//! generation, because disks of an earlier format may exist.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::encoding::Versioned;
use crate::{SetId, Timestamp};

/// The default value is the generation that formats gave every set before cluster version 4.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SetGeneration(pub u64);

impl SetGeneration {
    pub const FIRST: Self = Self(0);
    /// No disk has this generation. Every other is lower, so 60 bits suffice.
    pub const INVALID: Self = Self((1 << 60) - 1);
    /// The bits below the counter: 10 for the milliseconds, and the random ones.
    const FRACTION_BITS: u32 = 24;
    const RANDOM_BITS: u32 = 14;

    /// Returns a generation above this one, with some bits of `random`.
    ///
    /// `now` matters only if the whole cluster has forgotten a generation, because all its disks
    /// were replaced. The new generation then still outranks a disk of the forgotten one.
    pub fn generate_successor(self, now: Timestamp, random: u64) -> Self {
        let seconds = (now.0 / 1000).min(u32::MAX.into());
        let counter = ((self.0 >> Self::FRACTION_BITS) + 1).max(seconds);
        let milliseconds = (now.0 % 1000) << Self::RANDOM_BITS;
        let random = random >> (u64::BITS - Self::RANDOM_BITS);
        Self(counter << Self::FRACTION_BITS | milliseconds | random)
    }

    /// Returns what this generation adds to the time in the sequences of new versions. That exceeds
    /// any time of [`Self::FIRST`], and grows by 24 days for each second between two resets.
    pub fn get_sequence_offset(self) -> u64 {
        self.0 >> Self::FRACTION_BITS << 31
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

/// The entry of [`Retirements`] for the latest format. It is pending while that has not finished.
const FORMAT_ENTRY: SetId = SetId(u32::MAX);
/// The lowest generation from the last reset of all known sets. That has overlooked any set with a
/// lower one, and so has not restored the forwards to its keys.
const TOTAL_RESET_ENTRY: SetId = SetId(u32::MAX - 1);
/// That generation plus the number of sets up to the last overlooked one. While this entry is pending,
/// so are the successors.
const OVERLOOKED_SETS_ENTRY: SetId = SetId(u32::MAX - 2);

/// The latest generations of all sets that have left [`SetGeneration::FIRST`].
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
        self.0.range(..OVERLOOKED_SETS_ENTRY).map(|(&set, &successor)| {
            (set, Successor { is_active: !self.is_pending(set), ..successor })
        })
    }

    pub fn from_format(generation: SetGeneration, is_finished: bool) -> Self {
        Self::from_successor(FORMAT_ENTRY, generation, is_finished)
    }

    /// Returns the generation of a format that another may continue, because it has no data yet.
    pub fn find_unfinished_format(&self) -> Option<SetGeneration> {
        self.is_entry_pending(FORMAT_ENTRY).then(|| self.get_format_generation())
    }

    /// Returns the generation of the initial sets that have not been reset.
    pub fn get_format_generation(&self) -> SetGeneration {
        self.get_generation(FORMAT_ENTRY)
    }

    /// Returns the state in which the set's own reset or format has left it.
    pub fn find_successor(&self, set: SetId) -> Option<Successor> {
        self.0.get(&set).copied()
    }

    pub fn get_generation(&self, set: SetId) -> SetGeneration {
        self.0.get(&set).map_or(SetGeneration::FIRST, |successor| successor.generation)
    }

    /// Returns the highest generation of any set.
    pub fn get_highest_generation(&self) -> SetGeneration {
        self.iter().map(|(_, successor)| successor.generation).max().unwrap_or_default()
    }

    pub fn is_pending(&self, set: SetId) -> bool {
        self.is_entry_pending(set) || (self.count_required_sets() > 0 && !self.is_overlooked(set))
    }

    /// Returns how many sets a reset must know to finish, or 0 if no overlooked set awaits its forwards.
    pub fn count_required_sets(&self) -> usize {
        let [entry, base] =
            [OVERLOOKED_SETS_ENTRY, TOTAL_RESET_ENTRY].map(|it| self.get_generation(it).0);
        if self.is_entry_pending(OVERLOOKED_SETS_ENTRY) {
            entry.saturating_sub(base) as usize
        } else {
            0
        }
    }

    /// Makes the successors pending again if their reset has overlooked one of the first `set_count`
    /// sets.
    pub fn with_overlooked_sets(mut self, set_count: usize) -> Self {
        if let Some(id) = (0..set_count as u32).rfind(|&id| self.is_overlooked(SetId(id))) {
            let entry = SetGeneration(self.get_generation(TOTAL_RESET_ENTRY).0 + u64::from(id) + 1);
            self.merge_retirements(&Self::from_successor(OVERLOOKED_SETS_ENTRY, entry, false));
        }
        self
    }

    /// Returns the state after a reset that knows `set_count` sets has filled those that are pending.
    pub fn activate_successors(&self, set_count: usize) -> Self {
        let (mut result, sets) = (self.clone(), (0..set_count as u32).map(SetId));
        for set in sets.clone().chain([OVERLOOKED_SETS_ENTRY]) {
            result.0.entry(set).and_modify(|successor| successor.is_active = true);
        }
        if sets.clone().all(|set| self.is_entry_pending(set)) {
            let lowest = sets.map(|set| self.get_generation(set)).min().unwrap_or_default();
            result.merge_retirements(&Self::from_successor(TOTAL_RESET_ENTRY, lowest, true));
        }
        result
    }

    /// Returns whether `set` is from before the last reset of all known sets.
    pub fn is_overlooked(&self, set: SetId) -> bool {
        self.get_generation(set) < self.get_generation(TOTAL_RESET_ENTRY)
    }

    fn is_entry_pending(&self, set: SetId) -> bool {
        self.0.get(&set).is_some_and(|successor| !successor.is_active)
    }

    /// Adopts the later state of each set, and returns whether any has changed.
    pub fn merge_retirements(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (&set, &successor) in &other.0 {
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

    #[test]
    fn one_millisecond_orders_forgotten_generations() {
        let generate =
            |now, random| SetGeneration::FIRST.generate_successor(Timestamp(now), random);
        assert!((5000..7000).all(|now| generate(now, u64::MAX) < generate(now + 1, 0)));
    }
}
