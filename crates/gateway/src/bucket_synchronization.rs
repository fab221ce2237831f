//! Brings the copies up to date where no request has: after an upgrade, an interrupted change, an
//! outage, a reset or an expansion.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketRecord, BucketRevision};
use barrow_set_client::SetClient;
use barrow_types::MemberIndex;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::buckets::copies::{read_copy, store_copy};
use crate::state::Gateway;

const PASS_INTERVAL: Duration = Duration::from_secs(3);
/// Copies that were complete are compared again after this long, because their set may be reset.
const RECHECK_INTERVAL: Duration = Duration::from_mins(5);
/// A change that stays undecided for this long has lost its gateway, and is cancelled.
const CHANGE_TIMEOUT: Duration = Duration::from_mins(1);
const BUCKET_CONCURRENCY: usize = 16;

impl Gateway {
    /// Synchronizes every bucket with `sets`, which include all active ones. For any other, the
    /// caller must know that every set has committed its expansion.
    pub async fn synchronize_buckets(&self, sets: &[SetClient]) -> Result<(), StoreError> {
        let ids: Vec<_> = sets.iter().map(|set| set.id).collect();
        let names = self.list_bucket_names(&ids, &ids).await?;
        let tasks: Vec<_> = names.iter().map(|name| self.synchronize_bucket(name, sets)).collect();
        stream::iter(tasks).buffer_unordered(BUCKET_CONCURRENCY).try_collect().await
    }

    /// Works with the `sets` that answer, and fails if one does not.
    async fn synchronize_bucket(&self, name: &str, sets: &[SetClient]) -> Result<(), StoreError> {
        let sets = self.exclude_home(name, sets.to_vec());
        let copies = join_all(sets.iter().map(|set| read_copy(set, name))).await;
        let mut record = self.read_durable_bucket(name).await?;
        let latest = copies.iter().flatten().max_by_key(|copy| copy.get_record().get_revision());
        if let Some(latest) = latest.filter(|latest| record.is_behind(latest)) {
            tracing::warn!(bucket = name, "restoring a bucket from a copy");
            let restore = |record: &mut BucketRecord| {
                record.restore_from(latest);
                record.clone()
            };
            record = self.change_bucket(name, restore).await?;
        }
        let record = &record;
        let updates = sets.iter().zip(&copies).map(|(set, copy)| async move {
            if copy.clone()?.get_record() != record {
                store_copy(set, name, record).await?;
            }
            Ok(())
        });
        join_all(updates.collect::<Vec<_>>()).await.into_iter().collect()
    }
}

/// What a coordinator last found of one bucket.
struct Observation {
    /// The bucket's revision, and the number of active sets.
    state: (BucketRevision, usize),
    since: Instant,
    is_synchronized: bool,
}

impl Gateway {
    /// Synchronizes the buckets whose home is `set`, while `member` is its coordinator.
    pub async fn synchronize_home_buckets(self: Arc<Self>, set: SetClient, member: MemberIndex) {
        let mut observations = BTreeMap::new();
        loop {
            sleep(PASS_INTERVAL).await;
            let sets = self.cluster.list_active_sets();
            if sets.len() == 1 || !set.is_coordinator(member).await {
                continue;
            }
            // Only another set's copies name the buckets that a reset has removed from this one.
            let neighbour = sets[(set.id.0 as usize + 1) % sets.len()].id;
            let names = match self.list_bucket_names(&[set.id], &[neighbour]).await {
                Ok(names) => names,
                Err(_) => self.list_bucket_names(&[set.id], &[]).await.unwrap_or_default(),
            };
            observations.retain(|name, _| names.contains(name));
            for name in names.into_iter().filter(|name| self.get_bucket_home(name) == set.id) {
                if let Err(error) = self.check_bucket(&name, &sets, &mut observations).await {
                    tracing::debug!(bucket = name, %error, "cannot synchronize the copies of a bucket");
                }
            }
        }
    }

    async fn check_bucket(
        &self,
        name: &str,
        sets: &[SetClient],
        observations: &mut BTreeMap<String, Observation>,
    ) -> Result<(), StoreError> {
        let record = self.read_bucket(name).await?;
        let (revision, since) = (record.get_revision(), Instant::now());
        let state = (revision, sets.len());
        if observations.get(name).is_some_and(|it| {
            it.state != state || it.is_synchronized && it.since.elapsed() >= RECHECK_INTERVAL
        }) {
            observations.remove(name);
        }
        let observation = Observation { state, since, is_synchronized: false };
        let observation = observations.entry(name.to_owned()).or_insert(observation);
        if record.get_undecided_change().is_some() && observation.since.elapsed() >= CHANGE_TIMEOUT
        {
            self.change_bucket(name, |record| record.cancel_change(revision)).await?;
        } else if !observation.is_synchronized {
            self.synchronize_bucket(name, sets).await?;
            observation.is_synchronized = true;
        }
        Ok(())
    }
}
