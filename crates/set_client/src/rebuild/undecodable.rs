//! Keeps ListParts and Complete from accepting a part that the members have recorded as undecodable.
//!
//! A record proves no loss, because it may date from the absence of a disk. Each recorded part is
//! therefore decoded again. No shard of it is deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk_types::{Inventory, IoClass};
use barrow_protocol::StoreError;
use barrow_protocol::messages::ListSuspectedFiles;
use barrow_protocol::reports::Availability;
use barrow_types::{MemberSet, PartInfo, PartNumber, READ_QUORUM, SET_SIZE, UploadRef};
use futures::StreamExt;
use tokio::time::timeout;

use crate::client::SetClient;
use crate::read::inventories::may_serve_only_reads;
use crate::read::window::Window;

/// How long one request waits for the decoding of all its recorded parts.
const DECODING_TIMEOUT: Duration = Duration::from_secs(20);

impl SetClient {
    /// Returns the attempts of `upload` that any of the first 8 respondents has recorded as undecodable.
    pub async fn read_undecodable_parts(
        &self,
        upload: UploadRef,
    ) -> Result<BTreeSet<PartInfo>, StoreError> {
        let mut parts = BTreeSet::new();
        let mut replies = self.call_members(MemberSet::ALL, &ListSuspectedFiles);
        let (mut reply_count, mut available_count, mut outstanding) = (0, 0, MemberSet::ALL);
        while let Some((member, result)) = replies.next().await {
            outstanding.remove(member);
            // A disk that serves only reads rejects the call, but ListParts must work with 8 of those.
            available_count += usize::from(result.as_ref().err().is_none_or(may_serve_only_reads));
            if let Ok(mut reply) = result {
                reply_count += 1;
                parts.extend(reply.value.undecodable_parts.remove(&upload).unwrap_or_default());
            }
            let health = self.get_health();
            let is_last_reply = (outstanding - health.failed - health.slow).is_empty();
            if reply_count >= READ_QUORUM || available_count >= READ_QUORUM && is_last_reply {
                return Ok(parts);
            }
        }
        Err(StoreError::NoQuorum { set: self.id, available_count, required_count: READ_QUORUM })
    }

    /// Returns the numbers of those `parts` of the open `upload` that must be sent again, because
    /// their shards do not give their MD5. Fails if that depends on a shard that cannot be read now.
    pub async fn find_undecodable_parts(
        &self,
        upload: UploadRef,
        parts: &[PartInfo],
    ) -> Result<BTreeSet<PartNumber>, StoreError> {
        let recorded = self.read_undecodable_parts(upload).await?;
        let parts = Vec::from_iter(parts.iter().filter(|part| recorded.contains(part)));
        let mut numbers = BTreeSet::from_iter(parts.iter().map(|part| part.number));
        let is_decided = Box::pin(async {
            let mut is_decided = true;
            for part in parts {
                match self.check_recorded_part(upload, part, &recorded).await {
                    Availability::Readable => _ = numbers.remove(&part.number),
                    Availability::Unavailable => is_decided = false,
                    Availability::Lost => {}
                }
            }
            is_decided
        });
        match timeout(DECODING_TIMEOUT, is_decided).await {
            Ok(true) => Ok(numbers),
            _ => Err(StoreError::UnreadableParts { numbers: Vec::from_iter(numbers) }),
        }
    }

    /// `part` is lost only if all its shards were read, and every other attempt with its content
    /// and 8 shards is `recorded` too.
    async fn check_recorded_part(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        recorded: &BTreeSet<PartInfo>,
    ) -> Availability {
        let window = Window { upload, part: part.clone(), range: 0..part.size };
        let tasks = &self.resources.decoding_checks;
        let task = tasks.run_task(&self.environment, &window, || {
            let (set, part) = (self.clone(), part.clone());
            async move { set.recheck_undecodable_part(upload, &part, IoClass::Client).await }
        });
        let result = task.await;
        tasks.forget_result(&window);
        let unread = match result {
            Ok(None) => return Availability::Readable,
            Ok(Some(failure)) => failure.unread,
            Err(_) => return Availability::Unavailable,
        };

        let old_files = self.list_former_files(upload).await;
        let inventories = self.list_member_files(upload).await;
        let former = old_files.find_shards(part, old_files.select_silent(self));
        let select_sources = |attempt: &PartInfo| -> MemberSet {
            let has_shard = |it: &Inventory| {
                it.committed.contains(attempt)
                    || it.corrupt.contains(attempt)
                    || it.in_progress.contains(&(attempt.number, attempt.version))
            };
            inventories.iter().filter(|(_, it)| has_shard(it)).map(|(&member, _)| member).collect()
        };
        let has_equal_attempt = inventories.values().flat_map(|it| &it.committed).any(|other| {
            (other.number, other.md5) == (part.number, part.md5)
                && !recorded.contains(other)
                && select_sources(other).len() >= READ_QUORUM
        });
        let is_lost = inventories.len() == SET_SIZE
            && (select_sources(part) & unread).is_empty()
            && !has_equal_attempt
            && ((former.readable | former.possible) & unread).is_empty();
        if is_lost { Availability::Lost } else { Availability::Unavailable }
    }
}
