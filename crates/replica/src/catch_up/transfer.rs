//! Copies the registers in which one peer is ahead.

use barrow_consensus::StartVector;
use barrow_disk::registers::DigestGroup;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{
    ExchangeStarts, ListVersions, PeerSummary, ReadCopies, ResetRead, VERSION_PAGE_SIZE,
};
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, RegisterId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::replica::Replica;

/// Groups transferred at once. Their merges share fsyncs.
const GROUP_CONCURRENCY: usize = 16;

/// The peer whose registers are copied.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// The transfer fails if this peer is blank.
    WithData(MemberIndex),
    /// This peer may be blank.
    ForReset(MemberIndex),
}

impl Replica {
    pub(crate) async fn compare_with_peer(&self, peer: Source) -> Result<(), CallError> {
        let summary = self.call_source(peer, ExchangeStarts(StartVector::default())).await?;
        self.merge_peer(peer, summary).await
    }

    /// On success `disk` durably includes everything that `peer` had when it sent `summary`.
    pub(crate) async fn merge_peer(
        &self,
        peer: Source,
        summary: PeerSummary,
    ) -> Result<(), CallError> {
        let registers = self.disk.get_registers();
        registers.merge_starts(summary.starts).await?;
        let groups = registers.get_group_digests().list_differing_groups(&summary.group_digests);
        let merges = stream::iter(groups).map(|group| self.merge_group(peer, group));
        merges.buffer_unordered(GROUP_CONCURRENCY).try_collect::<()>().await?;
        self.update_backlog(|backlog| backlog.lagging_counts.clear());
        Ok(())
    }

    async fn merge_group(&self, peer: Source, group: DigestGroup) -> Result<(), CallError> {
        let registers = self.disk.get_registers();
        let range_digests = registers.get_range_digests(group);
        let mut listing = ListVersions { group, range_digests, after: None };
        loop {
            let versions = self.call_source(peer, listing.clone()).await?;
            listing.after = versions.get(VERSION_PAGE_SIZE - 1).map(|&(id, _)| id);
            let outdated = registers.select_outdated(versions).await?;
            self.update_backlog(|backlog| backlog.lagging_counts.insert(group, outdated.len()));
            self.copy_registers(peer, outdated).await?;
            self.update_backlog(|backlog| backlog.lagging_counts.remove(&group));
            if listing.after.is_none() {
                return Ok(());
            }
        }
    }

    async fn copy_registers(
        &self,
        peer: Source,
        mut ids: Vec<RegisterId>,
    ) -> Result<(), CallError> {
        while !ids.is_empty() {
            let copies = self.call_source(peer, ReadCopies(ids.clone())).await?;
            ids.drain(..copies.len());
            metrics::counter!("barrow_register_copies_total").increment(copies.len() as u64);
            self.disk.get_registers().merge_copies(copies).await?;
        }
        Ok(())
    }

    async fn call_source<C: DiskCall>(&self, peer: Source, call: C) -> Result<C::Reply, CallError>
    where
        ResetRead<C>: DiskCall<Reply = C::Reply>,
    {
        let reply = match peer {
            Source::WithData(member) => self.set.call_member(member, &call).await?,
            Source::ForReset(member) => self.set.call_member(member, &ResetRead(call)).await?,
        };
        Ok(reply.value)
    }
}
