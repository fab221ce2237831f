//! The outcomes of background work, so that work which keeps failing or never ends is visible.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// A worker that has failed this many runs in a row is logged, and status lists it as a problem.
/// Single failures are normal while a peer restarts.
const REPORTED_FAILURE_COUNT: u32 = 3;
/// A worker is stuck while one of its steps has run for this long.
const STUCK_THRESHOLD: Duration = Duration::from_mins(2);

/// The runs of one kind of background work, since its node started or its disk was opened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerStatus {
    pub name: String,
    pub run_count: u64,
    /// `None` before the first run has ended.
    pub seconds_since_last_run: Option<u64>,
    pub consecutive_failures: u32,
    /// Whether so many runs in a row have failed that an operator should look.
    pub is_failing: bool,
    /// The error of the latest run that failed.
    pub last_error: Option<String>,
    /// For how long a step has been running, if that is so long that an operator should look.
    pub stuck_seconds: Option<u64>,
}

impl WorkerStatus {
    pub fn has_problem(&self) -> bool {
        self.is_failing || self.stuck_seconds.is_some()
    }
}

/// The named workers of a node, which is the default, or of one disk.
#[derive(Default)]
pub struct Workers {
    disk: Option<Arc<str>>,
    directory: Option<Arc<str>>,
    workers: Mutex<BTreeMap<String, Worker>>,
}

impl Workers {
    pub fn for_disk(name: &str, directory: Option<&str>) -> Self {
        Self { disk: Some(name.into()), directory: directory.map(Arc::from), ..Self::default() }
    }

    /// Returns the handle through which the worker `name` reports its runs. Handles with the same
    /// name share one history.
    pub fn register_worker(&self, name: &str) -> Worker {
        let create_worker = || Worker {
            disk: self.disk.clone(),
            directory: self.directory.clone(),
            ..Worker::new(name)
        };
        self.workers.lock().entry(name.to_owned()).or_insert_with(create_worker).clone()
    }

    /// Adds a worker that had to start before its node.
    pub fn add_worker(&self, worker: Worker) {
        self.workers.lock().insert(worker.name.to_string(), worker);
    }

    pub fn find_status(&self, name: &str) -> Option<WorkerStatus> {
        self.workers.lock().get(name).map(Worker::get_status)
    }

    /// Returns the error of the latest run of the worker `name`, if that run failed.
    pub fn get_current_error(&self, name: &str) -> Option<String> {
        self.find_status(name).filter(|status| status.consecutive_failures > 0)?.last_error
    }

    /// Returns whether a worker whose name starts with `prefix` is failing or stuck.
    pub fn has_problem(&self, prefix: &str) -> bool {
        let workers = self.workers.lock();
        let mut matches = workers.iter().filter(|(name, _)| name.starts_with(prefix));
        matches.any(|(_, worker)| worker.get_status().has_problem())
    }

    pub fn list_statuses(&self) -> Vec<WorkerStatus> {
        self.workers.lock().values().map(Worker::get_status).collect()
    }
}

#[derive(Default)]
struct History {
    finished_at: Option<Instant>,
    run_count: u64,
    consecutive_failures: u32,
    last_error: Option<String>,
    /// When each running step started, in ascending order.
    step_starts: Vec<Instant>,
}

#[derive(Clone)]
pub struct Worker {
    name: Arc<str>,
    disk: Option<Arc<str>>,
    directory: Option<Arc<str>>,
    history: Arc<Mutex<History>>,
}

impl Worker {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), disk: None, directory: None, history: Arc::default() }
    }

    /// Awaits `run` as one step, records its result, and returns its value.
    pub async fn track_run<T, E: Display>(
        &self,
        run: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        self.record_run(self.track_step(run).await)
    }

    /// Awaits `step`, and reports the worker as stuck if that takes over 2 minutes. It does not
    /// cancel `step`. A run that is long by design tracks its steps, and calls [`Self::record_run`].
    pub async fn track_step<T>(&self, step: impl Future<Output = T>) -> T {
        let _running = RunningStep::new(&self.history);
        step.await
    }

    /// Like [`Self::track_step`], for a `step` that blocks its thread.
    pub fn track_blocking_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let _running = RunningStep::new(&self.history);
        step()
    }

    /// Calls `run`, which cannot fail, after each `interval`. It never returns.
    pub async fn run_periodically(self, interval: Duration, run: impl Fn()) {
        loop {
            sleep(interval).await;
            self.track_blocking_step(&run);
            self.record_success();
        }
    }

    /// Records that one run has ended with `result`, and returns its value.
    pub fn record_run<T>(&self, result: Result<T, impl Display>) -> Option<T> {
        let mut history = self.history.lock();
        history.finished_at = Some(Instant::now());
        history.run_count += 1;
        match &result {
            Ok(_) => history.consecutive_failures = 0,
            Err(error) => {
                history.consecutive_failures += 1;
                history.last_error = Some(error.to_string());
                let (disk, directory) = (self.disk.as_deref(), self.directory.as_deref());
                let worker = &*self.name;
                if history.consecutive_failures == REPORTED_FAILURE_COUNT {
                    tracing::warn!(disk, directory, worker, %error, "background work keeps failing");
                } else {
                    tracing::debug!(disk, worker, %error, "background work failed");
                }
            }
        }
        result.ok()
    }

    /// Records the end of a run that cannot fail.
    pub fn record_success(&self) {
        self.record_run(Ok::<(), &str>(()));
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    fn get_status(&self) -> WorkerStatus {
        let history = self.history.lock();
        let step_duration = history.step_starts.first().map(Instant::elapsed);
        WorkerStatus {
            name: self.name.to_string(),
            run_count: history.run_count,
            seconds_since_last_run: history.finished_at.map(|time| time.elapsed().as_secs()),
            consecutive_failures: history.consecutive_failures,
            is_failing: history.consecutive_failures >= REPORTED_FAILURE_COUNT,
            last_error: history.last_error.clone(),
            stuck_seconds: step_duration.filter(|&it| it >= STUCK_THRESHOLD).map(|it| it.as_secs()),
        }
    }
}

/// Ends when it is dropped, so that a cancelled step is not reported as stuck.
struct RunningStep<'a> {
    history: &'a Mutex<History>,
    started_at: Instant,
}

impl<'a> RunningStep<'a> {
    fn new(history: &'a Mutex<History>) -> Self {
        let (mut locked, started_at) = (history.lock(), Instant::now());
        locked.step_starts.push(started_at);
        Self { history, started_at }
    }
}

impl Drop for RunningStep<'_> {
    fn drop(&mut self) {
        let starts = &mut self.history.lock().step_starts;
        starts.remove(starts.partition_point(|&start| start < self.started_at));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn worker_is_failing_from_the_third_failure_until_a_success() {
        let workers = Workers::for_disk("node0/disk0", None);
        let worker = workers.register_worker("scrub");
        assert_eq!(workers.list_statuses()[0].seconds_since_last_run, None);
        let runs = [(Err("a"), false), (Err("b"), false), (Err("c"), true), (Ok(()), false)];
        for (result, expected) in runs {
            worker.record_run(result);
            assert_eq!(workers.list_statuses()[0].is_failing, expected);
        }
        let status = &workers.list_statuses()[0];
        assert_eq!((status.run_count, status.last_error.as_deref()), (4, Some("c")));
    }

    #[tokio::test(start_paused = true)]
    async fn worker_is_stuck_while_one_step_hangs_although_other_runs_succeed() {
        let worker = Workers::default().register_worker("repair");
        let mut step = Box::pin(worker.track_step(pending::<()>()));
        for expected in [None, Some(STUCK_THRESHOLD.as_secs())] {
            timeout(STUCK_THRESHOLD / 2, &mut step).await.unwrap_err();
            worker.track_run(async { Ok::<(), &str>(()) }).await;
            assert_eq!(worker.get_status().stuck_seconds, expected);
        }
        drop(step);
        assert_eq!(worker.get_status().stuck_seconds, None);
    }
}
