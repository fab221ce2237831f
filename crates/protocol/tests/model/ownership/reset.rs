//! The loss of a set, and the steps of `barrow admin reset-set`. The set's survivors have any
//! earlier record of the key.

use barrow_protocol::records::Generation;

use super::requests::create_forward;
use super::{A, B, Defect, HOME, Scenario, Set, State};

const RENEWED_GENERATION: Generation = Generation(u64::MAX);

/// Each variant is the next step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Reset {
    #[default]
    LoseSet,
    ScanClaims(Set),
    VerifyClaim,
    FormatDisks,
    Ended,
}

impl Scenario {
    pub(super) fn is_lost(&self, state: &State, set: Set) -> bool {
        self.copied_set == Some(set) && !matches!(state.reset, Reset::LoseSet | Reset::Ended)
    }

    pub(super) fn run_reset_step(&self, state: &mut State) -> Option<()> {
        let lost = self.copied_set.filter(|_| self.loses_set)?;
        state.reset = match state.reset {
            Reset::LoseSet => {
                state.records[lost] = state.old_copy.replace(Default::default())?;
                if lost == HOME { Reset::ScanClaims(A) } else { Reset::VerifyClaim }
            }
            Reset::ScanClaims(set) => {
                let mut record = state.records[set].clone();
                if record.get_claimed_home().is_some()
                    && let Some(generation) = record.cancel_invitation()
                    && !self.has_defect(Defect::ForwardsNotRestored)
                {
                    state.records[HOME].restore_forward(create_forward(set, generation));
                }
                if !self.has_defect(Defect::InvitationsNotCancelled) {
                    state.records[set] = record;
                }
                if set == A { Reset::ScanClaims(B) } else { Reset::FormatDisks }
            }
            Reset::VerifyClaim => {
                let [home, record, _] = &mut state.records;
                if record.get_claimed_home().is_some()
                    && !self.has_defect(Defect::ClaimsNotVerified)
                {
                    let generation = match home.get_handover() {
                        Some(handover) if self.has_defect(Defect::ForwardNotRenewed) => {
                            handover.forward.generation
                        }
                        _ => RENEWED_GENERATION,
                    };
                    let is_owner = home.renew_forward(create_forward(lost, generation));
                    record.restore_claim(is_owner.then_some(generation));
                }
                Reset::FormatDisks
            }
            Reset::FormatDisks => Reset::Ended,
            Reset::Ended => return None,
        };
        Some(())
    }
}
