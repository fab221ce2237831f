//! Stores an object's manifest, which is what makes a disk a holder.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::DiskError;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, ManifestHash, MemberSet, ObjectKey, SetId, UploadId, UploadRef, WRITE_QUORUM,
};
use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::{KeyError, KeyRecord, ManifestReceipts};
use crate::local_disks::LocalDisk;
use crate::peers::MemberReplies;
use crate::routing::DiskCall;
use crate::{CallError, Store, StoreError};

/// Publication waits for healthy stragglers for this share of the time that the upload took, so
/// that waiting never costs a large object more than that share of its rate.
const STRAGGLER_WAIT_SHARE: f64 = 0.02;
const MIN_STRAGGLER_WAIT: Duration = Duration::from_secs(1);
const MAX_STRAGGLER_WAIT: Duration = Duration::from_secs(5);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Late holders that reply within this time of each other are recorded by one change.
const LATE_HOLDER_BATCH_WINDOW: Duration = Duration::from_millis(200);

/// Stores a manifest on a disk once the disk has committed every shard that it lists.
#[derive(Serialize, Deserialize)]
pub(super) struct StoreManifest {
    upload: UploadRef,
    encoded_manifest: Bytes,
}

impl DiskCall for StoreManifest {
    const METHOD: &str = "complete.store_manifest";
    /// The disk first finishes the shards that it is still writing.
    const TIMEOUT: Duration = Duration::from_secs(30);
    /// The start numbers that the disk knows afterwards.
    type Reply = StartVector;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<StartVector, DiskError> {
        store.expedite_shards(disk.id, self.upload);
        disk.store_manifest(self.upload, self.encoded_manifest).await?;
        disk.get_registers().get_starts()
    }
}

/// A manifest that was sent to some members, and their replies so far.
pub(super) struct StoredManifest {
    store: Store,
    key: ObjectKey,
    upload_id: UploadId,
    set: SetId,
    receipts: ManifestReceipts,
    pending: MemberSet,
    full: MemberSet,
    replies: MemberReplies<StartVector>,
}

impl Store {
    /// Commits [`ManifestReceipts::add_holders`] on the register of `key`.
    pub(crate) async fn record_holders(
        &self,
        key: &ObjectKey,
        id: UploadId,
        receipts: &ManifestReceipts,
    ) -> Result<Result<(), KeyError>, StoreError> {
        let add_holders =
            |record: &mut KeyRecord, starts: &StartVector| receipts.add_holders(record, id, starts);
        self.change_key_with_fence(key, Some(receipts.get_fence()), add_holders).await
    }

    pub(super) fn send_manifest(&self, manifest: &Manifest, members: MemberSet) -> StoredManifest {
        let upload = UploadRef::new(&manifest.key, manifest.upload_id);
        let set = self.map.get_set(upload.register);
        let call = StoreManifest { upload, encoded_manifest: manifest.to_bytes() };
        StoredManifest {
            store: self.clone(),
            key: manifest.key.clone(),
            upload_id: manifest.upload_id,
            set,
            receipts: ManifestReceipts::new(
                set,
                ManifestHash::from_encoded(&call.encoded_manifest),
            ),
            pending: members,
            full: MemberSet::EMPTY,
            replies: self.call_members(set, members, &call),
        }
    }
}

impl StoredManifest {
    pub(super) fn get_members(&self) -> MemberSet {
        self.receipts.get_members()
    }

    pub(super) fn get_receipts(&self) -> &ManifestReceipts {
        &self.receipts
    }

    pub(super) async fn wait_for_quorum(&mut self) -> Result<(), StoreError> {
        while self.get_members().len() < WRITE_QUORUM {
            if self.pending.is_empty() {
                return Err(self.explain_failure());
            }
            self.receive_reply().await;
        }
        Ok(())
    }

    /// Waits a bounded time for the members that are neither slow nor failed.
    pub(super) async fn wait_for_stragglers(&mut self, upload_duration: Duration) {
        let wait = upload_duration.mul_f64(STRAGGLER_WAIT_SHARE);
        let deadline = Instant::now() + wait.clamp(MIN_STRAGGLER_WAIT, MAX_STRAGGLER_WAIT);
        while Instant::now() < deadline {
            let health = self.store.get_set_health(self.set);
            if (self.pending - health.slow - health.failed).is_empty() {
                break;
            }
            _ = timeout(HEALTH_CHECK_INTERVAL, self.receive_reply()).await;
        }
    }

    /// After publication, adds the members that reply later to the object's holders, in the
    /// background. If this node stops first, repair finds their files and records them.
    pub(super) fn record_late_holders(mut self) {
        let holder_count = self.get_members().len().to_string();
        metrics::counter!("barrow_published_objects_total", "holders" => holder_count).increment(1);
        if self.pending.is_empty() {
            return;
        }
        self.store.clone().environment.spawn_task(async move {
            while !self.pending.is_empty() && self.record_next_holders().await.is_ok() {}
        });
    }

    async fn record_next_holders(&mut self) -> Result<(), StoreError> {
        let recorded = self.get_members();
        self.receive_reply().await;
        let deadline = Instant::now() + LATE_HOLDER_BATCH_WINDOW;
        while !self.pending.is_empty() && timeout_at(deadline, self.receive_reply()).await.is_ok() {
        }
        if (self.get_members() - recorded).is_empty() {
            return Ok(());
        }
        let Self { store, key, upload_id, receipts, .. } = &*self;
        Ok(store.record_holders(key, *upload_id, receipts).await??)
    }

    /// Cancel-safe.
    async fn receive_reply(&mut self) {
        let Some((member, result)) = self.replies.next().await else { return };
        self.pending.remove(member);
        match result {
            Ok(reply) => self.receipts.add_receipt(member, reply.report.incarnation, &reply.value),
            Err(CallError::Disk(DiskError::Full)) => self.full.insert(member),
            Err(error) => tracing::debug!(member, %error, "a member did not store a manifest"),
        }
    }

    fn explain_failure(&self) -> StoreError {
        if (self.get_members() | self.full).len() >= WRITE_QUORUM {
            return StoreError::StorageFull { set: self.set };
        }
        StoreError::from_write_quorum(self.set, self.get_members().len())
    }
}
