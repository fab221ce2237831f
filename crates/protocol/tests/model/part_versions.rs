//! Two attempts of one part with different bodies, on 12 disks that lose state and catch up.
//!
//! The version rules have the real quorum sizes built in. To keep the state space small, the disks
//! act in groups whose sizes can form each threshold (5, 8 and 9) and fall one short of it.

mod crashes;
mod overlaps;
mod state;

use barrow_consensus::{StartVector, Tally};
use barrow_disk_types::Inventory;
use barrow_protocol::versions::{
    Resolution, find_highest_other, get_next_counter, may_commit, needs_markers, resolve_versions,
    select_markers,
};
use barrow_types::{
    MemberIndex, MemberSet, PartInfo, PartNumber, PartVersion, READ_QUORUM, SET_SIZE, Timestamp,
    WRITE_QUORUM,
};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, run_checker};

const PART: PartNumber = 1;
const GROUP_SIZES: [usize; 4] = [1, 3, 4, 4];
const TOLERATED_LOSS_COUNT: usize = SET_SIZE - READ_QUORUM;
/// Start vectors multiply the states with each loss before the last acknowledgement.
const MAX_IN_FLIGHT_LOSS_COUNT: usize = 3;
/// The earlier attempt has the higher id, so that it would win a tie.
const ATTEMPT_IDS: [u64; 2] = [2, 1];

#[test]
fn paused_attempt_never_outranks_its_acknowledged_retry() {
    let run = |protocol| run_checker(Scenario::with_two_attempts(protocol, 0));
    assert_safe(run(Protocol::Real));
    assert_caught(run(Protocol::OpenIgnoresUncommittedVersions));
}

#[test]
fn failed_replacement_leaves_one_body_usable() {
    let run = |protocol| {
        run_checker(Scenario { has_reader: true, ..Scenario::with_two_attempts(protocol, 0) })
    };
    assert_safe(run(Protocol::Real));
    assert_caught(run(Protocol::ReplacementWinsByCommits));
    assert_caught(run(Protocol::MarksAfterFiveCommits));
    assert_caught(run(Protocol::ReaderStoresNoMarkers));
}

#[test]
fn attempt_committed_on_few_disks_never_hides_the_acknowledged_one() {
    let run = |protocol| run_checker(Scenario::with_two_attempts(protocol, 1));
    assert_safe(run(Protocol::Real));
    assert_caught(run(Protocol::AnyCommitWins));
    assert_caught(run(Protocol::AnyCommitIsMarked));
    assert_caught(run(Protocol::AcknowledgesAtEightVotes));
}

#[test]
fn acknowledged_part_never_looks_absent_after_successive_rollbacks() {
    for is_replacement in [false, true] {
        let run = |protocol| {
            let scenario = Scenario::with_two_attempts(protocol, 5);
            run_checker(Scenario { attempt_count: 1, is_replacement, ..scenario })
        };
        assert_safe(run(Protocol::Real));
        assert_caught(run(Protocol::NoMarkers));
        assert_caught(run(Protocol::VotesIgnoreStarts));
        if !is_replacement {
            assert_caught(run(Protocol::CommitsAfterSevenPeers));
            assert_caught(run(Protocol::MarkerRetrySendsNoStarts));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    OpenIgnoresUncommittedVersions,
    AnyCommitWins,
    AnyCommitIsMarked,
    NoMarkers,
    ReplacementWinsByCommits,
    MarksAfterFiveCommits,
    ReaderStoresNoMarkers,
    AcknowledgesAtEightVotes,
    VotesIgnoreStarts,
    CommitsAfterSevenPeers,
    MarkerRetrySendsNoStarts,
}

struct Scenario {
    protocol: Protocol,
    attempt_count: usize,
    loss_count: usize,
    /// Whether the only attempt starts as a replacement that all members have committed.
    is_replacement: bool,
    /// Whether a ListParts or Complete runs at some time.
    has_reader: bool,
}

impl Scenario {
    fn with_two_attempts(protocol: Protocol, loss_count: usize) -> Self {
        Self { protocol, attempt_count: 2, loss_count, is_replacement: false, has_reader: false }
    }

    fn is_acknowledged(&self, state: &State) -> bool {
        state.acknowledged_attempt == Some(self.attempt_count - 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Recovered,
    CatchingUp,
    /// Serves, but must repeat the marker step, and counts as a loss until then.
    Undecided,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    status: Status,
    starts: StartVector,
    /// Whether fewer than 9 members have stored the group's latest start.
    is_read_only: bool,
    /// These three are indexed by attempt.
    in_progress: [Option<PartVersion>; 2],
    committed: [Option<PartVersion>; 2],
    markers: [Option<PartVersion>; 2],
}

impl Group {
    fn get_inventory(&self) -> Inventory {
        let list_parts =
            |versions: [_; 2]| versions.into_iter().flatten().map(create_part).collect();
        Inventory {
            committed: list_parts(self.committed),
            markers: list_parts(self.markers),
            in_progress: self.in_progress.into_iter().flatten().map(|it| (PART, it)).collect(),
            ..Inventory::default()
        }
    }
}

/// What an attempt's gateway knows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    version: PartVersion,
    opened: MemberSet,
    highest_other: Option<PartVersion>,
    may_commit: bool,
    /// The members that have committed at some time.
    committed: MemberSet,
    /// The members that have stored its vote at some time: its commit, or its marker if it needs one.
    voters: MemberSet,
    /// Indexed by group.
    vote_replies: Tally<()>,
}

impl Attempt {
    fn new(index: usize, highest: Option<PartVersion>) -> Self {
        let (counter, attempt_id) = (get_next_counter(highest), ATTEMPT_IDS[index]);
        Self {
            version: PartVersion { counter, attempt_id },
            opened: MemberSet::EMPTY,
            highest_other: None,
            may_commit: false,
            committed: MemberSet::EMPTY,
            voters: MemberSet::EMPTY,
            vote_replies: Tally::default(),
        }
    }

    fn may_store_markers(&self, protocol: Protocol) -> bool {
        let commit_count = match protocol {
            Protocol::MarksAfterFiveCommits => TOLERATED_LOSS_COUNT + 1,
            _ => WRITE_QUORUM,
        };
        needs_markers(self.version) && self.committed.len() >= commit_count
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The client has its reply to the previous attempt, or has disconnected from it.
    StartAttempt,
    Open {
        attempt: usize,
        group: usize,
    },
    Commit {
        attempt: usize,
        group: usize,
    },
    Mark {
        attempt: usize,
        group: usize,
    },
    Read {
        respondents: MemberSet,
    },
    LoseState {
        group: usize,
    },
    CatchUp {
        group: usize,
        respondents: MemberSet,
    },
    ExtendCatchUp {
        group: usize,
        respondents: MemberSet,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    groups: [Group; GROUP_SIZES.len()],
    attempts: Vec<Attempt>,
    acknowledged_attempt: Option<usize>,
    /// The attempt that a reader has reported.
    read_attempt: Option<usize>,
    loss_count: usize,
}

fn create_part(version: PartVersion) -> PartInfo {
    let md5 = [version.attempt_id as u8; 16];
    PartInfo {
        number: PART,
        version,
        size: 1,
        md5,
        checksum: None,
        modified: Timestamp(0),
        optional: Default::default(),
    }
}

fn get_attempt_index(part: &PartInfo) -> usize {
    ATTEMPT_IDS.iter().position(|&id| id == part.version.attempt_id).unwrap()
}

fn get_members(group: usize) -> MemberSet {
    (GROUP_SIZES[..group].iter().sum()..).take(GROUP_SIZES[group]).collect()
}

fn list_groups(members: MemberSet) -> impl Iterator<Item = usize> {
    (0..GROUP_SIZES.len()).filter(move |&group| !(get_members(group) & members).is_empty())
}

/// Lists the unions of groups that have at least 8 members.
fn list_read_quorums() -> impl Iterator<Item = MemberSet> + Clone {
    let unions = (0..1 << GROUP_SIZES.len()).map(|mask: u32| {
        let groups = (0..GROUP_SIZES.len()).filter(|group| mask & (1 << group) != 0);
        groups.fold(MemberSet::EMPTY, |members, group| members | get_members(group))
    });
    unions.filter(|members| members.len() >= READ_QUORUM)
}

fn select_replies(
    by_group: &[Inventory],
    respondents: MemberSet,
) -> Vec<(MemberIndex, &Inventory)> {
    let list_replies = |(group, inventory)| {
        (get_members(group) & respondents).iter().map(move |member| (member, inventory))
    };
    by_group.iter().enumerate().flat_map(list_replies).collect()
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        if self.is_replacement {
            let attempt = Attempt::new(0, Some(Attempt::new(1, None).version));
            state.groups.iter_mut().for_each(|group| group.committed[0] = Some(attempt.version));
            state.attempts.push(Attempt {
                opened: MemberSet::ALL,
                committed: MemberSet::ALL,
                ..attempt
            });
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.attempts.len() < self.attempt_count {
            actions.push(Action::StartAttempt);
        }
        if self.has_reader && state.read_attempt.is_none() {
            actions.extend(list_read_quorums().map(|respondents| Action::Read { respondents }));
        }
        let max_loss_count = match self.is_acknowledged(state) {
            true => self.loss_count,
            false => self.loss_count.min(MAX_IN_FLIGHT_LOSS_COUNT),
        };
        let lost_members = !state.select_members(Status::Recovered);
        for (group, disks) in state.groups.iter().enumerate() {
            let members = get_members(group);
            let quorums = list_read_quorums().filter(|&quorum| (members - quorum).is_empty());
            if disks.status != Status::Recovered {
                actions.extend(
                    quorums.clone().map(|respondents| Action::CatchUp { group, respondents }),
                );
            } else if state.loss_count < max_loss_count
                && (lost_members | members).len() <= TOLERATED_LOSS_COUNT
                && *disks != Group::default()
            {
                actions.push(Action::LoseState { group });
            }
            if disks.status == Status::CatchingUp {
                continue;
            }
            if disks.is_read_only {
                let quorums = quorums.filter(|quorum| quorum.len() >= WRITE_QUORUM);
                actions.extend(
                    quorums.map(|respondents| Action::ExtendCatchUp { group, respondents }),
                );
            }
            for (attempt, gateway) in state.attempts.iter().enumerate() {
                if (gateway.opened & members).is_empty() {
                    actions.push(Action::Open { attempt, group });
                } else if gateway.may_commit && disks.in_progress[attempt].is_some() {
                    actions.push(Action::Commit { attempt, group });
                }
                if gateway.may_store_markers(self.protocol) && (gateway.voters & members).is_empty()
                {
                    actions.push(Action::Mark { attempt, group });
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::StartAttempt => state.attempts.push(Attempt::new(state.attempts.len(), None)),
            Action::Open { attempt, group } => state.open_shard(self.protocol, attempt, group),
            Action::Commit { attempt, group } => state.commit_shard(self.protocol, attempt, group),
            Action::Mark { attempt, group } => {
                state.groups[group].markers[attempt] = Some(state.attempts[attempt].version);
                state.count_vote(self.protocol, attempt, group);
            }
            Action::Read { respondents } => state.read_part(self.protocol, respondents),
            Action::LoseState { group } => {
                state.groups[group] = Group { status: Status::CatchingUp, ..Group::default() };
                state.loss_count += 1;
            }
            Action::CatchUp { group, respondents } => {
                state.catch_up(self.protocol, group, respondents);
            }
            Action::ExtendCatchUp { group, respondents } => {
                state.send_starts(group, respondents);
                state.read_starts(group, respondents);
                state.groups[group].is_read_only = false;
            }
        }
        if self.is_acknowledged(&state) {
            state.clear_starts();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| state.is_safe(model.protocol)),
            Property::sometimes(
                "the last attempt is acknowledged",
                |model: &Self, state: &State| {
                    model.is_acknowledged(state) && state.loss_count == model.loss_count
                },
            ),
        ]
    }
}
