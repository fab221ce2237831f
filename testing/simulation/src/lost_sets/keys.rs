//! Keys whose requests run one at a time, so that their versions are known exactly.

use std::cell::{Cell, RefCell};

use anyhow::{Result, anyhow, ensure};
use barrow_config::EXPORT_BUCKET;
use barrow_gateway::{CompleteRequest, ListEntry, ListRequest, ListedPart, PutRequest};
use barrow_maintenance::ExportIndexEntry;
use barrow_protocol::StoreError;
use barrow_protocol::records::{DeleteRequest, VersioningStatus};
use barrow_types::{NodeId, ObjectAttributes, ObjectKey, ObjectLock, SetId, VersionId};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};

use crate::client::{Connection, Payload, send_request, send_request_to};
use crate::model::Bucket;
use crate::operations::buckets::create_bucket;
use crate::operations::settings::{Setting, change_setting};
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::World;

pub const BUCKET_PREFIX: &str = "tracked-";

/// What a check may find. The default value requires every version to be readable.
#[derive(Clone, Copy, Default)]
pub struct Expectation<'a> {
    /// The objects that these sets had may be lost.
    pub lost_sets: &'a [SetId],
}

#[derive(Clone)]
struct Version {
    id: VersionId,
    /// `None` for a delete marker.
    bytes: Option<Bytes>,
    is_held: bool,
    /// The set that had it at the last loss. `None` if it is later.
    set: Option<SetId>,
}

#[derive(Default)]
struct TrackedKey {
    name: ObjectKey,
    is_versioned: bool,
    /// The oldest first.
    versions: RefCell<Vec<Version>>,
    /// The versions that no client has deleted, but that a reset has not imported.
    omitted_versions: RefCell<Vec<Version>>,
    /// Set once a request has an unknown outcome.
    is_unknown: Cell<bool>,
}

pub struct TrackedKeys<'a> {
    world: &'a World,
    keys: Vec<TrackedKey>,
}

impl<'a> TrackedKeys<'a> {
    pub async fn create_buckets(workload: &Workload<'a>) -> Result<Self> {
        let mut keys = Vec::new();
        for (suffix, is_versioned) in [("plain", false), ("locked", true)] {
            let bucket = &Bucket { name: format!("{BUCKET_PREFIX}{suffix}"), ..Bucket::default() };
            wait_for_answer("the bucket exists", async || create_bucket(workload, bucket).await)
                .await?;
            let settings =
                [Setting::IsVersioningEnabled(true), Setting::ObjectLock(Default::default())];
            for setting in settings.iter().filter(|_| is_versioned) {
                let change = async || change_setting(workload, bucket, setting.clone()).await;
                wait_for_answer("the setting is stored", change).await?;
            }
            keys.extend((0..3).map(|_| TrackedKey {
                name: ObjectKey::new(
                    &bucket.name,
                    format!("{:016x}", workload.world.random.generate_u64()),
                ),
                is_versioned,
                ..TrackedKey::default()
            }));
        }
        Ok(Self { world: workload.world, keys })
    }

    /// Sends a few requests for each key.
    pub async fn change_keys(&self) {
        let change_key = async |key: &TrackedKey| {
            for _ in 0..self.world.random.generate_in(0..=3) {
                let result = key.send_change(self.world).await;
                tracing::info!(key = %key.name, ?result, "a tracked key changes");
                key.is_unknown.update(|it| it || result == Err(StoreError::OutcomeUnknown));
            }
        };
        join_all(self.keys.iter().map(change_key)).await;
    }

    /// Expects the `empty_sets` to lack all their versions. Each set of `first_omitted_keys` may lack
    /// the oldest versions of any key from that `bucket/key` on.
    pub async fn expect_omissions(
        &self,
        empty_sets: &[SetId],
        first_omitted_keys: &[(SetId, String)],
    ) -> Result<()> {
        for key in self.keys.iter().filter(|key| !key.is_unknown.get()) {
            let Some(set) = key.versions.borrow().first().and_then(|version| version.set) else {
                continue;
            };
            let may_be_omitted = |(id, first_key): &(SetId, String)| {
                *id == set && key.name.to_string() >= *first_key
            };
            let mut imported_count = usize::MAX;
            if empty_sets.contains(&set) {
                imported_count = 0;
            } else if first_omitted_keys.iter().any(may_be_omitted) {
                let list = async || {
                    send_request(self.world, |it| list_versions(it, key.name.clone())).await
                };
                imported_count =
                    wait_until("the key is listed", async || Ok(list().await.map_err(Into::into)))
                        .await?
                        .len();
            }
            let mut versions = key.versions.borrow_mut();
            let omitted_count = versions.len().saturating_sub(imported_count);
            key.omitted_versions.borrow_mut().extend(versions.drain(..omitted_count));
        }
        Ok(())
    }

    /// Checks that the export bucket has every object that a reset has omitted, with its legal hold.
    pub async fn check_exports(&self) -> Result<()> {
        let exports = wait_until("the exports are readable", async || {
            Ok(send_request(self.world, read_exports).await.map_err(Into::into))
        })
        .await?;
        for key in &self.keys {
            for Version { id, bytes, is_held, .. } in key.omitted_versions.borrow().iter() {
                let Some(bytes) = bytes.clone() else { continue };
                let expected = (key.name.clone(), id.to_string(), Some((bytes, *is_held)));
                ensure!(exports.contains(&expected), "version {id} of {} has no export", key.name);
            }
        }
        Ok(())
    }

    /// Checks that a reset has changed the versioning of no bucket.
    pub async fn check_buckets(&self) -> Result<()> {
        wait_until("the records are readable", async || {
            let gateway = self.world.get_endpoint(self.world.choose_node()).node.gateway.clone();
            let reads = self.keys.iter().map(|key| gateway.get_bucket_settings(&key.name.bucket));
            let settings = match try_join_all(reads).await {
                Ok(settings) => settings,
                Err(error) => return Ok(Err(error.into())),
            };
            for (key, settings) in self.keys.iter().zip(settings) {
                let is_versioned = settings.versioning.status != VersioningStatus::Unversioned;
                ensure!(is_versioned == key.is_versioned, "{} has {settings:?}", key.name.bucket);
            }
            Ok(Ok(()))
        })
        .await
    }

    pub async fn record_owners(&self) -> Result<()> {
        for key in &self.keys {
            let gateway = self.world.get_endpoint(self.world.choose_node()).node.gateway.clone();
            let locate = async || Ok(gateway.locate_key(&key.name).await.map_err(Into::into));
            let owner = wait_until("the key is located", locate).await?.0.set.id;
            key.versions.borrow_mut().iter_mut().for_each(|version| version.set = Some(owner));
        }
        Ok(())
    }

    /// Waits until every key can be checked. With a `node`, it instead asks that once.
    pub async fn check_keys(
        &self,
        node: Option<NodeId>,
        expectation: Expectation<'_>,
    ) -> Result<()> {
        let check_key = async |key: &TrackedKey| match node {
            Some(node) => key.check_versions(self.world, node, expectation).await.map(drop),
            None => {
                let check = async || {
                    key.check_versions(self.world, self.world.choose_node(), expectation).await
                };
                wait_until(&format!("{} is readable", key.name), check).await
            }
        };
        try_join_all(self.keys.iter().filter(|key| !key.is_unknown.get()).map(check_key))
            .await
            .map(drop)
    }
}

impl TrackedKey {
    /// Returns the kind of the request, and the version that it concerned.
    async fn send_change(&self, world: &World) -> Result<(&str, Option<VersionId>), StoreError> {
        let (random, key, payload) =
            (&world.random, self.name.clone(), Payload::generate(&world.random));
        let (bytes, is_held) =
            (Some(payload.bytes.clone()), self.is_versioned && random.generate_bool(0.3));
        let deletable = self.versions.borrow().clone();
        let (kind, id, bytes, is_held) = match random.generate_in(..10) {
            0..3 => {
                let lock = ObjectLock { legal_hold: is_held.then_some(true), retention: None };
                let attributes = ObjectAttributes { lock, ..Default::default() };
                let request = PutRequest { attributes, ..PutRequest::new(key) };
                let object = send_request(world, async |it| it.put_object(request, payload).await);
                ("put", object.await?.version, bytes, is_held)
            }
            3..6 => (
                "master",
                send_request(world, |it| upload_master(it, key, payload)).await?,
                bytes,
                false,
            ),
            6 => {
                let abort = async move |it: Connection| {
                    it.node.gateway.abort_upload(&key, it.create_upload(&key).await?).await
                };
                return send_request(world, abort).await.map(|()| ("abort", None));
            }
            choice => {
                let version = (choice > 7 && !deletable.is_empty())
                    .then(|| random.choose_item(&deletable).id);
                let request = DeleteRequest { version, ..DeleteRequest::default() };
                let delete = async move |it: Connection| {
                    it.node.gateway.delete_object(&key, &request, None).await
                };
                let deletion = send_request(world, delete).await?;
                if version.is_some() || !(self.is_versioned || deletion.is_delete_marker) {
                    // A held version must stay, whatever the answer.
                    self.versions
                        .borrow_mut()
                        .retain(|it| it.is_held || version.is_some_and(|id| it.id != id));
                    return Ok(("deletion", version));
                }
                ("marker", deletion.version, None, false)
            }
        };
        let mut versions = self.versions.borrow_mut();
        let is_null = id.is_none_or(|id| id == VersionId::Null);
        assert!(is_null || self.is_versioned, "{id:?} is a version");
        versions.retain(|it| self.is_versioned || !is_null || it.id != VersionId::Null);
        versions.push(Version { id: id.unwrap_or(VersionId::Null), bytes, is_held, set: None });
        Ok((kind, id))
    }

    /// The outer result is a violation, and the inner one a request that has failed.
    async fn check_versions(
        &self,
        world: &World,
        node: NodeId,
        expectation: Expectation<'_>,
    ) -> Result<Result<()>> {
        let (name, versions) = (&self.name, self.versions.borrow().clone());
        let may_be_lost =
            |it: &Version| it.set.is_some_and(|set| expectation.lost_sets.contains(&set));
        let mut progress = Ok(());
        let reads = versions.iter().map(|version| (Some(version.id), Some(version)));
        for (id, expected) in reads.chain([(None, versions.last())]) {
            let expected_object = expected.and_then(|it| Some((it.bytes.clone()?, it.is_held)));
            let key = name.clone();
            let read = async move |connection| read_version(&connection, key, id).await;
            match send_request_to(world, node, read).await {
                Err(StoreError::ObjectLost { .. }) if expected.is_some_and(may_be_lost) => {}
                Ok(actual) => ensure!(
                    actual == expected_object,
                    "version {id:?} of {name} has the size and hold {:?}, expected {:?}",
                    actual.map(|(bytes, is_held)| (bytes.len(), is_held)),
                    expected_object.map(|(bytes, is_held)| (bytes.len(), is_held)),
                ),
                Err(error) => progress = Err(anyhow!("version {id:?}: {error}")),
            }
        }
        let expected = Vec::from_iter(versions.iter().rev().map(|version| version.id));
        match send_request_to(world, node, |it| list_versions(it, name.clone())).await {
            Ok(actual) => ensure!(
                actual == expected,
                "{name} has the versions {actual:?}, expected {expected:?}"
            ),
            Err(error) => progress = Err(error.into()),
        }
        Ok(progress)
    }
}

async fn upload_master(
    connection: Connection,
    key: ObjectKey,
    payload: Payload,
) -> Result<Option<VersionId>, StoreError> {
    let id = connection.create_upload(&key).await?;
    let parts = vec![ListedPart { number: 1, md5: payload.md5, checksum: None }];
    connection.upload_part(&key, (id, 1), 1, connection.open_body(payload, true)).await?;
    Ok(connection.node.gateway.complete_upload(CompleteRequest::new(key, id, parts)).await?.version)
}

/// Returns the bytes, and whether the version has a legal hold. `None` means that it is no object.
async fn read_version(
    connection: &Connection,
    key: ObjectKey,
    id: Option<VersionId>,
) -> Result<Option<(Bytes, bool)>, StoreError> {
    use StoreError::{DeleteMarker, NoSuchBucket, NoSuchKey, NoSuchVersion};
    let object = match connection.node.gateway.open_version(&key, id).await {
        Err(DeleteMarker { .. } | NoSuchBucket | NoSuchKey | NoSuchVersion) => return Ok(None),
        object => object?,
    };
    let chunks: Vec<_> = object.read_range(0..object.info.size).await?.try_collect().await?;
    Ok(Some((chunks.concat().into(), object.info.attributes.lock.legal_hold == Some(true))))
}

/// Returns the key and the version id of each index entry, with [`read_version`] of its object.
async fn read_exports(
    connection: Connection,
) -> Result<Vec<(ObjectKey, String, Option<(Bytes, bool)>)>, StoreError> {
    let read_export = |key| read_version(&connection, ObjectKey::new(EXPORT_BUCKET, key), None);
    let request = ListRequest {
        bucket: EXPORT_BUCKET.into(),
        prefix: "index/".into(),
        limit: 1000,
        ..Default::default()
    };
    let entries = match connection.node.gateway.list_objects(&request).await {
        Err(StoreError::NoSuchBucket) => Vec::new(),
        page => page?.entries,
    };
    let mut exports = Vec::new();
    for entry in entries {
        let ListEntry::Key(key, _) = entry else { continue };
        let (json, _) = read_export(key).await?.ok_or(StoreError::NoSuchKey)?;
        let entry: ExportIndexEntry =
            serde_json::from_slice(&json).expect("the index entry is valid");
        exports.push((entry.key, entry.version_id, read_export(entry.object).await?));
    }
    Ok(exports)
}

async fn list_versions(
    connection: Connection,
    key: ObjectKey,
) -> Result<Vec<VersionId>, StoreError> {
    let request =
        ListRequest { bucket: key.bucket, prefix: key.key, limit: 1000, ..Default::default() };
    let entries = match connection.node.gateway.list_versions(&request, None).await {
        Err(StoreError::NoSuchBucket) => Vec::new(),
        page => page?.entries,
    };
    let find_id = |entry| match entry {
        ListEntry::Key(_, barrow_gateway::ListedVersion { id, .. }) => Some(id),
        _ => None,
    };
    Ok(entries.into_iter().filter_map(find_id).collect())
}
