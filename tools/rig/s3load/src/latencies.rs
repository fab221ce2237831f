//! Durations of operations, and their percentiles.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::Failure;
use crate::round_value;

#[derive(Default)]
pub struct Latencies(Mutex<Vec<Duration>>);

impl Latencies {
    /// Runs `operation` and records its duration if it succeeds.
    pub fn time_operation<T>(
        &self,
        operation: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let start = Instant::now();
        operation().inspect(|_| self.add_sample(start.elapsed()))
    }

    pub fn add_sample(&self, duration: Duration) {
        self.0.lock().unwrap().push(duration);
    }

    pub fn count_samples(&self) -> u64 {
        self.0.lock().unwrap().len() as u64
    }

    /// Returns nearest-rank percentiles in milliseconds, or null without samples.
    pub fn compute_percentiles(&self) -> Value {
        let mut samples = self.0.lock().unwrap();
        if samples.is_empty() {
            return Value::Null;
        }
        samples.sort();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            round_value(samples[(samples.len() * percent).div_ceil(100) - 1].as_secs_f64() * 1e3)
        });
        json!({"p50": p50, "p99": p99, "max": max, "count": samples.len()})
    }
}
