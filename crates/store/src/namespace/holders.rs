//! Finds 9 members that hold every listed part, and rebuilds shards if there are fewer.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_disk::{DiskError, IoClass};
use barrow_types::{
    Manifest, MemberIndex, MemberSet, PartInfo, PartNumber, READ_QUORUM, SetId, UploadRef,
    WRITE_QUORUM,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::manifests::StoredManifest;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::write::ResolvedPart;
use crate::{PartDefect, Store, StoreError};

/// A set has 3 members more than a write needs, and each failed round replaces at least one.
const MAX_FAILED_ROUNDS: usize = 4;
/// Parts of one upload that are rebuilt at a time.
const REBUILD_CONCURRENCY: usize = 8;

pub(super) struct HolderSearch<'a> {
    store: &'a Store,
    upload: UploadRef,
    set: SetId,
    /// Members that failed in an earlier round.
    suspects: MemberSet,
    failed_round_count: usize,
}

/// The members that a round could not use, and the error to report if no later round succeeds.
struct RoundFailure(MemberSet, StoreError);

impl<'a> HolderSearch<'a> {
    pub(super) fn new(store: &'a Store, upload: UploadRef) -> Self {
        let set = store.map.get_set(upload.register);
        Self { store, upload, set, suspects: MemberSet::EMPTY, failed_round_count: 0 }
    }

    /// Tries to store `manifest` on 9 members, given what `respondents` reported about its `parts`.
    /// Returns `None` if the caller should take a new inventory and call again.
    pub(super) async fn run_round(
        &mut self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Result<Option<StoredManifest>, StoreError> {
        check_parts_not_lost(parts, respondents)?;
        match self.place_manifest(manifest, parts, respondents).await {
            Ok(stored) => Ok(Some(stored)),
            Err(RoundFailure(members, error)) => {
                self.suspects = self.suspects | members;
                self.failed_round_count += 1;
                if self.failed_round_count < MAX_FAILED_ROUNDS { Ok(None) } else { Err(error) }
            }
        }
    }

    async fn place_manifest(
        &self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Result<StoredManifest, RoundFailure> {
        let health = self.store.get_set_health(self.set);
        let candidates =
            choose_holders(parts, respondents, self.suspects, health.slow | health.failed);
        if candidates.len() < WRITE_QUORUM {
            let error = StoreError::from_write_quorum(self.set, candidates.len());
            return Err(RoundFailure(MemberSet::EMPTY, error));
        }
        let rebuilds: Vec<_> =
            parts.iter().filter_map(|part| self.prepare_rebuild(part, candidates)).collect();
        let results = stream::iter(rebuilds).map(|call| self.request_rebuild(call));
        results.buffer_unordered(REBUILD_CONCURRENCY).try_collect::<()>().await?;

        let mut stored = self.store.send_manifest(manifest, candidates);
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
        let disk = self.store.map.get_members(self.set)[first_target];
        let failed = match self.store.call_disk(disk, &call).await.map(|reply| reply.value) {
            Ok(Ok(rebuilt)) if rebuilt == call.targets => return Ok(()),
            Ok(Ok(rebuilt)) => call.targets - rebuilt,
            Ok(Err(error)) => return Err(RoundFailure(call.targets, error)),
            Err(_) => MemberSet::from_iter([first_target]),
        };
        let available_count = WRITE_QUORUM.saturating_sub(failed.len());
        Err(RoundFailure(failed, StoreError::from_write_quorum(self.set, available_count)))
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
/// only if no other is left, and `suspects` are relied on last of all.
fn choose_holders(
    parts: &[ResolvedPart],
    respondents: MemberSet,
    suspects: MemberSet,
    unhealthy: MemberSet,
) -> MemberSet {
    let complete = parts.iter().fold(respondents, |set, part| set & (part.holders | part.pending));
    let count_missing = |member: MemberIndex| {
        parts.iter().filter(|part| !(part.holders | part.pending).contains(member)).count()
    };
    let mut members: Vec<_> = respondents.iter().collect();
    members.sort_by_cached_key(|&member| {
        (suspects.contains(member), (unhealthy - complete).contains(member), count_missing(member))
    });
    complete | members.into_iter().take(WRITE_QUORUM).collect()
}

/// Rebuilds the shards of one part. It runs on the node of the first target, so that the retries
/// of a Complete share the work whichever gateways they reach.
#[derive(Serialize, Deserialize)]
pub(super) struct RebuildShards {
    upload: UploadRef,
    part: PartInfo,
    sources: MemberSet,
    targets: MemberSet,
}

impl DiskCall for RebuildShards {
    const METHOD: &str = "complete.rebuild";
    const TIMEOUT: Duration = Duration::from_mins(5);
    /// The targets that are expected to have the shard now. Storing the manifest verifies it.
    type Reply = Result<MemberSet, StoreError>;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<Self::Reply, DiskError> {
        let Self { upload, part, sources, targets } = self;
        let lock = store.namespace.rebuild_locks.get_lock(upload, part.number);
        let _guard = lock.lock().await;
        if disk.get_part_inventory(upload, part.number).await?.committed.contains(&part) {
            return Ok(Ok(targets));
        }
        metrics::counter!("barrow_complete_rebuilt_shards_total").increment(targets.len() as u64);
        Ok(store.rebuild_part(upload, &part, sources, targets, IoClass::Client).await)
    }
}

type PartLock = tokio::sync::Mutex<()>;

/// One lock for each part that this node is rebuilding for a Complete.
#[derive(Default)]
pub(super) struct RebuildLocks(
    parking_lot::Mutex<BTreeMap<(UploadRef, PartNumber), Weak<PartLock>>>,
);

impl RebuildLocks {
    fn get_lock(&self, upload: UploadRef, number: PartNumber) -> Arc<PartLock> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&(upload, number)).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert((upload, number), Arc::downgrade(&lock));
        lock
    }
}
