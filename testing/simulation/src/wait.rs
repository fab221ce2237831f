//! Waits in simulated time.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_protocol::StoreError;
use tokio::time::{Instant, sleep};

const CONVERGENCE_TIMEOUT: Duration = Duration::from_mins(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(20);

/// Polls `check` until its inner result is a success. An outer error is a violation at once.
pub async fn wait_until<T>(goal: &str, check: impl AsyncFn() -> Result<Result<T>>) -> Result<T> {
    let start = Instant::now();
    let mut obstacle = None;
    while start.elapsed() < CONVERGENCE_TIMEOUT {
        match check().await? {
            Ok(value) => return Ok(value),
            // One failed request says less about the cause than an earlier finding does.
            Err(error) if obstacle.is_some() && error.is::<StoreError>() => {}
            Err(error) => obstacle = Some(error),
        }
        tracing::debug!(goal, obstacle = obstacle.as_ref().map(|it| format!("{it:#}")), "waiting");
        sleep((start.elapsed() / 2).clamp(Duration::from_millis(500), MAX_POLL_INTERVAL)).await;
    }
    Err(obstacle
        .expect("the check has failed")
        .context(format!("timeout while waiting until {goal}")))
}

/// Repeats `request` while it returns `None`, which stands for a retryable error.
pub async fn wait_for_answer<T>(
    goal: &str,
    request: impl AsyncFn() -> Result<Option<T>>,
) -> Result<T> {
    wait_until(goal, async || Ok(request().await?.context("the request fails"))).await
}
