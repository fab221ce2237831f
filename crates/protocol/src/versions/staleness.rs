//! The rule that keeps a delayed request from undoing one that was signed later.

use barrow_disk::Inventory;
use barrow_types::{MemberIndex, PartInfo, PartVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Attempts, Evidence, collect_evidence, find_silent, has_same_content};

/// What a member knows about a part when a stream opens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartState {
    pub inventory: Inventory,
    /// The signing times of the other attempts in progress.
    pub signing_times: Vec<(PartVersion, Timestamp)>,
}

/// Returns whether `part`, whose `modified` is its signing time, would undo a request that was
/// signed later. `part_states` come from the 9 or more members that opened its streams.
///
/// A request that follows the refusal of the same content, and was signed after that one, is not
/// stale: its client is still sending, and has a wrong clock.
pub fn is_stale(part: &PartInfo, part_states: &[(MemberIndex, PartState)]) -> bool {
    let inventories: Vec<_> =
        part_states.iter().map(|(member, it)| (*member, &it.inventory)).collect();
    let evidence = collect_evidence(&inventories);
    let attempts = Attempts { all: &evidence, silent: find_silent(&inventories) };
    let committed = attempts.iterate_current().filter(|other| !has_same_content(other, part));

    // The content of an attempt that has not committed is unknown, so it counts as other content.
    let winner = attempts.find_winner().map(|winner| winner.info.version);
    let in_progress = part_states.iter().flat_map(|(_, it)| it.signing_times.iter().copied());
    let in_progress = in_progress.filter(|&(version, _)| {
        Some(version) > winner && evidence.iter().all(|it| it.info.version != version)
    });

    let last_refusal = (inventories.iter().flat_map(|(_, inventory)| &inventory.refusals))
        .filter(|it| has_same_content(it, part) && is_earlier_second(it.modified, part.modified))
        .map(|refusal| refusal.version)
        .max();
    (committed.map(|other| (other.version, other.modified)).chain(in_progress)).any(
        |(version, time)| is_earlier_second(part.modified, time) && last_refusal < Some(version),
    )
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
