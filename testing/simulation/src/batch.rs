//! Runs many seeds in parallel.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Error, Result, bail};
use barrow_types::coverage::{RareBranch, list_rare_branches};
use parking_lot::Mutex;

use crate::run_seed;

/// An unoptimized build has large futures on its stack.
const STACK_SIZE: usize = 32 << 20;
/// In real time. A seed takes about 2 s, and many times that on a loaded machine.
const SEED_TIMEOUT: Duration = Duration::from_mins(3);

pub struct Batch {
    pub seeds: Range<u64>,
    /// `None` uses all CPUs.
    pub thread_count: Option<NonZeroUsize>,
    /// No seed starts after this time.
    pub time_limit: Option<Duration>,
    pub stops_at_failure: bool,
}

#[derive(Debug, Default)]
pub struct BatchResult {
    pub passed_count: u64,
    pub failed_seeds: Vec<u64>,
}

impl Batch {
    /// Calls `report_failure` as soon as a seed fails.
    pub fn run_seeds(self, report_failure: impl Fn(u64, Error) + Sync) -> BatchResult {
        let (start, seeds, result) =
            (Instant::now(), Mutex::new(self.seeds), Mutex::new(BatchResult::default()));
        let take_seed = || {
            let is_over = self.time_limit.is_some_and(|limit| start.elapsed() >= limit)
                || self.stops_at_failure && !result.lock().failed_seeds.is_empty();
            seeds.lock().next().filter(|_| !is_over)
        };
        let run_thread = || {
            while let Some(seed) = take_seed() {
                match run_with_timeout(SEED_TIMEOUT, move || run_seed(seed)) {
                    Ok(_) => result.lock().passed_count += 1,
                    Err(error) => {
                        result.lock().failed_seeds.push(seed);
                        report_failure(seed, error);
                    }
                }
            }
        };
        let thread_count = self.thread_count.or(std::thread::available_parallelism().ok());
        std::thread::scope(|scope| {
            for _ in 0..thread_count.map_or(1, NonZeroUsize::get) {
                scope.spawn(run_thread);
            }
        });
        result.into_inner()
    }
}

/// Simulated time stands still in a busy loop, so only another thread can detect one. The thread of
/// `run` cannot be cancelled, and continues until the process exits.
fn run_with_timeout(
    timeout: Duration,
    run: impl FnOnce() -> Result<u64> + Send + 'static,
) -> Result<u64> {
    let (sender, receiver) = channel();
    std::thread::Builder::new().stack_size(STACK_SIZE).spawn(move || sender.send(run()))?;
    match receiver.recv_timeout(timeout) {
        Ok(result) => result,
        Err(RecvTimeoutError::Timeout) => bail!("the simulation still runs after {timeout:?}"),
        Err(RecvTimeoutError::Disconnected) => bail!("the simulation panicked"),
    }
}

/// Returns the marked branches of the product and of the simulation, the rarest first.
pub fn list_branches_by_hit_count() -> Vec<&'static RareBranch> {
    let mut branches: Vec<_> = list_rare_branches().collect();
    branches.sort_by_key(|branch| (branch.get_hit_count(), branch.location));
    branches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_that_never_ends_fails() {
        let (_sender, receiver) = channel();
        let result = run_with_timeout(Duration::from_millis(1), move || Ok(receiver.recv()?));
        assert_eq!(result.unwrap_err().to_string(), "the simulation still runs after 1ms");
    }
}
