//! Retires a lost set, and spreads that to all nodes.

use std::time::Duration;

use barrow_disk_types::DiskResult;
use barrow_types::{DiskId, READ_QUORUM, Retirements, SetGeneration, SetId};
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;

/// Gives both nodes the retirements of either. A node that has missed one cannot read it from a
/// successor, which refuses its addresses.
#[derive(Serialize, Deserialize)]
pub struct ExchangeRetirements(pub Retirements);

impl NodeCall for ExchangeRetirements {
    const METHOD: &str = "retirement.exchange";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Retirements;
}

/// Identifies one run of a reset. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResetAttempt(pub u64);

#[derive(Serialize, Deserialize)]
pub struct LockDiskForReset {
    pub disk: DiskId,
    pub attempt: ResetAttempt,
    pub retirements: Retirements,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResetDiskState {
    /// The attempt that had the lock before this call.
    pub previous_attempt: Option<ResetAttempt>,
    /// The generation whose state the disk has. `None` if it is blank or retired.
    pub member_generation: Option<SetGeneration>,
    pub is_retired: bool,
    pub retirements: Retirements,
}

impl NodeCall for LockDiskForReset {
    const METHOD: &str = "retirement.lock_disk";
    type Reply = DiskResult<ResetDiskState>;
}

/// What a reset does with a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ResetPlan {
    LockLost,
    NotLost {
        formatted_count: usize,
    },
    /// An earlier reset has formatted this successor, but not activated it.
    Resume(SetGeneration),
    /// The successor's generation must exceed those of all sets, because keys move between them.
    Retire {
        highest_generation: SetGeneration,
    },
}

impl ResetPlan {
    /// `states` are the replies of all disks of `set` to the second lock of `attempt`.
    pub fn from_states(set: SetId, attempt: ResetAttempt, states: &[ResetDiskState]) -> Self {
        if states.iter().any(|state| state.previous_attempt != Some(attempt)) {
            return Self::LockLost;
        }
        let mut retirements = Retirements::default();
        states.iter().for_each(|state| _ = retirements.merge_retirements(&state.retirements));
        let generation = retirements.get_generation(set);
        let retire = Self::Retire { highest_generation: retirements.get_highest_generation() };
        match states.iter().filter(|state| state.member_generation == Some(generation)).count() {
            ..READ_QUORUM => retire,
            formatted_count if !retirements.is_pending(set) => Self::NotLost { formatted_count },
            // It may have outdated keys, and no reset can activate it any more.
            _ if generation.is_from_earlier_release() => retire,
            _ => Self::Resume(generation),
        }
    }
}

/// Moves a disk's files of earlier generations aside, if `attempt` has its lock.
#[derive(Serialize, Deserialize)]
pub struct RetireDisk {
    pub disk: DiskId,
    pub attempt: ResetAttempt,
    pub generation: SetGeneration,
    /// Whether `attempt` has created `generation`, and so formats the disk. Otherwise the disk
    /// catches up, like any blank one.
    pub is_new_generation: bool,
}

impl NodeCall for RetireDisk {
    const METHOD: &str = "retirement.retire_disk";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<()>;
}

/// Deletes what `disk` keeps from before the resets of `set`, of which it need not be a member.
#[derive(Serialize, Deserialize)]
pub struct EraseRetiredData {
    pub disk: DiskId,
    pub set: SetId,
}

impl NodeCall for EraseRetiredData {
    const METHOD: &str = "retirement.erase_set";
    /// A full hard disk has millions of files.
    const TIMEOUT: Duration = Duration::from_hours(12);
    type Reply = DiskResult<()>;
}
