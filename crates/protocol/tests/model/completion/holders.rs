//! The recorded holders against the real files, with late holders, repair and rollbacks.
//!
//! Two identical Completes may choose different attempts of the one part. The 12 disks act in 3
//! groups, any of which can be late. The last group misses the second attempt.

use std::collections::BTreeSet;
use std::ops::Range;

use barrow_consensus::StartVector;
use barrow_protocol::records::{KeyRecord, ManifestReceipts, WriteConditions};
use barrow_types::{Holders, Incarnation, ManifestHash, ObjectData, ObjectInfo, SetId};
use stateright::{Model, Property};

use super::{ATTEMPT_COUNT, DIGEST, File, UPLOAD, create_upload, list_files};
use crate::{SAFETY, assert_caught, assert_safe, create_object, run_checker};

const GROUPS: [Range<usize>; 3] = [0..6, 6..9, 9..12];

#[test]
fn holders_of_another_manifest_are_not_recorded() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::HoldersIgnoreManifest));
}

#[test]
fn holders_that_started_again_are_not_recorded() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::HoldersIgnoreStarts));
    assert_caught(run_checker(Protocol::AcceptHasNoFence));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    HoldersIgnoreManifest,
    HoldersIgnoreStarts,
    AcceptHasNoFence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The Complete that chose this attempt gets the receipts of a group.
    StoreManifest(u8, usize),
    /// It begins a round, which publishes or adds late holders.
    Prepare(u8),
    Accept(u8),
    /// The last group repairs itself from its uncommitted copy of this Complete's proposal.
    Repair(u8),
    /// The group loses its files, starts again and catches up.
    RollBack(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Complete {
    receipts: ManifestReceipts,
    /// The receipts and the start numbers from which the running round has built its change.
    round: Option<(ManifestReceipts, StartVector)>,
    has_published: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    record: KeyRecord,
    files: [BTreeSet<File>; 3],
    starts: StartVector,
    completes: [Complete; ATTEMPT_COUNT as usize],
    /// The groups that were rolled back when they were recorded already, which repair must find.
    lost_holders: BTreeSet<usize>,
}

fn create_receipts(attempt: u8) -> ManifestReceipts {
    ManifestReceipts::new(SetId(0), ManifestHash([attempt; 32]))
}

fn add_receipts(receipts: &mut ManifestReceipts, group: usize, starts: &StartVector) {
    GROUPS[group].clone().for_each(|member| receipts.add_receipt(member, Incarnation(1), starts));
}

impl State {
    fn get_published(&self) -> Option<(ManifestHash, &Holders)> {
        let ObjectData::Sharded { manifest, holders, .. } = &self.record.get_object()?.data else {
            return None;
        };
        Some((*manifest, holders))
    }

    fn is_recorded(&self, group: usize) -> bool {
        self.get_published().is_some_and(|(_, holders)| holders.0[GROUPS[group].start].is_some())
    }

    fn add_holders(
        &mut self,
        protocol: Protocol,
        receipts: ManifestReceipts,
        starts: &StartVector,
    ) {
        let receipts = match self.get_published() {
            Some((hash, _)) if protocol == Protocol::HoldersIgnoreManifest => {
                let mut relabelled = ManifestReceipts::new(SetId(0), hash);
                for member in receipts.get_members().iter() {
                    relabelled.add_receipt(member, Incarnation(1), receipts.get_fence());
                }
                relabelled
            }
            _ => receipts,
        };
        _ = receipts.add_holders(&mut self.record, UPLOAD, starts);
    }

    fn accept_round(&mut self, protocol: Protocol, attempt: u8) -> Option<()> {
        let complete = &mut self.completes[usize::from(attempt)];
        let (receipts, mut starts) = complete.round.take()?;
        if protocol != Protocol::AcceptHasNoFence && !starts.includes(&self.starts) {
            return Some(());
        }
        if protocol == Protocol::HoldersIgnoreStarts {
            starts = StartVector::default();
        }
        if complete.has_published {
            self.add_holders(protocol, receipts, &starts);
        } else {
            let data = receipts.build_object_data(&starts).ok()?;
            let object = ObjectInfo { data, ..create_object(UPLOAD, ManifestHash([attempt; 32])) };
            self.record.publish_object(1, DIGEST, object, &WriteConditions::default()).ok()?;
            complete.has_published = true;
        }
        Some(())
    }

    /// Returns `None` if `action` is not possible in this state.
    fn apply_action(mut self, protocol: Protocol, action: Action) -> Option<Self> {
        match action {
            Action::StoreManifest(attempt, group) => {
                self.files[group].contains(&File::Shard(attempt)).then_some(())?;
                self.files[group].insert(File::Manifest(attempt));
                let receipts = &mut self.completes[usize::from(attempt)].receipts;
                add_receipts(receipts, group, &self.starts);
            }
            Action::Prepare(attempt) => {
                let complete = &mut self.completes[usize::from(attempt)];
                complete.round = Some((complete.receipts.clone(), self.starts.clone()));
            }
            Action::Accept(attempt) => self.accept_round(protocol, attempt)?,
            Action::Repair(attempt) => {
                self.completes[usize::from(attempt)].round.as_ref()?;
                self.files[2].extend(list_files(ManifestHash([attempt; 32])));
                let (mut receipts, starts) = (create_receipts(attempt), self.starts.clone());
                add_receipts(&mut receipts, 2, &starts);
                self.add_holders(protocol, receipts, &starts);
            }
            Action::RollBack(group) => {
                (self.starts == StartVector::default()).then_some(())?;
                self.files[group].clear();
                GROUPS[group].clone().for_each(|member| self.starts.record_start(member, 0));
                self.lost_holders.extend(self.is_recorded(group).then_some(group));
            }
        }
        Some(self)
    }

    fn is_safe(&self) -> bool {
        let Some((hash, _)) = self.get_published() else { return true };
        (0..GROUPS.len())
            .filter(|group| self.is_recorded(*group) && !self.lost_holders.contains(group))
            .all(|group| list_files(hash).iter().all(|file| self.files[group].contains(file)))
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut record = KeyRecord::default();
        create_upload(&mut record);
        record.begin_completion(UPLOAD, DIGEST, &WriteConditions::default()).unwrap();
        let create_complete = |attempt| Complete {
            receipts: create_receipts(attempt),
            round: None,
            has_published: false,
        };
        vec![State {
            record,
            files: [0..2, 0..2, 0..1].map(|attempts| attempts.map(File::Shard).collect()),
            starts: StartVector::default(),
            completes: [0, 1].map(create_complete),
            lost_holders: BTreeSet::new(),
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([RollBack(1), RollBack(2)]);
        for attempt in 0..ATTEMPT_COUNT {
            actions.extend((0..GROUPS.len()).map(|group| StoreManifest(attempt, group)));
            actions.extend([Prepare(attempt), Accept(attempt), Repair(attempt)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.clone().apply_action(*self, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::sometimes(
                "repair adds a holder of the second attempt",
                |_, state: &State| {
                    state.is_recorded(2)
                        && state.get_published().is_some_and(|(hash, _)| hash.0[0] == 1)
                },
            ),
            Property::sometimes("a rolled-back group is omitted", |_, state: &State| {
                state.is_recorded(0) && state.files[1].is_empty() && !state.is_recorded(1)
            }),
        ]
    }
}
