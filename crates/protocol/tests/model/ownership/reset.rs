//! The loss of a set, and the steps of `import.rs` in `barrow-gateway`. Two resets fill the
//! successor, and the slower one continues after its activation. The survivors have any earlier
//! record, although a reset trusts them only if they have the last one.

use barrow_protocol::records::{
    Forward, Generation, Handover, ImportTarget, KeyRecord, NoncurrentView, Ownership,
    RetiredVersion, Transfer,
};
use barrow_types::{NodeId, ObjectKey, SetGeneration, SetId, Timestamp};

use super::requests::create_forward;
use super::{A, B, Defect, HOME, Scenario, Set, State};

pub const SUCCESSOR: SetGeneration = SetGeneration(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    BeforeLoss,
    Pending,
    Active,
}

/// Each variant is the next step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Reset {
    CancelTransfer(Set),
    RestoreForward(Forward),
    ReadHome,
    PrepareTransfer(Option<Forward>),
    Transfer(Transfer, Forward),
    Adopt(Handover),
    ImportVersion,
    #[default]
    Ended,
}

impl Scenario {
    pub(super) fn is_reset(&self, set: Set) -> bool {
        self.copied_set == Some(set) || (set == HOME && self.loses_home_too)
    }

    pub(super) fn is_lost(&self, state: &State, set: Set) -> bool {
        self.is_reset(set) && state.phase == Phase::Pending
    }

    pub(super) fn lose_set(&self, state: &mut State) -> Option<()> {
        let lost =
            self.copied_set.filter(|_| self.reset_count > 0 && state.phase == Phase::BeforeLoss)?;
        let final_record = std::mem::take(&mut state.records[lost]);
        let is_final = *state.old_copy.as_ref()? == final_record;
        (is_final || !self.first_reset_omits_key).then_some(())?;
        if self.loses_home_too {
            state.records[HOME] = KeyRecord::default();
        }
        let get_first_step = |index| match lost {
            HOME => Reset::CancelTransfer(A),
            _ if self.loses_home_too => Reset::CancelTransfer(B),
            _ => self.get_step_after_forwards(state, index),
        };
        (state.resets, state.phase) =
            ((0..self.reset_count).map(get_first_step).collect(), Phase::Pending);
        Some(())
    }

    fn imports_key(&self, state: &State, index: usize) -> bool {
        let is_omitted = self.first_reset_omits_key && index == 0;
        !is_omitted && state.old_copy.as_ref().is_some_and(|record| !record.is_empty())
    }

    fn get_step_after_forwards(&self, state: &State, index: usize) -> Reset {
        let must_reclaim = self.copied_set == Some(A) && self.imports_key(state, index);
        if must_reclaim { Reset::ReadHome } else { Reset::ImportVersion }
    }

    pub(super) fn run_reset_step(&self, state: &mut State, index: usize) -> Option<()> {
        let step_after_forwards = self.get_step_after_forwards(state, index);
        let step_after =
            |set| if set == A { Reset::CancelTransfer(B) } else { step_after_forwards };
        let [home, successor, _] = &mut state.records;
        state.resets[index] = match state.resets.get(index)?.clone() {
            Reset::CancelTransfer(set) => {
                let mut record = state.records[set].clone();
                let generation = record.get_claimed_home().and(record.cancel_prepared_transfer());
                if !self.has_defect(Defect::PreparedTransfersNotCancelled) {
                    state.records[set] = record;
                }
                match generation.filter(|_| !self.has_defect(Defect::ForwardsNotRestored)) {
                    Some(generation) => Reset::RestoreForward(create_forward(set, generation)),
                    None => step_after(set),
                }
            }
            Reset::RestoreForward(forward) => {
                if self.has_defect(Defect::ForwardReplacesAnyRecord) {
                    *home = KeyRecord::default();
                }
                home.restore_forward(forward);
                step_after(forward.set.0 as Set)
            }
            Reset::ReadHome if self.has_defect(Defect::ClaimsNotVerified) => {
                *successor = state.old_copy.clone()?;
                Reset::ImportVersion
            }
            Reset::ReadHome => match home.get_ownership() {
                Ownership::Forwarded(forward) if forward.set.0 as Set == A => {
                    Reset::PrepareTransfer(Some(forward))
                }
                // The transfer checks that the home is empty and unchanged.
                Ownership::Initial if self.loses_home_too => Reset::PrepareTransfer(None),
                _ => Reset::ImportVersion,
            },
            Reset::PrepareTransfer(previous) => {
                let generation = match self.has_defect(Defect::ForwardNotRenewed) {
                    true => previous?.generation,
                    false => Generation(u64::MAX - index as u64),
                };
                let (key, home_id) = (ObjectKey::default(), SetId(HOME as u32));
                match successor.prepare_lost_key_transfer(&key, home_id, previous, generation) {
                    Some((transfer, it)) => Reset::Transfer(transfer, create_forward(A, it)),
                    None => Reset::ImportVersion,
                }
            }
            // A reset that loses a race starts again, as the other one does.
            Reset::Transfer(transfer, forward) => {
                if self.has_defect(Defect::TransferIgnoresChanges) {
                    home.transfer_key(&transfer, Some(forward));
                } else {
                    home.transfer_lost_key(&transfer, forward, SUCCESSOR);
                }
                home.get_handover()
                    .filter(|it| it.forward == forward)
                    .map_or(Reset::Ended, Reset::Adopt)
            }
            Reset::Adopt(handover) => {
                successor.commit_transfer(&handover);
                if successor.is_owner(false) { Reset::ImportVersion } else { Reset::Ended }
            }
            Reset::ImportVersion => {
                if self.imports_key(state, index) {
                    self.import_version(state, self.copied_set?);
                }
                state.phase = Phase::Active;
                Reset::Ended
            }
            Reset::Ended => return None,
        };
        Some(())
    }

    /// Imports the old disks' object on `set`, if that is the owner.
    fn import_version(&self, state: &mut State, set: Set) -> Option<()> {
        let (old_record, view) = (state.old_copy.as_ref()?, &NoncurrentView::default());
        let version =
            old_record.find_version(None, view).unwrap().filter(|_| state.is_owner(set))?;
        let retired = RetiredVersion::new(version, old_record);
        let previous_id = state.get_object_id(set);
        let target =
            ImportTarget { set: SetId(set as u32), generation: SUCCESSOR, now: Timestamp(0) };
        let record = &mut state.records[set];
        let upload = record.begin_import(&retired.key, target, u64::MAX, NodeId(0)).unwrap();
        record.import_version(&retired, target, upload, view).unwrap();
        if state.get_object_id(set) != previous_id {
            state.is_restored = true;
            state.has_wrong_answer |= state.is_changed_since_loss;
        }
        Some(())
    }
}
