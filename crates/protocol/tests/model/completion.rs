//! Two identical Completes against Abort, a reopening, DeleteObject and garbage collection.
//!
//! The upload has one part with two attempts of equal content, so the two Completes can build
//! different manifests. Every disk applies the same deletion rule, so one disk stands for all.
//! `holders` tells the disks apart.

mod holders;

use std::collections::BTreeSet;

use barrow_protocol::records::{
    CompletionEpoch, CompletionStart, FileRetention, KeyRecord, MultipartSettings, PartListDigest,
    UploadKind, WriteConditions,
};
use barrow_types::{ManifestHash, ObjectData, ObjectKey, Timestamp, UploadId};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

const UPLOAD: UploadId = UploadId { number: 1, nonce: 0 };
const DIGEST: PartListDigest = PartListDigest([1; 32]);
const ATTEMPT_COUNT: u8 = 2;

#[test]
fn garbage_collection_never_deletes_files_that_are_published_later() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::AbsencePermitsDeletion));
}

#[test]
fn deletion_follows_the_manifest_that_was_published() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::DeletionFollowsNewestManifest));
}

#[test]
fn complete_against_abort_ends_one_way() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::PublicationIsUnconditional));
}

#[test]
fn complete_fails_only_after_its_epoch_has_ended() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::FailureLeavesEpochRunning));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    AbsencePermitsDeletion,
    DeletionFollowsNewestManifest,
    PublicationIsUnconditional,
    FailureLeavesEpochRunning,
}

/// Both kinds are named by the attempt that they hold or list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum File {
    Shard(u8),
    Manifest(u8),
}

/// The next step of a Complete, or its response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Complete {
    #[default]
    Begin,
    TakeInventory(CompletionEpoch),
    StoreManifest(CompletionEpoch, u8),
    Publish(CompletionEpoch, u8),
    EndEpoch(CompletionEpoch),
    Succeeded,
    FailedInEpoch(CompletionEpoch),
    NoSuchUpload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    CreateUpload,
    CommitAttempt,
    AdvanceComplete(usize),
    /// The Complete finds too few holders.
    FailComplete(usize),
    Abort,
    Reopen,
    DeleteObject,
    ReadRetention,
    ApplyRetention,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    record: KeyRecord,
    files: BTreeSet<File>,
    is_created: bool,
    attempt_count: u8,
    completes: [Complete; 2],
    /// What the collector has read. It may apply this at any later time.
    retention: Option<FileRetention>,
    is_aborted: bool,
    published_epoch: Option<CompletionEpoch>,
}

fn create_upload(record: &mut KeyRecord) {
    let kind = UploadKind::Multipart(MultipartSettings::default());
    assert_eq!(record.create_upload(&ObjectKey::default(), 0, Timestamp(0), kind), Ok(UPLOAD));
}

impl State {
    fn find_newest(&self, create_name: fn(u8) -> File) -> Option<u8> {
        (0..ATTEMPT_COUNT).rfind(|&attempt| self.files.contains(&create_name(attempt)))
    }

    fn advance_complete(&mut self, protocol: Protocol, step: Complete) -> Complete {
        let conditions = &WriteConditions::default();
        match step {
            Complete::Begin => match self.record.begin_completion(UPLOAD, DIGEST, conditions) {
                Ok(CompletionStart::Running(upload)) => Complete::TakeInventory(upload.epoch),
                Ok(CompletionStart::Published(_)) => Complete::Succeeded,
                Err(_) => Complete::NoSuchUpload,
            },
            Complete::TakeInventory(epoch) => match self.find_newest(File::Shard) {
                Some(attempt) => Complete::StoreManifest(epoch, attempt),
                None => Complete::EndEpoch(epoch),
            },
            Complete::StoreManifest(epoch, attempt) => {
                if !self.files.contains(&File::Shard(attempt)) {
                    return Complete::EndEpoch(epoch);
                }
                self.files.insert(File::Manifest(attempt));
                Complete::Publish(epoch, attempt)
            }
            Complete::Publish(epoch, attempt) => {
                if protocol == Protocol::PublicationIsUnconditional {
                    self.record = KeyRecord::default();
                    create_upload(&mut self.record);
                    self.record.begin_completion(UPLOAD, DIGEST, conditions).unwrap();
                }
                let object = create_object(UPLOAD, ManifestHash([attempt; 32]));
                if self.record.publish_object(epoch, DIGEST, object, conditions).is_err() {
                    return Complete::EndEpoch(epoch);
                }
                self.published_epoch.get_or_insert(epoch);
                Complete::Succeeded
            }
            Complete::EndEpoch(epoch) => {
                if protocol != Protocol::FailureLeavesEpochRunning {
                    self.record.reopen_upload(UPLOAD, epoch);
                }
                match (self.record.find_upload(UPLOAD), self.record.get_outcome(UPLOAD, DIGEST)) {
                    (Some(_), _) => Complete::FailedInEpoch(epoch),
                    (None, Ok(_)) => Complete::Succeeded,
                    (None, Err(_)) => Complete::NoSuchUpload,
                }
            }
            response => response,
        }
    }

    fn read_retention(&self, protocol: Protocol) -> FileRetention {
        match (protocol, self.record.get_retention(UPLOAD)) {
            (Protocol::AbsencePermitsDeletion, _) if !self.is_created => FileRetention::Nothing,
            (Protocol::DeletionFollowsNewestManifest, FileRetention::Manifest(_)) => {
                let newest = self.find_newest(File::Manifest).unwrap_or_default();
                FileRetention::Manifest(ManifestHash([newest; 32]))
            }
            (_, retention) => retention,
        }
    }

    /// Returns `None` if `action` is not possible in this state.
    fn apply_action(mut self, protocol: Protocol, action: Action) -> Option<Self> {
        match action {
            Action::ReadRetention => self.retention = Some(self.read_retention(protocol)),
            Action::CreateUpload if !self.is_created => {
                create_upload(&mut self.record);
                self.is_created = true;
            }
            _ if !self.is_created => return None,
            Action::CommitAttempt if self.attempt_count < ATTEMPT_COUNT => {
                self.files.insert(File::Shard(self.attempt_count));
                self.attempt_count += 1;
            }
            Action::AdvanceComplete(index) => {
                self.completes[index] = self.advance_complete(protocol, self.completes[index]);
            }
            Action::FailComplete(index) => {
                let Complete::Publish(epoch, _) = self.completes[index] else { return None };
                self.completes[index] = Complete::EndEpoch(epoch);
            }
            Action::Abort => self.is_aborted |= self.record.abort_upload(UPLOAD).is_ok(),
            Action::Reopen => {
                self.record.reopen_upload(UPLOAD, self.record.find_upload(UPLOAD)?.epoch);
            }
            Action::DeleteObject => _ = self.record.delete_object(&WriteConditions::default()),
            Action::ApplyRetention => match self.retention.take()? {
                FileRetention::All => {}
                FileRetention::Manifest(hash) => {
                    self.files.retain(|it| list_files(hash).contains(it))
                }
                FileRetention::Nothing => self.files.clear(),
            },
            Action::CreateUpload | Action::CommitAttempt => return None,
        }
        Some(self)
    }

    fn is_safe(&self) -> bool {
        let is_readable = match self.record.get_object().map(|object| &object.data) {
            Some(&ObjectData::Sharded { manifest, .. }) => {
                list_files(manifest).iter().all(|file| self.files.contains(file))
            }
            _ => true,
        };
        let is_true_response = |complete: &Complete| match *complete {
            Complete::Succeeded => self.published_epoch.is_some(),
            Complete::NoSuchUpload => self.published_epoch.is_none(),
            Complete::FailedInEpoch(epoch) => self.published_epoch != Some(epoch),
            _ => true,
        };
        is_readable
            && self.completes.iter().all(is_true_response)
            && !(self.is_aborted && self.published_epoch.is_some())
    }
}

fn list_files(ManifestHash([attempt, ..]): ManifestHash) -> [File; 2] {
    [File::Shard(attempt), File::Manifest(attempt)]
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([CreateUpload, CommitAttempt, Abort, Reopen, DeleteObject]);
        actions.extend([ReadRetention, ApplyRetention]);
        actions.extend(
            (0..state.completes.len()).flat_map(|it| [AdvanceComplete(it), FailComplete(it)]),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.clone().apply_action(*self, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::sometimes("both succeed with different manifests", |_, state: &State| {
                state.completes == [Complete::Succeeded; 2] && state.files.len() == 4
            }),
            Property::sometimes("a deleted object's files are collected", |_, state: &State| {
                state.published_epoch.is_some() && state.files.is_empty()
            }),
        ]
    }
}
