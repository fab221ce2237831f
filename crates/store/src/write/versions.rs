//! The rules that order the attempts of a part, as pure functions of the members' inventories.
//!
//! An acknowledged attempt was committed on 9 members, of which up to 4 may have lost it unnoticed.
//! So an attempt that 8 members lack was never acknowledged, and one on 5 members may have been.
//! The highest version on 5 members wins. With all 12 inventories one of the two always applies;
//! with fewer, a part can be undecided.
//!
//! A marker records that its attempt once won. It keeps that attempt from looking absent after
//! members lose their state one after another. Only winners get markers: otherwise catch-up could
//! multiply a single commit until it hid an acknowledged attempt.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use barrow_disk::Inventory;
use barrow_types::{
    MemberIndex, MemberSet, PartInfo, PartNumber, PartVersion, READ_QUORUM, SET_SIZE,
};

/// The fewest holders that leave fewer than 8 members without an attempt.
const WINNING_HOLDER_COUNT: usize = SET_SIZE - READ_QUORUM + 1;

/// An attempt, and where its shards are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResolvedPart {
    pub info: PartInfo,
    /// Members with a committed shard of this attempt.
    pub holders: MemberSet,
    /// Members that are still writing theirs.
    pub pending: MemberSet,
}

/// A part number that is in neither field has no acknowledged attempt.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Resolution {
    pub winners: BTreeMap<PartNumber, ResolvedPart>,
    /// Parts whose winner depends on a member that did not answer.
    pub undecided: BTreeSet<PartNumber>,
}

struct Evidence<'a> {
    info: &'a PartInfo,
    holders: MemberSet,
    pending: MemberSet,
    /// `holders`, and the members whose committed shard turned out to be corrupt.
    committers: MemberSet,
    has_marker: bool,
}

impl<'a> Evidence<'a> {
    fn new(info: &'a PartInfo) -> Self {
        let [holders, pending, committers] = [MemberSet::EMPTY; 3];
        Self { info, holders, pending, committers, has_marker: false }
    }

    fn can_win(&self) -> bool {
        self.has_marker || self.committers.len() >= WINNING_HOLDER_COUNT
    }
}

/// Returns the counter of an attempt that must outrank `highest`.
pub fn get_next_counter(highest: Option<PartVersion>) -> u32 {
    highest.map_or(1, |version| version.counter.saturating_add(1))
}

/// Returns the highest version of part `number` that does not belong to the attempt `own`.
/// Uncommitted versions count, so that a paused attempt cannot outrank its retry.
pub fn find_highest_other(
    inventory: &Inventory,
    number: PartNumber,
    own: PartVersion,
) -> Option<PartVersion> {
    let durable = iterate_durable(inventory).map(|part| (part.number, part.version));
    (durable.chain(inventory.in_progress.iter().copied()))
        .filter(|&(other, version)| other == number && version.attempt_id != own.attempt_id)
        .map(|(_, version)| version)
        .max()
}

/// Returns whether `inventory` has a higher version of `part` with other content.
pub fn is_overtaken(inventory: &Inventory, part: &PartInfo) -> bool {
    iterate_durable(inventory).any(|other| {
        other.number == part.number
            && other.version > part.version
            && !has_same_content(other, part)
    })
}

/// Decides every part of an upload from the inventories of at least 8 members.
pub fn resolve_versions(inventories: &[(MemberIndex, &Inventory)]) -> Resolution {
    let silent = !inventories.iter().map(|&(member, _)| member).collect::<MemberSet>();
    let evidence = collect_evidence(inventories);
    let mut resolution = Resolution::default();
    for attempts in evidence.chunk_by(|left, right| left.info.number == right.info.number) {
        let number = attempts[0].info.number;
        let winner = attempts.iter().rfind(|attempt| attempt.can_win());
        let is_like_winner = |attempt: &Evidence| {
            winner.is_some_and(|winner| has_same_content(winner.info, attempt.info))
        };
        let is_undecided =
            (attempts.iter().rev().take_while(|attempt| !attempt.can_win())).any(|it| {
                (it.committers | silent).len() >= WINNING_HOLDER_COUNT && !is_like_winner(it)
            });
        if is_undecided {
            resolution.undecided.insert(number);
        } else if let Some(winner) = winner {
            // A retry that lost its gateway in mid-commit must not cost the part its shards.
            let readable = attempts.iter().rfind(|it| {
                is_like_winner(it) && it.can_win() && (it.holders | silent).len() >= READ_QUORUM
            });
            let &Evidence { info, holders, pending, .. } = readable.unwrap_or(winner);
            resolution
                .winners
                .insert(number, ResolvedPart { info: info.clone(), holders, pending });
        }
    }
    resolution
}

/// Returns the markers that a member stores when it catches up, and whether every part is decided.
/// If one is not, the member repeats the step later.
pub fn select_markers(inventories: &[(MemberIndex, &Inventory)]) -> (Vec<PartInfo>, bool) {
    let Resolution { winners, undecided } = resolve_versions(inventories);
    (winners.into_values().map(|part| part.info).collect(), undecided.is_empty())
}

/// Returns the committed and marked attempts in ascending part number and version.
fn collect_evidence<'a>(inventories: &[(MemberIndex, &'a Inventory)]) -> Vec<Evidence<'a>> {
    let mut attempts = BTreeMap::new();
    for &(member, inventory) in inventories {
        for info in &inventory.committed {
            let attempt =
                attempts.entry((info.number, info.version)).or_insert(Evidence::new(info));
            attempt.holders.insert(member);
            attempt.committers.insert(member);
        }
        for info in &inventory.corrupt {
            let attempt =
                attempts.entry((info.number, info.version)).or_insert(Evidence::new(info));
            attempt.committers.insert(member);
        }
        for info in &inventory.markers {
            let attempt =
                attempts.entry((info.number, info.version)).or_insert(Evidence::new(info));
            attempt.has_marker = true;
        }
    }
    for &(member, inventory) in inventories {
        for key in &inventory.in_progress {
            if let Some(attempt) = attempts.get_mut(key)
                && !attempt.holders.contains(member)
            {
                attempt.pending.insert(member);
            }
        }
    }
    attempts.into_values().collect()
}

fn iterate_durable(inventory: &Inventory) -> impl Iterator<Item = &PartInfo> {
    inventory.committed.iter().chain(&inventory.corrupt).chain(&inventory.markers)
}

fn has_same_content(left: &PartInfo, right: &PartInfo) -> bool {
    (left.size, left.md5, &left.checksum) == (right.size, right.md5, &right.checksum)
}
