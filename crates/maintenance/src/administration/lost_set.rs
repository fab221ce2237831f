//! Reads and corrects the registers of a set that has no quorum.
//!
//! A corrected record goes to the blank disks before they are formatted, with a higher ballot than
//! any survivor has. Every later quorum includes one of those disks.

use barrow_consensus::{AcceptorState, Ballot};
use barrow_disk::DiskState;
use barrow_disk::registers::IndexRow;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScan, ReadCopies, RestoreRegisters, ScanClaims};
use barrow_protocol::records::{RegisterRecord, decode_record, encode_record};
use barrow_protocol::selection::Position;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{Incarnation, MemberIndex, MemberSet, RegisterId};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;

use super::Administration;

/// Registers that one call stores on a blank disk.
pub(super) const RESTORE_BATCH_LENGTH: usize = 64;

/// A set with too few disks with state to serve, all of whose disks are open.
pub(super) struct LostSet {
    pub set: SetClient,
    pub survivors: MemberSet,
    pub blank_incarnations: Vec<(MemberIndex, Incarnation)>,
}

impl Administration {
    /// Returns a state with `record` that takes precedence over the survivors' `state`.
    pub(super) fn replace_record(
        &self,
        mut state: AcceptorState,
        record: &impl RegisterRecord,
    ) -> AcceptorState {
        let environment = &self.cluster.environment;
        let counter = state.promised.counter.max(environment.get_unix_time_ms()) + 1;
        state.promised = Ballot::new(counter, environment.generate_u64());
        state.accepted.ballot = state.promised;
        state.accepted.value.payload = encode_record(record);
        state
    }
}

impl LostSet {
    /// Returns the index rows of all survivors whose keys start with `prefix`.
    pub async fn scan_survivors(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError> {
        let scans = self.survivors.iter().map(|member| scan_member(&self.set, member, &prefix));
        let scans = self.require_all(join_all(scans).await)?;
        Ok(scans.into_iter().flat_map(|(rows, _)| rows).collect())
    }

    /// Returns the survivors' highest promise and newest record.
    pub async fn read_surviving_record<R: RegisterRecord>(
        &self,
        id: RegisterId,
    ) -> Result<(AcceptorState, R), StoreError> {
        let replies = self.set.call_members(self.survivors, &ReadCopies(vec![id]));
        let replies: Vec<_> = replies.map(|(_, reply)| reply).collect().await;
        let mut state = AcceptorState::default();
        for (_, copy) in self.require_all(replies)?.into_iter().flat_map(|reply| reply.value) {
            state.merge(copy);
        }
        let record = decode_record(&state.accepted.value.payload)?;
        Ok((state, record))
    }

    /// Stores `states` on every blank disk.
    pub async fn store_states(
        &self,
        states: Vec<(RegisterId, AcceptorState)>,
    ) -> Result<(), StoreError> {
        let calls = self.blank_incarnations.iter().map(|&(member, incarnation)| {
            self.set.call_member(member, &RestoreRegisters { incarnation, states: states.clone() })
        });
        self.require_all(join_all(calls).await).map(drop)
    }

    fn require_all<T>(&self, replies: Vec<Result<T, CallError>>) -> Result<Vec<T>, StoreError> {
        let required_count = replies.len();
        let values: Vec<_> = replies.into_iter().flatten().collect();
        match values.len() {
            count if count == required_count => Ok(values),
            available_count => {
                Err(StoreError::NoQuorum { set: self.set.id, available_count, required_count })
            }
        }
    }
}

/// Returns the index rows of `member` whose keys start with `prefix`, and whether it was serving
/// throughout.
pub(super) async fn scan_member(
    set: &SetClient,
    member: MemberIndex,
    prefix: &Bytes,
) -> Result<(Vec<IndexRow>, bool), CallError> {
    let (mut all_rows, mut is_serving) = (Vec::new(), true);
    let mut position = Position::At(prefix.clone());
    while let Position::At(start) = position {
        let reply = set.call_member(member, &ScanClaims { prefix: prefix.clone(), start }).await?;
        let DiskScan { rows, end } = reply.value;
        all_rows.extend(rows);
        is_serving &= reply.report.state == DiskState::Serving;
        position = end;
    }
    Ok((all_rows, is_serving))
}
