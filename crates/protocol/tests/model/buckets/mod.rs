//! A bucket is created, changed and deleted while a client writes, a set joins, or its home is lost.
//!
//! Any request may pause or stop after any step, which covers unreachable sets and crashes. The
//! replicator may copy the record between any two active sets at any time.

mod steps;

use std::collections::BTreeSet;

use barrow_protocol::records::{
    BucketChange, BucketRecord, BucketSettings, KeyRecord, VersioningStatus,
};
use barrow_types::{SetGeneration, Timestamp};
use stateright::{Model, Property};

use self::steps::{Request, Step, create_version_2};
use crate::{SAFETY, assert_caught, assert_safe, run_checker};

const NAME: &str = "masters";
/// The indexes of the sets.
const HOME: usize = 0;
const OTHER: usize = 1;
const ADDED: usize = 2;

const DELETE: Step = Step::Begin(Request::Delete);
const ENABLE: Step = Step::Begin(Request::SetVersioning(true));
const SUSPEND: Step = Step::Begin(Request::SetVersioning(false));

fn create_scenario(flaw: Option<Flaw>, requests: &[Step]) -> Scenario {
    Scenario { flaw, requests: requests.to_vec(), frozen_change: None }
}

#[test]
fn deleted_bucket_has_no_object() {
    for requests in [
        &[DELETE, DELETE, Step::BeginPut(OTHER)][..],
        &[DELETE, Step::Finish, Step::BeginPut(HOME)],
        &[DELETE, Step::RefuseStale, Step::Create, Step::BeginPut(OTHER)],
        &[DELETE, Step::Create, Step::BeginPut(ADDED), Step::ListExpansion],
        &[DELETE, Step::Create, Step::Finish, Step::BeginPut(OTHER), Step::LoseHome],
    ] {
        assert_safe(run_checker(create_scenario(None, requests)));
    }
}

#[test]
fn copy_that_a_request_uses_is_safe() {
    for requests in [
        &[ENABLE, SUSPEND, Step::Finish, Step::ListExpansion][..],
        &[ENABLE, DELETE, Step::Create, Step::ListExpansion],
        &[ENABLE, SUSPEND, Step::LoseHome],
        &[ENABLE, SUSPEND, Step::Finish, Step::LoseHome],
        &[ENABLE, SUSPEND, Step::RefuseStale, Step::LoseHome],
        &[ENABLE, SUSPEND, Step::RefuseStale, Step::ListExpansion],
    ] {
        assert_safe(run_checker(create_scenario(None, requests)));
    }
}

#[test]
fn frozen_change_that_release_0_2_0_has_left_is_safe() {
    for frozen_change in [Some(0), Some(1)] {
        for requests in [
            [Step::Finish, ENABLE, Step::BeginPut(ADDED), Step::ListExpansion],
            [Step::Finish, DELETE, Step::Create, Step::BeginPut(OTHER)],
        ] {
            assert_safe(run_checker(Scenario {
                frozen_change,
                ..create_scenario(None, &requests)
            }));
        }
    }
}

#[test]
fn every_safeguard_of_a_change_is_needed() {
    let write = &[DELETE, Step::BeginPut(OTHER)][..];
    for (flaw, requests) in [
        (Flaw::HomeAdvancesAlone, &[ENABLE][..]),
        (Flaw::AnswerPrecedesCopies, &[SUSPEND]),
        (Flaw::WriterIgnoresPendingSettings, &[ENABLE]),
        (Flaw::MapNotRead, &[ENABLE, Step::ListExpansion]),
        (Flaw::CopiedBeforeListed, &[ENABLE, Step::ListExpansion]),
        (Flaw::TombstoneNotCopied, &[ENABLE, DELETE, Step::ListExpansion]),
        (Flaw::WriterIgnoresDeletion, write),
        (Flaw::BucketCheckedOnlyBeforeCompleting, write),
        (Flaw::CopyCancelsPreparedDeletion, write),
        (Flaw::CancellationIgnored, write),
        (Flaw::ObjectsScannedBeforeUploads, write),
        (Flaw::RetiredHomeNotSuperseded, &[ENABLE, SUSPEND, Step::LoseHome]),
        (Flaw::InheritedSettingsAreShown, &[SUSPEND, Step::LoseHome]),
        (Flaw::WriterKeepsNoCopy, &[DELETE, Step::BeginPut(OTHER), Step::LoseHome]),
    ] {
        println!("{flaw:?}");
        assert_caught(run_checker(create_scenario(Some(flaw), requests)));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    HomeAdvancesAlone,
    AnswerPrecedesCopies,
    WriterIgnoresPendingSettings,
    MapNotRead,
    CopiedBeforeListed,
    TombstoneNotCopied,
    WriterIgnoresDeletion,
    BucketCheckedOnlyBeforeCompleting,
    CopyCancelsPreparedDeletion,
    CancellationIgnored,
    ObjectsScannedBeforeUploads,
    WriterKeepsNoCopy,
    RetiredHomeNotSuperseded,
    InheritedSettingsAreShown,
}

struct Scenario {
    flaw: Option<Flaw>,
    requests: Vec<Step>,
    /// The index of the kind of change for which the initial record is frozen.
    frozen_change: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    RunRequest(usize),
    Replicate { source: usize, target: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Map {
    is_listed: bool,
    is_home_retired: bool,
}

impl Map {
    fn count_sets(self) -> usize {
        ADDED + usize::from(self.is_listed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    records: [BucketRecord; 3],
    map: Map,
    is_active: bool,
    key: KeyRecord,
    /// The revision of the latest change that a client knows to have succeeded.
    acknowledged_revision: u64,
    requests: Vec<Step>,
    requests_of_first_home: BTreeSet<usize>,
}

impl State {
    fn count_active_sets(&self) -> usize {
        ADDED + usize::from(self.is_active)
    }
}

impl Scenario {
    /// While a change of settings is pending, the home answers with the previous ones. No copy may
    /// have finished that change then.
    fn is_home_answer_safe(&self, state: &State) -> bool {
        let home = &state.records[HOME];
        let is_inherited = self.flaw != Some(Flaw::InheritedSettingsAreShown)
            && home.has_inherited_settings(SetGeneration(state.map.is_home_retired.into()));
        let Some(BucketChange::Settings(pending)) = home.get_pending_change() else { return true };
        let has_finished = |copy: &BucketRecord| {
            copy.get_revision() > home.get_revision()
                && copy.get_bucket().is_some_and(|bucket| bucket.settings == **pending)
        };
        is_inherited || !state.records[..state.count_active_sets()].iter().any(has_finished)
    }

    fn is_copy_safe(&self, state: &State, copy: &BucketRecord, decided: &BucketRecord) -> bool {
        if !copy.is_usable_copy() {
            return true;
        }
        let used = match self.flaw {
            Some(Flaw::WriterIgnoresPendingSettings) => copy.get_bucket().cloned(),
            _ => copy.compute_effective_bucket(),
        };
        let Some((used, decided)) = used.zip(decided.get_bucket()) else {
            return false;
        };
        let keeps_versions =
            |settings: &BucketSettings| settings.versioning.status == VersioningStatus::Enabled;
        let is_current = used.generation == decided.generation
            && (!copy.is_current_copy() || copy.get_bucket() == Some(decided));
        // After the loss of the home, a copy may have a value that the successor never decides.
        (is_current || state.map.is_home_retired)
            && (keeps_versions(&used.settings) || !keeps_versions(&decided.settings))
            && copy.get_revision() >= state.acknowledged_revision
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    /// A bucket of release 0.1.0 has no copy.
    fn init_states(&self) -> Vec<State> {
        let mut without_copy = State { requests: self.requests.clone(), ..State::default() };
        without_copy.records[HOME].create_bucket(NAME, "", Timestamp(0), &Default::default());
        let mut with_copy = without_copy.clone();
        with_copy.records[OTHER] = with_copy.records[HOME].clone();
        let mut states = vec![without_copy, with_copy];
        if self.frozen_change.is_some() {
            let home = &states[0].records[HOME];
            let frozen =
                create_version_2(home.get_revision() + 1, home.get_bucket(), self.frozen_change);
            states.iter_mut().for_each(|state| state.records[HOME] = frozen.clone());
            let mut with_frozen_copy = states[0].clone();
            with_frozen_copy.records[OTHER] = frozen;
            states.push(with_frozen_copy);
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..state.requests.len()).map(Action::RunRequest));
        let sets = 0..state.count_active_sets();
        for source in sets.clone() {
            actions.extend(sets.clone().map(|target| Action::Replicate { source, target }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::RunRequest(index) => {
                next.requests[index] = next.run_step(self.flaw, index, &state.requests[index])?;
            }
            Action::Replicate { source, target } => {
                next.records[target].merge_record(&state.records[source]);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |scenario: &Self, state: &State| {
                let records = &state.records[..state.count_active_sets()];
                let merge_records = |mut record: BucketRecord, other: &BucketRecord| {
                    record.merge_record(other);
                    record
                };
                let is_mergeable = |a: &BucketRecord| {
                    records
                        .iter()
                        .all(|b| merge_records(a.clone(), b) == merge_records(b.clone(), a))
                };
                let latest = &records.iter().fold(BucketRecord::default(), merge_records);
                let decided = if state.map.is_home_retired { latest } else { &records[HOME] };
                records
                    .iter()
                    .all(|it| scenario.is_copy_safe(state, it, decided) && is_mergeable(it))
                    && scenario.is_home_answer_safe(state)
                    && (decided.get_bucket().is_some() || state.key.get_object().is_none())
            }),
            Property::sometimes("a change succeeds", |_, state: &State| {
                state.acknowledged_revision > 0
            }),
        ]
    }
}
