//! Sends one version, unless the destination has it.

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CopyOutcome, CopyReason, SOURCE_DATE_HEADER, SOURCE_ORDER_HEADER, SOURCE_VERSION_HEADER,
    Stamps, Version,
};
use barrow_set_client::ObjectStream;
use barrow_types::{ObjectInfo, Timestamp, mark_rare_branch};
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::decisions::{LocalEntry, Step};
use super::lookup::CopyFinder;
use super::multipart::UploadedParts;
use super::part_tasks::count_sent_bytes;
use super::retention::find_binding_retention;
use super::verification::read_lock_time;
use super::{QueueRun, is_deadline_near};
use crate::error::{DeliveryError, DeliveryResult, TargetError};
use crate::targets::{RemoteKey, RemoteObject, RemoteWrite};

/// An attempt ends once the destination's key has changed this often between a read and its write.
const MAX_OUTDATED_WRITES: usize = 4;

impl QueueRun<'_> {
    /// Returns the outcome, and whether `version` is known to be current at the destination.
    pub(super) async fn send_version(
        &mut self,
        finder: &mut CopyFinder,
        version: &Version,
    ) -> DeliveryResult<(CopyOutcome, bool)> {
        let entry = self.describe_entry(version);
        let (mut has_sent, mut uploaded, mut outdated_count) = (false, None, 0);
        loop {
            let (remote, copy) = self.observe_remote(finder, entry, has_sent).await?;
            let needs_copy = match entry.plan_step(&remote, copy.as_ref()) {
                _ if has_sent && copy.is_none() => {
                    let reason = "the remote has acknowledged a copy, but does not show it with its metadata";
                    return Err(DeliveryError::Mismatch(reason.into()));
                }
                Step::Skip => {
                    self.end_upload_of(version).await?;
                    let remote_id = entry.find_skipped_id(&remote);
                    return Ok((CopyOutcome::Verified { remote_id }, false));
                }
                Step::SendMarker | Step::SendCopy => true,
                Step::RepeatCopy => !has_sent && self.is_head(version).await?,
                Step::VerifyCopy => false,
            };
            match &copy {
                Some(copy) if !needs_copy => {
                    return self.finish_copy(finder, entry, (&remote, copy), has_sent).await;
                }
                // The remote sends on only the changes of a copy, and may not have to repeat it itself.
                // A change that it refuses can still arrive with the repeat.
                Some(copy) => match self.verify_copy(finder, entry, (&remote, copy), false).await {
                    Err(error) if !error.is_refusal() => return Err(error),
                    _ => {}
                },
                None => {}
            }
            // Without versioning, the write would destroy the current object.
            finder.check_versioning(Some(&remote)).await?;
            match self.write_version(finder, entry, (&remote, copy.as_ref()), &mut uploaded).await {
                Ok(_) if version.object.is_none() => {
                    return Ok((CopyOutcome::Verified { remote_id: None }, true));
                }
                Err(DeliveryError::Target(TargetError::Outdated(_)))
                    if outdated_count < MAX_OUTDATED_WRITES =>
                {
                    outdated_count += 1;
                }
                result => has_sent = result?,
            }
        }
    }

    /// Returns the destination's key, and any copy that it has of `entry`. `has_sent` if this worker has
    /// just created one.
    pub(super) async fn observe_remote(
        &self,
        finder: &mut CopyFinder,
        entry: LocalEntry<'_>,
        has_sent: bool,
    ) -> DeliveryResult<(RemoteKey, Option<RemoteObject>)> {
        let remote = finder.find_current(has_sent.then_some(entry.version)).await?;
        let may_search = entry.needs_search(&remote, has_sent || self.is_resumed);
        let copy = finder.find_copy(entry, &remote, has_sent, may_search).await?;
        if copy.is_some() && !has_sent && entry.has_reason(CopyReason::Publication) {
            mark_rare_branch!("a worker finds the copy of an interrupted attempt");
        }
        Ok((remote, copy))
    }

    /// Returns whether the destination now has the version. Otherwise the caller must read its key again:
    /// another site may have sent the version during the hours that the parts in `uploaded` have taken.
    async fn write_version(
        &mut self,
        finder: &CopyFinder,
        entry: LocalEntry<'_>,
        (observed, repeated): (&RemoteKey, Option<&RemoteObject>),
        uploaded: &mut Option<UploadedParts>,
    ) -> DeliveryResult<bool> {
        let (version, now) = (entry.version, read_lock_time(self.key, entry.version).await?);
        let (copy, stamps) = describe_write(entry, observed, repeated, now);
        let write = RemoteWrite { observed, stamps: &stamps };
        let Some(copy) = copy else {
            let deadline = self.confirm_claim().await?;
            let result = finder.get_client().add_delete_marker(&finder.key, write, deadline).await;
            return result.map(|()| true).map_err(DeliveryError::from_write);
        };
        match uploaded {
            _ if copy.etag.part_count.is_none() => self.send_whole(finder, &copy, write).await?,
            Some(parts) => self.complete_upload(finder, &copy, parts, write).await?,
            None => {
                *uploaded = self.upload_parts(finder, version, &copy).await?;
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn finish_copy(
        &mut self,
        finder: &CopyFinder,
        entry: LocalEntry<'_>,
        (remote, copy): (&RemoteKey, &RemoteObject),
        has_sent: bool,
    ) -> DeliveryResult<(CopyOutcome, bool)> {
        // The next write of the key would replace it, so this also holds back the later versions.
        if copy.id == "null" {
            let reason = "the remote has stored the copy as a null version. Delete that, and enable versioning for its key";
            return Err(DeliveryError::Mismatch(reason.into()));
        }
        if !has_sent {
            self.end_upload_of(entry.version).await?;
        }
        let outcome = match self.verify_copy(finder, entry, (remote, copy), has_sent).await {
            Ok(outcome) => outcome,
            Err(DeliveryError::ClaimLost) => return Err(DeliveryError::ClaimLost),
            Err(error) => {
                self.defer_error(error);
                CopyOutcome::Unverified { remote_id: copy.id.clone() }
            }
        };
        Ok((outcome, remote.find_object() == Some(copy)))
    }

    async fn send_whole(
        &self,
        finder: &CopyFinder,
        copy: &ObjectInfo,
        write: RemoteWrite<'_>,
    ) -> DeliveryResult<()> {
        let node_count = self.delivery.gateway.cluster.list_present_nodes().len();
        // The remote compares the body with its MD5.
        let send = |body| async move {
            let deadline = self.confirm_claim().await?;
            let body = self.confirm_before_last_byte(body, copy.size, deadline);
            let result =
                finder.get_client().put_object(&finder.key, copy, write, body, deadline).await;
            result.map_err(DeliveryError::from_write)
        };
        finder.remote.transfers.send_body(self.key, copy, 0..copy.size, node_count, send).await?;
        count_sent_bytes(self.destination, copy.size);
        Ok(())
    }

    /// Returns `body`, which has `size` bytes, but fails instead of its last chunk if the queue has
    /// another claim by then. `deadline` is that of the previous confirmation.
    fn confirm_before_last_byte(
        &self,
        body: ObjectStream,
        size: u64,
        deadline: Instant,
    ) -> ObjectStream {
        let (mut confirmation, mut remaining) = (Some(self.confirm_claim().boxed()), size);
        let confirm_chunk = move |chunk: Bytes| {
            remaining -= chunk.len() as u64;
            let is_due = remaining == 0 && is_deadline_near(deadline);
            let confirmation = OptionFuture::from(confirmation.take_if(|_| is_due));
            confirmation
                .map(|result| result.transpose().or(Err(StoreError::Contended)).map(|_| chunk))
        };
        body.and_then(confirm_chunk).boxed()
    }
}

/// Returns the copy of `entry` unless that is a delete marker, and its stamps. `repeated` is the copy that
/// `remote` has already.
pub(super) fn describe_write(
    entry: LocalEntry,
    remote: &RemoteKey,
    repeated: Option<&RemoteObject>,
    now: Timestamp,
) -> (Option<ObjectInfo>, Stamps) {
    let (version, mut stamps) = (entry.version, entry.describe_stamps());
    let Some(object) = &version.object else { return (None, stamps) };
    let mut copy = describe_copy(version, object, remote);
    // The replica can have a retention that the origin has removed, or the default of its own bucket.
    if let Some(original) = repeated.filter(|_| entry.has_stamped_origin_at(remote)) {
        copy.attributes.lock.retention = original.lock.retention;
        stamps.retention = original.stamps.retention.clone();
    }
    copy.attributes.lock.retention = find_binding_retention(&copy, now);
    (Some(copy), stamps)
}

/// Returns `object` with the metadata of its copy. A replica keeps the id and date of its original.
fn describe_copy(version: &Version, object: &ObjectInfo, remote: &RemoteKey) -> ObjectInfo {
    let mut copy = object.clone();
    let date = humantime::format_rfc3339_millis(object.modified.to_system_time()).to_string();
    for (name, value) in
        [(SOURCE_VERSION_HEADER, version.get_origin_id()), (SOURCE_DATE_HEADER, date)]
    {
        copy.attributes.headers.entry(name.to_owned()).or_insert(value.into());
    }
    copy.attributes.headers.remove(SOURCE_ORDER_HEADER);
    // Another sender would otherwise take the copy for an old version, and repeat its own above it.
    if remote.site.is_none() && version.is_order_raised() {
        let order = version.get_order().to_string();
        copy.attributes.headers.insert(SOURCE_ORDER_HEADER.to_owned(), order.into());
    }
    copy
}
