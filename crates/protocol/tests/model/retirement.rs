//! Concurrent and interrupted resets of one set, whose disks are lost again meanwhile.
//!
//! Each disk here stands for 4, so two are a read quorum and three a write quorum.

use barrow_protocol::messages::{ResetAttempt, ResetDiskState, ResetPlan};
use barrow_types::{Retirements, SET_SIZE, SetGeneration, SetId, Timestamp};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, run_checker};

const SET: SetId = SetId(0);
const DISK_COUNT: usize = 3;

/// A safeguard that a check removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    DisksAreLockedOnce,
    RetirementNeedsNoLock,
    PendingSuccessorIsAlwaysResumed,
    PendingSuccessorIsNeverResumed,
}

#[test]
fn concurrent_resets_never_retire_a_working_successor() {
    Scenario { loss_count: 0, defect: None }.check_protocol(&[
        Defect::DisksAreLockedOnce,
        Defect::RetirementNeedsNoLock,
        Defect::PendingSuccessorIsNeverResumed,
    ]);
}

#[test]
fn successor_that_is_lost_in_turn_never_serves_without_its_records() {
    Scenario { loss_count: 2, defect: None }
        .check_protocol(&[Defect::PendingSuccessorIsAlwaysResumed]);
}

#[derive(Clone, Copy)]
struct Scenario {
    /// How many disks may be replaced after the first loss.
    loss_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    lock: Option<ResetAttempt>,
    generation: Option<SetGeneration>,
    /// Whether it has the records that its generation got before its activation.
    has_records: bool,
    /// What its node knows.
    retirements: Retirements,
}

impl Disk {
    fn get_member_generation(&self) -> Option<SetGeneration> {
        self.generation.filter(|&it| it == self.retirements.get_generation(SET))
    }
}

/// The round whose calls a reset has sent. They arrive in any order, or never.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Round {
    FirstLock,
    SecondLock([Option<ResetDiskState>; DISK_COUNT]),
    Retire { generation: SetGeneration, is_new_generation: bool },
    Activate(SetGeneration),
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; DISK_COUNT],
    /// Each reset's round, and the disks that have executed its call.
    resets: [(Round, [bool; DISK_COUNT]); 2],
    /// The first generation that has served requests.
    active_generation: Option<SetGeneration>,
    loss_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Call { reset: usize, disk: usize },
    Gossip { source: usize, target: usize },
    ReplaceDisk(usize),
}

impl Scenario {
    fn check_protocol(self, defects: &[Defect]) {
        assert_safe(run_checker(self));
        for &defect in defects {
            println!("{defect:?}");
            assert_caught(run_checker(Self { defect: Some(defect), ..self }));
        }
    }

    fn execute_call(&self, state: &mut State, reset: usize, index: usize) -> Option<()> {
        let attempt = ResetAttempt((reset as u64) << 60);
        let ((round, is_executed), disks) = (&mut state.resets[reset], &mut state.disks);
        (!std::mem::replace(&mut is_executed[index], true)).then_some(())?;
        let (disk, is_complete) = (&mut disks[index], *is_executed == [true; DISK_COUNT]);
        let next_round = match round {
            Round::FirstLock => {
                disk.lock = Some(attempt);
                Round::SecondLock(Default::default())
            }
            Round::SecondLock(replies) => {
                let previous_attempt = disk.lock.replace(attempt);
                let is_locked_once = self.defect == Some(Defect::DisksAreLockedOnce);
                replies[index] = Some(ResetDiskState {
                    previous_attempt: if is_locked_once { Some(attempt) } else { previous_attempt },
                    member_generation: disk.get_member_generation(),
                    is_retired: disk.generation != disk.get_member_generation(),
                    retirements: disk.retirements.clone(),
                });
                self.plan_round(attempt, &Vec::from_iter(replies.iter().flatten().cloned()))
            }
            &mut Round::Retire { generation, is_new_generation } => {
                let has_lock = disk.lock.take_if(|holder| *holder == attempt).is_some();
                (has_lock || self.defect == Some(Defect::RetirementNeedsNoLock)).then_some(())?;
                (disk.retirements.get_generation(SET) <= generation).then_some(())?;
                disk.retirements
                    .merge_retirements(&Retirements::from_successor(SET, generation, false));
                if disk.generation != Some(generation) {
                    (disk.generation, disk.has_records) =
                        (is_new_generation.then_some(generation), false);
                }
                Round::Activate(generation)
            }
            &mut Round::Activate(generation) => {
                // A blank disk catches up from two members.
                let members =
                    disks.iter().filter(|it| it.get_member_generation() == Some(generation));
                let is_current = |disk: &Disk| {
                    disk.retirements.get_generation(SET) == generation
                        && disk.generation.is_none_or(|it| it == generation)
                };
                (members.count() >= 2 && disks.iter().all(is_current)).then_some(())?;
                for disk in disks {
                    (disk.generation, disk.has_records) = (Some(generation), true);
                }
                // The announcement may reach none of the set's nodes.
                state.active_generation.get_or_insert(generation);
                (*round, *is_executed) = (Round::Ended, [true; DISK_COUNT]);
                return Some(());
            }
            Round::Ended => return None,
        };
        if is_complete {
            (*round, *is_executed) = (next_round, Default::default());
        }
        Some(())
    }

    fn plan_round(&self, attempt: ResetAttempt, replies: &[ResetDiskState]) -> Round {
        let states: Vec<_> = replies.iter().cycle().take(SET_SIZE).cloned().collect();
        let format_disks = |generation| Round::Retire { generation, is_new_generation: true };
        let retire_generation =
            |it: SetGeneration| format_disks(it.generate_successor(Timestamp(0), attempt.0));
        match (ResetPlan::from_states(SET, attempt, &states), self.defect) {
            (
                ResetPlan::Retire { highest_generation },
                Some(Defect::PendingSuccessorIsAlwaysResumed),
            ) if highest_generation != SetGeneration::FIRST => format_disks(highest_generation),
            (ResetPlan::Retire { highest_generation }, _) => retire_generation(highest_generation),
            (ResetPlan::Resume(it), Some(Defect::PendingSuccessorIsNeverResumed)) => {
                retire_generation(it)
            }
            (ResetPlan::Resume(generation), _) => {
                Round::Retire { generation, is_new_generation: false }
            }
            (ResetPlan::LockLost | ResetPlan::NotLost { .. }, _) => Round::Ended,
        }
    }

    fn is_safe(&self, state: &State) -> bool {
        let Some(active) = state.active_generation else { return true };
        let is_retired =
            state.disks.iter().any(|disk| disk.retirements.get_generation(SET) > active);
        let empty_members = state
            .disks
            .iter()
            .filter(|it| it.get_member_generation() == Some(active) && !it.has_records);
        (!is_retired || state.loss_count > 0) && empty_members.count() < 2
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let survivor = Disk { generation: Some(SetGeneration::FIRST), ..Disk::default() };
        let round = match self.defect {
            Some(Defect::DisksAreLockedOnce) => Round::SecondLock(Default::default()),
            _ => Round::FirstLock,
        };
        vec![State {
            disks: [survivor, Disk::default(), Disk::default()],
            resets: [(); 2].map(|()| (round.clone(), Default::default())),
            active_generation: None,
            loss_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for disk in 0..DISK_COUNT {
            actions.extend((0..state.resets.len()).map(|reset| Action::Call { reset, disk }));
            actions.push(Action::Gossip { source: disk, target: (disk + 1) % DISK_COUNT });
            actions
                .extend((state.loss_count < self.loss_count).then_some(Action::ReplaceDisk(disk)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Call { reset, disk } => self.execute_call(&mut state, reset, disk)?,
            Action::Gossip { source, target } => {
                let retirements = state.disks[source].retirements.clone();
                state.disks[target].retirements.merge_retirements(&retirements).then_some(())?;
            }
            Action::ReplaceDisk(index) => {
                state.disks[index] = Disk::default();
                state.loss_count += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::is_safe),
            Property::sometimes("a successor serves", |_, state: &State| {
                state.active_generation.is_some()
            }),
            Property::sometimes("a reset is resumed", |_, state: &State| {
                matches!(state.resets[0].0, Round::Retire { is_new_generation: false, .. })
            }),
        ]
    }
}
