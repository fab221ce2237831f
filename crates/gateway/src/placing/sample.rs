//! The choice among the sets that one request has measured.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::load::{HEADROOM_FRACTION, SetLoad, compute_surplus_fraction};
use barrow_set_client::{Retry, SetClient};
use barrow_types::RegisterId;
use futures::future::join_all;

use super::ranking::Ranking;

/// How long a request competes with others for the best set, before it takes one whatever its count.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Sample {
    pub sets: Vec<SetClient>,
    /// In the order of `sets`.
    pub loads: Vec<SetLoad>,
}

impl Sample {
    /// Returns `None` if no set accepts uploads.
    pub fn find_best_free_fraction(&self) -> Option<f64> {
        Some(self.loads[Ranking::new(&self.loads).find_best()?].get_free_fraction())
    }

    /// Fails if a set without a write quorum may have the space that the others lack. With
    /// `keeps_headroom`, their headroom does not count as space.
    pub fn check_unavailable_sets(&self, keeps_headroom: bool) -> Result<(), StoreError> {
        let best_fraction = self.find_best_free_fraction();
        for (set, load) in self.sets.iter().zip(&self.loads) {
            let is_needed = match best_fraction {
                None => !load.is_full(),
                Some(fraction @ ..HEADROOM_FRACTION) => {
                    keeps_headroom
                        && !set.is_free_fraction_below(compute_surplus_fraction(fraction))
                }
                Some(_) => false,
            };
            if is_needed && !load.has_write_quorum() {
                return Err(StoreError::from_write_quorum(set.id, load.writable_disk_count));
            }
        }
        Ok(())
    }

    /// Returns the best set, or `None` if none accepts uploads. That set counts the upload of
    /// `register` from now on, so that simultaneous requests do not all choose it.
    ///
    /// With `probes_speed`, it first checks whether that set has become slow while it was idle.
    pub async fn choose_set(
        mut self,
        register: RegisterId,
        probes_speed: bool,
    ) -> Option<SetClient> {
        let mut unprobed = Vec::from_iter(0..self.sets.len());
        unprobed.retain(|_| probes_speed && self.sets.len() > 1);
        // A refusal brings the set's new count, which a backoff would only outdate again.
        let mut retry =
            Retry::new(&self.sets.first()?.environment, "reserving a set", RESERVATION_TIMEOUT);
        let mut has_timed_out = false;
        loop {
            let ranking = Ranking::new(&self.loads);
            let best = ranking.find_best()?;
            let max_count =
                if has_timed_out { u32::MAX } else { ranking.compute_max_upload_count(best) };
            if unprobed.contains(&best) {
                // The first choice usually stands. Otherwise probes in sequence would take too long.
                let is_first = unprobed.len() == self.sets.len();
                let indexes = unprobed.extract_if(.., |&mut index| index == best || !is_first);
                let indexes = Vec::from_iter(indexes);
                self.probe_sets(&indexes).await;
            } else if self.sets[best]
                .reserve_upload(&mut self.loads[best], register, max_count)
                .await
            {
                return Some(self.sets.swap_remove(best));
            } else {
                let waiting = retry.wait_for_delay(Duration::ZERO, StoreError::Contended);
                has_timed_out = waiting.await.is_err();
            }
        }
    }

    async fn probe_sets(&mut self, indexes: &[usize]) {
        let probes = indexes.iter().map(|&index| self.sets[index].probe_slowdown());
        for (&index, slowdown) in indexes.iter().zip(join_all(probes).await) {
            self.loads[index].probed_slowdown = slowdown;
        }
    }
}
