//! Rebuilds the keys of a retired set, with the ordinary steps of a change of owner. Every step can
//! be repeated, and is harmless if it arrives after clients have changed the key.

use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    ArchiveView, Forward, Generation, KeyError, KeyRecord, Ownership, RetiredVersion, Transfer,
    VersionPresence, WriteConditions, format_claim_scope,
};
use barrow_set_client::{Retry, SetClient};
use barrow_types::{ObjectKey, SetId, UploadId};

use crate::cluster_records::list_set_names;
use crate::locate::{Route, transfer_key};
use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey};
use crate::state::Gateway;

/// Versions per scan.
const PAGE_LENGTH: usize = 1000;

/// The keys of a set that has been reset.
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

    /// Makes the new home of `key` forward to `set` if that owns it. Otherwise it keeps `set` from
    /// adopting a forward of the retired home.
    pub async fn restore_forward(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<(), StoreError> {
        let home = self.locate_home(key);
        let claim = home.with_set(set.clone());
        if let Some(generation) =
            claim.change_record_idempotently(KeyRecord::cancel_invitation).await?
        {
            let forward = Forward { set: set.id, generation };
            home.change_record_idempotently(|record| record.restore_forward(forward)).await?;
        }
        Ok(())
    }

    /// Gives the deletions that `retired` has logged to the home and the owner of its key.
    pub async fn restore_change_log(&self, retired: &KeyRecord) -> Result<(), StoreError> {
        let home = self.locate_home(retired.get_key());
        let restore = |record: &mut KeyRecord| {
            record.restore_change_log(retired);
            record.get_ownership()
        };
        if let Ownership::Forwarded(forward) = home.change_record_idempotently(restore).await? {
            self.follow_forward(&home, forward).await?.change_record_idempotently(restore).await?;
        }
        Ok(())
    }

    /// Makes the successor `set` the owner of `key`, if the key's home forwards to its predecessor or
    /// has forgotten the key too. Returns the set that has the key.
    pub async fn reclaim_key(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<LocatedKey, StoreError> {
        let home = self.locate_home(key);
        let target = home.with_set(set.clone());
        let mut retry = Retry::new(&self.environment, "reclaiming the key", CONTENTION_TIMEOUT);
        loop {
            let record = home.read_durable_record().await?;
            let previous = match record.get_ownership() {
                Ownership::Forwarded(forward) if forward.set == set.id => Some(forward),
                Ownership::Forwarded(forward) => return self.follow_forward(&home, forward).await,
                Ownership::Initial if record.is_empty() && !target.is_home() => None,
                _ => return Ok(home),
            };
            // A new generation voids any release that the predecessor has given.
            let generation = Generation(self.environment.generate_u64());
            let invite = |record: &mut KeyRecord| {
                record.invite_lost_key(key, home.home, previous, generation)
            };
            let invitation: Option<(Transfer, _)> =
                target.change_record_idempotently(invite).await?;
            let Some((transfer, generation)) = invitation else { return Ok(target) };
            let forward = Forward { set: set.id, generation };
            if let Route::Forward(handover) = transfer_key(&home, &transfer, Some(forward)).await?
                && handover.forward == forward
            {
                let adopt = |record: &mut KeyRecord| {
                    record.adopt_key(&handover);
                    target.is_owner(record)
                };
                if target.change_record_idempotently(adopt).await? {
                    return Ok(target);
                }
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Returns the versions that the cluster has of `key`, except those of the `excluded` uploads.
    pub async fn list_other_versions(
        &self,
        key: &ObjectKey,
        excluded: &BTreeSet<UploadId>,
    ) -> Result<Vec<RetiredVersion>, StoreError> {
        let (owner, record) = self.locate_key(key).await?;
        self.list_owner_versions(&owner, &record, excluded).await
    }

    /// Like [`Self::list_other_versions`], for the `record` that `owner` has.
    pub(crate) async fn list_owner_versions(
        &self,
        owner: &LocatedKey,
        record: &KeyRecord,
        excluded: &BTreeSet<UploadId>,
    ) -> Result<Vec<RetiredVersion>, StoreError> {
        let held = record.get_updates().iter().map(|update| update.label);
        let mut labels = Vec::from_iter(held.chain(record.get_current_label().copied()));
        let held_sequences = Vec::from_iter(labels.iter().map(|label| label.sequence));
        let mut end = (record.get_eviction_count() > 0).then_some(u64::MAX);
        while let Some(sequence) = end {
            let held = held_sequences.clone();
            let page =
                self.scan_versions(&owner.set, &owner.name, sequence, held, PAGE_LENGTH).await?;
            end = page.get(PAGE_LENGTH - 1).map(|version| version.label.sequence);
            labels.extend(page.iter().map(|version| version.label));
        }
        let ids: BTreeSet<_> = labels.iter().map(|label| label.upload).collect();
        let mut versions = Vec::new();
        for &id in ids.difference(excluded) {
            let version = owner.set.read_version(owner.get_upload_ref(id)).await?;
            versions.extend(version.map(|version| RetiredVersion::new(version, record, &[])));
        }
        Ok(versions)
    }

    /// Tells what a restoration would do, and which set has the key now. It changes nothing.
    pub async fn check_presence(
        &self,
        retired: &RetiredVersion,
    ) -> Result<(LocatedKey, VersionPresence), StoreError> {
        let (key, mut record) = self.locate_key(&retired.key).await?;
        let view = read_view(&key, &mut record, retired).await?;
        let retired = &self.read_change_pages(&record, retired).await?;
        record.observe_generation(key.set.generation);
        record.detect_earlier_format(retired);
        let now = key.set.read_time_bounds().await?.earliest;
        let presence = match record.check_presence(retired, now, &view)? {
            VersionPresence::Missing if self.is_bucket_deleted(&key, retired).await? => {
                VersionPresence::Superseded
            }
            presence => presence,
        };
        Ok((key, presence))
    }

    async fn is_bucket_deleted(
        &self,
        owner: &LocatedKey,
        retired: &RetiredVersion,
    ) -> Result<bool, StoreError> {
        let (bucket, time) =
            futures::try_join!(self.read_key_bucket(owner), owner.set.read_time_bounds())?;
        Ok(retired.is_bucket_deleted(&bucket, time.earliest))
    }

    /// Restores a version on `owner`, which is pending. DeleteBucket cannot finish meanwhile.
    pub async fn restore_pending_version(
        &self,
        owner: &LocatedKey,
        retired: &RetiredVersion,
    ) -> Result<VersionPresence, StoreError> {
        match self.get_key_bucket(owner).await {
            Err(StoreError::NoSuchBucket) => return Ok(VersionPresence::Superseded),
            bucket => _ = bucket?,
        }
        self.restore_on_owner(owner, retired, |record| owner.is_owner(record)).await
    }

    /// Restores a version on the key's owner, and returns that. The version can make its bucket
    /// nonempty, so this takes the steps of a PutObject.
    pub async fn restore_version(
        &self,
        retired: &RetiredVersion,
    ) -> Result<(LocatedKey, VersionPresence), StoreError> {
        let (nonce, now) = (self.environment.generate_u64(), self.environment.get_timestamp());
        let begin = |record: &mut KeyRecord| {
            record.begin_restoration(retired);
            record.begin_put(
                &retired.key,
                nonce,
                now,
                self.cluster.node,
                &WriteConditions::default(),
            )
        };
        // Garbage collection aborts an upload that this call leaves behind.
        let (owner, upload) = self.change_key(&retired.key, begin).await?;
        let (id, epoch) = upload?;
        let is_confirmed = |record: &KeyRecord| {
            record.find_upload(id).is_some_and(|upload| upload.get_running_epoch() == Some(epoch))
        };
        let presence = match self.confirm_bucket(&owner).await {
            Ok(_) => self.restore_on_owner(&owner, retired, is_confirmed).await,
            Err(StoreError::NoSuchBucket) => Ok(VersionPresence::Superseded),
            Err(error) => Err(error),
        };
        owner.change_record_idempotently(|record| _ = record.abort_upload(id)).await?;
        Ok((owner, presence?))
    }

    /// Fails with [`StoreError::Contended`] unless the record `is_writable`.
    async fn restore_on_owner(
        &self,
        owner: &LocatedKey,
        retired: &RetiredVersion,
        is_writable: impl Fn(&KeyRecord) -> bool + Sync,
    ) -> Result<VersionPresence, StoreError> {
        if self.is_bucket_deleted(owner, retired).await? {
            return Ok(VersionPresence::Superseded);
        }
        let mut retry = Retry::new(&self.environment, "restoring the version", CONTENTION_TIMEOUT);
        loop {
            let record = &mut owner.read_record().await?;
            let view = &read_view(owner, record, retired).await?;
            let retired = &self.read_change_pages(record, retired).await?;
            let time = owner.set.read_time_bounds().await?;
            let restore = |record: &mut KeyRecord| match is_writable(record) {
                true => record.restore_version(retired, owner.set.id, time, view),
                false => Err(KeyError::BucketUnconfirmed),
            };
            match owner.change_record_idempotently(restore).await? {
                Err(KeyError::ViewOutdated) => {
                    retry.wait_for_next_attempt(StoreError::Contended).await?
                }
                result => return Ok(result?),
            }
        }
    }
}

async fn read_view(
    key: &LocatedKey,
    record: &mut KeyRecord,
    retired: &RetiredVersion,
) -> Result<ArchiveView, StoreError> {
    key.set.read_archive(key.register, record, Some(retired.version.label.get_unique_id())).await
}
