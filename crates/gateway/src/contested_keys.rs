//! Keys with two owners: a set that a reset has overlooked, and one on which clients have used them since.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::records::{DETACHED_KEY_SCOPE, KeyRecord, Ownership, RetiredVersion};
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, SetId};

use crate::located_key::LocatedKey;
use crate::restoration::list_indexed_keys;
use crate::state::Gateway;

/// A key as the overlooked set has it.
pub struct ContestedKey {
    pub claim: LocatedKey,
    /// The newest first.
    pub versions: Vec<RetiredVersion>,
    record: KeyRecord,
}

impl Gateway {
    /// Returns `None` unless `set` owns `key`, a request has changed it on its new home, and its
    /// bucket exists.
    pub async fn read_contested_key(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<Option<ContestedKey>, StoreError> {
        let home = self.locate_home(key);
        let claim = home.with_set(set.clone());
        let ownership = claim.read_durable_record().await?.get_ownership();
        let home_record = home.read_durable_record().await?;
        let is_unused = home_record.get_ownership() == Ownership::Initial
            && home_record.is_empty()
            && !home_record.has_logged_deletion();
        if is_unused || is_forwarded_to(&home_record, set.id) {
            return Ok(None);
        }
        // An ordinary change of owner may have happened between the reads.
        let record = claim.read_durable_record().await?;
        if !claim.is_owner(&record)
            || record.get_ownership() != ownership
            || self.read_key_bucket(&home).await?.get_bucket().is_none()
        {
            return Ok(None);
        }
        self.read_contested_versions(claim, record).await.map(Some)
    }

    /// Returns the keys of which `set` may have detached versions.
    pub async fn list_detached_keys(
        &self,
        set: &SetClient,
    ) -> Result<BTreeSet<ObjectKey>, StoreError> {
        list_indexed_keys(set, DETACHED_KEY_SCOPE).await
    }

    /// Returns `None` unless `set` has detached versions of `key`.
    pub async fn read_detached_key(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<Option<ContestedKey>, StoreError> {
        let claim = self.locate_home(key).with_set(set.clone());
        let record = claim.read_durable_record().await?;
        if !record.is_detached() {
            return Ok(None);
        }
        self.read_contested_versions(claim, record).await.map(Some)
    }

    async fn read_contested_versions(
        &self,
        claim: LocatedKey,
        record: KeyRecord,
    ) -> Result<ContestedKey, StoreError> {
        let mut versions = self.list_owner_versions(&claim, &record, &[].into()).await?;
        // No client could see these versions, so a write or plain DELETE supersedes none.
        versions.iter_mut().for_each(|it| it.is_versioning_enabled = true);
        versions.sort_by_key(|it| Reverse(it.version.label.sequence));
        Ok(ContestedKey { claim, versions, record })
    }

    /// Ends the overlooked set's ownership of `key`. Unless `is_merged`, which means that the other
    /// owner has all its versions, the set keeps those as detached ones.
    pub async fn release_contested_key(
        &self,
        key: &ContestedKey,
        is_merged: bool,
    ) -> Result<(), StoreError> {
        let ContestedKey { claim, versions, record: expected } = key;
        // If a concurrent reset has restored the forward, `claim` has the only copy.
        let exclude_forward = |record: &mut KeyRecord| {
            record.exclude_forward(expected);
            !is_forwarded_to(record, claim.set.id)
        };
        if !self.locate_home(&claim.name).change_record_idempotently(exclude_forward).await? {
            return Ok(());
        }
        for retired in versions.iter().filter(|_| is_merged) {
            claim.set.delete_orphaned_version(&claim.name, retired.version.label).await?;
        }
        let release = |record: &mut KeyRecord| {
            if record == expected && is_merged {
                record.abandon_key();
            } else if record == expected {
                record.detach_key();
            }
            if claim.is_owner(record) { Err(StoreError::Contended) } else { Ok(()) }
        };
        claim.set.change_register(claim.register, release).await
    }
}

fn is_forwarded_to(record: &KeyRecord, set: SetId) -> bool {
    matches!(record.get_ownership(), Ownership::Forwarded(forward) if forward.set == set)
}
