//! Gives a set its first counted time, from a source that its wall clocks cannot advance.
//!
//! Until it has one, the set ends no retention and no lifecycle period. A time that is too early
//! only delays those until `barrow admin confirm-clock`.
//!
//! The set takes the first of these sources that exists:
//!
//! | Source | Typical case |
//! |---|---|
//! | The counted time of another set | An expansion, or a reset |
//! | The counted time on the old disks of a reset | The reset of the only set |
//! | The creation time of the newest bucket with object lock or a lifecycle rule | An upgrade from a release before 0.3.0 |
//! | The clock of the set, unless the set was added or reset | A new cluster |

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketRecord, CLOCK_REGISTER, ClockRecord, decode_record};
use barrow_set_client::SetClient;
use barrow_types::Timestamp;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;

use super::ClusterRecord;
use super::disks::{RecordDisk, list_set_names};
use crate::state::Gateway;

impl Gateway {
    /// Stores a counted time on `set`, unless it has one. Returns false if no source has a time yet.
    /// `survivors` are disks of lost sets.
    pub async fn initialize_counted_time(
        &self,
        set: &SetClient,
        live_sets: &[SetClient],
        survivors: &[&dyn RecordDisk],
    ) -> Result<bool, StoreError> {
        if set.read_counted_time().await?.is_some() {
            return Ok(true);
        }
        let surviving = read_surviving_count(survivors).await?;
        let create_count = |time| ClockRecord { time, ..ClockRecord::default() };
        let mut count = if let Some(count) = read_any_count(live_sets).await {
            count
        } else if let Some(count) = surviving {
            continue_after_outage(set, count).await?
        } else if let Some(time) = self.find_latest_timed_bucket(set).await? {
            continue_after_outage(set, create_count(time)).await?
        } else if self.is_original_set(set) {
            create_count(set.read_clock().await?)
        } else {
            return Ok(false);
        };
        // The imported periods keep their length, even if the lost set has counted less than `count`.
        if let Some(mut surviving) = surviving {
            surviving.confirm_time(count.time, count.get_latest_time());
            count.optional.corrections.merge_corrections(&surviving.optional.corrections);
        }
        set.start_counted_time(count).await.map(|()| true)
    }

    /// Returns the latest creation time of a bucket with object lock or a lifecycle rule.
    async fn find_latest_timed_bucket(
        &self,
        set: &SetClient,
    ) -> Result<Option<Timestamp>, StoreError> {
        let mut latest = None;
        for name in list_set_names(set, BucketRecord::INDEX_SCOPES).await? {
            let record: BucketRecord = self.read_committed_record(set, &name).await?;
            let bucket = record.get_bucket().filter(|bucket| {
                bucket.settings.object_lock.is_some() || !bucket.settings.lifecycle.is_empty()
            });
            latest = latest.max(bucket.map(|bucket| bucket.created));
        }
        Ok(latest)
    }

    /// An added set takes its time from the others. A successor imports locked versions.
    fn is_original_set(&self, set: &SetClient) -> bool {
        set.generation == self.cluster.get_retirements().get_format_generation()
            && self.cluster.map.get_initial_map().list_sets().any(|id| id == set.id)
    }
}

async fn continue_after_outage(
    set: &SetClient,
    mut count: ClockRecord,
) -> Result<ClockRecord, StoreError> {
    count.record_outage(set.read_clock().await?);
    Ok(count)
}

async fn read_any_count(sets: &[SetClient]) -> Option<ClockRecord> {
    let read_count =
        async |set: &SetClient| set.read_counted_time().await.ok()?.map(|_| set.get_counted_time());
    let mut reads: FuturesUnordered<_> = sets.iter().map(read_count).collect();
    while let Some(result) = reads.next().await {
        if result.is_some() {
            return result;
        }
    }
    None
}

/// Returns the latest count of `disks`, with the corrections for the periods of all their sets.
async fn read_surviving_count(
    disks: &[&dyn RecordDisk],
) -> Result<Option<ClockRecord>, StoreError> {
    let states = try_join_all(disks.iter().map(|disk| disk.read_states(vec![CLOCK_REGISTER])));
    let states = states.await?.concat();
    let counts = states.iter().map(|state| decode_record(&state.accepted.value.payload));
    let counts: Vec<ClockRecord> = counts.collect::<Result<_, _>>()?;
    let latest = counts.iter().copied().max_by_key(ClockRecord::get_count);
    Ok(latest.filter(|count| count.generation > 0).map(|mut latest| {
        for count in &counts {
            latest.optional.corrections.merge_corrections(&count.optional.corrections);
        }
        latest
    }))
}
