//! Stores an object's manifest, which is what makes a disk a holder.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk_types::DiskError;
use barrow_protocol::StoreError;
use barrow_protocol::messages::StoreManifest;
use barrow_protocol::records::ManifestReceipts;
use barrow_set_client::{CallError, MemberReplies, SetClient};
use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, MemberSet, UploadRef, WRITE_QUORUM, mark_rare_branch};
use futures::StreamExt;
use tokio::time::{Instant, timeout, timeout_at};

use crate::located_key::LocatedKey;

/// Publication waits for healthy stragglers for this share of the time that the upload took, so
/// that waiting never costs a large object more than that share of its rate.
const STRAGGLER_WAIT_SHARE: f64 = 0.02;
const MIN_STRAGGLER_WAIT: Duration = Duration::from_secs(1);
const MAX_STRAGGLER_WAIT: Duration = Duration::from_secs(5);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Late holders that reply within this time of each other are recorded by one change.
const LATE_HOLDER_BATCH_WINDOW: Duration = Duration::from_millis(200);

/// A manifest that was sent to some members, and their replies so far.
pub struct StoredManifest {
    set: SetClient,
    upload: UploadRef,
    receipts: ManifestReceipts,
    recipients: MemberSet,
    pending: MemberSet,
    /// The members that have sent a receipt, valid or not.
    confirmed: MemberSet,
    full: MemberSet,
    /// Stragglers get at least this long.
    queue_delay: Duration,
    replies: MemberReplies<StartVector>,
}

impl StoredManifest {
    pub(crate) fn send_manifest(key: &LocatedKey, manifest: &Manifest, members: MemberSet) -> Self {
        let (set, upload) = (key.set.clone(), key.get_upload_ref(manifest.upload_id));
        let call = StoreManifest { upload, encoded_manifest: manifest.to_bytes() };
        let receipts =
            ManifestReceipts::new(set.id, ManifestHash::from_encoded(&call.encoded_manifest));
        let replies = set.call_members(members, &call);
        Self {
            set,
            upload,
            receipts,
            recipients: members,
            pending: members,
            confirmed: MemberSet::EMPTY,
            full: MemberSet::EMPTY,
            queue_delay: Duration::ZERO,
            replies,
        }
    }

    /// Also waits up to `limit` for the stragglers that are only queued. On a saturated set, the queues of
    /// healthy disks differ by seconds, and awaited hints can take three quarters of a disk.
    pub(crate) fn with_queue_delay(self, limit: Duration) -> Self {
        let delay = self.set.predict_healthy_delay(self.pending);
        Self { queue_delay: delay.saturating_mul(4).min(limit), ..self }
    }

    pub fn get_members(&self) -> MemberSet {
        self.receipts.get_members()
    }

    pub(crate) fn get_recipients(&self) -> MemberSet {
        self.recipients
    }

    /// Returns whether a member has stored the manifest, but a later start has voided its receipt.
    pub(crate) fn has_outdated_receipts(&self) -> bool {
        self.confirmed != self.get_members()
    }

    pub(crate) fn get_receipts(&self) -> &ManifestReceipts {
        &self.receipts
    }

    pub(crate) async fn wait_for_quorum(&mut self) -> Result<(), StoreError> {
        while self.get_members().len() < WRITE_QUORUM {
            if self.pending.is_empty() {
                return Err(self.explain_failure());
            }
            self.receive_reply().await;
        }
        Ok(())
    }

    /// Waits a bounded time for the members that are neither slow nor failed.
    pub(crate) async fn wait_for_stragglers(&mut self, upload_duration: Duration) {
        let wait = upload_duration.mul_f64(STRAGGLER_WAIT_SHARE);
        let wait = wait.clamp(MIN_STRAGGLER_WAIT, MAX_STRAGGLER_WAIT).max(self.queue_delay);
        let deadline = Instant::now() + wait;
        while Instant::now() < deadline {
            let health = self.set.get_health();
            if (self.pending - health.slow - health.failed).is_empty() {
                break;
            }
            _ = timeout(HEALTH_CHECK_INTERVAL, self.receive_reply()).await;
        }
    }

    /// After publication, adds the members that reply later to the object's holders, in the
    /// background. If this node stops first, repair finds their files and records them.
    pub(crate) fn record_late_holders(mut self) {
        let holder_count = self.get_members().len().to_string();
        metrics::counter!("barrow_published_objects_total", "holders" => holder_count).increment(1);
        if self.pending.is_empty() {
            return;
        }
        self.set.clone().environment.spawn_task(async move {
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
        mark_rare_branch!("a late holder is recorded");
        Ok(self.set.record_holders(self.upload, &self.receipts).await??)
    }

    /// Cancel-safe.
    async fn receive_reply(&mut self) {
        let Some((member, result)) = self.replies.next().await else { return };
        self.pending.remove(member);
        match result {
            Ok(reply) => {
                self.confirmed.insert(member);
                self.receipts.add_receipt(member, reply.report.incarnation, &reply.value);
            }
            Err(CallError::Disk(DiskError::Full)) => self.full.insert(member),
            Err(error) => tracing::debug!(member, %error, "a member did not store a manifest"),
        }
    }

    fn explain_failure(&self) -> StoreError {
        if (self.get_members() | self.full).len() >= WRITE_QUORUM {
            return StoreError::StorageFull { set: self.set.id };
        }
        StoreError::from_write_quorum(self.set.id, self.get_members().len())
    }
}
