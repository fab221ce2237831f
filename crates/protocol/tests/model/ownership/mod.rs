//! Requests that move one key between its home and two other sets, while others write, read and
//! list it, disks roll back, and a set is lost and reset.

mod requests;
mod reset;

use barrow_protocol::records::{
    Effect, FileRetention, Invocation, KeyRecord, Ownership, WriteConditions,
};
use barrow_types::{ManifestHash, UploadId};
use stateright::{Model, Property};

use self::requests::{Read, Write};
use self::reset::{Phase, Reset, SUCCESSOR};
use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

/// The index of a set.
type Set = usize;
const HOME: Set = 0;
const A: Set = 1;
const B: Set = 2;
const SETS: [Set; 3] = [HOME, A, B];

/// A safeguard that a check removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CommitNeedsNoPreparation,
    TransferIgnoresGeneration,
    TransferNeedsNoRelease,
    UploadsDoNotPreventTransfer,
    WriteIgnoresOwnership,
    ReleaseDropsRecord,
    SweepReadsAnySet,
    ForwardReadFromEight,
    ReleaseReadFromEight,
    FormerOwnerAnswersAbsent,
    ListingReadsOneCandidate,
    ForwardsNotRestored,
    PreparedTransfersNotCancelled,
    ClaimsNotVerified,
    ForwardNotRenewed,
    ForwardReplacesAnyRecord,
    ChangesNotMarked,
    TransferIgnoresChanges,
}

#[test]
fn concurrent_transfers_leave_one_owner_with_all_answers() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::Locate(HOME), Write::Locate(A)];
    let scenario = Scenario { writes: writes.into(), ..Scenario::default() };
    scenario.check_protocol(&[
        Defect::CommitNeedsNoPreparation,
        Defect::TransferIgnoresGeneration,
        Defect::TransferNeedsNoRelease,
    ]);
}

#[test]
fn put_publishes_only_on_the_owner() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::ChangeHome, Write::ChangeCached(A)];
    let scenario = Scenario { writes: writes.into(), publishes: true, ..Scenario::default() };
    scenario.check_protocol(&[Defect::UploadsDoNotPreventTransfer, Defect::WriteIgnoresOwnership]);
}

#[test]
fn sweep_never_deletes_live_files_of_any_generation() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::Locate(A)];
    let scenario = Scenario { writes: writes.into(), copied_set: Some(A), ..Scenario::default() };
    scenario.check_protocol(&[Defect::ReleaseDropsRecord, Defect::SweepReadsAnySet]);
}

#[test]
fn steps_that_only_eight_disks_accepted_may_be_lost() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::ChangeHome];
    let scenario = Scenario { writes: writes.into(), rolls_back: true, ..Scenario::default() };
    scenario.check_protocol(&[Defect::ForwardReadFromEight, Defect::ReleaseReadFromEight]);
}

#[test]
fn reads_and_listings_return_a_state_that_the_key_had_meanwhile() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::Locate(HOME)];
    let scenario = Scenario { writes: writes.into(), publishes: true, ..Scenario::default() };
    let reading = Scenario { read: Some(Read::Start), ..scenario.clone() };
    reading.check_protocol(&[Defect::FormerOwnerAnswersAbsent]);
    let listing = Scenario { read: Some(Read::StartListing), ..scenario };
    listing.check_protocol(&[Defect::ListingReadsOneCandidate]);
}

#[test]
fn reset_of_the_home_or_the_owner_leaves_one_owner() {
    let writes = [Write::Locate(A), Write::Locate(B), Write::ChangeHome];
    let create_scenario = |set| Scenario {
        writes: writes.to_vec(),
        copied_set: Some(set),
        reset_count: 2,
        ..Scenario::default()
    };
    create_scenario(HOME).check_protocol(&[
        Defect::ForwardsNotRestored,
        Defect::PreparedTransfersNotCancelled,
        Defect::ForwardReplacesAnyRecord,
        Defect::CommitNeedsNoPreparation,
    ]);
    create_scenario(A).check_protocol(&[Defect::ClaimsNotVerified, Defect::ForwardNotRenewed]);
}

#[test]
fn late_reset_undoes_no_write_or_deletion() {
    for (set, first_reset_omits_key) in [(HOME, false), (A, false), (HOME, true), (A, true)] {
        let first_write = if set == HOME { Write::ChangeHome } else { Write::Locate(A) };
        let mut writes = vec![first_write, Write::Locate(B)];
        writes.extend(first_reset_omits_key.then_some(Write::ChangeHome));
        let scenario = Scenario {
            writes,
            publishes: true,
            copied_set: Some(set),
            reset_count: 2,
            first_reset_omits_key,
            ..Scenario::default()
        };
        scenario.check_protocol(&[Defect::ChangesNotMarked]);
    }
}

#[test]
fn late_reset_of_both_the_home_and_the_owner_undoes_no_write_or_deletion() {
    let scenario = Scenario {
        writes: vec![Write::Locate(A), Write::Locate(B), Write::ChangeHome],
        publishes: true,
        copied_set: Some(A),
        loses_home_too: true,
        reset_count: 2,
        first_reset_omits_key: true,
        ..Scenario::default()
    };
    scenario.check_protocol(&[Defect::ChangesNotMarked, Defect::TransferIgnoresChanges]);
}

#[derive(Clone, Default)]
struct Scenario {
    /// Each begins a PutObject. It may pause between any two steps.
    writes: Vec<Write>,
    read: Option<Read>,
    /// Whether uploads are published before they are deleted.
    publishes: bool,
    /// Whether one change may reach only 8 members, of which 4 then roll back.
    rolls_back: bool,
    /// The set whose record is copied once, for a paused sweep or as the state of its survivors.
    copied_set: Option<Set>,
    /// How many resets run at once. Unless this is 0, `copied_set` is lost.
    reset_count: usize,
    loses_home_too: bool,
    /// Whether only the second reset has the old disks, or space for the key.
    first_reset_omits_key: bool,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    records: [KeyRecord; 3],
    writes: Vec<Write>,
    read: Option<Read>,
    /// The objects that the key has had since the read started, in ascending order.
    read_values: Vec<Option<UploadId>>,
    old_copy: Option<KeyRecord>,
    /// The value that a set returns to if the disks with its last change roll back.
    rollback: Option<(Set, KeyRecord)>,
    has_partial_change: bool,
    phase: Phase,
    resets: Vec<Reset>,
    is_changed_since_loss: bool,
    is_restored: bool,
    last_invocation: Option<Invocation>,
    has_wrong_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Write(usize),
    /// The step reaches only 8 members, and its request fails.
    WritePartially(usize),
    RollBack,
    /// The next step of the read, which uses the set if it has a choice.
    Read(Set),
    Publish(Set),
    /// Aborts the uploads and deletes the object.
    EmptyKey(Set),
    CopyRecord,
    LoseSet,
    Reset(usize),
}

impl Scenario {
    fn check_protocol(&self, defects: &[Defect]) {
        assert_safe(run_checker(self.clone()));
        for &defect in defects {
            println!("{defect:?}");
            assert_caught(run_checker(Self { defect: Some(defect), ..self.clone() }));
        }
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn is_safe(&self, state: &State) -> bool {
        let sets = SETS.into_iter().filter(|&set| !self.is_lost(state, set));
        let owners: Vec<_> = sets.clone().filter(|&set| state.is_owner(set)).collect();
        let forward = state.records[HOME].get_handover().map(|it| it.forward.set.0 as Set);
        let is_reachable = |set| set == HOME || forward == Some(set) || self.is_lost(state, HOME);
        let has_last_answer = |set: Set| {
            let answer = state.records[set].find_answer(state.last_invocation);
            self.reset_count > 0 || answer.is_some() == state.last_invocation.is_some()
        };
        !state.has_wrong_answer
            && owners.len() <= 1
            && owners.iter().all(|&set| is_reachable(set) && has_last_answer(set))
            && sets.clone().all(|set| state.is_owner(set) || state.records[set].is_empty())
            && (self.reset_count > 0 || sets.clone().all(|set| self.are_files_retained(state, set)))
    }

    /// A sweep may apply the deletion rule to a record that it has read at any earlier time.
    fn are_files_retained(&self, state: &State, set: Set) -> bool {
        let is_read = |other: &Set| *other == set || self.has_defect(Defect::SweepReadsAnySet);
        let records = SETS.into_iter().filter(is_read).map(|set| &state.records[set]);
        let old_copy = state.old_copy.iter().filter(|_| self.copied_set == Some(set));
        let uploads = state.records[set].get_uploads();
        records.chain(old_copy).all(|record| {
            uploads.iter().all(|upload| record.get_retention(upload.id) == FileRetention::All)
        })
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Write(index) => self.run_write_step(state, index)?,
            Action::WritePartially(index) => {
                let previous = state.records.clone();
                self.run_write_step(state, index)?;
                let set = SETS.into_iter().find(|&set| state.records[set] != previous[set])?;
                (self.rolls_back && !state.has_partial_change).then_some(())?;
                (state.rollback, state.has_partial_change) =
                    (Some((set, previous[set].clone())), true);
                state.writes[index] = Write::Ended;
            }
            Action::RollBack => {
                let (set, record) = state.rollback.take()?;
                state.records[set] = record;
            }
            Action::Read(set) => self.run_read_step(state, set)?,
            Action::Publish(set) => {
                let record = self.change_record(state, set).filter(|_| self.publishes)?;
                let upload = record.get_uploads().first()?.clone();
                let object = create_object(upload.id, ManifestHash([0; 32]));
                let conditions = WriteConditions::default();
                record
                    .publish_object(upload.epoch, Default::default(), object, &conditions)
                    .ok()?;
            }
            Action::EmptyKey(set) => {
                let record = self.change_record(state, set).filter(|it| !it.is_empty())?;
                let invocation = Some(Invocation::from_identity(record));
                let delete = |record: &mut KeyRecord| {
                    record.delete_object(&WriteConditions::default()).map(Effect::Deleted)
                };
                record.apply_once(invocation, delete).ok()?;
                for upload in record.get_uploads().to_vec() {
                    record.abort_upload(upload.id).ok()?;
                }
                state.last_invocation = invocation;
            }
            Action::CopyRecord => {
                let record = state.records[self.copied_set?].clone();
                state.old_copy.replace(record).is_none().then_some(())?;
            }
            Action::LoseSet => self.lose_set(state)?,
            Action::Reset(index) => self.run_reset_step(state, index)?,
        }
        state.is_changed_since_loss |= self.publishes
            && state.phase != Phase::BeforeLoss
            && matches!(action, Action::Publish(_) | Action::EmptyKey(_));
        Some(())
    }

    /// Returns the record for a change that 9 members accept, or `None` if the set is lost.
    fn change_record<'a>(&self, state: &'a mut State, set: Set) -> Option<&'a mut KeyRecord> {
        let is_read = |defect| self.has_defect(defect) && !state.is_owner(set);
        let defect =
            if set == HOME { Defect::ForwardReadFromEight } else { Defect::ReleaseReadFromEight };
        if !is_read(defect) {
            state.rollback.take_if(|(partial, _)| *partial == set);
        }
        let is_successor = self.is_reset(set) && state.phase == Phase::Active;
        if is_successor && self.publishes && !self.has_defect(Defect::ChangesNotMarked) {
            state.records[set].mark_changed(SUCCESSOR);
        }
        (!self.is_lost(state, set)).then(|| &mut state.records[set])
    }
}

impl State {
    fn is_owner(&self, set: Set) -> bool {
        self.records[set].is_owner(set == HOME)
    }

    fn get_object_id(&self, set: Set) -> Option<UploadId> {
        self.records[set].get_object().map(|object| object.upload_id)
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { writes: self.writes.clone(), read: self.read.clone(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let indexes = 0..state.writes.len();
        actions.extend(indexes.clone().map(Action::Write));
        actions.extend(indexes.filter(|_| self.rolls_back).map(Action::WritePartially));
        for set in SETS {
            actions.extend([Action::Read(set), Action::Publish(set), Action::EmptyKey(set)]);
        }
        actions.extend([Action::RollBack, Action::CopyRecord, Action::LoseSet]);
        actions.extend((0..state.resets.len()).map(Action::Reset));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action)?;
        state.record_read_value();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::is_safe),
            Property::sometimes("a version is restored", |scenario: &Self, state: &State| {
                state.is_restored || !scenario.publishes || scenario.reset_count == 0
            }),
            Property::sometimes("B follows A as the owner", |scenario: &Self, state: &State| {
                let was_on_a = matches!(state.records[A].get_ownership(), Ownership::Released(_))
                    || !scenario.writes.contains(&Write::Locate(A));
                was_on_a && !state.records[B].is_empty()
            }),
        ]
    }
}
