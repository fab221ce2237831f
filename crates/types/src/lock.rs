//! Object lock: what keeps a version from being deleted.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RetentionMode {
    /// A request that bypasses governance may delete the version or weaken the retention.
    Governance,
    /// No request may.
    Compliance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retention {
    pub mode: RetentionMode,
    pub until: Timestamp,
}

/// The default value protects nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectLock {
    pub retention: Option<Retention>,
    /// `None` if it has never been set.
    pub legal_hold: Option<bool>,
}

impl ObjectLock {
    pub fn permits_deletion(&self, now: Timestamp, bypasses_governance: bool) -> bool {
        self.legal_hold != Some(true) && self.permits_retention(None, now, bypasses_governance)
    }

    /// Returns whether `new` may replace the retention. A binding one can only be extended.
    pub fn permits_retention(
        &self,
        new: Option<Retention>,
        now: Timestamp,
        bypasses_governance: bool,
    ) -> bool {
        self.retention.is_none_or(|old| {
            old.until <= now
                || (old.mode == RetentionMode::Governance && bypasses_governance)
                || new.is_some_and(|new| new.mode == old.mode && new.until >= old.until)
        })
    }
}
