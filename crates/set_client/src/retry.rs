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

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_runtime::Environment;
use tokio::time::{Instant, sleep_until};

/// The limit of the random delay before the second retry. The first one starts at once.
const INITIAL_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

tokio::task_local! {
    static REQUEST_DEADLINE: Instant;
}

/// Runs `request` so that no [`Retry`] in it continues after `deadline`, however they are nested.
/// A spawned task does not inherit the deadline.
pub async fn run_with_deadline<T>(deadline: Instant, request: impl Future<Output = T>) -> T {
    REQUEST_DEADLINE.scope(limit_to_request_deadline(deadline), request).await
}

fn limit_to_request_deadline(deadline: Instant) -> Instant {
    REQUEST_DEADLINE.try_with(|outer| deadline.min(*outer)).unwrap_or(deadline)
}

/// The state of one retry loop.
pub struct Retry {
    environment: Environment,
    operation: &'static str,
    started_at: Instant,
    deadline: Instant,
    attempt_count: u32,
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
            backoff: Duration::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Records that an attempt has failed with `cause`, and waits until the next one may start.
    /// After the deadline it returns `cause`, or [`StoreError::RetryTimeout`] for mere contention.
    pub async fn wait_for_next_attempt(&mut self, cause: StoreError) -> Result<(), StoreError> {
        self.attempt_count += 1;
        let now = Instant::now();
        if now >= self.deadline {
            return Err(match cause {
                StoreError::Contended => StoreError::RetryTimeout {
                    operation: self.operation.to_owned(),
                    attempt_count: self.attempt_count,
                    elapsed: now - self.started_at,
                },
                cause => cause,
            });
        }
        if !self.backoff.is_zero() {
            let delay = self.environment.generate_jitter(self.backoff);
            sleep_until(self.deadline.min(now + delay)).await;
        }
        self.backoff = (2 * self.backoff).clamp(INITIAL_BACKOFF, MAX_BACKOFF);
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
    async fn earliest_deadline_ends_a_nested_loop_and_the_error_names_it() {
        let [early, late] = [2, 5].map(|seconds| Instant::now() + Duration::from_secs(seconds));
        let request = fail_repeatedly(StoreError::Contended, Duration::from_secs(10));
        let message = run_with_deadline(early, run_with_deadline(late, request)).await.to_string();
        assert!(message.contains("testing") && message.contains("2.0s"), "{message}");
    }
}
