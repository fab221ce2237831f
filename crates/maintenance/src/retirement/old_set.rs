//! Reads the keys and versions of a retired set from whichever of its disks remain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::Arc;

use barrow_consensus::AcceptorState;
use barrow_disk::DiskState;
use barrow_gateway::RecordDisk;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScan, OldDisk, ScanClaims};
use barrow_protocol::records::{
    ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, DeliveryTarget, IndexedQueue, KeyRecord,
    NoncurrentView, OUTBOX_SCOPE, RegisterRecord, RetiredVersion, Version, VersionRecord,
    decode_record, format_version_key,
};
use barrow_protocol::selection::Position;
use barrow_set_client::{Cluster, SetClient};
use barrow_types::{
    MemberSet, ObjectKey, READ_QUORUM, RegisterId, SET_SIZE, SetGeneration, WRITE_QUORUM,
};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::old_member::{OldMember, PAGE_LENGTH};

const VERSION_SCOPES: [&str; 2] = [ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE];
/// Every acknowledged record is on one of any this many members.
pub(super) const MIN_DATABASE_COUNT: usize = SET_SIZE - WRITE_QUORUM + 1;

/// The disks that a version's record was read from. A greater value has more current records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordSource {
    pub generation: SetGeneration,
    /// Whether they had every change that was acknowledged in `generation`.
    pub has_complete_records: bool,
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

    /// Returns some keys that have a version on any old disk or on `live_set`, from `bucket/key` =
    /// `start` on, and the `start` of the next page.
    pub async fn list_keys(
        &self,
        start: &str,
        live_set: Option<&SetClient>,
    ) -> Result<(BTreeSet<ObjectKey>, Option<String>), StoreError> {
        let mut scans = Vec::new();
        for member in self.list_generations().into_iter().flatten() {
            for scope in VERSION_SCOPES {
                scans.push(member.scan_page(scope.into(), format!("{scope}{start}").into()));
            }
        }
        let mut scans = try_join_all(scans).await?;
        if let Some(set) = live_set {
            for scope in VERSION_SCOPES {
                scans.extend(scan_live_set(set, scope, start).await?);
            }
        }
        Ok(merge_scans(&scans))
    }

    /// Returns the keys for which any old disk has a queue of events.
    pub async fn list_keys_with_events(&self) -> Result<BTreeSet<ObjectKey>, StoreError> {
        let mut keys = BTreeSet::new();
        for member in self.list_generations().into_iter().flatten() {
            let rows = member.scan_index(OUTBOX_SCOPE.into()).await?;
            let queues =
                rows.iter().filter_map(|it| IndexedQueue::from_entry(&it.key, &it.summary));
            let queues = queues.filter(|it| matches!(it.target, DeliveryTarget::Webhook(_)));
            keys.extend(queues.map(|queue| queue.key));
        }
        Ok(keys)
    }

    /// Names the disks whose records the calls so far could not use.
    pub fn describe_skipped_records(&self) -> BTreeSet<String> {
        let describe_member = |member: &OldMember<'_>| {
            let reason = match member.get_database_error() {
                Some(error) => error.to_string(),
                None if member.is_replaced() => "its replacement has the later ones".to_owned(),
                None if !member.has_all_records() => {
                    "it may lack some, because its log is damaged or its database was replaced"
                        .to_owned()
                }
                None if member.disk.has_known_generation() => return None,
                None => "the disk has no intact label".to_owned(),
            };
            Some(format!("the records on {}: {reason}", member.describe_location()))
        };
        self.members.iter().filter_map(describe_member).collect()
    }

    /// Returns whether the skipped records may have keys that no other disk of their generation has.
    /// The live set has the keys of `live_generation`.
    pub fn may_omit_keys(&self, live_generation: Option<SetGeneration>) -> bool {
        let is_complete = |members: &[OldMember<'_>]| {
            Some(members[0].disk.generation) == live_generation
                || count_complete_databases(members)
                    >= MIN_DATABASE_COUNT.min(self.count_possible_members(collect_members(members)))
        };
        let generations = self.list_generations();
        generations.is_empty() || !generations.into_iter().all(is_complete)
    }

    /// A disk of an unknown generation counts for each, like one that has lost its database.
    fn count_possible_members(&self, members: MemberSet) -> usize {
        let unknown = self.members.iter().filter(|member| !member.disk.has_known_generation());
        (members | unknown.map(|member| member.disk.member).collect()).len()
    }

    pub fn list_generations(&self) -> Vec<&[OldMember<'a>]> {
        let generations = self.members.chunk_by(|a, b| a.disk.generation == b.disk.generation);
        generations.filter(|members| members[0].disk.has_known_generation()).collect()
    }

    /// Returns the versions of `key` in all generations, each as the latest of those has it.
    pub async fn list_versions(
        &self,
        key: &ObjectKey,
    ) -> Result<Vec<(Version, RecordSource)>, StoreError> {
        let mut versions = BTreeMap::new();
        for members in self.list_generations() {
            let mut groups = vec![members];
            // Releases before 0.4.0 could begin another history of a set without a new generation.
            // The ballots of two histories have no order, so either could hide the other's versions.
            if members[0].disk.generation == SetGeneration::FIRST {
                groups.extend(members.iter().map(slice::from_ref));
            }
            let records = try_join_all(groups.iter().map(|group| read_key(group, key))).await?;
            for (group, (_, group_versions)) in groups.into_iter().zip(records) {
                let source = RecordSource {
                    generation: group[0].disk.generation,
                    has_complete_records: count_complete_databases(group) >= MIN_DATABASE_COUNT,
                };
                for RetiredVersion { version, .. } in group_versions {
                    versions.entry(version.label.upload).or_insert((version, source));
                }
            }
        }
        Ok(versions.into_values().collect())
    }
}

fn collect_members(members: &[OldMember<'_>]) -> MemberSet {
    members.iter().map(|member| member.disk.member).collect()
}

/// Counts the members whose database is complete, and has answered every call so far.
pub(super) fn count_complete_databases(members: &[OldMember<'_>]) -> usize {
    let readable = members.iter().filter(|member| member.has_all_records());
    readable.map(|member| member.disk.member).collect::<MemberSet>().len()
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

pub(super) async fn read_record<R: RegisterRecord>(
    members: &[OldMember<'_>],
    id: RegisterId,
) -> Result<R, StoreError> {
    Ok(read_records(members, vec![id]).await?.remove(0))
}

/// Returns the record of `key` on `members`, and its versions from the current one to the oldest.
pub(super) async fn read_key(
    members: &[OldMember<'_>],
    key: &ObjectKey,
) -> Result<(KeyRecord, Vec<RetiredVersion>), StoreError> {
    let record: KeyRecord = read_record(members, RegisterId::for_key(key)).await?;
    let current = record.find_version(None, &NoncurrentView::default())?;
    let mut noncurrent =
        Vec::from_iter(record.get_updates().iter().filter_map(|update| update.version.clone()));
    noncurrent.retain(|version| Some(&version.label) != record.get_current_label());
    if record.get_eviction_count() > 0 {
        let prefix = format_version_key(key, "");
        let scans =
            try_join_all(members.iter().map(|member| member.scan_index(prefix.clone()))).await?;
        let ids: BTreeSet<_> = scans.iter().flatten().map(|row| row.register).collect();
        let archived = read_records(members, Vec::from_iter(ids)).await?;
        let archived = archived.into_iter().filter_map(VersionRecord::into_version);
        noncurrent
            .extend(archived.filter(|version| record.find_held_id(version.label.upload).is_none()));
    }
    noncurrent.sort_by_key(|version| Reverse(version.label.get_unique_id()));
    let versions = current.into_iter().chain(noncurrent);
    let versions = versions.map(|version| RetiredVersion::new(version, &record)).collect();
    Ok((record, versions))
}
