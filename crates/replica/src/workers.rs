//! The outcomes of a disk's background work, so that work which keeps failing is visible.

use std::collections::BTreeMap;
use std::fmt::Display;

use barrow_protocol::reports::WorkerStatus;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A worker that has failed this many runs in a row is logged, and status lists it as a problem.
/// Single failures are normal while a peer restarts.
const REPORTED_FAILURE_COUNT: u32 = 3;

/// The named workers of one disk.
pub struct Workers {
    disk_name: String,
    directory: Option<String>,
    histories: Mutex<BTreeMap<&'static str, History>>,
}

#[derive(Default)]
struct History {
    finished_at: Option<Instant>,
    run_count: u64,
    consecutive_failures: u32,
    last_error: Option<String>,
}

impl Workers {
    pub fn new(disk_name: &str, directory: Option<&str>) -> Self {
        let (disk_name, directory) = (disk_name.to_owned(), directory.map(str::to_owned));
        Self { disk_name, directory, histories: Mutex::default() }
    }

    /// Returns the handle through which the worker `name` reports its runs.
    pub fn register_worker(&self, name: &'static str) -> Worker<'_> {
        self.histories.lock().entry(name).or_default();
        Worker { workers: self, name }
    }

    /// Returns the error of the latest run of the worker `name`, if that run failed.
    pub fn get_current_error(&self, name: &str) -> Option<String> {
        let histories = self.histories.lock();
        histories.get(name).filter(|history| history.consecutive_failures > 0)?.last_error.clone()
    }

    pub fn list_statuses(&self) -> Vec<WorkerStatus> {
        let describe = |(name, history): (&&str, &History)| WorkerStatus {
            name: (*name).to_owned(),
            run_count: history.run_count,
            seconds_since_last_run: history.finished_at.map(|time| time.elapsed().as_secs()),
            consecutive_failures: history.consecutive_failures,
            is_failing: history.consecutive_failures >= REPORTED_FAILURE_COUNT,
            last_error: history.last_error.clone(),
        };
        self.histories.lock().iter().map(describe).collect()
    }
}

#[derive(Clone, Copy)]
pub struct Worker<'a> {
    workers: &'a Workers,
    name: &'static str,
}

impl Worker<'_> {
    /// Records that one run has ended with `result`, and returns its value.
    pub fn record_run<T>(self, result: Result<T, impl Display>) -> Option<T> {
        let (Workers { disk_name: disk, directory, .. }, worker) = (self.workers, self.name);
        let mut histories = self.workers.histories.lock();
        let history = histories.entry(worker).or_default();
        history.finished_at = Some(Instant::now());
        history.run_count += 1;
        match &result {
            Ok(_) => history.consecutive_failures = 0,
            Err(error) => {
                history.consecutive_failures += 1;
                history.last_error = Some(error.to_string());
                if history.consecutive_failures == REPORTED_FAILURE_COUNT {
                    tracing::warn!(disk, directory, worker, %error, "background work keeps failing");
                } else {
                    tracing::debug!(disk, worker, %error, "background work failed");
                }
            }
        }
        result.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn worker_is_failing_from_the_third_failure_until_a_success() {
        let workers = Workers::new("node0/disk0", None);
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
}
