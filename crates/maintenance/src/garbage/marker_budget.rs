//! Limits the delete markers that rules add where a full set refuses those of clients.
//!
//! A marker takes space, but no rule can free its object without it. A rule therefore adds one only
//! if `NoncurrentDays` will delete the object, and only while few versions wait for that deletion.
//! Those versions are counted on the disk, so neither a restart nor a new coordinator renews the budget.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use barrow_disk::DiskResult;
use barrow_protocol::StoreError;
use barrow_protocol::messages::DiskScan;
use barrow_protocol::records::{
    BucketInfo, DeleteRequest, NoncurrentView, SpaceDemand, WritePolicy, format_unflushed_scope,
};
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::scan_names;
use barrow_types::{ObjectInfo, RegisterId, Timestamp};
use tokio::sync::Mutex;

use super::SweepError;
use super::lifecycle::PAGE_LENGTH;
use crate::maintained::MaintainedReplica;

/// The budget of one pass over the rules of `bucket`.
pub(super) struct MarkerBudget<'a> {
    replica: &'a MaintainedReplica,
    bucket: &'a BucketInfo,
    /// By the prefix of a rule with `NoncurrentDays`, how many versions wait for it.
    pending_counts: Mutex<BTreeMap<&'a str, u64>>,
}

impl<'a> MarkerBudget<'a> {
    pub fn new(replica: &'a MaintainedReplica, bucket: &'a BucketInfo) -> Self {
        Self { replica, bucket, pending_counts: Mutex::default() }
    }

    /// Fails if the expiry of the current object in `register` needs a marker that must wait.
    pub async fn charge_expiry(
        &self,
        register: RegisterId,
        now: Timestamp,
    ) -> Result<(), SweepError> {
        let (set, previous) = (&self.replica.set, self.replica.read_local_record(register).await?);
        let (mut record, policy) = (previous.clone(), WritePolicy::new(self.bucket, now.into()));
        _ = record.delete_version(
            &DeleteRequest::default(),
            &policy,
            &NoncurrentView::default(),
            None,
        );
        let limit = match SpaceDemand::from_key_change(&previous, &record) {
            SpaceDemand::DeleteMarker { shard_size } => set.find_marker_limit(shard_size),
            _ => None,
        };
        let Some(limit) = limit else { return Ok(()) };
        let refusal = Err(StoreError::StorageFull { set: set.id }.into());
        let rules = self.bucket.settings.lifecycle.iter().filter(|rule| {
            rule.is_enabled
                && rule.noncurrent_days.is_some()
                && previous.get_key().key.starts_with(&rule.prefix)
        });
        let rule = rules.min_by_key(|rule| rule.noncurrent_days);
        let Some(rule) = rule.filter(|_| is_unlocked(previous.get_object(), now)) else {
            return refusal;
        };
        let mut pending_counts = self.pending_counts.lock().await;
        let pending_count = match pending_counts.entry(&rule.prefix) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.count_pending_versions(&rule.prefix, limit, now).await?)
            }
        };
        if *pending_count >= limit {
            return refusal;
        }
        *pending_count += 1;
        Ok(())
    }

    /// Counts the unlocked, unflushed versions below `prefix`. Returns `u64::MAX` from `limit` on.
    async fn count_pending_versions(
        &self,
        prefix: &str,
        limit: u64,
        now: Timestamp,
    ) -> DiskResult<u64> {
        let selection = Selection::new(format_unflushed_scope(&self.bucket.name) + prefix, "");
        let (mut position, mut count) = (Position::At(selection.prefix.clone()), 0);
        while let Position::At(start) = position {
            let registers = self.replica.disk.get_registers();
            let DiskScan { rows, end } =
                scan_names(registers, &selection, start, PAGE_LENGTH.get()).await?;
            for row in rows {
                let record = self.replica.read_local_record(row.register).await?;
                let versions = record.get_updates().iter().filter_map(|it| it.version.as_ref());
                count += versions
                    .filter(|it| it.replaced.is_some() && is_unlocked(it.object.as_ref(), now))
                    .count() as u64;
                if count >= limit {
                    return Ok(u64::MAX);
                }
            }
            position = end;
        }
        Ok(count)
    }
}

/// `object` is `None` for a delete marker.
fn is_unlocked(object: Option<&ObjectInfo>, now: Timestamp) -> bool {
    object.is_none_or(|object| object.attributes.lock.permits_deletion(now, false))
}
