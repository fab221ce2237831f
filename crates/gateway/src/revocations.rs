//! Revoked access keys.
//!
//! Every set stores the whole list in a register of its own, and a revocation succeeds once every
//! set has committed it. A read of any one set that starts later therefore finds it. Each request
//! waits for such a read, of the set that it probably needs anyway or else of any other, so neither
//! a clock nor the history of the serving node matters. The list only grows, so a read is the union
//! of 8 disks' copies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{ReadRevocations, RevocationCopy};
use barrow_protocol::records::{REVOCATIONS_REGISTER, RevocationRecord};
use barrow_set_client::SetClient;
use barrow_types::encoding::Versioned;
use barrow_types::{DiskId, MemberSet, READ_QUORUM, SET_SIZE, SetId};
use futures::future::join_all;
use futures::{StreamExt, TryFutureExt};
use tokio::time::{sleep, timeout};

use crate::locate::SILENCE_TIMEOUT;
use crate::state::Gateway;

/// How long a request waits to share a read with others before it starts its own.
const SHARED_READ_TIMEOUT: Duration = Duration::from_millis(250);
/// A read without a preferred set asks more sets if none has answered after this long.
const OTHER_SETS_DELAY: Duration = Duration::from_millis(100);
const SPREAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum RevocationError {
    #[error("the key {signer_id} cannot revoke {key_id}: another admin key must remain")]
    NoOtherAdminKey { key_id: String, signer_id: String },
    #[error(
        "the key {key_id} may still work with {failed_count} sets; repeat the command once they \
         accept writes: {first_error}"
    )]
    Incomplete { key_id: String, failed_count: usize, first_error: StoreError },
}

impl Gateway {
    /// Returns whether this node has learned that `key_id` is revoked. `false` is reliable only
    /// after [`Self::refresh_revocations`].
    pub fn is_key_revoked(&self, key_id: &str) -> bool {
        self.revocations.list.lock().0.key_ids.contains(key_id)
    }

    pub fn list_revoked_keys(&self) -> BTreeSet<String> {
        self.revocations.list.lock().0.key_ids.clone()
    }

    /// Learns every revocation that succeeded before this call. Needs 8 disks of any set, and asks
    /// `preferred_set` first.
    pub async fn refresh_revocations(
        &self,
        preferred_set: Option<SetId>,
    ) -> Result<(), StoreError> {
        let local_disk = DiskId { node: self.cluster.node, index: 0 };
        let (first, round_timeout) = match preferred_set {
            Some(set) => (set, SILENCE_TIMEOUT),
            None => (self.cluster.map.locate_disk(local_disk).0, OTHER_SETS_DELAY),
        };
        let read_set = |set: SetClient| self.share_revocation_read(set.id).map_ok(Some);
        self.search_sets(&self.cluster.get_set(first), round_timeout, read_set).await
    }

    /// Revokes `key_id` for good, on behalf of the admin key `signer_id`. It can be repeated.
    pub async fn revoke_key(&self, key_id: &str, signer_id: &str) -> Result<(), RevocationError> {
        let add_key = |record: &mut RevocationRecord| {
            let is_allowed = key_id != signer_id && !record.key_ids.contains(signer_id);
            record.key_ids.extend(is_allowed.then(|| key_id.to_owned()));
            Ok(is_allowed)
        };
        // The first available set decides between two admin keys that revoke each other.
        let mut decision = Ok(false);
        for set in self.cluster.map.list_sets() {
            decision =
                self.cluster.get_set(set).change_register(REVOCATIONS_REGISTER, add_key).await;
            if decision.is_ok() {
                break;
            }
        }
        let key_id = key_id.to_owned();
        let (failed_count, first_error) = match decision {
            Ok(true) => {
                self.revocations.merge_key_ids([key_id.clone()].into());
                let commits =
                    self.cluster.map.list_sets().map(|set| self.commit_known_revocations(set));
                let mut errors = join_all(commits).await.into_iter().filter_map(Result::err);
                let Some(first_error) = errors.next() else { return Ok(()) };
                (1 + errors.count(), first_error)
            }
            Ok(false) => {
                let signer_id = signer_id.to_owned();
                return Err(RevocationError::NoOtherAdminKey { key_id, signer_id });
            }
            Err(error) => (self.cluster.map.list_sets().len(), error),
        };
        Err(RevocationError::Incomplete { key_id, failed_count, first_error })
    }

    async fn commit_known_revocations(&self, set: SetId) -> Result<(), StoreError> {
        let add_known_keys = |record: &mut RevocationRecord| {
            record.key_ids.extend(self.list_revoked_keys());
            Ok(())
        };
        self.cluster.get_set(set).change_register(REVOCATIONS_REGISTER, add_known_keys).await
    }

    /// Returns after a read of `set` that started after this call. Concurrent calls share one.
    async fn share_revocation_read(&self, set: SetId) -> Result<(), StoreError> {
        let state = &self.revocations;
        let arrival = state.event_counter.fetch_add(1, SeqCst);
        let last_start = state.last_read_starts.lock().entry(set).or_default().clone();
        let lock = last_start.lock();
        let Ok(mut last_start) = timeout(SHARED_READ_TIMEOUT, lock).await else {
            return self.read_revocations(set).await;
        };
        if *last_start <= arrival {
            let start = state.event_counter.fetch_add(1, SeqCst);
            self.read_revocations(set).await?;
            *last_start = start;
        }
        Ok(())
    }

    async fn read_revocations(&self, set: SetId) -> Result<(), StoreError> {
        let state = &self.revocations;
        let known_digest = state.list.lock().1;
        let mut replies = self
            .cluster
            .get_set(set)
            .call_members(MemberSet::ALL, &ReadRevocations { known_digest });
        let (mut voter_count, mut failure_count) = (0, 0);
        let available_count = loop {
            match replies.next().await.map(|(_, reply)| reply.map(|reply| reply.value)) {
                Some(Ok(RevocationCopy { is_voting, body })) => {
                    if !body.is_empty() {
                        state.merge_key_ids(RevocationRecord::from_bytes(&body)?.key_ids);
                    }
                    voter_count += usize::from(is_voting);
                }
                Some(Err(_)) => failure_count += 1,
                None => break voter_count,
            }
            if voter_count == READ_QUORUM {
                return Ok(());
            } else if SET_SIZE - failure_count < READ_QUORUM {
                break SET_SIZE - failure_count;
            }
        };
        Err(StoreError::NoQuorum { set, available_count, required_count: READ_QUORUM })
    }
}

/// Copies revocations to the sets that lack them: one that was reset, or one that was unavailable
/// during a revocation.
pub async fn spread_revocations(gateway: Arc<Gateway>) {
    // Nodes start at different sets, so that together they cover all sets sooner.
    for set in gateway.cluster.map.list_sets().cycle().skip(gateway.cluster.node.0 as usize) {
        sleep(SPREAD_INTERVAL).await;
        let key_ids = gateway.list_revoked_keys();
        if !key_ids.is_empty()
            && let Ok(RevocationRecord { key_ids: stored_ids }) =
                gateway.cluster.get_set(set).read_register(REVOCATIONS_REGISTER).await
            && !stored_ids.is_superset(&key_ids)
            && let Err(error) = gateway.commit_known_revocations(set).await
        {
            tracing::warn!(set = set.0, %error, "cannot copy the revoked keys to a set");
        }
    }
}
