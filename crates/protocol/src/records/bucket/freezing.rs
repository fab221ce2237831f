//! A change of a bucket before write version 3, in records that release 0.2.0 can read.
//!
//! They have no room for a pending value. The request freezes the bucket on every set, and then
//! stores the outcome on the home. Anyone may cancel it before that.

use super::{BucketChange, BucketError, BucketRecord, BucketRevision, PendingChange, v2};
use crate::records::invocations::Invocation;

/// Version 2 has one kind of refusal. These are logged as that, under an id that includes the kind.
const LATER_REFUSALS: [BucketError; 2] = [BucketError::NoSuchBucket, BucketError::NotEmpty];

impl BucketRecord {
    /// Freezes the bucket for `change`. It joins a frozen change of that kind, and replaces another.
    pub fn freeze_bucket(&mut self, change: &BucketChange) {
        let kind = match change.is_deletion() {
            true => v2::BucketChange::Deletion,
            false => v2::BucketChange::Settings,
        };
        let pending = Some(PendingChange { change: BucketChange::Frozen(kind), invocation: None });
        if self.pending != pending {
            (self.revision, self.pending) = (self.revision + 1, pending);
        }
    }

    /// Applies `decision` and logs it for `invocation`, or returns false if the record has advanced
    /// beyond `revision`. Unless it is a refusal, every set must have had that revision, frozen.
    pub fn end_frozen_change(
        &mut self,
        revision: BucketRevision,
        invocation: Option<Invocation>,
        decision: &Result<BucketChange, BucketError>,
    ) -> bool {
        if self.revision != revision {
            return false;
        }
        match (decision, &mut self.bucket) {
            (Ok(BucketChange::Settings(settings)), Some(it)) => it.settings.clone_from(settings),
            (Ok(_), bucket) => *bucket = None,
            (Err(_), _) => {}
        }
        if let Some(invocation) = invocation {
            let invocation = match decision {
                Err(refusal) if LATER_REFUSALS.contains(refusal) => invocation.with_detail(refusal),
                _ => invocation,
            };
            let answer =
                decision.as_ref().map(drop).or(Err(BucketError::ObjectLockNeedsVersioning));
            self.invocations.add_entry(invocation, answer);
        }
        (self.revision, self.pending) = (revision + 1, None);
        true
    }

    pub(super) fn find_version_2_refusal(&self, invocation: Invocation) -> Option<BucketError> {
        let is_logged = |it: &_| self.invocations.find_entry(invocation.with_detail(it)).is_some();
        LATER_REFUSALS.into_iter().find(is_logged)
    }
}
