//! Restores the buckets and revocations that were lost with every set that had them.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketInfo, BucketRecord, BucketSettings, ExpansionRecord, RevocationRecord,
};
use futures::future::try_join_all;

use super::ClusterRecord;
use super::disks::{RecordDisk, list_disk_names, read_disk_records};
use super::joining::{JoinableKind, Transfer};
use crate::state::Gateway;

impl Gateway {
    /// Names what [`Self::salvage_records`] would restore, as in "bucket masters".
    pub async fn describe_missing_records(
        &self,
        disks: &[&dyn RecordDisk],
    ) -> Result<Vec<String>, StoreError> {
        let mut descriptions = Vec::new();
        for ((), old) in read_old_records::<RevocationRecord>(self, disks).await? {
            let read_set = |set| async move { self.read_record(&set, &()).await };
            let current: RevocationRecord = self.cluster.read_any_set(read_set).await?;
            let key_ids = old.key_ids.difference(&current.key_ids);
            descriptions.extend(key_ids.map(|id| format!("the revocation of key {id}")));
        }
        for (name, old) in read_old_records::<BucketRecord>(self, disks).await? {
            let current: BucketRecord =
                self.read_record(&self.get_bucket_home(&name), &name).await?;
            let mut merged = current.clone();
            merged.merge_record(&old);
            if merged.get_bucket() != current.get_bucket() {
                let prefix = if merged.get_bucket().is_some() { "" } else { "the deletion of " };
                descriptions.push(format!("{prefix}bucket {name}"));
            } else if find_lost_protection(&current, &old).is_some() {
                descriptions.push(format!("the versioning or object lock of bucket {name}"));
            }
        }
        Ok(descriptions)
    }

    /// Merges the records of `disks` into every set. A bucket that was created or changed since
    /// keeps its settings, but regains versioning and object lock, which no request can remove.
    pub async fn salvage_records(&self, disks: &[&dyn RecordDisk]) -> Result<(), StoreError> {
        let sets = self.cluster.list_sets();
        let transfer =
            &Transfer { gateway: self, targets: &sets, live_sets: &sets, survivors: disks };
        // The retirements are not copied: a generation that all sets have forgotten could retire one.
        PhantomData::<ExpansionRecord>.copy_records(transfer).await?;
        PhantomData::<RevocationRecord>.copy_records(transfer).await?;
        PhantomData::<BucketRecord>.copy_records(transfer).await?;
        for (name, old) in read_old_records::<BucketRecord>(self, disks).await? {
            let current = self.read_record(&self.get_bucket_home(&name), &name).await?;
            if let Some(old_settings) = find_lost_protection(&current, &old) {
                let restore = |settings: &mut BucketSettings| {
                    settings.restore_protection(old_settings);
                    Ok(())
                };
                self.change_bucket_settings(&name, None, restore).await?;
            }
        }
        Ok(())
    }
}

/// Returns the settings of `old` if `current` lacks their protection, except through a DeleteBucket.
fn find_lost_protection<'a>(
    current: &BucketRecord,
    old: &'a BucketRecord,
) -> Option<&'a BucketSettings> {
    let BucketInfo { generation, settings, .. } = old.get_bucket()?;
    let is_deleted = current.get_deleted_generations().is_some_and(|it| generation <= it.end());
    let is_lost = current.get_bucket()?.settings.clone().restore_protection(settings);
    (is_lost && !is_deleted).then_some(settings)
}

async fn read_old_records<R: ClusterRecord>(
    gateway: &Gateway,
    disks: &[&dyn RecordDisk],
) -> Result<Vec<(R::Name, R)>, StoreError> {
    let scans = disks.iter().map(|&disk| list_disk_names(disk, R::INDEX_SCOPES));
    let indexed_names: BTreeSet<_> = try_join_all(scans).await?.into_iter().flatten().collect();
    let names = Vec::from_iter(R::list_names(gateway, indexed_names));
    let mut merged = vec![R::default(); names.len()];
    for &disk in disks {
        let records = read_disk_records::<R>(disk, &names).await?;
        merged.iter_mut().zip(&records).for_each(|(merged, record)| merged.merge_record(record));
    }
    Ok(names.into_iter().zip(merged).collect())
}
