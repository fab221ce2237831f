//! Reads the cluster records of a single disk, whose values may be outdated or undecided.

use std::collections::BTreeSet;

use async_trait::async_trait;
use barrow_consensus::AcceptorState;
use barrow_disk_types::{DiskState, IndexRow};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{ReadCopies, ScanClaims};
use barrow_protocol::records::{decode_record, parse_indexed_key};
use barrow_protocol::selection::Position;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::ClusterRecord;

/// The registers of one disk, which need not belong to a set with a quorum.
#[async_trait]
pub trait RecordDisk: Sync {
    /// Returns all index rows whose keys start with `prefix`.
    async fn scan_index(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError>;

    /// Returns one state for each of `ids`, in that order.
    async fn read_states(&self, ids: Vec<RegisterId>) -> Result<Vec<AcceptorState>, StoreError>;
}

/// An open member of a set, which may still be catching up.
pub struct MemberDisk {
    pub set: SetClient,
    pub member: MemberIndex,
}

impl MemberDisk {
    /// Returns the rows, and whether the disk was serving throughout.
    async fn scan_pages(&self, prefix: Bytes) -> Result<(Vec<IndexRow>, bool), CallError> {
        let (mut rows, mut is_serving) = (Vec::new(), true);
        let mut position = Position::At(prefix.clone());
        while let Position::At(start) = position {
            let call = ScanClaims { prefix: prefix.clone(), start };
            let reply = self.set.call_member(self.member, &call).await?;
            rows.extend(reply.value.rows);
            is_serving &= reply.report.state == DiskState::Serving;
            position = reply.value.end;
        }
        Ok((rows, is_serving))
    }

    fn convert_error(&self, error: &CallError) -> StoreError {
        let disk = self.set.get_member_name(self.member);
        StoreError::DiskUnreachable { disk, reason: error.to_string() }
    }
}

#[async_trait]
impl RecordDisk for MemberDisk {
    async fn scan_index(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError> {
        Ok(self.scan_pages(prefix).await.map_err(|error| self.convert_error(&error))?.0)
    }

    async fn read_states(&self, ids: Vec<RegisterId>) -> Result<Vec<AcceptorState>, StoreError> {
        let mut states = Vec::new();
        while states.len() < ids.len() {
            let reply = self.set.call_member(self.member, &ReadCopies(ids[states.len()..].into()));
            let copies = reply.await.map_err(|error| self.convert_error(&error))?.value;
            states.extend(copies.into_iter().map(|(_, state)| state));
        }
        Ok(states)
    }
}

/// Returns the value of each of `names` on `disk`, whether or not its set is their home.
pub(super) async fn read_disk_records<R: ClusterRecord>(
    disk: &dyn RecordDisk,
    names: &[R::Name],
) -> Result<Vec<R>, StoreError> {
    let list_ids =
        |name| [R::get_register_id(name)].into_iter().chain(R::get_home_register_id(name));
    let ids = names.iter().flat_map(list_ids).collect();
    let mut states = disk.read_states(ids).await?.into_iter();
    let mut take_payload = || states.next().unwrap_or_default().accepted.value.payload;
    let decode_name = |name| {
        let mut record: R = decode_record::<R::Copy>(&take_payload())?.into();
        if R::get_home_register_id(name).is_some() {
            record.merge_record(&decode_record(&take_payload())?);
        }
        Ok(record)
    };
    names.iter().map(decode_name).collect()
}

pub(super) async fn list_disk_names(
    disk: &dyn RecordDisk,
    scopes: &[&'static str],
) -> Result<BTreeSet<String>, StoreError> {
    let mut names = BTreeSet::new();
    for &scope in scopes {
        names.extend(extract_names(scope, disk.scan_index(scope.into()).await?));
    }
    Ok(names)
}

/// Returns the names on 8 serving disks of `set`, which include every name that 9 have accepted.
pub(crate) async fn list_set_names(
    set: &SetClient,
    scopes: &[&str],
) -> Result<BTreeSet<String>, StoreError> {
    let mut names = BTreeSet::new();
    for &scope in scopes {
        let scan_member = |member| async move {
            MemberDisk { set: set.clone(), member }.scan_pages(scope.to_owned().into()).await
        };
        scan_read_quorum(set, scan_member, |rows| names.extend(extract_names(scope, rows))).await?;
    }
    Ok(names)
}

/// Returns whether any of 8 serving disks of `set` has a row in `scope`. It reads one page of each.
pub(crate) async fn has_set_rows(set: &SetClient, scope: &'static str) -> Result<bool, StoreError> {
    let call = &ScanClaims { prefix: scope.into(), start: scope.into() };
    let scan_member = |member| async move {
        let reply = set.call_member(member, call).await?;
        Ok((reply.value.rows, reply.report.state == DiskState::Serving))
    };
    let mut has_rows = false;
    scan_read_quorum(set, scan_member, |rows| has_rows |= !rows.is_empty()).await?;
    Ok(has_rows)
}

/// Gives `visit` the rows of the first 8 members for which `scan_member` reports a serving disk.
async fn scan_read_quorum<F: Future<Output = Result<(Vec<IndexRow>, bool), CallError>>>(
    set: &SetClient,
    scan_member: impl Fn(MemberIndex) -> F,
    mut visit: impl FnMut(Vec<IndexRow>),
) -> Result<(), StoreError> {
    let mut scans: FuturesUnordered<_> = MemberSet::ALL.iter().map(scan_member).collect();
    let (mut available_count, required_count) = (0, READ_QUORUM);
    while available_count < required_count {
        let error = StoreError::NoQuorum { set: set.id, available_count, required_count };
        if let Ok((rows, true)) = scans.next().await.ok_or(error)? {
            visit(rows);
            available_count += 1;
        }
    }
    Ok(())
}

fn extract_names(scope: &str, rows: Vec<IndexRow>) -> impl Iterator<Item = String> {
    rows.into_iter().map(|row| parse_indexed_key(&row.key[scope.len()..]))
}
