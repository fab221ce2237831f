//! Sends hints to their member. Each member that has hints has one task, which offers them
//! repeatedly and sends as many as the disk grants.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{AwaitHints, HINT_OFFER_INTERVAL, WriteHint};
use barrow_protocol::records::{FileRetention, KeyRecord, VersionRecord};
use barrow_types::{MemberIndex, MemberSet, PartInfo, UploadRef, mark_rare_branch};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::store::{DeliveryOutcome, Hint, Recipient};
use crate::client::SetClient;
use crate::error::CallError;

/// The hints of an upload are discarded this long after its last one. A member that is absent for
/// longer is likely to be replaced, and then needs all of its shards rebuilt anyway.
const MAX_HINT_AGE: Duration = Duration::from_mins(30);
/// A slow disk that takes no hints may stay so for days, and every gateway has some for it.
const SLOW_DISK_OFFER_INTERVAL: Duration = Duration::from_secs(1);
/// A delivery may take this long, and twice the queue time of its disk.
const DELIVERY_TOLERANCE: Duration = Duration::from_secs(3);
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

impl SetClient {
    /// Makes a hint of the shard of `member`, which consists of `frames`. The attempt `part` must have won.
    pub(crate) fn keep_hint(
        &self,
        member: MemberIndex,
        upload: UploadRef,
        part: &PartInfo,
        frames: Vec<Bytes>,
    ) {
        let (recipient, hint) =
            (self.get_recipient(member), Hint { upload, part: part.clone(), frames });
        if self.resources.hints.insert_hint(recipient, hint, self.get_health().is_healthy(member)) {
            self.environment.spawn_task(self.clone().offer_hints(recipient));
        }
    }

    /// Tells `members` that a Complete waits up to `timeout` for the hints of `upload`. Returns those that
    /// expect to get some in that time, and how long the slowest of them needs.
    pub async fn expedite_hints(
        &self,
        upload: UploadRef,
        members: MemberSet,
        timeout: Duration,
    ) -> (MemberSet, Duration) {
        let replies = self.request_hint_backlogs(upload, members, timeout).await;
        let (members, backlogs): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
        (members.into_iter().collect(), backlogs.into_iter().max().unwrap_or_default())
    }

    /// Like [`Self::expedite_hints`], whose `timeout` applies only when a wait begins. This also omits the
    /// members that need longer than `limit` by now, because they have become slow.
    pub async fn expedite_hints_within(
        &self,
        upload: UploadRef,
        members: MemberSet,
        timeout: Duration,
        limit: Duration,
    ) -> MemberSet {
        let replies = self.request_hint_backlogs(upload, members, timeout).await.into_iter();
        replies.filter(|&(_, backlog)| backlog <= limit).map(|(member, _)| member).collect()
    }

    async fn request_hint_backlogs(
        &self,
        upload: UploadRef,
        members: MemberSet,
        timeout: Duration,
    ) -> Vec<(MemberIndex, Duration)> {
        let ask_member = |member| async move {
            let reply = self.call_member(member, &AwaitHints { upload, timeout }).await;
            Some((member, reply.ok()?.value?))
        };
        join_all(members.iter().map(ask_member)).await.into_iter().flatten().collect()
    }

    fn get_recipient(&self, member: MemberIndex) -> Recipient {
        Recipient { set: self.id, generation: self.generation, member }
    }

    /// Runs until `recipient` has no hints.
    async fn offer_hints(self, recipient: Recipient) {
        let (store, member) = (&self.resources.hints, recipient.member);
        loop {
            let health = self.get_health();
            let max_age = if self.is_retired() { Duration::ZERO } else { MAX_HINT_AGE };
            // A delivery reads the upload's register, which needs a read quorum.
            let is_reachable = !health.failed.contains(member) && health.has_read_quorum();
            store.review_queue(recipient, is_reachable && health.is_healthy(member), max_age);
            let (mut is_withdrawn, mut interval) = (true, HINT_OFFER_INTERVAL);
            if is_reachable {
                let offer = store.build_offer(recipient, self.get_local_node());
                is_withdrawn = offer.uploads.is_empty();
                match self.call_member(member, &offer).await {
                    Ok(grant) if grant.value.uploads.is_empty() && grant.report.is_slow => {
                        interval = SLOW_DISK_OFFER_INTERVAL
                    }
                    Ok(grant) => self
                        .spawn_deliveries(store.start_deliveries(recipient, &grant.value), member),
                    // A full disk refuses hints, for example. Draining does not wait for it.
                    Err(_) => store.review_queue(recipient, false, max_age),
                }
            }
            // The last offer is empty, so that the disk stops expecting hints at once.
            if is_withdrawn && store.remove_empty_queue(recipient) {
                return;
            }
            // Without jitter, the same gateway would always be the first to find spare capacity.
            sleep(interval / 2 + self.environment.generate_jitter(interval)).await;
        }
    }

    fn spawn_deliveries(&self, hints: Vec<Hint>, member: MemberIndex) {
        for batch in hints.chunk_by(|left, right| left.upload == right.upload) {
            self.environment.spawn_task(self.clone().deliver_batch(batch.to_vec(), member));
        }
    }

    /// Sends those of `hints`, which belong to one upload, that are still needed.
    async fn deliver_batch(self, hints: Vec<Hint>, member: MemberIndex) {
        let retention = self.read_hint_retention(hints[0].upload).await;
        let (set, retention) = (&self, &retention);
        let deliver_hint = |hint: Hint| async move {
            let outcome = match retention {
                Ok(retention) => set.deliver_hint(&hint, member, *retention).await,
                Err(_) => DeliveryOutcome::Failed,
            };
            set.resources.hints.finish_delivery(set.get_recipient(member), &hint, outcome);
        };
        join_all(hints.into_iter().map(deliver_hint)).await;
    }

    /// Unlike [`Self::read_retention`], it needs only 8 members, because it permits no deletion of a file.
    /// A set that has lost its write quorum may need a hint as the eighth shard of a part.
    async fn read_hint_retention(&self, upload: UploadRef) -> Result<FileRetention, StoreError> {
        let record: KeyRecord = self.read_register(upload.register).await?;
        if let Some(retention) = record.find_retention(upload.id) {
            return Ok(retention);
        }
        let version: VersionRecord = self.read_register(upload.get_version_register()).await?;
        Ok(version.get_retention())
    }

    async fn deliver_hint(
        &self,
        hint: &Hint,
        member: MemberIndex,
        retention: FileRetention,
    ) -> DeliveryOutcome {
        match self.is_hint_needed(hint, retention).await {
            Ok(true) => {}
            Ok(false) => return DeliveryOutcome::Obsolete,
            Err(_) => return DeliveryOutcome::Failed,
        }
        let result = tokio::select! {
            biased;
            result = self.send_hint(hint, member, retention == FileRetention::All) => result,
            () = self.wait_for_delivery_timeout(member, hint.get_length()) => {
                return DeliveryOutcome::TimedOut;
            }
        };
        match result {
            Ok(()) => {
                mark_rare_branch!("a hint is delivered");
                DeliveryOutcome::Delivered
            }
            Err(error) => {
                let disk = self.get_member_name(member);
                tracing::debug!(disk, part = hint.part.number, %error, "a hint was not stored");
                DeliveryOutcome::Failed
            }
        }
    }

    /// Returns once a delivery of `length` bytes has taken much longer than the queue of `member`
    /// explains. The network between the two nodes is then the limit, and other nodes can rebuild faster.
    async fn wait_for_delivery_timeout(&self, member: MemberIndex, length: u64) {
        let (mut elapsed, mut longest_delay) = (Duration::ZERO, Duration::ZERO);
        while elapsed.saturating_sub(DELIVERY_TOLERANCE) / 2 <= longest_delay {
            let health = self.get_health();
            longest_delay = longest_delay.max(self.predict_queue_time(member, length));
            sleep(HINT_OFFER_INTERVAL).await;
            // A failed member cannot take a rebuilt shard either.
            if !health.failed.contains(member) {
                elapsed += HINT_OFFER_INTERVAL;
            }
        }
    }

    async fn is_hint_needed(
        &self,
        hint: &Hint,
        retention: FileRetention,
    ) -> Result<bool, StoreError> {
        Ok(match retention {
            FileRetention::All => true,
            FileRetention::Manifest(hash) => {
                self.load_manifest(hint.upload, hash).await?.parts.contains(&hint.part)
            }
            FileRetention::Nothing => false,
        })
    }

    async fn send_hint(
        &self,
        hint: &Hint,
        member: MemberIndex,
        is_upload_open: bool,
    ) -> Result<(), CallError> {
        let call = WriteHint { upload: hint.upload, part: hint.part.clone(), is_upload_open };
        let mut stream = self.open_stream(member, call, &[]).await?;
        for frame in &hint.frames {
            let sending = stream.sender.send_frame(Bytes::new(), std::slice::from_ref(frame));
            // A disk that does not need the shard ends the stream early, and its reply says so.
            if timeout(SEND_TIMEOUT, sending).await.map_err(|_| CallError::Timeout)?.is_err() {
                break;
            }
        }
        self.receive_disk_outcome(member, stream).await.map(drop)
    }
}
