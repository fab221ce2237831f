//! Aborts uploads that nobody will finish.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk::DiskError;
use barrow_types::{MemberSet, NodeId, ObjectKey, READ_QUORUM, UploadRef};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::SweepError;
use super::sweep::read_local_record;
use crate::listing::list_open_uploads;
use crate::local_disks::LocalDisk;
use crate::namespace::{BucketGeneration, IsPutRunning, Upload, UploadKind};
use crate::routing::DiskCall;
use crate::{Store, StoreError};

/// Asks a disk whether an upload has had no activity for `duration`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct IsUploadIdle {
    upload: UploadRef,
    duration: Duration,
}

impl DiskCall for IsUploadIdle {
    const METHOD: &str = "garbage.is_idle_for";
    type Reply = bool;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<bool, DiskError> {
        let idle_time = store.garbage.idle_times.measure_idle_time(disk, self.upload).await?;
        Ok(idle_time.is_some_and(|time| time >= self.duration))
    }
}

impl Store {
    pub(super) async fn expire_uploads(&self, disk: &LocalDisk) -> Result<(), SweepError> {
        let uploads: BTreeSet<_> =
            list_open_uploads(disk.get_registers()).await?.into_iter().collect();
        for &upload in &uploads {
            if let Err(error) = self.expire_upload(disk, upload).await {
                tracing::debug!(?upload, %error, "expiry skips an upload");
            }
        }
        Ok(self.garbage.idle_times.store_idle_times(disk, &uploads).await?)
    }

    async fn expire_upload(&self, disk: &LocalDisk, upload: UploadRef) -> Result<(), SweepError> {
        let record = read_local_record(disk, upload.register).await?;
        let (key, id) = (record.get_key(), upload.id);
        if let Some(upload) = record.find_upload(id)
            && let Some(reason) = self.find_expiry_reason(disk, key, upload).await?
            && self.change_key(key, |record| record.abort_upload(id)).await?.is_ok()
        {
            metrics::counter!("barrow_expired_uploads_total", "reason" => reason).increment(1);
            tracing::info!(key = ?key.to_string(), upload_id = %id, reason, "aborted an upload");
        }
        Ok(())
    }

    async fn find_expiry_reason(
        &self,
        disk: &LocalDisk,
        key: &ObjectKey,
        upload: &Upload,
    ) -> Result<Option<&'static str>, SweepError> {
        let config = &self.config.garbage;
        let idle_since_last_sweep = IsUploadIdle {
            upload: UploadRef::new(key, upload.id),
            duration: config.sweep_interval.min(config.upload_expiry),
        };
        // An active upload causes no message.
        if !idle_since_last_sweep.execute(self, disk).await? {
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
        if expired.execute(self, disk).await? && self.is_idle_on_quorum(expired).await {
            return Ok(Some("idle"));
        }
        let is_deleted = self.is_bucket_deleted(&key.bucket, settings.bucket_generation).await?;
        Ok(is_deleted.then_some("deleted_bucket"))
    }

    /// If the gateway is only cut off, aborting makes its PutObject fail with a retryable error.
    async fn is_put_abandoned(&self, gateway: NodeId, idleness: IsUploadIdle) -> bool {
        match self.call_node(gateway, &IsPutRunning(idleness.upload.id)).await {
            Ok(is_running) => !is_running,
            Err(_) => self.is_idle_on_quorum(idleness).await,
        }
    }

    /// One disk is not enough: it may have missed the recent parts.
    async fn is_idle_on_quorum(&self, call: IsUploadIdle) -> bool {
        let set = self.map.get_set(call.upload.register);
        let replies: Vec<_> = self.call_members(set, MemberSet::ALL, &call).collect().await;
        let replies = replies.into_iter().filter_map(|(_, reply)| reply.ok());
        replies.filter(|reply| reply.value).count() >= READ_QUORUM
    }

    async fn is_bucket_deleted(
        &self,
        name: &str,
        generation: BucketGeneration,
    ) -> Result<bool, StoreError> {
        match self.get_bucket(name).await {
            Err(StoreError::NoSuchBucket) => Ok(true),
            bucket => Ok(bucket?.generation != generation),
        }
    }
}
