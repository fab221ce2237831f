//! PutObject, GetObject, DeleteObject and listing.

use anyhow::{Result, ensure};
use barrow_gateway::{ListEntry, ListRequest, PutRequest};
use barrow_linearizability::{Effect, KeyState};
use barrow_protocol::StoreError;
use barrow_protocol::records::{ETagPattern, WriteConditions};
use barrow_types::{ETag, ObjectInfo, ObjectKey};
use futures::TryStreamExt;
use tokio::time::Instant;

use super::client::{Payload, send_request};
use super::{Content, Workload};
use crate::holders::check_holders;
use crate::lost_objects::FileCopies;

pub enum ReadOutcome {
    Unavailable,
    NotFound,
    NoBucket,
    Found(Box<ObjectInfo>),
}

pub fn build_list_request(key: &ObjectKey) -> ListRequest {
    ListRequest { bucket: key.bucket.clone(), limit: 1000, ..ListRequest::default() }
}

impl Workload<'_> {
    pub(super) async fn put_object(&self, key: &ObjectKey) -> Result<()> {
        let (conditions, required) = self.choose_conditions(key).await?;
        let payload = Payload::generate(&self.world.random);
        let etag = ETag { md5: payload.md5, part_count: None };
        let content =
            self.add_content(Content { etag, bytes: payload.bytes.clone(), start: Instant::now() });
        let call = self.advance_tick();
        let request = PutRequest {
            key: key.clone(),
            attributes: Default::default(),
            conditions,
            invocation: self.choose_invocation(key, call),
            accepts_identical_object: false,
        };
        let send_attempt = async || {
            let (request, payload) = (request.clone(), payload.clone());
            send_request(self.world, async move |connection| {
                connection.put_object(request, payload).await
            })
            .await
        };
        let effect = Effect::Write { content, required };
        let result =
            self.run_invocation(key, effect, call, request.invocation, send_attempt).await?;
        match result {
            Err(StoreError::PreconditionFailed | StoreError::NoSuchKey) if required.is_some() => {
                self.count_event("conditional writes refused", 1);
            }
            result => {
                if self.accept_result(key, result)?.is_some() {
                    self.count_event("objects put", 1);
                }
            }
        }
        Ok(())
    }

    /// Makes some writes a compare-and-swap on what the client has just read.
    async fn choose_conditions(
        &self,
        key: &ObjectKey,
    ) -> Result<(WriteConditions, Option<KeyState>)> {
        let mut conditions = WriteConditions::default();
        if self.world.random.generate_bool(0.6) {
            return Ok((conditions, None));
        }
        let required = match self.head_object(key).await? {
            ReadOutcome::Found(object) => {
                conditions.if_match = Some(ETagPattern::OneOf(vec![object.etag.to_string()]));
                KeyState::Object(self.find_content(object.etag)?.0)
            }
            _ => {
                conditions.if_none_match = Some(ETagPattern::Any);
                KeyState::NoObject
            }
        };
        Ok((conditions, Some(required)))
    }

    pub async fn delete_object(&self, key: &ObjectKey) -> Result<()> {
        let call = self.advance_tick();
        let invocation = self.choose_invocation(key, call);
        let send_attempt = async || {
            let name = key.clone();
            send_request(self.world, async move |connection| {
                connection
                    .node
                    .gateway
                    .delete_object(&name, &Default::default(), invocation)
                    .await
                    .map(drop)
            })
            .await
        };
        let result =
            self.run_invocation(key, Effect::Delete, call, invocation, send_attempt).await?;
        self.accept_result(key, result).map(drop)
    }

    pub async fn head_object(&self, key: &ObjectKey) -> Result<ReadOutcome> {
        let (call, name) = (self.advance_tick(), key.clone());
        let result = send_request(self.world, async move |connection| {
            connection.node.gateway.get_object_info(&name).await
        })
        .await;
        if result == Err(StoreError::NoSuchKey) {
            self.record_reply(key, Effect::Read(None), call, None);
            return Ok(ReadOutcome::NotFound);
        }
        if result == Err(StoreError::NoSuchBucket) {
            self.record_reply(key, Effect::Confirm(KeyState::NoBucket), call, None);
            return self.accept_result(key, result).map(|_| ReadOutcome::NoBucket);
        }
        let Some(object) = self.accept_result(key, result)? else {
            return Ok(ReadOutcome::Unavailable);
        };
        self.record_reply(key, Effect::Read(Some(self.find_content(object.etag)?.0)), call, None);
        check_holders(self.world.find_set(key, object.upload_id), key, &object)?;
        Ok(ReadOutcome::Found(Box::new(object)))
    }

    /// Reads the whole object or a random range, and compares every byte.
    pub async fn get_object(&self, key: &ObjectKey, is_whole: bool) -> Result<ReadOutcome> {
        let outcome = self.head_object(key).await?;
        let ReadOutcome::Found(object) = &outcome else { return Ok(outcome) };
        let (content_id, content) = self.find_content(object.etag)?;
        let (random, expected) = (&self.world.random, content.bytes);
        ensure!(object.size == expected.len() as u64, "object {} has the wrong size", object.etag);
        let start = if is_whole { 0 } else { random.generate_in(..expected.len()) };
        let end =
            if is_whole { expected.len() } else { random.generate_in(start + 1..=expected.len()) };
        let copies =
            FileCopies::from_drives(self.world.find_set(key, object.upload_id), key, object)?;
        let (call, name, info) = (self.advance_tick(), key.clone(), object.clone());
        let result = send_request(self.world, async move |connection| {
            let key = connection.node.gateway.locate_upload(&name, info.upload_id).await?;
            let stream = key.set.read_object(key.register, &info, start as u64..end as u64).await?;
            stream.try_collect::<Vec<_>>().await
        })
        .await;
        if let Err(StoreError::ObjectLost { .. }) = result {
            copies.check_object_is_lost(content.start)?;
            // The files of a replaced object are deleted too, so this one must still be current.
            self.record_reply(key, Effect::Read(Some(content_id)), call, None);
            self.count_event("reads of lost objects", 1);
            return Ok(ReadOutcome::Unavailable);
        }
        let Some(chunks) = self.accept_result(key, result)? else {
            return Ok(ReadOutcome::Unavailable);
        };
        let is_exact = chunks.concat() == expected[start..end];
        ensure!(is_exact, "object {} has wrong bytes in {start}..{end}", object.etag);
        self.count_event("reads verified", 1);
        Ok(outcome)
    }

    pub async fn list_object(&self, key: &ObjectKey) -> Result<()> {
        let (call, request) = (self.advance_tick(), build_list_request(key));
        let result = send_request(self.world, async move |connection| {
            connection.node.gateway.list_objects(&request).await
        })
        .await;
        let Some(page) = self.accept_result(key, result)? else { return Ok(()) };
        let content = page.entries.iter().find_map(|entry| match entry {
            ListEntry::Key(name, summary) if *name == key.key => {
                Some(self.find_content(summary.etag))
            }
            _ => None,
        });
        self.record_reply(key, Effect::Read(content.transpose()?.map(|(id, _)| id)), call, None);
        Ok(())
    }
}
