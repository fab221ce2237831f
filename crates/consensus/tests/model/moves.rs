//! One write on 12 members, some of which move to other disks while the old disks keep running.
//!
//! An old disk may answer, restart and catch up at every step, and callers may have any epoch. As in
//! `start_numbers`, the members act in groups that form the real quorum sizes.

use barrow_consensus::{StartVector, Tally};
use stateright::{Checker, HasDiscoveries, Model, Property};

const GROUP_SIZES: [usize; 4] = [4, 4, 3, 1];
const GROUP_COUNT: usize = GROUP_SIZES.len();
const READ_QUORUM: usize = 8;
const WRITE_QUORUM: usize = 9;
const TOLERATED_LOSS_COUNT: usize = 4;

const DURABILITY: &str = "the current disks of 9 members have the write, or have yet to catch up";
const READS: &str = "any 8 disks that answer one caller include one with the write";
const SURVIVORS: &str = "any 8 current disks answer a caller that knows only their labels (P4)";

#[test]
fn old_disk_does_not_count_in_a_write_quorum() {
    let scenario = Scenario::new(&[0]);
    scenario.check(&[
        (Weakening::NoEpochInStart, DURABILITY),
        (Weakening::OldDiskAdoptsEpoch, DURABILITY),
    ]);
}

#[test]
fn eight_old_disks_do_not_form_a_read_quorum() {
    Scenario::new(&[0, 1]).check(&[(Weakening::NoCallerCheck, READS)]);
}

#[test]
fn member_can_move_twice() {
    Scenario::new(&[0, 0]).check(&[(Weakening::StartBeforeLabel, SURVIVORS)]);
}

#[test]
fn old_disk_is_one_of_the_tolerated_rollbacks() {
    let scenario = Scenario { rollback_count: 1, ..Scenario::new(&[3]) };
    scenario.check(&[(Weakening::OldDiskAdoptsEpoch, DURABILITY)]);
}

#[test]
fn fenced_source_is_the_eighth_peer_of_its_target() {
    let scenario = Scenario { rollback_count: 1, has_fences: true, ..Scenario::new(&[3]) };
    scenario.check(&[(Weakening::UnfencedSource, DURABILITY), (Weakening::NoSource, DURABILITY)]);
}

#[test]
fn only_the_source_of_the_latest_move_is_a_peer() {
    let scenario = Scenario {
        rollback_count: 1,
        has_fences: true,
        is_reduced: true,
        ..Scenario::new(&[3, 3])
    };
    scenario.check(&[(Weakening::EarlierSource, DURABILITY), (Weakening::BlankSource, DURABILITY)]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    /// The target takes the member's next start number, as a disk that was replaced in its bay does.
    NoEpochInStart,
    /// An old disk continues from its successor's start number.
    OldDiskAdoptsEpoch,
    /// A disk answers callers from an earlier epoch than its start numbers have.
    NoCallerCheck,
    /// A disk stores the start of a target before its label has the move.
    StartBeforeLabel,
    /// A target copies a source that may still vote.
    UnfencedSource,
    /// A target copies the source of an earlier move of its member.
    EarlierSource,
    /// A target copies a source that has never caught up.
    BlankSource,
    /// A target needs only 7 peers.
    NoSource,
}

#[derive(Clone)]
struct Scenario {
    /// The group of each move, in the order of their epochs.
    moves: Vec<usize>,
    rollback_count: u8,
    /// Whether old disks learn of their moves, and disks may also be emptied.
    has_fences: bool,
    /// Bounds the state space: only the first group is rolled back, and no old disk restarts.
    is_reduced: bool,
    weakening: Option<Weakening>,
}

impl Scenario {
    fn new(moves: &[usize]) -> Self {
        Self {
            moves: moves.to_vec(),
            rollback_count: 0,
            has_fences: false,
            is_reduced: false,
            weakening: None,
        }
    }

    /// Each weakening must violate the property beside it.
    fn check(self, weakenings: &[(Weakening, &'static str)]) {
        for &(weakening, property) in weakenings {
            let weakened = Self { weakening: Some(weakening), ..self.clone() }.checker();
            let checker = weakened.finish_when(HasDiscoveries::AnyOf([property].into()));
            let checker = checker.spawn_bfs().join();
            assert!(checker.discovery(property).is_some(), "{weakening:?} violated nothing");
        }
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}

/// The disks of one group at one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disks {
    group: usize,
    epoch: u32,
    /// The latest move in their labels.
    label_epoch: u32,
    starts: StartVector,
    has_write: bool,
    is_blank: bool,
    is_serving: bool,
    /// Whether 9 members have stored their start, so that they may count in a write quorum.
    is_start_confirmed: bool,
    /// The starts in their reply to the write.
    reply: Option<StartVector>,
    /// Whether they are closed, with their own move in their labels.
    is_fenced: bool,
    /// Whether these blank disks have copied their source.
    has_source: bool,
    /// Whether they have lost their state, and have not caught up since.
    is_lost: bool,
    /// Bounds the state space.
    has_restarted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The original disks by group, and then the target of each committed move.
    disks: Vec<Disks>,
    rollback_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    CommitMove,
    /// The request may have passed the check of its caller at any earlier time.
    Write {
        index: usize,
    },
    /// `groups` has one bit for each group, and `epoch` is the one that the disks' nodes know.
    CatchUp {
        index: usize,
        groups: u8,
        epoch: u32,
    },
    RollBack {
        index: usize,
        is_emptied: bool,
    },
    Fence {
        index: usize,
    },
    CopySource {
        index: usize,
        source: usize,
    },
}

fn list_groups(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..GROUP_COUNT).filter(move |group| mask & (1 << group) != 0)
}

fn count_members(groups: impl Iterator<Item = usize>) -> usize {
    groups.map(|group| GROUP_SIZES[group]).sum()
}

fn list_read_quorums() -> impl Iterator<Item = u8> {
    (0..1 << GROUP_COUNT).filter(|&mask| count_members(list_groups(mask)) >= READ_QUORUM)
}

impl State {
    fn get_epoch(&self) -> u32 {
        (self.disks.len() - GROUP_COUNT) as u32
    }

    /// Returns the index of the disks to which a caller at `epoch` sends the calls for `group`.
    fn find_disks(&self, group: usize, epoch: u32) -> usize {
        let is_known = |disks: &Disks| disks.group == group && disks.epoch <= epoch;
        self.disks.iter().rposition(is_known).expect("every group has original disks")
    }

    fn get_current(&self, group: usize) -> &Disks {
        &self.disks[self.find_disks(group, self.get_epoch())]
    }

    fn count_current(&self, predicate: impl Fn(&Disks) -> bool) -> usize {
        count_members((0..GROUP_COUNT).filter(|&group| predicate(self.get_current(group))))
    }

    fn is_acknowledged(&self) -> bool {
        let mut tally = Tally::default();
        for disks in &self.disks {
            disks.reply.iter().for_each(|starts| tally.add_reply(disks.group, starts, ()));
        }
        count_members(tally.list_members()) >= WRITE_QUORUM
    }

    fn admits_caller(&self, scenario: &Scenario, index: usize, epoch: u32) -> bool {
        self.disks[index].starts.admits_caller(epoch) || scenario.has(Weakening::NoCallerCheck)
    }

    fn store_starts(&mut self, scenario: &Scenario, index: usize, starts: &StartVector) {
        let disks = &mut self.disks[index];
        if !scenario.has(Weakening::StartBeforeLabel) {
            disks.label_epoch = disks.label_epoch.max(starts.get_set_epoch());
        }
        disks.starts.merge(starts);
    }

    fn catch_up(
        &mut self,
        scenario: &Scenario,
        index: usize,
        groups: u8,
        epoch: u32,
    ) -> Option<()> {
        let Disks { group, epoch: own_epoch, is_blank, has_source, .. } = self.disks[index];
        let peer_groups = list_groups(groups).filter(|&peer| peer != group);
        let peers: Vec<_> = peer_groups.clone().map(|peer| self.find_disks(peer, epoch)).collect();
        let is_usable = |&peer: &usize| {
            let Disks { is_blank, is_fenced, .. } = self.disks[peer];
            !is_blank && !is_fenced && self.admits_caller(scenario, peer, epoch)
        };
        // The disks of one group are each other's peers, unless they are blank.
        let has_data =
            !is_blank || has_source || (own_epoch > 0 && scenario.has(Weakening::NoSource));
        let member_count =
            count_members(peer_groups) + if has_data { GROUP_SIZES[group] } else { 0 };
        (peers.iter().all(is_usable) && member_count >= READ_QUORUM).then_some(())?;

        let mut starts = self.disks[index].starts.clone();
        peers.iter().for_each(|&peer| starts.merge(&self.disks[peer].starts));
        if starts.has_successor(group, own_epoch) && !scenario.has(Weakening::OldDiskAdoptsEpoch) {
            return None;
        }
        if !scenario.has(Weakening::NoEpochInStart) {
            starts.enter_epoch(group, own_epoch);
        }
        // The nonce differs between disks, and after each rollback.
        starts.record_start(group, u32::from(u8::MAX - self.rollback_count) * 8 - index as u32);
        for &peer in peers.iter().chain([&index]) {
            self.store_starts(scenario, peer, &starts);
            self.disks[index].has_write |= self.disks[peer].has_write;
        }
        let disks = &mut self.disks[index];
        disks.has_restarted = disks.is_serving;
        disks.is_start_confirmed = count_members(list_groups(groups)) >= WRITE_QUORUM;
        (disks.is_serving, disks.is_blank) = (true, false);
        (disks.has_source, disks.is_lost) = (false, false);
        Some(())
    }

    /// An old disk that is not fenced may be unaware of its move, and so counts like a disk that was
    /// rolled back. A new target is no loss by itself.
    fn is_lost(&self, group: usize) -> bool {
        let current = self.get_current(group);
        let is_unfenced =
            |it: &Disks| it.group == group && it.epoch < current.epoch && !it.is_fenced;
        current.is_lost || self.disks.iter().any(is_unfenced)
    }

    /// Returns whether the set tolerates the loss of `group` beside its other losses.
    fn can_lose(&self, group: usize) -> bool {
        count_members((0..GROUP_COUNT).filter(|&other| other == group || self.is_lost(other)))
            <= TOLERATED_LOSS_COUNT
    }

    /// Returns whether the blank target at `index` may copy the disks at `source`.
    fn is_source(&self, scenario: &Scenario, index: usize, source: usize) -> bool {
        let (target, disks) = (&self.disks[index], &self.disks[source]);
        (disks.group == target.group && disks.epoch < target.epoch)
            && (disks.is_fenced || scenario.has(Weakening::UnfencedSource))
            && (!disks.is_blank || scenario.has(Weakening::BlankSource))
            && (source == self.find_disks(target.group, target.epoch - 1)
                || scenario.has(Weakening::EarlierSource))
    }

    fn are_reads_current(&self, scenario: &Scenario) -> bool {
        let misses_write = |epoch, groups| {
            list_groups(groups).map(|group| self.find_disks(group, epoch)).all(|index| {
                let disks = &self.disks[index];
                disks.is_serving && !disks.has_write && self.admits_caller(scenario, index, epoch)
            })
        };
        let mut epochs = 0..=self.get_epoch();
        !epochs.any(|epoch| list_read_quorums().any(|groups| misses_write(epoch, groups)))
    }

    fn can_survivors_serve(&self, scenario: &Scenario, groups: u8) -> bool {
        let survivors = list_groups(groups).map(|group| self.find_disks(group, self.get_epoch()));
        let epoch = survivors.clone().map(|index| self.disks[index].label_epoch).max().unwrap_or(0);
        let answers = |index: usize| {
            self.find_disks(self.disks[index].group, epoch) == index
                && self.admits_caller(scenario, index, epoch)
        };
        survivors.clone().any(|index| !self.disks[index].is_serving)
            || survivors.clone().all(answers)
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_disks =
            |group| Disks { group, is_serving: true, is_start_confirmed: true, ..Disks::default() };
        vec![State { disks: (0..GROUP_COUNT).map(create_disks).collect(), rollback_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let latest_epoch = state.get_epoch();
        if let Some(&group) = self.moves.get(latest_epoch as usize)
            && state.count_current(|disks| disks.group != group && disks.is_serving) >= READ_QUORUM
            && (state.rollback_count == 0 || state.can_lose(group))
        {
            actions.push(Action::CommitMove);
        }
        for (index, disks) in state.disks.iter().enumerate().filter(|(_, it)| !it.is_fenced) {
            if disks.is_serving && disks.is_start_confirmed && disks.reply.is_none() {
                actions.push(Action::Write { index });
            }
            let is_old = state.find_disks(disks.group, latest_epoch) != index;
            let may_restart = is_old && !disks.has_restarted && !self.is_reduced;
            if !disks.is_serving || !disks.is_start_confirmed || may_restart {
                // The node of an old disk may learn of the move before it has closed the disk.
                for epoch in disks.label_epoch..=latest_epoch {
                    let quorums = list_read_quorums();
                    let quorums = quorums.filter(|groups| groups & (1 << disks.group) != 0);
                    actions.extend(quorums.map(|groups| Action::CatchUp { index, groups, epoch }));
                }
            }
            if self.has_fences && is_old {
                actions.push(Action::Fence { index });
            }
            if self.has_fences && disks.is_blank && !disks.has_source {
                let sources = (0..index).filter(|&source| state.is_source(self, index, source));
                actions.extend(sources.map(|source| Action::CopySource { index, source }));
            }
            if state.rollback_count < self.rollback_count
                && disks.is_serving
                && state.can_lose(disks.group)
                && (index == 0 || !self.is_reduced)
            {
                actions.push(Action::RollBack { index, is_emptied: disks.epoch > 0 });
                if self.has_fences && disks.epoch == 0 && !self.is_reduced {
                    actions.push(Action::RollBack { index, is_emptied: true });
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::CommitMove => {
                let (group, epoch) =
                    (self.moves[state.get_epoch() as usize], state.get_epoch() + 1);
                let target =
                    Disks { group, epoch, label_epoch: epoch, is_blank: true, ..Disks::default() };
                state.disks.push(target);
            }
            Action::Write { index } => {
                let disks = &mut state.disks[index];
                (disks.has_write, disks.reply) = (true, Some(disks.starts.clone()));
            }
            Action::CatchUp { index, groups, epoch } => {
                let needs_write_quorum = state.disks[index].is_serving;
                let member_count = count_members(list_groups(groups));
                (!needs_write_quorum || member_count >= WRITE_QUORUM).then_some(())?;
                state.catch_up(self, index, groups, epoch)?;
            }
            Action::Fence { index } => {
                (state.disks[index].is_fenced, state.disks[index].is_serving) = (true, false);
            }
            Action::CopySource { index, source } => {
                let Disks { has_write, starts, .. } = state.disks[source].clone();
                state.store_starts(self, index, &starts);
                state.disks[index].has_write |= has_write;
                state.disks[index].has_source = true;
            }
            Action::RollBack { index, is_emptied } => {
                let Disks { group, epoch, reply, has_restarted, .. } = state.disks[index].clone();
                let (label_epoch, is_blank) = (epoch, is_emptied);
                let empty = Disks { is_lost: true, ..Disks::default() };
                state.disks[index] =
                    Disks { group, epoch, label_epoch, is_blank, reply, has_restarted, ..empty };
                state.rollback_count += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABILITY, |_, state: &State| {
                let is_safe = |disks: &Disks| disks.has_write || !disks.is_serving;
                !state.is_acknowledged() || state.count_current(is_safe) >= WRITE_QUORUM
            }),
            Property::always(READS, |scenario, state: &State| {
                !state.is_acknowledged() || state.are_reads_current(scenario)
            }),
            Property::always(SURVIVORS, |scenario, state: &State| {
                list_read_quorums().all(|groups| state.can_survivors_serve(scenario, groups))
            }),
            Property::sometimes("a write follows all faults", |scenario: &Self, state: &State| {
                state.is_acknowledged()
                    && state.get_epoch() as usize == scenario.moves.len()
                    && state.rollback_count == scenario.rollback_count
                    && state.count_current(|disks| disks.is_serving) == 12
            }),
        ]
    }
}
