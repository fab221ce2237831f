//! One phase that needs 9 replies, on 12 disks that restart and roll back in turn.
//!
//! Promises, accepts, shard commits, markers and manifests are all counted by [`Tally`]. Smaller
//! sets cannot erase a start, so the disks act in groups that form the real quorum sizes.

use barrow_consensus::{StartNumber, StartVector, Tally};
use stateright::{Checker, HasDiscoveries, Model, Property};

const GROUP_SIZES: [usize; 4] = [1, 3, 4, 4];
const GROUP_COUNT: usize = GROUP_SIZES.len();
const READ_QUORUM: usize = 8;
const WRITE_QUORUM: usize = 9;
const TOLERATED_LOSS_COUNT: usize = 4;
const SAFETY: &str = "9 members have the acknowledged effect, or have yet to catch up";

#[test]
fn reply_does_not_count_after_the_start_that_voids_it_was_erased() {
    let scenario = Scenario { rollback_count: 3, ..Scenario::default() };
    scenario.check(Weakening::UnknownStartsCount);
}

#[test]
fn erased_start_number_is_not_used_again() {
    let scenario =
        Scenario { rollback_count: 3, has_read_only_starts: true, ..Scenario::default() };
    scenario.check(Weakening::NoNonce);
}

#[test]
fn member_does_not_reply_with_a_start_number_that_few_peers_know() {
    let scenario = Scenario { rollback_count: 2, failed_catch_up_count: 1, ..Scenario::default() };
    scenario.check(Weakening::AdoptsHigherNumber);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    /// A reply counts although it does not know the start of another sender.
    UnknownStartsCount,
    NoNonce,
    /// A member replies with a number for itself that it has learned from a peer.
    AdoptsHigherNumber,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    rollback_count: u8,
    /// Whether 7 members have restarted before the phase, while only 8 were reachable.
    has_read_only_starts: bool,
    /// Catch-ups of group 0 that only one peer learns of, after which the group is rolled back again.
    /// Each also allows one merge by anti-entropy.
    failed_catch_up_count: u8,
    weakening: Option<Weakening>,
}

impl Scenario {
    fn check(self, weakening: Weakening) {
        let run_checker = |scenario: Self| {
            scenario
                .checker()
                .finish_when(HasDiscoveries::AnyFailures)
                .threads(2)
                .spawn_dfs()
                .join()
        };
        let weakened = run_checker(Self { weakening: Some(weakening), ..self });
        assert!(weakened.discovery(SAFETY).is_some(), "{weakening:?} violated no invariant");
        let checker = run_checker(self);
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

/// One bit per group.
type GroupMask = u8;

fn list_groups(mask: GroupMask) -> impl Iterator<Item = usize> {
    (0..GROUP_COUNT).filter(move |group| mask & (1 << group) != 0)
}

fn count_members(groups: impl Iterator<Item = usize>) -> usize {
    groups.map(|group| GROUP_SIZES[group]).sum()
}

/// Lists the unions of groups that include `group` and have at least `size` members.
fn list_quorums(group: usize, size: usize) -> impl Iterator<Item = GroupMask> {
    (0..1 << GROUP_COUNT)
        .filter(move |&mask| mask & (1 << group) != 0 && count_members(list_groups(mask)) >= size)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Reply { group: usize },
    RollBack { group: usize },
    CatchUp { group: usize, quorum: GroupMask },
    FailCatchUp { group: usize, peer: usize },
    ExtendCatchUp { group: usize, quorum: GroupMask },
    MergePeer { group: usize, peer: usize },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    has_effect: bool,
    is_lost: bool,
    starts: StartVector,
    chosen_number: StartNumber,
    /// Whether fewer than 9 members have stored `chosen_number`.
    is_read_only: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    groups: [Group; GROUP_COUNT],
    replies: [Option<StartVector>; GROUP_COUNT],
    /// Survives rollbacks, and so stands in for random numbers.
    start_counts: [u8; GROUP_COUNT],
    rollback_count: u8,
    failed_catch_up_count: u8,
    merge_count: u8,
}

impl State {
    fn is_acknowledged(&self, scenario: &Scenario) -> bool {
        let replies = || {
            self.replies.iter().enumerate().filter_map(|(it, starts)| Some((it, starts.as_ref()?)))
        };
        let mut tally = Tally::default();
        replies().for_each(|(group, starts)| tally.add_reply(group, starts, ()));
        let member_count = if scenario.weakening == Some(Weakening::UnknownStartsCount) {
            let latest = tally.get_known_starts();
            let current = replies()
                .filter(|&(it, starts)| starts.get_start_number(it) == latest.get_start_number(it));
            count_members(current.map(|(group, _)| group))
        } else {
            count_members(tally.list_members())
        };
        member_count >= WRITE_QUORUM
    }

    fn count_members_where(&self, predicate: impl Fn(&Group) -> bool) -> usize {
        count_members((0..GROUP_COUNT).filter(|&group| predicate(&self.groups[group])))
    }

    fn has_learned_higher_number(&self, scenario: &Scenario, group: usize) -> bool {
        self.groups[group].starts.get_start_number(group) > self.groups[group].chosen_number
            && scenario.weakening != Some(Weakening::AdoptsHigherNumber)
    }

    fn choose_start(&mut self, scenario: &Scenario, index: usize) {
        self.start_counts[index] += 1;
        // Descending, so that a start sorts below an erased one with the same counter.
        let nonce = match scenario.weakening {
            Some(Weakening::NoNonce) => 0,
            _ => u8::MAX - self.start_counts[index],
        };
        let group = &mut self.groups[index];
        group.starts.record_start(index, nonce.into());
        group.chosen_number = group.starts.get_start_number(index);
    }

    /// Merges the starts and the effect of the groups in `peers` into `group`.
    fn merge_peers(&mut self, group: usize, peers: GroupMask) {
        for peer in list_groups(peers) {
            let Group { has_effect, starts, .. } = self.groups[peer].clone();
            self.groups[group].starts.merge(&starts);
            self.groups[group].has_effect |= has_effect;
        }
    }

    fn announce_start(&mut self, group: usize, peers: GroupMask) {
        let starts = self.groups[group].starts.clone();
        list_groups(peers).for_each(|peer| self.groups[peer].starts.merge(&starts));
        self.groups[group].is_read_only = count_members(list_groups(peers)) < WRITE_QUORUM;
    }

    fn apply_action(&mut self, scenario: &Scenario, action: Action) {
        match action {
            Action::Reply { group } => {
                self.groups[group].has_effect = true;
                self.replies[group] = Some(self.groups[group].starts.clone());
            }
            Action::RollBack { group } => {
                self.groups[group] = Group { is_lost: true, ..Group::default() };
                self.rollback_count += 1;
            }
            Action::CatchUp { group, quorum } => {
                self.merge_peers(group, quorum);
                self.choose_start(scenario, group);
                self.announce_start(group, quorum);
                self.groups[group].is_lost = false;
            }
            Action::FailCatchUp { group, peer } => {
                self.failed_catch_up_count += 1;
                // The first attempt reaches no peer.
                (0..2).for_each(|_| self.choose_start(scenario, group));
                self.announce_start(group, 1 << peer);
                self.groups[group] = Group { is_lost: true, ..Group::default() };
            }
            Action::ExtendCatchUp { group, quorum } => {
                if self.has_learned_higher_number(scenario, group) {
                    self.choose_start(scenario, group);
                }
                self.announce_start(group, quorum);
                self.merge_peers(group, quorum);
            }
            Action::MergePeer { group, peer } => {
                self.merge_count += 1;
                self.merge_peers(group, 1 << peer);
            }
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for group in [1, 2].into_iter().filter(|_| self.has_read_only_starts) {
            state.apply_action(self, Action::CatchUp { group, quorum: 0b0111 });
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_acknowledged(self) {
            return;
        }
        let lost_count = state.count_members_where(|group| group.is_lost);
        for (group, disks) in state.groups.iter().enumerate() {
            let peers = (0..GROUP_COUNT).filter(|&peer| peer != group);
            if disks.is_lost {
                let quorums = list_quorums(group, READ_QUORUM);
                actions.extend(quorums.map(|quorum| Action::CatchUp { group, quorum }));
                if group == 0 && state.failed_catch_up_count < self.failed_catch_up_count {
                    actions.extend(peers.map(|peer| Action::FailCatchUp { group, peer }));
                }
                continue;
            }
            if disks.is_read_only || state.has_learned_higher_number(self, group) {
                let quorums = list_quorums(group, WRITE_QUORUM);
                actions.extend(quorums.map(|quorum| Action::ExtendCatchUp { group, quorum }));
            } else if state.replies[group].is_none() {
                actions.push(Action::Reply { group });
            }
            if state.rollback_count < self.rollback_count
                && lost_count + GROUP_SIZES[group] <= TOLERATED_LOSS_COUNT
            {
                actions.push(Action::RollBack { group });
            }
            if state.merge_count < state.failed_catch_up_count {
                actions.extend(peers.map(|peer| Action::MergePeer { group, peer }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.apply_action(self, action);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |scenario, state: &State| {
                !state.is_acknowledged(scenario)
                    || state.count_members_where(|it| it.has_effect || it.is_lost) >= WRITE_QUORUM
            }),
            Property::sometimes("a phase ends after every fault", |scenario, state: &State| {
                state.is_acknowledged(scenario) && state.rollback_count == scenario.rollback_count
            }),
        ]
    }
}
