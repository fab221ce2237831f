//! Writes, deletions and locks of one key's versions, against flushes and the sweep. Any step may
//! be delayed for any time, as if its gateway had paused.
//!
//! A list of versions is the reference. The records must show exactly that list, no file of it may
//! be deleted, and everything else must become garbage.

use std::collections::{BTreeMap, BTreeSet};

use barrow_protocol::records::{
    AttributeChange, DeleteRequest, ExpectedVersion, FileOwners, FileRetention, KeyError,
    KeyRecord, NoncurrentView, RegisterRecord, Version, VersionLabel, VersionRecord, VersionUpdate,
    Versioning, VersioningState, VersioningStatus, WriteConditions, WritePolicy,
};
use barrow_types::{ManifestHash, NodeId, ObjectKey, Timestamp, UploadId};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

#[test]
fn retained_version_is_never_deleted_and_deleted_version_always_is() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::EvictionBeforeFlush));
    assert_caught(run_checker(Protocol::FlushIgnoresRevision));
    assert_caught(run_checker(Protocol::SweepReadsVersionFirst));
    assert_caught(run_checker(Protocol::ViewNeverOutdated));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    EvictionBeforeFlush,
    FlushIgnoresRevision,
    SweepReadsVersionFirst,
    ViewNeverOutdated,
}

/// An index selects one of the initial versions. The first is the null version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Put,
    /// A write whose gateway read the bucket while versioning was suspended.
    DelayedPut,
    AddMarker,
    Delete(usize),
    /// A lifecycle rule that has seen the version noncurrent.
    Expire(usize),
    Hold(usize),
    Sweep(usize),
}

use Operation::*;

const OPERATIONS: [Operation; 12] = [
    Put,
    DelayedPut,
    AddMarker,
    Delete(0),
    Delete(1),
    Delete(2),
    Expire(1),
    Hold(0),
    Hold(1),
    Hold(2),
    Sweep(1),
    Sweep(2),
];
/// When the initial versions were replaced. Later changes happen at other times.
const INITIAL_TIME: Timestamp = Timestamp(1);

/// Each variant is the request's next step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Step {
    ReadKey,
    ReadRegisters(Box<KeyRecord>),
    Swap(Box<NoncurrentView>),
    FinishSweep(Option<FileRetention>),
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    key: KeyRecord,
    registers: BTreeMap<UploadId, VersionRecord>,
    /// The updates that some gateway has yet to flush, by revision.
    unflushed: BTreeMap<u64, VersionUpdate>,
    requests: Vec<(Operation, Step)>,
    initial: Vec<VersionLabel>,
    /// The reference, oldest first, with each version's legal hold.
    expected: Vec<(VersionLabel, bool)>,
    deleted: BTreeSet<UploadId>,
    is_violated: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    RunStep(usize),
    Flush(u64),
    Evict(u64),
}

fn create_policy(revision: u64, status: VersioningStatus, now: Timestamp) -> WritePolicy {
    let state = VersioningState { generation: 1, versioning: Versioning { revision, status } };
    let has_object_lock = status == VersioningStatus::Enabled;
    WritePolicy { state, has_object_lock, now, ..Default::default() }
}

impl State {
    fn put_object(&mut self, policy: &WritePolicy) {
        let (name, conditions) = (&ObjectKey::new("b", "k"), &WriteConditions::default());
        let (id, epoch) = self.key.begin_put(name, 0, policy.now, NodeId(0), conditions).unwrap();
        let object = create_object(id, ManifestHash([0; 32]));
        self.key.publish_version(epoch, Default::default(), object, conditions, policy).unwrap();
        self.expect_new_version();
    }

    fn expect_new_version(&mut self) {
        let label = *self.key.get_current_label().unwrap();
        if let Some(&(null, _)) = self.expected.iter().find(|(it, _)| it.is_null && label.is_null) {
            self.expect_deletion(null);
        }
        self.expected.push((label, false));
    }

    fn expect_deletion(&mut self, label: VersionLabel) {
        self.is_violated |= self.expected.contains(&(label, true));
        self.expected.retain(|(other, _)| *other != label);
        self.deleted.insert(label.upload);
    }

    fn read_register(&self, upload: UploadId) -> VersionRecord {
        self.registers.get(&upload).cloned().unwrap_or_default()
    }

    /// Reads what the gateway reads after it has read `record`.
    fn read_view(&self, record: &KeyRecord, label: VersionLabel) -> NoncurrentView {
        let id = label.get_version_id();
        let read_target = |upload| (upload, self.read_register(upload).into_version());
        let is_candidate = |version: &Version| {
            Some(version.label.sequence) < record.get_current_label().map(|it| it.sequence)
                && !record.get_updates().iter().any(|update| update.label == version.label)
        };
        let archived = self.registers.values().filter_map(|it| it.clone().into_version());
        let newest = archived.filter(is_candidate).max_by_key(|version| version.label.sequence);
        NoncurrentView {
            eviction_count: record.get_eviction_count(),
            target: record.find_archived_upload(Some(id)).map(read_target),
            newest: record.needs_previous_version(id).then_some(newest),
        }
    }

    fn run_swap(&mut self, operation: Operation, view: &NoncurrentView) -> Result<(), KeyError> {
        let policy = &create_policy(2, VersioningStatus::Enabled, Timestamp(2));
        match operation {
            Put => self.put_object(policy),
            DelayedPut => {
                self.put_object(&create_policy(1, VersioningStatus::Suspended, policy.now))
            }
            AddMarker => {
                self.key.delete_version(&DeleteRequest::default(), policy, view, None)?;
                self.expect_new_version();
            }
            Delete(index) | Expire(index) => {
                let label = self.initial[index];
                let target = self.find_expected(label);
                let replaced = Some(INITIAL_TIME);
                let expected = ExpectedVersion {
                    label,
                    replaced,
                    must_be_only_version: false,
                    lock_change_count: self.key.get_lock_change_count(),
                    fence_count: 0,
                    versioning: policy.state,
                };
                let request = DeleteRequest {
                    version: Some(label.get_version_id()),
                    expected: (operation == Expire(index)).then_some(expected),
                    ..DeleteRequest::default()
                };
                self.key.delete_version(&request, policy, view, None)?;
                if let Some(position) = target {
                    let was_current = position + 1 == self.expected.len();
                    self.is_violated |= operation == Expire(index) && was_current;
                    self.expect_deletion(self.expected[position].0);
                }
            }
            Hold(index) => {
                let (label, hold) = (self.initial[index], &AttributeChange::LegalHold(true));
                self.key.change_attributes(Some(label.get_version_id()), hold, policy, view)?;
                match self.find_expected(label) {
                    Some(position) => self.expected[position].1 = true,
                    None => self.is_violated = true,
                }
            }
            Sweep(_) => unreachable!("the sweep changes no record"),
        }
        Ok(())
    }

    fn find_expected(&self, label: VersionLabel) -> Option<usize> {
        self.expected.iter().position(|(it, _)| it.get_version_id() == label.get_version_id())
    }

    fn run_step(&mut self, protocol: Protocol, operation: Operation, step: Step) -> Option<Step> {
        let label = match operation {
            Put | DelayedPut | AddMarker => None,
            Delete(index) | Expire(index) | Hold(index) | Sweep(index) => Some(self.initial[index]),
        };
        let is_reordered = protocol == Protocol::SweepReadsVersionFirst;
        Some(match (step, label) {
            (Step::Ended, _) => return None,
            (Step::ReadKey, Some(VersionLabel { upload, .. })) if matches!(operation, Sweep(_)) => {
                let early = self.read_register(upload).get_retention();
                Step::FinishSweep(if is_reordered {
                    Some(early)
                } else {
                    self.key.find_retention(upload)
                })
            }
            (Step::FinishSweep(first), Some(VersionLabel { upload, .. })) => {
                let retention =
                    if is_reordered { self.key.find_retention(upload).or(first) } else { first };
                let retention = retention.unwrap_or(self.read_register(upload).get_retention());
                self.is_violated |=
                    retention == FileRetention::Nothing && !self.deleted.contains(&upload);
                Step::Ended
            }
            (Step::ReadKey, Some(_)) => Step::ReadRegisters(Box::new(self.key.clone())),
            (Step::ReadRegisters(record), Some(label)) => {
                Step::Swap(Box::new(self.read_view(&record, label)))
            }
            (step, _) => {
                let mut view = if let Step::Swap(view) = step { *view } else { Default::default() };
                if protocol == Protocol::ViewNeverOutdated {
                    view.eviction_count = self.key.get_eviction_count();
                }
                let owners = FileOwners::from_record(&self.key);
                let result = self.run_swap(operation, &view);
                let updates = owners.list_updates(&self.key).iter();
                self.unflushed.extend(updates.map(|update| (update.revision, update.clone())));
                self.is_violated |=
                    owners.list_releases(&self.key).iter().any(|(id, retention)| {
                        *retention == FileRetention::Nothing && !self.deleted.contains(id)
                    });
                if result == Err(KeyError::ViewOutdated) { Step::ReadKey } else { Step::Ended }
            }
        })
    }

    fn flush_update(&mut self, protocol: Protocol, update: &VersionUpdate) {
        let register = self.registers.entry(update.label.upload).or_default();
        if protocol == Protocol::FlushIgnoresRevision {
            *register = VersionRecord::default();
        }
        register.apply_update(self.key.get_key(), update, INITIAL_TIME);
    }

    /// Returns the version as a GET finds it, and the files that the sweep keeps of it.
    fn look_up_version(&self, label: VersionLabel) -> (Option<Version>, FileRetention) {
        let register = self.read_register(label.upload);
        let retention = self.key.find_retention(label.upload).unwrap_or(register.get_retention());
        let view = NoncurrentView {
            eviction_count: self.key.get_eviction_count(),
            target: Some((label.upload, register.into_version())),
            newest: None,
        };
        (self.key.find_version(Some(label.get_unique_id()), &view).unwrap(), retention)
    }

    fn matches_reference(&self) -> bool {
        let is_retained = |&(label, is_held): &(VersionLabel, bool)| {
            let (version, retention) = self.look_up_version(label);
            version.is_some_and(|version| {
                version.object.is_none_or(|object| {
                    retention != FileRetention::Nothing
                        && object.attributes.lock.legal_hold.is_some() == is_held
                })
            })
        };
        let deleted = self.initial.iter().filter(|label| self.deleted.contains(&label.upload));
        let version_count = self.key.summarize_history().map_or(0, |it| it.noncurrent_count + 1);
        self.key.get_current_label() == self.expected.last().map(|(label, _)| label)
            && version_count == self.expected.len() as u64
            && self.expected.iter().all(is_retained)
            && deleted
                .map(|&it| self.look_up_version(it))
                .all(|it| it == (None, FileRetention::Nothing))
    }

    /// Once all is flushed, the index has each noncurrent object for repair, and no deleted one.
    fn has_exact_index(&self) -> bool {
        let noncurrent = &self.expected[..self.expected.len().saturating_sub(1)];
        let has_entries = |label: &VersionLabel| {
            let register = self.read_register(label.upload);
            let is_object = self.look_up_version(*label).0.is_some_and(|it| it.object.is_some());
            register.get_index_entries().len() == 1 + usize::from(is_object)
        };
        !self.key.get_updates().is_empty()
            || (noncurrent.iter().all(|(label, _)| has_entries(label))
                && self
                    .deleted
                    .iter()
                    .all(|&id| self.read_register(id).get_index_entries().is_empty()))
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    /// Three versions, and each choice of three requests.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let enabled = create_policy(0, VersioningStatus::Enabled, INITIAL_TIME);
        for policy in [WritePolicy::default(), enabled.clone(), enabled] {
            state.put_object(&policy);
        }
        for update in state.key.get_updates().to_vec() {
            state.flush_update(Protocol::Real, &update);
            state.key.evict_update(update.revision);
        }
        state.initial = state.expected.iter().map(|(label, _)| *label).collect();
        let start_requests = |operations: [Operation; 3]| State {
            requests: operations.map(|operation| (operation, Step::ReadKey)).into(),
            ..state.clone()
        };
        list_combinations().map(start_requests).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..state.requests.len()).map(Action::RunStep));
        actions.extend(state.unflushed.keys().copied().map(Action::Flush));
        let revisions = state.key.get_updates().iter().map(|update| update.revision);
        let may_evict = |revision: &u64| {
            !state.unflushed.contains_key(revision) || *self == Protocol::EvictionBeforeFlush
        };
        actions.extend(revisions.filter(may_evict).map(Action::Evict));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::RunStep(index) => {
                let (operation, step) = state.requests[index].clone();
                state.requests[index].1 = state.run_step(*self, operation, step)?;
            }
            Action::Flush(revision) => {
                let update = state.unflushed.remove(&revision)?;
                state.flush_update(*self, &update);
            }
            Action::Evict(revision) => state.key.evict_update(revision),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !state.is_violated && state.matches_reference() && state.has_exact_index()
            }),
            Property::sometimes("all deleted", |_, state: &State| state.expected.is_empty()),
            Property::sometimes("null replaced", |_, state: &State| {
                state.expected.last().is_some_and(|(it, _)| it.is_null && it.sequence > 0)
            }),
        ]
    }
}

/// Returns every choice of three different operations.
fn list_combinations() -> impl Iterator<Item = [Operation; 3]> {
    let count = OPERATIONS.len();
    let pairs = (0..count).flat_map(move |a| (a + 1..count).map(move |b| (a, b)));
    pairs.flat_map(move |(a, b)| (b + 1..count).map(move |c| [a, b, c].map(|it| OPERATIONS[it])))
}
