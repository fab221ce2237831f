//! Brings a disk up to date before it votes, and keeps it up to date afterwards.
//!
//! A disk that was rolled back cannot know it, so every start is followed by a catch-up:
//!
//! 1. Learn the disk's previous start number from its peers, and take the next.
//! 2. Store that number on each peer, which voids the replies that the disk sent before.
//! 3. Merge every register in which such a peer is ahead (`transfer`).
//! 4. Store markers for the winning part versions of open uploads (`markers`).
//!
//! Each step needs 7 peers with data, or 8 if the disk is blank. Peers answer while they catch up
//! themselves, so 8 disks can start together. `anti_entropy` then repeats step 3 in the background.
//! A full or read-only disk may be unable to finish, and then counts only in reads (`unwritable`).
//! The target of a move takes the same steps, which also fence the member's old disk (`epochs`).
//! That disk can replace its eighth peer (`source`).

pub(crate) mod anti_entropy;
mod epochs;
pub(crate) mod handlers;
mod identity;
pub(crate) mod markers;
mod source;
pub(crate) mod transfer;
mod unwritable;

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ExchangeStarts, OldDisk, PeerSummary, QUORUMS};
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE, WRITE_QUORUM, mark_rare_branch};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::replica::Replica;
use crate::shard_copy::CopyError;

/// The peers that a disk must have merged before it counts toward a write quorum.
const WRITE_PEER_COUNT: usize = WRITE_QUORUM - 1;
/// How long a step waits for further peers once it has the required ones.
const OPTIONAL_PEER_TIMEOUT: Duration = Duration::from_millis(250);

/// The peers that a disk may use in one step, and how many of them it needs.
#[derive(Clone, Copy)]
pub struct Peers {
    members: MemberSet,
    required_count: usize,
}

impl Peers {
    fn for_replica(replica: &Replica) -> Self {
        let mut members = MemberSet::ALL;
        members.remove(replica.member);
        let is_blank = replica.disk.get_registers().is_blank();
        Self { members, required_count: QUORUMS.get_catch_up_peer_count(is_blank) }
    }

    fn check_count(self, replica: &Replica, peer_count: usize) -> Result<(), StoreError> {
        if peer_count >= self.required_count {
            return Ok(());
        }
        let available_count = READ_QUORUM - (self.required_count - peer_count);
        Err(StoreError::NoQuorum {
            set: replica.set.id,
            available_count,
            required_count: READ_QUORUM,
        })
    }
}

impl Replica {
    /// Makes one attempt to catch `disk` up with its peers. After success it may vote and answer.
    pub(crate) async fn catch_up_disk(&self) -> Result<(), CatchUpError> {
        let registers = self.disk.get_registers();
        if let Err(error) = registers.reopen_if_failed().await {
            // Only a new opening of the whole disk can do without writing.
            if error.is_read_only() {
                self.disk.close().await;
            }
            return Err(error.into());
        }
        let peers = Peers::for_replica(self);
        self.confirm_identity(peers).await?;
        let (peers, source) = Box::pin(self.merge_source_if_needed(peers)).await?;

        let mut starts = registers.merge_starts(StartVector::default()).await?;
        let query = ExchangeStarts(StartVector::default());
        for (_, summary) in self.call_peers(peers, query).await? {
            starts.merge(&summary.starts);
        }
        self.mark_new_target(&starts).await?;
        self.prepare_for_starts(&starts).await?;
        let result = self.store_peer_state(peers, source.as_ref(), starts.clone()).await;
        if let Err(CatchUpError::LocalDisk(error)) = &result
            && error.is_write_refusal()
            && !self.disk.is_blank()
        {
            mark_rare_branch!("a disk that cannot catch up serves reads");
            // Votes count together only if their senders know each other's starts.
            starts.merge(&registers.merge_starts(StartVector::default()).await?);
            _ = registers.merge_starts(starts.clone()).await;
            self.call_peers(peers, ExchangeStarts(starts)).await?;
            registers.allow_read_votes();
            self.update_backlog(|it| it.has_refused_changes = true);
        }
        result
    }

    /// Runs the steps that write. `starts` are those that the disk and `peers` know.
    async fn store_peer_state(
        &self,
        peers: Peers,
        source: Option<&OldDisk>,
        mut starts: StartVector,
    ) -> Result<(), CatchUpError> {
        let registers = self.disk.get_registers();
        let chosen_number = self.update_backlog(|it| it.start.get_start_number(self.member));
        // A new number for each attempt would keep disturbing the reads in which the disk votes.
        if !registers.is_voting_in_reads() || starts.get_start_number(self.member) != chosen_number
        {
            starts = self.choose_start(starts);
        }
        registers.store_starts(starts.clone()).await?;
        let members = self.merge_peers(peers, starts).await?;
        self.copy_markers(Peers { members, ..peers }, source).await?;
        // An accepted change erases the evidence that a record was copied, and needs a file check.
        if self.update_backlog(|it| it.was_checked.is_none()) {
            let was_checked = self.disk.clear_checked_flag().await?;
            self.update_backlog(|it| it.was_checked = Some(was_checked));
        }
        Ok(registers.start_voting().await?)
    }

    /// Fails unless the disk may take part in a quorum of `quorum_size`, and returns the starts for
    /// its reply. A write quorum needs a start number that the disk has chosen and 8 peers have
    /// stored, so that its next one is certain to be higher.
    pub async fn extend_catch_up(&self, quorum_size: usize) -> DiskResult<StartVector> {
        let registers = self.disk.get_registers();
        loop {
            let starts = registers.get_starts()?;
            let number = starts.get_start_number(self.member);
            let (chosen_number, is_confirmed) = self.update_backlog(|it| {
                (it.start.get_start_number(self.member), it.is_start_confirmed)
            });
            if quorum_size <= READ_QUORUM || (is_confirmed && number == chosen_number) {
                return Ok(starts);
            }
            mark_rare_branch!("a disk extends its catch-up before it votes in a write quorum");
            // A peer can reveal a higher number from before a rollback, which few others know.
            let starts = match number > chosen_number {
                true => self.choose_start(starts),
                false => self.update_backlog(|it| it.start.clone()),
            };
            let starts = registers.store_starts(starts).await?;
            let peers = Peers { required_count: WRITE_PEER_COUNT, ..Peers::for_replica(self) };
            let merge = Box::pin(self.merge_peers(peers, starts));
            merge.await.map_err(|_| DiskError::NotServing(DiskState::CatchingUp))?;
        }
    }

    /// Runs `vote` once the disk may take part in a quorum of `quorum_size`. Fails if its reply has
    /// another start number than the one that permitted it.
    pub(crate) async fn run_vote<T>(
        &self,
        quorum_size: usize,
        vote: impl Future<Output = DiskResult<(T, StartVector)>>,
    ) -> DiskResult<(T, StartVector)> {
        let number = self.extend_catch_up(quorum_size).await?.get_start_number(self.member);
        let (reply, starts) = vote.await?;
        if starts.get_start_number(self.member) != number {
            return Err(DiskError::NotServing(DiskState::CatchingUp));
        }
        Ok((reply, starts))
    }

    /// Returns `starts` with a new, unconfirmed start of this disk.
    fn choose_start(&self, mut starts: StartVector) -> StartVector {
        starts.enter_epoch(self.member, self.epoch);
        starts.record_start(self.member, self.environment.generate_u64() as u32);
        self.update_backlog(|it| (it.start, it.is_start_confirmed) = (starts.clone(), false));
        starts
    }

    /// Records that 8 peers have stored `starts`, unless the disk has chosen another number since.
    fn confirm_start(&self, starts: &StartVector) {
        let number = starts.get_start_number(self.member);
        self.update_backlog(|it| {
            it.is_start_confirmed |= it.start.get_start_number(self.member) == number;
        });
    }

    /// Stores `starts` on the peers, merges them, and returns those that were merged completely.
    /// One peer is merged alone, so that a blank disk transfers each register once. The others add only
    /// recent changes, and share their fsyncs. With enough peers, it confirms the start.
    async fn merge_peers(
        &self,
        peers: Peers,
        starts: StartVector,
    ) -> Result<MemberSet, CatchUpError> {
        // A read-only peer has `starts` only in memory, which suffices to start serving reads.
        let has_stored = |summary: &PeerSummary| summary.starts.includes(&starts);
        let is_usable = |it: &PeerSummary| has_stored(it) || !self.is_serving();
        let summaries =
            self.collect_replies(peers, ExchangeStarts(starts.clone()), is_usable).await?;
        let storing: MemberSet =
            summaries.iter().filter(|(_, it)| has_stored(it)).map(|&(peer, _)| peer).collect();
        let (mut merged, mut is_full) = (MemberSet::EMPTY, false);
        let mut deadline = OptionalDeadline::default();
        let merge_peer = |(peer, summary)| self.merge_peer(peer, summary).map(move |it| (peer, it));
        let (mut waiting, mut running) = (summaries.into_iter(), FuturesUnordered::new());
        loop {
            let start_count = if merged.is_empty() { 1 } else { SET_SIZE };
            running.extend(waiting.by_ref().take(start_count).map(merge_peer));
            let step = deadline.run_step(merged.len() < peers.required_count, running.next());
            let Some(Some((peer, result))) = step.await else { break };
            match result {
                Ok(()) => merged.insert(peer),
                Err(CallError::Disk(DiskError::Full)) => is_full = true,
                Err(error) => tracing::debug!(peer, %error, "merging a peer failed"),
            }
        }
        if (merged & storing).len() >= WRITE_PEER_COUNT {
            self.confirm_start(&starts);
        }
        match peers.check_count(self, merged.len()) {
            Ok(()) => Ok(merged),
            Err(_) if is_full => Err(DiskError::Full.into()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the replies of at least the required peers, in order of arrival.
    async fn call_peers<C: DiskCall>(
        &self,
        peers: Peers,
        call: C,
    ) -> Result<Vec<(MemberIndex, C::Reply)>, StoreError> {
        self.collect_replies(peers, call, |_| true).await
    }

    /// Like [`Self::call_peers`], but a reply that fails `is_usable` counts as a failure.
    async fn collect_replies<C: DiskCall>(
        &self,
        peers: Peers,
        call: C,
        is_usable: impl Fn(&C::Reply) -> bool,
    ) -> Result<Vec<(MemberIndex, C::Reply)>, StoreError> {
        let mut pending = self.set.call_members(peers.members, &call);
        let mut replies = Vec::new();
        let mut deadline = OptionalDeadline::default();
        while let Some(Some((peer, result))) =
            deadline.run_step(replies.len() < peers.required_count, pending.next()).await
        {
            let value = result.ok().map(|reply| reply.value).filter(&is_usable);
            replies.extend(value.map(|value| (peer, value)));
        }
        peers.check_count(self, replies.len())?;
        Ok(replies)
    }
}

/// Expires [`OPTIONAL_PEER_TIMEOUT`] after the first step that is not required.
#[derive(Default)]
struct OptionalDeadline(Option<Instant>);

impl OptionalDeadline {
    /// Returns `None` if the deadline passes first.
    async fn run_step<T>(&mut self, is_required: bool, step: impl Future<Output = T>) -> Option<T> {
        if is_required {
            return Some(step.await);
        }
        let deadline = *self.0.get_or_insert(Instant::now() + OPTIONAL_PEER_TIMEOUT);
        timeout_at(deadline, step).await.ok()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CatchUpError {
    #[error(transparent)]
    Peers(#[from] StoreError),
    #[error(transparent)]
    LocalDisk(#[from] DiskError),
    #[error(transparent)]
    Source(#[from] CopyError),
    #[error(
        "another disk has replaced this one, which is from before release 0.4.0 and may predate a \
         reset; mount that one or an empty one here, and this one at another path to salvage it"
    )]
    Replaced,
}

impl CatchUpError {
    pub(crate) fn is_lack_of_space(&self) -> bool {
        matches!(
            self,
            Self::LocalDisk(DiskError::Full) | Self::Source(CopyError::Target(DiskError::Full))
        )
    }
}
