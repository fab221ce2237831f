//! Leases that postpone the deletion of an object while it is being read.

use std::time::Duration;

use barrow_disk::DiskError;
use barrow_types::{MemberSet, UploadRef};
use futures::future::RemoteHandle;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;

/// Renewals per lease duration. A lease survives the loss of one.
const RENEWAL_COUNT: u32 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct RenewLease {
    upload: UploadRef,
    duration: Duration,
}

impl DiskCall for RenewLease {
    const METHOD: &str = "read.lease";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();

    async fn execute(self, _: &Store, disk: &LocalDisk) -> Result<(), DiskError> {
        disk.renew_lease(self.upload, self.duration);
        Ok(())
    }
}

impl Store {
    /// Renews a lease on the files of `upload` on all members until the handle is dropped.
    pub(super) fn hold_lease(&self, upload: UploadRef) -> RemoteHandle<()> {
        let store = self.clone();
        let set = self.map.get_set(upload.register);
        let call = RenewLease { upload, duration: self.config.read.lease_duration };
        self.environment.spawn_scoped(async move {
            loop {
                // The replies do not matter: a lost lease can fail a read, but never corrupt it.
                drop(store.call_members(set, MemberSet::ALL, &call));
                tokio::time::sleep(call.duration / RENEWAL_COUNT).await;
            }
        })
    }
}
