//! Deletes files as soon as a change of their key's register has made them garbage.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Deletion, DiskResult};
use barrow_protocol::messages::{CheckLease, ReleaseFiles};
use barrow_protocol::records::FileRetention;
use barrow_set_client::CallError;
use barrow_types::{READ_QUORUM, SET_SIZE, UploadRef};
use tokio::time::sleep;

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// Deletions that may wait for their grace period on one disk. The sweep finds any others.
const MAX_PENDING_DELETIONS: usize = 65_536;
const LEASE_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl DiskHandler<ReleaseFiles> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReleaseFiles) -> DiskResult<()> {
        if !call.has_multipart_upload {
            self.active_uploads.lock().record_upload_end(call.register);
        }
        for (id, retention) in call.releases {
            self.apply_retention(UploadRef { register: call.register, id }, retention).await?;
        }
        Ok(())
    }
}

impl DiskHandler<CheckLease> for Replica {
    async fn handle_call(self: &Arc<Self>, call: CheckLease) -> DiskResult<bool> {
        // An opening has lost all leases, and readers have one grace period to renew them.
        let may_lack_leases = self.opened_at.elapsed() < self.config.garbage.grace_period;
        Ok(may_lack_leases || self.disk.has_lease(call.0))
    }
}

impl Replica {
    /// `retention` must come from a value that 9 members have accepted.
    pub async fn apply_retention(
        self: &Arc<Self>,
        upload: UploadRef,
        retention: FileRetention,
    ) -> DiskResult<()> {
        match retention {
            FileRetention::All => {}
            FileRetention::Manifest(hash) => self.disk.trim_upload(upload, hash).await?,
            FileRetention::Nothing => self.schedule_deletion(upload),
        }
        Ok(())
    }

    pub fn is_deletion_pending(&self, upload: UploadRef) -> bool {
        self.pending_deletions.lock().contains(&upload)
    }

    fn schedule_deletion(self: &Arc<Self>, upload: UploadRef) {
        let mut pending = self.pending_deletions.lock();
        if pending.len() >= MAX_PENDING_DELETIONS || !pending.insert(upload) {
            return;
        }
        let replica = self.clone();
        self.environment.spawn_task(async move {
            match replica.delete_after_leases(upload).await {
                Ok(()) => metrics::counter!("barrow_garbage_deleted_uploads_total").increment(1),
                Err(error) => tracing::debug!(?upload, %error, "deletion is left to the sweep"),
            }
            replica.pending_deletions.lock().remove(&upload);
        });
    }

    async fn delete_after_leases(&self, upload: UploadRef) -> Result<(), CallError> {
        let grace_period = self.config.garbage.grace_period;
        loop {
            sleep(self.disk.request_deletion(upload, grace_period)).await;
            if self.has_peer_lease(upload).await? {
                sleep(LEASE_POLL_INTERVAL).await;
            } else if self.disk.delete_upload(upload, grace_period).await? == Deletion::Done {
                return Ok(());
            }
        }
    }

    /// Returns whether a reader that does not reach this disk has a lease on `upload`.
    async fn has_peer_lease(&self, upload: UploadRef) -> Result<bool, CallError> {
        let failed = self.set.get_health().failed;
        let mut peers = Vec::from_iter((1..SET_SIZE).map(|it| (self.member + it) % SET_SIZE));
        peers.sort_by_key(|&peer| failed.contains(peer));
        let (mut unconfirmed_count, mut last_error) = (peers.len(), CallError::Timeout);
        for peer in peers {
            match self.set.call_member(peer, &CheckLease(upload)).await {
                Ok(reply) if reply.value => return Ok(true),
                Ok(_) => unconfirmed_count -= 1,
                Err(error) => last_error = error,
            }
            if unconfirmed_count < READ_QUORUM {
                return Ok(false);
            }
        }
        Err(last_error)
    }
}
