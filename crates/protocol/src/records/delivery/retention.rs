//! Which changes of a version's retention its site has applied.
//!
//! Replication only extends a retention, so the sites need no order of the changes. Each must apply a change
//! only once, because its own client may have removed that retention since.

use barrow_types::{Retention, RetentionMode, Timestamp};
use serde::{Deserialize, Serialize};

use super::stamps::{SiteId, is_plausible};

const MAX_CHANGE_COUNT: usize = 32;

/// The version on which a client has set a retention. A site can have several versions of one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RetentionAuthor {
    pub site: SiteId,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RetentionChange {
    pub author: RetentionAuthor,
    pub stamp: u64,
    /// What the client has asked for. A copy can have more, such as the mode of its bucket's default.
    pub retention: Retention,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct RetentionStamps {
    /// For each author the latest change, after the longest earlier one that is still in effect.
    pub changes: Vec<RetentionChange>,
    /// The latest date of a retention that a client of this site has shortened or removed.
    pub removed_until: Timestamp,
}

impl RetentionStamps {
    /// Returns 0 if the version has no change of `author`.
    pub fn get_stamp(&self, author: RetentionAuthor) -> u64 {
        self.changes.iter().rfind(|it| it.author == author).map_or(0, |it| it.stamp)
    }

    pub fn has_applied(&self, change: &RetentionChange) -> bool {
        self.get_stamp(change.author) >= change.stamp
    }

    /// Records that a client has replaced `previous` by `retention`.
    pub(crate) fn record_client_change(
        &mut self,
        author: RetentionAuthor,
        (previous, retention): (Option<Retention>, Option<Retention>),
        now: Timestamp,
    ) {
        if let Some(previous) =
            previous.filter(|it| retention.is_none_or(|new| new.until < it.until))
        {
            self.removed_until = self.removed_until.max(previous.until);
        }
        if let Some(retention) = retention {
            let stamp = author.site.issue_stamp(self.get_stamp(author), now);
            self.changes.retain(|it| it.author != author);
            self.changes.push(RetentionChange { author, stamp, retention });
        }
    }

    /// Records a change of another site, after which the version has the retention `actual`.
    pub(crate) fn merge_change(&mut self, change: RetentionChange, actual: Option<Retention>) {
        if self.has_applied(&change) {
            return;
        }
        // A shorter retention has no effect here, so the next site may still need the longer one.
        let previous = self.changes.extract_if(.., |it| it.author == change.author);
        let longer = previous.filter(|it| {
            covers_retention(actual, it.retention)
                && !covers_retention(Some(change.retention), it.retention)
        });
        let longest = longer.max_by_key(|it| it.retention.until);
        self.changes.extend(longest.into_iter().chain([change]));
    }

    pub fn is_plausible(&self) -> bool {
        self.changes.len() <= MAX_CHANGE_COUNT
            && self.changes.iter().all(|change| is_plausible(change.stamp))
    }
}

/// Returns whether `actual` protects a version at least as long and as strictly as `required`.
pub fn covers_retention(actual: Option<Retention>, required: Retention) -> bool {
    actual.is_some_and(|actual| {
        !ends_earlier(actual.until, required.until)
            && (actual.mode == required.mode || actual.mode == RetentionMode::Compliance)
    })
}

/// Some servers store whole seconds. A stored date can be rounded up into the year 10000, which no
/// request can express.
pub fn ends_earlier(until: Timestamp, other: Timestamp) -> bool {
    const LAST_SECOND_OF_9999: u64 = 253_402_300_799;
    until.0 / 1000 < LAST_SECOND_OF_9999.min(other.0 / 1000)
}
