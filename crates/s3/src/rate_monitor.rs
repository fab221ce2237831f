//! Measures how fast a client sends a body.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{BodyProgress, BodySpeed};
use barrow_config::S3Config;
use barrow_gateway::RequestWatch;

use crate::error::{ErrorCode, Result};

/// The shortest timeout of a stock client, which is that of the SDK for C++.
const STALL_THRESHOLD: Duration = Duration::from_secs(3);

/// Takes the permit from a client that sends too slowly.
///
/// Only time spent waiting for the client counts, so backpressure from the disks never does.
pub(crate) struct RateMonitor {
    /// If present, admission decides whether a slow body fails.
    progress: Option<Arc<BodyProgress>>,
    min_bytes_per_second: u64,
    max_lag: Duration,
    idle_timeout: Duration,
    /// The body is slow once it has been awaited this long, and while it lags by a fifth of it.
    slow_wait_time: Duration,
    wait_time: Duration,
    is_slow: bool,
    /// How far the client is behind the minimum rate. Sending faster earns no credit.
    lag: Duration,
    idle_time: Duration,
    /// Is told when `idle_time` reaches [`STALL_THRESHOLD`].
    pub watch: Option<Arc<RequestWatch>>,
}

impl RateMonitor {
    /// The longest wait for the client between two calls of [`Self::record_wait`].
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(config: &S3Config) -> Self {
        Self {
            progress: None,
            min_bytes_per_second: config.min_body_rate.as_u64(),
            max_lag: config.max_body_lag,
            idle_timeout: config.idle_timeout,
            slow_wait_time: config.max_body_lag,
            wait_time: Duration::ZERO,
            is_slow: false,
            lag: Duration::ZERO,
            idle_time: Duration::ZERO,
            watch: None,
        }
    }

    pub fn for_upload(config: &S3Config, progress: Arc<BodyProgress>, attempt: u32) -> Self {
        // Congestion can delay a healthy client too, and its last attempt decides the whole upload.
        let max_lag = config.max_body_lag * attempt.clamp(1, 3);
        Self { progress: Some(progress), max_lag, ..Self::new(config) }
    }

    /// Records that waiting for `duration` yielded `byte_count` bytes.
    pub fn record_wait(&mut self, duration: Duration, byte_count: usize) -> Result<()> {
        // A longer wait means that this process was paused, which is not the client's fault.
        let duration = duration.min(Self::CHECK_INTERVAL);
        let rate = self.min_bytes_per_second;
        let allowance = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        self.lag = (self.lag + duration).saturating_sub(allowance).min(self.max_lag);
        self.idle_time = if byte_count == 0 { self.idle_time + duration } else { Duration::ZERO };
        if let Some(watch) = &self.watch
            && self.idle_time >= STALL_THRESHOLD
        {
            watch.record_stalled_body();
        }

        self.wait_time += duration;
        self.is_slow = self.wait_time >= self.slow_wait_time || self.lag >= self.slow_wait_time / 5;

        let is_below_minimum = self.lag == self.max_lag;
        if let Some(progress) = &self.progress {
            progress.record_wait(duration, byte_count as u64);
            progress.set_speed(if is_below_minimum {
                BodySpeed::BelowMinimum
            } else if self.is_slow {
                BodySpeed::Slow
            } else {
                BodySpeed::Unknown
            });
        }
        let message = if self.idle_time >= self.idle_timeout {
            format!("No byte of the body arrived for {:?}.", self.idle_timeout)
        } else if !self.progress.as_ref().map_or(is_below_minimum, |it| it.is_evicted()) {
            return Ok(());
        } else if is_below_minimum {
            format!("The body arrived at less than {rate} bytes per second.")
        } else {
            "The body arrived slowly, and a waiting request needed its permit.".to_owned()
        };
        Err(ErrorCode::RequestTimeout.with_message(message))
    }

    pub fn record_end(&self) {
        if let Some(progress) = &self.progress {
            progress.set_speed(if self.is_slow { BodySpeed::Slow } else { BodySpeed::Fast });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_that_catches_up_after_a_stall_ends_as_fast() -> Result<()> {
        let progress = Arc::<BodyProgress>::default();
        let mut monitor = RateMonitor::for_upload(&S3Config::default(), progress.clone(), 1);
        (0..6).try_for_each(|_| monitor.record_wait(RateMonitor::CHECK_INTERVAL, 0))?;
        assert_eq!(progress.get_speed(), BodySpeed::Slow);
        monitor.record_wait(RateMonitor::CHECK_INTERVAL, 8 << 20)?;
        monitor.record_end();
        assert_eq!(progress.get_speed(), BodySpeed::Fast);
        Ok(())
    }
}
