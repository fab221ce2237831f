//! Reads the keys and versions of a retired set from whichever of its disks remain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use barrow_consensus::AcceptorState;
use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_gateway::{Gateway, RecordDisk};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{DiskScan, OldDisk, OldVolume, ReadOldRegisters, ScanOldIndex};
use barrow_protocol::records::{
    ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, ArchiveView, BucketCopy, BucketGeneration,
    BucketRecord, CHANGE_LOG_SCOPE, KeyRecord, RegisterRecord, RetiredVersion, Version,
    VersionRecord, decode_record, format_version_key,
};
use barrow_protocol::selection::Position;
use barrow_set_client::Cluster;
use barrow_types::{Limit, MemberSet, ObjectKey, READ_QUORUM, RegisterId};
use bytes::Bytes;
use futures::future::try_join_all;

/// Keys or registers per call.
const PAGE_LENGTH: Limit<usize> = Limit::new(64, 2);

/// The handle to one old disk on any node.
pub(super) struct OldMember<'a> {
    cluster: &'a Cluster,
    pub disk: OldDisk,
}

impl OldMember<'_> {
    pub async fn call_disk<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        create_call: impl FnOnce(OldDisk) -> C,
    ) -> Result<T, StoreError> {
        let reply = self.cluster.call_node(self.disk.node, &create_call(self.disk.clone()));
        let describe_disk = || describe_location(self.cluster, &self.disk);
        let result = reply.await.map_err(|error| StoreError::DiskUnreachable {
            disk: describe_disk(),
            reason: error.to_string(),
        })?;
        result.map_err(|error| StoreError::UnreadableRecord {
            reason: format!("the old disk {}: {error}", describe_disk()),
        })
    }

    /// Returns `None` if the disk lacks the files or cannot read them. Fails if its node does not
    /// answer, which says nothing about them.
    pub async fn read_files<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        create_call: impl FnOnce(OldDisk) -> C,
    ) -> Result<Option<T>, StoreError> {
        match self.call_disk(create_call).await {
            Err(StoreError::UnreadableRecord { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn scan_page(&self, prefix: Bytes, start: Bytes) -> Result<DiskScan, StoreError> {
        self.call_disk(|disk| ScanOldIndex { disk, prefix, start, limit: PAGE_LENGTH.get() }).await
    }
}

/// Returns a name such as `store7:/mnt/old`, or `store7/disk3` for a configured disk.
pub(super) fn describe_location(cluster: &Cluster, disk: &OldDisk) -> String {
    let map = cluster.get_largest_map();
    let node = &map.get_node(disk.node).name;
    match &disk.volume {
        OldVolume::Position(index) => format!("{node}/disk{index}"),
        OldVolume::Path(path) => format!("{node}:{path}"),
    }
}

#[async_trait]
impl RecordDisk for OldMember<'_> {
    async fn scan_index(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError> {
        let (mut rows, mut position) = (Vec::new(), Position::At(prefix.clone()));
        while let Position::At(start) = position {
            let scan = self.scan_page(prefix.clone(), start).await?;
            rows.extend(scan.rows);
            position = scan.end;
        }
        Ok(rows)
    }

    async fn read_states(&self, ids: Vec<RegisterId>) -> Result<Vec<AcceptorState>, StoreError> {
        let mut states = Vec::new();
        for ids in ids.chunks(PAGE_LENGTH.get()) {
            states.extend(self.call_disk(|disk| ReadOldRegisters { disk, ids: ids.into() }).await?);
        }
        Ok(states)
    }
}

pub(super) struct OldVersion {
    pub retired: RetiredVersion,
    /// Whether 8 members of its generation were read. Fewer may have missed its deletion.
    pub is_from_quorum: bool,
}

/// The old disks of one set, of any generations.
pub(super) struct OldSet<'a> {
    /// The latest generation first.
    pub members: Vec<OldMember<'a>>,
}

impl<'a> OldSet<'a> {
    pub fn new(cluster: &'a Cluster, mut disks: Vec<OldDisk>) -> Self {
        disks.sort_by_key(|disk| Reverse(disk.generation));
        Self { members: disks.into_iter().map(|disk| OldMember { cluster, disk }).collect() }
    }

    pub fn list_record_disks(&self) -> impl Iterator<Item = &dyn RecordDisk> {
        self.members.iter().map(|member| member as &dyn RecordDisk)
    }

    /// Returns some keys that have a version on any disk, from `bucket/key` = `start` on, and the
    /// `start` of the next page.
    pub async fn list_keys(
        &self,
        start: &str,
    ) -> Result<(BTreeSet<ObjectKey>, Option<String>), StoreError> {
        self.scan_keys(&[ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE], start).await
    }

    /// Preserves what the keys without versions know about deletions of still older versions.
    pub async fn restore_change_logs(&self, gateway: &Gateway) -> Result<(), StoreError> {
        let mut next_start = Some(String::new());
        while let Some(start) = next_start {
            let keys;
            (keys, next_start) = self.scan_keys(&[CHANGE_LOG_SCOPE], &start).await?;
            for members in self.list_generations() {
                let ids = keys.iter().map(RegisterId::for_key).collect();
                let mut records: Vec<KeyRecord> = read_records(members, ids).await?;
                records.retain(KeyRecord::has_logged_deletion);
                try_join_all(records.iter().map(|it| gateway.restore_change_log(it))).await?;
            }
        }
        Ok(())
    }

    /// Returns whether any generation has 8 members.
    pub fn has_quorum(&self) -> bool {
        self.list_generations().into_iter().any(is_quorum)
    }

    fn list_generations(&self) -> Vec<&[OldMember<'a>]> {
        self.members.chunk_by(|a, b| a.disk.generation == b.disk.generation).collect()
    }

    async fn scan_keys(
        &self,
        scopes: &[&'static str],
        start: &str,
    ) -> Result<(BTreeSet<ObjectKey>, Option<String>), StoreError> {
        let mut scans = Vec::new();
        for member in &self.members {
            for &scope in scopes {
                scans.push(member.scan_page(scope.into(), format!("{scope}{start}").into()));
            }
        }
        let scans = try_join_all(scans).await?;
        // Every scope is one character.
        let extract_name =
            |index_key: &Bytes| String::from_utf8_lossy(&index_key[1..]).into_owned();
        let ends = scans.iter().filter_map(|scan| match &scan.end {
            Position::At(index_key) => Some(extract_name(index_key)),
            Position::End => None,
        });
        let end = ends.min();
        let parse_key = |row: &IndexRow| {
            let name = extract_name(&row.key);
            // The row of a noncurrent object has its version id after the bucket.
            let (bucket, key) = name.split_once('/').filter(|(bucket, _)| !bucket.contains('?'))?;
            end.as_ref().is_none_or(|end| name < *end).then(|| ObjectKey::new(bucket, key))
        };
        Ok((scans.iter().flat_map(|scan| &scan.rows).filter_map(parse_key).collect(), end))
    }

    /// Returns the versions of `key`, the newest first.
    pub async fn list_versions(&self, key: &ObjectKey) -> Result<Vec<OldVersion>, StoreError> {
        let (mut versions, mut later_records) = (BTreeMap::new(), Vec::new());
        for members in self.list_generations() {
            let records: Vec<KeyRecord> =
                read_records(members, vec![RegisterId::for_key(key)]).await?;
            let found = read_versions(members, &records[0]).await?;
            let bucket_generation = read_bucket_generation(members, &key.bucket).await?;
            for version in found {
                versions.entry(version.label.get_unique_id()).or_insert_with(|| {
                    let mut retired = RetiredVersion::new(version, &records[0], &later_records);
                    retired.bucket_generation = bucket_generation;
                    OldVersion { retired, is_from_quorum: is_quorum(members) }
                });
            }
            later_records.extend(records);
        }
        Ok(versions.into_values().rev().collect())
    }
}

fn is_quorum(members: &[OldMember<'_>]) -> bool {
    members.iter().map(|it| it.disk.member).collect::<MemberSet>().len() >= READ_QUORUM
}

async fn read_bucket_generation(
    members: &[OldMember<'_>],
    name: &str,
) -> Result<Option<BucketGeneration>, StoreError> {
    let (records, copies) = futures::try_join!(
        read_records::<BucketRecord>(members, vec![RegisterId::for_bucket(name)]),
        read_records::<BucketCopy>(members, vec![BucketCopy::get_register_id(name)]),
    )?;
    Ok(records[0].get_bucket().or(copies[0].get_record().get_bucket()).map(|it| it.generation))
}

/// Returns the value with the highest ballot for each of `ids`. `members` have one generation.
async fn read_records<R: RegisterRecord>(
    members: &[OldMember<'_>],
    ids: Vec<RegisterId>,
) -> Result<Vec<R>, StoreError> {
    let mut merged = vec![AcceptorState::default(); ids.len()];
    for states in try_join_all(members.iter().map(|member| member.read_states(ids.clone()))).await?
    {
        merged.iter_mut().zip(states).for_each(|(merged, state)| merged.merge(state));
    }
    merged.iter().map(|state| decode_record(&state.accepted.value.payload)).collect()
}

async fn read_versions(
    members: &[OldMember<'_>],
    record: &KeyRecord,
) -> Result<Vec<Version>, StoreError> {
    let mut versions = Vec::from_iter(record.find_version(None, &ArchiveView::default())?);
    versions.extend(record.get_updates().iter().filter_map(|update| update.version.clone()));
    if record.get_eviction_count() > 0 {
        let prefix = format_version_key(record.get_key(), "");
        let scans =
            try_join_all(members.iter().map(|member| member.scan_index(prefix.clone()))).await?;
        let ids: BTreeSet<_> = scans.iter().flatten().map(|row| row.register).collect();
        let archived = read_records(members, Vec::from_iter(ids)).await?;
        let archived = archived.into_iter().filter_map(VersionRecord::into_version);
        versions.extend(archived.filter(|it| record.find_held_id(it.label.upload).is_none()));
    }
    Ok(versions)
}
