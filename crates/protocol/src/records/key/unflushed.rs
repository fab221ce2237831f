//! The age of noncurrent versions whose flush keeps failing, as it does on a full set.
//!
//! A gateway reads [`Version::replaced`](crate::records::Version::replaced) before its swap, and
//! may pause for days in between. An age therefore counts from a time that was read after the
//! swap. The flush stores one in the version's register. If it fails, the key's record stores one.

use barrow_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::version::VersionUpdate;

/// All updates up to `revision` were committed before `time`, by the clock of the set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct CommitTime {
    revision: u64,
    time: Timestamp,
}

impl KeyRecord {
    /// Returns a time at which `update` was committed already, if one is recorded.
    pub fn find_commit_time(&self, update: &VersionUpdate) -> Option<Timestamp> {
        self.commit_times.iter().find(|it| it.revision >= update.revision).map(|it| it.time)
    }

    /// `time` must have been read after 9 disks had accepted the update with `revision`.
    pub fn record_commit_time(&mut self, revision: u64, time: Timestamp) {
        let mut covered = self.get_updates().iter().filter(|update| update.revision <= revision);
        if covered.any(|update| self.find_commit_time(update).is_none()) {
            self.commit_times.push(CommitTime { revision, time });
        }
    }

    /// Forgets the update with `revision`, which 9 disks must have accepted in its own register.
    pub fn evict_update(&mut self, revision: u64) {
        let Some(history) = &mut self.history else { return };
        history.evict_update(revision);
        let oldest = history.get_updates().first().map_or(u64::MAX, |update| update.revision);
        self.commit_times.retain(|it| it.revision >= oldest);
    }
}
