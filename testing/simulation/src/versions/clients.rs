//! Clients that add, lock, delete, read and list versions. Each reply is checked against a ledger.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_gateway::{ListEntry, ListRequest, ListedVersion, PutRequest};
use barrow_linearizability::{Tick, VersionLedger};
use barrow_protocol::StoreError;
use barrow_protocol::records::{AttributeChange, DeleteRequest, Invocation};
use barrow_types::{ETag, ObjectAttributes, ObjectInfo, ObjectKey, VersionId};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::workload::client::{Payload, is_retryable, retry_request, send_request};
use crate::workload::{Content, Workload};

const CLIENT_COUNT: usize = 4;
const OPERATIONS_PER_CLIENT: u32 = 12;

pub struct VersionClients<'a> {
    pub workload: &'a Workload<'a>,
    pub key: ObjectKey,
    pub ledger: RefCell<VersionLedger<VersionId>>,
}

impl VersionClients<'_> {
    pub async fn run_clients(&self, window: Duration) -> Result<()> {
        let random = &self.workload.world.random;
        let clients = (0..CLIENT_COUNT).map(async |_| {
            for _ in 0..OPERATIONS_PER_CLIENT {
                sleep(random.generate_delay(window / 4)).await;
                match self.run_operation().await {
                    Err(error) if error.downcast_ref().is_some_and(is_retryable) => {}
                    result => result?,
                }
            }
            Ok(())
        });
        try_join_all(clients).await.map(drop)
    }

    async fn run_operation(&self) -> Result<()> {
        let random = &self.workload.world.random;
        let known = self.ledger.borrow().list_versions();
        // Deleting the newest version races with the most.
        let recent = &known[known.len().saturating_sub(random.choose_item(&[1, 3, 100]))..];
        let id = (!recent.is_empty()).then(|| random.choose_item(recent));
        match (random.generate_in(..20), id) {
            (0..5, Some(id)) => self.delete_version(id).await,
            (5, Some(id)) => self.hold_version(id).await,
            (6..9, Some(id)) => self.read_version(id).await.map(drop),
            (9..11, _) => self.read_current().await,
            (11..13, _) => self.list_versions().await.map(drop),
            (13..15, _) => self.add_delete_marker().await,
            _ => self.put_object(random.generate_bool(0.1)).await,
        }
    }

    pub async fn put_object(&self, is_held: bool) -> Result<()> {
        let (world, call) = (self.workload.world, self.advance_tick());
        let payload = Payload::generate(&world.random);
        let etag = ETag { md5: payload.md5, part_count: None };
        self.workload.add_content(Content {
            etag,
            bytes: payload.bytes.clone(),
            start: Instant::now(),
        });
        let mut attributes = ObjectAttributes::default();
        attributes.lock.legal_hold = is_held.then_some(true);
        let request = PutRequest {
            key: self.key.clone(),
            attributes,
            conditions: Default::default(),
            invocation: Some(Invocation::from_identity(&call)),
            accepts_identical_object: false,
        };
        let send_attempt = async |_| {
            let (request, payload) = (request.clone(), payload.clone());
            send_request(world, async move |it| it.put_object(request, payload).await).await
        };
        let id = retry_request(send_attempt).await?.version.context("no version id")?;
        self.workload.count_event("versions put", 1);
        let mut ledger = self.ledger.borrow_mut();
        ledger.record_creation(id, call)?;
        if is_held { ledger.record_lock(&id) } else { Ok(()) }
    }

    async fn add_delete_marker(&self) -> Result<()> {
        let (call, key) = (self.advance_tick(), self.key.clone());
        let deletion = send_request(self.workload.world, async move |connection| {
            connection.node.gateway.delete_object(&key, &DeleteRequest::default(), None).await
        });
        let id = deletion.await?.version.context("no delete marker")?;
        self.ledger.borrow_mut().record_creation(id, call)
    }

    pub async fn delete_version(&self, id: VersionId) -> Result<()> {
        self.ledger.borrow_mut().begin_deletion(&id);
        let request = DeleteRequest { version: Some(id), ..DeleteRequest::default() };
        let key = self.key.clone();
        let deletion = send_request(self.workload.world, async move |connection| {
            connection.node.gateway.delete_object(&key, &request, None).await
        });
        match deletion.await {
            Err(StoreError::Locked) => self.workload.count_event("deletions refused by a lock", 1),
            result => {
                result?;
                self.workload.count_event("versions deleted", 1);
                self.ledger.borrow_mut().record_deletion(&id)?;
            }
        }
        Ok(())
    }

    async fn hold_version(&self, id: VersionId) -> Result<()> {
        let call = self.advance_tick();
        match self.set_legal_hold(id, true).await {
            Err(StoreError::DeleteMarker { .. }) => Ok(()),
            Err(StoreError::NoSuchVersion) => self.ledger.borrow().check_read(&id, false, call),
            result => result.map(|()| self.ledger.borrow_mut().record_lock(&id))?,
        }
    }

    pub async fn set_legal_hold(&self, id: VersionId, is_held: bool) -> Result<(), StoreError> {
        let (key, change) = (self.key.clone(), AttributeChange::LegalHold(is_held));
        send_request(self.workload.world, async move |connection| {
            connection.node.gateway.change_attributes(&key, Some(id), &change, None).await.map(drop)
        })
        .await
    }

    /// Returns `None` for a delete marker and for a deleted version.
    pub async fn head_version(&self, id: VersionId) -> Result<Option<ObjectInfo>> {
        let (call, key) = (self.advance_tick(), self.key.clone());
        let lookup = send_request(self.workload.world, async move |connection| {
            Ok(connection.node.gateway.open_version(&key, Some(id)).await?.info)
        });
        let (exists, object) = match lookup.await {
            Err(StoreError::NoSuchVersion) => (false, None),
            Err(StoreError::DeleteMarker { .. }) => (true, None),
            result => (true, Some(result?)),
        };
        self.ledger.borrow().check_read(&id, exists, call)?;
        Ok(object)
    }

    /// Returns whether the bytes of the version were readable, in which case they are right.
    pub async fn read_version(&self, id: VersionId) -> Result<bool> {
        let Some(object) = self.head_version(id).await? else { return Ok(false) };
        let (key, expected) = (self.key.clone(), self.workload.find_content(object.etag)?.1.bytes);
        let read = send_request(self.workload.world, async move |connection| {
            let key = connection.node.gateway.locate_upload(&key, object.upload_id).await?;
            let stream = key.set.read_object(key.register, &object, 0..object.size).await?;
            stream.try_collect::<Vec<_>>().await
        });
        match read.await {
            Err(StoreError::ObjectLost { .. }) => return Ok(false),
            chunks => ensure!(chunks?.concat() == expected, "version {id} has wrong bytes"),
        }
        self.workload.count_event("reads of versions verified", 1);
        Ok(true)
    }

    async fn read_current(&self) -> Result<()> {
        let (call, key) = (self.advance_tick(), self.key.clone());
        let lookup = send_request(self.workload.world, async move |connection| {
            Ok(connection.node.gateway.open_version(&key, None).await?.version)
        });
        let current = match lookup.await {
            Err(StoreError::NoSuchKey) => None,
            Err(StoreError::DeleteMarker { version, .. }) => Some(version),
            result => result?,
        };
        self.ledger.borrow().check_current(current.as_ref(), call)
    }

    /// Lists all versions, in pages of a random size.
    pub async fn list_versions(&self) -> Result<Vec<ListedVersion>> {
        let (world, call) = (self.workload.world, self.advance_tick());
        let (bucket, limit) = (self.key.bucket.clone(), world.random.choose_item(&[2, 7, 1000]));
        let (mut request, mut versions) =
            (ListRequest { bucket, limit, ..Default::default() }, Vec::new());
        loop {
            let marker = versions.last().map(|version: &ListedVersion| version.marker);
            let send_attempt = async |_| {
                let request = request.clone();
                send_request(world, async move |it| {
                    it.node.gateway.list_versions(&request, marker).await
                })
                .await
            };
            let page = retry_request(send_attempt).await?;
            for entry in page.entries {
                let ListEntry::Key(_, version) = entry else { bail!("a common prefix was listed") };
                versions.push(version);
            }
            if !page.is_truncated {
                let ids: Vec<_> = versions.iter().map(|version| version.id).collect();
                self.ledger.borrow().check_listing(&ids, call)?;
                return Ok(versions);
            }
            request.start_after.clone_from(&self.key.key);
        }
    }

    fn advance_tick(&self) -> Tick {
        self.ledger.borrow_mut().advance_tick()
    }
}
