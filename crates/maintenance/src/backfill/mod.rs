//! Watches the parts of open uploads, reports them to status, and returns them to 12 shards and
//! markers.
//!
//! No gateway sees all parts of an upload, so the coordinator of each set does the work.
//! It asks the members which uploads have changed (`changes`), takes the inventories of those, and
//! keeps the results in the upload tracker, from which `rounds` selects the shards to rebuild. An idle
//! upload therefore costs almost nothing. Any other member runs the same examination when status
//! asks it. If two members are coordinators at once, work is repeated but not harmed.

pub(crate) mod changes;
pub(crate) mod rounds;

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::StoreError;
use barrow_protocol::records::KeyRecord;
use barrow_protocol::versions::{MissingMarkers, ResolvedPart};
use barrow_set_client::{InventoryWait, ResolvedParts};
use barrow_types::{MemberSet, READ_QUORUM, UploadRef};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use self::rounds::{BACKFILL_WORKER, run_backfill_rounds};
use crate::maintained::MaintainedReplica;

const INVENTORY_WORKER: &str = "backfill-inventory";
pub const POLL_INTERVAL: Duration = Duration::from_secs(5);
const EXAMINATION_CONCURRENCY: usize = 16;
/// How long a poll waits for the examinations that are due. They continue afterwards.
const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(4);
const EXAMINATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Each poll also examines this many unchanged uploads, to find files that have disappeared.
const AUDITS_PER_POLL: usize = 8;

/// Runs while the disk is open.
pub(crate) async fn run_backfill(replica: Arc<MaintainedReplica>) {
    tokio::join!(biased; run_polls(&replica), run_examinations(&replica), run_backfill_rounds(&replica));
}

async fn run_polls(replica: &MaintainedReplica) {
    let state = &replica.backfill;
    let worker = replica.workers.register_worker("backfill-poll");
    let backfill = replica.workers.register_worker(BACKFILL_WORKER);
    let inventory = replica.workers.register_worker(INVENTORY_WORKER);
    let quota_worker = replica.workers.register_worker("quota-reports");
    loop {
        replica.environment.sleep_until_tick(POLL_INTERVAL).await;
        if !replica.is_serving() || !replica.set.is_coordinator(replica.member, &backfill).await {
            // Earlier failures no longer matter, because the work is another member's.
            worker.record_success();
            backfill.record_success();
            inventory.record_success();
            quota_worker.record_success();
            continue;
        }
        let interval = replica.config.repair.inventory_interval;
        state.tracker.lock().schedule_audits(interval, AUDITS_PER_POLL);
        if worker.track_run(replica.refresh_uploads(MemberSet::ALL, None)).await.is_some() {
            state.round_requested.notify_one();
            quota_worker.track_run(replica.report_quota_usage()).await;
        }
    }
}

async fn run_examinations(replica: &MaintainedReplica) {
    let state = &replica.backfill;
    let worker = &replica.workers.register_worker(INVENTORY_WORKER);
    loop {
        state.examination_requested.notified().await;
        while replica.is_serving()
            && let uploads = { state.tracker.lock().list_due_uploads(Instant::now()) }
            && !uploads.is_empty()
        {
            // The deadline lets active uploads overtake a long backlog of idle ones.
            stream::iter(uploads)
                .take_until(sleep(POLL_INTERVAL))
                .for_each_concurrent(EXAMINATION_CONCURRENCY, |upload| async move {
                    worker.track_run(replica.examine_upload(upload)).await;
                })
                .await;
        }
        if !state.tracker.lock().has_scheduled_examinations() {
            worker.record_success();
        }
    }
}

impl MaintainedReplica {
    /// Brings the tracker up to date, and returns those of `members` that answered. It examines the
    /// uploads that may lack a shard from before `barrier` even if they are not due.
    pub(crate) async fn refresh_uploads(
        &self,
        members: MemberSet,
        barrier: Option<Instant>,
    ) -> DiskResult<MemberSet> {
        let state = &self.backfill;
        let live = self.poll_changes(members).await?;
        let polled_at = Instant::now();
        let examine_due_uploads = async {
            loop {
                if let Some(barrier) = barrier {
                    state.tracker.lock().schedule_before_barrier(barrier, polled_at);
                }
                state.examination_requested.notify_one();
                if !state.tracker.lock().is_examining(polled_at) {
                    return;
                }
                sleep(EXAMINATION_CHECK_INTERVAL).await;
            }
        };
        if live.len() >= READ_QUORUM && self.disk.check_serving().is_ok() {
            let _ = timeout(EXAMINATION_TIMEOUT, examine_due_uploads).await;
        }
        Ok(live)
    }

    /// Takes the inventories of `upload`, records them, and returns the respondents and the parts.
    /// It first copies the markers that holders lack, so that no rebuilt shard counts without one.
    pub(crate) async fn examine_upload(
        &self,
        upload: UploadRef,
    ) -> Result<(MemberSet, Vec<ResolvedPart>), StoreError> {
        let examination = self.backfill.tracker.lock().start_examination(upload);
        // The name is only a label. An unreadable record must not hide the upload.
        let record = self.read_local_record(upload.register).await.unwrap_or_default();
        // A PutObject has acknowledged nothing while its upload is open.
        let result = match record.find_upload(upload.id) {
            Some(open) if open.get_settings().is_none() => {
                Ok((MemberSet::ALL, Vec::new(), MissingMarkers::new()))
            }
            _ => self.read_parts(upload).await,
        };
        let (mut result, mut missing_markers) = match result {
            Ok((respondents, parts, missing)) => (Ok((respondents, parts)), missing),
            Err(error) => (Err(error), MissingMarkers::new()),
        };
        let lacks_shard = result.as_ref().is_ok_and(|(respondents, parts)| {
            parts.iter().any(|part| !part.select_missing(*respondents).is_empty())
        });
        let lacks_marker = !missing_markers.is_empty();
        let has_ended = (lacks_shard || lacks_marker) && self.has_upload_ended(upload).await;
        if lacks_marker && !has_ended {
            let marked = self.set.copy_markers(upload, &missing_markers).await;
            missing_markers.values_mut().for_each(|(_, members)| *members = *members - marked);
        }
        let mut tracker = self.backfill.tracker.lock();
        match &mut result {
            // The members are deleting its garbage, which is no loss. The next poll removes it.
            Ok((_, parts)) if has_ended => {
                parts.clear();
                tracker.record_end(upload);
            }
            Ok((respondents, parts)) => tracker.record_inventories(
                &examination,
                record.get_key(),
                *respondents,
                parts,
                &missing_markers,
                self.environment.get_timestamp(),
            ),
            Err(_) => {}
        }
        tracker.end_examination(examination);
        result
    }

    fn has_write_load(&self) -> bool {
        self.activity.has_recent_shard(POLL_INTERVAL)
            || !self.backfill.tracker.lock().get_write_delay().is_zero()
    }

    /// Returns false if the set cannot tell.
    async fn has_upload_ended(&self, upload: UploadRef) -> bool {
        let record = self.set.read_register::<KeyRecord>(upload.register).await;
        record.is_ok_and(|record| record.find_upload(upload.id).is_none())
    }

    async fn read_parts(
        &self,
        upload: UploadRef,
    ) -> Result<(MemberSet, Vec<ResolvedPart>, MissingMarkers), StoreError> {
        // Under load a late member gets no rebuilt shard, and would delay the examination of every upload.
        let wait = if self.has_write_load() { InventoryWait::Healthy } else { InventoryWait::Late };
        let mut resolved = self.set.resolve_parts_with_wait(upload, wait).await?;
        resolved.remove_abandoned_parts();
        let ResolvedParts { respondents, mut parts, undecided, missing_markers, .. } = resolved;
        // These may have been acknowledged.
        parts.extend(undecided);
        Ok((respondents.get_members(), parts.into_values().collect(), missing_markers))
    }
}
