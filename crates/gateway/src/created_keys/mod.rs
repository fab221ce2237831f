//! The access keys that `barrow admin create-key` stores as cluster records.
//!
//! A creation succeeds once every set has the key. A node that gets a request with an unknown id
//! reads that key from any one set, and keeps it in memory. Later requests then make the same calls
//! as those of a key in the configuration file: they read only the revocations.
//!
//! | Module | Job |
//! |---|---|
//! | `creation` | Gives an id to a new key, and stores the key on every set |
//! | `encryption` | Protects a key's secret with the cluster secret |
//! | `rotation` | Encrypts every secret again when the cluster secret changes |

mod creation;
mod encryption;
mod rotation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_config::{AccessKey, ClusterSecrets, Secret};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    ACCESS_KEY_SCOPE, AccessKeyRecord, ClockRecord, ClockTimes, ExpiryState, KeyDefinition,
};
use barrow_set_client::{CLOCK_STORE_INTERVAL, SetClient};
use barrow_types::{RegisterId, SetGeneration, SetId, Timestamp};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::timeout;

pub use self::creation::{KeyCreationError, KeyRequest};
use self::encryption::decrypt_secret;
use crate::cluster_records::{ClusterRecord, list_set_names};
use crate::state::Gateway;

/// How many keys a listing reads at a time.
const READ_CONCURRENCY: usize = 16;
/// The first request with an expiring key waits this long for the counted times of the other sets.
const COUNT_READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CreatedKeys {
    /// `None` until the node has loaded them.
    cluster_secrets: watch::Sender<Option<ClusterSecrets>>,
    /// The keys that requests to this node have named, by id.
    loaded: RwLock<BTreeMap<String, Arc<LoadedKey>>>,
}

struct LoadedKey {
    access_key: AccessKey,
    definition: KeyDefinition,
    /// The set from which it was read. A reset of that set may have lost the key.
    source: (SetId, SetGeneration),
}

impl CreatedKeys {
    pub fn set_cluster_secrets(&self, secrets: ClusterSecrets) {
        self.cluster_secrets.send_replace(Some(secrets));
    }

    /// Forgets the created keys that have one of `configured_ids`, which the file's keys override.
    pub fn remove_overridden_keys(&self, configured_ids: &[String]) {
        self.loaded.write().retain(|id, _| !configured_ids.contains(id));
    }

    /// Returns `None` if the cluster secret was replaced without a rotation.
    pub fn decrypt_record(&self, record: &AccessKeyRecord) -> Option<Secret> {
        let (definition, secrets) = (record.definition.as_ref()?, self.cluster_secrets.borrow());
        secrets.as_ref()?.to_array().into_iter().find_map(|cluster_secret| {
            let mut ciphertexts = record.encrypted_secrets.iter();
            ciphertexts
                .find_map(|ciphertext| decrypt_secret(ciphertext, definition, cluster_secret))
        })
    }

    fn get_cluster_secrets(&self) -> ClusterSecrets {
        let secrets = self.cluster_secrets.borrow().clone();
        secrets.expect("a node loads its cluster secret before it serves requests")
    }
}

impl ClusterRecord for AccessKeyRecord {
    type Name = String;
    type Copy = Self;

    const INDEX_SCOPES: &[&str] = &[ACCESS_KEY_SCOPE];

    fn list_names(_: &Gateway, indexed_names: BTreeSet<String>) -> BTreeSet<String> {
        indexed_names
    }

    fn get_register_id(key_id: &String) -> RegisterId {
        Self::get_register_id(key_id)
    }

    fn merge_record(&mut self, other: &Self) {
        self.merge_record(other);
    }
}

impl Gateway {
    /// Returns the created key `key_id` if this node can use it without [`Self::load_created_key`].
    pub fn find_loaded_key(&self, key_id: &str) -> Option<AccessKey> {
        let key = self.created_keys.loaded.read().get(key_id)?.clone();
        let (set_id, generation) = key.source;
        let is_current =
            self.cluster.find_set(set_id).is_some_and(|set| set.generation == generation);
        let lacks_time = key.definition.lifetime.is_some() && self.find_counted_time().is_none();
        (is_current && !lacks_time).then(|| key.access_key.clone())
    }

    /// Finds every key whose creation succeeded before this call, also a revoked or expired one.
    /// Needs 8 disks of any set.
    pub async fn load_created_key(&self, key_id: &str) -> Result<Option<AccessKey>, StoreError> {
        let cluster_secrets = self.created_keys.get_cluster_secrets();
        let (record, set) = self.read_key_record(key_id).await?;
        let Some(definition) = record.definition.clone() else { return Ok(None) };
        let Some(secret) = self.created_keys.decrypt_record(&record) else {
            // A slow read can return a record from before a rotation that has finished since.
            return Err(if cluster_secrets == self.created_keys.get_cluster_secrets() {
                StoreError::UndecryptableKey { key_id: key_id.to_owned() }
            } else {
                StoreError::Contended
            });
        };
        if definition.lifetime.is_some() && self.find_counted_time().is_none() {
            set.read_counted_time().await?;
        }
        if definition.lifetime.is_some() && self.find_counted_time().is_some_and(|it| it.may_lag())
        {
            // `may_have_expired_on_other_set` also handles a set that does not answer.
            let sets = self.cluster.list_active_sets();
            let reads = join_all(sets.iter().map(SetClient::read_counted_time));
            drop(timeout(COUNT_READ_TIMEOUT, reads).await);
        }
        let access_key = AccessKey {
            id: key_id.to_owned(),
            secret,
            admin: false,
            monitor: false,
            buckets: definition.buckets.clone(),
        };
        let source = (set.id, set.generation);
        let key = LoadedKey { access_key: access_key.clone(), definition, source };
        self.created_keys.loaded.write().insert(key_id.to_owned(), Arc::new(key));
        Ok(Some(access_key))
    }

    pub async fn has_created_key(&self, key_id: &str) -> Result<bool, StoreError> {
        Ok(self.read_key_record(key_id).await?.0.definition.is_some())
    }

    /// Returns every key whose creation succeeded before this call, in the order of their ids.
    pub async fn list_created_keys(&self) -> Result<Vec<AccessKeyRecord>, StoreError> {
        let list_ids = |set| async move { list_set_names(&set, &[ACCESS_KEY_SCOPE]).await };
        let key_ids = self.cluster.read_any_set(list_ids).await?;
        let read_key = |key_id: String| async move {
            self.read_key_record(&key_id).await.map(|(record, _)| record)
        };
        let reads = stream::iter(key_ids).map(read_key).buffered(READ_CONCURRENCY);
        let mut records: Vec<_> = reads.try_collect().await?;
        records.retain(|record| record.definition.is_some());
        Ok(records)
    }

    /// Fails if `key_id` is a loaded key that has expired, or may have. It makes no call.
    pub(crate) fn check_key_expiry(&self, key_id: &str) -> Result<(), StoreError> {
        let Some(key) = self.created_keys.loaded.read().get(key_id).cloned() else { return Ok(()) };
        match self.evaluate_expiry(&key.definition) {
            ExpiryState::Valid => Ok(()),
            ExpiryState::Expired => Err(StoreError::ExpiredKey { key_id: key_id.to_owned() }),
            ExpiryState::Unknown => Err(StoreError::UnknownKeyExpiry { key_id: key_id.to_owned() }),
        }
    }

    pub fn evaluate_expiry(&self, definition: &KeyDefinition) -> ExpiryState {
        if definition.lifetime.is_none() {
            return ExpiryState::Valid;
        }
        let clocks = self.cluster.peer_clocks.compare_clocks();
        let Some((counted, outliers)) = self.find_counted_time().zip(clocks.outliers) else {
            return ExpiryState::Unknown;
        };
        let evaluate_at = |wall| evaluate_expiry_at(definition, wall, counted);
        let is_disputed = || outliers.iter().any(|&time| evaluate_at(time) == ExpiryState::Valid);
        match evaluate_at(clocks.median) {
            // The median may be the wrong clock, and a 403 would make the client give up.
            ExpiryState::Expired if is_disputed() => ExpiryState::Unknown,
            ExpiryState::Valid
                if may_have_expired_in_outage(definition, counted)
                    || (get_counted_creation(definition, counted)
                        <= counted.optional.confirmation.time
                        && has_expired_by_latest_time(definition, counted))
                    || self.may_have_expired_on_other_set(definition, counted, clocks.median) =>
            {
                ExpiryState::Unknown
            }
            state => state,
        }
    }

    /// A key's creation has the latest counted time of all sets. After an outage, `counted` can be
    /// behind that one, and then understates the key's age.
    fn may_have_expired_on_other_set(
        &self,
        definition: &KeyDefinition,
        counted: ClockRecord,
        wall: Timestamp,
    ) -> bool {
        let may_have_expired = |set: &SetClient| {
            if set.has_counted_time() {
                evaluate_expiry_at(definition, wall, set.get_counted_time()) != ExpiryState::Valid
            } else {
                has_expired_by_outage_lead(definition, counted)
                    || has_expired_by_latest_time(definition, counted)
            }
        };
        counted.may_lag() && self.cluster.list_active_sets().iter().any(may_have_expired)
    }

    /// Returns this node's count for its own set, or else for any other.
    fn find_counted_time(&self) -> Option<ClockRecord> {
        let get_count = |set: SetClient| set.has_counted_time().then(|| set.get_counted_time());
        get_count(self.cluster.get_local_set())
            .or_else(|| self.cluster.list_active_sets().into_iter().find_map(get_count))
    }

    /// Also returns the set that has answered.
    async fn read_key_record(
        &self,
        key_id: &str,
    ) -> Result<(AccessKeyRecord, SetClient), StoreError> {
        let register = AccessKeyRecord::get_register_id(key_id);
        let read_set =
            |set: SetClient| async move { Ok((set.read_register(register).await?, set)) };
        self.cluster.read_any_set(read_set).await
    }
}

fn evaluate_expiry_at(
    definition: &KeyDefinition,
    wall: Timestamp,
    counted: ClockRecord,
) -> ExpiryState {
    definition.evaluate_expiry(ClockTimes { wall, counted: counted.time }, counted.optional.setback)
}

fn get_counted_creation(definition: &KeyDefinition, counted: ClockRecord) -> Timestamp {
    definition.get_creation_times(counted.optional.setback).counted
}

/// Returns whether the key has expired if the wall clocks were right at the end of an outage. The
/// `counted` time omits the outage, so it cannot reveal that they have since been set back by less.
fn may_have_expired_in_outage(definition: &KeyDefinition, counted: ClockRecord) -> bool {
    let Some(outages) = counted.optional.outages else { return false };
    // A restart of all members loses up to `CLOCK_STORE_INTERVAL` of the counted time.
    get_counted_creation(definition, counted)
        <= outages.last_time.add_duration(CLOCK_STORE_INTERVAL)
        && has_expired_by_outage_lead(definition, counted)
}

/// Returns whether the key has expired by `counted` plus the wall clocks' lead at the end of an outage.
fn has_expired_by_outage_lead(definition: &KeyDefinition, counted: ClockRecord) -> bool {
    let Some(outages) = counted.optional.outages else { return false };
    let wall_time = counted.time.add_duration(outages.max_wall_lead);
    definition.get_expiry_time().is_some_and(|expiry_time| expiry_time <= wall_time)
}

/// Returns whether the key has expired if `counted` still omits all that its last confirmation has left open.
fn has_expired_by_latest_time(definition: &KeyDefinition, counted: ClockRecord) -> bool {
    let age = counted.get_latest_time().duration_since(get_counted_creation(definition, counted));
    definition.lifetime.is_some_and(|lifetime| age >= lifetime)
}
