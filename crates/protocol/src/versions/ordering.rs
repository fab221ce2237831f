//! The rules that keep a delayed request from undoing one that was signed later.
//!
//! A *predecessor* of an attempt is one that may have won before the attempt opened its streams. An
//! acknowledged attempt must outrank its predecessors, so it is refused if it is *stale*. Every
//! other attempt *overlaps* it. Either order of those is correct, so both are acknowledged, and the
//! one that was signed later wins. The `modified` of a signed attempt is its signing time.

use barrow_disk::Inventory;
use barrow_types::{
    MemberIndex, MemberSet, PartInfo, PartVersion, READ_QUORUM, Timestamp, WRITE_QUORUM,
};
use serde::{Deserialize, Serialize};

use super::{
    Attempts, Evidence, collect_evidence, find_silent, get_next_counter, has_same_content,
    needs_markers,
};

/// What a member knows about a part when a stream opens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartState {
    pub inventory: Inventory,
    /// The signing times of the other attempts in progress.
    pub signing_times: Vec<(PartVersion, Timestamp)>,
}

/// The states of a part on the 9 or more members that answered an attempt's first opening, or
/// the read that its request made in the queue.
#[derive(Clone, Default)]
pub struct OpeningStates(pub Vec<(MemberIndex, PartState)>);

impl OpeningStates {
    /// Returns the highest version that may have been acknowledged or listed before the opening.
    pub fn find_last_predecessor(&self) -> Option<PartVersion> {
        let inventories = self.list_inventories();
        let is_predecessor = |attempt: &Evidence| {
            let receivers = self.find_receivers(attempt.info.version) - attempt.committers;
            !attempt.markers.is_empty()
                || attempt.may_have_won(find_silent(&inventories))
                    && (!receivers).len() >= READ_QUORUM
        };
        collect_evidence(&inventories).into_iter().rfind(is_predecessor).map(|it| it.info.version)
    }

    /// Returns whether `part` would undo a predecessor that was signed later, but not after
    /// `max_signing_time`.
    ///
    /// A request that follows the refusal of the same content, and was signed after that one, is
    /// not stale: its client is still sending, and has a wrong clock.
    pub fn is_stale(&self, part: &PartInfo, max_signing_time: Timestamp) -> bool {
        let inventories = self.list_inventories();
        let evidence = collect_evidence(&inventories);
        let last_predecessor = self.find_last_predecessor();
        let count = evidence.partition_point(|it| Some(it.info.version) <= last_predecessor);
        let predecessors = Attempts { all: &evidence[..count], silent: find_silent(&inventories) };
        let last_refusal = (inventories.iter().flat_map(|(_, inventory)| &inventory.refusals))
            .filter(|it| {
                has_same_content(it, part) && is_earlier_second(it.modified, part.modified)
            })
            .map(|refusal| refusal.version)
            .max();
        predecessors.iterate_current().any(|other| {
            !has_same_content(other, part)
                && is_earlier_second(part.modified, other.modified)
                && other.modified <= max_signing_time
                && last_refusal < Some(other.version)
        })
    }

    /// Returns whether an attempt that overlaps `part` was signed later.
    pub fn has_later_overlap(&self, part: &PartInfo) -> bool {
        let last_predecessor = self.find_last_predecessor();
        let mut attempts = self.0.iter().flat_map(|(_, state)| {
            let committed = state.inventory.committed.iter().map(|it| (it.version, it.modified));
            let committed = committed.filter(|&(version, _)| Some(version) > last_predecessor);
            committed.chain(state.signing_times.iter().copied())
        });
        attempts.any(|(_, signed_at)| is_earlier_second(part.modified, signed_at))
    }

    /// Returns the members on which the client's request `version` has a stream.
    fn find_receivers(&self, version: PartVersion) -> MemberSet {
        let has_stream = |state: &PartState| state.signing_times.iter().any(|it| it.0 == version);
        self.0.iter().filter(|(_, state)| has_stream(state)).map(|&(member, _)| member).collect()
    }

    fn list_inventories(&self) -> Vec<(MemberIndex, &Inventory)> {
        self.0.iter().map(|(member, state)| (*member, &state.inventory)).collect()
    }
}

/// Returns the marker that the signed attempt `own` stores after its 9 commits, given `inventories`
/// from after them. That is the marker of an overlapping attempt that has won and was signed later,
/// or else its own, under a higher version if only earlier requests have overtaken it.
///
/// Returns `None` while a later request is committing, because that may not have noticed `own`.
pub fn choose_marker(
    own: &PartInfo,
    last_predecessor: Option<PartVersion>,
    inventories: &[(MemberIndex, &Inventory)],
) -> Option<PartInfo> {
    let mut others = collect_evidence(inventories);
    others.retain(|Evidence { info, .. }| {
        info.number == own.number
            && Some(info.version) > last_predecessor
            && !has_same_content(info, own)
    });
    let (lower, higher) =
        others.split_at(others.partition_point(|it| it.info.version < own.version));
    if higher.iter().any(|it| !is_earlier_second(it.info.modified, own.modified)) {
        return Some(own.clone());
    }
    for later in lower.iter().rev().filter(|it| is_earlier_second(own.modified, it.info.modified)) {
        let votes = if needs_markers(later.info.version) { later.markers } else { later.holders };
        if votes.len() >= WRITE_QUORUM {
            return Some(later.info.clone());
        } else if (later.holders | later.pending | find_silent(inventories)).len() >= WRITE_QUORUM {
            return None;
        }
    }
    let mut marker = own.clone();
    if let Some(highest) = higher.last() {
        // Readers find the shards under their original version, as those of any equal attempt.
        marker.version.counter = get_next_counter(Some(highest.info.version));
    }
    Some(marker)
}

/// Signatures state whole seconds, so two requests of the same second have no order.
fn is_earlier_second(left: Timestamp, right: Timestamp) -> bool {
    left.0 / 1000 < right.0 / 1000
}

impl<'a> Attempts<'a> {
    /// Returns the attempts whose content is current or may become so: those above the winner,
    /// and those that have written its content since the last other winner.
    fn iterate_current(&self) -> impl Iterator<Item = &'a PartInfo> {
        let winner = self.find_winner().map(|winner| winner.info);
        let is_current = move |it: &&Evidence| {
            winner.is_none_or(|winner| {
                it.info.version > winner.version || has_same_content(it.info, winner)
            })
        };
        let recent = self.all.iter().rev();
        let recent = recent.take_while(move |it| is_current(it) || !it.can_win(self.silent));
        recent.filter(is_current).map(|attempt| attempt.info)
    }
}
