//! Watches the parts of open uploads, reports them to status, and returns them to 12 shards.
//!
//! No gateway sees all parts of an upload, so the first healthy member of each set does the work.
//! It asks the members which uploads have changed (`changes`), takes the inventories of those, and
//! keeps the results in the upload tracker, from which `rounds` selects the shards to rebuild. An idle
//! upload therefore costs almost nothing. Any other member runs the same examination when status
//! asks it. If two members both believe that they are first, work is repeated but not harmed.

pub(crate) mod changes;
pub(crate) mod rounds;

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::StoreError;
use barrow_protocol::versions::ResolvedPart;
use barrow_set_client::ResolvedParts;
use barrow_types::{MemberSet, READ_QUORUM, UploadRef};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use self::rounds::run_backfill_rounds;
use crate::maintained::MaintainedReplica;
use crate::upload_tracker::UploadRedundancy;

pub const POLL_INTERVAL: Duration = Duration::from_secs(5);
const EXAMINATION_CONCURRENCY: usize = 16;
/// How long a poll waits for the examinations that are due. They continue afterwards.
const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(2);
const FORCED_EXAMINATION_INTERVAL: Duration = Duration::from_millis(100);
/// With [`EXAMINATION_TIMEOUT`] and the scan, it fits in the timeout of a call.
const FORCED_EXAMINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Each poll also examines this many unchanged uploads, to find files that have disappeared.
const AUDITS_PER_POLL: usize = 8;

/// Runs while the disk is open.
pub(crate) async fn run_backfill(replica: Arc<MaintainedReplica>) {
    tokio::join!(biased; run_polls(&replica), run_examinations(&replica), run_backfill_rounds(&replica));
}

async fn run_polls(replica: &MaintainedReplica) {
    let state = &replica.backfill;
    let worker = replica.workers.register_worker("backfill-poll");
    loop {
        sleep(POLL_INTERVAL).await;
        if !replica.is_serving() || !replica.set.is_coordinator(replica.member).await {
            continue;
        }
        let interval = replica.config.repair.inventory_interval;
        state.tracker.lock().schedule_audits(interval, AUDITS_PER_POLL);
        if worker.record_run(replica.refresh_uploads(MemberSet::ALL).await).is_some() {
            state.round_requested.notify_one();
        }
    }
}

async fn run_examinations(replica: &MaintainedReplica) {
    let state = &replica.backfill;
    let worker = &replica.workers.register_worker("backfill-inventory");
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
                    worker.record_run(replica.examine_upload(upload).await);
                })
                .await;
            state.examination_finished.notify_waiters();
        }
    }
}

impl MaintainedReplica {
    /// Brings the tracker of `disk` up to date, and returns those of `members` that answered.
    pub(crate) async fn refresh_uploads(&self, members: MemberSet) -> DiskResult<MemberSet> {
        let state = &self.backfill;
        let live = self.poll_changes(members).await?;
        let polled_at = Instant::now();
        let examine_due_uploads = async {
            while !state.tracker.lock().list_due_uploads(polled_at).is_empty() {
                let finished = state.examination_finished.notified();
                state.examination_requested.notify_one();
                finished.await;
            }
        };
        if live.len() >= READ_QUORUM && self.disk.check_serving().is_ok() {
            let _ = timeout(EXAMINATION_TIMEOUT, examine_due_uploads).await;
        }
        Ok(live)
    }

    /// Polls `members`, examines every upload that has changed before `time` even if it is not due,
    /// and returns the members that answered.
    pub(crate) async fn examine_changes_before(
        &self,
        members: MemberSet,
        time: Instant,
    ) -> DiskResult<MemberSet> {
        let live = self.poll_changes(members).await?;
        let examine_changes = async {
            while self.backfill.tracker.lock().schedule_changes_before(time) {
                self.backfill.examination_requested.notify_one();
                sleep(FORCED_EXAMINATION_INTERVAL).await;
            }
        };
        let _ = timeout(FORCED_EXAMINATION_TIMEOUT, examine_changes).await;
        Ok(live)
    }

    /// Describes the open uploads of the set of `disk`, as of [`Self::refresh_uploads`].
    pub(crate) fn list_upload_redundancies(&self, live: MemberSet) -> Vec<UploadRedundancy> {
        self.backfill.tracker.lock().list_redundancies(live)
    }

    /// Takes the inventories of `upload`, records them, and returns the respondents and the parts.
    pub(crate) async fn examine_upload(
        &self,
        upload: UploadRef,
    ) -> Result<(MemberSet, Vec<ResolvedPart>), StoreError> {
        let tracker = &self.backfill.tracker;
        let start = tracker.lock().start_examination(upload);
        // The name is only a label. An unreadable record must not hide the upload.
        let record = self.read_local_record(upload.register).await.unwrap_or_default();
        // A PutObject has acknowledged nothing while its upload is open.
        let (respondents, parts) = match record.find_upload(upload.id) {
            Some(open) if open.get_settings().is_none() => (MemberSet::ALL, Vec::new()),
            _ => {
                let ResolvedParts { respondents, mut parts, undecided, .. } =
                    self.set.resolve_parts(upload).await?;
                // These may have been acknowledged. They have too few shards for a rebuild.
                parts.extend(undecided);
                (respondents.get_members(), parts.into_values().collect())
            }
        };
        tracker.lock().finish_examination(start, record.get_key(), respondents, &parts);
        Ok((respondents, parts))
    }
}
