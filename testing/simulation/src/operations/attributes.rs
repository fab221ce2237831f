//! Changes of a version's legal hold, retention and tags.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use barrow_protocol::StoreError;
use barrow_protocol::records::AttributeChange;
use barrow_types::{Retention, RetentionMode, Timestamp, VersionId};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::get::{choose_version, head_version, record_absence};
use crate::client::Connection;
use crate::model::{Interval, Key};
use crate::workload::Workload;
use crate::world::World;

const MAX_RETENTION: Duration = Duration::from_secs(60);
const LONG_RETENTION: Duration = Duration::from_hours(2);
/// A delayed attempt must be recognized after this many other calls.
const BURST_LENGTH: usize = 60;
const BURST_INTERVAL: Duration = Duration::from_millis(40);

/// Returns whether the bucket of `key` may have object lock now.
pub fn has_object_lock(workload: &Workload<'_>, key: &Key) -> bool {
    let future = Interval::from_start(workload.advance_tick());
    key.bucket.log.borrow().object_lock.may_satisfy(future, Option::is_some)
}

pub fn generate_retention(world: &World) -> Retention {
    let mode = world.random.choose_item(&[RetentionMode::Governance, RetentionMode::Compliance]);
    // A retention that outlasts the run can be bypassed, so that a lost object can be deleted.
    let is_long = mode == RetentionMode::Governance && world.random.generate_bool(0.7);
    let duration =
        if is_long { LONG_RETENTION } else { world.random.generate_offset(MAX_RETENTION) };
    let duration_ms = duration.as_millis() as u64;
    Retention { mode, until: Timestamp(world.get_timestamp().0 + duration_ms) }
}

/// Returns tags that no other request sets.
pub fn generate_tags(workload: &Workload<'_>) -> BTreeMap<String, String> {
    [("tick".to_owned(), workload.advance_tick().to_string())].into()
}

/// Returns `None` for the current version.
fn choose_target(workload: &Workload<'_>, key: &Key) -> Option<VersionId> {
    workload.world.random.generate_bool(0.7).then(|| choose_version(workload, key))
}

pub async fn change_lock(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (random, id) = (&workload.world.random, choose_target(workload, key));
    let change = match random.generate_bool(0.7) {
        true => AttributeChange::LegalHold(random.generate_bool(0.5)),
        false => AttributeChange::Retention {
            retention: random.generate_bool(0.8).then(|| generate_retention(workload.world)),
            bypasses_governance: random.generate_bool(0.5),
        },
    };
    change_attributes(workload, key, id, change).await?;
    head_version(workload, key, id).await.map(drop)
}

pub async fn change_tags(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let id = choose_target(workload, key);
    // After 128 later calls an answer loses its version id, which the model needs.
    let may_burst = key.invocations.count.get() < BURST_LENGTH / 2;
    let count =
        if may_burst && workload.world.random.generate_bool(0.3) { BURST_LENGTH } else { 1 };
    key.invocations.count.update(|it| it + count / 2);
    let changes = (0..count).map(async |index| {
        sleep(BURST_INTERVAL * index as u32).await;
        change_attributes(workload, key, id, AttributeChange::Tags(generate_tags(workload))).await
    });
    try_join_all(changes).await?;
    head_version(workload, key, id).await.map(drop)
}

/// Returns `None` unless the call gets a final answer.
pub async fn change_attributes(
    workload: &Workload<'_>,
    key: &Key,
    id: Option<VersionId>,
    change: AttributeChange,
) -> Result<Option<()>> {
    let (name, sent_change) = (key.name.clone(), change.clone());
    let send = move |connection: Connection, invocation| async move {
        connection.node.gateway.change_attributes(&name, id, &sent_change, invocation, None).await
    };
    let reply = workload.run_call(&key.invocations, send).await?;
    tracing::info!(key = %key.name, ?id, ?change, ?reply, "attribute change");
    let target = reply.result.as_ref().map_or(id, |it| Some(it.unwrap_or(VersionId::Null)));
    let is_retention = matches!(change, AttributeChange::Retention { .. });
    key.versions
        .borrow_mut()
        .changes
        .extend(reply.find_effect_interval().map(|it| (it, target, change)));
    match reply.result {
        Err(StoreError::Locked | StoreError::RetentionUncertain) if is_retention => {}
        Err(StoreError::ObjectLockDisabled) => {
            key.bucket.log.borrow_mut().object_lock.record_read(reply.interval, None);
        }
        _ if record_absence(workload, key, id, &reply) => {}
        result => return workload.accept_result(result.map(drop)),
    }
    Ok(Some(()))
}
