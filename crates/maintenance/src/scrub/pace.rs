//! How long a scheduled scrub pass may take for each shard.

use std::time::Duration;

use barrow_config::ScrubConfig;
use barrow_disk::Space;
use tokio::time::Instant;

/// What a shard costs at least against a bandwidth, as an allowance for seeks.
const MIN_SHARD_COST_BYTES: u64 = 1 << 20;
/// A disk that stores little ends its pass early.
const MIN_BYTES_PER_SECOND: f64 = 10e6;
/// The share of the interval that a pass plans for. The rest absorbs growth and late delays.
pub const PLANNED_SHARE: f64 = 0.9;
/// A pass that is behind reads up to this many times faster, unless `scrub.bandwidth` is set.
const CATCH_UP_FACTOR: u32 = 2;

/// Advances `due_at`, the time at which the pass should have got this far, by a shard of `length`
/// bytes that was started at `started_at`. Returns when the next shard may start.
pub fn advance_schedule(
    config: &ScrubConfig,
    space: Space,
    length: u64,
    started_at: Instant,
    due_at: &mut Instant,
) -> Instant {
    let get_duration =
        |rate: f64| Duration::from_secs_f64(length.max(MIN_SHARD_COST_BYTES) as f64 / rate);
    if let Some(bandwidth) = config.bandwidth {
        let duration = get_duration(bandwidth.as_u64() as f64);
        *due_at += duration;
        return started_at + duration;
    }
    let stored_bytes = space.total_bytes.saturating_sub(space.available_bytes);
    let fraction = length as f64 / stored_bytes.max(length).max(1) as f64;
    let planned = config.get_interval(space.total_bytes).mul_f64(PLANNED_SHARE * fraction);
    let duration = planned.min(get_duration(MIN_BYTES_PER_SECOND));
    *due_at += duration;
    (started_at + duration / CATCH_UP_FACTOR).max(*due_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);
    const TB: u64 = 1_000_000_000_000;

    /// Returns the days that a pass over a full disk of `stored_bytes` takes if it begins with a stall.
    fn count_days(config: &ScrubConfig, stored_bytes: u64, length: u64, stall: Duration) -> f64 {
        let started_at = Instant::now();
        let (mut now, mut due_at) = (started_at + stall, started_at);
        let space = Space { total_bytes: stored_bytes, available_bytes: 0 };
        for _ in 0..stored_bytes / length {
            now = advance_schedule(config, space, length, now, &mut due_at);
        }
        ((now - started_at).div_duration_f64(DAY) * 10.0).round() / 10.0
    }

    #[test]
    fn the_default_covers_20_tb_within_14_days_and_makes_up_for_a_stall() {
        let config = ScrubConfig::default();
        assert_eq!(count_days(&config, 20 * TB, 8 << 20, Duration::ZERO), 12.6);
        assert_eq!(count_days(&config, 20 * TB, 8 << 20, 5 * DAY), 12.6);
        assert_eq!(count_days(&config, 20 * TB, 8 << 20, 10 * DAY), 16.3);
        assert_eq!(count_days(&config, TB, 8 << 20, Duration::ZERO), 1.2);
        assert_eq!(count_days(&config, TB / 10, 64 << 10, Duration::ZERO), 1.9);
    }

    #[test]
    fn a_configured_bandwidth_is_never_exceeded() {
        let config = ScrubConfig { bandwidth: "10MB".parse().ok(), interval: None };
        assert_eq!(count_days(&config, 20 * TB, 8 << 20, 5 * DAY), 28.1);
        assert_eq!(config.get_interval(30 * TB), 7 * DAY);
    }

    #[test]
    fn only_the_default_interval_grows_with_the_capacity() {
        assert_eq!(count_days(&ScrubConfig::default(), 30 * TB, 8 << 20, Duration::ZERO), 18.9);
        let config = ScrubConfig { bandwidth: None, interval: Some(14 * DAY) };
        assert_eq!(count_days(&config, 30 * TB, 8 << 20, Duration::ZERO), 12.6);
    }
}
