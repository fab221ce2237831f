//! One multipart upload, with replaced parts and races at its end (P1, P2, P3, P6).

use anyhow::{Result, ensure};
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_linearizability::Effect;
use barrow_protocol::StoreError;
use barrow_types::{
    ETag, MemberSet, ObjectKey, PartNumber, READ_QUORUM, SET_SIZE, UploadId, UploadRef,
    WRITE_QUORUM,
};
use futures::future::try_join_all;
use md5::{Digest, Md5};
use tokio::time::Instant;

use super::client::{Payload, retry_request, send_request};
use super::{Content, Workload};
use crate::files::{count_shards, find_durable_holders};
use crate::world::DriveSet;

struct Upload<'a> {
    workload: &'a Workload<'a>,
    key: &'a ObjectKey,
    set: &'a DriveSet,
    id: UploadId,
    start: Instant,
}

impl Workload<'_> {
    pub(super) async fn run_upload(&self, key: &ObjectKey) -> Result<()> {
        match self.upload_parts(key).await? {
            Some((upload, parts)) => upload.race_to_end(&parts).await,
            None => Ok(()),
        }
    }

    /// Runs an upload without races, and returns whether it was published.
    pub async fn upload_master(&self, key: &ObjectKey) -> Result<bool> {
        match self.upload_parts(key).await? {
            Some((upload, parts)) => upload.complete(&parts, false).await,
            None => Ok(false),
        }
    }

    pub async fn abort_upload(&self, key: &ObjectKey, id: UploadId) -> Result<(), StoreError> {
        let key = key.clone();
        send_request(self.world, async move |connection| {
            connection.node.gateway.abort_upload(&key, id).await
        })
        .await
    }

    /// Creates an upload, and returns it with the last acknowledged body of each part.
    async fn upload_parts<'a>(
        &'a self,
        key: &'a ObjectKey,
    ) -> Result<Option<(Upload<'a>, Vec<Payload>)>> {
        let start = Instant::now();
        let result = retry_request(async |_| {
            let key = key.clone();
            send_request(self.world, async move |connection| connection.create_upload(&key).await)
                .await
        })
        .await;
        let Some(id) = self.accept_result(key, result)? else { return Ok(None) };
        let upload = Upload { workload: self, key, set: self.world.find_set(key, id), id, start };
        self.count_event("uploads on another set than the home", id.get_set().is_some().into());
        let numbers = 1..=self.world.random.generate_in(1..=4) as PartNumber;
        let parts = try_join_all(numbers.map(|number| upload.write_part(number))).await?;
        Ok(parts.into_iter().collect::<Option<_>>().map(|parts| (upload, parts)))
    }
}

impl Upload<'_> {
    /// May send other bodies before the returned one, and bodies that fail definitely after it.
    async fn write_part(&self, number: PartNumber) -> Result<Option<Payload>> {
        let random = &self.workload.world.random;
        if random.generate_bool(0.4) {
            let result = self.send_part(number, &Payload::generate(random), true, 1).await;
            self.workload.accept_result(self.key, result)?;
        }
        let Some(mut payload) = self.store_body(number, Payload::generate(random)).await? else {
            return Ok(None);
        };
        if random.generate_bool(0.15) {
            let result = self.send_part(number, &Payload::generate(random), false, 1).await;
            ensure!(result.is_err(), "an invalid body of part {number} was acknowledged");
        }
        if random.generate_bool(0.3) {
            let replacement = Payload::generate(random);
            match self.send_part(number, &replacement, true, 1).await {
                Ok(()) => payload = replacement,
                Err(StoreError::OutcomeUnknown) => return self.store_body(number, payload).await,
                // ListParts and Complete will show whether it has taken effect after all.
                result => {
                    self.workload.accept_result(self.key, result)?;
                    self.workload.count_event("replacements refused", 1);
                }
            }
        }
        Ok(Some(payload))
    }

    /// Sends `payload` with retries, and returns it if it was acknowledged.
    async fn store_body(&self, number: PartNumber, payload: Payload) -> Result<Option<Payload>> {
        let start = Instant::now();
        let result =
            retry_request(async |attempt| self.send_part(number, &payload, true, attempt).await)
                .await;
        if self.workload.accept_result(self.key, result)?.is_none() {
            return Ok(None);
        }
        self.workload.count_event("parts acknowledged", 1);
        self.check_durability(
            "P1",
            &[ListedPart { number, md5: payload.md5, checksum: None }],
            start,
        )?;
        Ok(Some(payload))
    }

    async fn send_part(
        &self,
        number: PartNumber,
        payload: &Payload,
        is_valid: bool,
        attempt: u32,
    ) -> Result<(), StoreError> {
        let (key, id, payload) = (self.key.clone(), self.id, payload.clone());
        let etag = ETag { md5: payload.md5, part_count: None };
        let result = send_request(self.workload.world, async move |connection| {
            let body = connection.open_body(payload, is_valid);
            connection.upload_part(&key, (id, number), attempt, body).await.map(|part| part.version)
        })
        .await;
        tracing::info!(%id, number, %etag, is_valid, ?result, "part");
        result.map(drop)
    }

    async fn race_to_end(&self, parts: &[Payload]) -> Result<()> {
        let random = &self.workload.world.random;
        if random.generate_bool(0.5) {
            // Lets faults hit an upload whose parts are all acknowledged.
            tokio::time::sleep(random.generate_delay(crate::MAX_ROUND_WINDOW)).await;
            self.check_listed_parts(parts).await?;
        }
        match random.generate_in(..8) {
            0 | 1 => {
                let outcomes = futures::try_join!(self.complete(parts, true), self.abort())?;
                ensure!(
                    outcomes != (true, true),
                    "P6: upload {} was completed and aborted",
                    self.id
                );
            }
            2 if parts.len() > 1 => {
                let outcomes = futures::try_join!(
                    self.complete(parts, true),
                    self.complete(&parts[..1], true)
                )?;
                ensure!(outcomes != (true, true), "upload {} was completed in two ways", self.id);
            }
            3 => {
                let replacement = async {
                    self.workload.wait_for_race().await;
                    Ok(self.send_part(1, &Payload::generate(random), true, 1).await.is_ok())
                };
                let outcomes = futures::try_join!(self.complete(parts, true), replacement)?;
                ensure!(outcomes != (true, true), "P2: upload {} has a replaced part", self.id);
            }
            4 => _ = futures::try_join!(self.complete(parts, false), self.complete(parts, false))?,
            _ => _ = self.complete(parts, false).await?,
        }
        self.workload.get_object(self.key, true).await.map(drop)
    }

    async fn check_listed_parts(&self, parts: &[Payload]) -> Result<()> {
        let (key, id) = (self.key.clone(), self.id);
        let result = send_request(self.workload.world, async move |connection| {
            connection.node.gateway.list_parts(&key, id).await
        })
        .await;
        let Some(listed) = self.workload.accept_result(self.key, result)? else { return Ok(()) };
        let mut actual: Vec<_> = listed.parts.iter().map(|part| (part.number, part.md5)).collect();
        let mut expected = Vec::new();
        for part in build_part_list(parts) {
            if actual.contains(&(part.number, part.md5)) || !self.is_lost_beyond_tolerance(&part) {
                expected.push((part.number, part.md5));
            } else {
                self.workload.count_event("parts unlisted after over 4 losses at a time", 1);
                actual.retain(|&(number, _)| number != part.number);
            }
        }
        ensure!(actual == expected, "P2: upload {id} does not list its last acknowledged bodies");
        Ok(())
    }

    /// Returns whether faults outside the fault model have left `part` with so few shards that its
    /// files equal those of an attempt that was never acknowledged.
    fn is_lost_beyond_tolerance(&self, part: &ListedPart) -> bool {
        *self.set.last_excess_loss.lock() >= Some(self.start)
            && count_shards(self.set, UploadRef::new(self.key, self.id), part)
                <= SET_SIZE - READ_QUORUM
    }

    /// Returns whether the upload was published. Only if it `has_rival` may it fail definitely.
    async fn complete(&self, parts: &[Payload], has_rival: bool) -> Result<bool> {
        let Self { workload, key, set, id, start } = *self;
        // An identical rival, whose result this request may report, begins now too.
        let race_start = Instant::now();
        workload.wait_for_race().await;
        let md5 = Md5::digest(parts.iter().flat_map(|part| part.md5).collect::<Vec<_>>()).into();
        let etag = ETag { md5, part_count: Some(parts.len() as u16) };
        let bytes = parts.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat().into();
        let content = workload.add_content(Content { etag, bytes, start });
        let listed = build_part_list(parts);

        let call = workload.advance_tick();
        let result = retry_request(async |_| {
            let request = CompleteRequest::new(key.clone(), id, listed.clone());
            send_request(workload.world, async move |connection| {
                connection.node.gateway.complete_upload(request).await
            })
            .await
        })
        .await;
        let effect = Effect::Write { content, required: None };
        workload.record_reply(key, effect, call, result.as_ref().err());

        // A part that was acknowledged at the write quorum cannot survive more losses than this.
        let may_be_lost = set.find_state_losses(start).len() > WRITE_QUORUM - READ_QUORUM;
        match &result {
            Err(StoreError::NoSuchUpload) if has_rival => return Ok(false),
            Err(StoreError::InvalidPart { .. }) if has_rival || may_be_lost => return Ok(false),
            _ => {}
        }
        let Some(object) = workload.accept_result(key, result)? else { return Ok(false) };
        ensure!(object.etag == etag, "upload {id} has ETag {}, expected {etag}", object.etag);
        workload.count_event("uploads completed", 1);
        self.check_durability("P3", &listed, race_start).map(|()| true)
    }

    async fn abort(&self) -> Result<bool> {
        self.workload.wait_for_race().await;
        let is_aborted = match self.workload.abort_upload(self.key, self.id).await {
            Err(StoreError::NoSuchUpload) => false,
            result => self.workload.accept_result(self.key, result)?.is_some(),
        };
        self.workload.count_event("races won by Abort", is_aborted.into());
        Ok(is_aborted)
    }

    /// Looks at the drives themselves: 9 of them must have had all of `parts` durable since `start`.
    fn check_durability(&self, promise: &str, parts: &[ListedPart], start: Instant) -> Result<()> {
        let upload = UploadRef::new(self.key, self.id);
        let holders: MemberSet = find_durable_holders(self.set, upload, parts, start);
        ensure!(
            holders.len() >= WRITE_QUORUM,
            "{promise}: only members {holders:?} have synced the acknowledged parts of upload {}",
            self.id
        );
        Ok(())
    }
}

fn build_part_list(parts: &[Payload]) -> Vec<ListedPart> {
    let list_part =
        |(number, part): (_, &Payload)| ListedPart { number, md5: part.md5, checksum: None };
    (1..).zip(parts).map(list_part).collect()
}
