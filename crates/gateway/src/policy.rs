//! Reads the bucket's settings and the set's time for a swap on a key.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketInfo, ChangeSource, SiteId, WritePolicy};
use barrow_types::version::Feature;
use barrow_types::{Timestamp, mark_rare_branch};
use tokio::time::Instant;

use crate::located_key::LocatedKey;
use crate::state::Gateway;

/// A date that needs a longer wait is that of a wrong clock.
const MAX_DATE_DELAY: Duration = Duration::from_secs(2);

tokio::task_local! {
    static CHANGE_SOURCE: ChangeSource;
}

/// Runs `work`, whose changes of keys count as those of `source` for events and replication. Spawned
/// tasks are exempt.
pub fn run_with_change_source<F: Future>(
    source: ChangeSource,
    work: F,
) -> impl Future<Output = F::Output> {
    CHANGE_SOURCE.scope(source, work)
}

/// A [`WritePolicy`] whose time advances. A swap can wait for other writers, and must not take
/// their dates for dates in the future.
#[derive(Clone)]
pub(crate) struct PolicyReading {
    policy: WritePolicy,
    read_at: Instant,
}

impl PolicyReading {
    /// Reads the time of the set of `key` while it waits for `bucket`.
    async fn read_policy(
        gateway: &Gateway,
        key: &LocatedKey,
        bucket: impl Future<Output = Result<BucketInfo, StoreError>>,
    ) -> Result<Self, StoreError> {
        let read_clock = async { (key.set.read_time_bounds().await, Instant::now()) };
        let (bucket, (now, read_at)) = futures::join!(bucket, read_clock);
        let mut policy = WritePolicy::new(&bucket?, now?);
        policy.delivery.node = Some(gateway.cluster.node);
        policy.delivery.site = gateway.get_site_id(&key.name.bucket);
        policy.delivery.has_stamps = gateway.has_stamps();
        policy.delivery.source = CHANGE_SOURCE.try_get().unwrap_or_default();
        Ok(Self { policy, read_at })
    }

    /// Call this inside the swap.
    pub fn get_policy(&self) -> WritePolicy {
        WritePolicy { now: self.get_time(Instant::now()), ..self.policy.clone() }
    }

    /// Returns the time until the second after that of `previous_date`, unless that has begun. An
    /// object that is published then has an HTTP date of its own, by which a client can resume a download.
    pub fn find_date_delay(&self, previous_date: Option<Timestamp>) -> Option<Duration> {
        let next_second = Timestamp((previous_date?.0 / 1000 + 1) * 1000);
        let delay = next_second.duration_since(self.get_time(Instant::now()));
        if delay.is_zero() || delay > MAX_DATE_DELAY {
            return None;
        }
        mark_rare_branch!("a publication waits for a second of its own");
        Some(delay)
    }

    /// Converts `instant` to the clock of the set.
    pub fn get_time(&self, instant: Instant) -> Timestamp {
        self.policy
            .now
            .add_duration(instant - self.read_at)
            .subtract_duration(self.read_at - instant)
    }
}

impl Gateway {
    pub fn get_site_id(&self, bucket: &str) -> SiteId {
        SiteId::new(self.cluster.get_map().cluster_id, bucket)
    }

    /// Returns whether replication may store and send stamps.
    pub fn has_stamps(&self) -> bool {
        self.cluster.versions.has_feature(Feature::REPLICATION_STAMPS)
    }

    /// Like [`Self::confirm_bucket`], for a swap that can make the bucket nonempty.
    pub(crate) async fn read_policy(&self, key: &LocatedKey) -> Result<PolicyReading, StoreError> {
        PolicyReading::read_policy(self, key, self.confirm_bucket(key)).await
    }

    /// Like [`Self::read_policy`], for any other swap. It does not cancel a DeleteBucket.
    pub(crate) async fn read_unconfirmed_policy(
        &self,
        key: &LocatedKey,
    ) -> Result<PolicyReading, StoreError> {
        PolicyReading::read_policy(self, key, self.get_key_bucket(key)).await
    }
}
