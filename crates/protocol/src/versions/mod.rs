//! The rules that order the attempts of a part, as pure functions of the members' inventories.
//!
//! An acknowledged attempt has left a vote on 9 members, of which up to 4 may have lost it
//! unnoticed. So an attempt that 8 members have no vote for was never acknowledged, and one with 5
//! votes may have been. The highest version with 5 votes wins.
//!
//! The votes of an attempt are its markers, which its gateway stores after 9 commits. It therefore
//! is listed, hides an earlier body or counts as a loss only once it has had 9 shards. With under 5
//! markers it wins while 8 shards are known. Otherwise silent members can leave it undecided:
//! backfill may never have seen its markers, nor replaced its lost shards.
//!
//! Catch-up also stores markers, which keep a winner from looking absent after members lose their
//! state one after another. Only winners get those: otherwise catch-up could multiply a single
//! commit until it hid an acknowledged attempt. Backfill copies the markers of winners to their
//! holders, because a member can also miss or lose files without a restart.
//!
//! Catch-up stores a *refusal* of each attempt above the winner. A marker follows 9 commits, so
//! 5 members always keep some file of its attempt. Fewer prove more than 4 losses at a time. The
//! attempt may then have been acknowledged, and wins, so that Complete publishes no replaced body.
//!
//! # Uploads that a release before 0.4.0 has left open
//!
//! The votes of a part's first attempt are its committed shards. With fewer than 12 inventories it
//! can be undecided. If its gateway dies, it can win with too few shards to be read, and then looks
//! like an acknowledged one that has lost the others. A member therefore stores a refusal when its
//! commit can never count. Four of them prove that the attempt was not acknowledged.

mod holders;
mod ordering;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use barrow_disk_types::Inventory;
use barrow_types::{
    MemberIndex, MemberSet, PartInfo, PartNumber, PartVersion, READ_QUORUM, SET_SIZE, Timestamp,
    WRITE_QUORUM,
};

pub use holders::choose_holders;
pub use ordering::*;

/// The fewest votes that leave fewer than 8 members without one.
const WINNING_VOTE_COUNT: usize = SET_SIZE - READ_QUORUM + 1;
/// The counter of an attempt that found no other attempt of its part, before cluster version 4.
const FIRST_COUNTER: u32 = 0;
/// The same from cluster version 4 on.
pub const MARKED_FIRST_COUNTER: u32 = PUT_OBJECT_COUNTER - 1;
/// The lowest counter of an attempt that found another. The counters in between belong to disk
/// format 1, whose attempts all win by their commits.
const MIN_REPLACEMENT_COUNTER: u32 = 1_000_000_000;
/// The counter of a PutObject's attempt, which is the only one of its upload.
pub const PUT_OBJECT_COUNTER: u32 = MIN_REPLACEMENT_COUNTER - 1;

/// The members whose former disks have the shard of an attempt. Such a shard can be read and copied,
/// but it is no vote, and does not make its member a holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormerShards {
    pub readable: MemberSet,
    /// The members with a former disk that is silent or has discarded its shard, and those that expect hints.
    pub possible: MemberSet,
}

/// An attempt, and where its shards are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResolvedPart {
    pub info: PartInfo,
    /// Members with a committed shard of this attempt.
    pub holders: MemberSet,
    /// Members that are still writing theirs.
    pub pending: MemberSet,
    /// Members that have discarded theirs. Any of its blocks may be intact.
    pub corrupt: MemberSet,
    /// Empty unless some part of the upload has under 8 holders.
    pub former: FormerShards,
}

impl ResolvedPart {
    pub fn new(info: PartInfo, holders: MemberSet, pending: MemberSet) -> Self {
        Self { info, holders, pending, corrupt: MemberSet::EMPTY, former: FormerShards::default() }
    }

    /// Returns the members from which a rebuild can read.
    pub fn get_sources(&self) -> MemberSet {
        self.holders | self.corrupt | self.former.readable
    }

    /// Returns the members that serve a shard which is not known to be damaged.
    pub fn get_intact_sources(&self) -> MemberSet {
        self.holders | (self.former.readable - self.corrupt)
    }

    /// Returns whether the attempt would lack 8 shards even if every `silent` member had one.
    pub fn is_unreadable(&self, silent: MemberSet) -> bool {
        (self.get_sources() | self.pending | self.former.possible | silent).len() < READ_QUORUM
    }
}

/// For each part whose winner has a marker, that marker and the holders that lack it.
pub type MissingMarkers = BTreeMap<PartNumber, (PartInfo, MemberSet)>;

/// A part number that is in neither `winners` nor `undecided` has no acknowledged attempt.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Resolution {
    pub winners: BTreeMap<PartNumber, ResolvedPart>,
    /// Parts whose winner depends on a member that did not answer, each with the attempt that may
    /// have won. That has under 8 holders.
    pub undecided: BTreeMap<PartNumber, ResolvedPart>,
    /// Winners with under 5 markers. A reader stores those before it answers, so that no later
    /// reader sees the previous body again.
    pub unsettled: Vec<PartInfo>,
    pub missing_markers: MissingMarkers,
    /// Parts that cannot be read, whatever the silent members have.
    pub unreadable: BTreeSet<PartNumber>,
    /// Parts without 8 known shards, of which provably no attempt was acknowledged.
    pub abandoned: BTreeSet<PartNumber>,
}

/// What ListParts says about one part.
#[derive(Debug, PartialEq, Eq)]
pub enum PartListing<'a> {
    /// 8 shards are known, so a client need not send the part again.
    Listed(&'a PartInfo),
    /// The part is absent or provably unreadable.
    Omitted,
    /// The answer depends on members that are silent or still writing this attempt.
    Unknown(&'a ResolvedPart),
}

impl Resolution {
    /// Makes each unreadable part undecided, unless `previous` already has its attempt.
    ///
    /// Inventories are no snapshot: a member may have answered before the attempt reached it. Only
    /// those that were requested after `previous` had shown the attempt prove that it lacks shards.
    pub fn defer_unproven_losses(&mut self, previous: &Self) {
        let has_few_shards = |part: &&ResolvedPart| {
            self.unreadable.contains(&part.info.number)
                || !part.corrupt.is_empty() && part.holders.len() < READ_QUORUM
        };
        let is_new = |part: &&ResolvedPart| {
            previous.find_attempt(part.info.number).is_none_or(|it| it.info != part.info)
        };
        let parts = self.winners.values().chain(self.undecided.values());
        for part in Vec::from_iter(parts.filter(has_few_shards).filter(is_new).cloned()) {
            let number = part.info.number;
            self.winners.remove(&number);
            self.unreadable.remove(&number);
            self.undecided.insert(number, ResolvedPart { pending: !part.holders, ..part });
        }
    }

    /// Returns whether the attempt of some part has under 8 holders.
    pub fn lacks_holders(&self) -> bool {
        let mut parts = self.winners.values().chain(self.undecided.values());
        parts.any(|part| part.holders.len() < READ_QUORUM)
    }

    /// Returns the attempt of part `number` that has won, or may have.
    pub fn find_attempt(&self, number: PartNumber) -> Option<&ResolvedPart> {
        self.winners.get(&number).or(self.undecided.get(&number))
    }

    pub fn list_part(&self, number: PartNumber) -> PartListing<'_> {
        match (self.winners.get(&number), self.undecided.get(&number)) {
            _ if self.unreadable.contains(&number) => PartListing::Omitted,
            (Some(part), _) if part.get_intact_sources().len() >= READ_QUORUM => {
                PartListing::Listed(&part.info)
            }
            (winner, undecided) => {
                winner.or(undecided).map_or(PartListing::Omitted, PartListing::Unknown)
            }
        }
    }
}

struct Evidence<'a> {
    info: &'a PartInfo,
    holders: MemberSet,
    pending: MemberSet,
    /// `holders`, and the members whose committed shard turned out to be corrupt.
    committers: MemberSet,
    markers: MemberSet,
    refusals: MemberSet,
    former: FormerShards,
}

impl<'a> Evidence<'a> {
    fn new(info: &'a PartInfo) -> Self {
        let [holders, pending, committers, markers, refusals] = [MemberSet::EMPTY; 5];
        Self {
            info,
            holders,
            pending,
            committers,
            markers,
            refusals,
            former: FormerShards::default(),
        }
    }

    fn to_resolved_part(&self) -> ResolvedPart {
        let Self { holders, pending, committers, former, .. } = *self;
        let (info, corrupt) = (self.info.clone(), committers - holders);
        ResolvedPart { info, holders, pending, corrupt, former }
    }

    fn is_unsettled(&self) -> bool {
        needs_markers(self.info.version) && self.markers.len() < WINNING_VOTE_COUNT
    }

    fn can_win(&self, silent: MemberSet) -> bool {
        if needs_markers(self.info.version) {
            // With few markers, a later reader that misses some members cannot rule it out. So it
            // wins at once while it is readable, and backfill keeps it so.
            !self.markers.is_empty()
                && ((self.markers | silent).len() >= WINNING_VOTE_COUNT
                    || self.holders.len() >= READ_QUORUM
                    || self.exceeds_tolerated_losses(silent))
        } else {
            !self.markers.is_empty() || self.committers.len() >= WINNING_VOTE_COUNT
        }
    }

    /// Returns whether more than 4 of the 9 members that committed a marked attempt have no file of it.
    fn exceeds_tolerated_losses(&self, silent: MemberSet) -> bool {
        (self.committers | self.markers | self.refusals | silent).len() < WINNING_VOTE_COUNT
    }

    /// Returns false if the attempt has never had the votes to win, whatever `silent` members have.
    fn may_have_won(&self, silent: MemberSet) -> bool {
        !self.markers.is_empty()
            || !needs_markers(self.info.version)
                && (self.committers | silent).len() >= WINNING_VOTE_COUNT
    }

    fn is_abandoned(&self, silent: MemberSet) -> bool {
        let is_refused = !needs_markers(self.info.version) && (!self.refusals).len() < WRITE_QUORUM;
        self.holders.len() < READ_QUORUM && (is_refused || !self.may_have_won(silent))
    }

    /// Returns whether this attempt, which is above `winner`, may have been acknowledged with other
    /// content.
    fn is_undecided(&self, winner: Option<&Self>, silent: MemberSet) -> bool {
        // A member commits only one first attempt, so 8 commits of one rule out 9 of another.
        let is_ruled_out = |winner: &Self| {
            is_first(self.info.version) && winner.committers.len() >= READ_QUORUM
                || has_same_content(winner.info, self.info)
        };
        !needs_markers(self.info.version)
            && (self.committers | silent).len() >= WINNING_VOTE_COUNT
            && !winner.is_some_and(is_ruled_out)
    }
}

/// The attempts of one part, in ascending version.
struct Attempts<'a> {
    all: &'a [Evidence<'a>],
    silent: MemberSet,
}

impl<'a> Attempts<'a> {
    fn find_winner(&self) -> Option<&'a Evidence<'a>> {
        self.all.iter().rfind(|attempt| attempt.can_win(self.silent))
    }

    /// Returns an attempt that silent members may show to have won or not.
    fn find_undecided(&self) -> Option<&'a Evidence<'a>> {
        let winner = self.find_winner();
        let mut higher = self.all.iter().rev().take_while(|it| !it.can_win(self.silent));
        // Settling an unreadable replacement could hide a usable body permanently.
        let is_unreadable = |it| {
            self.select_readable(it).holders.len() < READ_QUORUM
                && !it.exceeds_tolerated_losses(self.silent)
        };
        (higher.find(|attempt| attempt.is_undecided(winner, self.silent)))
            .or(winner.filter(|&it| it.is_unsettled() && is_unreadable(it)))
    }

    /// Returns the attempt with the content of `winner` that is most certain to be readable, so
    /// that a retry that lost its gateway in mid-commit does not cost the part its shards.
    fn select_readable(&self, winner: &'a Evidence<'a>) -> &'a Evidence<'a> {
        let equal = self.all.iter().filter(|it| has_same_content(it.info, winner.info));
        let readable = equal.max_by_key(|it| {
            let is_readable = |members: MemberSet| members.len() >= READ_QUORUM;
            let (sources, unknown) =
                (it.holders | it.former.readable, it.former.possible | self.silent);
            (
                is_readable(it.holders),
                is_readable(sources),
                is_readable(sources | unknown),
                is_readable(sources | it.committers | it.pending | unknown),
                it.can_win(self.silent),
            )
        });
        readable.unwrap_or(winner)
    }
}

/// Returns the counter of an attempt that must outrank `highest`.
pub fn get_next_counter(highest: Option<PartVersion>) -> u32 {
    highest.map_or(FIRST_COUNTER, |it| it.counter.saturating_add(1).max(MIN_REPLACEMENT_COUNTER))
}

/// Returns whether the attempt `version` wins only once its gateway has stored a marker.
pub fn needs_markers(version: PartVersion) -> bool {
    matches!(version.counter, MARKED_FIRST_COUNTER | MIN_REPLACEMENT_COUNTER..)
}

/// Returns whether members record that their commit of the attempt `version` can never count.
/// Only a gateway of release 0.4.0 whose write version is below 4 sends such an attempt.
pub fn needs_refusals(version: PartVersion) -> bool {
    version.counter == FIRST_COUNTER
}

/// Returns the refusal of the attempt `version` for a member that may not know its content.
pub fn describe_abandonment(number: PartNumber, version: PartVersion) -> PartInfo {
    PartInfo {
        number,
        version,
        size: 0,
        md5: [0; 16],
        checksum: None,
        modified: Timestamp(0),
        optional: Default::default(),
    }
}

/// Returns whether the attempt `version` found no other attempt of its part.
pub fn is_first(version: PartVersion) -> bool {
    matches!(version.counter, FIRST_COUNTER | MARKED_FIRST_COUNTER)
}

/// Returns whether the attempt `own` may commit where `highest_other` is the highest other version.
pub fn may_commit(own: PartVersion, highest_other: Option<PartVersion>) -> bool {
    highest_other.is_none_or(|other| other < own && !is_first(own))
}

/// Returns the highest version of part `number` that does not belong to the attempt `own`.
/// Uncommitted versions count, so that a paused attempt cannot outrank its retry.
pub fn find_highest_other(
    inventory: &Inventory,
    number: PartNumber,
    own: PartVersion,
) -> Option<PartVersion> {
    let durable = iterate_durable(inventory).chain(&inventory.refusals);
    (durable.map(|part| (part.number, part.version)).chain(inventory.in_progress.iter().copied()))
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
    resolve_with_former_shards(inventories, |_| FormerShards::default())
}

/// Like [`resolve_versions`]. The former shards of an attempt decide only whether it can be read.
pub fn resolve_with_former_shards(
    inventories: &[(MemberIndex, &Inventory)],
    find_former_shards: impl Fn(&PartInfo) -> FormerShards,
) -> Resolution {
    let mut evidence = collect_evidence(inventories);
    evidence.iter_mut().for_each(|attempt| attempt.former = find_former_shards(attempt.info));
    let mut resolution = Resolution::default();
    for attempts in split_by_part(&evidence, find_silent(inventories)) {
        let (number, silent) = (attempts.all[0].info.number, attempts.silent);
        let lacks_shards = |attempt: &Evidence| attempt.to_resolved_part().is_unreadable(silent);
        let is_unreadable = if let Some(attempt) = attempts.find_undecided() {
            resolution.undecided.insert(number, attempt.to_resolved_part());
            attempts.all.iter().all(lacks_shards)
        } else if let Some(winner) = attempts.find_winner() {
            let readable = attempts.select_readable(winner);
            resolution.winners.insert(number, readable.to_resolved_part());
            if winner.is_unsettled() {
                resolution.unsettled.push(winner.info.clone());
            }
            // An attempt that needs markers wins only if a member has one.
            let unmarked = readable.holders - winner.markers;
            if needs_markers(winner.info.version) && !unmarked.is_empty() {
                resolution.missing_markers.insert(number, (winner.info.clone(), unmarked));
            }
            lacks_shards(readable)
        } else {
            continue;
        };
        resolution.unreadable.extend(is_unreadable.then_some(number));
        if attempts.all.iter().all(|attempt| attempt.is_abandoned(silent)) {
            resolution.abandoned.insert(number);
        }
    }
    resolution
}

/// Returns the markers that a member with the inventory `own` stores when it catches up, and
/// whether every part is decided. If one is not, the member repeats the step later.
pub fn select_markers(
    inventories: &[(MemberIndex, &Inventory)],
    own: &Inventory,
) -> (Vec<PartInfo>, bool) {
    let evidence = collect_evidence(inventories);
    let (undecided, decided): (Vec<_>, Vec<_>) = split_by_part(&evidence, find_silent(inventories))
        .partition(|it| it.find_undecided().is_some());
    let has_vote = |part: &PartInfo| {
        own.markers.binary_search(part).is_ok()
            || !needs_markers(part.version) && own.committed.binary_search(part).is_ok()
    };
    let winners = decided.iter().filter_map(Attempts::find_winner).map(|winner| winner.info);
    (winners.filter(|part| !has_vote(part)).cloned().collect(), undecided.is_empty())
}

/// Returns the refusals that a member with the inventory `own` stores when it catches up: one for
/// each attempt that a marker on a silent member could still let win.
pub fn select_refusals(
    inventories: &[(MemberIndex, &Inventory)],
    own: &Inventory,
) -> Vec<PartInfo> {
    let list_attempts = |inventory| {
        let files = iterate_durable(inventory).chain(&inventory.refusals);
        let marked = files.filter(|part| needs_markers(part.version));
        BTreeSet::from_iter(marked.map(|part| (part.number, part.version)))
    };
    let evidence = collect_evidence(inventories);
    let winners: BTreeMap<_, _> = split_by_part(&evidence, find_silent(inventories))
        .filter_map(|attempts| attempts.find_winner())
        .map(|winner| (winner.info.number, winner.info.version))
        .collect();
    let attempts = BTreeSet::from_iter(inventories.iter().flat_map(|it| list_attempts(it.1)));
    (attempts.difference(&list_attempts(own)))
        .filter(|(number, version)| winners.get(number) < Some(version))
        .map(|&(number, version)| describe_abandonment(number, version))
        .collect()
}

fn find_silent(inventories: &[(MemberIndex, &Inventory)]) -> MemberSet {
    !inventories.iter().map(|&(member, _)| member).collect::<MemberSet>()
}

fn split_by_part<'a>(
    evidence: &'a [Evidence<'a>],
    silent: MemberSet,
) -> impl Iterator<Item = Attempts<'a>> {
    let parts = evidence.chunk_by(|left, right| left.info.number == right.info.number);
    parts.map(move |all| Attempts { all, silent })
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
            attempt.markers.insert(member);
        }
    }
    for &(member, inventory) in inventories {
        for info in &inventory.refusals {
            if let Some(attempt) = attempts.get_mut(&(info.number, info.version)) {
                attempt.refusals.insert(member);
            }
        }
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
