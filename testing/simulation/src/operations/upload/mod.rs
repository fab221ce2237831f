//! The steps of a multipart upload, with the checks of P1, P2 and P3.

pub mod copies;
pub mod interruptions;
pub mod old_formats;
pub mod overlaps;
pub mod races;
pub mod replacements;
pub mod resumption;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_linearizability::Tick;
use barrow_protocol::StoreError;
use barrow_types::{
    ObjectLock, PartNumber, PartVersion, READ_QUORUM, SET_SIZE, Timestamp, UploadId, UploadRef,
    WRITE_QUORUM, mark_rare_branch,
};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::put::record_publication;
use crate::checks::files::{count_shards, find_durable_holders};
use crate::client::{Connection, Payload, Reply, retry_request};
use crate::model::{Interval, Key};
use crate::workload::Workload;
use crate::world::DriveSet;

const MAX_IDLE_TIME: Duration = Duration::from_secs(12);

pub struct Upload<'a> {
    workload: &'a Workload<'a>,
    key: &'a Key,
    set: &'a DriveSet,
    id: UploadId,
    start: Instant,
    start_tick: Tick,
    /// A presigned request states no signing time.
    is_presigned: bool,
    /// The latest acknowledged attempt of each part. It replaces earlier ones, also of equal content.
    acknowledged_versions: RefCell<BTreeMap<PartNumber, PartVersion>>,
}

/// Runs an upload without races, and returns whether it was published.
pub async fn upload_master(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    match Upload::create_with_parts(workload, key).await? {
        Some((upload, parts)) => upload.complete(&parts, false).await,
        None => Ok(false),
    }
}

/// The model knows no such content, so a read that finds it fails.
pub async fn complete_with_revoked_key(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let signer @ Some(_) = workload.revoked_keys.borrow().last().cloned() else { return Ok(()) };
    let Some((upload, parts)) = Upload::create_with_parts(workload, key).await? else {
        return Ok(());
    };
    let request = CompleteRequest::new(key.name.clone(), upload.id, build_part_list(&parts));
    let request = CompleteRequest { signer, ..request };
    let reply = workload.send_once(async move |it| it.node.gateway.complete_upload(request).await);
    ensure!(reply.await.result.is_err(), "a revoked key has completed upload {}", upload.id);
    Ok(())
}

pub async fn abort_upload(workload: &Workload<'_>, key: &Key, id: UploadId) -> Reply<()> {
    let name = key.name.clone();
    workload.send_once(async move |it| it.node.gateway.abort_upload(&name, id).await).await
}

pub async fn list_parts(
    workload: &Workload<'_>,
    key: &Key,
    id: UploadId,
) -> Reply<Vec<ListedPart>> {
    let name = key.name.clone();
    let send = move |connection: Connection| async move {
        Ok(connection
            .node
            .gateway
            .list_parts(&name, id)
            .await?
            .parts
            .iter()
            .map(Into::into)
            .collect())
    };
    workload.send_with_retries(send).await
}

impl<'a> Upload<'a> {
    async fn create(workload: &'a Workload<'a>, key: &'a Key) -> Result<Option<Self>> {
        let (start, name) = (Instant::now(), key.name.clone());
        let send =
            move |connection: Connection| async move { connection.create_upload(&name).await };
        let reply = workload.send_with_retries(send).await;
        let (start_tick, is_presigned) =
            (reply.interval.start, workload.world.random.generate_bool(0.2));
        let Some(id) = workload.accept_reply(&key.bucket, reply)? else { return Ok(None) };
        if id.get_set().is_some() {
            mark_rare_branch!("an upload is placed on another set than its home");
        }
        let set = workload.world.find_set(&key.name, id);
        let acknowledged_versions = RefCell::default();
        Ok(Some(Self {
            workload,
            key,
            set,
            id,
            start,
            start_tick,
            is_presigned,
            acknowledged_versions,
        }))
    }

    /// Returns an upload and its parts, if all were acknowledged.
    async fn create_with_parts(
        workload: &'a Workload<'a>,
        key: &'a Key,
    ) -> Result<Option<(Self, Vec<Payload>)>> {
        let Some(upload) = Self::create(workload, key).await? else { return Ok(None) };
        let parts = upload.generate_parts();
        Ok(upload.store_parts((1..).zip(&parts)).await?.then_some((upload, parts)))
    }

    fn generate_parts(&self) -> Vec<Payload> {
        let count = self.workload.world.random.generate_in(1..=4);
        (0..count).map(|_| self.workload.generate_payload()).collect()
    }

    /// Sends `parts` concurrently, and returns whether all were acknowledged.
    async fn store_parts(
        &self,
        parts: impl Iterator<Item = (PartNumber, &Payload)>,
    ) -> Result<bool> {
        let results =
            try_join_all(parts.map(|(number, part)| self.store_part(number, part))).await?;
        Ok(!results.contains(&false))
    }

    /// Sends `payload` with retries, and returns whether it was acknowledged.
    async fn store_part(&self, number: PartNumber, payload: &Payload) -> Result<bool> {
        let start = Instant::now();
        let send_attempt = async |attempt| {
            self.send_part(PartAttempt { attempt, ..self.sign_part(number, payload) }).await
        };
        if self.accept_result(retry_request(send_attempt).await)?.is_none() {
            return Ok(false);
        }
        let part = ListedPart { number, md5: payload.md5, checksum: None };
        self.check_durability("P1", &[part], start).map(|()| true)
    }

    fn sign_part(&self, number: PartNumber, payload: &Payload) -> PartAttempt {
        let signed_at = (!self.is_presigned).then(|| self.workload.world.get_timestamp());
        PartAttempt { number, payload: payload.clone(), is_valid: true, attempt: 1, signed_at }
    }

    async fn send_part(&self, part: PartAttempt) -> Result<(), StoreError> {
        let PartAttempt { number, payload, is_valid, attempt, signed_at } = part;
        let (contents, name, id) = (&self.workload.contents, self.key.name.clone(), self.id);
        contents.forget_part(id, number, Some(payload.md5));
        let body = payload.clone();
        let reply = self.workload.send_once(async move |mut connection| {
            connection.signed_at = signed_at;
            let write = |body| connection.upload_part(&name, (id, number), attempt, body);
            connection.write_payload(body, is_valid, write).await.map(|part| part.version)
        });
        let reply = reply.await;
        tracing::info!(%id, number, md5 = ?payload.md5[..2], is_valid, ?reply, "part");
        let version = reply.result?;
        let mut versions = self.acknowledged_versions.borrow_mut();
        versions.entry(number).and_modify(|it| *it = version.max(*it)).or_insert(version);
        contents.record_acknowledgement(&self.key.name, &payload, Some((id, number)), false);
        Ok(())
    }

    /// Like [`Workload::accept_result`]. A rule or the bucket's deletion may have ended the upload.
    fn accept_result<T>(&self, result: Result<T, StoreError>) -> Result<Option<T>> {
        if let Err(StoreError::NoSuchUpload | StoreError::NoSuchBucket) = result {
            let lifetime = Interval { start: self.start_tick, end: self.workload.advance_tick() };
            self.key.bucket.log.borrow_mut().vanished_uploads.push(lifetime);
            return Ok(None);
        }
        self.workload.accept_result(result)
    }

    /// Lets faults hit the upload, and requires that it still lists its acknowledged `parts`.
    async fn pause_and_check_parts(&self, parts: &[Payload]) -> Result<()> {
        sleep(self.workload.world.random.generate_delay(MAX_IDLE_TIME)).await;
        let (start, reply) = (Instant::now(), list_parts(self.workload, self.key, self.id).await);
        let Some(listed) = self.accept_result(reply.result)? else { return Ok(()) };
        ensure!(listed.iter().all(|it| it.number as usize <= parts.len()), "a part was never sent");
        let exceeds_fault_model = *self.set.last_excess_loss.lock() >= Some(self.start);
        for expected in build_part_list(parts).into_iter().filter(|part| !listed.contains(part)) {
            let version = self.acknowledged_versions.borrow().get(&expected.number).copied();
            let version = version.filter(|_| exceeds_fault_model);
            let shard_count =
                count_shards(self.set, UploadRef::new(&self.key.name, self.id), &expected, version)
                    .saturating_sub(self.set.find_state_losses(start).len());
            let actual = listed.iter().find(|part| part.number == expected.number);
            let is_excused = match actual {
                None => self.may_have_lost_parts() && shard_count < READ_QUORUM,
                // Outside the fault model, its files can equal those of an attempt that failed.
                Some(_) => exceeds_fault_model && shard_count <= SET_SIZE - READ_QUORUM,
            };
            ensure!(is_excused, "P2: upload {} lists {actual:?}, expected {expected:?}", self.id);
        }
        Ok(())
    }

    /// A part that was acknowledged at the write quorum survives the loss of only one member.
    fn may_have_lost_parts(&self) -> bool {
        self.set.find_losses(self.start).len() > WRITE_QUORUM - READ_QUORUM
    }

    /// Returns whether the upload was published. Only if it `has_rival` may it fail definitely.
    async fn complete(&self, parts: &[Payload], has_rival: bool) -> Result<bool> {
        let Self { workload, key, id, start, .. } = *self;
        // An identical concurrent request, whose result this request may report, begins now too.
        let race_start = Instant::now();
        workload.wait_for_race().await;
        let (content, listed) =
            (workload.contents.add_multipart(parts, start), build_part_list(parts));
        let request = CompleteRequest::new(key.name.clone(), id, listed.clone());
        let send =
            move |it: Connection| async move { it.node.gateway.complete_upload(request).await };
        let reply = workload.send_with_retries(send).await;
        record_publication(workload, key, &content, ObjectLock::default(), None, &reply)?;

        match reply.result {
            Err(StoreError::NoSuchUpload) if has_rival => Ok(false),
            Err(StoreError::InvalidPart { .. }) if has_rival || self.may_have_lost_parts() => {
                Ok(false)
            }
            Ok(_) => self.check_durability("P3", &listed, race_start).map(|()| true),
            result => self.accept_result(result).map(|_| false),
        }
    }

    /// Looks at the drives themselves: 9 of them must have had all of `parts` durable since `start`.
    fn check_durability(&self, promise: &str, parts: &[ListedPart], start: Instant) -> Result<()> {
        let upload = UploadRef::new(&self.key.name, self.id);
        let holders = find_durable_holders(self.set, upload, parts, start);
        ensure!(
            holders.len() >= WRITE_QUORUM,
            "{promise}: only members {holders:?} have synced the acknowledged parts of upload {}",
            self.id
        );
        Ok(())
    }
}

struct PartAttempt {
    number: PartNumber,
    payload: Payload,
    is_valid: bool,
    /// Counts from 1.
    attempt: u32,
    signed_at: Option<Timestamp>,
}

fn build_part_list(parts: &[Payload]) -> Vec<ListedPart> {
    let list_part =
        |(number, part): (_, &Payload)| ListedPart { number, md5: part.md5, checksum: None };
    (1..).zip(parts).map(list_part).collect()
}
