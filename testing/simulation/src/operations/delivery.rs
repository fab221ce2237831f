//! Changes of a bucket's notification and replication rules.

use anyhow::Result;
use barrow_protocol::records::{Destination, NotificationRule, ReplicationRule};

use super::settings::{Setting, change_setting};
use crate::model::{Bucket, Key};
use crate::wait::wait_for_answer;
use crate::workload::Workload;
use crate::world::{REMOTE_NAME, WEBHOOK_NAME};

/// Must precede the bucket's first write.
pub async fn add_notification_rule(workload: &Workload<'_>, bucket: &Bucket) -> Result<()> {
    let families = ["ObjectCreated", "ObjectRemoved", "LifecycleExpiration", "Replication"];
    let event_patterns = families.map(|family| format!("s3:{family}:*")).into();
    let rule =
        NotificationRule { webhook: WEBHOOK_NAME.into(), event_patterns, ..Default::default() };
    let result =
        change_delivery_rules(workload, bucket, Setting::Notifications(vec![rule])).await?;
    // A deleted bucket loses its rules.
    bucket.has_all_events.set(result.is_some() && !bucket.is_deletable);
    Ok(())
}

/// Must precede the bucket's first write with versioning.
pub async fn replicate_new_versions(workload: &Workload<'_>, bucket: &Bucket) -> Result<()> {
    let setting = Setting::Replication(vec![create_rule(workload, bucket)]);
    change_delivery_rules(workload, bucket, setting).await.map(drop)
}

pub async fn replicate_existing_versions(workload: &Workload<'_>, key: &Key) -> Result<()> {
    key.bucket.may_reorder_copies.set(true);
    let rule =
        ReplicationRule { copies_existing_objects: true, ..create_rule(workload, &key.bucket) };
    change_delivery_rules(workload, &key.bucket, Setting::Replication(vec![rule])).await.map(drop)
}

/// Removes the rules for a moment, which drops the pending copies.
pub async fn interrupt_replication(workload: &Workload<'_>, key: &Key) -> Result<()> {
    change_delivery_rules(workload, &key.bucket, Setting::Replication(Vec::new())).await?;
    workload.wait_for_race().await;
    replicate_existing_versions(workload, key).await
}

pub async fn remove_delivery_rules(workload: &Workload<'_>) -> Result<()> {
    for bucket in workload.list_buckets().filter(|bucket| bucket.has_had_delivery_rules.take()) {
        // The final check can add a replication rule, and its changes have no events.
        bucket.has_all_events.set(false);
        for setting in [Setting::Notifications(Vec::new()), Setting::Replication(Vec::new())] {
            let remove = async || change_setting(workload, bucket, setting.clone()).await;
            wait_for_answer("the bucket has no delivery rules", remove).await?;
        }
    }
    Ok(())
}

pub fn create_rule(workload: &Workload<'_>, bucket: &Bucket) -> ReplicationRule {
    ReplicationRule {
        is_enabled: true,
        destination: Destination { remote: REMOTE_NAME.into(), bucket: bucket.name.clone() },
        copies_delete_markers: workload.world.random.generate_bool(0.7),
        ..Default::default()
    }
}

/// Also reloads the nodes with targets that permit `bucket`.
pub async fn change_delivery_rules(
    workload: &Workload<'_>,
    bucket: &Bucket,
    setting: Setting,
) -> Result<Option<()>> {
    let world = workload.world;
    if !bucket.has_had_delivery_rules.replace(true) {
        world.targets.permit_bucket(&bucket.name);
        for endpoint in world.network.endpoints.lock().values() {
            endpoint.node.delivery.set_targets(world.targets.create_clients());
        }
    }
    change_setting(workload, bucket, setting).await
}
