//! Polling for a condition.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

/// Long enough for a machine that is heavily oversubscribed. Only failing tests wait it out.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(90);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Polls `condition` until it returns `Ok(true)`. An error counts as "not yet".
pub async fn wait_until<F: Future<Output = Result<bool>>>(
    description: &str,
    condition: impl FnMut() -> F,
) -> Result<()> {
    wait_until_within(DEFAULT_TIMEOUT, description, condition).await
}

/// Like [`wait_until`], with an explicit `timeout`.
pub async fn wait_until_within<F: Future<Output = Result<bool>>>(
    timeout: Duration,
    description: &str,
    mut condition: impl FnMut() -> F,
) -> Result<()> {
    let start = Instant::now();
    loop {
        let cause = match condition().await {
            Ok(true) => return Ok(()),
            Ok(false) => anyhow!("the condition is false"),
            Err(error) => error,
        };
        if start.elapsed() > timeout {
            return Err(
                cause.context(format!("timeout of {timeout:?} waiting until {description}"))
            );
        }
        tokio::time::sleep((start.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
            .await;
    }
}
