//! Moves an empty key to the set that is best for its next upload.

mod ranking;
mod returns;
mod sample;

use std::cmp::Ordering;

use barrow_protocol::StoreError;
use barrow_protocol::load::{HEADROOM_FRACTION, SetLoad, compute_surplus_fraction};
use barrow_protocol::records::{Forward, Generation, KeyRecord, Ownership, Transfer};
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, SetId};
use futures::future::join_all;
use metrics::counter;

use self::ranking::{LOW_FREE_FRACTION, Ranking};
use self::sample::Sample;
use crate::locate::{Route, transfer_key};
use crate::located_key::{LocatedKey, repeat_until_outcome_known};
use crate::put::MAX_INLINE_SIZE;
use crate::state::Gateway;

/// How many samples a request takes while the best set is degraded or nearly full.
const MAX_SAMPLE_ROUNDS: usize = 4;
/// A PutObject tries another set if that has this much more of its capacity free, as an added one has.
const MIN_FREE_FRACTION_GAIN: f64 = 0.05;

/// What an upload needs from the set of an empty key.
#[derive(Clone, Copy)]
pub(crate) struct SpaceRequirement {
    /// A set with fewer free bytes counts as full.
    pub bytes: u64,
    /// Whether to fail rather than use a set's headroom, while one that may have space is down.
    pub waits_for_space: bool,
    /// Whether the upload may be so long that it is worth measuring the speed of an idle set.
    pub probes_speed: bool,
    /// If present, the only set that is compared with the owner.
    pub candidate: Option<SetId>,
}

enum Placement {
    /// The key is not empty, its owner is the best set, or every set has reported that it is full.
    Stays(LocatedKey),
    Moved(Route),
}

impl Gateway {
    /// Like [`Self::change_key_idempotently`], but first moves `key` to the best set if it is empty.
    /// An empty key gets [`StoreError::StorageFull`] only if no set can take it even without a fault.
    pub(crate) async fn place_and_change_key<T: Send>(
        &self,
        key: &ObjectKey,
        space: SpaceRequirement,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        let home = self.locate_home(key);
        // `full_set_cause` is why the key is on a full set, if it turns out to be.
        let (route, full_set_cause) = match self.place_key(&home, space).await {
            Ok(Placement::Stays(owner)) => (Route::from_owner(owner), None),
            Ok(Placement::Moved(route)) => (route, Some(StoreError::Contended)),
            Err(error) => {
                tracing::debug!(%error, "a key keeps its owner, because moving it failed");
                let cause = match error {
                    StoreError::StorageFull { set } if set != home.home => StoreError::Contended,
                    // No client can observe the move.
                    StoreError::OutcomeUnknown => StoreError::Contended,
                    error => error,
                };
                let owner = self.guess_owner(key, None);
                let needs_other_set = owner.set.lacks_space(space.bytes).await
                    || space.waits_for_space && owner.set.is_free_fraction_below(HEADROOM_FRACTION);
                if needs_other_set && cause.is_transient() {
                    return Err(cause);
                }
                (Route::from_owner(owner), Some(cause))
            }
        };
        let change = skip_returned_key(matches!(route, Route::Home), &change);
        let commit_change = || self.change_owner_record(&home, route.clone(), &change);
        match (repeat_until_outcome_known(&self.environment, commit_change).await, full_set_cause) {
            (Err(StoreError::StorageFull { .. }), Some(cause)) => Err(cause),
            (Err(error), _) => Err(error),
            (Ok((owner, output)), _) => Ok((owner, output.ok_or(StoreError::Contended)?)),
        }
    }

    /// Like [`Self::change_key_idempotently`], but moves an empty key if its owner, which is
    /// probably the set of `key`, has no room for an object of `size` bytes beside its headroom, or if
    /// another set looks better.
    pub(crate) async fn change_key_with_room<T: Send>(
        &self,
        key: &LocatedKey,
        size: u64,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        // An inline object is hardly larger than the forward that would replace it.
        let is_sharded = size > MAX_INLINE_SIZE;
        let mut owner = key.clone();
        let candidate = loop {
            if is_sharded && is_short_of_space(&owner.set, size).await {
                break None;
            }
            if is_sharded && let Some(candidate) = self.draw_better_set(&owner.set) {
                break Some(candidate);
            }
            let change = skip_returned_key(owner.is_home() || !is_sharded, &change);
            match self.change_key_idempotently(&key.name, change).await {
                Ok((owner, Some(output))) => return Ok((owner, output)),
                Ok((home, None)) => owner = home,
                Err(StoreError::StorageFull { .. }) => break None,
                Err(error) => return Err(error),
            }
        };
        let space = SpaceRequirement {
            bytes: size,
            waits_for_space: false,
            probes_speed: false,
            candidate,
        };
        Box::pin(self.place_and_change_key(&key.name, space, change)).await
    }

    /// Returns a random set whose last reports are better than those of `owner`. It does no I/O, so that
    /// only the PutObjects that may gain from a move pay for measuring sets.
    fn draw_better_set(&self, owner: &SetClient) -> Option<SetId> {
        let (impaired_count, free_fraction) =
            (owner.count_impaired_members(), owner.get_known_free_fraction());
        let sample_count = self.cluster.config.placement.sample_count.get();
        let mut sets = (1..sample_count)
            .map(|_| self.cluster.select_active_set(self.environment.generate_u64() as usize));
        let is_better = |set: &SetClient| match set.count_impaired_members().cmp(&impaired_count) {
            Ordering::Equal => {
                set.get_known_free_fraction() > free_fraction + MIN_FREE_FRACTION_GAIN
                    || free_fraction < LOW_FREE_FRACTION
                        && set.get_known_free_fraction() >= LOW_FREE_FRACTION
            }
            ordering => ordering.is_lt(),
        };
        sets.find(is_better).map(|set| set.id)
    }

    async fn place_key(
        &self,
        home: &LocatedKey,
        space: SpaceRequirement,
    ) -> Result<Placement, StoreError> {
        if self.cluster.count_active_sets() == 1 && !is_short_of_space(&home.set, space.bytes).await
        {
            return Ok(Placement::Stays(home.clone()));
        }
        let mut record = home.read_record().await?;
        let (observed, mut owner) = (record.get_ownership(), home.clone());
        if let Ownership::Forwarded(forward) = observed {
            owner = self.follow_forward(home, forward).await?;
            record = owner.read_record().await?;
            if record.get_ownership() == Ownership::Released(forward.generation) {
                // A move was interrupted, and must end before the next one can choose this set.
                Box::pin(self.return_key(home)).await?;
                return Err(StoreError::Contended);
            }
        }
        if has_only_hidden_state(&record)
            && self.cluster.count_active_sets() > 1
            && owner.set.lacks_space(space.bytes).await
        {
            Box::pin(self.remove_hidden_state(&owner, &record)).await?;
            record = owner.read_record().await?;
        }
        if !record.is_empty() {
            return Ok(Placement::Stays(owner));
        }
        if is_short_of_space(&owner.set, space.bytes).await {
            // A node that has just started knows only the sets of its configuration file.
            Box::pin(self.cluster.refresh_map()).await?;
        }
        let sample = self.sample_sets(&owner.set, space).await;
        sample.check_unavailable_sets(space.waits_for_space)?;
        let is_other = |set: &SetClient| set.id != owner.set.id;
        let choice = sample.choose_set(home.register, space.probes_speed).await;
        let Some(target) = choice.filter(is_other) else {
            return Ok(Placement::Stays(owner));
        };

        let transfer = match observed {
            Ownership::Forwarded(previous) => {
                let release = owner.change_record(|record| record.release_key(previous)).await?;
                let Some(release) = release else { return Ok(Placement::Stays(owner)) };
                Transfer::FromOtherSet(release)
            }
            _ => Transfer::FromHome(observed),
        };
        let mut forward = None;
        if target.id != home.set.id {
            self.confirm_activation(&target).await?;
            let generation = Generation(self.environment.generate_u64());
            let prepare =
                |record: &mut KeyRecord| record.prepare_transfer(&home.name, home.home, generation);
            let set = target.id;
            let Some(generation) = home.with_set(target).change_record(prepare).await? else {
                return Err(StoreError::Contended);
            };
            forward = Some(Forward { set, generation });
        }
        counter!("barrow_placement_transfers_total").increment(1);
        transfer_key(home, &transfer, forward).await.map(Placement::Moved)
    }

    async fn remove_hidden_state(
        &self,
        owner: &LocatedKey,
        record: &KeyRecord,
    ) -> Result<(), StoreError> {
        if !record.get_updates().is_empty() {
            owner.set.flush_key_record(owner.register).await?;
        }
        self.abort_interrupted_puts(owner).await
    }

    /// Measures `owner` and random other sets.
    async fn sample_sets(&self, owner: &SetClient, space: SpaceRequirement) -> Sample {
        let sample_count = self.cluster.config.placement.sample_count.get();
        let mut candidates = self.cluster.list_active_sets();
        candidates
            .retain(|set| set.id != owner.id && space.candidate.is_none_or(|id| id == set.id));
        let mut drawn = self.cluster.draw_sets(&mut candidates, sample_count - 1);
        // The last of equal sets wins, and staying with the owner would never fill a new set.
        drawn.insert(0, owner.clone());
        let measure_load = async |set: &SetClient| {
            let load = set.measure_load().await;
            if load.free_bytes < space.bytes { SetLoad { free_bytes: 0, ..load } } else { load }
        };
        let mut sample = Sample::default();
        for round_count in 1.. {
            sample.loads.extend(join_all(drawn.iter().map(measure_load)).await);
            sample.sets.extend(drawn);
            let needs_more_samples = match sample.find_best_free_fraction() {
                None if sample.loads.iter().any(SetLoad::is_full) => true,
                Some(fraction @ ..HEADROOM_FRACTION)
                    if round_count >= MAX_SAMPLE_ROUNDS || sample_count == 1 =>
                {
                    let surplus_fraction = compute_surplus_fraction(fraction);
                    candidates.retain(|set| !set.is_free_fraction_below(surplus_fraction));
                    true
                }
                _ if round_count >= MAX_SAMPLE_ROUNDS || sample_count == 1 => false,
                _ => Ranking::new(&sample.loads).needs_more_samples(),
            };
            if candidates.is_empty() || !needs_more_samples {
                break;
            }
            drawn = self.cluster.draw_sets(&mut candidates, sample_count);
        }
        sample
    }
}

/// Returns `change`, which yields `None` without an effect if the key is empty and at its home, unless
/// `accepts_home`. An empty key can [return](returns) there after the space of another set was checked.
fn skip_returned_key<T>(
    accepts_home: bool,
    change: impl Fn(&mut KeyRecord) -> T,
) -> impl Fn(&mut KeyRecord) -> Option<T> {
    move |record| {
        let has_returned = record.is_empty() && record.get_claimed_home().is_none();
        (accepts_home || !has_returned).then(|| change(record))
    }
}

/// Returns whether `set` lacks room for `size` bytes, or has only its headroom left.
async fn is_short_of_space(set: &SetClient, size: u64) -> bool {
    set.lacks_space(size).await || set.is_free_fraction_below(HEADROOM_FRACTION)
}

/// Returns whether clients see an empty key, although `record` has PutObjects or unflushed deletions.
fn has_only_hidden_state(record: &KeyRecord) -> bool {
    !record.is_empty()
        && record.get_current_label().is_none()
        && record.get_uploads().iter().all(|upload| upload.get_settings().is_none())
}
