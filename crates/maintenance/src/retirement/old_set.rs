//! Reads the keys and versions of a retired set from whichever of its disks remain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use barrow_consensus::AcceptorState;
use barrow_disk::DiskState;
use barrow_gateway::{Gateway, RecordDisk};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScan, OldDisk, ScanClaims};
use barrow_protocol::records::{
    ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, ArchiveView, BucketCopy, BucketInfo, BucketRecord,
    CHANGE_LOG_SCOPE, CHANGE_PAGE_SCOPE, ChangePage, KeyRecord, RegisterRecord, RetiredVersion,
    Version, VersionRecord, decode_record, format_version_key,
};
use barrow_protocol::selection::Position;
use barrow_set_client::{Cluster, SetClient};
use barrow_types::{MemberSet, ObjectKey, READ_QUORUM, RegisterId, SET_SIZE, WRITE_QUORUM};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;

use super::old_member::{OldMember, PAGE_LENGTH};

const VERSION_SCOPES: [&str; 2] = [ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE];
/// Every acknowledged record is on one of any this many members.
pub(super) const MIN_DATABASE_COUNT: usize = SET_SIZE - WRITE_QUORUM + 1;

pub(super) struct OldVersion {
    pub retired: RetiredVersion,
    /// Whether the generations that have it have 8 members or 4 survivors. Fewer may have missed its deletion.
    pub is_from_quorum: bool,
    /// Whether it was deleted or replaced before the loss, which a few disks have missed.
    pub is_outdated: bool,
    /// Whether it is absent only from the record of disks that may be from another history of the set.
    pub is_disputed: bool,
}

/// The old disks of one set, of any generations.
pub(super) struct OldSet<'a> {
    /// The latest generation first.
    pub members: Vec<OldMember<'a>>,
}

impl<'a> OldSet<'a> {
    pub fn new(cluster: &'a Cluster, mut disks: Vec<OldDisk>) -> Self {
        disks.sort_by_key(|disk| Reverse(disk.generation));
        let mut latest_starts = BTreeMap::new();
        let create_member = |disk: OldDisk| {
            let starts = Arc::clone(latest_starts.entry((disk.set, disk.generation)).or_default());
            OldMember::new(cluster, disk, starts)
        };
        Self { members: disks.into_iter().map(create_member).collect() }
    }

    pub fn list_record_disks(&self) -> impl Iterator<Item = &dyn RecordDisk> {
        self.list_generations().into_iter().flatten().map(|member| member as &dyn RecordDisk)
    }

    /// Returns some keys that have a version on any old disk or on `live_set`, from `bucket/key` =
    /// `start` on, and the `start` of the next page.
    pub async fn list_keys(
        &self,
        start: &str,
        live_set: Option<&SetClient>,
    ) -> Result<(BTreeSet<ObjectKey>, Option<String>), StoreError> {
        let mut scans = self.scan_scopes(&VERSION_SCOPES, start).await?;
        if let Some(set) = live_set {
            for scope in VERSION_SCOPES {
                scans.extend(scan_live_set(set, scope, start).await?);
            }
        }
        Ok(merge_scans(&scans))
    }

    /// Names the disks whose records the calls so far could not use.
    pub fn describe_skipped_records(&self) -> BTreeSet<String> {
        let describe_member = |member: &OldMember<'_>| {
            let reason = match member.get_database_error() {
                Some(error) => error.to_string(),
                None if member.is_replaced() => "its replacement has the later ones".to_owned(),
                None if !member.has_all_records() => {
                    "some were lost with an earlier database".to_owned()
                }
                None if member.disk.has_known_generation() => return None,
                None => "the disk has no intact label".to_owned(),
            };
            Some(format!("the records on {}: {reason}", member.describe_location()))
        };
        self.members.iter().filter_map(describe_member).collect()
    }

    /// Returns whether the skipped records may have keys that no other disk of their generation has.
    pub fn may_omit_keys(&self, live_set: &SetClient) -> bool {
        let is_complete = |members: &[OldMember<'_>]| {
            members[0].disk.generation == live_set.generation
                || count_readable_members(members)
                    >= MIN_DATABASE_COUNT.min(self.count_possible_members(collect_members(members)))
        };
        let generations = self.list_generations();
        generations.is_empty() || !generations.into_iter().all(is_complete)
    }

    /// Returns the members whose I/O errors may hide acknowledged records.
    pub fn list_unreadable_members(&self) -> Vec<&OldMember<'a>> {
        let mut generations = self.list_generations();
        generations.retain(|members| count_readable_members(members) < MIN_DATABASE_COUNT);
        generations.into_iter().flatten().filter(|member| member.has_io_error()).collect()
    }

    /// Preserves what the keys without versions know about deletions of still older versions.
    pub async fn restore_change_logs(&self, gateway: &Gateway) -> Result<(), StoreError> {
        for members in self.list_generations() {
            for page in
                read_indexed_records::<ChangePage>(members, CHANGE_PAGE_SCOPE.into()).await?
            {
                gateway.store_change_page(&page).await?;
            }
        }
        let mut next_start = Some(String::new());
        while let Some(start) = next_start {
            let keys;
            (keys, next_start) = merge_scans(&self.scan_scopes(&[CHANGE_LOG_SCOPE], &start).await?);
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
        self.list_generations().into_iter().any(|it| self.is_quorum(collect_members(it)))
    }

    pub fn is_quorum(&self, members: MemberSet) -> bool {
        self.count_possible_members(members) >= READ_QUORUM
    }

    /// A disk of an unknown generation counts for each, like one that has lost its database.
    fn count_possible_members(&self, members: MemberSet) -> usize {
        let unknown = self.members.iter().filter(|it| !it.disk.has_known_generation());
        (members | unknown.map(|it| it.disk.member).collect()).len()
    }

    pub fn list_generations(&self) -> Vec<&[OldMember<'a>]> {
        let generations = self.members.chunk_by(|a, b| a.disk.generation == b.disk.generation);
        generations.filter(|members| members[0].disk.has_known_generation()).collect()
    }

    async fn scan_scopes(
        &self,
        scopes: &[&'static str],
        start: &str,
    ) -> Result<Vec<DiskScan>, StoreError> {
        let mut scans = Vec::new();
        for member in self.list_generations().into_iter().flatten() {
            for &scope in scopes {
                scans.push(member.scan_page(scope.into(), format!("{scope}{start}").into()));
            }
        }
        try_join_all(scans).await
    }

    /// Returns the versions of `key`, the newest first.
    pub async fn list_versions(&self, key: &ObjectKey) -> Result<Vec<OldVersion>, StoreError> {
        let (mut versions, mut later_records) = (BTreeMap::new(), Vec::new());
        for members in self.list_generations() {
            let records: Vec<KeyRecord> =
                read_records(members, vec![RegisterId::for_key(key)]).await?;
            let found = read_versions(members, &records[0]).await?;
            let bucket = read_bucket(members, &key.bucket).await?;
            for version in found {
                let entry = versions.entry(version.label.get_unique_id());
                let (_, known_members) = entry.or_insert_with(|| {
                    let mut retired = RetiredVersion::new(version, &records[0], &later_records);
                    bucket.iter().for_each(|bucket| retired.set_bucket(bucket));
                    (retired, MemberSet::EMPTY)
                });
                *known_members = *known_members | collect_deciding_members(members);
            }
            later_records.extend(records);
        }
        let create_version = |(retired, members)| OldVersion {
            retired,
            is_from_quorum: self.is_quorum(members),
            is_outdated: false,
            is_disputed: false,
        };
        Ok(versions.into_values().rev().map(create_version).collect())
    }
}

/// Survivors that know every acknowledged change stand for all members, as they do in a reset. A
/// salvage can thus add the keys for which the reset had no space.
fn collect_deciding_members(members: &[OldMember<'_>]) -> MemberSet {
    let is_survivor = |it: &&OldMember<'_>| !it.disk.directory.is_empty() && it.has_all_records();
    let survivors: MemberSet =
        members.iter().filter(is_survivor).map(|it| it.disk.member).collect();
    if survivors.len() >= MIN_DATABASE_COUNT { MemberSet::ALL } else { collect_members(members) }
}

pub(super) fn collect_members(members: &[OldMember<'_>]) -> MemberSet {
    members.iter().map(|it| it.disk.member).collect()
}

/// Counts the members whose database is complete, and has answered every call so far.
pub(super) fn count_readable_members(members: &[OldMember<'_>]) -> usize {
    let readable = members.iter().filter(|member| member.has_all_records());
    readable.map(|it| it.disk.member).collect::<MemberSet>().len()
}

/// Returns one page of `scope` from each of 8 serving members of `set`.
async fn scan_live_set(
    set: &SetClient,
    scope: &'static str,
    start: &str,
) -> Result<Vec<DiskScan>, StoreError> {
    let call = ScanClaims { prefix: scope.into(), start: format!("{scope}{start}").into() };
    let (mut replies, mut scans) = (set.call_members(MemberSet::ALL, &call), Vec::new());
    while scans.len() < READ_QUORUM {
        let (available_count, required_count) = (scans.len(), READ_QUORUM);
        let error = StoreError::NoQuorum { set: set.id, available_count, required_count };
        let reply = replies.next().await.ok_or(error)?.1.ok();
        scans.extend(reply.filter(|it| it.report.state == DiskState::Serving).map(|it| it.value));
    }
    Ok(scans)
}

/// Returns one page of the keys that all `scans` have covered, and the start of the next page.
fn merge_scans(scans: &[DiskScan]) -> (BTreeSet<ObjectKey>, Option<String>) {
    // Every scope is one character.
    let extract_name = |index_key: &Bytes| String::from_utf8_lossy(&index_key[1..]).into_owned();
    let rows = scans.iter().flat_map(|scan| &scan.rows);
    let names: BTreeSet<_> = rows.map(|row| extract_name(&row.key)).collect();
    let ends = scans.iter().filter_map(|scan| match &scan.end {
        Position::At(index_key) => Some(extract_name(index_key)),
        Position::End => None,
    });
    let end = ends.chain(names.iter().nth(PAGE_LENGTH.get()).cloned()).min();
    let parse_key = |name: &String| {
        // The row of a noncurrent object has its version id after the bucket.
        let (bucket, key) = name.split_once('/').filter(|(bucket, _)| !bucket.contains('?'))?;
        end.as_ref().is_none_or(|end| name < end).then(|| ObjectKey::new(bucket, key))
    };
    (names.iter().filter_map(parse_key).collect(), end)
}

async fn read_bucket(
    members: &[OldMember<'_>],
    name: &str,
) -> Result<Option<BucketInfo>, StoreError> {
    let (records, copies) = futures::try_join!(
        read_records::<BucketRecord>(members, vec![RegisterId::for_bucket(name)]),
        read_records::<BucketCopy>(members, vec![BucketCopy::get_register_id(name)]),
    )?;
    Ok(records[0].get_bucket().or(copies[0].get_record().get_bucket()).cloned())
}

/// Returns the value with the highest ballot for each of `ids`. `members` have one generation.
pub(super) async fn read_records<R: RegisterRecord>(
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

/// Returns the records that have an index key with `prefix` on any of `members`.
async fn read_indexed_records<R: RegisterRecord>(
    members: &[OldMember<'_>],
    prefix: Bytes,
) -> Result<Vec<R>, StoreError> {
    let scans =
        try_join_all(members.iter().map(|member| member.scan_index(prefix.clone()))).await?;
    let ids: BTreeSet<_> = scans.iter().flatten().map(|row| row.register).collect();
    read_records(members, Vec::from_iter(ids)).await
}

pub(super) async fn read_versions(
    members: &[OldMember<'_>],
    record: &KeyRecord,
) -> Result<Vec<Version>, StoreError> {
    let mut versions = Vec::from_iter(record.find_version(None, &ArchiveView::default())?);
    versions.extend(record.get_updates().iter().filter_map(|update| update.version.clone()));
    if record.get_eviction_count() > 0 {
        let prefix = format_version_key(record.get_key(), "");
        let archived = read_indexed_records(members, prefix).await?;
        let archived = archived.into_iter().filter_map(VersionRecord::into_version);
        versions.extend(archived.filter(|it| record.find_held_id(it.label.upload).is_none()));
    }
    Ok(versions)
}
