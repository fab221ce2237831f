//! Sets aside the registers of a disk that was replaced before its cluster reached version 4.
//!
//! Resets of 0.2.0 and formats before 0.4.0 kept the first generation, so such a disk may be from
//! another history of the set. A disk that was only down is told apart by its position, at which no
//! other has served. The [`MemberRecord`] says so, and until that has the position, the start numbers do.
//! A disk that has a copy of the record has caught up since.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{ExchangeStarts, ReadCopies, ReadStarts};
use barrow_protocol::records::{MEMBERS_REGISTER, MemberRecord, decode_record};
use barrow_types::{READ_QUORUM, SetGeneration};
use futures::future::join_all;
use tokio::time::sleep;

use super::{CatchUpError, Peers};
use crate::replica::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Replica {
    /// Returns whether peers may merge the disk's registers.
    pub(super) async fn is_identity_confirmed(&self) -> DiskResult<bool> {
        if self.set.generation != SetGeneration::FIRST
            || self.update_backlog(|it| it.is_identity_confirmed)
        {
            return Ok(true);
        }
        let copies =
            self.disk.get_registers().read_copies(vec![MEMBERS_REGISTER], usize::MAX).await?;
        Ok(copies.iter().any(|(_, state)| !state.accepted.value.payload.body.is_empty()))
    }

    pub(super) async fn confirm_identity(&self, peers: Peers) -> Result<(), CatchUpError> {
        if !self.disk.get_registers().is_blank()
            && !self.is_identity_confirmed().await?
            && self.is_replaced(peers).await?
        {
            // It stays unchanged unless it can catch up as a blank disk.
            let peers = Peers { required_count: READ_QUORUM, ..peers };
            if self.call_peers(peers, ExchangeStarts(Default::default())).await.is_ok() {
                self.disk.remove_label().await?;
            }
            return Err(CatchUpError::Replaced);
        }
        self.update_backlog(|it| it.is_identity_confirmed = true);
        Ok(())
    }

    async fn is_replaced(&self, peers: Peers) -> Result<bool, CatchUpError> {
        let replies = self.call_peers(peers, ReadCopies(vec![MEMBERS_REGISTER])).await?;
        let mut incarnations = Vec::new();
        for (_, state) in replies.iter().flat_map(|(_, copies)| copies) {
            let MemberRecord(mut members) = decode_record(&state.accepted.value.payload)?;
            incarnations.extend(members.remove(&self.member));
        }
        if !incarnations.is_empty() {
            return Ok(incarnations.iter().any(|&it| it != self.disk.get_incarnation()));
        }
        let own_starts = self.disk.get_registers().merge_starts(Default::default()).await?;
        let reads = replies.iter().map(|&(peer, _)| self.set.call_member(peer, &ReadStarts));
        let peer_starts: Vec<_> =
            join_all(reads).await.into_iter().flatten().map(|reply| reply.value).collect();
        peers.check_count(self, peer_starts.len())?;
        // Some peers may be old disks themselves, so the majority decides.
        let conflicts =
            peer_starts.iter().filter(|it| !own_starts.continues_starts(it, self.member));
        Ok(2 * conflicts.count() > peer_starts.len())
    }

    /// Returns once the set has recorded a disk at this position.
    pub(crate) async fn record_identity(self: Arc<Self>) {
        let store_incarnation = || async {
            let record: MemberRecord = self.set.read_register(MEMBERS_REGISTER).await?;
            let add_member = |record: &mut MemberRecord| {
                record.0.entry(self.member).or_insert(self.disk.get_incarnation());
                Ok::<_, StoreError>(())
            };
            match record.0.contains_key(&self.member) {
                true => Ok(()),
                false => self.set.change_register(MEMBERS_REGISTER, add_member).await,
            }
        };
        let mut is_recorded = self.set.generation != SetGeneration::FIRST;
        while !is_recorded {
            sleep(POLL_INTERVAL + self.environment.generate_jitter(POLL_INTERVAL)).await;
            is_recorded = self.is_serving() && store_incarnation().await.is_ok();
        }
    }
}
