//! Leases that postpone the deletion of an object while it is being read.

use std::time::Duration;

use barrow_protocol::messages::RenewLease;
use barrow_types::{MemberSet, UploadRef};
use futures::future::RemoteHandle;

use crate::client::SetClient;

/// Renewals per lease duration, and per grace period of deletion, which alone protects the files on
/// a disk that has restarted. A lease survives the loss of one.
const RENEWAL_COUNT: u32 = 3;
/// A deferred lease starts after the grace period of deletion, divided by this.
const GRACE_PERIOD_DIVISOR: u32 = 16;

impl SetClient {
    /// Renews a lease on the files of `upload` on all members until the handle is dropped.
    pub(crate) fn hold_lease(&self, upload: UploadRef) -> RemoteHandle<()> {
        self.spawn_renewals(upload, Duration::ZERO)
    }

    /// Like [`Self::hold_lease`], but a request that ends early in the grace period sends nothing.
    pub fn hold_deferred_lease(&self, upload: UploadRef) -> RemoteHandle<()> {
        self.spawn_renewals(upload, self.config.garbage.grace_period / GRACE_PERIOD_DIVISOR)
    }

    fn spawn_renewals(&self, upload: UploadRef, initial_delay: Duration) -> RemoteHandle<()> {
        let set = self.clone();
        let call = RenewLease { upload, duration: self.config.read.lease_duration };
        let interval = call.duration.min(self.config.garbage.grace_period) / RENEWAL_COUNT;
        self.environment.spawn_scoped(async move {
            if !initial_delay.is_zero() {
                tokio::time::sleep(initial_delay).await;
            }
            loop {
                // The replies do not matter: a lost lease can fail a read, but never corrupt it.
                drop(set.call_members(MemberSet::ALL, &call));
                tokio::time::sleep(interval).await;
            }
        })
    }
}
