//! The state that the operations and checks of one seed share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use barrow_linearizability::{Effect, KeyState, Tick};
use barrow_protocol::StoreError;
use barrow_types::{Md5Digest, ObjectKey, UploadId};
use tokio::time::sleep;

use crate::client::{Payload, Reply, is_retryable};
use crate::model::contents::Contents;
use crate::model::{Bucket, Calendar, Interval, Key, to_ticks};
use crate::operations::created_keys::CreatedKey;
use crate::world::{Drive, World};

/// The shards of a body of this size are large enough for group commit.
const GROUPED_BODY_SIZE: usize = 530_000;

pub struct Workload<'a> {
    pub world: &'a World,
    /// The keys of one bucket are adjacent.
    pub keys: Vec<Key>,
    pub contents: Contents,
    /// Of the copied ranges, and of the parts of their sources.
    pub copied_md5s: RefCell<BTreeSet<Md5Digest>>,
    /// The access keys whose revocation has been acknowledged.
    pub revoked_keys: RefCell<Vec<String>>,
    pub created_keys: RefCell<Vec<CreatedKey>>,
    /// The uploads that may have an unacknowledged part in the format of an earlier release.
    pub interrupted_old_uploads: RefCell<BTreeSet<(ObjectKey, UploadId)>>,
    /// If it is not 0, all further bodies have this size.
    pub fixed_payload_size: Cell<usize>,
    last_tick: Cell<Tick>,
}

impl<'a> Workload<'a> {
    pub fn generate(world: &'a World) -> Self {
        let random = &world.random;
        // The suffix varies which keys and buckets share a set.
        let suffix = random.generate_in(..1000);
        let create_bucket = |name, configuration_probability, deletion_probability| {
            Rc::new(Bucket {
                name: format!("{name}{suffix}"),
                is_configurable: random.generate_bool(configuration_probability),
                is_deletable: random.generate_bool(deletion_probability),
                ..Bucket::default()
            })
        };
        let (masters, scratch) =
            (create_bucket("masters", 0.55, 0.05), create_bucket("scratch", 0.3, 0.8));
        let keys = [
            (&masters, "hot", 6),
            (&masters, "reel/cold", random.choose_item(&[0, 2, 6])),
            (&masters, "reel/spare", random.choose_item(&[0, 0, 2])),
            (&masters, "unused/isolated", 0),
            (&scratch, "key", random.choose_item(&[0, 3, 12])),
        ];
        let keys = keys.map(|(bucket, name, weight)| Key {
            name: ObjectKey::new(&bucket.name, name),
            bucket: bucket.clone(),
            weight,
            ..Key::default()
        });
        Self::new(world, keys.into())
    }

    pub fn new(world: &'a World, keys: Vec<Key>) -> Self {
        Self {
            world,
            keys,
            contents: Contents::default(),
            copied_md5s: RefCell::default(),
            revoked_keys: RefCell::default(),
            interrupted_old_uploads: RefCell::default(),
            created_keys: RefCell::default(),
            fixed_payload_size: Cell::default(),
            last_tick: Cell::default(),
        }
    }

    pub fn list_buckets(&self) -> impl Iterator<Item = &Bucket> {
        self.keys.chunk_by(|a, b| a.name.bucket == b.name.bucket).map(|keys| &*keys[0].bucket)
    }

    pub fn list_keys(&self, bucket: &Bucket) -> impl Iterator<Item = &Key> {
        self.keys.iter().filter(|key| key.name.bucket == bucket.name)
    }

    pub fn find_key(&self, name: &ObjectKey) -> Result<&Key> {
        let key = self.keys.iter().find(|key| key.name == *name);
        key.with_context(|| format!("no client has used the key {name}"))
    }

    pub fn generate_payload(&self) -> Payload {
        let World { random, parameters, .. } = self.world;
        if self.fixed_payload_size.get() > 0 {
            return Payload::generate_with_size(random, self.fixed_payload_size.get());
        }
        match parameters.sync_time > Duration::from_millis(10) && random.generate_bool(0.03) {
            true => Payload::generate_with_size(random, GROUPED_BODY_SIZE),
            false => Payload::generate(random),
        }
    }

    /// Returns the time since the start of the run. No two calls return the same tick.
    pub fn advance_tick(&self) -> Tick {
        self.last_tick.update(|last| to_ticks(self.world.start.elapsed()).max(last + 1));
        self.last_tick.get()
    }

    /// Waits about as long as a request takes, so that racing requests meet in every phase.
    pub async fn wait_for_race(&self) {
        sleep(self.world.random.generate_delay(Duration::from_millis(150))).await;
    }

    /// Returns `None` for an error that any request may get, and fails on any other.
    pub fn accept_result<T>(&self, result: Result<T, StoreError>) -> Result<Option<T>> {
        match result {
            Err(error @ StoreError::NoQuorum { .. }) if !self.world.has_had_faults.get() => {
                bail!("a request failed without any fault: {error}")
            }
            Err(error) if is_retryable(&error) => {
                tracing::debug!(%error, "a request has failed");
                Ok(None)
            }
            Err(StoreError::StorageFull { set })
                if self.world.sets[set.0 as usize].drives.iter().any(Drive::has_been_full) =>
            {
                Ok(None)
            }
            result => result.map(Some).context("unexpected error"),
        }
    }

    /// Like [`Self::accept_result`] for a request on `bucket`, whose absence it records.
    pub fn accept_reply<T>(&self, bucket: &Bucket, reply: Reply<T>) -> Result<Option<T>> {
        if !matches!(reply.result, Err(StoreError::NoSuchBucket)) {
            return self.accept_result(reply.result);
        }
        self.record_missing_bucket(bucket, reply.interval);
        Ok(None)
    }

    pub fn record_missing_bucket(&self, bucket: &Bucket, interval: Interval) {
        bucket.log.borrow_mut().existence.record_read(interval, false);
        for key in self.list_keys(bucket) {
            key.record_effect(Effect::Confirm(KeyState::NoBucket), interval);
        }
    }

    /// Checks every reply so far against the promises. No request may be running.
    pub fn check_replies(&self) -> Result<()> {
        self.keys.iter().try_for_each(|key| key.check_replies(Calendar::new(self.world)))
    }
}
