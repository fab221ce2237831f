//! The backoff and the deadline of every retry loop on a request's path.
//!
//! ```ignore
//! let mut retry = Retry::new(&environment, "publishing the upload", TIMEOUT);
//! loop {
//!     match publish_upload().await {
//!         Err(cause @ StoreError::Contended) => retry.wait_for_next_attempt(cause).await?,
//!         result => return result,
//!     }
//! }
//! ```
//!
//! A deadline only keeps a further attempt from starting. It never cancels one.

use std::cell::Cell;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_runtime::Environment;
use futures::FutureExt;
use tokio::time::{Instant, sleep_until};

/// The limit of the random delay before the second retry. The first one starts at once.
const INITIAL_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

tokio::task_local! {
    static REQUEST_DEADLINE: Cell<Instant>;
}

/// Runs `request` so that no [`Retry`] in it continues after `deadline`, however they are nested.
/// A spawned task gets the deadline only through [`inherit_deadline`].
pub async fn run_with_deadline<T>(deadline: Instant, request: impl Future<Output = T>) -> T {
    REQUEST_DEADLINE.scope(limit_to_request_deadline(deadline).into(), request).await
}

/// Returns `work` with the caller's deadline, for another task or a response body to run.
pub fn inherit_deadline<F: Future>(work: F) -> impl Future<Output = F::Output> {
    match REQUEST_DEADLINE.try_with(Cell::clone) {
        Ok(deadline) => REQUEST_DEADLINE.scope(deadline, work).left_future(),
        Err(_) => work.right_future(),
    }
}

/// Leaves the request at least `timeout` from now, after a step whose duration its client chooses.
pub fn extend_deadline(timeout: Duration) {
    _ = REQUEST_DEADLINE.try_with(|it| it.set(it.get().max(Instant::now() + timeout)));
}

fn limit_to_request_deadline(deadline: Instant) -> Instant {
    REQUEST_DEADLINE.try_with(|outer| deadline.min(outer.get())).unwrap_or(deadline)
}

/// The state of one retry loop.
pub struct Retry {
    environment: Environment,
    operation: &'static str,
    started_at: Instant,
    deadline: Instant,
    attempt_count: u32,
    min_attempt_count: u32,
    backoff: Duration,
}

impl Retry {
    /// The loop ends after `timeout`, or at the request's deadline if that is earlier. `operation`
    /// names it in errors, as in "publishing the upload".
    pub fn new(environment: &Environment, operation: &'static str, timeout: Duration) -> Self {
        let started_at = Instant::now();
        Self {
            environment: environment.clone(),
            operation,
            started_at,
            deadline: limit_to_request_deadline(started_at + timeout),
            attempt_count: 0,
            min_attempt_count: 1,
            backoff: Duration::ZERO,
        }
    }

    /// Permits `count` attempts whatever the time, for a loop whose attempts can outlast a timeout.
    pub fn with_min_attempts(self, count: u32) -> Self {
        Self { min_attempt_count: count, ..self }
    }

    /// Replaces the `timeout` of [`Self::new`]. Returns false if the request's deadline is earlier.
    pub(crate) fn set_timeout(&mut self, timeout: Duration) -> bool {
        self.deadline = limit_to_request_deadline(self.started_at + timeout);
        self.deadline == self.started_at + timeout
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Records that an attempt has failed with `cause`, and waits until the next one may start.
    /// After the deadline it returns `cause`, or [`StoreError::RetryTimeout`] for mere contention.
    pub async fn wait_for_next_attempt(&mut self, cause: StoreError) -> Result<(), StoreError> {
        let delay = self.environment.generate_jitter(self.backoff);
        self.backoff = (2 * self.backoff).clamp(INITIAL_BACKOFF, MAX_BACKOFF);
        self.wait_for_delay(delay, cause).await
    }

    /// Like [`Self::wait_for_next_attempt`], for a loop that computes its own `delay`.
    pub async fn wait_for_delay(
        &mut self,
        delay: Duration,
        cause: StoreError,
    ) -> Result<(), StoreError> {
        self.attempt_count += 1;
        let now = Instant::now();
        if now >= self.deadline && self.attempt_count >= self.min_attempt_count {
            return Err(match cause {
                StoreError::Contended => StoreError::RetryTimeout {
                    operation: self.operation.to_owned(),
                    attempt_count: self.attempt_count,
                    elapsed: now - self.started_at,
                },
                cause => cause,
            });
        }
        if !delay.is_zero() {
            sleep_until(self.deadline.min(now + delay)).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::SetId;

    use super::*;

    async fn fail_repeatedly(cause: StoreError, timeout: Duration) -> StoreError {
        let mut retry = Retry::new(&Environment::from_system(), "testing", timeout);
        loop {
            if let Err(error) = retry.wait_for_next_attempt(cause.clone()).await {
                return error;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn loop_returns_its_cause_at_its_timeout() {
        let (start, cause) = (Instant::now(), StoreError::from_write_quorum(SetId(3), 8));
        assert_eq!(fail_repeatedly(cause.clone(), Duration::from_secs(10)).await, cause);
        assert_eq!(start.elapsed().as_secs(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn spawned_task_inherits_an_extended_deadline() {
        let start = Instant::now();
        let request = async {
            extend_deadline(Duration::from_secs(3));
            let task = fail_repeatedly(StoreError::Contended, Duration::from_secs(10));
            tokio::spawn(inherit_deadline(task)).await.unwrap();
        };
        run_with_deadline(start, request).await;
        assert_eq!(start.elapsed().as_secs(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn minimum_attempts_outlast_the_deadline() {
        let mut retry =
            Retry::new(&Environment::from_system(), "testing", Duration::ZERO).with_min_attempts(2);
        assert!(retry.wait_for_next_attempt(StoreError::Contended).await.is_ok());
        assert!(retry.wait_for_next_attempt(StoreError::Contended).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn earliest_deadline_ends_a_nested_loop_and_the_error_names_it() {
        let [early, late] = [2, 5].map(|seconds| Instant::now() + Duration::from_secs(seconds));
        let request = fail_repeatedly(StoreError::Contended, Duration::from_secs(10));
        let message = run_with_deadline(early, run_with_deadline(late, request)).await.to_string();
        assert!(message.contains("testing") && message.contains("2.0s"), "{message}");
    }
}
