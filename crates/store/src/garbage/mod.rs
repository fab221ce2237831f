//! Deletes the files of ended uploads, and aborts uploads that nobody will finish.
//!
//! The only permission to delete is [`KeyRecord::get_retention`] on a value that 9 members have
//! accepted. The gateway that commits a change announces its result (`release`), and each disk
//! also applies the rule to all its files periodically (`sweep`), because messages get lost and
//! stragglers write late. The same pass aborts abandoned uploads (`expiry`).
//!
//! [`KeyRecord::get_retention`]: crate::namespace::KeyRecord::get_retention

mod expiry;
mod idleness;
mod release;
mod sweep;

use std::collections::BTreeSet;

use barrow_disk::DiskError;
use barrow_types::{DiskId, UploadRef};
use parking_lot::Mutex;

pub(crate) use release::{list_file_owners, list_releases};

use crate::routing::Router;
use crate::{Store, StoreError};

/// Why a sweep left something for the next one.
#[derive(Debug, thiserror::Error)]
enum SweepError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

#[derive(Default)]
pub(crate) struct State {
    /// Deletions that are waiting for a grace period or for leases.
    pending_deletions: Mutex<BTreeSet<(DiskId, UploadRef)>>,
    idle_times: idleness::IdleTimes,
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_disk_call::<release::ReleaseFiles>();
    router.add_disk_call::<expiry::IsUploadIdle>();
}

pub(crate) fn start_tasks(store: &Store) {
    for disk in store.map.list_disks(store.node) {
        store.environment.spawn_task(store.clone().run_sweeps(disk.index));
    }
}
