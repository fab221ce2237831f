//! Reads what a report needs from this disk's index. The cost does not grow with the object count.

use std::collections::BTreeMap;

use barrow_consensus::IndexEntry;
use barrow_disk::DiskResult;
use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectName, find_overridden_key};
use barrow_protocol::usage::{BucketUsages, compute_bucket_usages};
use barrow_types::RegisterId;
use bytes::Bytes;

use crate::maintained::MaintainedReplica;

#[derive(Default)]
pub(super) struct IndexExcerpt {
    /// Of all objects in the index.
    pub buckets: BucketUsages,
    /// The index keys of the objects of some registers. Any other register has one object at most.
    pub object_keys: BTreeMap<RegisterId, Vec<Bytes>>,
}

impl MaintainedReplica {
    /// The result has the keys of `registers`, of every register with unflushed versions, and of the
    /// first `first_object_count` objects.
    pub(super) async fn read_index_excerpt(
        &self,
        mut registers: Vec<RegisterId>,
        first_object_count: usize,
    ) -> DiskResult<IndexExcerpt> {
        registers.extend(self.list_unflushed().await?.into_iter().map(|(register, _)| register));
        let (mut object_keys, mut updates) = (BTreeMap::new(), BTreeMap::new());
        for row in self.list_first_objects(first_object_count).await? {
            object_keys.insert(row.register, vec![row.key]);
        }
        for register in registers {
            let state = self.disk.get_registers().read_local(register).await?;
            let mut entries = state.accepted.value.payload.index_entries;
            entries.retain(|entry| ObjectName::from_index_key(&entry.key).is_some());
            let objects = entries.iter().filter(|entry| !entry.summary.is_empty());
            object_keys.insert(register, objects.map(|entry| entry.key.clone()).collect());
            updates.extend(
                entries.into_iter().filter_map(|it| Some((find_overridden_key(&it.key)?, it))),
            );
        }
        let mut overridden = Vec::new();
        for key in updates.keys() {
            if let Some(row) = self.find_index_row(key.clone().into()).await? {
                object_keys.insert(row.register, Vec::new());
                overridden.push(IndexEntry { key: row.key, summary: row.summary });
            }
        }
        // This applies the updates to a copy of the totals, as their flushes will.
        updates.retain(|_, update| !update.summary.is_empty());
        let flushed =
            updates.into_iter().map(|(key, update)| IndexEntry { key: key.into(), ..update });
        let totals = self
            .disk
            .get_registers()
            .compute_index_totals(&overridden, &Vec::from_iter(flushed))?;
        Ok(IndexExcerpt { buckets: compute_bucket_usages(totals), object_keys })
    }

    async fn list_first_objects(&self, count: usize) -> DiskResult<Vec<IndexRow>> {
        if count == 0 {
            return Ok(Vec::new());
        }
        let add_row = move |rows: &mut Vec<IndexRow>, row| {
            rows.push(row);
            rows.len() < count
        };
        self.scan_objects(ALL_OBJECTS_SCOPE.into(), Vec::new(), add_row).await
    }

    async fn find_index_row(&self, key: Bytes) -> DiskResult<Option<IndexRow>> {
        let scan = self.disk.get_registers().scan_index(key.clone(), None, |first, row| {
            *first = Some(row);
            ScanStep::Stop
        });
        Ok(scan.await?.filter(|row| row.key == key))
    }
}
