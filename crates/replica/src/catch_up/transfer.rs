//! Copies the registers in which one peer is ahead.

use std::pin::pin;

use barrow_disk::registers::{DigestGroup, RegisterVersion};
use barrow_protocol::messages::{ListVersions, PeerSummary, ReadCopies, VERSION_PAGE_SIZE};
use barrow_protocol::records::is_needed_for_deletion;
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, RegisterId};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::replica::Replica;

/// Groups transferred at once. Their merges share fsyncs.
const GROUP_CONCURRENCY: usize = 16;

impl Replica {
    /// On success `disk` durably includes everything that `peer` had when it sent `summary`.
    pub(crate) async fn merge_peer(
        &self,
        peer: MemberIndex,
        summary: PeerSummary,
    ) -> Result<(), CallError> {
        let result = self.merge_groups(peer, summary).await;
        let is_refused = matches!(&result, Err(CallError::Disk(error)) if error.is_write_refusal());
        if is_refused || result.is_ok() {
            self.update_backlog(|backlog| backlog.has_refused_changes = is_refused);
        }
        result
    }

    async fn merge_groups(&self, peer: MemberIndex, summary: PeerSummary) -> Result<(), CallError> {
        let registers = self.disk.get_registers();
        self.prepare_for_starts(&summary.starts).await?;
        registers.merge_starts(summary.starts).await?;
        let groups = registers.get_group_digests().list_differing_groups(&summary.group_digests);
        let merges = stream::iter(groups).map(|group| self.merge_group(peer, group));
        merges.buffer_unordered(GROUP_CONCURRENCY).try_collect::<()>().await?;
        self.update_backlog(|backlog| backlog.lagging_counts.clear());
        Ok(())
    }

    async fn merge_group(&self, peer: MemberIndex, group: DigestGroup) -> Result<(), CallError> {
        let mut pages = pin!(self.list_peer_versions(peer, group));
        while let Some(versions) = pages.try_next().await? {
            let outdated = self.disk.get_registers().select_outdated(versions).await?;
            self.update_backlog(|backlog| backlog.lagging_counts.insert(group, outdated.len()));
            self.copy_registers(peer, outdated).await?;
            self.update_backlog(|backlog| backlog.lagging_counts.remove(&group));
        }
        Ok(())
    }

    /// Yields pages of the registers of `peer` in those ranges of `group` that differ from the disk's.
    pub(super) fn list_peer_versions(
        &self,
        peer: MemberIndex,
        group: DigestGroup,
    ) -> impl Stream<Item = Result<Vec<(RegisterId, RegisterVersion)>, CallError>> {
        let range_digests = self.disk.get_registers().get_range_digests(group);
        let first = ListVersions { group, range_digests, after: None };
        stream::try_unfold(Some(first), move |listing| async move {
            let Some(listing) = listing else { return Ok(None) };
            let versions = self.set.call_member(peer, &listing).await?.value;
            let after = versions.get(VERSION_PAGE_SIZE.get() - 1).map(|&(id, _)| id);
            Ok(Some((versions, after.map(|_| ListVersions { after, ..listing }))))
        })
    }

    async fn copy_registers(
        &self,
        peer: MemberIndex,
        mut ids: Vec<RegisterId>,
    ) -> Result<(), CallError> {
        while !ids.is_empty() {
            let copies = self.set.call_member(peer, &ReadCopies(ids.clone())).await?.value;
            ids.drain(..copies.len());
            metrics::counter!("barrow_register_copies_total").increment(copies.len() as u64);
            self.disk.get_registers().merge_copies(copies, is_needed_for_deletion).await?;
        }
        Ok(())
    }
}
