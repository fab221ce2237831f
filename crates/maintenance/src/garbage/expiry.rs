//! Aborts uploads that nobody will finish.

use std::collections::BTreeSet;
use std::sync::Arc;

use barrow_disk::{DiskResult, DiskState};
use barrow_gateway::AuditedDeletion;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CheckWrites, IsPutRunning, IsUploadIdle, Ping};
use barrow_protocol::records::{BucketGeneration, Upload, UploadKind};
use barrow_replica::{DiskHandler, list_open_uploads};
use barrow_set_client::Worker;
use barrow_types::{
    MemberSet, NodeId, ObjectKey, READ_QUORUM, UploadRef, WRITE_QUORUM, mark_rare_branch,
};
use futures::StreamExt;

use super::SweepError;
use crate::maintained::MaintainedReplica;

impl DiskHandler<IsUploadIdle> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: IsUploadIdle) -> DiskResult<bool> {
        self.is_upload_idle(call).await
    }
}

impl MaintainedReplica {
    /// An upload that fails does not stop the others.
    pub(crate) async fn expire_uploads(&self, worker: &Worker) -> Result<(), SweepError> {
        let uploads = worker.track_step(list_open_uploads(self.disk.get_registers())).await?;
        let uploads = BTreeSet::from_iter(uploads);
        self.activity.attempted_uploads.lock().retain(|upload| uploads.contains(upload));
        self.idle_times.record_quorum_check(!uploads.is_empty() && self.has_write_quorum().await);
        let mut result = Ok(());
        for &upload in &uploads {
            result = result.and(worker.track_step(self.expire_upload(upload)).await);
        }
        worker.track_step(self.idle_times.store_idle_times(&self.disk, &uploads)).await?;
        result
    }

    /// Full disks count, because expiry is what frees their space.
    async fn has_write_quorum(&self) -> bool {
        let replies: Vec<_> = self.set.call_members(MemberSet::ALL, &Ping).collect().await;
        let serving = replies.into_iter().filter_map(|(member, reply)| {
            let report = reply.ok()?.report;
            (report.state == DiskState::Serving && !report.load.is_stalled()).then_some(member)
        });
        let checks: Vec<_> = self.set.call_members(serving.collect(), &CheckWrites).collect().await;
        checks.iter().filter(|(_, reply)| reply.is_ok()).count() >= WRITE_QUORUM
    }

    async fn expire_upload(&self, upload: UploadRef) -> Result<(), SweepError> {
        let record = self.read_local_record(upload.register).await?;
        let (key, UploadRef { register, id }) = (record.get_key(), upload);
        let Some(upload) = record.find_upload(id) else { return Ok(()) };
        let Some(reason) = self.find_expiry_reason(key, upload).await? else { return Ok(()) };
        let abort = self.set.change_key_record(register, |record| record.abort_upload(id).is_ok());
        let audit =
            AuditedDeletion { reason: Some(reason), ..AuditedDeletion::for_upload(key, id) };
        let is_aborted = match upload.kind {
            UploadKind::Multipart(_) => audit.run_abort(abort).await?,
            // No client has ever seen this upload.
            UploadKind::Put { .. } => abort.await?,
        };
        if is_aborted {
            mark_rare_branch!("garbage collection aborts an upload");
            metrics::counter!("barrow_expired_uploads_total", "reason" => reason).increment(1);
            tracing::info!(key = ?key.to_string(), upload_id = %id, reason, "aborted an upload");
        }
        Ok(())
    }

    async fn find_expiry_reason(
        &self,
        key: &ObjectKey,
        upload: &Upload,
    ) -> Result<Option<&'static str>, SweepError> {
        let config = &self.config.garbage;
        let idle_since_last_sweep = IsUploadIdle {
            upload: UploadRef::new(key, upload.id),
            duration: config.sweep_interval.min(config.upload_expiry),
        };
        // An active upload causes no message.
        if !self.is_upload_idle(idle_since_last_sweep).await? {
            return Ok(None);
        }
        let settings = match &upload.kind {
            UploadKind::Multipart(settings) => settings,
            UploadKind::Put { gateway } => {
                let is_abandoned = self.is_put_abandoned(*gateway, idle_since_last_sweep).await;
                return Ok(is_abandoned.then_some("abandoned_put"));
            }
        };
        let expired = IsUploadIdle { duration: config.upload_expiry, ..idle_since_last_sweep };
        if self.is_upload_idle(expired).await? && self.is_idle_on_quorum(expired).await {
            return Ok(Some("idle"));
        }
        let is_deleted = self.is_bucket_deleted(&key.bucket, settings.bucket_generation).await?;
        Ok(is_deleted.then_some("deleted_bucket"))
    }

    /// If the gateway is only cut off, aborting makes its PutObject fail with a retryable error.
    async fn is_put_abandoned(&self, gateway: NodeId, idleness: IsUploadIdle) -> bool {
        match self.gateway.cluster.call_node(gateway, &IsPutRunning(idleness.upload.id)).await {
            Ok(is_running) => !is_running,
            Err(_) => self.is_idle_on_quorum(idleness).await,
        }
    }

    /// One disk is not enough: it may have missed the recent parts.
    async fn is_idle_on_quorum(&self, call: IsUploadIdle) -> bool {
        let replies: Vec<_> = self.set.call_members(MemberSet::ALL, &call).collect().await;
        let replies = replies.into_iter().filter_map(|(_, reply)| reply.ok());
        replies.filter(|reply| reply.value).count() >= READ_QUORUM
    }

    async fn is_upload_idle(&self, call: IsUploadIdle) -> DiskResult<bool> {
        let idle_time = self.idle_times.measure_idle_time(&self.replica, call.upload).await?;
        Ok(idle_time.is_some_and(|time| time >= call.duration))
    }

    async fn is_bucket_deleted(
        &self,
        name: &str,
        generation: BucketGeneration,
    ) -> Result<bool, StoreError> {
        match self.gateway.get_durable_bucket(name).await {
            Err(StoreError::NoSuchBucket) => Ok(true),
            bucket => Ok(bucket?.generation != generation),
        }
    }
}
