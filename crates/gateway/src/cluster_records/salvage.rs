//! Restores the buckets and revocations that were lost with every set that had them.

use std::marker::PhantomData;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketGeneration, BucketInfo, BucketRecord, BucketSettings, ExpansionRecord, RecordGap,
    RevocationRecord,
};
use barrow_set_client::SetClient;
use barrow_types::SetGeneration;

use super::disks::{RecordDisk, list_set_names, read_old_records};
use super::joining::{JoinableKind, Transfer};
use super::{ClusterRecord, merge_records};
use crate::state::Gateway;

/// The old disks of one set.
pub trait OldRecords: Sync {
    /// Returns none unless a generation has 8. Fewer may have missed the deletion of a bucket.
    fn list_decisive_disks(&self) -> Vec<&dyn RecordDisk>;

    /// Returns the disks of the generations before the reset that opened `gap`.
    fn list_earlier_disks(&self, gap: &RecordGap) -> Vec<&dyn RecordDisk>;

    /// Returns the survivors of that reset, in all sets.
    fn list_survivors(&self, gap: &RecordGap) -> Vec<&dyn RecordDisk>;

    /// Returns whether the reads so far have found every acknowledged change that `gap` may hide.
    fn has_all_changes(&self, gap: &RecordGap) -> bool;
}

/// A bucket as old disks have it.
struct OldBucket {
    name: String,
    record: BucketRecord,
    /// The generation that a reset gave the bucket's home, if the old disks close that reset's gap.
    reset_generation: Option<SetGeneration>,
    /// What that reset made of the survivors' record, unless they are gone.
    inherited: Option<BucketRecord>,
}

enum BucketRestoration {
    /// No client has changed the bucket since the reset, so this becomes its record.
    Record(Box<BucketRecord>),
    Deletion,
    /// [`OldBucket::restore_settings`] changes the bucket.
    Settings,
}

/// The old buckets, and the id of the gap that they close.
type SalvageStep = (Vec<OldBucket>, Option<SetGeneration>);

impl Gateway {
    /// Names what [`Self::salvage_records`] would restore, as in "bucket masters".
    pub async fn describe_missing_records(
        &self,
        source: &dyn OldRecords,
    ) -> Result<Vec<String>, StoreError> {
        let (steps, mut descriptions) = (self.list_salvage_steps(source).await?, Vec::new());
        let disks = &source.list_decisive_disks();
        for old in read_old_records::<RevocationRecord>(self, disks).await?.values() {
            let key_ids = &old.key_ids - &self.get_known_revocations().key_ids;
            descriptions.extend(key_ids.iter().map(|id| format!("the revocation of key {id}")));
        }
        for (buckets, gap_id) in steps {
            descriptions.extend(gap_id.map(|_| "the access of suspended keys".to_owned()));
            for old in buckets {
                let prefix = match self.plan_restoration(&old).await?.1 {
                    Some(BucketRestoration::Record(_)) => "",
                    Some(BucketRestoration::Deletion) => "the deletion of ",
                    Some(_) if old.inherited.is_some() => "the unchanged settings of ",
                    Some(_) => "the versioning or object lock of ",
                    None => continue,
                };
                descriptions.push(format!("{prefix}bucket {}", old.name));
            }
        }
        Ok(descriptions)
    }

    /// Gives every set the records of `source`. A setting that a client has changed since stays, but
    /// its bucket regains versioning and object lock, which no request can remove.
    pub async fn salvage_records(&self, source: &dyn OldRecords) -> Result<(), StoreError> {
        let (sets, survivors) = (&self.cluster.list_sets(), &source.list_decisive_disks());
        let transfer = &Transfer { gateway: self, targets: sets, live_sets: sets, survivors };
        // The retirements are not copied: a generation that all sets have forgotten could retire one.
        PhantomData::<ExpansionRecord>.copy_records(transfer).await?;
        PhantomData::<RevocationRecord>.copy_records(transfer).await?;
        for (buckets, gap_id) in self.list_salvage_steps(source).await? {
            for old in buckets {
                self.salvage_bucket(&old).await?;
                Transfer { survivors: &[], ..*transfer }
                    .copy_record::<BucketRecord>(&old.name)
                    .await?;
            }
            if let Some(id) = gap_id {
                self.close_record_gaps(id).await?;
            }
        }
        Ok(())
    }

    /// Like [`Self::salvage_records`], for the buckets of a live `set` that a reset has overlooked.
    pub async fn salvage_buckets_of_set(&self, set: &SetClient) -> Result<(), StoreError> {
        for name in list_set_names(set, BucketRecord::INDEX_SCOPES).await? {
            let old_record: BucketRecord = self.read_record(set, &name).await?;
            let Some(old) = old_record.get_bucket() else { continue };
            let is_deleted = |record: &BucketRecord| {
                record.get_deleted_generations().is_some_and(|it| it.contains(&old.generation))
            };
            let home = &self.get_bucket_home(&name);
            // The deletion of a namesake has not checked that this bucket is empty.
            let recreate = |record: &mut BucketRecord| {
                if record.get_bucket().is_none() && !is_deleted(record) {
                    record.create_bucket(&name, &old.owner, old.created, &old.settings);
                    record.supersede_retired_homes(home.generation);
                }
            };
            let current = self.change_record(home, &name, recreate).await?;
            let restore =
                |settings: &mut BucketSettings| settings.restore_protection(&old.settings);
            if !is_deleted(&current)
                && current.get_bucket().is_some_and(|it| restore(&mut it.settings.clone()))
            {
                let change = |settings: &mut BucketSettings| {
                    restore(settings);
                    Ok(())
                };
                self.change_bucket_settings(&name, None, change).await?;
            }
        }
        Ok(())
    }

    /// Gaps close from the latest on, because a later one may hide a change of any earlier value.
    async fn list_salvage_steps(
        &self,
        source: &dyn OldRecords,
    ) -> Result<Vec<SalvageStep>, StoreError> {
        self.refresh_revocations(None).await?;
        let (revocations, mut steps) = (self.get_known_revocations(), Vec::new());
        let mut records = read_old_records(self, &source.list_decisive_disks()).await?;
        for (id, gap) in Vec::from_iter(revocations.list_open_gaps()) {
            let Some(buckets) = self.read_buckets_of_gap(source, gap).await? else {
                records.values_mut().for_each(BucketRecord::apply_safe_settings);
                break;
            };
            steps.push((buckets, Some(id)));
        }
        let create_bucket = |(name, record)| OldBucket::new(name, record);
        steps.push((records.into_iter().map(create_bucket).collect(), None));
        Ok(steps)
    }

    /// Returns `None` unless `source` has every change that `gap` may hide.
    async fn read_buckets_of_gap(
        &self,
        source: &dyn OldRecords,
        gap: &RecordGap,
    ) -> Result<Option<Vec<OldBucket>>, StoreError> {
        if !source.has_all_changes(gap) {
            return Ok(None);
        }
        let records = read_old_records(self, &source.list_earlier_disks(gap)).await?;
        let mut inherited = read_old_records(self, &source.list_survivors(gap)).await?;
        inherited.values_mut().for_each(BucketRecord::apply_safe_settings);
        let create_bucket = |(name, record): (String, BucketRecord)| OldBucket {
            reset_generation: gap.find_successor(self.get_bucket_home(&name).id),
            inherited: inherited.remove(&name),
            name,
            record,
        };
        // A database can have failed during those reads.
        Ok(source.has_all_changes(gap).then(|| records.into_iter().map(create_bucket).collect()))
    }

    /// Returns the record on the bucket's home, and what `old` changes in it.
    async fn plan_restoration(
        &self,
        old: &OldBucket,
    ) -> Result<(BucketRecord, Option<BucketRestoration>), StoreError> {
        let name = &old.name;
        let current: BucketRecord = self.read_record(&self.get_bucket_home(name), name).await?;
        let restoration = match (current.get_bucket(), old.record.get_bucket()) {
            (bucket, _) if !old.replaces_record(&current) => bucket.and_then(|bucket| {
                let mut settings = bucket.settings.clone();
                old.restore_settings(&current, &mut settings);
                (settings != bucket.settings).then_some(BucketRestoration::Settings)
            }),
            (Some(_), None) => {
                let is_used = !self.list_all_uploads(name).await?.is_empty()
                    || self.has_objects(name).await?;
                (!is_used).then_some(BucketRestoration::Deletion)
            }
            _ => {
                let mut restored = current.clone();
                restored.restore_bucket(&old.record);
                let is_changed = restored.get_bucket() != current.get_bucket()
                    || restored.get_final_settings() != current.get_final_settings();
                is_changed.then(|| BucketRestoration::Record(Box::new(restored)))
            }
        };
        Ok((current, restoration))
    }

    async fn salvage_bucket(&self, old: &OldBucket) -> Result<(), StoreError> {
        let (name, home) = (&old.name, &self.get_bucket_home(&old.name));
        loop {
            let (current, restoration) = self.plan_restoration(old).await?;
            let restored = match restoration {
                Some(BucketRestoration::Record(restored)) => *restored,
                // Only the steps of a DeleteBucket exclude a concurrent writer.
                Some(BucketRestoration::Deletion) => match self.delete_bucket(name, None).await {
                    Err(StoreError::BucketNotEmpty | StoreError::NoSuchBucket) => return Ok(()),
                    result => return result,
                },
                Some(BucketRestoration::Settings) => {
                    let restore = |settings: &mut BucketSettings| {
                        old.restore_settings(&current, settings);
                        Ok(())
                    };
                    return self.change_bucket_settings(name, None, restore).await;
                }
                // The old record may still have deleted generations.
                None if current.get_bucket().is_none() => {
                    merge_records(current.clone(), [&old.record])
                }
                None => return Ok(()),
            };
            let swap = |stored: &mut BucketRecord| {
                if *stored == current {
                    stored.clone_from(&restored);
                }
            };
            if self.change_record(home, name, swap).await? == restored {
                return Ok(());
            }
        }
    }
}

impl OldBucket {
    fn new(name: String, record: BucketRecord) -> Self {
        Self { name, record, reset_generation: None, inherited: None }
    }

    /// Returns whether `current` has no change by a client that is later than this record.
    fn replaces_record(&self, current: &BucketRecord) -> bool {
        // CreateBucket raises only the home's generation. That outranks a deletion, but no setting.
        let is_inherited = |inherited: &BucketRecord| {
            inherited.get_revision() == current.get_revision()
                && inherited.get_bucket() == current.get_bucket()
                && self.record.get_bucket().is_some()
        };
        let is_unchanged = Some(current.get_home_generation()) < self.reset_generation
            && find_generation(current).is_some_and(|it| Some(it) == find_generation(&self.record));
        is_unchanged
            || merge_records(current.clone(), [&self.record]) != *current
            || self.inherited.as_ref().is_some_and(is_inherited)
    }

    /// Changes the `settings` of `current`, a record that a client has changed since the reset.
    fn restore_settings(&self, current: &BucketRecord, settings: &mut BucketSettings) {
        let inherited =
            self.inherited.as_ref().filter(|it| find_generation(it) == find_generation(current));
        if let Some(inherited) = inherited.and_then(BucketRecord::get_final_settings)
            && let Some(old) = self.record.get_final_settings()
        {
            settings.restore_unchanged_values(inherited, old);
        } else if let Some(old) = find_lost_protection(current, &self.record) {
            settings.restore_protection(old);
        }
    }
}

fn find_generation(record: &BucketRecord) -> Option<BucketGeneration> {
    record.get_bucket().map(|bucket| bucket.generation)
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
