//! Gives pending successors their forwards and keys.

use barrow_gateway::{Gateway, LocatedKey};
use barrow_protocol::StoreError;
use barrow_protocol::records::{KeyRecord, ObjectName, Ownership, RETIREMENTS_REGISTER};
use barrow_set_client::SetClient;
use barrow_types::{Limit, ObjectData, ObjectKey, RegisterId, Retirements, SetId};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use super::RetirementError;
use super::old_set::read_key;
use super::predecessor::Predecessor;
use super::reset::ResetReport;
use super::space::has_space_for_keys;

const KEY_CONCURRENCY: Limit<usize> = Limit::new(64, 1);
const MAX_REPORTED_NAMES: usize = 24;

pub(super) struct PendingSet<'a> {
    pub set: SetClient,
    /// `None` if the set imports no keys.
    pub predecessor: Option<Predecessor<'a>>,
    /// Whether it may become active without the keys for which it has no space.
    pub may_omit_keys: bool,
}

pub(super) struct Import<'a> {
    /// Unlike the node's own, it reaches the successors.
    pub gateway: Gateway,
    pub successors: &'a [PendingSet<'a>],
    pub report: &'a Mutex<ResetReport>,
}

impl Import<'_> {
    /// Points the successors to those of their keys that `owner` has.
    pub async fn restore_forwards(&self, owner: &SetClient) -> Result<(), StoreError> {
        for home in self.successors.iter().filter(|home| home.set.id != owner.id) {
            let keys = Vec::from_iter(self.gateway.list_claims(owner, home.set.id).await?);
            for batch in keys.chunks(KEY_CONCURRENCY.get()) {
                try_join_all(batch.iter().map(|key| self.restore_forward(key, home, owner)))
                    .await?;
            }
        }
        Ok(())
    }

    async fn restore_forward(
        &self,
        key: &ObjectKey,
        home: &PendingSet<'_>,
        owner: &SetClient,
    ) -> Result<(), StoreError> {
        let Some(forward) = self.gateway.settle_claim(key, owner).await? else { return Ok(()) };
        // A contested record is an outdated copy, unless the lost home has forwarded to it.
        if forward.is_contested() {
            let Some(predecessor) = &home.predecessor else { return Ok(()) };
            let record: KeyRecord = predecessor.read_record(RegisterId::for_key(key)).await?;
            if record.get_ownership() != Ownership::Forwarded(forward) {
                return Ok(());
            }
        }
        self.gateway.restore_forward(key, forward).await
    }

    /// Imports the keys of `successor` in their order, while it has space and no other reset has
    /// completed it.
    pub async fn import_keys(&self, successor: &PendingSet<'_>) -> Result<(), RetirementError> {
        let PendingSet { set, predecessor: Some(predecessor), may_omit_keys } = successor else {
            return Ok(());
        };
        let mut next_start = Some(String::new());
        while let Some(start) = next_start {
            let keys;
            (keys, next_start) = predecessor.disks.list_keys(&start, None).await?;
            predecessor.require_all_records()?;
            let Some(first_key) = keys.first() else { continue };
            let mut result = Err(StoreError::StorageFull { set: set.id }.into());
            if has_space_for_keys(set).await {
                let imports = keys.iter().map(|key| self.import_key(set, predecessor, key));
                result = join_all(imports).await.into_iter().collect::<Result<(), _>>();
            }
            if let Err(RetirementError::Store(StoreError::StorageFull { .. })) = result {
                if !may_omit_keys {
                    let first_key = first_key.to_string();
                    return Err(RetirementError::ImportOutOfSpace { set: set.id.0, first_key });
                }
                tracing::warn!(set = set.id.0, %first_key, "the reset omits keys for lack of space");
                self.report.lock().first_omitted_keys.push((set.id, first_key.to_string()));
                return Ok(());
            }
            result?;
            if set.read_register::<Retirements>(RETIREMENTS_REGISTER).await?.is_complete(set.id) {
                self.report.lock().preempted_sets.push(set.id);
                return Ok(());
            }
        }
        // A deleted key can have events too, so these are listed separately.
        let keys = Vec::from_iter(predecessor.disks.list_keys_with_events().await?);
        predecessor.require_all_records()?;
        for batch in keys.chunks(KEY_CONCURRENCY.get()) {
            let imports = batch.iter().map(|key| self.import_events(set, predecessor, key));
            match try_join_all(imports).await {
                Err(RetirementError::Store(StoreError::StorageFull { .. })) if *may_omit_keys => {
                    tracing::warn!(set = set.id.0, "the reset omits events for lack of space");
                    break;
                }
                result => _ = result?,
            }
        }
        Ok(())
    }

    async fn import_events(
        &self,
        set: &SetClient,
        predecessor: &Predecessor<'_>,
        key: &ObjectKey,
    ) -> Result<(), RetirementError> {
        let record: KeyRecord = predecessor.read_record(RegisterId::for_key(key)).await?;
        if record.has_pending_events()
            && let Some(owner) = self.reclaim_key(set, key, &record).await?
        {
            self.gateway.import_events(&owner, &record).await?;
        }
        Ok(())
    }

    /// `record` is that of `key` on the predecessor of `set`.
    async fn reclaim_key(
        &self,
        set: &SetClient,
        key: &ObjectKey,
        record: &KeyRecord,
    ) -> Result<Option<LocatedKey>, StoreError> {
        let home = self.gateway.get_home_set(RegisterId::for_key(key));
        let is_home_lost = self.is_pending(home.id) && !record.is_contested();
        self.gateway.reclaim_key(key, set, is_home_lost).await
    }

    async fn import_key(
        &self,
        set: &SetClient,
        predecessor: &Predecessor<'_>,
        key: &ObjectKey,
    ) -> Result<(), RetirementError> {
        let (record, versions) = read_key(&predecessor.disks.members, key).await?;
        predecessor.require_all_records()?;
        if versions.is_empty() {
            return Ok(());
        }
        let Some(owner) = self.reclaim_key(set, key, &record).await? else {
            return Ok(());
        };
        for retired in versions {
            if !self.gateway.import_version(&owner, &retired).await? {
                break;
            }
            let version = retired.version;
            if version
                .object
                .is_some_and(|object| matches!(object.data, ObjectData::Sharded { .. }))
            {
                let version = version.replaced.map(|_| version.label.get_version_id());
                let mut report = self.report.lock();
                report.lost_object_count += 1;
                report.lost_objects.push(ObjectName { key: key.clone(), version }.to_string());
                report.lost_objects.truncate(MAX_REPORTED_NAMES);
            }
        }
        Ok(())
    }

    fn is_pending(&self, id: SetId) -> bool {
        self.successors.iter().any(|successor| successor.set.id == id)
    }
}
