//! The handle of the gateway role, and what it remembers between requests.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::GatewayLoad;
use barrow_protocol::records::{BucketRecord, RevocationRecord};
use barrow_runtime::Environment;
use barrow_set_client::{Cluster, SharedRead};
use barrow_types::encoding::Versioned;
use barrow_types::{RegisterId, SetId, UploadId};
use lru::LruCache;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use crate::created_keys::CreatedKeys;
use crate::quotas::QuotaReports;
use crate::request_watch::QuorumContacts;

const MAX_KNOWN_BUCKETS: usize = 4096;

/// Buckets that existed when this node last read them. One without a quota has the time of that read.
#[derive(Default)]
pub struct KnownBuckets(pub Mutex<BTreeMap<String, Option<Instant>>>);

impl KnownBuckets {
    pub fn contains(&self, name: &str) -> bool {
        self.0.lock().contains_key(name)
    }

    /// Returns whether the bucket had no quota at a read within the last `max_age`.
    pub(crate) fn lacks_quota(&self, name: &str, max_age: Duration) -> bool {
        self.0.lock().get(name).copied().flatten().is_some_and(|time| time.elapsed() < max_age)
    }

    pub(crate) fn record_read(&self, name: &str, record: &BucketRecord) {
        let (mut buckets, time) =
            (self.0.lock(), record.get_quota_bytes().is_none().then(Instant::now));
        if record.get_bucket().is_none() {
            buckets.remove(name);
        } else if let Some(known_time) = buckets.get_mut(name) {
            *known_time = time;
        } else {
            if buckets.len() >= MAX_KNOWN_BUCKETS {
                buckets.clear();
            }
            buckets.insert(name.to_owned(), time);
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
    /// The start of the latest read that has succeeded.
    pub read_at: Mutex<Option<Instant>>,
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
