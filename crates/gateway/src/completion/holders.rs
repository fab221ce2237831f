//! Finds 9 members that hold every listed part, and rebuilds shards if there are fewer.

use std::future::ready;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_disk_types::IoClass;
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::{ResolvedPart, choose_holders};
use barrow_protocol::{PartDefect, StoreError};
use barrow_set_client::{Rebuild, Retry};
use barrow_types::{
    Manifest, MemberSet, PartInfo, READ_QUORUM, UploadRef, WRITE_QUORUM, mark_rare_branch,
};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::hint_wait::{HintWait, SAFE_HOLDER_COUNT};
use crate::located_key::LocatedKey;
use crate::manifests::StoredManifest;

/// A set has 3 members more than a write needs, and each failed round replaces at least one.
const MIN_FAILED_ROUNDS: u32 = 4;
/// Further failed rounds are repeated for this long, in which a restarted disk can return.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long rounds without progress wait for a part to have 8 reachable shards again.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a running round checks whether it still needs its rebuilds.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// The longest wait for a healthy member whose manifest is behind its queue.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(6);

pub struct HolderSearch<'a> {
    key: &'a LocatedKey,
    upload: UploadRef,
    /// Members that failed in an earlier round.
    failed_members: MemberSet,
    /// These limit each kind of [`RoundFailure`] since the last round that made progress.
    member_retry: Option<Retry>,
    source_retry: Option<Retry>,
    hint_wait: HintWait<'a>,
}

/// Each variant has the error to report if no later round succeeds.
enum RoundFailure {
    /// The round could not use these members.
    Members(MemberSet, StoreError),
    /// Under 8 shards of a part could be read, although the set has a write quorum.
    Sources(StoreError),
}

impl<'a> HolderSearch<'a> {
    pub fn new(key: &'a LocatedKey, upload: UploadRef, upload_duration: Duration) -> Self {
        Self {
            key,
            upload,
            failed_members: MemberSet::EMPTY,
            member_retry: None,
            source_retry: None,
            hint_wait: HintWait::new(&key.set, upload, upload_duration),
        }
    }

    /// Tries to store `manifest` on 9 members, given what `respondents` reported about its `parts`.
    /// Returns `None` if the caller should take a new inventory and call again.
    pub(crate) async fn run_round(
        &mut self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Result<Option<StoredManifest>, StoreError> {
        check_parts_not_lost(parts, respondents)?;
        let (candidates, is_obsolete) = (self.choose_candidates(parts, respondents), &false.into());
        let (failed, unhealthy) = (self.failed_members, self.find_unhealthy_members());
        if self.hint_wait.wait_for_hints(parts, respondents, failed, unhealthy).await {
            return Ok(None);
        }
        let result = tokio::select! {
            biased;
            result = self.store_on_candidates(manifest, parts, respondents, candidates, is_obsolete) => result,
            stored = self.store_on_other_holders(manifest, candidates, is_obsolete) => Ok(Some(stored)),
        };
        let create_retry = |timeout| {
            Retry::new(&self.key.set.environment, "finding 9 holders", timeout)
                .with_min_attempts(MIN_FAILED_ROUNDS)
        };
        let (retry, error) = match result {
            Ok(stored) => {
                (self.member_retry, self.source_retry) = (None, None);
                return Ok(stored);
            }
            Err(RoundFailure::Members(_, error @ StoreError::InvalidPart { .. })) => {
                return Err(error);
            }
            Err(RoundFailure::Members(members, error)) => {
                mark_rare_branch!("Complete replaces a member that has failed");
                self.failed_members = self.failed_members | members;
                (self.member_retry.get_or_insert_with(|| create_retry(SEARCH_TIMEOUT)), error)
            }
            Err(RoundFailure::Sources(error)) => {
                (self.source_retry.get_or_insert_with(|| create_retry(SOURCE_TIMEOUT)), error)
            }
        };
        retry.wait_for_next_attempt(error).await.map(|()| None)
    }

    /// Returns whether another round should replace a member that has not stored the manifest, as when a
    /// fault has just moved to it. That is worth its time if `stored` lacks a safe number of holders.
    pub(crate) fn replace_late_members(&mut self, stored: &StoredManifest) -> bool {
        let (holders, recipients) = (stored.get_members(), stored.get_recipients());
        let late = recipients - holders - self.failed_members;
        let others = !(recipients | self.failed_members | self.find_unhealthy_members());
        if holders.len() >= SAFE_HOLDER_COUNT || late.is_empty() || others.is_empty() {
            return false;
        }
        self.failed_members = self.failed_members | late;
        self.hint_wait.restart_safe_limit();
        true
    }

    /// Returns whether the next round would have to rebuild a shard of `parts`.
    pub(crate) fn needs_rebuilds(&self, parts: &[ResolvedPart], respondents: MemberSet) -> bool {
        let candidates = self.choose_candidates(parts, respondents);
        parts.iter().any(|part| !part.select_missing(candidates).is_empty())
    }

    fn choose_candidates(&self, parts: &[ResolvedPart], respondents: MemberSet) -> MemberSet {
        choose_holders(parts, respondents, self.failed_members, self.find_unhealthy_members())
    }

    fn find_unhealthy_members(&self) -> MemberSet {
        let health = self.key.set.get_health();
        health.slow | health.failed | self.key.set.list_full_members(0)
    }

    /// Repeats the inventory during a long round, and returns once 9 members have every part without
    /// its rebuilds, as after a restart. Sets `is_obsolete` if other `candidates` are cheaper by now.
    async fn store_on_other_holders(
        &self,
        manifest: &Manifest,
        candidates: MemberSet,
        is_obsolete: &AtomicBool,
    ) -> StoredManifest {
        loop {
            sleep(REVIEW_INTERVAL).await;
            let Ok(mut resolved) = self.key.set.resolve_parts(self.upload).await else { continue };
            let take_part =
                |info: &PartInfo| resolved.parts.remove(&info.number).filter(|it| it.info == *info);
            let parts: Option<Vec<_>> = manifest.parts.iter().map(take_part).collect();
            let Some(parts) = parts else { continue };
            let respondents = resolved.respondents.get_members();
            let holders = parts.iter().fold(respondents, |common, part| common & part.holders);
            let is_planned = ((holders & candidates) - self.failed_members).len() >= WRITE_QUORUM;
            if holders.len() >= WRITE_QUORUM && !is_planned {
                let mut stored = StoredManifest::send_manifest(self.key, manifest, holders);
                if stored.wait_for_quorum().await.is_ok() {
                    return stored;
                }
            }
            let replaced = candidates - self.choose_candidates(&parts, respondents);
            is_obsolete.fetch_or(!replaced.is_empty(), Relaxed);
        }
    }

    /// Returns `None` if some rebuilds failed but others succeeded, so that the members still work,
    /// or if `is_obsolete` has kept some from starting.
    async fn store_on_candidates(
        &self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
        candidates: MemberSet,
        is_obsolete: &AtomicBool,
    ) -> Result<Option<StoredManifest>, RoundFailure> {
        if candidates.len() < WRITE_QUORUM {
            let error = StoreError::from_write_quorum(self.key.set.id, candidates.len());
            return Err(RoundFailure::Members(MemberSet::EMPTY, error));
        }
        // Shards that cannot make their disk a holder would take the reserve from other uploads.
        let full_members = self.key.set.list_incompletable_members(candidates, parts);
        if !full_members.is_empty() {
            let usable_count = (candidates - full_members).len();
            let error = StoreError::from_write_quorum(self.key.set.id, usable_count);
            return Err(RoundFailure::Members(full_members, error));
        }
        let results: Vec<_> = stream::iter(0..parts.len())
            .take_while(|_| ready(!is_obsolete.load(Relaxed)))
            .map(|index| self.rebuild_shards(&parts[index], respondents, candidates))
            .buffer_unordered(Rebuild::compute_concurrency(parts, IoClass::Client))
            .inspect(|result| _ = is_obsolete.fetch_or(result.is_err(), Relaxed))
            .collect()
            .await;
        let has_progress = results.iter().flatten().any(|rebuilt| !rebuilt.is_empty());
        let has_skipped_parts = results.len() < parts.len();
        if let Some(failure) = results.into_iter().find_map(Result::err) {
            return if has_progress { Ok(None) } else { Err(failure) };
        }
        // A member that has been offered hints since the round began has refused their rebuilds.
        let incomplete = parts.iter().map(|part| part.select_missing(candidates));
        let incomplete = incomplete.fold(MemberSet::EMPTY, |all, members| all | members);
        if has_skipped_parts
            || !self
                .key
                .set
                .expedite_hints(self.upload, incomplete, Duration::MAX)
                .await
                .0
                .is_empty()
        {
            return Ok(None);
        }

        let mut stored = StoredManifest::send_manifest(self.key, manifest, candidates)
            .with_queue_delay(MAX_QUEUE_DELAY);
        match stored.wait_for_quorum().await {
            Ok(()) => Ok(Some(stored)),
            Err(error) => Err(RoundFailure::Members(candidates - stored.get_members(), error)),
        }
    }

    /// Returns the members that got a shard. One that another request is rebuilding is left to it,
    /// so that the retries of a Complete share the work. Storing the manifest waits for such a
    /// shard, and verifies it.
    async fn rebuild_shards(
        &self,
        part: &ResolvedPart,
        respondents: MemberSet,
        candidates: MemberSet,
    ) -> Result<MemberSet, RoundFailure> {
        let (set, targets) = (&self.key.set, part.select_missing(candidates));
        let rebuild = Rebuild::new(self.upload, &part.info, part.holders, targets, IoClass::Client);
        let outcome = match set.rebuild_missing_shards(rebuild).await {
            Ok(outcome) => outcome,
            Err(_)
                if set.check_part(self.upload, part, respondents).await == Availability::Lost =>
            {
                return Err(RoundFailure::Members(targets, describe_loss(part)));
            }
            Err(error @ StoreError::NoQuorum { .. }) => return Err(RoundFailure::Sources(error)),
            Err(error) => return Err(RoundFailure::Members(targets, error)),
        };
        if !outcome.rebuilt.is_empty() {
            mark_rare_branch!("Complete rebuilds a shard");
        }
        metrics::counter!("barrow_complete_rebuilt_shards_total")
            .increment(outcome.rebuilt.len() as u64);
        if outcome.failed.is_empty() {
            return Ok(outcome.rebuilt);
        }
        let error = StoreError::from_write_quorum(set.id, (candidates - outcome.failed).len());
        Err(RoundFailure::Members(outcome.failed, error))
    }
}

/// Stores the `manifest` of a PutObject on 9 members, after a failure has left only `holders`. The write may
/// have skipped members that work, and 8 shards give one of those its own.
pub(crate) async fn replace_lost_holder(
    key: &LocatedKey,
    manifest: &Manifest,
    holders: MemberSet,
) -> Option<StoredManifest> {
    if holders.len() < READ_QUORUM {
        return None;
    }
    let parts = [ResolvedPart::new(manifest.parts[0].clone(), holders, MemberSet::EMPTY)];
    let mut search = HolderSearch::new(key, key.get_upload_ref(manifest.upload_id), Duration::ZERO);
    loop {
        let respondents = holders | !key.set.get_health().failed;
        if let Some(stored) = search.run_round(manifest, &parts, respondents).await.ok()? {
            return Some(stored);
        }
    }
}

/// Fails only if a part would lack 8 shards even if every silent member had one.
fn check_parts_not_lost(parts: &[ResolvedPart], respondents: MemberSet) -> Result<(), StoreError> {
    let is_lost = |part: &&ResolvedPart| part.is_unreadable(!respondents);
    parts.iter().find(is_lost).map_or(Ok(()), |part| Err(describe_loss(part)))
}

fn describe_loss(part: &ResolvedPart) -> StoreError {
    StoreError::InvalidPart { number: part.info.number, defect: PartDefect::Lost }
}
