//! Reads and merges a cluster record on one set or on every set, always through consensus.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_set_client::{Retry, SetClient};
use barrow_types::{RegisterId, mark_rare_branch};
use futures::future::join_all;

use super::{ClusterRecord, merge_records};
use crate::state::Gateway;

const COMMIT_TIMEOUT: Duration = Duration::from_secs(20);

impl Gateway {
    /// Returns a value that 9 disks of `set` have accepted. Only such a value may be copied.
    pub async fn read_record<R: ClusterRecord>(
        &self,
        set: &SetClient,
        name: &R::Name,
    ) -> Result<R, StoreError> {
        match self.find_home_register::<R>(set, name) {
            Some(id) => set.read_durable_register(id).await,
            None => set.read_durable_register(R::get_register_id(name)).await.map(R::Copy::into),
        }
    }

    /// Like [`Self::read_record`], but needs only 8 disks.
    pub(crate) async fn read_committed_record<R: ClusterRecord>(
        &self,
        set: &SetClient,
        name: &R::Name,
    ) -> Result<R, StoreError> {
        match self.find_home_register::<R>(set, name) {
            Some(id) => set.read_register(id).await,
            None => set.read_register(R::get_register_id(name)).await.map(R::Copy::into),
        }
    }

    /// Applies `change` to the record on `set`, and returns the record afterwards.
    pub(crate) async fn change_record<R: ClusterRecord>(
        &self,
        set: &SetClient,
        name: &R::Name,
        change: impl Fn(&mut R) + Send + Sync,
    ) -> Result<R, StoreError> {
        let change_record = |record: &mut R| {
            let previous = record.clone();
            change(record);
            assert!(
                merge_records(previous, [&*record]) == *record,
                "a change of a {} must advance it",
                R::FORMAT_NAME
            );
            Ok(record.clone())
        };
        let change_copy = |copy: &mut R::Copy| {
            change_record(&mut copy.clone().into()).inspect(|record| *copy = record.clone().into())
        };
        match self.find_home_register::<R>(set, name) {
            Some(id) => set.change_register(id, &change_record).await,
            None => set.change_register(R::get_register_id(name), change_copy).await,
        }
    }

    /// Merges `record` into `set`, and returns the result. It writes only if that changes anything.
    pub async fn store_record<R: ClusterRecord>(
        &self,
        set: &SetClient,
        name: &R::Name,
        record: &R,
    ) -> Result<R, StoreError> {
        let stored: R = self.read_record(set, name).await?;
        if merge_records(stored.clone(), [record]) == stored {
            return Ok(stored);
        }
        self.change_record(set, name, |stored: &mut R| stored.merge_record(record)).await
    }

    /// Merges `record` into all of `sets` that accept writes, and fails if one does not. Returns the
    /// merge of their values.
    pub async fn store_on_sets<R: ClusterRecord>(
        &self,
        sets: &[SetClient],
        name: &R::Name,
        record: &R,
    ) -> Result<R, StoreError> {
        let results = join_all(sets.iter().map(|set| self.store_record(set, name, record))).await;
        let stored: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
        Ok(merge_records(record.clone(), &stored))
    }

    /// Like [`Self::store_on_sets`], but afterwards every set that is or becomes active includes
    /// `record`. A set that the last read of the map misses has not begun to copy the records.
    pub async fn commit_record<R: ClusterRecord>(
        &self,
        name: &R::Name,
        record: &R,
    ) -> Result<R, StoreError> {
        let mut retry =
            Retry::new(&self.environment, "storing a record on every set", COMMIT_TIMEOUT);
        loop {
            let sets = self.cluster.list_sets();
            self.store_on_sets(&sets, name, record).await?;
            // This only reads. It proves that no set was lost before all others had the record, so
            // every successor will find it.
            let merged = self.store_on_sets(&sets, name, record).await?;
            self.cluster.refresh_map().await?;
            if self.cluster.list_sets().iter().map(|set| set.id).eq(sets.iter().map(|set| set.id)) {
                return Ok(merged);
            }
            mark_rare_branch!("a set joins while a cluster record is committed");
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Returns the id of the deciding register if `set` is the home of the record `name`.
    pub(crate) fn find_home_register<R: ClusterRecord>(
        &self,
        set: &SetClient,
        name: &R::Name,
    ) -> Option<RegisterId> {
        R::get_home_register_id(name).filter(|&id| self.cluster.map.get_set(id) == set.id)
    }
}
