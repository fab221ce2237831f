//! Gives the successor of a retired set its keys, with the ordinary steps of a change of owner. Every
//! step can be repeated, and is harmless if it arrives after clients have changed the key.

use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    ALL_OBJECTS_SCOPE, Forward, Generation, ImportTarget, KeyError, KeyRecord, Ownership,
    RETIREMENTS_REGISTER, RetiredVersion, format_claim_scope,
};
use barrow_set_client::{Retry, SetClient};
use barrow_types::{ObjectKey, Retirements, SetId, UploadId};

use crate::cluster_records::{has_set_rows, list_set_names};
use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey};
use crate::state::Gateway;

impl Gateway {
    /// Returns the keys of `home` that `set` may own or adopt.
    pub async fn list_claims(
        &self,
        set: &SetClient,
        home: SetId,
    ) -> Result<BTreeSet<ObjectKey>, StoreError> {
        let names = list_set_names(set, &[&format_claim_scope(Some(home))]).await?;
        let names = names.iter().filter_map(|name| name.split_once('/'));
        Ok(names.map(|(bucket, key)| ObjectKey::new(bucket, key)).collect())
    }

    /// Returns whether `set` has a version of any object.
    pub async fn has_any_version(&self, set: &SetClient) -> Result<bool, StoreError> {
        has_set_rows(set, ALL_OBJECTS_SCOPE).await
    }

    /// Keeps `set` from adopting a forward of the retired home of `key`. If it owns the key already,
    /// this returns the forward that the new home needs.
    pub async fn settle_claim(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<Option<Forward>, StoreError> {
        let claim = self.locate_home(key).with_set(set.clone());
        let generation =
            claim.change_record_idempotently(KeyRecord::cancel_prepared_transfer).await?;
        Ok(generation.map(|generation| Forward { set: set.id, generation }))
    }

    pub async fn restore_forward(
        &self,
        key: &ObjectKey,
        forward: Forward,
    ) -> Result<(), StoreError> {
        let home = self.locate_home(key);
        home.change_record_idempotently(|record| record.restore_forward(forward)).await
    }

    /// Makes the successor `set` the owner of `key`, if it is the key's home, or the home forwards to
    /// its predecessor. If `is_home_lost`, the home may also have forgotten that forward. Returns
    /// `None` if another set has the key.
    pub async fn reclaim_key(
        &self,
        key: &ObjectKey,
        set: &SetClient,
        is_home_lost: bool,
    ) -> Result<Option<LocatedKey>, StoreError> {
        let home = self.locate_home(key);
        let target = home.with_set(set.clone());
        if target.is_home() {
            return Ok(target.is_owner(&home.read_durable_record().await?).then_some(target));
        }
        let mut retry = Retry::new(&self.environment, "reclaiming the key", CONTENTION_TIMEOUT);
        loop {
            let record = home.read_durable_record().await?;
            let is_forgotten =
                is_home_lost && record.is_empty() && !record.has_changed_in(home.set.generation);
            let previous = match record.get_ownership() {
                Ownership::Forwarded(forward) if forward.set == set.id => Some(forward),
                Ownership::Initial if is_forgotten => None,
                _ => return Ok(None),
            };
            // A new generation voids any release that the predecessor has given.
            let generation = Generation(self.environment.generate_u64());
            let prepare = |record: &mut KeyRecord| {
                record.prepare_lost_key_transfer(key, home.home, previous, generation)
            };
            let Some((transfer, generation)) = target.change_record_idempotently(prepare).await?
            else {
                return Ok(Some(target));
            };
            let forward = Forward { set: set.id, generation };
            let transfer_key = |record: &mut KeyRecord| {
                record.transfer_lost_key(&transfer, forward, home.set.generation);
                record.get_handover().filter(|handover| handover.forward == forward)
            };
            if let Some(handover) = home.change_record_idempotently(transfer_key).await? {
                let adopt = |record: &mut KeyRecord| {
                    record.commit_transfer(&handover);
                    target.is_owner(record)
                };
                if target.change_record_idempotently(adopt).await? {
                    return Ok(Some(target));
                }
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Imports a version on the successor `owner`, after all newer ones of its key. Returns false if
    /// the key takes no versions, because its bucket is absent or another reset has finished.
    pub async fn import_version(
        &self,
        owner: &LocatedKey,
        retired: &RetiredVersion,
    ) -> Result<bool, StoreError> {
        let LocatedKey { set, register, .. } = owner;
        let mut retry = Retry::new(&self.environment, "importing the version", CONTENTION_TIMEOUT);
        loop {
            let now = set.read_time_bounds().await?.wall_time;
            let target = ImportTarget { set: set.id, generation: set.generation, now };
            let mut record = owner.read_record().await?;
            let id = retired.version.label.get_unique_id();
            let view = &set.read_archive(*register, &mut record, Some(id)).await?;
            let mut upload = None;
            if record.get_current_label().is_none() {
                upload = self.begin_import(owner, target).await?;
                if upload.is_none() {
                    return Ok(false);
                }
            }
            let import =
                |record: &mut KeyRecord| record.import_version(retired, target, upload, view);
            match owner.change_record_idempotently(import).await? {
                Err(KeyError::ViewOutdated | KeyError::BucketUnconfirmed) => {
                    retry.wait_for_next_attempt(StoreError::Contended).await?
                }
                result => return Ok(result.map(|()| true)?),
            }
        }
    }

    /// Gives the successor `owner` the waiting events of `retired`, its record on the predecessor.
    pub async fn import_events(
        &self,
        owner: &LocatedKey,
        retired: &KeyRecord,
    ) -> Result<(), StoreError> {
        let generation = owner.set.generation;
        owner.change_record_idempotently(|record| record.import_events(retired, generation)).await
    }

    /// Returns an upload that has existed before the successor could serve. Any DeleteBucket thus
    /// finds the upload, and ends the import by changing the key.
    async fn begin_import(
        &self,
        owner: &LocatedKey,
        target: ImportTarget,
    ) -> Result<Option<UploadId>, StoreError> {
        match self.get_key_bucket(owner).await {
            Err(StoreError::NoSuchBucket) => return Ok(None),
            bucket => _ = bucket?,
        }
        let nonce = self.environment.generate_u64();
        let begin = |record: &mut KeyRecord| match record.find_upload_by_nonce(nonce) {
            Some(upload) => Ok(Some(upload.id)),
            None => record.begin_import(&owner.name, target, nonce, self.cluster.node),
        };
        // Garbage collection aborts an upload that this call leaves behind.
        let Some(id) = owner.change_record_idempotently(begin).await?? else { return Ok(None) };
        let stored: Retirements = owner.set.read_register(RETIREMENTS_REGISTER).await?;
        if stored.is_complete(target.set) {
            owner.change_record_idempotently(|record| _ = record.abort_upload(id)).await?;
            return Ok(None);
        }
        Ok(Some(id))
    }
}
