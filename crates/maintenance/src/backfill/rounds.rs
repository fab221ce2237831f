//! Rebuilds the missing shards of open uploads.
//!
//! A master uploads for many minutes, during which one disk after another may restart, be emptied
//! or be skipped. Its parts must survive that, and Complete should find its holders ready.

use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::{ResolvedPart, choose_holders};
use barrow_set_client::Rebuild;
use barrow_types::{MemberSet, READ_QUORUM, UploadRef};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::maintained::MaintainedReplica;

/// The names of the other workers of backfill start with this one.
pub(super) const BACKFILL_WORKER: &str = "backfill";
/// A round starts no shard after this long, so that a more urgent upload need not wait for it, and
/// no inventory goes stale.
const ROUND_DURATION: Duration = Duration::from_secs(20);
/// One pass restores a quorum, one adds the other members, and one records the result.
const MAX_PASS_COUNT: usize = 3;
const UPLOAD_CONCURRENCY: usize = 32;
/// Admission lets the write delay reach this only while parts wait for most of the queue timeout.
const OVERLOAD_WRITE_DELAY: Duration = Duration::from_secs(5);

pub(crate) async fn run_backfill_rounds(replica: &MaintainedReplica) {
    let worker = replica.workers.register_worker(BACKFILL_WORKER);
    loop {
        replica.backfill.round_requested.notified().await;
        if replica.is_serving() {
            worker.track_run(BackfillRound::new(replica).run_uploads()).await;
        }
    }
}

/// Returns the class of the rebuilds that give an upload 9 holders. Complete would otherwise make
/// them at client priority, but it can wait for them, whereas an upload fails if a part waits too long.
fn select_quorum_class(write_delay: Duration) -> IoClass {
    if write_delay < OVERLOAD_WRITE_DELAY { IoClass::Client } else { IoClass::Repair }
}

struct BackfillRound<'a> {
    replica: &'a MaintainedReplica,
    deadline: Instant,
    /// The members that get no rebuilt shards. A slow one gets them when clients do not write.
    excluded: MemberSet,
    /// The uploads of one I/O class share `Rebuild::MAX_CONCURRENCY` permits.
    client_permits: Semaphore,
    repair_permits: Semaphore,
}

impl<'a> BackfillRound<'a> {
    fn new(replica: &'a MaintainedReplica) -> Self {
        let health = replica.set.get_health();
        let is_loaded = replica.has_write_load();
        Self {
            replica,
            deadline: Instant::now() + ROUND_DURATION,
            excluded: if is_loaded { health.failed | health.slow } else { health.failed },
            client_permits: Semaphore::new(Rebuild::MAX_CONCURRENCY),
            repair_permits: Semaphore::new(Rebuild::MAX_CONCURRENCY),
        }
    }

    /// Fails while the rebuilds of an upload keep failing.
    async fn run_uploads(&self) -> Result<(), String> {
        let tracker = &self.replica.backfill.tracker;
        let live = tracker.lock().get_live_members();
        let uploads = tracker.lock().list_rebuilds(live - self.excluded);
        let run_upload = |upload| async move {
            for _ in 0..MAX_PASS_COUNT {
                if Instant::now() >= self.deadline {
                    break;
                }
                let Some(result) = self.backfill_upload(upload).await else { break };
                let has_failed = result.is_err();
                tracker.lock().record_rebuild(upload, result.err());
                if has_failed {
                    metrics::counter!("barrow_repair_failures_total").increment(1);
                    break;
                }
            }
        };
        stream::iter(uploads).for_each_concurrent(UPLOAD_CONCURRENCY, run_upload).await;
        tracker.lock().find_repair_error().map_or(Ok(()), Err)
    }

    /// Returns `None` if no rebuild was started, and an error if all of them failed.
    async fn backfill_upload(&self, upload: UploadRef) -> Option<Result<(), String>> {
        let (respondents, mut parts) = self.replica.examine_upload(upload).await.ok()?;
        parts.retain(|part| part.get_sources().len() >= READ_QUORUM);
        parts.sort_by_key(|part| (part.holders | part.pending).len());
        let health = self.replica.set.get_health();
        let live = respondents - health.failed;
        // The reserve of a full member is for Complete, because an open upload may never fit.
        let part_size = parts.iter().map(|part| part.info.size).fold(0, u64::max);
        let avoided = health.slow | self.replica.set.list_full_members(part_size);
        let quorum_members = choose_holders(&parts, live, MemberSet::EMPTY, avoided) - avoided;
        let class = select_quorum_class(self.replica.backfill.tracker.lock().get_write_delay());
        let mut result = self.rebuild_parts(upload, &parts, quorum_members, class).await;
        // A member that cannot be written must not keep the others from getting their shards.
        if !matches!(result, Some(Ok(()))) {
            let members = live - self.excluded;
            result = self.rebuild_parts(upload, &parts, members, IoClass::Repair).await.or(result);
        }
        if let Some(Err(_)) = result {
            let _ = timeout(ROUND_DURATION, self.record_losses(upload, &parts, respondents)).await;
        }
        result
    }

    /// Tells the tracker which of `parts` have a stripe that their discarded shards cannot complete.
    async fn record_losses(
        &self,
        upload: UploadRef,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) {
        for part in parts {
            if self.replica.set.check_part(upload, part, respondents).await == Availability::Lost {
                self.replica.backfill.tracker.lock().record_loss(upload, part);
            }
        }
    }

    async fn rebuild_parts(
        &self,
        upload: UploadRef,
        parts: &[ResolvedPart],
        members: MemberSet,
        class: IoClass,
    ) -> Option<Result<(), String>> {
        let permits =
            if class == IoClass::Client { &self.client_permits } else { &self.repair_permits };
        let concurrency = Rebuild::compute_concurrency(parts, class);
        let rebuild_part = |index: usize| async move {
            let part = &parts[index];
            let targets = part.select_missing(members);
            if targets.is_empty() {
                return None;
            }
            let _permits =
                permits.acquire_many((Rebuild::MAX_CONCURRENCY / concurrency) as u32).await;
            if Instant::now() >= self.deadline {
                return None;
            }
            self.rebuild_shards(upload, part, targets, class).await.transpose()
        };
        let results = stream::iter(0..parts.len()).map(rebuild_part).buffer_unordered(concurrency);
        results.collect::<Vec<_>>().await.into_iter().flatten().reduce(Result::or)
    }

    /// Returns `None` if every target expects its shard from elsewhere, as from a hint.
    async fn rebuild_shards(
        &self,
        upload: UploadRef,
        ResolvedPart { info, holders, .. }: &ResolvedPart,
        targets: MemberSet,
        class: IoClass,
    ) -> Result<Option<()>, String> {
        let number = info.number;
        let rebuild = Rebuild::new(upload, info, *holders, targets, class);
        let outcome = self
            .replica
            .set
            .rebuild_missing_shards(rebuild)
            .await
            .map_err(|error| format!("part {number} cannot be rebuilt: {error}"))?;
        if outcome.failed == targets {
            let disks = self.replica.set.describe_members(targets).join(", ");
            return Err(format!(
                "{disks}: the rebuilt shard of part {number} could not be written"
            ));
        }
        metrics::counter!("barrow_backfill_rebuilt_shards_total")
            .increment(outcome.rebuilt.len() as u64);
        Ok((outcome.busy != targets).then_some(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilds_for_a_quorum_have_client_priority_at_saturation_but_not_in_overload() {
        assert_eq!(select_quorum_class(Duration::from_secs(4)), IoClass::Client);
        assert_eq!(select_quorum_class(Duration::from_millis(5500)), IoClass::Repair);
    }
}
