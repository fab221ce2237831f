//! The steps of a gateway, as in `locate.rs` and `placing.rs` of `barrow-gateway`.

use barrow_protocol::records::{
    Forward, Generation, Handover, KeyRecord, Ownership, Transfer, WriteConditions,
};
use barrow_types::{NodeId, ObjectKey, SetId, Timestamp, UploadId};

use super::{Defect, HOME, SETS, Scenario, Set, State};

/// Each variant is the request's next step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    /// Reads the home, in order to move the key to this set.
    Locate(Set),
    PrepareTransfer(Ownership, Set),
    Release(Forward, Option<Forward>),
    Transfer(Transfer, Option<Forward>),
    ChangeCached(Set),
    ChangeHome,
    Adopt(Handover),
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Read {
    Start,
    /// Reads a cached owner, or any set while the home is silent, or the home.
    AskAnySet,
    FollowForward(Set),
    StartListing,
    /// By set: `None` before its scan, and then the object that its index showed.
    Scan([Option<Option<UploadId>>; 3]),
    /// Reads the registers of the sets whose members may disagree.
    Resolve(Vec<Set>),
    Ended,
}

pub fn create_forward(set: Set, generation: Generation) -> Forward {
    Forward { set: SetId(set as u32), generation }
}

fn prepare_transfer(record: &mut KeyRecord, generation: Generation) -> Option<Generation> {
    record.prepare_transfer(&ObjectKey::default(), SetId(HOME as u32), generation)
}

fn begin_transfer(observed: Ownership, target: Option<Forward>) -> Write {
    match observed {
        Ownership::Forwarded(forward) => Write::Release(forward, target),
        _ => Write::Transfer(Transfer::FromHome(observed), target),
    }
}

impl Scenario {
    pub(super) fn run_write_step(&self, state: &mut State, index: usize) -> Option<()> {
        let begin_put = |record: &mut KeyRecord| {
            let (key, conditions) = (ObjectKey::default(), WriteConditions::default());
            record.begin_put(&key, index as u64, Timestamp(0), NodeId(0), &conditions).unwrap();
            Write::Ended
        };
        state.writes[index] = match state.writes[index].clone() {
            Write::Locate(target) => {
                (!self.is_lost(state, HOME)).then_some(())?;
                match state.records[HOME].get_ownership() {
                    Ownership::Forwarded(it) if it.set.0 as Set == target => Write::ChangeHome,
                    observed if target == HOME => begin_transfer(observed, None),
                    observed => Write::PrepareTransfer(observed, target),
                }
            }
            Write::PrepareTransfer(observed, set) => {
                match prepare_transfer(self.change_record(state, set)?, Generation(index as u64)) {
                    Some(generation) => {
                        begin_transfer(observed, Some(create_forward(set, generation)))
                    }
                    None => Write::ChangeHome,
                }
            }
            Write::Release(forward, target) => {
                let record = self.change_record(state, forward.set.0 as Set)?;
                let transfer = self.release_key(record, forward);
                transfer.map_or(Write::ChangeHome, |transfer| Write::Transfer(transfer, target))
            }
            Write::Transfer(transfer, target) => {
                let record = self.change_record(state, HOME)?;
                let transfer = match record.get_handover() {
                    Some(current) if self.has_defect(Defect::TransferIgnoresGeneration) => {
                        Transfer::FromOtherSet(KeyRecord::default().release_key(current.forward)?)
                    }
                    _ => transfer,
                };
                record.transfer_key(&transfer, target);
                record.get_handover().map_or(Write::ChangeHome, Write::Adopt)
            }
            Write::ChangeCached(set) => {
                let record = self.change_record(state, set)?;
                if record.is_owner(false) || self.has_defect(Defect::WriteIgnoresOwnership) {
                    begin_put(record)
                } else {
                    Write::ChangeHome
                }
            }
            Write::ChangeHome => {
                let record = self.change_record(state, HOME)?;
                record.get_handover().map_or_else(|| begin_put(record), Write::Adopt)
            }
            Write::Adopt(handover) => {
                let record = self.change_record(state, handover.forward.set.0 as Set)?;
                if self.has_defect(Defect::CommitNeedsNoPreparation) {
                    prepare_transfer(record, handover.forward.generation);
                }
                record.commit_transfer(&handover);
                if record.is_owner(false) {
                    begin_put(record)
                } else {
                    Write::Transfer(self.release_key(record, handover.forward)?, None)
                }
            }
            Write::Ended => return None,
        };
        Some(())
    }

    fn release_key(&self, record: &mut KeyRecord, forward: Forward) -> Option<Transfer> {
        let mut unused = record.clone();
        let release = match self.defect {
            Some(Defect::TransferNeedsNoRelease) => unused.release_key(forward),
            Some(Defect::UploadsDoNotPreventTransfer) => {
                let uploads = record.get_uploads().to_vec();
                uploads.iter().try_for_each(|upload| record.abort_upload(upload.id)).ok()?;
                let release = record.release_key(forward);
                if let Some(upload) = uploads.into_iter().next() {
                    let key = ObjectKey::default();
                    record.create_upload(&key, upload.id.nonce, Timestamp(0), upload.kind).ok()?;
                }
                release
            }
            _ => record.release_key(forward),
        };
        if self.has_defect(Defect::ReleaseDropsRecord) && record.get_claimed_home().is_none() {
            *record = KeyRecord::default();
        }
        release.map(Transfer::FromOtherSet)
    }

    pub(super) fn run_read_step(&self, state: &mut State, set: Set) -> Option<()> {
        let object = state.get_object_id(set);
        let forward = state.records[set].get_handover().map(|it| it.forward.set.0 as Set);
        let (next, answers) = match state.read.clone()? {
            Read::Start => (Read::AskAnySet, vec![]),
            Read::AskAnySet if state.is_owner(set) => (Read::Ended, vec![object]),
            Read::AskAnySet if set == HOME => (Read::FollowForward(forward?), vec![]),
            Read::AskAnySet if self.has_defect(Defect::FormerOwnerAnswersAbsent) => {
                (Read::Ended, vec![None])
            }
            Read::FollowForward(forward) if forward == set => (Read::Ended, vec![object]),
            Read::StartListing => (Read::Scan([None; 3]), vec![]),
            Read::Scan(mut rows) if rows[set].is_none() => {
                rows[set] = Some(object);
                // A listing may return the row of any set.
                (Read::Scan(rows), object.map(Some).into_iter().collect())
            }
            Read::Scan(rows) if rows.iter().all(Option::is_some) => {
                // One member of `set` may have an outdated row.
                let is_candidate = |&other: &Set| other == set || rows[other] != Some(None);
                (Read::Resolve(SETS.into_iter().filter(is_candidate).collect()), vec![])
            }
            Read::Resolve(mut candidates) if candidates.contains(&set) => {
                candidates.retain(|&other| other != set);
                let is_last =
                    candidates.is_empty() || self.has_defect(Defect::ListingReadsOneCandidate);
                if object.is_some() || is_last {
                    (Read::Ended, vec![object])
                } else {
                    (Read::Resolve(candidates), vec![])
                }
            }
            _ => return None,
        };
        state.has_wrong_answer |= answers.iter().any(|it| !state.read_values.contains(it));
        state.read = Some(next);
        Some(())
    }
}

impl State {
    pub(super) fn record_read_value(&mut self) {
        if matches!(self.read, None | Some(Read::Start | Read::StartListing | Read::Ended)) {
            return self.read_values.clear();
        }
        self.read_values.push(SETS.into_iter().find_map(|set| self.get_object_id(set)));
        self.read_values.sort();
        self.read_values.dedup();
    }
}
