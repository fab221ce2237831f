//! PutObject against two DeleteBuckets. A deleted bucket must never contain an object.

use barrow_protocol::records::{
    BucketChange, BucketRecord, BucketRevision, CompletionEpoch, CompletionStart, KeyRecord,
    PartListDigest, WriteConditions,
};
use barrow_types::{ManifestHash, NodeId, ObjectKey, Timestamp, UploadId};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

const UPLOAD: UploadId = UploadId { number: 1, nonce: 0 };

#[test]
fn write_is_never_acknowledged_in_a_deleted_bucket() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::BucketCheckedOnlyBeforeCompleting));
    assert_caught(run_checker(Protocol::ObjectsScannedBeforeUploads));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    BucketCheckedOnlyBeforeCompleting,
    ObjectsScannedBeforeUploads,
}

/// Each variant is the request's next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    BeginPut,
    ReadBucket(CompletionEpoch),
    CancelAnyDeletion(CompletionEpoch),
    Publish(CompletionEpoch),
    BeginNextEpoch,

    BeginDeletion,
    ScanUploads(BucketRevision),
    ReopenUpload(BucketRevision, CompletionEpoch),
    ScanObjects(BucketRevision),
    CancelDeletion(BucketRevision),
    FinishDeletion(BucketRevision),

    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    bucket: BucketRecord,
    key: KeyRecord,
    requests: [Request; 3],
}

impl State {
    fn run_put_step(&mut self, protocol: Protocol, step: Request) -> Option<Request> {
        let (conditions, digest) = (&WriteConditions::default(), PartListDigest::default());
        Some(match step {
            Request::BeginPut => {
                let key = &ObjectKey::default();
                let (_, epoch) =
                    self.key.begin_put(key, 0, Timestamp(0), NodeId(0), conditions).ok()?;
                match protocol {
                    Protocol::BucketCheckedOnlyBeforeCompleting => Request::Publish(epoch),
                    _ => Request::ReadBucket(epoch),
                }
            }
            Request::ReadBucket(epoch) if self.bucket.get_undecided_change().is_some() => {
                Request::CancelAnyDeletion(epoch)
            }
            Request::ReadBucket(epoch) | Request::CancelAnyDeletion(epoch) => {
                self.bucket.cancel_any_deletion();
                self.bucket.get_bucket().map_or(Request::Ended, |_| Request::Publish(epoch))
            }
            Request::Publish(epoch) => {
                let object = create_object(UPLOAD, ManifestHash([0; 32]));
                let result = self.key.publish_object(epoch, digest, object, conditions);
                result.map_or(Request::BeginNextEpoch, |_| Request::Ended)
            }
            Request::BeginNextEpoch => {
                match self.key.begin_completion(UPLOAD, digest, conditions) {
                    Ok(CompletionStart::Running(upload)) => Request::ReadBucket(upload.epoch),
                    _ => Request::Ended,
                }
            }
            _ => return None,
        })
    }

    fn run_deletion_step(&mut self, protocol: Protocol, step: Request) -> Option<Request> {
        let is_reordered = protocol == Protocol::ObjectsScannedBeforeUploads;
        let after_uploads =
            if is_reordered { Request::FinishDeletion } else { Request::ScanObjects };
        Some(match step {
            Request::BeginDeletion => {
                let first_scan =
                    if is_reordered { Request::ScanObjects } else { Request::ScanUploads };
                let frozen = self.bucket.begin_change(BucketChange::Deletion);
                frozen.map_or(Request::Ended, |frozen| first_scan(frozen.get_revision()))
            }
            Request::ScanUploads(deletion) => {
                match self.key.find_upload(UPLOAD).and_then(|upload| upload.get_running_epoch()) {
                    Some(epoch) => Request::ReopenUpload(deletion, epoch),
                    None => after_uploads(deletion),
                }
            }
            Request::ReopenUpload(deletion, epoch) => {
                self.key.reopen_upload(UPLOAD, epoch);
                after_uploads(deletion)
            }
            Request::ScanObjects(deletion) => match self.key.get_object() {
                Some(_) => Request::CancelDeletion(deletion),
                None if is_reordered => Request::ScanUploads(deletion),
                None => Request::FinishDeletion(deletion),
            },
            Request::CancelDeletion(deletion) => {
                self.bucket.cancel_change(deletion);
                Request::Ended
            }
            Request::FinishDeletion(deletion) => {
                self.bucket.finish_change(deletion, None);
                Request::Ended
            }
            _ => return None,
        })
    }
}

impl Model for Protocol {
    type State = State;
    /// A request's index and step.
    type Action = (usize, Request);

    fn init_states(&self) -> Vec<State> {
        let mut bucket = BucketRecord::default();
        bucket.create_bucket("masters", "owner", Timestamp(0));
        let requests = [Request::BeginPut, Request::BeginDeletion, Request::BeginDeletion];
        vec![State { bucket, key: KeyRecord::default(), requests }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.extend(state.requests.into_iter().enumerate());
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        state.requests[index] =
            state.run_put_step(*self, step).or_else(|| state.run_deletion_step(*self, step))?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                state.bucket.get_bucket().is_some() || state.key.get_object().is_none()
            }),
            Property::sometimes("written", |_, state: &State| state.key.get_object().is_some()),
            Property::sometimes("deleted", |_, state: &State| state.bucket.get_bucket().is_none()),
        ]
    }
}
