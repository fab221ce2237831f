//! Keys with two owners: a set that a reset has overlooked, and one on which clients have used them since.

use std::cmp::Reverse;

use barrow_protocol::StoreError;
use barrow_protocol::records::{KeyRecord, Ownership, RetiredVersion};
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, SetId};

use crate::located_key::LocatedKey;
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
        let mut versions = self.list_owner_versions(&claim, &record, &[].into()).await?;
        // No client could see these versions, so a write or plain DELETE supersedes none.
        versions.iter_mut().for_each(|it| it.is_versioning_enabled = true);
        versions.sort_by_key(|it| Reverse(it.version.label.sequence));
        Ok(Some(ContestedKey { claim, versions, record }))
    }

    /// Leaves the versions of `key` on the overlooked set, but makes every request ask the home.
    pub async fn mark_key_contested(&self, key: &ContestedKey) -> Result<(), StoreError> {
        key.claim.change_record_idempotently(|record| record.mark_contested(&key.record)).await
    }

    /// Removes `key` from the overlooked set. The other owner must have its versions.
    pub async fn abandon_key(&self, key: &ContestedKey) -> Result<(), StoreError> {
        let ContestedKey { claim, versions, record: expected } = key;
        // If a concurrent reset has restored the forward, `claim` has the only copy.
        let exclude_forward = |record: &mut KeyRecord| {
            record.exclude_forward(expected);
            !is_forwarded_to(record, claim.set.id)
        };
        if !self.locate_home(&claim.name).change_record_idempotently(exclude_forward).await? {
            return Ok(());
        }
        for retired in versions {
            claim.set.delete_orphaned_version(&claim.name, retired.version.label).await?;
        }
        let abandon = |record: &mut KeyRecord| {
            if record == expected {
                record.abandon_key();
            }
            if claim.is_owner(record) { Err(StoreError::Contended) } else { Ok(()) }
        };
        claim.set.change_register(claim.register, abandon).await
    }
}

fn is_forwarded_to(record: &KeyRecord, set: SetId) -> bool {
    matches!(record.get_ownership(), Ownership::Forwarded(forward) if forward.set == set)
}
