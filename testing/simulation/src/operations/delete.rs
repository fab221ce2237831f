//! DeleteObject, with and without a version id.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use barrow_linearizability::{Effect, KeyState};
use barrow_protocol::StoreError;
use barrow_protocol::records::{DeleteRequest, Deletion, ETagPattern};
use barrow_types::{ObjectLock, VersionId, mark_rare_branch};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::get::{ReadOutcome, choose_version, head_version};
use crate::client::{Connection, Reply};
use crate::model::Key;
use crate::model::contents::Content;
use crate::model::versions::{VersionDeletion, VersionWrite};
use crate::workload::Workload;

/// A key is busy from 64 answers. `Invocations::count` omits those to calls that reuse an id.
const BUSY_KEY_CALL_COUNT: usize = 32;

pub async fn delete_object(workload: &Workload<'_>, key: &Key) -> Result<Option<Deletion>> {
    delete_current_object(workload, key, None).await
}

/// One or two clients delete the object that has just been read, with `If-Match`.
pub async fn delete_conditionally(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let ReadOutcome::Found(object) = head_version(workload, key, None).await? else {
        return Ok(());
    };
    let content = workload.contents.find_content(object.etag)?;
    let clients = (0..workload.world.random.generate_in(1..=2)).map(async |_| {
        workload.wait_for_race().await;
        delete_current_object(workload, key, Some(&content)).await
    });
    try_join_all(clients).await.map(drop)
}

async fn delete_current_object(
    workload: &Workload<'_>,
    key: &Key,
    required: Option<&Content>,
) -> Result<Option<Deletion>> {
    let mut request = DeleteRequest::default();
    request.conditions.if_match = required.map(|it| ETagPattern::OneOf(vec![it.etag.to_string()]));
    let effect = required.map_or(Effect::Delete, |it| Effect::DeleteIfMatch(it.id));
    let reply = send_deletion(workload, key, request, effect).await?;
    if let (Err(StoreError::PreconditionFailed | StoreError::NoSuchKey), Some(content)) =
        (&reply.result, required)
    {
        mark_rare_branch!("a conditional deletion is refused");
        key.record_effect(Effect::Exclude(KeyState::Object(content.id)), reply.interval);
        return Ok(None);
    }
    record_marker(key, &reply);
    workload.accept_reply(&key.bucket, reply)
}

/// Records the delete marker that a deletion without a version id may have added.
pub(super) fn record_marker(key: &Key, reply: &Reply<Deletion>) {
    if let Some(interval) = reply.find_effect_interval() {
        let id = reply.result.as_ref().ok().map(|it| it.version.unwrap_or(VersionId::Null));
        let write = VersionWrite {
            interval,
            content: None,
            id,
            lock: ObjectLock::default(),
            may_remove_objects: true,
        };
        key.versions.borrow_mut().record_write(write);
    }
}

pub async fn delete_any_version(workload: &Workload<'_>, key: &Key) -> Result<Option<Deletion>> {
    let bypasses_governance = workload.world.random.generate_bool(0.3);
    delete_version(workload, key, choose_version(workload, key), bypasses_governance).await
}

pub async fn delete_version(
    workload: &Workload<'_>,
    key: &Key,
    id: VersionId,
    bypasses_governance: bool,
) -> Result<Option<Deletion>> {
    let request = DeleteRequest { version: Some(id), bypasses_governance, ..Default::default() };
    let reply = send_deletion(workload, key, request, Effect::Delete).await?;
    let create_deletion = |interval| VersionDeletion { interval, id, bypasses_governance };
    key.versions.borrow_mut().deletions.extend(reply.find_effect_interval().map(create_deletion));
    if matches!(reply.result, Err(StoreError::Locked | StoreError::RetentionUncertain)) {
        mark_rare_branch!("a lock refuses a deletion");
        key.versions.borrow_mut().refused_deletions.push(create_deletion(reply.interval));
        return Ok(None);
    }
    workload.accept_reply(&key.bucket, reply)
}

async fn send_deletion(
    workload: &Workload<'_>,
    key: &Key,
    request: DeleteRequest,
    effect: Effect,
) -> Result<Reply<Deletion>> {
    let (name, id) = (key.name.clone(), request.version);
    let marker_flags = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_flags = marker_flags.clone();
    let send = move |connection: Connection, invocation| async move {
        let deletion = connection.node.gateway.delete_object(&name, &request, invocation).await?;
        recorded_flags.lock().insert(deletion.is_delete_marker);
        // A busy key does not log the deletion of a unique id, whose repetition changes nothing.
        let is_unique = matches!(id, Some(VersionId::Unique { .. }));
        Ok(Deletion { is_delete_marker: deletion.is_delete_marker && !is_unique, ..deletion })
    };
    let reply = workload.run_call(&key.invocations, send).await?;
    tracing::info!(key = %key.name, ?id, ?reply, "deletion");
    let may_be_busy = key.invocations.count.get() >= BUSY_KEY_CALL_COUNT;
    ensure!(
        may_be_busy || marker_flags.lock().len() <= 1,
        "the answers to one deletion of {id:?} differ in is_delete_marker"
    );
    if let Some(interval) = reply.find_effect_interval() {
        key.record_effect(effect, interval);
    }
    Ok(reply)
}
