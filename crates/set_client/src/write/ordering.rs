//! Orders an attempt among the others of its part, by the rules of [`barrow_protocol::versions`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Permit;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CommitReceipts, Record, ShardTarget};
use barrow_protocol::versions::{
    CLOCK_TOLERANCE, OpeningStates, Precedence, Rank, RequestTiming, SigningTime,
    build_version_above, compare_with_overlaps, has_other_content, is_first, rank_attempt,
};
use barrow_types::{PartInfo, PartVersion, WRITE_QUORUM, mark_rare_branch};
use futures::future::{Either, poll_immediate, select};
use tokio::time::{Instant, sleep};

use super::resolve::Inventories;
use crate::client::SetClient;
use crate::retry::Retry;

/// How long an attempt competes with overlapping ones for the highest marker.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(20);
/// The last read before an acknowledgement is repeated if it takes longer, as when the node is paused.
const MAX_INVENTORY_AGE: Duration = Duration::from_secs(1);
/// How long the refusal of a stale request waits. Its retry is then signed in a later second, and
/// an abandoned request is cancelled before it can make another one look like a retry.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// How long a request that may have been abandoned waits before it replaces other content. The
/// close of its connection follows its last byte, and cancels it.
const DISCONNECT_DELAY: Duration = Duration::from_secs(2);

/// An attempt whose body has been verified.
pub(super) struct AttemptOrdering {
    pub set: SetClient,
    pub target: ShardTarget,
    pub part: PartInfo,
    pub signing_time: SigningTime,
    pub permit: Arc<Permit>,
    pub opening: OpeningStates,
    /// The highest version that existed before the body ended, including that of `part`.
    pub highest_known: PartVersion,
    /// The time that the attempt has waited for a disconnect.
    pub delay: Duration,
}

impl AttemptOrdering {
    /// Returns false if the attempt is stale.
    pub async fn check_before_commit(
        &mut self,
        at_body_end: &Inventories,
    ) -> Result<bool, StoreError> {
        let mut precedence = Precedence::Immediate;
        if has_other_content(&self.part, &self.opening.list_inventories()) {
            let timing = self.read_timing().await?;
            precedence = self.opening.compare_with_predecessors(&self.part, &timing);
        }
        precedence = precedence.max(self.compare_with_overlaps(at_body_end).await?);
        Ok(self.wait_for_precedence(precedence).await)
    }

    /// Lets a replacement win after its 9 `commits`. A first attempt has won already.
    pub async fn mark_attempt(
        mut self,
        commits: CommitReceipts,
    ) -> Result<StoredAttempt, StoreError> {
        if !is_first(self.part.version) {
            // Of two attempts that read after their commits, at least one sees the other.
            self.check_overlaps(&self.read_inventories().await?).await?;
            self.set.store_marker(self.target, self.part.clone(), &commits).await?;
        }
        let retry = Retry::new(&self.set.environment, "ordering the attempts", OVERLAP_TIMEOUT);
        Ok(StoredAttempt { marker: self.part.clone(), ordering: self, commits, retry })
    }

    /// Records the refusal, which admits the client's retry, and returns the error for it.
    pub async fn refuse_attempt(&self) -> StoreError {
        sleep(REFUSAL_DELAY).await;
        let store_refusal = async {
            let highest = self.read_inventories().await?.find_highest_version(&self.part);
            let version = build_version_above(highest, self.set.environment.generate_u64());
            let refusal = Record::Refusal(PartInfo { version, ..self.part.clone() });
            self.set.store_record(self.target.upload, refusal, WRITE_QUORUM, None).await
        };
        store_refusal.await.err().unwrap_or(StoreError::StalePart { number: self.part.number })
    }

    async fn check_overlaps(&mut self, inventories: &Inventories) -> Result<(), StoreError> {
        let precedence = self.compare_with_overlaps(inventories).await?;
        match self.wait_for_precedence(precedence).await {
            true => Ok(()),
            false => Err(self.refuse_attempt().await),
        }
    }

    async fn compare_with_overlaps(
        &self,
        inventories: &Inventories,
    ) -> Result<Precedence, StoreError> {
        let replies = inventories.list_replies();
        if !has_other_content(&self.part, &replies) {
            return Ok(Precedence::Immediate);
        }
        let (timing, last_predecessor) =
            (self.read_timing().await?, self.opening.find_last_predecessor());
        Ok(compare_with_overlaps(&self.part, &timing, last_predecessor, &replies))
    }

    /// Returns false if the attempt is stale.
    async fn wait_for_precedence(&mut self, precedence: Precedence) -> bool {
        if precedence == Precedence::AfterDelay && self.delay.is_zero() {
            self.delay = DISCONNECT_DELAY;
            sleep(self.delay).await;
        }
        precedence != Precedence::Stale
    }

    async fn read_timing(&self) -> Result<RequestTiming, StoreError> {
        let requested_at = Instant::now();
        let now = self.set.read_clock().await?;
        // The reading is as old as its replies, so a conflicting attempt can be correctly signed later.
        let max_signing_time = now.add_duration(requested_at.elapsed() + CLOCK_TOLERANCE);
        let age = self.permit.get_request_age();
        Ok(RequestTiming {
            signing_time: self.signing_time,
            arrival: now.subtract_duration(age),
            age: age.saturating_sub(self.delay),
            max_signing_time,
        })
    }

    /// Reads the inventories beside `check`. The result is that of a read which has ended last.
    async fn read_final_inventories(
        &self,
        check: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<Inventories, StoreError> {
        let mut requested_at = Instant::now();
        let (check, read) = (pin!(check), pin!(self.read_inventories()));
        let inventories = match self.set.combine_calls(select(check, read)).await {
            Either::Left((checked, read)) => {
                checked?;
                read.await?
            }
            // The replies that have ended the read may also end the check.
            Either::Right((inventories, mut check)) => match poll_immediate(&mut check).await {
                Some(checked) => checked.and(inventories)?,
                None => {
                    check.await?;
                    requested_at = Instant::now();
                    self.read_inventories().await?
                }
            },
        };
        match requested_at.elapsed() > MAX_INVENTORY_AGE {
            true => self.read_inventories().await,
            false => Ok(inventories),
        }
    }

    async fn read_inventories(&self) -> Result<Inventories, StoreError> {
        self.set.read_part_inventories(self.target.upload, self.part.number).await
    }
}

/// An attempt with 9 shards and 9 votes, which an overlapping one may have overtaken.
pub struct StoredAttempt {
    ordering: AttemptOrdering,
    /// Readers find its shards under their original version, as those of any equal attempt.
    marker: PartInfo,
    commits: CommitReceipts,
    retry: Retry,
}

impl StoredAttempt {
    /// Returns the part if it is the winner, which must be the last step before its acknowledgement.
    /// Otherwise it stores a higher marker and returns `None`, and the caller repeats the call. Neither
    /// happens before `check_upload` has succeeded.
    pub async fn confirm_winner(
        &mut self,
        check_upload: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<Option<PartInfo>, StoreError> {
        let Self { ordering, marker, commits, retry } = self;
        let inventories = Box::pin(ordering.read_final_inventories(check_upload)).await?;
        let (signing_time, counter) = (ordering.signing_time, ordering.highest_known.counter);
        match rank_attempt(marker, signing_time, counter, &inventories.list_replies()) {
            Rank::Highest => Ok(Some(ordering.part.clone())),
            Rank::Superseded => Err(ordering.refuse_attempt().await),
            Rank::Below(version) => {
                mark_rare_branch!("a part outranks an overlapping one");
                ordering.check_overlaps(&inventories).await?;
                retry.wait_for_next_attempt(StoreError::Contended).await?;
                let random = ordering.set.environment.generate_u64();
                marker.version = build_version_above(version, random);
                ordering
                    .set
                    .store_marker(ordering.target, marker.clone(), commits)
                    .await
                    .map(|()| None)
            }
        }
    }
}
