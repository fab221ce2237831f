//! Gives every cluster record to sets that are about to become active.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use async_trait::async_trait;
use barrow_protocol::StoreError;
use barrow_set_client::SetClient;
use barrow_types::Limit;
use futures::future::try_join_all;

use super::disks::{RecordDisk, list_disk_names, list_set_names, read_disk_records};
use super::{ClusterRecord, KINDS, merge_records};
use crate::state::Gateway;

/// How many records are copied at a time.
const BATCH_LENGTH: Limit<usize> = Limit::new(8, 1);

impl Gateway {
    /// Merges into `targets` every record of `live_sets`, of the `survivors` of lost sets, and of
    /// this node's memory, and gives them a counted time. It can be repeated, and a delayed call is
    /// harmless.
    ///
    /// Every live set must already have committed that the targets are in the map. A concurrent
    /// change then either includes the targets, or has reached the live sets before this reads them.
    pub async fn copy_records(
        &self,
        targets: &[SetClient],
        live_sets: &[SetClient],
        survivors: &[&dyn RecordDisk],
    ) -> Result<(), StoreError> {
        for kind in KINDS {
            kind.copy_records(&Transfer { gateway: self, targets, live_sets, survivors }).await?;
        }
        for target in targets {
            self.initialize_counted_time(target, live_sets, survivors).await?;
        }
        Ok(())
    }
}

pub(super) struct Transfer<'a> {
    pub gateway: &'a Gateway,
    pub targets: &'a [SetClient],
    pub live_sets: &'a [SetClient],
    pub survivors: &'a [&'a dyn RecordDisk],
}

#[async_trait]
pub(super) trait JoinableKind: Sync {
    async fn copy_records(&self, transfer: &Transfer<'_>) -> Result<(), StoreError>;
}

#[async_trait]
impl<R: ClusterRecord> JoinableKind for PhantomData<R> {
    async fn copy_records(&self, transfer: &Transfer<'_>) -> Result<(), StoreError> {
        // Without its tombstone, a target would accept a delayed earlier value of a deleted record.
        let scopes = [R::INDEX_SCOPES, R::TOMBSTONE_SCOPES].concat();
        let indexed_names = transfer.list_indexed_names(&scopes).await?;
        let mut copied_names = BTreeSet::new();
        loop {
            let mut names = Vec::from_iter(R::list_names(transfer.gateway, indexed_names.clone()));
            names.retain(|name| copied_names.insert(name.clone()));
            if names.is_empty() {
                return Ok(());
            }
            for batch in names.chunks(BATCH_LENGTH.get()) {
                try_join_all(batch.iter().map(|name| transfer.copy_record::<R>(name))).await?;
            }
        }
    }
}

impl Transfer<'_> {
    async fn list_indexed_names(
        &self,
        scopes: &[&'static str],
    ) -> Result<BTreeSet<String>, StoreError> {
        let (of_sets, of_survivors) = futures::try_join!(
            try_join_all(self.live_sets.iter().map(|set| list_set_names(set, scopes))),
            try_join_all(self.survivors.iter().map(|&disk| list_disk_names(disk, scopes))),
        )?;
        Ok(of_sets.into_iter().chain(of_survivors).flatten().collect())
    }

    pub async fn copy_record<R: ClusterRecord>(&self, name: &R::Name) -> Result<(), StoreError> {
        let (gateway, names) = (self.gateway, std::slice::from_ref(name));
        let (of_sets, of_survivors) = futures::try_join!(
            try_join_all(self.live_sets.iter().map(|set| gateway.read_record::<R>(set, name))),
            try_join_all(self.survivors.iter().map(|&disk| read_disk_records::<R>(disk, names))),
        )?;
        // The survivors come last, so that a proposal which was never decided loses a tie.
        let values = of_sets.iter().chain(of_survivors.iter().flatten());
        let record = merge_records(R::get_known_record(gateway, name), values);
        record.adopt_record(gateway, name)?;
        gateway.store_on_sets(self.targets, name, &record).await.map(drop)
    }
}
