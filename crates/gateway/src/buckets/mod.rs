//! Buckets. Each is a cluster record whose home set decides its changes.
//!
//! [`BucketRecord`] has the states of a change, `changes` takes it from one to the next, and `reads`
//! says what a request may conclude from each.

mod changes;
mod creation;
mod deletion;
mod quota;
mod reads;
pub(crate) mod signing_order;

use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BUCKET_COPY_SCOPE, BUCKET_SCOPE, BucketCopy, BucketRecord, CHANGED_BUCKET_SCOPE,
};
use barrow_set_client::SetClient;
use barrow_types::RegisterId;

use crate::cluster_records::ClusterRecord;
use crate::state::Gateway;

impl ClusterRecord for BucketRecord {
    type Name = String;
    type Copy = BucketCopy;

    const INDEX_SCOPES: &[&str] = &[BUCKET_SCOPE, BUCKET_COPY_SCOPE];
    const TOMBSTONE_SCOPES: &[&str] = &[CHANGED_BUCKET_SCOPE];

    fn list_names(_: &Gateway, indexed_names: BTreeSet<String>) -> BTreeSet<String> {
        indexed_names
    }

    fn get_register_id(name: &String) -> RegisterId {
        BucketCopy::get_register_id(name)
    }

    fn get_home_register_id(name: &String) -> Option<RegisterId> {
        Some(RegisterId::for_bucket(name))
    }

    fn merge_record(&mut self, other: &Self) {
        self.merge_record(other);
    }

    fn describe_pending_change(&self, name: &String) -> Option<String> {
        let change = match self.get_pending_change()? {
            _ if self.has_pending_creation() => "the creation",
            change if change.is_deletion() => "the deletion",
            _ => "a change of the settings",
        };
        Some(format!("{change} of bucket {name}"))
    }

    async fn finish_change(gateway: &Gateway, name: &String) -> Result<(), StoreError> {
        let bucket = gateway.locate_bucket(name);
        let record = bucket.finish_change(bucket.read_home().await?).await?;
        gateway.store_on_sets(&bucket.active_sets, name, &record).await.map(drop)
    }
}

/// A bucket that a request may change. It need not exist.
struct LocatedBucket<'a> {
    gateway: &'a Gateway,
    name: String,
    home: SetClient,
    /// The sets that were active before the request read the bucket. Every later change includes
    /// them, so they can safely get whatever it reads, however late.
    active_sets: Vec<SetClient>,
}

impl Gateway {
    fn locate_bucket(&self, name: &str) -> LocatedBucket<'_> {
        let (home, active_sets) = (self.get_bucket_home(name), self.cluster.list_active_sets());
        LocatedBucket { gateway: self, name: name.to_owned(), home, active_sets }
    }

    pub(crate) fn get_bucket_home(&self, name: &str) -> SetClient {
        self.get_home_set(RegisterId::for_bucket(name))
    }
}

impl LocatedBucket<'_> {
    /// Returns a durable record on which the home may base a change.
    async fn read_home(&self) -> Result<BucketRecord, StoreError> {
        let stored: BucketRecord = self.gateway.read_record(&self.home, &self.name).await?;
        let supersede = |it: &mut BucketRecord| it.supersede_retired_homes(self.home.generation);
        let mut record = stored.clone();
        supersede(&mut record);
        if record == stored { Ok(record) } else { self.change_home(supersede).await }
    }

    async fn change_home(
        &self,
        change: impl Fn(&mut BucketRecord) + Send + Sync,
    ) -> Result<BucketRecord, StoreError> {
        self.gateway.change_record(&self.home, &self.name, change).await
    }
}
