//! Moves an empty key to the set that is best for its next upload.

mod ranking;

use barrow_protocol::StoreError;
use barrow_protocol::load::SetLoad;
use barrow_protocol::records::{Forward, Generation, KeyRecord, Ownership, Transfer};
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, RegisterId};
use futures::future::join_all;
use metrics::counter;

use self::ranking::Ranking;
use crate::locate::{Route, transfer_key};
use crate::located_key::{LocatedKey, repeat_until_outcome_known};
use crate::put::MAX_INLINE_SIZE;
use crate::state::Gateway;

/// How many samples a request takes while the best set is degraded or nearly full.
const MAX_SAMPLE_ROUNDS: usize = 4;
/// Each refused reservation means that another request has taken the set since it was measured.
const MAX_RESERVATION_ATTEMPTS: usize = 64;

impl Gateway {
    /// Like [`Self::change_key_idempotently`], but first moves `key` to the best set if it is empty.
    /// A set with fewer than `required_bytes` free counts as full.
    pub(crate) async fn place_and_change_key<T: Send>(
        &self,
        key: &ObjectKey,
        required_bytes: u64,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        let home = self.locate_home(key);
        let route = match self.place_key(&home, required_bytes).await {
            Ok(Some(route)) => route,
            result => {
                if let Err(error) = result {
                    tracing::debug!(%error, "a key keeps its owner, because moving it failed");
                }
                return self.change_key_idempotently(key, change).await;
            }
        };
        repeat_until_outcome_known(&self.environment, || {
            self.change_owner_record(&home, route.clone(), &change)
        })
        .await
    }

    /// Like [`Self::change_key_idempotently`], but moves an empty key if its owner, which is
    /// probably the set of `key`, has no room for an object of `size` bytes.
    pub(crate) async fn change_key_with_room<T: Send>(
        &self,
        key: &LocatedKey,
        size: u64,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        // An inline object is hardly larger than the forward that would replace it.
        if size <= MAX_INLINE_SIZE || !key.set.lacks_room(size).await {
            match self.change_key_idempotently(&key.name, &change).await {
                Err(StoreError::StorageFull { .. }) => {}
                result => return result,
            }
        }
        Box::pin(self.place_and_change_key(&key.name, size, change)).await
    }

    /// Returns `None` if the key keeps its owner.
    async fn place_key(
        &self,
        home: &LocatedKey,
        required_bytes: u64,
    ) -> Result<Option<Route>, StoreError> {
        let sets = self.cluster.list_active_sets();
        if sets.len() == 1 {
            return Ok(None);
        }
        let mut record = home.read_record().await?;
        let (observed, mut owner) = (record.get_ownership(), home.clone());
        if let Ownership::Forwarded(forward) = observed {
            owner = self.follow_forward(home, forward).await?;
            record = owner.read_record().await?;
        }
        if !record.is_empty() {
            return Ok(None);
        }
        let sample = self.sample_sets(&owner.set, sets, required_bytes).await;
        let target = choose_set(sample, home.register).await;
        let Some(target) = target.filter(|set| set.id != owner.set.id) else { return Ok(None) };

        let mut forward = None;
        if target.id != home.set.id {
            self.cluster.confirm_activation(&target).await?;
            let generation = Generation(self.environment.generate_u64());
            let invite =
                |record: &mut KeyRecord| record.invite_key(&home.name, home.home, generation);
            let set = target.id;
            let Some(generation) = home.with_set(target).change_record(invite).await? else {
                return Ok(None);
            };
            forward = Some(Forward { set, generation });
        }
        let transfer = match observed {
            Ownership::Forwarded(previous) => {
                let release = owner.change_record(|record| record.release_key(previous)).await?;
                let Some(release) = release else { return Ok(None) };
                Transfer::FromOtherSet(release)
            }
            _ => Transfer::FromHome(observed),
        };
        counter!("barrow_placement_transfers_total").increment(1);
        transfer_key(home, &transfer, forward).await.map(Some)
    }

    /// Measures `owner` and random others of `sets`.
    async fn sample_sets(
        &self,
        owner: &SetClient,
        mut sets: Vec<SetClient>,
        required_bytes: u64,
    ) -> Vec<(SetClient, SetLoad)> {
        let sample_count = self.cluster.config.placement.sample_count.get();
        sets.retain(|set| set.id != owner.id);
        let mut sample = self.cluster.draw_sets(&mut sets, sample_count - 1);
        // The last of equal sets wins, and staying with the owner would never fill a new set.
        sample.insert(0, owner.clone());
        let measure_load = async |set: &SetClient| {
            let load = set.measure_load().await;
            if load.free_bytes < required_bytes { SetLoad { free_bytes: 0, ..load } } else { load }
        };
        let (mut measured, mut loads) = (Vec::new(), Vec::new());
        for round_count in 1.. {
            loads.extend(join_all(sample.iter().map(measure_load)).await);
            measured.extend(sample);
            let ranking = Ranking::new(&loads);
            let may_improve = sample_count > 1 && ranking.needs_more_samples();
            let is_full = ranking.find_best().is_none() && loads.iter().any(SetLoad::is_full);
            if sets.is_empty() || !(is_full || may_improve && round_count < MAX_SAMPLE_ROUNDS) {
                break;
            }
            sample = self.cluster.draw_sets(&mut sets, sample_count);
        }
        measured.into_iter().zip(loads).collect()
    }
}

/// Returns the best set of `sample`, or `None` if none accepts uploads. That set counts the upload
/// of `register` from now on, so that simultaneous requests do not all choose it.
async fn choose_set(sample: Vec<(SetClient, SetLoad)>, register: RegisterId) -> Option<SetClient> {
    let (sets, mut loads): (Vec<_>, Vec<_>) = sample.into_iter().unzip();
    for _ in 0..MAX_RESERVATION_ATTEMPTS {
        let ranking = Ranking::new(&loads);
        let best = ranking.find_best()?;
        let max_count = ranking.compute_max_upload_count(best);
        if sets[best].reserve_upload(&mut loads[best], register, max_count).await {
            return Some(sets[best].clone());
        }
    }
    Ranking::new(&loads).find_best().map(|best| sets[best].clone())
}
