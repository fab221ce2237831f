//! Uneven choice among a few items.

/// Chooses index `i` with a probability proportional to `1 / (i + 1)^exponent`.
pub(crate) struct Zipf {
    cumulative_weights: Vec<f64>,
}

impl Zipf {
    pub fn new(item_count: usize, exponent: f64) -> Self {
        let add_weight = |sum: &mut f64, rank| {
            *sum += (rank as f64).powf(-exponent);
            Some(*sum)
        };
        Self { cumulative_weights: (1..=item_count).scan(0.0, add_weight).collect() }
    }

    /// Maps `fraction`, which is in `0.0..1.0`, to an index.
    pub fn select_index(&self, fraction: f64) -> usize {
        let total_weight = self.cumulative_weights.last().expect("item_count is not 0");
        self.cumulative_weights.partition_point(|&weight| weight < fraction * total_weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_follow_the_exponent() {
        for (exponent, expected_counts) in [(0.0, [11, 11, 11]), (1.0, [18, 9, 6])] {
            let zipf = Zipf::new(3, exponent);
            let mut counts = [0; 3];
            (0..33).for_each(|step| counts[zipf.select_index((step as f64 + 0.5) / 33.0)] += 1);
            assert_eq!(counts, expected_counts);
        }
    }
}
