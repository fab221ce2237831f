//! Locates wrong blocks with the spare shards of a stripe. It does no I/O.

use std::array;

use barrow_types::{MemberSet, READ_QUORUM, SET_SIZE};

use crate::read::window::{Window, WindowShards};

pub(crate) fn list_present(shards: &WindowShards) -> MemberSet {
    (0..SET_SIZE).filter(|&member| shards[member].is_some()).collect()
}

pub(crate) fn select_shards(shards: &WindowShards, members: MemberSet) -> WindowShards {
    array::from_fn(|member| shards[member].clone().filter(|_| members.contains(member)))
}

/// Returns members without which at least 9 of the `blocks` of `stripe` agree: none if all agree,
/// else `suspects` if that suffices, else the fewest. Returns none if no 9 blocks agree.
pub(crate) fn locate_wrong_blocks(
    stripe: &Window,
    blocks: &WindowShards,
    suspects: MemberSet,
) -> MemberSet {
    let is_sufficient = |&excluded: &MemberSet| is_codeword_without(stripe, blocks, excluded);
    let known = [MemberSet::EMPTY, suspects].into_iter().find(is_sufficient);
    known.or_else(|| list_exclusions(stripe, blocks).next()).unwrap_or(MemberSet::EMPTY)
}

/// Returns each set of members without which at least 9 of the `blocks` of `stripe` agree, the
/// smallest first. Errors at one offset can make several agree, of which only one is right.
pub(crate) fn list_exclusions(
    stripe: &Window,
    blocks: &WindowShards,
) -> impl Iterator<Item = MemberSet> {
    let present = list_present(blocks);
    let mut candidates: Vec<MemberSet> = (1..1u32 << SET_SIZE)
        .map(|bits| (0..SET_SIZE).filter(|member| bits >> member & 1 == 1).collect())
        .filter(|&excluded: &MemberSet| (excluded - present).is_empty())
        .filter(|&excluded| (present - excluded).len() > READ_QUORUM)
        .collect();
    candidates.sort_by_key(|members| members.len());
    candidates.into_iter().filter(|&excluded| is_codeword_without(stripe, blocks, excluded))
}

fn is_codeword_without(stripe: &Window, blocks: &WindowShards, excluded: MemberSet) -> bool {
    stripe.is_codeword(&select_shards(blocks, !excluded))
}
