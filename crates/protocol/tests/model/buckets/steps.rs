//! The steps of each request. One step reads or changes one register.

use std::sync::Arc;

use barrow_protocol::records::{
    BucketChange, BucketInfo, BucketRecord, BucketSignature, CompletionEpoch, CompletionStart,
    Delivery, Invocation, InvocationId, PartListDigest, RequestTimes, SignedRequest, SigningOrder,
    WriteConditions,
};
use barrow_types::encoding::{Versioned, encode_value};
use barrow_types::{ManifestHash, NodeId, ObjectKey, SetGeneration, Timestamp, UploadId};

use super::{ADDED, Flaw, HOME, Map, NAME, OTHER, State};
use crate::create_object;

const UPLOAD: UploadId = UploadId { number: 1, nonce: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Delete,
    SetVersioning(bool),
}

impl Request {
    fn change_bucket(self, bucket: &BucketInfo) -> Option<BucketInfo> {
        let Self::SetVersioning(is_enabled) = self else { return None };
        let mut bucket = bucket.clone();
        bucket.settings.set_versioning(is_enabled).unwrap();
        Some(bucket)
    }

    fn create_change(self, bucket: &BucketInfo) -> BucketChange {
        let settings = self.change_bucket(bucket).map(|it| it.settings.into());
        settings.map_or(BucketChange::ProposedDeletion, BucketChange::Settings)
    }
}

/// Offers `home` a change that was signed a minute before its latest one. Only the order may change.
fn refuse_stale_request(home: &mut BucketRecord, invocation: Invocation) {
    let now = Timestamp(60_000);
    let sign_request = |signed_at| {
        SignedRequest::new(RequestTimes::new(signed_at, now, None), Arc::new(Delivery::default()))
    };
    let mut order = SigningOrder::default();
    order.record_change(&sign_request(now));
    let change_digest = InvocationId::from_identity(&());
    let signature = BucketSignature { request: sign_request(Timestamp(0)), change_digest };
    let expected = (home.get_bucket().cloned(), home.get_pending_change().cloned());
    _ = home.apply_in_order(&signature, &order, |record| match record.get_bucket() {
        Some(_) => record.begin_change(
            NAME,
            record.get_revision(),
            invocation,
            Ok(BucketChange::ProposedDeletion),
        ),
        None => record.create_bucket(NAME, "", Timestamp(0), &Default::default()),
    });
    assert_eq!((home.get_bucket().cloned(), home.get_pending_change().cloned()), expected);
}

/// Each variant is the request's next step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    BeginPut(usize),
    ReadOwnSet(usize, CompletionEpoch),
    ReadHome(usize, CompletionEpoch),
    StoreOnOwnSet(usize, CompletionEpoch, BucketRecord, Map),
    Publish(usize, CompletionEpoch),
    BeginNextEpoch(usize),

    Create,
    Begin(Request),
    /// A delayed request to delete or create the bucket.
    RefuseStale,
    /// The replicator finds a pending change.
    Finish,
    /// Stores the record on the sets of the map from the index on, and then reads the map again.
    Commit(BucketRecord, Map, usize),
    ScanUploads(BucketRecord),
    ReopenUpload(BucketRecord, CompletionEpoch),
    ScanObjects(BucketRecord),
    RefuseDeletion,
    Advance(BucketRecord),

    ListExpansion,
    /// Merges the sets from the index on into the record, and then stores it on the added set.
    CopyRecord(BucketRecord, usize),
    LoseHome,

    Ended,
}

/// Decodes the record that release 0.2.0 writes. `change` is the index of its variant.
pub(super) fn create_version_2(
    revision: u64,
    bucket: Option<&BucketInfo>,
    change: Option<u8>,
) -> BucketRecord {
    let (format_version, invocation_count) = (2u8, 0u8);
    let bytes = encode_value(&(format_version, revision, bucket, change, invocation_count));
    BucketRecord::from_bytes(&bytes).unwrap()
}

impl State {
    pub(super) fn run_step(
        &mut self,
        flaw: Option<Flaw>,
        index: usize,
        step: &Step,
    ) -> Option<Step> {
        // A request keeps the client of the home with which it has started.
        match step {
            Step::Begin(_) | Step::Finish if !self.map.is_home_retired => {
                self.requests_of_first_home.insert(index);
            }
            Step::Advance(_) | Step::RefuseDeletion
                if self.map.is_home_retired && self.requests_of_first_home.contains(&index) =>
            {
                return None;
            }
            _ => {}
        }
        self.run_put_step(flaw, step)
            .or_else(|| self.run_change_step(flaw, Invocation::from_identity(&index), step))
            .or_else(|| self.run_membership_step(flaw, step))
    }

    fn read_home(&mut self, flaw: Option<Flaw>) -> &mut BucketRecord {
        let is_successor = self.map.is_home_retired && flaw != Some(Flaw::RetiredHomeNotSuperseded);
        self.records[HOME].supersede_retired_homes(SetGeneration(is_successor.into()));
        &mut self.records[HOME]
    }

    fn run_put_step(&mut self, flaw: Option<Flaw>, step: &Step) -> Option<Step> {
        let (conditions, digest) = (&WriteConditions::default(), PartListDigest::default());
        Some(match *step {
            Step::BeginPut(set) if set < self.count_active_sets() => {
                let key = &ObjectKey::default();
                let (_, epoch) =
                    self.key.begin_put(key, 0, Timestamp(0), NodeId(0), conditions).ok()?;
                match flaw {
                    Some(Flaw::BucketCheckedOnlyBeforeCompleting) => Step::Publish(set, epoch),
                    _ => Step::ReadOwnSet(set, epoch),
                }
            }
            Step::ReadOwnSet(set, epoch) => {
                let record = &mut self.records[set];
                match flaw {
                    Some(Flaw::WriterIgnoresDeletion) => {}
                    Some(Flaw::CopyCancelsPreparedDeletion) => record.cancel_any_deletion(),
                    _ => record.cancel_proposed_deletion(),
                }
                let next = if record.is_usable_copy() { Step::Publish } else { Step::ReadHome };
                next(set, epoch)
            }
            Step::ReadHome(set, epoch) => {
                self.read_home(flaw).cancel_any_deletion();
                match (self.records[HOME].get_bucket(), flaw) {
                    (None, _) => Step::Ended,
                    (_, Some(Flaw::WriterKeepsNoCopy)) => Step::Publish(set, epoch),
                    _ => Step::StoreOnOwnSet(set, epoch, self.records[HOME].clone(), self.map),
                }
            }
            Step::StoreOnOwnSet(set, epoch, ref record, map) => {
                self.records[set].merge_record(record);
                if map.is_home_retired == self.map.is_home_retired {
                    Step::Publish(set, epoch)
                } else {
                    Step::Ended
                }
            }
            Step::Publish(set, epoch) => {
                let object = create_object(UPLOAD, ManifestHash([0; 32]));
                let result = self.key.publish_object(epoch, digest, object, conditions);
                result.map_or(Step::BeginNextEpoch(set), |_| Step::Ended)
            }
            Step::BeginNextEpoch(set) => {
                match self.key.begin_completion(UPLOAD, digest, conditions) {
                    Ok(CompletionStart::Running(upload)) => Step::ReadOwnSet(set, upload.epoch),
                    _ => Step::Ended,
                }
            }
            _ => return None,
        })
    }

    /// Commits the home's record if it has a pending change, or the answer to `invocation`.
    fn continue_change(&self, invocation: Invocation) -> Step {
        let home = &self.records[HOME];
        if home.get_pending_change().is_some() || home.has_invocation(invocation) {
            Step::Commit(home.clone(), self.map, OTHER)
        } else {
            Step::Ended
        }
    }

    fn run_change_step(
        &mut self,
        flaw: Option<Flaw>,
        invocation: Invocation,
        step: &Step,
    ) -> Option<Step> {
        let is_reordered = flaw == Some(Flaw::ObjectsScannedBeforeUploads);
        let after_uploads = if is_reordered { Step::Advance } else { Step::ScanObjects };
        if matches!(step, Step::Begin(_) | Step::RefuseStale | Step::Finish) {
            self.read_home(flaw);
        }
        let home = &mut self.records[HOME];
        Some(match step.clone() {
            Step::Create => {
                home.create_bucket(NAME, "", Timestamp(0), &Default::default());
                self.read_home(flaw);
                Step::Ended
            }
            Step::Begin(request) => {
                let change = request.create_change(home.get_bucket()?);
                home.begin_change(NAME, home.get_revision(), invocation, Ok(change));
                match flaw {
                    Some(Flaw::HomeAdvancesAlone) => Step::Advance(home.clone()),
                    _ => self.continue_change(invocation),
                }
            }
            Step::RefuseStale => {
                refuse_stale_request(home, invocation);
                Step::Ended
            }
            Step::Finish => match home.get_pending_change()? {
                BucketChange::Frozen(_) => Step::Advance(home.clone()),
                _ => self.continue_change(invocation),
            },
            Step::Commit(record, map, set)
                if set < map.count_sets() && (set, flaw) != (ADDED, Some(Flaw::MapNotRead)) =>
            {
                let copy = &mut self.records[set];
                copy.merge_record(&record);
                let is_superseded = match record.get_pending_change() {
                    Some(_) => *copy != record,
                    None => copy.find_answer(invocation).is_none(),
                };
                if is_superseded && flaw != Some(Flaw::CancellationIgnored) {
                    // The replicator takes the later value to the home.
                    return Some(Step::Ended);
                }
                Step::Commit(record, map, set + 1)
            }
            Step::Commit(_, map, _) if map.is_home_retired != self.map.is_home_retired => {
                Step::Ended
            }
            Step::Commit(record, map, _) if map != self.map => Step::Commit(record, self.map, HOME),
            Step::Commit(record, ..) => match record.get_pending_change() {
                Some(BucketChange::ProposedDeletion) if is_reordered => Step::ScanObjects(record),
                Some(BucketChange::ProposedDeletion) => Step::ScanUploads(record),
                Some(_) => Step::Advance(record),
                None => self.acknowledge_revision(record.get_revision()),
            },
            Step::ScanUploads(record) => {
                match self.key.find_upload(UPLOAD).and_then(|upload| upload.get_running_epoch()) {
                    Some(epoch) => Step::ReopenUpload(record, epoch),
                    None => after_uploads(record),
                }
            }
            Step::ReopenUpload(record, epoch) => {
                self.key.reopen_upload(UPLOAD, epoch);
                after_uploads(record)
            }
            Step::ScanObjects(_) if self.key.get_object().is_some() => Step::RefuseDeletion,
            Step::ScanObjects(record) if is_reordered => Step::ScanUploads(record),
            Step::ScanObjects(record) => Step::Advance(record),
            Step::RefuseDeletion => {
                home.cancel_any_deletion();
                Step::Ended
            }
            Step::Advance(record) => {
                home.merge_record(&record);
                home.advance_change(record.get_revision());
                match (flaw, self.read_home(flaw).get_revision()) {
                    (Some(Flaw::AnswerPrecedesCopies), revision) => {
                        self.acknowledge_revision(revision)
                    }
                    _ => self.continue_change(invocation),
                }
            }
            _ => return None,
        })
    }

    fn acknowledge_revision(&mut self, revision: u64) -> Step {
        self.acknowledged_revision = self.acknowledged_revision.max(revision);
        Step::Ended
    }

    fn run_membership_step(&mut self, flaw: Option<Flaw>, step: &Step) -> Option<Step> {
        Some(match step.clone() {
            Step::ListExpansion => {
                self.map.is_listed = flaw != Some(Flaw::CopiedBeforeListed);
                Step::CopyRecord(BucketRecord::default(), HOME)
            }
            Step::CopyRecord(mut record, set) if set < ADDED => {
                record.merge_record(&self.records[set]);
                Step::CopyRecord(record, set + 1)
            }
            Step::CopyRecord(record, _) => {
                let has_tombstone =
                    record.get_changed_name().is_some() && flaw != Some(Flaw::TombstoneNotCopied);
                if record.get_bucket().is_some() || has_tombstone {
                    self.records[ADDED].merge_record(&record);
                }
                (self.map.is_listed, self.is_active) = (true, true);
                Step::Ended
            }
            // The successor has only what the other set had.
            Step::LoseHome => {
                self.records[HOME] = self.records[OTHER].clone();
                self.map.is_home_retired = true;
                Step::Ended
            }
            _ => return None,
        })
    }
}
