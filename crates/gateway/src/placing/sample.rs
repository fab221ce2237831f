//! The choice among the sets that one request has measured.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::load::{HEADROOM_FRACTION, SetLoad, compute_surplus_fraction};
use barrow_set_client::{Retry, SetClient};
use barrow_types::RegisterId;

use super::ranking::Ranking;

/// How long a request competes with others for the best set, before it takes one without reserving.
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
    pub async fn choose_set(self, register: RegisterId, probes_speed: bool) -> Option<SetClient> {
        let Self { mut sets, mut loads } = self;
        let mut needs_probe = vec![probes_speed && sets.len() > 1; sets.len()];
        // A refusal brings the set's new count, which a backoff would only outdate again.
        let mut retry =
            Retry::new(&sets.first()?.environment, "reserving a set", RESERVATION_TIMEOUT);
        loop {
            let ranking = Ranking::new(&loads);
            let best = ranking.find_best()?;
            let max_count = ranking.compute_max_upload_count(best);
            if std::mem::take(&mut needs_probe[best]) {
                loads[best].probed_slowdown = sets[best].probe_slowdown().await;
                continue;
            }
            if sets[best].reserve_upload(&mut loads[best], register, max_count).await
                || retry.wait_for_delay(Duration::ZERO, StoreError::Contended).await.is_err()
            {
                return Some(sets.swap_remove(best));
            }
        }
    }
}
