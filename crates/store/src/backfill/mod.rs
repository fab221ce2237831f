//! Watches the parts of open uploads, reports them to status, and returns them to 12 shards.
//!
//! No gateway sees all parts of an upload, so the first healthy member of each set does the work.
//! It asks the members which uploads have changed (`changes`), takes the inventories of those, and
//! keeps the results in a `tracker`, from which `rounds` selects the shards to rebuild. An idle
//! upload therefore costs almost nothing. Any other member runs the same examination when status
//! asks it. If two members both believe that they are first, work is repeated but not harmed.

mod changes;
mod rounds;
mod tracker;

use std::time::Duration;

use barrow_disk::{DiskError, DiskResult};
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, UploadRef};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use tracker::UploadRedundancy;

use crate::local_disks::LocalDisk;
use crate::namespace::KeyRecord;
use crate::register::decode_record;
use crate::routing::Router;
use crate::write::{ResolvedPart, ResolvedParts};
use crate::{Store, StoreError, StoreOptions};
use tracker::Tracker;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const EXAMINATION_CONCURRENCY: usize = 16;
/// How long a poll waits for the examinations that are due. They continue afterwards.
const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Each poll also examines this many unchanged uploads, to find files that have disappeared.
const AUDITS_PER_POLL: usize = 8;

/// The work of one local disk for its set.
#[derive(Default)]
struct Worker {
    tracker: Mutex<Tracker>,
    index_changes: changes::IndexChanges,
    examination_requested: Notify,
    examination_finished: Notify,
    round_requested: Notify,
}

pub(crate) struct State {
    /// By local disk index.
    workers: Vec<Worker>,
}

impl State {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        Self { workers: options.volumes.iter().map(|_| Worker::default()).collect() }
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_disk_call::<changes::ListChangedUploads>();
}

pub(crate) fn start_tasks(store: &Store) {
    for disk in store.map.list_disks(store.node) {
        store.environment.spawn_task(run_polls(store.clone(), disk.index));
        store.environment.spawn_task(run_examinations(store.clone(), disk.index));
        store.environment.spawn_task(rounds::run_rounds(store.clone(), disk.index));
    }
}

async fn run_polls(store: Store, disk_index: u16) {
    let worker = store.get_worker(disk_index);
    loop {
        sleep(POLL_INTERVAL).await;
        let Some(disk) = store.get_ready_disk(disk_index) else { continue };
        if !store.is_first_healthy_member(&disk).await {
            continue;
        }
        let interval = store.config.repair.inventory_interval;
        worker.tracker.lock().schedule_audits(interval, AUDITS_PER_POLL);
        match store.refresh_uploads(&disk).await {
            Ok(_) => worker.round_requested.notify_one(),
            Err(error) => tracing::debug!(%error, "backfill could not list the open uploads"),
        }
    }
}

async fn run_examinations(store: Store, disk_index: u16) {
    let worker = store.get_worker(disk_index);
    loop {
        worker.examination_requested.notified().await;
        while let Some(disk) = store.get_ready_disk(disk_index)
            && let uploads = { worker.tracker.lock().list_due_uploads(Instant::now()) }
            && !uploads.is_empty()
        {
            let (store, disk) = (&store, &disk);
            // The deadline lets active uploads overtake a long backlog of idle ones.
            stream::iter(uploads)
                .take_until(sleep(POLL_INTERVAL))
                .for_each_concurrent(EXAMINATION_CONCURRENCY, |upload| async move {
                    if let Err(error) = store.examine_upload(disk, upload).await {
                        tracing::debug!(?upload, %error, "backfill could not take an inventory");
                    }
                })
                .await;
            worker.examination_finished.notify_waiters();
        }
    }
}

impl LocalDisk {
    /// Returns this disk's copy of a key record, which may be outdated or uncommitted.
    pub(crate) async fn read_local_record(&self, register: RegisterId) -> DiskResult<KeyRecord> {
        let state = self.get_registers().read_local(register).await?;
        decode_record(&state.accepted.value.payload)
            .map_err(|error| DiskError::Corrupt(format!("register {register:?} ({error})")))
    }
}

impl Store {
    /// Brings the tracker of `disk` up to date, and returns the members that answered.
    pub(crate) async fn refresh_uploads(&self, disk: &LocalDisk) -> DiskResult<MemberSet> {
        let worker = self.get_worker(disk.id.index);
        let live = self.poll_changes(disk).await?;
        let polled_at = Instant::now();
        let examine_due_uploads = async {
            while !worker.tracker.lock().list_due_uploads(polled_at).is_empty() {
                let finished = worker.examination_finished.notified();
                worker.examination_requested.notify_one();
                finished.await;
            }
        };
        if live.len() >= READ_QUORUM && disk.check_serving().is_ok() {
            let _ = timeout(EXAMINATION_TIMEOUT, examine_due_uploads).await;
        }
        Ok(live)
    }

    /// Describes the open uploads of the set of `disk`, as of [`Self::refresh_uploads`].
    pub(crate) fn list_upload_redundancies(
        &self,
        disk: &LocalDisk,
        live: MemberSet,
    ) -> Vec<UploadRedundancy> {
        self.get_worker(disk.id.index).tracker.lock().list_redundancies(live)
    }

    /// Has every open upload examined again, and makes the rebuilds that have failed due.
    pub(crate) fn request_upload_audit(&self) {
        self.backfill.workers.iter().for_each(|worker| worker.tracker.lock().request_audit());
    }

    fn get_worker(&self, disk_index: u16) -> &Worker {
        &self.backfill.workers[usize::from(disk_index)]
    }

    /// Takes the inventories of `upload`, records them, and returns the respondents and the parts.
    async fn examine_upload(
        &self,
        disk: &LocalDisk,
        upload: UploadRef,
    ) -> Result<(MemberSet, Vec<ResolvedPart>), StoreError> {
        let tracker = &self.get_worker(disk.id.index).tracker;
        let start = tracker.lock().start_examination(upload);
        // The name is only a label. An unreadable record must not hide the upload.
        let record = disk.read_local_record(upload.register).await.unwrap_or_default();
        // A PutObject has acknowledged nothing while its upload is open.
        let (respondents, parts) = match record.find_upload(upload.id) {
            Some(open) if open.get_settings().is_none() => (MemberSet::ALL, Vec::new()),
            _ => {
                let ResolvedParts { respondents, parts, .. } = self.resolve_parts(upload).await?;
                (respondents.get_members(), parts.into_values().collect())
            }
        };
        tracker.lock().finish_examination(start, record.get_key(), respondents, &parts);
        Ok((respondents, parts))
    }
}
