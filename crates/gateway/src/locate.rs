//! The step from a key to the set that owns it.
//!
//! A writer that finds the forward's set released takes the key back to the home. The remembered
//! invocations travel with the key. Everything else stays in each set's record, so upload numbers
//! never repeat there, and a disk's deletion rule reads only its own set.
//!
//! A set stops being the owner only by a swap of its own record. That record is thus authoritative:
//!
//! - If the home fails or is silent for 1 s, a reader asks the other sets, in rounds of growing
//!   size. Any 8 holders serve an object, with everything else gone. If no set claims the key, the
//!   answer is 503.
//! - A cached owner that no longer owns the key sends the gateway to the home, never to 404 or
//!   to a refusal.
//! - A listing may see a key on two sets. Each row was current when it was scanned, so it returns
//!   either.
//!
//! The exception is a [contested](KeyRecord::is_contested) record, which counts only after a forward.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{Forward, Handover, KeyRecord, Ownership, Transfer};
use barrow_set_client::{Cluster, Retry, SetClient};
use barrow_types::{ObjectKey, RegisterId, SetId, UploadId, mark_rare_branch};
use tokio::time::timeout;

use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey, repeat_until_outcome_known};
use crate::state::Gateway;

/// A set that has not answered a read after this long counts as silent, and others are asked too.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Each further step has lost a race against another request.
const UNCONTENDED_STEP_COUNT: u32 = 4;

/// The record that a change tries next.
#[derive(Clone)]
pub(crate) enum Route {
    Home,
    Cached(LocatedKey),
    /// A forward that 9 members of the home have accepted.
    Forward(Handover),
}

impl Route {
    /// Returns the route that starts at the probable owner `key`.
    pub fn from_owner(key: LocatedKey) -> Self {
        if key.is_home() { Self::Home } else { Self::Cached(key) }
    }
}

impl Gateway {
    /// Returns the set that owns `key`, and its record. Needs only 8 disks of that set, unless the
    /// key is between two owners. Then the record is empty and is not the owner's.
    ///
    /// An empty key may change owner at any time, so add to it only with [`Self::change_key`].
    pub async fn locate_key(&self, key: &ObjectKey) -> Result<(LocatedKey, KeyRecord), StoreError> {
        let home = self.locate_home(key);
        if let Some(cached) = self.read_cached_owner(&home).await {
            return Ok(cached);
        }
        let read_claim = |set: SetClient| {
            let key = home.with_set(set);
            async move {
                let record = key.read_record().await?;
                Ok((key.is_home() || is_authoritative(&key, &record)).then_some((key, record)))
            }
        };
        let (mut key, mut record) = self
            .cluster
            .search_sets(&home.set, Cluster::list_sets, SILENCE_TIMEOUT, read_claim)
            .await?;
        if !key.is_home() {
            mark_rare_branch!("a reader finds an owner without its home");
        }
        if let Ownership::Forwarded(forward) = record.get_ownership() {
            key = self.follow_forward(&home, forward).await?;
            // Admission charges the request to this set, above all while it does not answer.
            self.cache_owner(&key);
            record = key.read_record().await?;
        }
        self.cache_owner(&key);
        Ok((key, record))
    }

    /// Returns the cached owner and its record, or evicts an entry that its set does not confirm.
    pub(crate) async fn read_cached_owner(
        &self,
        home: &LocatedKey,
    ) -> Option<(LocatedKey, KeyRecord)> {
        let cached = self.find_cached_owner(home)?;
        match timeout(SILENCE_TIMEOUT, cached.read_record()).await {
            Ok(Ok(record)) if is_authoritative(&cached, &record) => return Some((cached, record)),
            _ => self.forget_owner(home),
        }
        None
    }

    /// Returns the set that issued the upload `id`. It has the upload for as long as that exists.
    pub async fn locate_upload(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<LocatedKey, StoreError> {
        let home = self.locate_home(key);
        let Some(set) = id.get_set() else { return Ok(home) };
        match self.cluster.fetch_set(set).await? {
            Some(set) => Ok(home.with_set(set)),
            None => Err(self.explain_absence(&key.bucket, StoreError::NoSuchUpload).await),
        }
    }

    /// Returns the set that a request for `key` or its `upload` asks first. It does no I/O.
    pub fn guess_owner(&self, key: &ObjectKey, upload: Option<UploadId>) -> LocatedKey {
        let owner = self.get_last_owner(key, upload);
        // A request must not wait for a failed set that the key may have left.
        let is_usable =
            upload.is_some() || owner.is_home() || owner.set.check_known_quorum().is_ok();
        if is_usable { owner } else { self.locate_home(key) }
    }

    /// Like [`Self::guess_owner`], but also returns a set that has failed.
    pub fn get_last_owner(&self, key: &ObjectKey, upload: Option<UploadId>) -> LocatedKey {
        let home = self.locate_home(key);
        let owner = match upload {
            Some(id) => id.get_set().and_then(|set| self.find_key_on_set(&home, set)),
            None => self.find_cached_owner(&home),
        };
        owner.unwrap_or(home)
    }

    /// Commits `change` on the record of the set that owns `key`, and returns that set.
    pub async fn change_key<T: Send>(
        &self,
        key: &ObjectKey,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        let home = self.locate_home(key);
        let route = self.find_cached_owner(&home).map_or(Route::Home, Route::Cached);
        self.change_owner_record(&home, route, change).await
    }

    /// Like [`Self::change_key`], for a `change` that recognizes its own effect.
    pub async fn change_key_idempotently<T: Send>(
        &self,
        key: &ObjectKey,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        repeat_until_outcome_known(&self.environment, || self.change_key(key, &change)).await
    }

    /// Follows `route` to the owner, and finishes any transfer that it meets on the way.
    pub(crate) async fn change_owner_record<T: Send>(
        &self,
        home: &LocatedKey,
        mut route: Route,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<(LocatedKey, T), StoreError> {
        let mut retry = Retry::new(&self.environment, "finding the key's set", CONTENTION_TIMEOUT)
            .with_min_attempts(UNCONTENDED_STEP_COUNT);
        loop {
            route = match route {
                Route::Home => {
                    let change_unless_forwarded = |record: &mut KeyRecord| {
                        record.get_handover().map_or_else(|| Ok(change(record)), Err)
                    };
                    match home.change_record(change_unless_forwarded).await? {
                        Ok(result) => return Ok((home.clone(), result)),
                        Err(handover) => Route::Forward(handover),
                    }
                }
                Route::Cached(key) => {
                    let has_run_change = AtomicBool::new(false);
                    let change_if_owner = |record: &mut KeyRecord| {
                        has_run_change.fetch_or(is_authoritative(&key, record), Relaxed);
                        is_authoritative(&key, record).then(|| change(record))
                    };
                    let outcome = key.change_record(change_if_owner).await;
                    if let Ok(Some(result)) = outcome {
                        return Ok((key, result));
                    }
                    mark_rare_branch!("a change finds its cached owner outdated or failed");
                    self.forget_owner(home);
                    if let Err(error @ StoreError::OutcomeUnknown) = outcome
                        && has_run_change.into_inner()
                    {
                        return Err(error);
                    }
                    Route::Home
                }
                Route::Forward(handover) => {
                    let key = self.follow_forward(home, handover.forward).await?;
                    let adopt_and_change = |record: &mut KeyRecord| {
                        record.commit_transfer(&handover);
                        if key.is_owner(record) {
                            Ok(change(record))
                        } else {
                            Err(record.release_key(handover.forward))
                        }
                    };
                    match key.change_record(adopt_and_change).await? {
                        Ok(result) => {
                            self.cache_owner(&key);
                            return Ok((key, result));
                        }
                        Err(release) => {
                            mark_rare_branch!("a writer takes a released key back to its home");
                            let release = release.expect("only an owner refuses a release");
                            transfer_key(home, &Transfer::FromOtherSet(release), None).await?
                        }
                    }
                }
            };
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    pub(crate) fn locate_home(&self, key: &ObjectKey) -> LocatedKey {
        let register = RegisterId::for_key(key);
        let set = self.get_home_set(register);
        LocatedKey { name: key.clone(), register, home: set.id, set }
    }

    pub(crate) async fn follow_forward(
        &self,
        home: &LocatedKey,
        Forward { set, .. }: Forward,
    ) -> Result<LocatedKey, StoreError> {
        let unknown_set = StoreError::from_write_quorum(set, 0);
        Ok(home.with_set(self.cluster.fetch_set(set).await?.ok_or(unknown_set)?))
    }

    fn find_key_on_set(&self, home: &LocatedKey, set: SetId) -> Option<LocatedKey> {
        Some(home.with_set(self.cluster.find_set(set)?))
    }

    fn find_cached_owner(&self, home: &LocatedKey) -> Option<LocatedKey> {
        let set = *self.owners.0.lock().get(&home.register)?;
        self.find_key_on_set(home, set)
    }

    fn cache_owner(&self, key: &LocatedKey) {
        if !key.is_home() {
            self.owners.0.lock().put(key.register, key.set.id);
        }
    }

    pub(crate) fn forget_owner(&self, key: &LocatedKey) {
        self.owners.0.lock().pop(&key.register);
    }
}

/// Returns whether `record` proves, without the home, that the set of `key` is the only owner.
fn is_authoritative(key: &LocatedKey, record: &KeyRecord) -> bool {
    key.is_owner(record) && !record.is_contested()
}

/// Commits [`KeyRecord::transfer_key`], and returns where the key is, even if another request has
/// transferred it first.
pub(crate) async fn transfer_key(
    home: &LocatedKey,
    transfer: &Transfer,
    target: Option<Forward>,
) -> Result<Route, StoreError> {
    let transfer = |record: &mut KeyRecord| {
        record.transfer_key(transfer, target);
        record.get_handover().map_or(Route::Home, Route::Forward)
    };
    home.change_record_idempotently(transfer).await
}
