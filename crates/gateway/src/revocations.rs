//! Revoked access keys.
//!
//! Every set stores the whole list in a register of its own, and a revocation succeeds once every
//! set has committed it. A read of any one set that starts later therefore finds it. Each request
//! waits for such a read, of the set that it probably needs anyway or else of any other, so neither
//! a clock nor the history of the serving node matters. The list only grows, so a read is the union
//! of 8 disks' copies.

use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{ReadRevocations, RevocationCopy};
use barrow_protocol::records::{REVOCATIONS_REGISTER, RevocationRecord};
use barrow_set_client::{Cluster, SetClient};
use barrow_types::encoding::Versioned;
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, SET_SIZE, SetId};
use futures::{StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep};

use crate::cluster_records::ClusterRecord;
use crate::locate::SILENCE_TIMEOUT;
use crate::signer::REFRESH_INTERVAL;
use crate::state::Gateway;

#[derive(Debug, thiserror::Error)]
pub enum RevocationError {
    #[error("the key {signer_id} cannot revoke {key_id}: another admin key must remain")]
    NoOtherAdminKey { key_id: String, signer_id: String },
    #[error(
        "the key {key_id} may still work with some sets; repeat the command once all accept \
         writes: {cause}"
    )]
    Incomplete { key_id: String, cause: StoreError },
}

impl ClusterRecord for RevocationRecord {
    type Name = ();
    type Copy = Self;

    fn list_names(_: &Gateway, _: BTreeSet<String>) -> BTreeSet<()> {
        [()].into()
    }

    fn get_register_id((): &()) -> RegisterId {
        REVOCATIONS_REGISTER
    }

    fn merge_record(&mut self, other: &Self) {
        self.merge_record(other);
    }

    fn get_known_record(gateway: &Gateway, (): &()) -> Self {
        gateway.get_known_revocations()
    }

    fn adopt_record(&self, gateway: &Gateway, (): &()) -> Result<(), StoreError> {
        if *self != Self::default() {
            gateway.revocations.merge_record(self);
        }
        Ok(())
    }
}

impl Gateway {
    /// Fails if this node has learned that `key_id` is revoked, or if the key has expired. Success
    /// is reliable only after [`Self::refresh_revocations`].
    pub fn check_known_revocations(&self, key_id: &str) -> Result<(), StoreError> {
        if self.revocations.list.lock().0.key_ids.contains(key_id) {
            return Err(StoreError::RevokedKey { key_id: key_id.to_owned() });
        }
        self.check_key_expiry(key_id)
    }

    /// Fails if `key_id` is suspended. A suspension ends, so either result is reliable only after
    /// [`Self::refresh_revocations`].
    pub fn check_suspension(&self, key_id: &str) -> Result<(), StoreError> {
        if self.revocations.list.lock().0.is_key_suspended(key_id) {
            return Err(StoreError::SuspendedKey { key_id: key_id.to_owned() });
        }
        Ok(())
    }

    /// Ends the suspension of access keys that a reset by release 0.4.0 has begun.
    pub async fn end_suspension(&self) -> Result<(), StoreError> {
        let mut revocations = self.get_known_revocations();
        revocations.gaps.values_mut().for_each(|gap| gap.is_closed = true);
        self.commit_record(&(), &revocations).await?;
        self.refresh_revocations(None).await
    }

    pub fn get_known_revocations(&self) -> RevocationRecord {
        self.revocations.list.lock().0.clone()
    }

    /// Learns every revocation that succeeded before this call. Needs 8 disks of any set, and asks
    /// `preferred_set` first.
    pub async fn refresh_revocations(
        &self,
        preferred_set: Option<SetId>,
    ) -> Result<(), StoreError> {
        // A set that is not active may lack the list.
        let Some(first) = preferred_set.and_then(|set| self.cluster.find_active_set(set)) else {
            return self.cluster.read_any_set(|set| self.share_revocation_read(set)).await;
        };
        let ask_set = |set| self.share_revocation_read(set).map_ok(Some);
        self.cluster.search_sets(&first, Cluster::list_active_sets, SILENCE_TIMEOUT, ask_set).await
    }

    /// Revokes `key_id` permanently, on behalf of the admin key `signer_id`. It can be repeated.
    pub async fn revoke_key(&self, key_id: &str, signer_id: &str) -> Result<(), RevocationError> {
        let add_key = |record: &mut RevocationRecord| {
            let is_allowed = key_id != signer_id && !record.key_ids.contains(signer_id);
            record.key_ids.extend(is_allowed.then(|| key_id.to_owned()));
            Ok(is_allowed)
        };
        // The first available set decides between two admin keys that revoke each other.
        let mut decision = Ok(false);
        for set in self.cluster.list_active_sets() {
            decision = set.change_register(REVOCATIONS_REGISTER, add_key).await;
            if decision.is_ok() {
                break;
            }
        }
        let convert_error =
            |cause| RevocationError::Incomplete { key_id: key_id.to_owned(), cause };
        if !decision.map_err(convert_error)? {
            let (key_id, signer_id) = (key_id.to_owned(), signer_id.to_owned());
            return Err(RevocationError::NoOtherAdminKey { key_id, signer_id });
        }
        let mut record = self.get_known_revocations();
        record.key_ids.insert(key_id.to_owned());
        self.revocations.merge_record(&record);
        self.commit_record(&(), &record).await.map_err(convert_error)?;
        // After this, no change begins on the basis of an earlier read.
        sleep(REFRESH_INTERVAL).await;
        Ok(())
    }

    /// Returns after a read of `set` that started after this call. Concurrent calls share one.
    async fn share_revocation_read(&self, set: SetClient) -> Result<(), StoreError> {
        let shared_read = self.revocations.reads.lock().entry(set.id).or_default().clone();
        shared_read.run_read(self.read_revocations(&set)).await
    }

    async fn read_revocations(&self, set: &SetClient) -> Result<(), StoreError> {
        let state = &self.revocations;
        let (known_digest, start) = (state.list.lock().1, Instant::now());
        let mut replies = set.call_members(MemberSet::ALL, &ReadRevocations { known_digest });
        let (mut voter_count, mut failure_count) = (0, 0);
        let available_count = loop {
            match replies.next().await.map(|(_, reply)| reply.map(|reply| reply.value)) {
                Some(Ok(RevocationCopy { is_voting, body })) => {
                    if !body.is_empty() {
                        state.merge_record(&RevocationRecord::from_bytes(&body)?);
                    }
                    voter_count += usize::from(is_voting);
                }
                Some(Err(_)) => failure_count += 1,
                None => break voter_count,
            }
            if voter_count == READ_QUORUM {
                let mut read_at = state.read_at.lock();
                *read_at = read_at.max(Some(start));
                return Ok(());
            } else if SET_SIZE - failure_count < READ_QUORUM {
                break SET_SIZE - failure_count;
            }
        };
        Err(StoreError::NoQuorum { set: set.id, available_count, required_count: READ_QUORUM })
    }
}
