//! `at-risk` and `delete-lost`.

use anyhow::Result;
use barrow_linearizability::Effect;
use barrow_maintenance::LostObjectDeletion;
use barrow_protocol::messages::RiskCursor;
use barrow_protocol::reports::KeyAtRisk;
use barrow_types::{ObjectInfo, SetId, VersionId, mark_rare_branch};

use super::get::{ReadOutcome, choose_version, head_version};
use crate::checks::lost_objects::FileCopies;
use crate::model::versions::VersionDeletion;
use crate::model::{Interval, Key};
use crate::workload::Workload;

pub async fn list_objects_at_risk(
    workload: &Workload<'_>,
    set: SetId,
) -> Result<Option<Vec<KeyAtRisk>>> {
    let reply = workload.send_once(async move |connection| {
        connection.node.cluster.refresh_map().await?;
        let (mut objects, mut next) = (Vec::new(), Some(RiskCursor::Object(String::new())));
        while let Some(start) = next {
            let page = connection.node.administration.list_keys_at_risk(set, start).await?.page;
            objects.extend(page.objects);
            next = page.next;
        }
        Ok(objects)
    });
    workload.accept_result(reply.await.result)
}

/// Runs `delete-lost` on any version, as an operator with an outdated list may.
pub async fn delete_if_lost(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let id = choose_version(workload, key);
    let ReadOutcome::Found(object) = head_version(workload, key, Some(id)).await? else {
        return Ok(());
    };
    delete_lost_object(workload, key, id, &object).await.map(drop)
}

/// The model allows the deletion only if the drives show that `object` is lost.
pub async fn delete_lost_object(
    workload: &Workload<'_>,
    key: &Key,
    id: VersionId,
    object: &ObjectInfo,
) -> Result<Option<LostObjectDeletion>> {
    let (name, upload_id) = (key.name.clone(), object.upload_id);
    let copies = FileCopies::from_drives(workload.world.find_set(&name, upload_id), &name, object)?;
    let reply = workload.send_once(async move |connection| {
        connection.node.administration.delete_lost_object(&name, upload_id).await
    });
    let reply = reply.await;
    tracing::info!(key = %key.name, %upload_id, ?reply, "delete-lost");
    let loss = copies.check_object_is_lost(workload.contents.find_content(object.etag)?.start);
    if loss.is_ok() && reply.find_effect_interval().is_some() {
        // Even after a success, the id `null` may have named another version by then.
        let interval = Interval::from_start(reply.interval.start);
        key.record_effect(Effect::Delete, interval);
        key.versions.borrow_mut().deletions.push(VersionDeletion {
            interval,
            id,
            bypasses_governance: true,
        });
    }
    if reply.result == Ok(LostObjectDeletion::Deleted) {
        mark_rare_branch!("delete-lost deletes an object");
        loss?;
    }
    workload.accept_reply(&key.bucket, reply)
}
