//! The invariants that the records of keys and of versions share.

use barrow_types::{ObjectData, ObjectInfo, Timestamp};

/// The error states the invariant that a change would violate.
pub type Invariants = Result<(), &'static str>;

pub(super) fn require_invariant(is_satisfied: bool, invariant: &'static str) -> Invariants {
    if is_satisfied { Ok(()) } else { Err(invariant) }
}

/// Checks the change of one published object from `old` to `new`, which is `None` after its
/// removal. `latest_time` is an upper bound of the time at which the change was decided.
///
/// A record does not show whether a request bypassed governance, so that counts as permitted.
pub(super) fn check_object_change(
    old: &ObjectInfo,
    new: Option<&ObjectInfo>,
    latest_time: Timestamp,
) -> Invariants {
    let retention = new.and_then(|object| object.attributes.lock.retention);
    require_invariant(
        old.attributes.lock.permits_retention(retention, latest_time, true),
        "a compliance retention lasts until its date",
    )?;
    let Some(new) = new else { return Ok(()) };
    let has_same_data = match (&old.data, &new.data) {
        (ObjectData::Sharded { manifest: old, .. }, ObjectData::Sharded { manifest, .. }) => {
            manifest == old
        }
        (old, new) => old == new,
    };
    require_invariant(
        has_same_data && (old.size, old.etag, old.modified) == (new.size, new.etag, new.modified),
        "a published object keeps its content and date",
    )
}
