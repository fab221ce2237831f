//! Deletes files as soon as a change of their key's register has made them garbage.

use std::sync::Arc;

use barrow_disk::{Deletion, DiskResult};
use barrow_protocol::messages::ReleaseFiles;
use barrow_protocol::records::FileRetention;
use barrow_types::UploadRef;

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// Deletions that may wait for their grace period on one disk. The sweep finds any others.
const MAX_PENDING_DELETIONS: usize = 65_536;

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

    async fn delete_after_leases(&self, upload: UploadRef) -> DiskResult<()> {
        let grace_period = self.config.garbage.grace_period;
        while let Deletion::Deferred(delay) = self.disk.delete_upload(upload, grace_period).await? {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }
}
