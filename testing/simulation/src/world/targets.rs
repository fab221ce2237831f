//! A webhook and a remote S3 server. A request takes effect after a delay, also if its sender has died
//! or has got an error. Like MinIO, the remote ignores the condition of a delete marker.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_delivery::{
    ListedObject, Remote, RemoteEntry, RemoteKey, RemoteObject, RemoteTarget, RemoteWrite,
    TargetError, TargetResult, Targets, Transfers, Webhook, WebhookTarget,
};
use barrow_protocol::records::{
    AttributeChange, Event, SOURCE_ORDER_HEADER, SOURCE_VERSION_HEADER, Stamps,
};
use barrow_set_client::ObjectStream;
use barrow_types::{Md5Digest, ObjectInfo, ObjectKey, PartInfo, PartNumber};
use futures::TryStreamExt;
use md5::{Digest, Md5};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use super::Random;

pub const WEBHOOK_NAME: &str = "pipeline";
pub const REMOTE_NAME: &str = "dr";
const MAX_DELAYS: [Duration; 3] =
    [Duration::from_millis(5), Duration::from_millis(200), Duration::from_secs(5)];
/// A write whose connection breaks can arrive long after the next attempt has ended.
const MAX_LATE_WRITE_DELAY: Duration = Duration::from_secs(40);

/// Few multipart copies overlap a round, so parts and Complete also fail between the rounds.
const MULTIPART_FAILURE_RATE: f64 = 0.1;

/// Its id is its index in the list of its key.
pub struct RemoteVersion {
    /// `None` for a delete marker.
    pub object: Option<ObjectInfo>,
    pub created_at: Instant,
}

#[derive(Default)]
pub struct TargetState {
    /// In the order of arrival, with repetitions.
    pub events: BTreeMap<ObjectKey, Vec<Event>>,
    /// Oldest first.
    pub versions: BTreeMap<ObjectKey, Vec<RemoteVersion>>,
    /// The remote's bucket for each one that may use it.
    buckets: BTreeMap<String, String>,
    /// By upload id. `None` has ended.
    uploads: Vec<Option<(ObjectInfo, BTreeMap<PartNumber, Md5Digest>)>>,
    failure_rate: f64,
    /// The next write breaks its connection, and arrives after this time.
    pub next_write_delay: Option<Duration>,
}

impl TargetState {
    fn find_object(&self, key: &ObjectKey, id: Option<&str>) -> Option<RemoteObject> {
        let versions = self.versions.get(key)?;
        let index = id.map_or(versions.len().checked_sub(1), |id| id.parse().ok())?;
        let ObjectInfo { size, etag, checksum, attributes, modified, .. } =
            versions.get(index)?.object.as_ref()?;
        let source_id = attributes.headers.get(SOURCE_VERSION_HEADER);
        let order = attributes.headers.get(SOURCE_ORDER_HEADER);
        let order = order.and_then(|it| str::from_utf8(it).ok()?.parse().ok()).unwrap_or(0);
        Some(RemoteObject {
            id: index.to_string(),
            size: *size,
            etag: etag.to_string(),
            checksums: checksum.iter().map(|(_, checksum)| checksum.clone()).collect(),
            source_id: source_id.map(|id| String::from_utf8_lossy(id).into_owned()),
            has_tags: !attributes.tags.is_empty(),
            lock: attributes.lock,
            modified: *modified,
            stamps: Stamps { order, ..Stamps::default() },
        })
    }

    /// `etag` is that of the object which the writer has seen.
    fn check_condition(&self, key: &ObjectKey, etag: Option<String>) -> TargetResult<()> {
        match self.find_object(key, None).map(|current| current.etag) == etag {
            true => Ok(()),
            false => Err(TargetError::Outdated("PreconditionFailed".into())),
        }
    }

    fn get_object_mut(&mut self, key: &ObjectKey, id: &str) -> &mut ObjectInfo {
        let index: usize = id.parse().expect("the id comes from this remote");
        self.versions
            .get_mut(key)
            .and_then(|it| it[index].object.as_mut())
            .expect("no copy is deleted")
    }

    fn add_version(&mut self, key: ObjectKey, object: Option<ObjectInfo>) {
        let version = RemoteVersion { object, created_at: Instant::now() };
        self.versions.entry(key).or_default().push(version);
    }

    fn get_upload(
        &mut self,
        id: &str,
    ) -> &mut Option<(ObjectInfo, BTreeMap<PartNumber, Md5Digest>)> {
        &mut self.uploads[id.parse::<usize>().expect("the id comes from this remote")]
    }
}

#[derive(Clone)]
pub struct SimulatedTargets {
    state: Arc<Mutex<TargetState>>,
    random: Random,
}

impl SimulatedTargets {
    pub fn new(random: Random) -> Self {
        Self { state: Arc::default(), random }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, TargetState> {
        self.state.lock()
    }

    /// At 1, every request fails.
    pub fn set_failure_rate(&self, rate: f64) {
        self.state.lock().failure_rate = rate;
    }

    /// Affects the clients that are created from now on. The remote's bucket has the same name.
    pub fn permit_bucket(&self, name: &str) {
        self.state.lock().buckets.insert(name.to_owned(), name.to_owned());
    }

    /// Returns what the configuration file gives a node. That has no targets until a bucket is permitted.
    pub fn create_clients(&self) -> Targets {
        let buckets = self.state.lock().buckets.clone();
        if buckets.is_empty() {
            return Targets::default();
        }
        let bucket_patterns = buckets.keys().cloned().collect();
        let webhook = WebhookTarget { client: Box::new(self.clone()), bucket_patterns };
        let remote =
            RemoteTarget { client: Box::new(self.clone()), buckets, transfers: Transfers::new(2) };
        Targets {
            webhooks: [(WEBHOOK_NAME.to_owned(), Arc::new(webhook))].into(),
            remotes: [(REMOTE_NAME.to_owned(), Arc::new(remote))].into(),
        }
    }

    async fn send_request<T: Send + 'static>(
        &self,
        apply: impl FnOnce(&mut TargetState) -> TargetResult<T> + Send + 'static,
    ) -> TargetResult<T> {
        self.send_with_min_failure_rate(0.0, apply).await
    }

    async fn send_write(
        &self,
        deadline: Instant,
        apply: impl FnOnce(&mut TargetState) -> TargetResult<()> + Send + 'static,
    ) -> TargetResult<()> {
        let apply = move |state: &mut TargetState| match Instant::now() <= deadline {
            true => apply(state),
            false => Err(TargetError::Refused("the request has expired".into())),
        };
        let is_late = self.random.generate_bool(self.state.lock().failure_rate.min(0.3));
        let random_delay = is_late.then(|| self.random.generate_offset(MAX_LATE_WRITE_DELAY));
        let Some(delay) = self.state.lock().next_write_delay.take().or(random_delay) else {
            return self.send_request(apply).await;
        };
        let state = self.state.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            apply(&mut state.lock())
        });
        Err(TargetError::Failed("the connection is broken".into()))
    }

    async fn send_with_min_failure_rate<T: Send + 'static>(
        &self,
        min_rate: f64,
        apply: impl FnOnce(&mut TargetState) -> TargetResult<T> + Send + 'static,
    ) -> TargetResult<T> {
        let (state, random) = (self.state.clone(), &self.random);
        let rate = state.lock().failure_rate.max(min_rate);
        let max_delay = if rate == 0.0 { MAX_DELAYS[0] } else { random.choose_item(&MAX_DELAYS) };
        let [is_refused, is_broken] = [rate; 2].map(|rate| random.generate_bool(rate));
        let [request_delay, response_delay] = [max_delay; 2].map(|it| random.generate_delay(it));
        if is_refused {
            sleep(request_delay).await;
            let error = random.choose_item(&[
                TargetError::Failed,
                TargetError::Refused,
                TargetError::Throttled,
            ]);
            return Err(error("the target refuses the request".into()));
        }
        let request = tokio::spawn(async move {
            sleep(request_delay).await;
            apply(&mut state.lock())
        });
        sleep(response_delay).await;
        if is_broken {
            return Err(TargetError::Failed("the connection is broken".into()));
        }
        request.await.expect("the remote does not panic")
    }
}

/// A remote refuses a body that does not have its MD5.
async fn receive_body(body: ObjectStream, md5: Md5Digest) -> TargetResult<()> {
    let hash_chunk = async |hasher: Md5, chunk| Ok(hasher.chain_update(chunk));
    match body.try_fold(Md5::new(), hash_chunk).await {
        Ok(hasher) if hasher.clone().finalize()[..] == md5 => Ok(()),
        Ok(_) => Err(TargetError::Failed("BadDigest".into())),
        Err(error) => Err(TargetError::Failed(error.to_string())),
    }
}

#[async_trait]
impl Webhook for SimulatedTargets {
    async fn send_event(&self, key: &ObjectKey, event: &Event) -> TargetResult<()> {
        let (key, event) = (key.clone(), event.clone());
        self.send_request(move |state| {
            state.events.entry(key).or_default().push(event);
            Ok(())
        })
        .await
    }

    async fn send_test_event(&self, _: &str) -> TargetResult<()> {
        self.send_request(|_| Ok(())).await
    }
}

#[async_trait]
impl Remote for SimulatedTargets {
    async fn has_versioning(&self, _: &str) -> TargetResult<bool> {
        self.send_request(|_| Ok(true)).await
    }

    async fn has_object_lock(&self, _: &str) -> TargetResult<bool> {
        self.send_request(|_| Ok(true)).await
    }

    async fn find_current(&self, key: &ObjectKey) -> TargetResult<RemoteKey> {
        let key = key.clone();
        self.send_request(move |state| {
            let current = state.find_object(&key, None).map(RemoteEntry::Object);
            Ok(RemoteKey { current, ..RemoteKey::default() })
        })
        .await
    }

    async fn find_object(&self, key: &ObjectKey, id: &str) -> TargetResult<Option<RemoteObject>> {
        let (key, id) = (key.clone(), id.to_owned());
        self.send_request(move |state| Ok(state.find_object(&key, Some(&id)))).await
    }

    async fn list_versions(&self, key: &ObjectKey) -> TargetResult<Vec<ListedObject>> {
        let key = key.clone();
        self.send_request(move |state| {
            let versions = state.versions.get(&key).into_iter().flatten().enumerate();
            let describe = |(index, version): (usize, &RemoteVersion)| {
                let ObjectInfo { size, etag, .. } = version.object.as_ref()?;
                Some(ListedObject { id: index.to_string(), size: *size, etag: etag.to_string() })
            };
            Ok(Vec::from_iter(versions.filter_map(describe)).into_iter().rev().collect())
        })
        .await
    }

    async fn read_range(
        &self,
        _: &ObjectKey,
        _: &str,
        _: Range<u64>,
    ) -> TargetResult<ObjectStream> {
        Err(TargetError::Failed("the simulated remote keeps only the MD5 of a body".into()))
    }

    async fn read_tags(&self, key: &ObjectKey, id: &str) -> TargetResult<BTreeMap<String, String>> {
        let (key, id) = (key.clone(), id.to_owned());
        self.send_request(move |state| Ok(state.get_object_mut(&key, &id).attributes.tags.clone()))
            .await
    }

    async fn change_attributes(
        &self,
        key: &ObjectKey,
        id: &str,
        change: &AttributeChange,
        deadline: Instant,
    ) -> TargetResult<()> {
        let (key, id, change) = (key.clone(), id.to_owned(), change.clone());
        self.send_write(deadline, move |state| {
            let attributes = &mut state.get_object_mut(&key, &id).attributes;
            match change {
                AttributeChange::Tags(tags) => attributes.tags = tags,
                AttributeChange::Retention { retention, .. } => {
                    attributes.lock.retention = retention
                }
                AttributeChange::LegalHold(is_held) => attributes.lock.legal_hold = Some(is_held),
                stamped => panic!("a plain remote gets {stamped:?}"),
            }
            Ok(())
        })
        .await
    }

    async fn put_object(
        &self,
        key: &ObjectKey,
        object: &ObjectInfo,
        write: RemoteWrite<'_>,
        body: ObjectStream,
        deadline: Instant,
    ) -> TargetResult<()> {
        receive_body(body, object.etag.md5).await?;
        let (key, etag, object) =
            (key.clone(), write.observed.find_object().map(|it| it.etag.clone()), object.clone());
        self.send_write(deadline, move |state| {
            state.check_condition(&key, etag)?;
            state.add_version(key, Some(object));
            Ok(())
        })
        .await
    }

    async fn add_delete_marker(
        &self,
        key: &ObjectKey,
        _: RemoteWrite<'_>,
        deadline: Instant,
    ) -> TargetResult<()> {
        let key = key.clone();
        self.send_write(deadline, move |state| {
            state.add_version(key, None);
            Ok(())
        })
        .await
    }

    async fn create_upload(&self, _: &ObjectKey, object: &ObjectInfo) -> TargetResult<String> {
        let object = object.clone();
        self.send_request(move |state| {
            state.uploads.push(Some((object, BTreeMap::new())));
            Ok((state.uploads.len() - 1).to_string())
        })
        .await
    }

    async fn list_parts(
        &self,
        _: &ObjectKey,
        upload_id: &str,
    ) -> TargetResult<BTreeMap<PartNumber, Md5Digest>> {
        let id = upload_id.to_owned();
        self.send_request(move |state| {
            Ok(state.get_upload(&id).clone().ok_or(TargetError::NoSuchUpload)?.1)
        })
        .await
    }

    async fn upload_part(
        &self,
        _: &ObjectKey,
        upload_id: &str,
        part: &PartInfo,
        body: ObjectStream,
    ) -> TargetResult<()> {
        receive_body(body, part.md5).await?;
        let (id, number, md5) = (upload_id.to_owned(), part.number, part.md5);
        self.send_with_min_failure_rate(MULTIPART_FAILURE_RATE, move |state| {
            state.get_upload(&id).as_mut().ok_or(TargetError::NoSuchUpload)?.1.insert(number, md5);
            Ok(())
        })
        .await
    }

    async fn complete_upload(
        &self,
        key: &ObjectKey,
        upload_id: &str,
        _: &ObjectInfo,
        _: &[PartInfo],
        write: RemoteWrite<'_>,
    ) -> TargetResult<()> {
        let etag = write.observed.find_object().map(|current| current.etag.clone());
        let (key, id) = (key.clone(), upload_id.to_owned());
        self.send_with_min_failure_rate(MULTIPART_FAILURE_RATE, move |state| {
            state.check_condition(&key, etag)?;
            let (mut object, parts) =
                state.get_upload(&id).take().ok_or(TargetError::NoSuchUpload)?;
            object.etag.md5 = Md5::digest(Vec::from_iter(parts.into_values().flatten())).into();
            state.add_version(key, Some(object));
            Ok(())
        })
        .await
    }

    async fn abort_upload(&self, _: &ObjectKey, upload_id: &str) -> TargetResult<()> {
        let id = upload_id.to_owned();
        self.send_request(move |state| {
            state.get_upload(&id).take();
            Ok(())
        })
        .await
    }
}
