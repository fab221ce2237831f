//! The order of proposals.

use serde::{Deserialize, Serialize};

/// The last step of a round. Its value is one that a write quorum has accepted in an earlier step.
const COMMIT_MARK_STEP: u64 = u64::MAX;

/// Orders proposals, field by field. The default ballot is below every ballot of a proposer, and
/// belongs to the value of a register that was never written.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub counter: u64,
    /// Random, and drawn anew for each prepare phase, so that proposers need no durable state.
    pub round_id: u64,
    /// Counts the accept phases that follow one prepare phase. No other proposer's ballot lies
    /// between two steps, so a promise for step 0 covers all of them.
    pub step: u64,
}

impl Ballot {
    /// Returns the ballot of a prepare phase.
    pub fn new(counter: u64, round_id: u64) -> Self {
        assert!(counter > 0, "ballot counter 0 is reserved for registers that were never written");
        Self { counter, round_id, step: 0 }
    }

    /// Returns whether the ballot proves that a write quorum has accepted its value.
    pub fn is_commit_mark(self) -> bool {
        self.step == COMMIT_MARK_STEP
    }

    pub(crate) fn to_commit_mark(self) -> Self {
        Self { step: COMMIT_MARK_STEP, ..self }
    }

    pub(crate) fn to_next_step(self) -> Self {
        Self { step: self.step + 1, ..self }
    }
}
