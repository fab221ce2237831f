//! Deletes the files of ended uploads, and aborts uploads that nobody will finish.
//!
//! The only permission to delete is [`KeyRecord::find_retention`] on a value that 9 members have
//! accepted. The gateway that commits a change announces its result, and each disk
//! also applies the rule to all its files periodically (`sweep`), because messages get lost and
//! stragglers write late. The same pass aborts abandoned uploads (`expiry`). Other workers
//! finish changes of versions (`flush`) and apply the rules of buckets (`lifecycle`).
//!
//! [`KeyRecord::find_retention`]: barrow_protocol::records::KeyRecord::find_retention

mod expiry;
pub(crate) mod flush;
pub(crate) mod lifecycle;
mod marker_budget;
pub(crate) mod sweep;

use barrow_disk::DiskError;
use barrow_protocol::StoreError;

/// Why a sweep left something for the next one.
#[derive(Debug, thiserror::Error)]
pub enum SweepError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Store(#[from] StoreError),
}
