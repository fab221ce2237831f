//! Revoked access keys.
//!
//! Every set stores the whole list in a register of its own, and a revocation succeeds once every
//! set has committed it. A read of any one set that starts later therefore finds it. Each request
//! waits for such a read of the set that it needs anyway, so neither a clock nor the history of the
//! serving node matters. The list only grows, so a read is the union of 8 disks' copies.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_topology::ClusterMap;
use barrow_types::encoding::Versioned;
use barrow_types::{DiskId, MemberSet, READ_QUORUM, RegisterId, SET_SIZE, SetId};
use bytes::Bytes;
use futures::future::{join_all, select_ok};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::{sleep, timeout};

use crate::local_disks::LocalDisk;
use crate::register::{IndexEntry, RegisterRecord};
use crate::routing::DiskCall;
use crate::{Store, StoreError};

/// How long a request waits to share a read with others before it starts its own.
const SHARED_READ_TIMEOUT: Duration = Duration::from_millis(250);
/// A read of any set asks all sets if the first has not answered after this long.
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RevocationRecord {
    key_ids: BTreeSet<String>,
}

impl Versioned for RevocationRecord {
    const FORMAT_NAME: &str = "revocation record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for RevocationRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

/// The union of the lists that this node has seen.
#[derive(Default)]
struct KnownRevocations {
    record: RevocationRecord,
    /// The SHA-256 of the stored form of `record`, unless that is empty.
    digest: Option<[u8; 32]>,
}

pub(super) struct State {
    known: Mutex<KnownRevocations>,
    /// Orders the arrivals of requests and the starts of reads.
    event_counter: AtomicU64,
    /// By set: the event number at which its last successful shared read started.
    last_read_starts: Vec<tokio::sync::Mutex<u64>>,
}

impl State {
    pub(super) fn new(map: &ClusterMap) -> Self {
        let last_read_starts = map.list_sets().map(|_| Default::default()).collect();
        Self { known: Mutex::default(), event_counter: AtomicU64::new(0), last_read_starts }
    }

    fn merge_key_ids(&self, key_ids: BTreeSet<String>) {
        let mut known = self.known.lock();
        known.record.key_ids.extend(key_ids);
        known.digest = Some(Sha256::digest(known.record.to_bytes()).into());
    }
}

impl Store {
    /// Returns whether this node has learned that `key_id` is revoked. `false` is reliable only
    /// after [`Self::refresh_revocations`].
    pub fn is_key_revoked(&self, key_id: &str) -> bool {
        self.access.revocations.known.lock().record.key_ids.contains(key_id)
    }

    pub(super) fn list_revoked_keys(&self) -> BTreeSet<String> {
        self.access.revocations.known.lock().record.key_ids.clone()
    }

    /// Learns every revocation that succeeded before this call. Needs 8 disks of `set`, or of any
    /// set if that is `None`.
    pub async fn refresh_revocations(&self, set: Option<SetId>) -> Result<(), StoreError> {
        if let Some(set) = set {
            return self.share_revocation_read(set).await;
        }
        let (local_set, _) = self.map.locate_disk(DiskId { node: self.node, index: 0 });
        let read_set = async |set| {
            if set != local_set {
                sleep(OTHER_SETS_DELAY).await;
            }
            self.share_revocation_read(set).await
        };
        select_ok(self.map.list_sets().map(|set| read_set(set).boxed())).await.map(drop)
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
        for set in self.map.list_sets() {
            decision = self.change_register(get_register_id(&self.map, set), add_key).await;
            if decision.is_ok() {
                break;
            }
        }
        let key_id = key_id.to_owned();
        let (failed_count, first_error) = match decision {
            Ok(true) => {
                self.access.revocations.merge_key_ids([key_id.clone()].into());
                let commits = self.map.list_sets().map(|set| self.commit_known_revocations(set));
                let mut errors = join_all(commits).await.into_iter().filter_map(Result::err);
                let Some(first_error) = errors.next() else { return Ok(()) };
                (1 + errors.count(), first_error)
            }
            Ok(false) => {
                let signer_id = signer_id.to_owned();
                return Err(RevocationError::NoOtherAdminKey { key_id, signer_id });
            }
            Err(error) => (self.map.list_sets().len(), error),
        };
        Err(RevocationError::Incomplete { key_id, failed_count, first_error })
    }

    async fn commit_known_revocations(&self, set: SetId) -> Result<(), StoreError> {
        let add_known_keys = |record: &mut RevocationRecord| {
            record.key_ids.extend(self.list_revoked_keys());
            Ok(())
        };
        self.change_register(get_register_id(&self.map, set), add_known_keys).await
    }

    /// Returns after a read of `set` that started after this call. Concurrent calls share one.
    async fn share_revocation_read(&self, set: SetId) -> Result<(), StoreError> {
        let state = &self.access.revocations;
        let arrival = state.event_counter.fetch_add(1, SeqCst);
        let lock = state.last_read_starts[set.0 as usize].lock();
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
        let state = &self.access.revocations;
        let known_digest = state.known.lock().digest;
        let mut replies = self.call_members(set, MemberSet::ALL, &ReadRevocations { known_digest });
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
pub(super) async fn spread_revocations(store: Store) {
    // Nodes start at different sets, so that together they cover all sets sooner.
    for set in store.map.list_sets().cycle().skip(store.node.0 as usize) {
        sleep(SPREAD_INTERVAL).await;
        let key_ids = store.list_revoked_keys();
        if !key_ids.is_empty()
            && let Ok(RevocationRecord { key_ids: stored_ids }) =
                store.read_register(get_register_id(&store.map, set)).await
            && !stored_ids.is_superset(&key_ids)
            && let Err(error) = store.commit_known_revocations(set).await
        {
            tracing::warn!(set = set.0, %error, "cannot copy the revoked keys to a set");
        }
    }
}

/// The id is not a hash, so no bucket or object key has it.
fn get_register_id(map: &ClusterMap, set: SetId) -> RegisterId {
    let mut id = *b"..revoked access keys of the set";
    id[..2].copy_from_slice(&map.get_first_slot(set).to_be_bytes());
    RegisterId(id)
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadRevocations {
    known_digest: Option<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RevocationCopy {
    /// Whether the copy counts toward a quorum.
    is_voting: bool,
    /// Empty if the register is, or if it has `known_digest`.
    body: Bytes,
}

impl DiskCall for ReadRevocations {
    const METHOD: &str = "access.revocations";
    /// The survivors of a lost set still tell who may not reset it.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = RevocationCopy;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> DiskResult<RevocationCopy> {
        let (registers, id) = (disk.get_registers(), get_register_id(&store.map, disk.set));
        // This also keeps the register in memory.
        let is_voting = registers.read_vote(id).await.is_ok();
        let state = match registers.find_local_in_memory(id) {
            Some(state) => state,
            None => registers.read_local(id).await?,
        };
        let body = state.accepted.value.payload.body;
        let is_known = self.known_digest.is_some_and(|digest| Sha256::digest(&body) == digest);
        Ok(RevocationCopy { is_voting, body: if is_known { Bytes::new() } else { body } })
    }
}
