//! Sends one version, unless the destination has it.

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CopyOutcome, CopyReason, SOURCE_DATE_HEADER, SOURCE_VERSION_HEADER, Version,
};
use barrow_set_client::ObjectStream;
use barrow_types::{ObjectInfo, Timestamp, mark_rare_branch};
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::lookup::CopyFinder;
use super::part_tasks::count_sent_bytes;
use super::verification::find_binding_retention;
use super::{QueueRun, is_deadline_near};
use crate::error::{DeliveryError, DeliveryResult};
use crate::targets::RemoteObject;

/// The result of a search for a copy.
enum Lookup {
    Found { copy: RemoteObject, is_current: bool },
    Missing { current: Option<RemoteObject> },
}

impl QueueRun<'_> {
    /// Returns the outcome, and whether `version` is known to be current at the destination.
    pub(super) async fn send_version(
        &mut self,
        finder: &mut CopyFinder,
        version: &Version,
        reason: CopyReason,
    ) -> DeliveryResult<(CopyOutcome, bool)> {
        let Some(object) = &version.object else {
            self.send_delete_marker(finder, reason).await?;
            return Ok((CopyOutcome::Verified { remote_id: None }, true));
        };
        let (copy, is_current) = self.find_or_create_copy(finder, version, object, reason).await?;
        // The next write of the key would replace it, so this also holds back the later versions.
        if copy.id == "null" {
            let reason = "the remote has stored the copy as a null version. Delete that, and enable versioning for its key";
            return Err(DeliveryError::Mismatch(reason.into()));
        }
        let remote_id = copy.id.clone();
        let outcome = match self.verify_copy(finder, version, copy, reason).await {
            Ok(()) => CopyOutcome::Verified { remote_id: Some(remote_id) },
            Err(DeliveryError::ClaimLost) => return Err(DeliveryError::ClaimLost),
            Err(error) => {
                self.defer_error(error);
                CopyOutcome::Unverified { remote_id }
            }
        };
        Ok((outcome, is_current))
    }

    /// A key without a current object needs no marker, which also makes a repetition harmless.
    async fn send_delete_marker(
        &self,
        finder: &CopyFinder,
        reason: CopyReason,
    ) -> DeliveryResult<()> {
        if let Some(current) = finder.find_current().await? {
            // An old marker must not hide an object that a client has written at the remote since.
            if reason == CopyReason::Comparison {
                let record = self.key.read_record().await?;
                let versions = self.delivery.gateway.list_key_versions(self.key, &record).await?;
                if !versions.iter().any(|version| current.has_origin_of(version)) {
                    return Ok(());
                }
            }
            // Without versioning, the request would delete the object for good.
            finder.check_versioning().await?;
            let deadline = self.confirm_claim().await?;
            let result =
                finder.get_client().add_delete_marker(&finder.key, &current, deadline).await;
            result.map_err(DeliveryError::from_write)?;
        }
        Ok(())
    }

    async fn find_or_create_copy(
        &mut self,
        finder: &mut CopyFinder,
        version: &Version,
        object: &ObjectInfo,
        reason: CopyReason,
    ) -> DeliveryResult<(RemoteObject, bool)> {
        let mut has_sent = false;
        loop {
            let current = match self.find_copy(finder, version, reason, has_sent).await? {
                Lookup::Found { copy, is_current } => return Ok((copy, is_current)),
                Lookup::Missing { .. } if has_sent => {
                    let reason = "the remote has acknowledged a copy, but does not show it with its metadata";
                    return Err(DeliveryError::Mismatch(reason.into()));
                }
                Lookup::Missing { current } => current,
            };
            finder.check_versioning().await?;
            let copy =
                describe_copy(version, object, self.delivery.gateway.environment.get_timestamp());
            if object.etag.part_count.is_some() {
                has_sent = self.send_multipart(finder, version, &copy).await?;
                if !has_sent {
                    finder.forget_listing();
                }
            } else {
                self.send_whole(finder, &copy, current.as_ref()).await?;
                has_sent = true;
            }
        }
    }

    /// `has_sent` is true if this worker has just created the copy.
    async fn find_copy(
        &self,
        finder: &mut CopyFinder,
        version: &Version,
        reason: CopyReason,
        has_sent: bool,
    ) -> DeliveryResult<Lookup> {
        let current = finder.find_current().await?;
        if let Some(copy) = current.clone().filter(|object| object.has_origin_of(version)) {
            if !has_sent && reason == CopyReason::Publication {
                mark_rare_branch!("a worker finds the copy of an interrupted attempt");
            }
            return Ok(Lookup::Found { copy, is_current: true });
        }
        if reason == CopyReason::Reordering && version.replaced.is_none() && !has_sent {
            return Ok(Lookup::Missing { current });
        }
        // A new copy is normally current, so a backlog keeps one listing for all of its versions.
        if has_sent {
            finder.forget_listing();
        }
        let mut copy = finder.find_recorded(version, self.destination).await?;
        if copy.is_none() && (has_sent || self.is_resumed || reason != CopyReason::Publication) {
            copy = finder.search_versions(version).await?;
        }
        Ok(copy
            .map_or(Lookup::Missing { current }, |copy| Lookup::Found { copy, is_current: false }))
    }

    async fn send_whole(
        &self,
        finder: &CopyFinder,
        copy: &ObjectInfo,
        replaced: Option<&RemoteObject>,
    ) -> DeliveryResult<()> {
        let node_count = self.delivery.gateway.cluster.list_present_nodes().len();
        // The remote compares the body with its MD5.
        let (body, _permit) =
            finder.remote.transfers.open_body(self.key, copy, 0..copy.size, node_count).await?;
        let deadline = self.confirm_claim().await?;
        let body = self.confirm_before_last_byte(body, copy.size, deadline);
        let result =
            finder.get_client().put_object(&finder.key, copy, replaced, body, deadline).await;
        result.map_err(DeliveryError::from_write)?;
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

/// Returns `object` with the attributes of its copy. A replica keeps the id and date of its original.
fn describe_copy(version: &Version, object: &ObjectInfo, now: Timestamp) -> ObjectInfo {
    let mut copy = object.clone();
    let date = humantime::format_rfc3339_millis(object.modified.to_system_time()).to_string();
    for (name, value) in
        [(SOURCE_VERSION_HEADER, version.get_origin_id()), (SOURCE_DATE_HEADER, date)]
    {
        copy.attributes.headers.entry(name.to_owned()).or_insert(value.into());
    }
    copy.attributes.lock.retention = find_binding_retention(object, now);
    copy
}
