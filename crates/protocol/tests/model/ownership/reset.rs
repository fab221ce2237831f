//! The loss of a set, and the steps of `restoration.rs` in `barrow-gateway`. Two resets fill the
//! successor, and the slower one continues after its activation. Survivors have any earlier record.

use barrow_protocol::records::{
    ArchiveView, Forward, Generation, Handover, KeyRecord, Ownership, RetiredVersion, Transfer,
    VersionPresence,
};
use barrow_types::{ObjectKey, SetGeneration, SetId, Timestamp};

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
    CancelInvitation(Set),
    RestoreForward(Forward),
    ReadHome,
    Invite(Forward),
    Transfer(Transfer, Forward),
    Adopt(Handover),
    RestoreVersion,
    #[default]
    Ended,
}

impl Scenario {
    pub(super) fn is_lost(&self, state: &State, set: Set) -> bool {
        self.copied_set == Some(set) && state.phase == Phase::Pending
    }

    pub(super) fn lose_set(&self, state: &mut State) -> Option<()> {
        let lost =
            self.copied_set.filter(|_| self.reset_count > 0 && state.phase == Phase::BeforeLoss)?;
        let final_record = std::mem::take(&mut state.records[lost]);
        // The 8 disks of a salvage have the final record.
        let is_final = *state.old_copy.as_ref()? == final_record;
        (is_final || !self.salvages).then_some(())?;
        let first_step = match lost {
            HOME => Reset::CancelInvitation(A),
            _ if self.salvages || state.old_copy.as_ref()?.is_empty() => Reset::RestoreVersion,
            _ => Reset::ReadHome,
        };
        (state.phase, state.resets) = (Phase::Pending, vec![first_step; self.reset_count]);
        Some(())
    }

    pub(super) fn run_reset_step(&self, state: &mut State, index: usize) -> Option<()> {
        let step_after =
            |set| if set == A { Reset::CancelInvitation(B) } else { Reset::RestoreVersion };
        let [home, successor, _] = &mut state.records;
        state.resets[index] = match state.resets.get(index)?.clone() {
            Reset::CancelInvitation(set) => {
                let mut record = state.records[set].clone();
                let generation = record.get_claimed_home().and(record.cancel_invitation());
                if !self.has_defect(Defect::InvitationsNotCancelled) {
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
                Reset::RestoreVersion
            }
            Reset::ReadHome => match home.get_ownership() {
                Ownership::Forwarded(forward) if forward.set.0 as Set == A => {
                    Reset::Invite(forward)
                }
                _ => Reset::RestoreVersion,
            },
            Reset::Invite(previous) => {
                let generation = match self.has_defect(Defect::ForwardNotRenewed) {
                    true => previous.generation,
                    false => Generation(u64::MAX - index as u64),
                };
                let (key, home_id) = (ObjectKey::default(), SetId(HOME as u32));
                match successor.invite_lost_key(&key, home_id, Some(previous), generation) {
                    Some((transfer, it)) => Reset::Transfer(transfer, create_forward(A, it)),
                    None => Reset::RestoreVersion,
                }
            }
            // A reset that loses a race starts again, as the other one does.
            Reset::Transfer(transfer, forward) => {
                home.transfer_key(&transfer, Some(forward));
                home.get_handover()
                    .filter(|it| it.forward == forward)
                    .map_or(Reset::Ended, Reset::Adopt)
            }
            Reset::Adopt(handover) => {
                successor.adopt_key(&handover);
                if successor.is_owner(false) { Reset::RestoreVersion } else { Reset::Ended }
            }
            Reset::RestoreVersion => {
                if !self.salvages {
                    self.restore_version(state, self.copied_set?);
                }
                state.phase = Phase::Active;
                Reset::Ended
            }
            Reset::Ended => return None,
        };
        Some(())
    }

    /// Restores the old disks' object on `set`, if that is the owner.
    pub(super) fn restore_version(&self, state: &mut State, set: Set) -> Option<()> {
        let (old_record, view) = (state.old_copy.as_ref()?, &ArchiveView::default());
        let version =
            old_record.find_version(None, view).unwrap().filter(|_| state.is_owner(set))?;
        let (retired, record) =
            (RetiredVersion::new(version, old_record, &[]), &mut state.records[set]);
        if self.copied_set == Some(set) || self.has_defect(Defect::ChangesNotLogged) {
            record.observe_generation(SUCCESSOR);
        }
        let presence =
            record.restore_version(&retired, SetId(set as u32), Timestamp(0).into(), view);
        if presence == Ok(VersionPresence::Missing) {
            state.is_restored = true;
            state.has_wrong_answer |= state.is_changed_since_loss;
        }
        Some(())
    }
}
