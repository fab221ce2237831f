//! Estimates how far one pass of a drain's copy is. Its shards finish in any order, so each adds its share.

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct PassProgress {
    /// The share of the uploads that the target already had. They say nothing about the rate.
    skipped_fraction: f64,
    copied_fraction: f64,
    /// The time and `copied_fraction` after the first shard.
    first_copy: Option<(Instant, f64)>,
}

impl PassProgress {
    pub fn record_skipped_uploads(&mut self, share: f64) {
        self.skipped_fraction += share;
    }

    /// Returns the completed fraction and, once there is a rate, the remaining seconds.
    pub fn record_copied_shard(&mut self, share: f64) -> (f64, Option<u64>) {
        self.copied_fraction += share;
        let (first_time, first_fraction) =
            *self.first_copy.get_or_insert((Instant::now(), self.copied_fraction));
        let fraction = (self.skipped_fraction + self.copied_fraction).min(1.0);
        let remaining_seconds = (self.copied_fraction > first_fraction).then(|| {
            let remaining_ratio = (1.0 - fraction) / (self.copied_fraction - first_fraction);
            (first_time.elapsed().as_secs_f64() * remaining_ratio) as u64
        });
        (fraction, remaining_seconds)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn estimate_counts_only_the_shards_that_have_finished() {
        let mut progress = PassProgress::default();
        assert_eq!(progress.record_copied_shard(0.125), (0.125, None));
        progress.record_skipped_uploads(0.5);
        tokio::time::advance(Duration::from_secs(10)).await;
        assert_eq!(progress.record_copied_shard(0.125), (0.75, Some(20)));
    }
}
