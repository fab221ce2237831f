//! Estimation of a disk's service rate.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::ServiceRate;

/// The busy time that an estimate covers, apart from its longest sample.
const WINDOW: Duration = Duration::from_millis(500);
const MAX_SAMPLE_COUNT: usize = 64;
/// A rate is also computed from this many of the newest samples, and the higher one is reported.
/// Otherwise the few probes that reach a recovered disk would never fill [`WINDOW`].
const RECOVERY_SAMPLE_COUNT: usize = 3;
/// How much higher the rate of the newest samples must be to count as a recovery.
const RECOVERY_FACTOR: u64 = 4;

#[derive(Clone, Copy)]
pub struct Sample {
    pub bytes: u64,
    /// Time since the transfer started or the previous one finished, whichever is later.
    pub service_time: Duration,
    /// Time since the transfer started.
    pub latency: Duration,
}

/// Divides recent bytes by recent service time, leaving out the longest sample: one slow transfer
/// is a straggler, and two in a row are a slow disk.
#[derive(Default)]
pub struct RateEstimator {
    /// Newest first.
    samples: VecDeque<Sample>,
    estimate: Option<(u64, Instant)>,
}

impl RateEstimator {
    pub fn record_sample(&mut self, sample: Sample, now: Instant) {
        self.samples.push_front(sample);
        self.samples.truncate(MAX_SAMPLE_COUNT);
        if self.samples.len() < 2 {
            return;
        }
        let newest = self.samples.iter().take(RECOVERY_SAMPLE_COUNT);
        let lower_bound = newest.map(|sample| divide(sample.bytes, sample.latency)).min();
        if lower_bound > Some(self.compute_rate().saturating_mul(RECOVERY_FACTOR)) {
            self.samples.truncate(RECOVERY_SAMPLE_COUNT);
        }
        self.estimate = Some((self.compute_rate(), now));
    }

    pub fn get_rate(&self, now: Instant) -> Option<ServiceRate> {
        let (bytes_per_second, measured_at) = self.estimate?;
        Some(ServiceRate { bytes_per_second, age: now - measured_at })
    }

    fn compute_rate(&self) -> u64 {
        let mut longest = self.samples[0];
        let (mut bytes, mut busy_time) = (0, Duration::ZERO);
        for mut sample in self.samples.iter().copied().skip(1) {
            if sample.service_time > longest.service_time {
                std::mem::swap(&mut sample, &mut longest);
            }
            bytes += sample.bytes;
            busy_time += sample.service_time;
            if busy_time >= WINDOW {
                break;
            }
        }
        divide(bytes, busy_time)
    }
}

fn divide(bytes: u64, time: Duration) -> u64 {
    (bytes as f64 / time.max(Duration::from_micros(1)).as_secs_f64()) as u64
}
