//! A bucket is created, changed and deleted while a set joins and a client writes.
//!
//! Any request may pause or stop after any step, which covers unreachable sets and crashes. The
//! bucket's owner stands for its settings.

use barrow_protocol::records::{
    BucketChange, BucketCopy, BucketInfo, BucketRecord, CompletionEpoch, KeyRecord, PartListDigest,
    WriteConditions,
};
use barrow_types::{ManifestHash, NodeId, ObjectKey, Timestamp, UploadId};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

const UPLOAD: UploadId = UploadId { number: 1, nonce: 0 };
/// The indexes of the copies: on a set of the first map, and on the set that joins.
const OLD: usize = 0;
const ADDED: usize = 1;

const CREATE: Step = Step::Create;
const DELETE: Step = Step::BeginChange(BucketChange::Deletion);
const CONFIGURE: Step = Step::BeginChange(BucketChange::Settings);

#[test]
fn copy_that_a_writer_trusts_is_current() {
    for requests in [
        [DELETE, CREATE, Step::BeginPut(OLD), Step::Synchronize],
        [DELETE, CREATE, Step::BeginPut(ADDED), Step::ListExpansion],
        [DELETE, CONFIGURE, Step::BeginPut(OLD), Step::Synchronize],
        [DELETE, CONFIGURE, Step::BeginPut(ADDED), Step::ListExpansion],
        [CONFIGURE, CONFIGURE, Step::Synchronize, Step::ListExpansion],
    ] {
        assert_safe(run_checker(Scenario { flaw: None, requests }));
    }
}

#[test]
fn every_safeguard_of_the_copies_is_needed() {
    let requests = [DELETE, CONFIGURE, Step::BeginPut(ADDED), Step::ListExpansion];
    for flaw in [
        Flaw::NoFreeze,
        Flaw::MapNotRead,
        Flaw::SetsChosenAfterCommit,
        Flaw::CopiedBeforeListed,
        Flaw::WriterIgnoresDeletion,
    ] {
        assert_caught(run_checker(Scenario { flaw: Some(flaw), requests: requests.clone() }));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    NoFreeze,
    MapNotRead,
    SetsChosenAfterCommit,
    CopiedBeforeListed,
    WriterIgnoresDeletion,
}

struct Scenario {
    flaw: Option<Flaw>,
    requests: [Step; 4],
}

/// Each variant is the request's next step. A set count includes only the sets with a copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Step {
    BeginPut(usize),
    ReadCopy(usize, CompletionEpoch),
    ReadRegister(CompletionEpoch),
    Publish(CompletionEpoch),

    Create,
    BeginChange(BucketChange),
    ReadMap(BucketRecord),
    Freeze {
        frozen: BucketRecord,
        set: usize,
        set_count: usize,
    },
    ScanUploads(BucketRecord),
    ScanObjects(BucketRecord),
    Finish(BucketRecord, Option<BucketInfo>),
    ChooseSets(BucketRecord),
    /// Updates the sets from `set_count - 1` down.
    Update {
        record: BucketRecord,
        set_count: usize,
    },

    Synchronize,
    ListExpansion,
    ReadForAddedSet,
    CopyToAddedSet(BucketRecord),

    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    register: BucketRecord,
    copies: [BucketCopy; 2],
    is_listed: bool,
    is_active: bool,
    key: KeyRecord,
    key_set: usize,
    requests: Vec<Step>,
}

impl State {
    fn count_listed_sets(&self) -> usize {
        1 + usize::from(self.is_listed)
    }

    fn count_active_sets(&self) -> usize {
        1 + usize::from(self.is_active)
    }

    fn start_update(&self, flaw: Option<Flaw>) -> Step {
        let record = self.register.clone();
        match flaw {
            Some(Flaw::SetsChosenAfterCommit) => Step::ChooseSets(record),
            _ => Step::Update { record, set_count: self.count_active_sets() },
        }
    }

    fn run_put_step(&mut self, flaw: Option<Flaw>, step: &Step) -> Option<Step> {
        let (conditions, digest) = (&WriteConditions::default(), PartListDigest::default());
        Some(match *step {
            Step::BeginPut(set) if set < self.count_active_sets() => {
                let key = &ObjectKey::default();
                self.key_set = set;
                let upload = self.key.begin_put(key, 0, Timestamp(0), NodeId(0), conditions);
                Step::ReadCopy(set, upload.ok()?.1)
            }
            Step::ReadCopy(set, epoch) => match self.copies[set].clone().into_live_record() {
                Some(_) => Step::Publish(epoch),
                None => Step::ReadRegister(epoch),
            },
            Step::ReadRegister(epoch) => {
                if flaw != Some(Flaw::WriterIgnoresDeletion) {
                    self.register.cancel_any_deletion();
                }
                self.register.get_bucket().map_or(Step::Ended, |_| Step::Publish(epoch))
            }
            Step::Publish(epoch) => {
                let object = create_object(UPLOAD, ManifestHash([0; 32]));
                _ = self.key.publish_object(epoch, digest, object, conditions);
                Step::Ended
            }
            _ => return None,
        })
    }

    fn run_change_step(&mut self, flaw: Option<Flaw>, step: &Step) -> Option<Step> {
        // A listing reads the map itself, so it covers every set that has a key.
        let is_key_scanned = self.key_set < self.count_listed_sets();
        Some(match step.clone() {
            Step::Create => {
                self.register.create_bucket("masters", "", Timestamp(0));
                self.start_update(flaw)
            }
            Step::BeginChange(change) => match (self.register.begin_change(change), flaw) {
                (None, _) => Step::Ended,
                (Some(frozen), Some(Flaw::NoFreeze)) => {
                    Step::Freeze { frozen, set: 0, set_count: 0 }
                }
                (Some(frozen), Some(Flaw::MapNotRead)) => {
                    Step::Freeze { frozen, set: 0, set_count: 1 }
                }
                (Some(frozen), _) => Step::ReadMap(frozen),
            },
            Step::ReadMap(frozen) => {
                Step::Freeze { frozen, set: 0, set_count: self.count_listed_sets() }
            }
            Step::Freeze { frozen, set, set_count } if set < set_count => {
                if self.copies[set].merge_record(&frozen) {
                    Step::Freeze { frozen, set: set + 1, set_count }
                } else {
                    Step::Ended
                }
            }
            Step::Freeze { frozen, .. } => match frozen.get_undecided_change()? {
                BucketChange::Deletion => Step::ScanUploads(frozen),
                BucketChange::Settings => {
                    let mut bucket = frozen.get_bucket()?.clone();
                    bucket.owner.push('+');
                    Step::Finish(frozen, Some(bucket))
                }
            },
            Step::ScanUploads(frozen) => {
                let upload = self.key.find_upload(UPLOAD).filter(|_| is_key_scanned);
                if let Some(epoch) = upload.and_then(|upload| upload.get_running_epoch()) {
                    self.key.reopen_upload(UPLOAD, epoch);
                }
                Step::ScanObjects(frozen)
            }
            Step::ScanObjects(frozen) if is_key_scanned && self.key.get_object().is_some() => {
                self.register.cancel_change(frozen.get_revision());
                self.start_update(flaw)
            }
            Step::ScanObjects(frozen) => Step::Finish(frozen, None),
            Step::Finish(frozen, bucket) => {
                self.register.finish_change(frozen.get_revision(), bucket);
                self.start_update(flaw)
            }
            Step::ChooseSets(record) => {
                Step::Update { record, set_count: self.count_active_sets() }
            }
            Step::Update { set_count: 0, .. } => Step::Ended,
            Step::Update { record, set_count } => {
                self.copies[set_count - 1].merge_record(&record);
                Step::Update { record, set_count: set_count - 1 }
            }
            _ => return None,
        })
    }

    fn run_background_step(&mut self, flaw: Option<Flaw>, step: &Step) -> Option<Step> {
        Some(match step {
            Step::Synchronize => {
                self.register.cancel_change(self.register.get_revision());
                self.start_update(flaw)
            }
            Step::ListExpansion => {
                self.is_listed = flaw != Some(Flaw::CopiedBeforeListed);
                Step::ReadForAddedSet
            }
            // The expansion finds only the buckets that exist.
            Step::ReadForAddedSet => Step::CopyToAddedSet(match self.register.get_bucket() {
                Some(_) => self.register.clone(),
                None => BucketRecord::default(),
            }),
            Step::CopyToAddedSet(record) => {
                self.copies[ADDED].merge_record(record);
                (self.is_listed, self.is_active) = (true, true);
                Step::Ended
            }
            _ => return None,
        })
    }
}

impl Model for Scenario {
    type State = State;
    /// A request's index.
    type Action = usize;

    /// A bucket of release 0.1.0 has no copy.
    fn init_states(&self) -> Vec<State> {
        let mut without_copy = State { requests: self.requests.to_vec(), ..State::default() };
        without_copy.register.create_bucket("masters", "", Timestamp(0));
        let mut with_copy = without_copy.clone();
        with_copy.copies[OLD].merge_record(&with_copy.register);
        vec![without_copy, with_copy]
    }

    fn actions(&self, state: &State, actions: &mut Vec<usize>) {
        actions.extend(0..state.requests.len());
    }

    fn next_state(&self, state: &State, index: usize) -> Option<State> {
        let (step, mut state) = (&state.requests[index], state.clone());
        state.requests[index] = state
            .run_put_step(self.flaw, step)
            .or_else(|| state.run_change_step(self.flaw, step))
            .or_else(|| state.run_background_step(self.flaw, step))?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                let bucket = state.register.get_bucket();
                let copies = state.copies[..state.count_active_sets()].iter().cloned();
                let mut live_records = copies.filter_map(BucketCopy::into_live_record);
                live_records.all(|record| record.get_bucket() == bucket)
                    && (bucket.is_some() || state.key.get_object().is_none())
            }),
            Property::sometimes("a copy has the result of a change", |_, state: &State| {
                let record = state.copies[OLD].clone().into_live_record();
                let bucket = record.as_ref().and_then(BucketRecord::get_bucket);
                bucket.is_some_and(|bucket| bucket.generation > 1 || !bucket.owner.is_empty())
            }),
        ]
    }
}
