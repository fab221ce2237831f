//! An owner's changes race with the expiry of versions.

use anyhow::Result;
use barrow_protocol::records::AttributeChange;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};

use super::attributes::{change_attributes, has_object_lock};
use super::list::list_key_versions;
use super::preemption::preempt_node;
use super::put::put_object;
use super::settings::{Setting, change_setting};
use crate::checks::expiry::create_rule;
use crate::model::Key;
use crate::workload::Workload;

const MAX_HOLD_COUNT: usize = 4;

/// Enables versioning and a rule for a new object, and stops the expiry when that is due.
pub async fn start_and_stop_expiry(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let day = workload.world.parameters.config.garbage.lifecycle_day;
    let change = |setting| change_setting(workload, &key.bucket, setting);
    let has_lock = change(Setting::IsVersioningEnabled(false)).await?.is_none();
    let due_time = Instant::now() + day;
    put_object(workload, key).await?;
    match has_lock {
        true => _ = put_object(workload, key).await?,
        false => _ = change(Setting::IsVersioningEnabled(true)).await?,
    }
    // With one action, the model can tell which has removed a version.
    let mut rule = create_rule(1);
    rule.noncurrent_days.take_if(|_| !has_lock);
    change(Setting::Rules(vec![rule])).await?;
    sleep_until(due_time).await;
    preempt_node(workload, key, Instant::now() + day, stop_expiry(workload, key)).await
}

/// An owner removes the rules, and then whatever has kept them from deleting versions for good.
pub async fn stop_expiry(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let has_lock = has_object_lock(workload, key);
    let versions = if has_lock { list_key_versions(workload, key).await? } else { None };
    let set_holds = async |is_held| {
        let objects =
            versions.iter().flatten().rev().filter(|it| it.object.is_some()).take(MAX_HOLD_COUNT);
        let changes = objects.map(|it| {
            change_attributes(workload, key, Some(it.id), AttributeChange::LegalHold(is_held))
        });
        try_join_all(changes).await
    };
    if workload.world.random.generate_bool(0.5) {
        set_holds(true).await?;
    }
    change_setting(workload, &key.bucket, Setting::Rules(Vec::new())).await?;
    if !has_lock {
        change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(false)).await?;
    }
    set_holds(false).await.map(drop)
}
