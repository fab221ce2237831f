//! Measures the periods after which data is deleted.

use std::time::Duration;

use tokio::time::Instant;

use crate::Environment;

/// NTP may slow a stopwatch by 1 part in this many, which exceeds the error of an oscillator.
const MAX_CORRECTION_DIVISOR: u32 = 2000;

/// Unlike [`Instant`], it does not speed up while NTP slews the wall clock toward a wrong time.
#[derive(Clone)]
pub struct Stopwatch {
    environment: Environment,
    raw_start: Duration,
    start: Instant,
}

impl Stopwatch {
    pub fn new(environment: &Environment) -> Self {
        let raw_start = environment.0.get_raw_uptime();
        Self { environment: environment.clone(), raw_start, start: Instant::now() }
    }

    /// Follows NTP's correction of a fast oscillator, whose error would add up to seconds a day.
    pub fn get_elapsed_time(&self) -> Duration {
        let raw = self.environment.0.get_raw_uptime().saturating_sub(self.raw_start);
        self.start.elapsed().clamp(raw - raw / MAX_CORRECTION_DIVISOR, raw)
    }
}
