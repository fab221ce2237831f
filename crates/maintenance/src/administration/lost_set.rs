//! Reads and corrects the registers of a set that has no quorum.
//!
//! Every later quorum includes one of the disks that are blank now. Before they are formatted, they
//! therefore copy the registers of all disks, and promise a corrected record's ballot before any disk
//! gets that record. A later change then takes precedence whatever the clocks, even over a record
//! that only one disk has.

use barrow_consensus::{AcceptorState, Ballot};
use barrow_disk::DiskState;
use barrow_disk::registers::IndexRow;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScan, MergeMember, ReadCopies, RestoreRegisters, ScanClaims};
use barrow_protocol::records::{RegisterRecord, decode_record, encode_record};
use barrow_protocol::selection::Position;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{Incarnation, MemberIndex, MemberSet, RegisterId};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;

/// Registers that one call stores on a blank disk.
pub(super) const RESTORE_BATCH_LENGTH: usize = 64;

/// A set with too few disks with state to serve, all of whose disks are open.
pub(super) struct LostSet {
    pub set: SetClient,
    pub survivors: MemberSet,
    pub blank_incarnations: Vec<(MemberIndex, Incarnation)>,
}

/// Returns the survivors' `state` with `record`, for [`LostSet::store_states`].
pub(super) fn replace_record(
    mut state: AcceptorState,
    record: &impl RegisterRecord,
) -> AcceptorState {
    state.accepted.value.payload = encode_record(record);
    state
}

impl LostSet {
    /// Returns the index rows of all disks whose keys start with `prefix`. A blank disk may have
    /// copied them from a survivor that has been lost since.
    pub async fn scan_members(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError> {
        let scans = MemberSet::ALL.iter().map(|member| scan_member(&self.set, member, &prefix));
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

    /// Copies the registers of every disk to every blank disk. A failed reset or catch-up may have
    /// left some on only one blank disk. The survivors come first, because one may lose its state
    /// after only some disks have copied it.
    pub async fn merge_members(&self) -> Result<(), StoreError> {
        let blank = !self.survivors;
        for member in self.survivors.iter().chain(blank.iter()) {
            let replies = self.set.call_members(blank, &MergeMember(member));
            self.require_all(replies.map(|(_, reply)| reply).collect::<Vec<_>>().await)?;
        }
        Ok(())
    }

    /// Stores the values of `states` on every blank disk, with a ballot above those of the survivors
    /// and of every failed reset.
    pub async fn store_states(
        &self,
        mut states: Vec<(RegisterId, AcceptorState)>,
    ) -> Result<(), StoreError> {
        let create_promises = |promised| {
            let promise = AcceptorState { promised, ..AcceptorState::default() };
            states.iter().map(|&(id, _)| (id, promise.clone())).collect()
        };
        let highest = states.iter().map(|(_, state)| state.promised).max().unwrap_or_default();
        let highest = self.send_states(create_promises(highest)).await?;
        // The clock also outranks an old disk that returns after the reset.
        let environment = &self.set.environment;
        let counter = highest.counter.max(environment.get_unix_time_ms()) + 1;
        let ballot = Ballot::new(counter, environment.generate_u64());
        self.send_states(create_promises(ballot)).await?;
        // A blank disk forgets its promise when it restarts. This call proves that all had theirs at
        // the same time, so another reset cannot have finished before one of them arrived.
        self.send_states(Vec::new()).await?;
        for (_, state) in &mut states {
            (state.promised, state.accepted.ballot) = (ballot, ballot);
        }
        self.send_states(states).await.map(drop)
    }

    /// Merges `states` into every blank disk, and returns their highest promise in those registers.
    async fn send_states(
        &self,
        states: Vec<(RegisterId, AcceptorState)>,
    ) -> Result<Ballot, StoreError> {
        let calls = self.blank_incarnations.iter().map(|&(member, incarnation)| {
            self.set.call_member(member, &RestoreRegisters { incarnation, states: states.clone() })
        });
        let replies = self.require_all(join_all(calls).await)?;
        Ok(replies.iter().map(|reply| reply.value).max().unwrap_or_default())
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
