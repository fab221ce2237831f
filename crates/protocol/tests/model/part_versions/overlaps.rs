//! Three connected clients send one part, with different bodies and every order of signing times.
//!
//! Each step reaches 9 disks at once; the parent module checks partial steps. An attempt that takes
//! no further step is one whose gateway has died. The first client's request waits in the queue.

use std::array;

use barrow_protocol::versions::{
    OpeningStates, PartListing, PartState, choose_marker, is_overtaken,
};

use super::*;

const ATTEMPT_COUNT: usize = 3;

#[test]
fn overlapping_attempts_are_acknowledged_and_others_keep_their_order() {
    assert_safe(run_checker(Safeguards::All));
    assert_caught(run_checker(Safeguards::PredecessorsCountAsOverlapping));
    assert_caught(run_checker(Safeguards::SigningTimesAreIgnored));
    assert_caught(run_checker(Safeguards::QueuedRequestAssumesNoPredecessor));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Safeguards {
    All,
    PredecessorsCountAsOverlapping,
    SigningTimesAreIgnored,
    QueuedRequestAssumesNoPredecessor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Unsent,
    Queued,
    Opening,
    Opened,
    Committed,
    Ordered,
    Marked,
    Acknowledged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Request {
    signing_second: u64,
    phase: Phase,
    counter: u32,
    /// By attempt, whether it was acknowledged before this one was sent.
    follows: [bool; ATTEMPT_COUNT],
    last_predecessor: Option<PartVersion>,
    has_overlap: bool,
    /// Whether the request was not stale in the queue, and has not opened without being stale.
    is_fresh_in_queue: bool,
    /// A stale request continues here, as its retry would.
    is_stale: bool,
    /// Whether it was stale although no attempt had a vote.
    is_refused_needlessly: bool,
    marker: Option<PartVersion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Requests([Request; ATTEMPT_COUNT]);

impl Requests {
    fn get_version(&self, index: usize) -> PartVersion {
        PartVersion { counter: self.0[index].counter, attempt_id: index as u64 }
    }

    fn describe_part(&self, version: PartVersion) -> PartInfo {
        let modified = Timestamp(self.0[version.attempt_id as usize].signing_second * 1000);
        PartInfo { modified, ..create_part(version) }
    }

    fn read_state(&self) -> PartState {
        let mut state = PartState::default();
        for (index, request) in self.0.iter().enumerate() {
            let part = self.describe_part(self.get_version(index));
            if request.phase == Phase::Opened {
                state.inventory.in_progress.push((PART, part.version));
                state.signing_times.push((part.version, part.modified));
            } else if request.phase >= Phase::Committed {
                state.inventory.committed.push(part);
            }
            let marker = request.marker.filter(|_| request.phase >= Phase::Marked);
            state.inventory.markers.extend(marker.map(|version| self.describe_part(version)));
        }
        state
    }

    fn advance_request(&self, safeguards: Safeguards, index: usize) -> Option<Request> {
        let (mut request, state) = (self.0[index], self.read_state());
        let own = self.describe_part(self.get_version(index));
        let read_states =
            || OpeningStates((0..WRITE_QUORUM).map(|it| (it, state.clone())).collect());
        if request.phase == Phase::Unsent {
            request.follows = self.0.map(|other| other.phase == Phase::Acknowledged);
        }
        request.phase = match request.phase {
            Phase::Unsent if index == 0 => {
                let earliest = match safeguards {
                    Safeguards::QueuedRequestAssumesNoPredecessor => OpeningStates::default(),
                    _ => read_states(),
                };
                request.last_predecessor = earliest.find_last_predecessor();
                request.is_fresh_in_queue = !earliest.is_stale(&own, Timestamp(u64::MAX));
                Phase::Queued
            }
            Phase::Unsent | Phase::Queued | Phase::Opening => {
                if request.phase != Phase::Opening {
                    let opening = read_states();
                    let is_stale = opening.is_stale(&own, Timestamp(u64::MAX));
                    request.is_fresh_in_queue &= is_stale;
                    if !request.is_fresh_in_queue {
                        request.last_predecessor = opening.find_last_predecessor();
                        request.is_stale = is_stale;
                    }
                    request.has_overlap =
                        request.is_fresh_in_queue || opening.has_later_overlap(&own);
                    request.is_refused_needlessly =
                        request.is_stale && self.find_winner().is_none();
                }
                let highest_other = find_highest_other(&state.inventory, PART, own.version);
                if may_commit(own.version, highest_other) {
                    Phase::Opened
                } else {
                    request.counter = get_next_counter(highest_other);
                    Phase::Opening
                }
            }
            Phase::Opened => {
                request.has_overlap |= is_overtaken(&state.inventory, &own);
                Phase::Committed
            }
            Phase::Committed => {
                let replies = Vec::from_iter((0..WRITE_QUORUM).map(|it| (it, &state.inventory)));
                let marker = match safeguards {
                    Safeguards::PredecessorsCountAsOverlapping => {
                        choose_marker(&own, None, &replies)?
                    }
                    Safeguards::All if request.has_overlap => {
                        choose_marker(&own, request.last_predecessor, &replies)?
                    }
                    _ => own.clone(),
                };
                request.is_stale |= request.is_fresh_in_queue && marker.version >= own.version;
                request.marker =
                    (needs_markers(own.version) || marker != own).then_some(marker.version);
                Phase::Ordered
            }
            Phase::Ordered => Phase::Marked,
            Phase::Marked => Phase::Acknowledged,
            Phase::Acknowledged => return None,
        };
        Some(request)
    }

    /// Returns the attempt that ListParts shows.
    fn find_winner(&self) -> Option<usize> {
        let inventory = self.read_state().inventory;
        let replies = Vec::from_iter((0..WRITE_QUORUM).map(|member| (member, &inventory)));
        match resolve_versions(&replies).list_part(PART) {
            PartListing::Listed(part) => Some(part.version.attempt_id as usize),
            _ => None,
        }
    }

    /// An acknowledged body never loses to one that was acknowledged before it was sent. Of two
    /// requests, the one that was signed later loses only to the retry of a refusal.
    fn is_safe(&self) -> bool {
        let winner = self.find_winner();
        let is_pair = self.0.iter().any(|request| request.phase == Phase::Unsent);
        let may_lose_to = |request: &Request, index: usize| {
            let Request { signing_second, is_stale, .. } = self.0[index];
            !request.follows[index]
                && (!is_pair || is_stale || request.signing_second <= signing_second)
        };
        self.0.iter().all(|request| {
            !request.is_refused_needlessly
                && (request.phase != Phase::Acknowledged
                    || winner.is_some_and(|it| may_lose_to(request, it)))
        })
    }
}

impl Model for Safeguards {
    type State = Requests;
    type Action = usize;

    fn init_states(&self) -> Vec<Requests> {
        let create_request = |signing_second| Request { signing_second, ..Request::default() };
        let orders = [[0, 1, 2], [2, 1, 0], [0, 0, 1], [1, 1, 0], [0, 0, 0]];
        orders.map(|seconds| Requests(seconds.map(create_request))).into()
    }

    fn actions(&self, _: &Requests, indexes: &mut Vec<usize>) {
        indexes.extend(0..ATTEMPT_COUNT);
    }

    fn next_state(&self, requests: &Requests, index: usize) -> Option<Requests> {
        let advanced = requests.advance_request(*self, index)?;
        Some(Requests(array::from_fn(|it| if it == index { advanced } else { requests.0[it] })))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, requests: &Requests| requests.is_safe()),
            Property::sometimes("a queued request is overtaken", |_, requests: &Requests| {
                let Request { phase, is_fresh_in_queue, is_stale, .. } = requests.0[0];
                phase == Phase::Acknowledged && is_fresh_in_queue && !is_stale
            }),
            Property::sometimes("all overlap and are acknowledged", |_, requests: &Requests| {
                requests.0.iter().all(|it| {
                    it.phase == Phase::Acknowledged && !it.is_stale && !it.follows.contains(&true)
                })
            }),
        ]
    }
}
