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
    /// Every counter of release 0.5.0 or later is at least this, and no earlier one comes near it.
    const COUNTER_BASE: u64 = 1 << 34;

    /// Returns whether a release before 0.5.0 has chosen this generation. Its reset also imported
    /// keys from outdated survivors.
    pub fn is_from_earlier_release(self) -> bool {
        self.0 >> Self::FRACTION_BITS < Self::COUNTER_BASE
    }

    /// Returns a generation above this one, with some bits of `random`.
    ///
    /// `now` matters only if the whole cluster has forgotten a generation, because all its disks
    /// were replaced. The new generation then still outranks a disk of the forgotten one.
    pub fn generate_successor(self, now: Timestamp, random: u64) -> Self {
        let seconds = (now.0 / 1000).min(u32::MAX.into());
        let counter = ((self.0 >> Self::FRACTION_BITS) + 1).max(Self::COUNTER_BASE + seconds);
        let milliseconds = (now.0 % 1000) << Self::RANDOM_BITS;
        let random = random >> (u64::BITS - Self::RANDOM_BITS);
        Self(counter << Self::FRACTION_BITS | milliseconds | random)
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
/// Release 0.4.0 could reset all sets that it knew while it overlooked added ones. This entry has the
/// lowest generation from such a reset, so any set with a lower one was overlooked.
const TOTAL_RESET_ENTRY: SetId = SetId(u32::MAX - 1);
/// That generation plus the number of sets up to the last overlooked one. It is active if release
/// 0.4.0 has merged the keys of those sets.
const OVERLOOKED_SETS_ENTRY: SetId = SetId(u32::MAX - 2);
/// This plus a set's number is the entry for [`Retirements::find_complete_generation`].
const FIRST_COMPLETION_ENTRY: SetId = SetId(1 << 31);
/// This plus a set's number is the entry for [`Retirements::expects_import`].
const FIRST_IMPORT_ENTRY: SetId = SetId(3 << 30);

fn get_import_entry(set: SetId) -> SetId {
    SetId(FIRST_IMPORT_ENTRY.0 | set.0)
}

fn get_completion_entry(set: SetId) -> SetId {
    SetId(FIRST_COMPLETION_ENTRY.0 | set.0)
}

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
        self.0.range(..FIRST_COMPLETION_ENTRY).map(|(&set, &successor)| (set, successor))
    }

    pub fn from_format(generation: SetGeneration, is_finished: bool) -> Self {
        Self::from_successor(FORMAT_ENTRY, generation, is_finished)
    }

    /// Returns the generation of a format that another may continue, because it has no data yet.
    pub fn find_unfinished_format(&self) -> Option<SetGeneration> {
        self.is_pending(FORMAT_ENTRY).then(|| self.get_format_generation())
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
        self.0.get(&set).is_some_and(|successor| !successor.is_active)
    }

    /// Returns the latest generation of `set` that has got all its records. Clients may have changed
    /// that one, so it is the only one from which a reset may import. `None` means that it is unknown.
    pub fn find_complete_generation(&self, set: SetId) -> Option<SetGeneration> {
        let active = self.find_successor(set).filter(|successor| successor.is_active);
        let complete = active.or_else(|| self.find_successor(get_completion_entry(set)));
        complete.map(|successor| successor.generation)
    }

    /// Returns whether a reset by release 0.5.0 or later has retired a generation of `set`.
    pub fn has_been_reset(&self, set: SetId) -> bool {
        self.is_pending(set) || self.find_successor(get_completion_entry(set)).is_some()
    }

    /// Returns whether the latest generation of `set` has got all its records.
    pub fn is_complete(&self, set: SetId) -> bool {
        !self.is_pending(set)
            || self.find_complete_generation(set) == Some(self.get_generation(set))
    }

    /// Returns the entry that says that old disks have all records of the generation `predecessor`.
    pub fn from_expected_import(set: SetId, predecessor: SetGeneration) -> Self {
        Self::from_successor(get_import_entry(set), predecessor, true)
    }

    /// Returns whether a reset that has not finished had further old disks with the keys of `set`.
    pub fn expects_import(&self, set: SetId) -> bool {
        self.find_successor(get_import_entry(set))
            .is_some_and(|entry| Some(entry.generation) >= self.find_complete_generation(set))
    }

    /// Returns the entries that make `generation` the pending successor of `set`.
    pub fn begin_successor(&self, set: SetId, generation: SetGeneration) -> Self {
        let mut result = Self::from_successor(set, generation, false);
        if let Some(generation) = self.find_complete_generation(set) {
            result.0.insert(get_completion_entry(set), Successor { generation, is_active: true });
        }
        result
    }

    /// Returns the state in which the successors of `sets` are complete, but still pending.
    pub fn complete_successors(&self, sets: &[SetId]) -> Self {
        let mut result = self.clone();
        for &set in sets {
            let successor = Successor { generation: self.get_generation(set), is_active: true };
            result.0.insert(get_completion_entry(set), successor);
        }
        result
    }

    /// Returns the state in which the successors of `sets` serve.
    pub fn activate_successors(&self, sets: &[SetId]) -> Self {
        let mut result = self.clone();
        for &set in sets {
            result.0.entry(set).and_modify(|successor| successor.is_active = true);
        }
        result
    }

    /// Returns whether a reset by release 0.4.0 has overlooked `set`.
    pub fn is_overlooked(&self, set: SetId) -> bool {
        self.get_generation(set) < self.get_generation(TOTAL_RESET_ENTRY)
    }

    /// Retires each of the first `set_count` sets that is overlooked and was never merged, because
    /// clients may have used its keys on other sets. Returns whether there was one.
    ///
    /// A set that was added later also seems overlooked until its own entry is known. That entry
    /// then outranks the one from this call.
    pub fn retire_overlooked_sets(&mut self, set_count: usize) -> bool {
        let generation = self.get_generation(TOTAL_RESET_ENTRY);
        let merge = self.find_successor(OVERLOOKED_SETS_ENTRY).filter(|merge| merge.is_active);
        let merged_count = merge.map_or(0, |merge| merge.generation.0.saturating_sub(generation.0));
        let mut has_changed = false;
        for set in (merged_count..set_count as u64).map(|index| SetId(index as u32)) {
            if self.is_overlooked(set) {
                has_changed |= self.merge_retirements(&self.begin_successor(set, generation));
            }
        }
        has_changed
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
    fn interrupted_resets_remember_the_last_generation_that_was_complete() {
        let set = SetId(3);
        let mut known = Retirements::from_successor(set, SetGeneration(1), true);
        for generation in [2, 3].map(SetGeneration) {
            known.merge_retirements(&known.begin_successor(set, generation));
            assert_eq!(known.find_complete_generation(set), Some(SetGeneration(1)));
            assert!(!known.is_complete(set));
        }
        known.merge_retirements(&known.complete_successors(&[set]));
        assert!(known.is_complete(set) && known.is_pending(set));
        known.merge_retirements(&known.begin_successor(set, SetGeneration(4)));
        assert_eq!(known.find_complete_generation(set), Some(SetGeneration(3)));
        assert_eq!(known.iter().count(), 1);
    }

    #[test]
    fn only_overlooked_sets_without_a_merge_are_retired() {
        let mut known = Retirements::default();
        for (set, generation) in
            [(SetId(0), 100), (TOTAL_RESET_ENTRY, 100), (OVERLOOKED_SETS_ENTRY, 102)]
        {
            known.merge_retirements(&Retirements::from_successor(
                set,
                SetGeneration(generation),
                true,
            ));
        }
        assert!(known.retire_overlooked_sets(4));
        known.merge_retirements(&Retirements::from_successor(SetId(3), SetGeneration(100), true));
        assert_eq!(
            [0, 1, 2, 3].map(|set| known.is_pending(SetId(set))),
            [false, false, true, false]
        );
    }

    #[test]
    fn one_millisecond_orders_forgotten_generations() {
        let generate =
            |now, random| SetGeneration::FIRST.generate_successor(Timestamp(now), random);
        assert!((5000..7000).all(|now| generate(now, u64::MAX) < generate(now + 1, 0)));
    }
}
