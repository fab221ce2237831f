//! PutObject.

use anyhow::{Result, ensure};
use barrow_gateway::PutRequest;
use barrow_linearizability::{Effect, KeyState};
use barrow_protocol::StoreError;
use barrow_protocol::records::{ETagPattern, PublishedObject, WriteConditions};
use barrow_types::{ObjectAttributes, ObjectLock, VersionId, mark_rare_branch};

use super::attributes::{generate_retention, has_object_lock};
use super::get::{ReadOutcome, head_version};
use crate::checks::redundancy::check_durability;
use crate::client::{Connection, Payload, Reply};
use crate::model::Key;
use crate::model::contents::Content;
use crate::model::versions::VersionWrite;
use crate::workload::Workload;

pub async fn put_object(workload: &Workload<'_>, key: &Key) -> Result<Option<PublishedObject>> {
    let (world, mut lock) = (workload.world, ObjectLock::default());
    if has_object_lock(workload, key) {
        lock.legal_hold = world.random.generate_bool(0.2).then_some(true);
        lock.retention = world.random.generate_bool(0.4).then(|| generate_retention(world));
    }
    send_object(workload, key, lock, None).await
}

/// A compare-and-swap on what the client has just read.
pub async fn put_conditionally(
    workload: &Workload<'_>,
    key: &Key,
) -> Result<Option<PublishedObject>> {
    let mut conditions = WriteConditions::default();
    let previous = head_version(workload, key, None).await?;
    let required = match &previous {
        ReadOutcome::Found(object) => {
            conditions.if_match = Some(ETagPattern::OneOf(vec![object.etag.to_string()]));
            KeyState::Object(workload.contents.find_content(object.etag)?.id)
        }
        _ => {
            conditions.if_none_match = Some(ETagPattern::Any);
            // As for an access key without the right to overwrite.
            conditions.protects_null_version = true;
            KeyState::NoObject
        }
    };
    let published =
        send_object(workload, key, ObjectLock::default(), Some((conditions, required))).await?;
    if let (ReadOutcome::Found(previous), Some(published)) = (previous, &published)
        && let ReadOutcome::Found(current) = head_version(workload, key, None).await?
        && current.etag == published.etag
        && !workload.world.may_have_wrong_set_clock()
    {
        let (previous, current) = (previous.modified, current.modified);
        ensure!(current > previous, "{current:?} replaces {previous:?}");
    }
    Ok(published)
}

/// `condition` has the request's conditions, and the state that they require.
pub async fn send_object(
    workload: &Workload<'_>,
    key: &Key,
    lock: ObjectLock,
    condition: Option<(WriteConditions, KeyState)>,
) -> Result<Option<PublishedObject>> {
    send_payload(workload, key, workload.generate_payload(), lock, condition).await
}

pub(super) async fn send_payload(
    workload: &Workload<'_>,
    key: &Key,
    payload: Payload,
    lock: ObjectLock,
    condition: Option<(WriteConditions, KeyState)>,
) -> Result<Option<PublishedObject>> {
    let (conditions, required) = condition.unzip();
    let content = workload.contents.add_single_part(payload.clone());
    let request = PutRequest {
        attributes: ObjectAttributes { lock, ..Default::default() },
        conditions: conditions.unwrap_or_default(),
        ..PutRequest::new(key.name.clone())
    };
    let send = move |connection: Connection, invocation| async move {
        connection.put_object(PutRequest { invocation, ..request }, payload).await
    };
    let reply = workload.run_call(&key.invocations, send).await?;
    record_publication(workload, key, &content, lock, required, &reply)?;
    match (&reply.result, required) {
        (Err(StoreError::PreconditionFailed | StoreError::NoSuchKey), Some(state)) => {
            mark_rare_branch!("a conditional write is refused");
            key.record_effect(Effect::Exclude(state), reply.interval);
            Ok(None)
        }
        (Err(StoreError::NullVersionProtected), Some(KeyState::NoObject)) => Ok(None),
        (Err(StoreError::ObjectLockDisabled), _) => {
            key.bucket.log.borrow_mut().object_lock.record_read(reply.interval, None);
            Ok(None)
        }
        (result, _) => {
            if result.is_ok() {
                check_durability(workload.world, &content)?;
            }
            workload.accept_reply(&key.bucket, reply)
        }
    }
}

/// Records the `reply` to a PutObject or a Complete of `content`.
pub(super) fn record_publication(
    workload: &Workload<'_>,
    key: &Key,
    content: &Content,
    lock: ObjectLock,
    required: Option<KeyState>,
    reply: &Reply<PublishedObject>,
) -> Result<()> {
    tracing::info!(key = %key.name, content = content.id, etag = %content.etag, ?reply, "write");
    let Some(interval) = reply.find_effect_interval() else { return Ok(()) };
    let id = reply.result.as_ref().ok().map(|object| object.version.unwrap_or(VersionId::Null));
    key.record_effect(Effect::Write { content: content.id, required }, interval);
    key.versions.borrow_mut().record_write(VersionWrite {
        interval,
        content: Some(content.id),
        id,
        lock,
        may_remove_objects: required != Some(KeyState::NoObject),
    });
    if let Ok(PublishedObject { etag, .. }) = reply.result {
        ensure!(etag == content.etag, "the reply has ETag {etag}, expected {}", content.etag);
        for part in &content.parts {
            workload.contents.record_acknowledgement(&key.name, part, None, content.is_inline());
        }
    }
    Ok(())
}
