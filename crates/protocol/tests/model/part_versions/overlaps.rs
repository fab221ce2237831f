//! Three clients send one part, with different bodies and several orders of signing times.
//!
//! Each step reaches 9 disks at once; the parent module checks partial steps. An attempt that takes
//! no further step is one whose gateway has died. No request is refused as stale, which is the
//! worst case for the order of the markers.

use std::array;

use barrow_protocol::versions::{
    MARKED_FIRST_COUNTER, PartListing, Rank, SigningTime, build_version_above, rank_attempt,
};

use super::*;

const ATTEMPT_COUNT: usize = 3;
/// Bounds how often one attempt outranks the others.
const MAX_OUTRANK_COUNT: usize = 2;

#[test]
fn last_acknowledged_attempt_wins_and_none_outranks_its_retry() {
    assert_safe(run_checker(Safeguards::All));
    assert_caught(run_checker(Safeguards::RankIsNotConfirmed));
    assert_caught(run_checker(Safeguards::LaterAttemptsAreOutranked));
    assert_caught(run_checker(Safeguards::MarkerTakesNextCounter));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Safeguards {
    All,
    RankIsNotConfirmed,
    LaterAttemptsAreOutranked,
    MarkerTakesNextCounter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Unsent,
    Opening,
    Opened,
    BodyEnded,
    Committed,
    Marking,
    Marked,
    Refused,
    Acknowledged,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Request {
    signing_second: u64,
    phase: Phase,
    counter: u32,
    max_overlap_counter: u32,
    /// By attempt, whether its body had ended before this one was sent.
    follows: [bool; ATTEMPT_COUNT],
    /// By attempt, whether it was acknowledged before this one was.
    is_acknowledged_after: [bool; ATTEMPT_COUNT],
    /// While `Marking`, the last one is not stored yet.
    markers: Vec<PartVersion>,
    outrank_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Requests([Request; ATTEMPT_COUNT]);

impl Requests {
    fn get_version(&self, index: usize) -> PartVersion {
        PartVersion { counter: self.0[index].counter, attempt_id: (index as u64) << 32 }
    }

    fn describe_part(&self, index: usize, version: PartVersion) -> PartInfo {
        let modified = Timestamp(self.0[index].signing_second * 1000);
        PartInfo { modified, md5: [index as u8; 16], ..create_part(version) }
    }

    fn read_inventory(&self) -> Inventory {
        let mut inventory = Inventory::default();
        for (index, request) in self.0.iter().enumerate() {
            let version = self.get_version(index);
            if request.phase >= Phase::Committed {
                inventory.committed.push(self.describe_part(index, version));
            } else if request.phase >= Phase::Opened {
                inventory.in_progress.push((PART, version));
            }
            let stored =
                request.markers.iter().rev().skip((request.phase == Phase::Marking).into());
            inventory.markers.extend(stored.map(|&it| self.describe_part(index, it)));
        }
        inventory
    }

    fn advance_request(&self, safeguards: Safeguards, index: usize) -> Option<Request> {
        let (mut request, inventory) = (self.0[index].clone(), self.read_inventory());
        let version = self.get_version(index);
        let highest_other = find_highest_other(&inventory, PART, version);
        if request.phase == Phase::Unsent {
            request.follows = array::from_fn(|other| self.0[other].phase >= Phase::BodyEnded);
        }
        request.phase = match request.phase {
            Phase::Unsent | Phase::Opening if may_commit(version, highest_other) => Phase::Opened,
            Phase::Unsent | Phase::Opening => {
                request.counter = get_next_counter(highest_other);
                Phase::Opening
            }
            Phase::Opened => {
                request.max_overlap_counter = match safeguards {
                    Safeguards::LaterAttemptsAreOutranked => u32::MAX,
                    _ => highest_other.map_or(version, |it| it.max(version)).counter,
                };
                Phase::BodyEnded
            }
            Phase::BodyEnded => Phase::Committed,
            Phase::Committed if needs_markers(version) => {
                request.markers.push(version);
                Phase::Marking
            }
            Phase::Committed | Phase::Marking => Phase::Marked,
            Phase::Marked => self.confirm_winner(safeguards, index, &mut request)?,
            Phase::Refused | Phase::Acknowledged => return None,
        };
        Some(request)
    }

    fn confirm_winner(
        &self,
        safeguards: Safeguards,
        index: usize,
        request: &mut Request,
    ) -> Option<Phase> {
        let inventory = self.read_inventory();
        let replies = Vec::from_iter((0..WRITE_QUORUM).map(|member| (member, &inventory)));
        let version = request.markers.last().copied().unwrap_or(self.get_version(index));
        let marker = self.describe_part(index, version);
        let signing_time = SigningTime::Header(marker.modified);
        let rank = match safeguards {
            Safeguards::RankIsNotConfirmed => Rank::Highest,
            _ => rank_attempt(&marker, signing_time, request.max_overlap_counter, &replies),
        };
        match rank {
            Rank::Highest => {
                request.is_acknowledged_after =
                    array::from_fn(|other| self.0[other].phase == Phase::Acknowledged);
                Some(Phase::Acknowledged)
            }
            Rank::Superseded => Some(Phase::Refused),
            Rank::Below(_) if request.outrank_count == MAX_OUTRANK_COUNT => None,
            Rank::Below(other) => {
                // Distinct powers of two stand for the random numbers.
                let offset = 2u64 << (index * MAX_OUTRANK_COUNT + request.outrank_count);
                let mut version = build_version_above(other, (offset - 1) << 28);
                if safeguards == Safeguards::MarkerTakesNextCounter {
                    version.counter = get_next_counter(Some(other));
                }
                request.markers.push(version);
                request.outrank_count += 1;
                Some(Phase::Marking)
            }
        }
    }

    /// Returns the attempt that ListParts shows.
    fn find_winner(&self) -> Option<usize> {
        let inventory = self.read_inventory();
        let replies = Vec::from_iter((0..WRITE_QUORUM).map(|member| (member, &inventory)));
        match resolve_versions(&replies).list_part(PART) {
            PartListing::Listed(part) => Some(part.md5[0].into()),
            _ => None,
        }
    }

    /// An acknowledged body never loses to one that was acknowledged before it, nor to a request
    /// whose response its client may have given up on. Only another committed attempt causes a refusal.
    fn is_safe(&self) -> bool {
        let winner = self.find_winner();
        let may_lose_to = |request: &Request, index: usize| {
            !(request.is_acknowledged_after[index] || request.follows[index])
        };
        let mut acknowledged = self.0.iter().filter(|it| it.phase == Phase::Acknowledged);
        let committed_count = self.0.iter().filter(|it| it.phase >= Phase::Committed).count();
        let is_refused_needlessly =
            committed_count < 2 && self.0.iter().any(|it| it.phase == Phase::Refused);
        !is_refused_needlessly
            && acknowledged.all(|request| winner.is_some_and(|index| may_lose_to(request, index)))
    }
}

impl Model for Safeguards {
    type State = Requests;
    type Action = usize;

    fn init_states(&self) -> Vec<Requests> {
        let orders = [[0, 1, 2], [2, 1, 0], [0, 0, 1], [1, 1, 0], [0, 0, 0]];
        let list_states = |counter| {
            let create_request =
                |signing_second| Request { signing_second, counter, ..Request::default() };
            orders.map(|seconds| Requests(seconds.map(create_request)))
        };
        [0, MARKED_FIRST_COUNTER].map(list_states).concat()
    }

    fn actions(&self, _: &Requests, indexes: &mut Vec<usize>) {
        indexes.extend(0..ATTEMPT_COUNT);
    }

    fn next_state(&self, requests: &Requests, index: usize) -> Option<Requests> {
        let mut next = requests.clone();
        next.0[index] = requests.advance_request(*self, index)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, requests: &Requests| requests.is_safe()),
            Property::sometimes("all are acknowledged after outranking", |_, it: &Requests| {
                it.0.iter().all(|request| request.phase == Phase::Acknowledged)
                    && it.0.iter().filter(|request| request.outrank_count > 0).count() > 1
            }),
        ]
    }
}
