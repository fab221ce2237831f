//! Makes a lost set agree with the others about who owns which key, before it serves again.
//!
//! The set has forgotten where it forwarded its keys, and its survivors may still claim keys that
//! it has released.

use std::collections::{BTreeMap, BTreeSet};

use barrow_protocol::StoreError;
use barrow_protocol::records::{Forward, Generation, KeyRecord, Ownership, format_claim_scope};
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, SetId};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::Administration;
use super::lost_set::{LostSet, RESTORE_BATCH_LENGTH, replace_record, scan_member};

const KEY_CONCURRENCY: usize = 64;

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
                let (state, mut record) = target.read_surviving_record::<KeyRecord>(id).await?;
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
                Ok::<_, StoreError>((id, replace_record(state, &record)))
            };
            target.store_states(try_join_all(batch.iter().map(correct_register)).await?).await?;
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

    fn get_home(&self, id: RegisterId) -> SetId {
        self.gateway.get_home_set(id).id
    }
}

impl LostSet {
    /// Returns the keys of `home`, or of any home, that some disk claims.
    async fn list_claims(&self, home: Option<SetId>) -> Result<BTreeSet<RegisterId>, StoreError> {
        let rows = self.scan_members(format_claim_scope(home).into()).await?;
        Ok(rows.into_iter().map(|row| row.register).collect())
    }

    async fn list_surviving_owners(&self, home: SetId) -> Result<Owners, StoreError> {
        let find_owner = async |id| {
            let (_, mut record) = self.read_surviving_record::<KeyRecord>(id).await?;
            Ok(record.cancel_invitation())
        };
        collect_owners(self.set.id, self.list_claims(Some(home)).await?, find_owner).await
    }
}

/// Returns the keys of `home` that `set` owns, and keeps it from adopting any other.
async fn list_live_owners(set: &SetClient, home: SetId) -> Result<Owners, StoreError> {
    let prefix = format_claim_scope(Some(home)).into();
    let scans = join_all(MemberSet::ALL.iter().map(|member| scan_member(set, member, &prefix)));
    let scans: Vec<_> = scans.await.into_iter().flatten().filter(|scan| scan.1).collect();
    if scans.len() < READ_QUORUM {
        let (available_count, required_count) = (scans.len(), READ_QUORUM);
        return Err(StoreError::NoQuorum { set: set.id, available_count, required_count });
    }
    let find_owner = async |id| match set.read_durable_register::<KeyRecord>(id).await? {
        mut record if record.is_owner(false) => Ok(record.cancel_invitation()),
        _ => set.change_key_record(id, KeyRecord::cancel_invitation).await,
    };
    let ids = scans.into_iter().flat_map(|(rows, _)| rows).map(|row| row.register);
    collect_owners(set.id, ids.collect(), find_owner).await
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
