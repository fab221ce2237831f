//! Finds 9 members that hold every listed part, and rebuilds shards if there are fewer.

use barrow_protocol::messages::RebuildShards;
use barrow_protocol::versions::ResolvedPart;
use barrow_protocol::{PartDefect, StoreError};
use barrow_types::{Manifest, MemberIndex, MemberSet, READ_QUORUM, UploadRef, WRITE_QUORUM};
use futures::{StreamExt, TryStreamExt, stream};

use crate::locate::LocatedKey;
use crate::manifests::StoredManifest;

/// A set has 3 members more than a write needs, and each failed round replaces at least one.
const MAX_FAILED_ROUNDS: usize = 4;
/// Parts of one upload that are rebuilt at a time.
const REBUILD_CONCURRENCY: usize = 8;

pub struct HolderSearch<'a> {
    key: &'a LocatedKey,
    upload: UploadRef,
    /// Members that failed in an earlier round.
    failed_members: MemberSet,
    failed_round_count: usize,
}

/// The members that a round could not use, and the error to report if no later round succeeds.
struct RoundFailure(MemberSet, StoreError);

impl<'a> HolderSearch<'a> {
    pub fn new(key: &'a LocatedKey, upload: UploadRef) -> Self {
        Self { key, upload, failed_members: MemberSet::EMPTY, failed_round_count: 0 }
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
            Ok(stored) => Ok(Some(stored)),
            Err(RoundFailure(members, error)) => {
                self.failed_members = self.failed_members | members;
                self.failed_round_count += 1;
                if self.failed_round_count < MAX_FAILED_ROUNDS { Ok(None) } else { Err(error) }
            }
        }
    }

    async fn store_on_holders(
        &self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Result<StoredManifest, RoundFailure> {
        let health = self.key.set.get_health();
        let candidates =
            choose_holders(parts, respondents, self.failed_members, health.slow | health.failed);
        if candidates.len() < WRITE_QUORUM {
            let error = StoreError::from_write_quorum(self.key.set.id, candidates.len());
            return Err(RoundFailure(MemberSet::EMPTY, error));
        }
        let rebuilds: Vec<_> =
            parts.iter().filter_map(|part| self.prepare_rebuild(part, candidates)).collect();
        let results = stream::iter(rebuilds).map(|call| self.request_rebuild(call));
        results.buffer_unordered(REBUILD_CONCURRENCY).try_collect::<()>().await?;

        let mut stored = StoredManifest::send_manifest(self.key, manifest, candidates);
        match stored.wait_for_quorum().await {
            Ok(()) => Ok(stored),
            Err(error) => Err(RoundFailure(candidates - stored.get_members(), error)),
        }
    }

    fn prepare_rebuild(&self, part: &ResolvedPart, candidates: MemberSet) -> Option<RebuildShards> {
        let (upload, sources) = (self.upload, part.holders);
        let targets = candidates - part.holders - part.pending;
        (!targets.is_empty()).then(|| RebuildShards {
            upload,
            part: part.info.clone(),
            sources,
            targets,
        })
    }

    async fn request_rebuild(&self, call: RebuildShards) -> Result<(), RoundFailure> {
        let Some(first_target) = call.targets.iter().next() else { return Ok(()) };

        let failed =
            match self.key.set.call_member(first_target, &call).await.map(|reply| reply.value) {
                Ok(Ok(rebuilt)) if rebuilt == call.targets => return Ok(()),
                Ok(Ok(rebuilt)) => call.targets - rebuilt,
                Ok(Err(error)) => return Err(RoundFailure(call.targets, error)),
                Err(_) => MemberSet::from_iter([first_target]),
            };
        let available_count = WRITE_QUORUM.saturating_sub(failed.len());
        Err(RoundFailure(failed, StoreError::from_write_quorum(self.key.set.id, available_count)))
    }
}

/// Fails only if a part would lack 8 shards even if every silent member had one.
fn check_parts_not_lost(parts: &[ResolvedPart], respondents: MemberSet) -> Result<(), StoreError> {
    let is_lost =
        |part: &&ResolvedPart| (part.holders | part.pending | !respondents).len() < READ_QUORUM;
    parts.iter().find(is_lost).map_or(Ok(()), |part| {
        Err(StoreError::InvalidPart { number: part.info.number, defect: PartDefect::Lost })
    })
}

/// Returns the members of `respondents` that have or are writing every shard and, if they do not
/// make a quorum, those that are cheapest to complete. Shards are rebuilt on an `unhealthy` member
/// only if no other is left, and `failed_members` are relied on last of all.
fn choose_holders(
    parts: &[ResolvedPart],
    respondents: MemberSet,
    failed_members: MemberSet,
    unhealthy: MemberSet,
) -> MemberSet {
    let complete = parts.iter().fold(respondents, |set, part| set & (part.holders | part.pending));
    let count_missing = |member: MemberIndex| {
        parts.iter().filter(|part| !(part.holders | part.pending).contains(member)).count()
    };
    let mut members: Vec<_> = respondents.iter().collect();
    members.sort_by_cached_key(|&member| {
        (
            failed_members.contains(member),
            (unhealthy - complete).contains(member),
            count_missing(member),
        )
    });
    complete | members.into_iter().take(WRITE_QUORUM).collect()
}
