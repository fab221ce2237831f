//! Finds 9 members that hold every listed part, and rebuilds shards if there are fewer.

use std::future::ready;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::versions::{ResolvedPart, choose_holders};
use barrow_protocol::{PartDefect, StoreError};
use barrow_set_client::{Rebuild, Retry};
use barrow_types::{Manifest, MemberSet, UploadRef, WRITE_QUORUM, mark_rare_branch};
use futures::{StreamExt, stream};

use crate::located_key::LocatedKey;
use crate::manifests::StoredManifest;

/// A set has 3 members more than a write needs, and each failed round replaces at least one.
const MIN_FAILED_ROUNDS: u32 = 4;
/// Further failed rounds are repeated for this long, in which a restarted disk can return.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

pub struct HolderSearch<'a> {
    key: &'a LocatedKey,
    upload: UploadRef,
    /// Members that failed in an earlier round.
    failed_members: MemberSet,
    retry: Retry,
}

/// The members that a round could not use, and the error to report if no later round succeeds.
struct RoundFailure(MemberSet, StoreError);

impl<'a> HolderSearch<'a> {
    pub fn new(key: &'a LocatedKey, upload: UploadRef) -> Self {
        let retry = Retry::new(&key.set.environment, "finding 9 holders", SEARCH_TIMEOUT)
            .with_min_attempts(MIN_FAILED_ROUNDS);
        Self { key, upload, failed_members: MemberSet::EMPTY, retry }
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
        match self.store_on_holders(manifest, parts, respondents).await {
            Ok(stored) => Ok(stored),
            Err(RoundFailure(members, error)) => {
                mark_rare_branch!("Complete replaces a member that has failed");
                self.failed_members = self.failed_members | members;
                self.retry.wait_for_next_attempt(error).await.map(|()| None)
            }
        }
    }

    /// Returns `None` if some rebuilds failed but others succeeded, so that the members still work.
    async fn store_on_holders(
        &self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Result<Option<StoredManifest>, RoundFailure> {
        let health = self.key.set.get_health();
        let candidates =
            choose_holders(parts, respondents, self.failed_members, health.slow | health.failed);
        if candidates.len() < WRITE_QUORUM {
            let error = StoreError::from_write_quorum(self.key.set.id, candidates.len());
            return Err(RoundFailure(MemberSet::EMPTY, error));
        }
        let has_failed = &AtomicBool::new(false);
        let results: Vec<_> = stream::iter(0..parts.len())
            .take_while(|_| ready(!has_failed.load(Relaxed)))
            .map(|index| self.rebuild_shards(&parts[index], candidates))
            .buffer_unordered(Rebuild::compute_concurrency(parts, IoClass::Client))
            .inspect(|result| _ = has_failed.fetch_or(result.is_err(), Relaxed))
            .collect()
            .await;
        let has_progress = results.iter().flatten().any(|rebuilt| !rebuilt.is_empty());
        if let Some(failure) = results.into_iter().find_map(Result::err) {
            return if has_progress { Ok(None) } else { Err(failure) };
        }

        let mut stored = StoredManifest::send_manifest(self.key, manifest, candidates);
        match stored.wait_for_quorum().await {
            Ok(()) => Ok(Some(stored)),
            Err(error) => Err(RoundFailure(candidates - stored.get_members(), error)),
        }
    }

    /// Returns the members that got a shard. One that another request is rebuilding is left to it,
    /// so that the retries of a Complete share the work. Storing the manifest waits for such a
    /// shard, and verifies it.
    async fn rebuild_shards(
        &self,
        part: &ResolvedPart,
        candidates: MemberSet,
    ) -> Result<MemberSet, RoundFailure> {
        let (set, targets) = (&self.key.set, part.select_missing(candidates));
        let rebuild = Rebuild::new(self.upload, &part.info, part.holders, targets, IoClass::Client);
        let outcome = set
            .rebuild_missing_shards(rebuild)
            .await
            .map_err(|error| RoundFailure(targets, error))?;
        if !outcome.rebuilt.is_empty() {
            mark_rare_branch!("Complete rebuilds a shard");
        }
        metrics::counter!("barrow_complete_rebuilt_shards_total")
            .increment(outcome.rebuilt.len() as u64);
        if outcome.failed.is_empty() {
            return Ok(outcome.rebuilt);
        }
        let error = StoreError::from_write_quorum(set.id, (candidates - outcome.failed).len());
        Err(RoundFailure(outcome.failed, error))
    }
}

/// Fails only if a part would lack 8 shards even if every silent member had one.
fn check_parts_not_lost(parts: &[ResolvedPart], respondents: MemberSet) -> Result<(), StoreError> {
    let is_lost = |part: &&ResolvedPart| part.is_unreadable(!respondents);
    parts.iter().find(is_lost).map_or(Ok(()), |part| {
        Err(StoreError::InvalidPart { number: part.info.number, defect: PartDefect::Lost })
    })
}
