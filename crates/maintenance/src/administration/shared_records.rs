//! Gives a lost set the records that every set has, before it serves again: the expansions, the
//! revoked keys and the buckets.
//!
//! A read of any one set is authoritative for them. A home that served without its buckets would
//! let a CreateBucket replace one, and so turn off its versioning and object lock on every set.

use barrow_consensus::AcceptorState;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BUCKET_COPY_SCOPE, BUCKET_SCOPE, BucketCopy, BucketRecord, ExpansionRecord,
    REVOCATIONS_REGISTER, RegisterRecord, RevocationRecord, parse_indexed_key,
};
use barrow_set_client::SetClient;
use barrow_types::RegisterId;
use futures::future::try_join_all;

use super::Administration;
use super::lost_set::{LostSet, RESTORE_BATCH_LENGTH, replace_record};

impl Administration {
    /// Stores the records on the blank disks of `target`. `lost` are all lost sets, including
    /// `target`. Every other set must have a write quorum.
    pub(super) async fn restore_shared_records(
        &self,
        target: &LostSet,
        lost: &[LostSet],
    ) -> Result<(), StoreError> {
        let mut live_sets = self.cluster.list_sets();
        live_sets.retain(|set| lost.iter().all(|other| other.set.id != set.id));

        let mut key_ids = self.gateway.list_revoked_keys();
        let reads = live_sets.iter().map(|set| set.read_register(REVOCATIONS_REGISTER));
        for RevocationRecord { key_ids: stored_ids } in try_join_all(reads).await? {
            key_ids.extend(stored_ids);
        }
        let mut states = Vec::new();
        // An empty list would replace that of an old disk which returns later.
        if !key_ids.is_empty() {
            let add_keys = |record: &mut RevocationRecord| record.key_ids.extend(key_ids);
            states.push(target.correct_record(REVOCATIONS_REGISTER, add_keys).await?);
        }
        for (number, expansion) in (1..).zip(self.cluster.list_expansions()) {
            let id = ExpansionRecord::get_register_id(number);
            let merge = |record: &mut ExpansionRecord| record.merge_record(&expansion);
            states.push(target.correct_record(id, merge).await?);
        }
        target.store_states(states).await?;

        let live_ids: Vec<_> = live_sets.iter().map(|set| set.id).collect();
        let mut names = self.gateway.list_bucket_names(&live_ids, &live_ids).await?;
        // A survivor may still have a bucket that has been deleted.
        for scope in [BUCKET_SCOPE, BUCKET_COPY_SCOPE] {
            let rows = target.scan_members(scope.into()).await?;
            names.extend(rows.iter().map(|row| parse_indexed_key(&row.key[scope.len()..])));
        }
        for batch in Vec::from_iter(names).chunks(RESTORE_BATCH_LENGTH) {
            let states = batch.iter().map(|name| self.correct_bucket(target, &live_sets, name));
            target.store_states(try_join_all(states).await?).await?;
        }
        Ok(())
    }

    /// Corrects the register of the bucket `name` if `target` is its home, and otherwise its copy.
    async fn correct_bucket(
        &self,
        target: &LostSet,
        live_sets: &[SetClient],
        name: &str,
    ) -> Result<(RegisterId, AcceptorState), StoreError> {
        let (id, copy_id) = (RegisterId::for_bucket(name), BucketCopy::get_register_id(name));
        let (home, mut latest) = (self.gateway.get_home_set(id), BucketRecord::default());
        if live_sets.iter().any(|set| set.id == home.id) {
            latest.merge_record(&home.read_durable_register(id).await?);
        } else {
            let reads = live_sets.iter().map(|set| set.read_register::<BucketCopy>(copy_id));
            for copy in try_join_all(reads).await? {
                latest.merge_record(copy.get_record());
            }
        }
        if home.id != target.set.id {
            let merge = |copy: &mut BucketCopy| {
                latest.merge_record(copy.get_record());
                *copy = latest.into();
            };
            return target.correct_record(copy_id, merge).await;
        }
        let restore = |record: &mut BucketRecord| {
            latest.merge_record(record);
            *record = latest;
        };
        target.correct_record(id, restore).await
    }
}

impl LostSet {
    /// Applies `change` to the survivors' record, and returns the state for the blank disks.
    async fn correct_record<R: RegisterRecord>(
        &self,
        id: RegisterId,
        change: impl FnOnce(&mut R),
    ) -> Result<(RegisterId, AcceptorState), StoreError> {
        let (state, mut record) = self.read_surviving_record(id).await?;
        change(&mut record);
        Ok((id, replace_record(state, &record)))
    }
}
