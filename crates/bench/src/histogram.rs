//! A sparse histogram that is small enough to keep for every second of a run, and merges exactly.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Ratio between neighbouring buckets, which bounds the relative error at 0.5%.
const BUCKET_RATIO: f64 = 1.01;
const MIN_VALUE: f64 = 1e-6;

/// Counts of values by the rounded logarithm to the base [`BUCKET_RATIO`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Histogram(BTreeMap<i32, u64>);

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Histogram {
    pub fn add_value(&mut self, value: f64) {
        *self.0.entry(value.max(MIN_VALUE).log(BUCKET_RATIO).round() as i32).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        add_counts(&mut self.0, &other.0);
    }

    /// Returns nearest-rank percentiles, which are NaN if there is no value.
    pub fn compute_percentiles(&self) -> Percentiles {
        let count = self.0.values().sum();
        let find_value = |percent: u64| {
            let mut cumulative_count = 0;
            let entry = self.0.iter().find(|&(_, bucket_count)| {
                cumulative_count += bucket_count;
                cumulative_count * 100 >= count * percent
            });
            entry.map_or(f64::NAN, |(&bucket, _)| BUCKET_RATIO.powi(bucket))
        };
        Percentiles { count, p50: find_value(50), p99: find_value(99), max: find_value(100) }
    }
}

impl FromIterator<f64> for Histogram {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.add_value(value));
        histogram
    }
}

pub(crate) fn add_counts<K: Ord + Clone>(totals: &mut BTreeMap<K, u64>, counts: &BTreeMap<K, u64>) {
    for (key, count) in counts {
        *totals.entry(key.clone()).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_within_half_a_percent() {
        let mut histogram: Histogram = (1..=300).map(f64::from).collect();
        histogram.merge(&(301..=1000).map(f64::from).collect());
        let Percentiles { count, p50, p99, max } = histogram.compute_percentiles();
        assert_eq!(count, 1000);
        for (actual, expected) in [(p50, 500.0), (p99, 990.0), (max, 1000.0)] {
            assert!((actual / expected - 1.0).abs() < 0.005, "{actual} is not near {expected}");
        }
    }
}
