//! Makes a lost set agree with the others about who owns which key, before it serves again.
//!
//! The set has forgotten where it forwarded its keys, and its survivors may still claim keys that
//! it has released. The corrected records go to its blank disks before they are formatted, with a
//! higher ballot than any survivor has. Every later quorum includes one of those disks.

use std::collections::{BTreeMap, BTreeSet};

use barrow_consensus::{AcceptorState, Ballot};
use barrow_disk::DiskState;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScan, ReadCopies, RestoreRegisters, ScanClaims};
use barrow_protocol::records::{
    Forward, Generation, KeyRecord, Ownership, decode_record, encode_record, format_claim_scope,
};
use barrow_protocol::selection::Position;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId, SetId};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::Administration;

const KEY_CONCURRENCY: usize = 64;
const RESTORE_BATCH_LENGTH: usize = 64;

/// A set with too few disks with state to serve, all of whose disks are open.
pub(super) struct LostSet {
    pub set: SetClient,
    pub survivors: MemberSet,
}

/// The owners of keys whose home is lost.
type Owners = BTreeMap<RegisterId, Forward>;

/// What becomes of a record of the set that is reset.
#[derive(Clone, Copy)]
enum Correction {
    Forward(Forward),
    /// The set may own this key of another home.
    Claim,
}

impl Administration {
    /// Stores the corrected records of `target` on its blank disks. `lost` are all lost sets,
    /// including `target`. Every other set must accept writes.
    pub(super) async fn restore_ownership(
        &self,
        target: &LostSet,
        lost: &[LostSet],
    ) -> Result<(), StoreError> {
        let is_lost = |id: SetId| lost.iter().any(|other| other.set.id == id);
        let mut owners = Owners::new();
        for set in self.cluster.list_sets().iter().filter(|set| !is_lost(set.id)) {
            for home in lost {
                owners.extend(list_live_owners(set, home.set.id).await?);
            }
        }
        // A survivor's claim may be outdated, so it counts only if no live set has one.
        for other in lost.iter().filter(|other| other.set.id != target.set.id) {
            for (id, forward) in other.list_surviving_owners(target.set.id).await? {
                owners.entry(id).or_insert(forward);
            }
        }

        let claims = target.list_claims(None).await?.into_iter().map(|id| (id, Correction::Claim));
        let forwards = owners.iter().filter(|(id, _)| self.get_home(**id) == target.set.id);
        let forwards = forwards.map(|(&id, &forward)| (id, Correction::Forward(forward)));
        let corrections: Vec<_> = claims.chain(forwards).collect();
        for batch in corrections.chunks(RESTORE_BATCH_LENGTH) {
            let correct_register = async |&(id, correction): &(RegisterId, Correction)| {
                let (state, mut record) = target.read_surviving_record(id).await?;
                match (correction, record.get_ownership()) {
                    (Correction::Forward(forward), _) => record.restore_forward(forward),
                    (Correction::Claim, Ownership::Owned(generation))
                        if is_lost(self.get_home(id)) =>
                    {
                        record.restore_claim((!owners.contains_key(&id)).then_some(generation));
                    }
                    (Correction::Claim, Ownership::Owned(_)) => {
                        record.restore_claim(self.renew_forward(id, target.set.id).await?);
                    }
                    (Correction::Claim, _) => record.restore_claim(None),
                }
                Ok::<_, StoreError>((id, self.replace_record(state, &record)))
            };
            let call = RestoreRegisters(try_join_all(batch.iter().map(correct_register)).await?);
            let replies: Vec<_> = target.set.call_members(!target.survivors, &call).collect().await;
            target.require_all(replies.into_iter().map(|(_, reply)| reply))?;
        }
        Ok(())
    }

    /// Returns the new generation, or `None` if the key's home does not forward it to `set`.
    async fn renew_forward(
        &self,
        id: RegisterId,
        set: SetId,
    ) -> Result<Option<Generation>, StoreError> {
        let generation = Generation(self.cluster.environment.generate_u64());
        let renew = |record: &mut KeyRecord| record.renew_forward(Forward { set, generation });
        let home = self.cluster.get_set(self.get_home(id));
        Ok(home.change_key_record(id, renew).await?.then_some(generation))
    }

    fn replace_record(&self, mut state: AcceptorState, record: &KeyRecord) -> AcceptorState {
        let environment = &self.cluster.environment;
        let counter = state.promised.counter.max(environment.get_unix_time_ms()) + 1;
        state.promised = Ballot::new(counter, environment.generate_u64());
        state.accepted.ballot = state.promised;
        state.accepted.value.payload = encode_record(record);
        state
    }

    fn get_home(&self, id: RegisterId) -> SetId {
        self.gateway.get_home_set(id).id
    }
}

impl LostSet {
    /// Returns the keys of `home`, or of any home, that some survivor claims.
    async fn list_claims(&self, home: Option<SetId>) -> Result<BTreeSet<RegisterId>, StoreError> {
        let scans = self.survivors.iter().map(|member| scan_claims(&self.set, member, home));
        let scans = self.require_all(join_all(scans).await)?;
        Ok(scans.into_iter().flat_map(|(ids, _)| ids).collect())
    }

    async fn list_surviving_owners(&self, home: SetId) -> Result<Owners, StoreError> {
        let find_owner = async |id| {
            let (_, mut record) = self.read_surviving_record(id).await?;
            Ok(record.cancel_invitation())
        };
        collect_owners(self.set.id, self.list_claims(Some(home)).await?, find_owner).await
    }

    /// Returns the survivors' highest promise and newest record.
    async fn read_surviving_record(
        &self,
        id: RegisterId,
    ) -> Result<(AcceptorState, KeyRecord), StoreError> {
        let replies = self.set.call_members(self.survivors, &ReadCopies(vec![id]));
        let replies: Vec<_> = replies.map(|(_, reply)| reply).collect().await;
        let mut state = AcceptorState::default();
        for (_, copy) in self.require_all(replies)?.into_iter().flat_map(|reply| reply.value) {
            state.merge(copy);
        }
        let record = decode_record(&state.accepted.value.payload)?;
        Ok((state, record))
    }

    fn require_all<T>(
        &self,
        replies: impl IntoIterator<Item = Result<T, CallError>>,
    ) -> Result<Vec<T>, StoreError> {
        let replies: Vec<_> = replies.into_iter().collect();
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

/// Returns the keys of `home` that `set` owns, and keeps it from adopting any other.
async fn list_live_owners(set: &SetClient, home: SetId) -> Result<Owners, StoreError> {
    let scans = join_all(MemberSet::ALL.iter().map(|member| scan_claims(set, member, Some(home))));
    let scans: Vec<_> = scans.await.into_iter().flatten().filter(|scan| scan.1).collect();
    if scans.len() < READ_QUORUM {
        let (available_count, required_count) = (scans.len(), READ_QUORUM);
        return Err(StoreError::NoQuorum { set: set.id, available_count, required_count });
    }
    let find_owner = async |id| match set.read_durable_register::<KeyRecord>(id).await? {
        mut record if record.is_owner(false) => Ok(record.cancel_invitation()),
        _ => set.change_key_record(id, KeyRecord::cancel_invitation).await,
    };
    collect_owners(set.id, scans.into_iter().flat_map(|(ids, _)| ids).collect(), find_owner).await
}

/// `find_owner` returns the generation in which `set` owns a key, if it does.
async fn collect_owners<F: Future<Output = Result<Option<Generation>, StoreError>>>(
    set: SetId,
    ids: BTreeSet<RegisterId>,
    find_owner: impl Fn(RegisterId) -> F,
) -> Result<Owners, StoreError> {
    let generations = stream::iter(ids.clone()).map(find_owner).buffered(KEY_CONCURRENCY);
    let generations: Vec<_> = generations.try_collect().await?;
    let owners = ids.into_iter().zip(generations);
    Ok(owners.filter_map(|(id, it)| Some((id, Forward { set, generation: it? }))).collect())
}

/// Returns the claims in the index of `member`, and whether it was serving throughout.
async fn scan_claims(
    set: &SetClient,
    member: MemberIndex,
    home: Option<SetId>,
) -> Result<(Vec<RegisterId>, bool), CallError> {
    let prefix = Bytes::from(format_claim_scope(home));
    let (mut ids, mut is_serving) = (Vec::new(), true);
    let mut position = Position::At(prefix.clone());
    while let Position::At(start) = position {
        let reply = set.call_member(member, &ScanClaims { prefix: prefix.clone(), start }).await?;
        let DiskScan { rows, end } = reply.value;
        ids.extend(rows.into_iter().map(|row| row.register));
        is_serving &= reply.report.state == DiskState::Serving;
        position = end;
    }
    Ok((ids, is_serving))
}
