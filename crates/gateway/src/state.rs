//! The handle of the gateway role, and what it remembers between requests.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use barrow_protocol::messages::GatewayLoad;
use barrow_protocol::records::RevocationRecord;
use barrow_runtime::Environment;
use barrow_set_client::{Cluster, SharedRead};
use barrow_types::encoding::Versioned;
use barrow_types::{RegisterId, SetId, UploadId};
use lru::LruCache;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::created_keys::CreatedKeys;
use crate::quotas::QuotaReports;
use crate::request_watch::QuorumContacts;

const MAX_KNOWN_BUCKETS: usize = 4096;

/// Buckets that existed when this node last read them.
#[derive(Default)]
pub struct KnownBuckets(pub Mutex<BTreeSet<String>>);

impl KnownBuckets {
    pub fn contains(&self, name: &str) -> bool {
        self.0.lock().contains(name)
    }

    pub(crate) fn record_existence(&self, name: &str, exists: bool) {
        let mut names = self.0.lock();
        if !exists {
            names.remove(name);
        } else if !names.contains(name) {
            if names.len() >= MAX_KNOWN_BUCKETS {
                names.clear();
            }
            names.insert(name.to_owned());
        }
    }
}

/// The upload nonces of the PutObjects that this node is running.
#[derive(Default)]
pub struct RunningPuts(pub Mutex<BTreeSet<u64>>);

pub struct Gateway {
    pub cluster: Arc<Cluster>,
    pub environment: Environment,
    pub known_buckets: KnownBuckets,
    pub created_keys: CreatedKeys,
    /// The sets that are known to have committed their own activation.
    pub(crate) confirmed_sets: Mutex<BTreeSet<SetId>>,
    pub(crate) owners: OwnerCache,
    pub(crate) quorum_contacts: QuorumContacts,
    /// Kept current by the S3 server.
    pub load: Mutex<GatewayLoad>,
    pub quotas: QuotaReports,
    pub running_puts: RunningPuts,
    pub revocations: KnownRevocations,
}

impl Gateway {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            environment: cluster.environment.clone(),
            cluster,
            known_buckets: KnownBuckets::default(),
            created_keys: CreatedKeys::default(),
            confirmed_sets: Mutex::default(),
            owners: OwnerCache::default(),
            quorum_contacts: QuorumContacts::default(),
            load: Mutex::default(),
            quotas: QuotaReports::default(),
            running_puts: RunningPuts::default(),
            revocations: KnownRevocations::default(),
        }
    }

    /// Returns whether this node is still running the PutObject with the upload `id`.
    pub fn is_put_running(&self, id: UploadId) -> bool {
        self.running_puts.0.lock().contains(&id.nonce)
    }
}

/// The union of the lists of revoked keys that this node has seen.
#[derive(Default)]
pub struct KnownRevocations {
    /// The list and, unless it is empty, the SHA-256 of its stored form.
    pub list: Mutex<(RevocationRecord, Option<[u8; 32]>)>,
    pub reads: Mutex<BTreeMap<SetId, Arc<SharedRead>>>,
}

impl KnownRevocations {
    pub(crate) fn merge_record(&self, other: &RevocationRecord) {
        let (record, digest) = &mut *self.list.lock();
        record.merge_record(other);
        *digest = Some(Sha256::digest(record.to_bytes()).into());
    }
}

const OWNER_CACHE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// The sets that owned forwarded keys when this node last used them.
pub struct OwnerCache(pub Mutex<LruCache<RegisterId, SetId>>);

impl Default for OwnerCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(OWNER_CACHE_CAPACITY)))
    }
}
