//! Leases that postpone the deletion of an object while it is being read.

use barrow_protocol::messages::RenewLease;
use barrow_types::{MemberSet, UploadRef};
use futures::future::RemoteHandle;

use crate::client::SetClient;

/// Renewals per lease duration. A lease survives the loss of one.
const RENEWAL_COUNT: u32 = 3;

impl SetClient {
    /// Renews a lease on the files of `upload` on all members until the handle is dropped.
    pub(crate) fn hold_lease(&self, upload: UploadRef) -> RemoteHandle<()> {
        let set = self.clone();
        let call = RenewLease { upload, duration: self.config.read.lease_duration };
        self.environment.spawn_scoped(async move {
            loop {
                // The replies do not matter: a lost lease can fail a read, but never corrupt it.
                drop(set.call_members(MemberSet::ALL, &call));
                tokio::time::sleep(call.duration / RENEWAL_COUNT).await;
            }
        })
    }
}
