//! A running load: clients that upload masters, readers beside them, and verification afterwards.

mod reads;
mod uploads;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use barrow_client::{Client, Error, Method, Request};
use barrow_placement::ClusterMap;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use self::reads::ReadObjects;
use crate::histogram::add_counts;
use crate::recording::{Master, Operation, Outcome, Recording, Window};
use crate::target::Target;
use crate::workload::Workload;

/// Masters that are verified or deleted at a time.
const OBJECTS_IN_FLIGHT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Dropping a load ends its tasks.
pub(crate) struct Load {
    pub state: Arc<LoadState>,
    uploaders: TaskTracker,
    abort_tasks: CancellationToken,
    _abort_guard: DropGuard,
}

/// What the tasks of a load share.
pub(crate) struct LoadState {
    pub client: Client,
    upload_client: Client,
    pub workload: Workload,
    /// Random, so that a run never touches the objects of another run or machine.
    pub key_prefix: String,
    map: Option<Arc<ClusterMap>>,
    read_objects: ReadObjects,
    start: Instant,
    stop: CancellationToken,
    recording: Mutex<Recording>,
    acknowledged_bytes: AtomicU64,
    verified_bytes: AtomicU64,
}

impl Load {
    /// Prepares the bucket, waits until `start_time` if there is one, and starts the clients.
    pub async fn start(
        Target { client, upload_client, map }: Target,
        workload: Workload,
        start_time: Option<SystemTime>,
    ) -> Result<Self> {
        ensure!(map.is_some() || !workload.balance_sets, "--balance-sets requires --config");
        compute_start(start_time)?;
        prepare_bucket(&client, &workload.bucket).await?;
        let key_prefix = format!("bench-{:012x}/", fastrand::u64(..1 << 48));
        let read_objects = ReadObjects::upload_objects(&client, &workload, &key_prefix)
            .await
            .context("cannot upload the objects for the readers")?;
        let start = compute_start(start_time)?;
        sleep_until(start).await;

        let state = Arc::new(LoadState {
            client: client.with_new_statistics(),
            upload_client: upload_client.with_new_statistics(),
            workload,
            key_prefix,
            map,
            read_objects,
            start,
            stop: CancellationToken::new(),
            recording: Mutex::new(Recording::new(start_time.unwrap_or_else(SystemTime::now))),
            acknowledged_bytes: AtomicU64::new(0),
            verified_bytes: AtomicU64::new(0),
        });
        let abort_tasks = CancellationToken::new();
        let _abort_guard = abort_tasks.clone().drop_guard();
        let load = Self { state, uploaders: TaskTracker::new(), abort_tasks, _abort_guard };
        load.spawn_clients();
        Ok(load)
    }

    fn spawn_clients(&self) {
        let workload = &self.state.workload;
        for client_index in 0..workload.clients {
            let uploads = self.state.clone().run_uploader(client_index);
            self.uploaders.spawn(self.abort_tasks.clone().run_until_cancelled_owned(uploads));
        }
        self.uploaders.close();
        for _ in 0..workload.reads.readers {
            self.spawn_background_task(LoadState::run_reader);
        }
        if let Some(duration) = workload.duration {
            self.spawn_background_task(|state| async move {
                tokio::time::sleep(duration).await;
                state.stop_clients();
            });
        }
    }

    /// Runs a task beside the uploads until the clients stop.
    pub fn spawn_background_task<F: Future<Output = ()> + Send + 'static>(
        &self,
        create_task: impl FnOnce(Arc<LoadState>) -> F,
    ) {
        let task =
            self.state.stop.clone().run_until_cancelled_owned(create_task(self.state.clone()));
        tokio::spawn(self.abort_tasks.clone().run_until_cancelled_owned(task));
    }

    /// Lets the load run for the next `seconds` whole seconds, and returns them.
    pub async fn run_window(&self, seconds: u32) -> Window {
        let start = self.state.get_second() + 1;
        sleep_until(self.state.start + Duration::from_secs((start + seconds).into())).await;
        start..start + seconds
    }

    /// Waits until `byte_count` bytes are acknowledged, or the uploads have ended.
    pub async fn wait_for_bytes(&self, byte_count: u64) {
        while self.state.get_acknowledged_bytes() < byte_count && !self.uploaders.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every client has ended its last master.
    pub async fn wait_for_uploads(&self) {
        self.uploaders.wait().await;
        self.state.stop.cancel();
    }

    /// Reads every completed master back, compares each byte, and returns the final recording.
    pub async fn verify_masters(&self) -> Result<Recording> {
        let start = Instant::now();
        let mut recording = self.get_recording();
        let masters = recording.masters.iter_mut();
        stream::iter(masters.filter(|master| master.outcome == Outcome::Completed))
            .map(anyhow::Ok)
            .try_for_each_concurrent(OBJECTS_IN_FLIGHT, |master| async move {
                let (state, key, content) =
                    (self.state.clone(), master.key.clone(), master.get_content());
                let task = tokio::spawn(async move {
                    state.client.verify_object(&state.workload.bucket, &key, content).await
                });
                let result = AbortOnDropHandle::new(task).await?;
                master.outcome = match &result {
                    Ok(()) => Outcome::Verified,
                    Err(Error::ContentMismatch { .. }) => Outcome::Corrupt,
                    Err(_) => Outcome::Unreadable,
                };
                master.error = result.err().map(|error| format!("GetObject: {error}"));
                self.state.verified_bytes.fetch_add(content.len(), Ordering::Relaxed);
                Ok(())
            })
            .await?;
        recording.verify_seconds = start.elapsed().as_secs_f64();
        for client in [&self.state.client, &self.state.upload_client] {
            add_counts(&mut recording.failed_attempts, &client.get_statistics().error_counts);
        }
        Ok(recording)
    }

    /// Returns what has been recorded so far. It has only the masters that have ended.
    pub fn get_recording(&self) -> Recording {
        self.state.recording.lock().clone()
    }

    /// Deletes the masters that have completed, unread, and forgets them, so that a long warm-up
    /// needs little space. Returns their number.
    pub async fn discard_completed_masters(&self) -> Result<usize> {
        let is_completed = |master: &mut Master| master.outcome == Outcome::Completed;
        let masters: Vec<_> =
            self.state.recording.lock().masters.extract_if(.., is_completed).collect();
        self.delete_keys(masters.iter().map(|master| master.key.as_str())).await?;
        Ok(masters.len())
    }

    /// Forgets the masters that completed within `time` of the start. Failed ones still count.
    pub fn forget_masters_before(&self, time: Duration) {
        self.state.recording.lock().masters.retain(|master| {
            master.outcome != Outcome::Completed || master.end_seconds >= time.as_secs_f64()
        });
    }

    /// Deletes the objects of this run, except the corrupt and unreadable ones, which are evidence.
    pub async fn delete_objects(&self, recording: &Recording) -> Result<()> {
        // A Complete whose reply was lost may have published a failed master.
        let masters = recording
            .list_masters(Outcome::Verified)
            .chain(recording.list_masters(Outcome::Failed));
        let keys = masters.map(|master| master.key.as_str());
        self.delete_keys(keys.chain(self.state.read_objects.list_keys())).await
    }

    async fn delete_keys(&self, keys: impl Iterator<Item = &str>) -> Result<()> {
        let LoadState { client, workload, key_prefix, .. } = &*self.state;
        stream::iter(keys)
            .map(|key| client.delete_object(&workload.bucket, key))
            .buffer_unordered(OBJECTS_IN_FLIGHT)
            .try_collect()
            .await
            .with_context(|| {
                format!("cannot delete the objects in {}/{key_prefix}", workload.bucket)
            })
    }
}

impl LoadState {
    /// Lets no client start another part. Masters in progress complete with the parts they have.
    pub fn stop_clients(&self) {
        self.recording.lock().stop_second.get_or_insert(self.get_second());
        self.stop.cancel();
    }

    /// Returns the keys of the masters that have ended with `outcome` so far.
    pub fn list_keys(&self, outcome: Outcome) -> BTreeSet<String> {
        self.recording.lock().list_masters(outcome).map(|master| master.key.clone()).collect()
    }

    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes.load(Ordering::Relaxed)
    }

    pub fn get_verified_bytes(&self) -> u64 {
        self.verified_bytes.load(Ordering::Relaxed)
    }

    pub fn get_second(&self) -> u32 {
        self.start.elapsed().as_secs() as u32
    }

    /// Awaits `request`, and records how long it took and whether it failed.
    pub async fn time_request<T>(
        &self,
        operation: Operation,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T> {
        let start = Instant::now();
        let result = request.await;
        let seconds = start.elapsed().as_secs_f64();
        let mut recording = self.recording.lock();
        recording.get_histogram_mut(operation, self.get_second()).add_value(seconds);
        if result.is_err() {
            *recording.failed_requests.entry(operation).or_default() += 1;
        }
        result.with_context(|| format!("{operation:?}"))
    }
}

fn compute_start(start_time: Option<SystemTime>) -> Result<Instant> {
    let delay =
        start_time.map_or(Ok(Duration::ZERO), |time| time.duration_since(SystemTime::now()));
    let delay = delay.map_err(|error| anyhow!("--start-at passed {:.1?} ago", error.duration()))?;
    Ok(Instant::now() + delay)
}

async fn prepare_bucket(client: &Client, bucket: &str) -> Result<()> {
    // A key may have the right to use a bucket without the right to create it.
    if client.send(&Request::new(Method::HEAD, format!("/{bucket}"))).await.is_ok() {
        return Ok(());
    }
    match client.create_bucket(bucket).await {
        Err(error) if error.get_code() != "BucketAlreadyOwnedByYou" => {
            Err(error).with_context(|| format!("cannot create bucket {bucket:?}"))
        }
        _ => Ok(()),
    }
}
