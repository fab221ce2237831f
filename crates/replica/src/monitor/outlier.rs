//! Decides whether one disk is slow, from its own load and that of its peers. It does no I/O.

use std::time::Duration;

use barrow_disk::DiskLoad;
use barrow_set_client::compute_median;
use tokio::time::Instant;

/// A disk that clears its backlog sooner delays no part, whatever its rate.
pub(crate) const MIN_DRAIN_TIME: Duration = Duration::from_millis(300);
/// A disk is an outlier below this share of its peers' median rate.
const OUTLIER_RATIO: f64 = 0.6;
const RECOVERED_RATIO: f64 = 0.75;
/// A slow disk has also recovered when its own rate has risen by this factor. Probes run one at a
/// time, so a device that needs concurrency cannot match its loaded peers on probes alone.
const RECOVERED_SPEEDUP: f64 = 4.0;
/// An outlier is excluded when its slowdown, summed over time, reaches this value: a disk at half
/// speed after 5 s, and one at a tenth after half a second.
const MAX_LOST_TIME: Duration = Duration::from_secs(5);
/// An excluded disk whose probes exceed this share of the median gets client traffic again after
/// `RETRIAL_INTERVAL`, which measures it better.
const RETRIAL_RATIO: f64 = 0.25;
const RETRIAL_INTERVAL: Duration = Duration::from_mins(1);

/// A disk's measurements relative to the median of its peers.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    pub bytes_per_second: f64,
    pub rate_ratio: f64,
    /// Whether its backlog lasts much longer than theirs. Under saturation all backlogs are long.
    is_behind: bool,
}

impl Comparison {
    /// Returns `None` until the disk and a peer have a measured rate.
    pub fn new(load: &DiskLoad, peer_loads: &[DiskLoad]) -> Option<Self> {
        let peer_rates = peer_loads.iter().filter_map(get_rate);
        let peer_drain_time = compute_median(peer_loads.iter().map(compute_drain_time))?;
        let peer_backlog_bytes = compute_median(peer_loads.iter().map(|peer| peer.backlog_bytes))?;
        let bytes_per_second = get_rate(load)? as f64;
        Some(Self {
            bytes_per_second,
            rate_ratio: bytes_per_second / compute_median(peer_rates)? as f64,
            is_behind: load.backlog_bytes >= peer_backlog_bytes
                && compute_drain_time(load) > MIN_DRAIN_TIME.max(2 * peer_drain_time),
        })
    }

    fn is_outlier(&self) -> bool {
        self.is_behind && self.rate_ratio < OUTLIER_RATIO
    }
}

fn get_rate(load: &DiskLoad) -> Option<u64> {
    Some(load.write_rate?.bytes_per_second.max(1))
}

pub(crate) fn compute_drain_time(load: &DiskLoad) -> Duration {
    let seconds = get_rate(load).map_or(0.0, |rate| load.backlog_bytes as f64 / rate as f64);
    Duration::from_secs_f64(seconds)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HealthState {
    Normal,
    Suspect { since: Instant },
    Slow { since: Instant, bytes_per_second: f64 },
}

impl HealthState {
    pub fn is_slow(self) -> bool {
        matches!(self, Self::Slow { .. })
    }

    pub(crate) fn apply_comparison(self, comparison: Comparison, now: Instant) -> Self {
        let Comparison { bytes_per_second, rate_ratio, .. } = comparison;
        match self {
            Self::Slow { since, bytes_per_second: excluded_at_rate } => {
                let has_recovered = rate_ratio >= RECOVERED_RATIO
                    || bytes_per_second >= excluded_at_rate * RECOVERED_SPEEDUP
                    || rate_ratio >= RETRIAL_RATIO && now >= since + RETRIAL_INTERVAL;
                if has_recovered && !comparison.is_outlier() { Self::Normal } else { self }
            }
            _ if !comparison.is_outlier() => Self::Normal,
            Self::Normal => Self::Suspect { since: now },
            Self::Suspect { since } => {
                let lost_time = (now - since).as_secs_f64() * (1.0 / rate_ratio - 1.0);
                let is_slow = lost_time >= MAX_LOST_TIME.as_secs_f64();
                if is_slow { Self::Slow { since: now, bytes_per_second } } else { self }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use barrow_disk::ServiceRate;

    use super::*;

    const RATES: [f64; 3] = [5e6, 50e6, 2e9];

    fn create_load(rate: f64, drain_seconds: f64) -> DiskLoad {
        let write_rate = Some(ServiceRate { bytes_per_second: rate as u64, age: Duration::ZERO });
        DiskLoad { write_rate, backlog_bytes: (rate * drain_seconds) as u64, ..DiskLoad::default() }
    }

    /// Applies the same comparison once a second, for `seconds`.
    fn observe_loads(
        health_state: HealthState,
        load: DiskLoad,
        peer: DiskLoad,
        seconds: u64,
    ) -> HealthState {
        let (comparison, start) = (Comparison::new(&load, &[peer; 11]).unwrap(), Instant::now());
        (0..=seconds).fold(health_state, |health_state, second| {
            health_state.apply_comparison(comparison, start + Duration::from_secs(second))
        })
    }

    #[test]
    fn saturation_and_a_low_rate_without_backlog_are_not_slowness() {
        for rate in RATES {
            for load in [create_load(rate * 0.9, 30.0), create_load(rate / 10.0, 0.1)] {
                let health_state =
                    observe_loads(HealthState::Normal, load, create_load(rate, 0.0), 100);
                assert_eq!(health_state, HealthState::Normal);
            }
        }
    }

    #[test]
    fn slower_outlier_is_excluded_sooner() {
        for rate in RATES {
            for (ratio, seconds, expected) in [(0.1, 1, true), (0.5, 4, false), (0.5, 5, true)] {
                let (load, peer) = (create_load(rate * ratio, 10.0), create_load(rate, 1.0));
                assert_eq!(
                    observe_loads(HealthState::Normal, load, peer, seconds).is_slow(),
                    expected
                );
            }
        }
    }

    #[test]
    fn exclusion_outlasts_the_backlog_and_ends_with_recovery() {
        for rate in RATES {
            let peer = create_load(rate, 1.0);
            let slow = observe_loads(HealthState::Normal, create_load(rate / 5.0, 10.0), peer, 2);
            assert!(observe_loads(slow, create_load(rate / 5.0, 0.0), peer, 1000).is_slow());
            assert_eq!(observe_loads(slow, create_load(rate, 0.0), peer, 0), HealthState::Normal);
        }
    }
}
