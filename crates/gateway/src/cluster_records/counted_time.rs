//! Gives a set its first counted time, from a source that its wall clocks cannot advance.
//!
//! Until it has one, the set ends no retention and no lifecycle period. A time that is too early
//! only delays those until `barrow admin confirm-clock`.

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
        let time = if let Some(time) = read_any_counted_time(live_sets).await {
            time
        } else if let Some(time) = read_surviving_time(survivors).await? {
            time
        } else if let Some(time) = self.find_latest_timed_bucket(set).await? {
            time
        } else if self.is_original_set(set) {
            set.read_clock().await?
        } else {
            return Ok(false);
        };
        set.start_counted_time(time).await.map(|()| true)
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

async fn read_any_counted_time(sets: &[SetClient]) -> Option<Timestamp> {
    let mut reads: FuturesUnordered<_> = sets.iter().map(SetClient::read_counted_time).collect();
    while let Some(result) = reads.next().await {
        if let Ok(time @ Some(_)) = result {
            return time;
        }
    }
    None
}

async fn read_surviving_time(disks: &[&dyn RecordDisk]) -> Result<Option<Timestamp>, StoreError> {
    let states = try_join_all(disks.iter().map(|disk| disk.read_states(vec![CLOCK_REGISTER])));
    let mut latest = ClockRecord::default();
    for state in states.await?.concat() {
        latest = latest.max(decode_record(&state.accepted.value.payload)?);
    }
    Ok(latest.get_time())
}
