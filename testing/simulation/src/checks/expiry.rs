//! A rule removes every unlocked version with its files, after which the bucket can be deleted.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use barrow_protocol::records::{AttributeChange, Expiration, LifecycleRule};
use barrow_types::{ObjectLock, WRITE_QUORUM, mark_rare_branch};
use tokio::time::sleep;

use super::convergence::{StoredObject, check_convergence, list_stored_objects};
use super::full_sets::{SPACE_CHECK_DELAY, fill_set};
use crate::model::Bucket;
use crate::operations::attributes::change_attributes;
use crate::operations::buckets::{create_bucket, delete_bucket};
use crate::operations::delete::delete_object;
use crate::operations::settings::{Setting, change_setting};
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{CAPACITY_BYTES, Disruption, Disruptions, FULL_DRIVE_FREE_BYTES, World};

/// With a longer day of lifecycle rules, expiring everything takes too much CPU time.
pub const MAX_EXPIRY_DAY: Duration = Duration::from_secs(10);

/// Expires everything after `days`.
pub fn create_rule(days: u32) -> LifecycleRule {
    LifecycleRule {
        is_enabled: true,
        expiration: Some(Expiration::Days(days)),
        noncurrent_days: Some(days),
        incomplete_upload_days: Some(days),
        ..LifecycleRule::default()
    }
}

pub async fn check_expiry(workload: &Workload<'_>, bucket: &Bucket) -> Result<()> {
    let set_rule =
        async || change_setting(workload, bucket, Setting::Rules(vec![create_rule(1)])).await;
    wait_for_answer("the rule is stored", set_rule).await?;
    if workload.world.random.generate_bool(0.3) {
        // The versions that these markers replace may find no space for their own registers.
        workload.world.has_had_faults.set(true);
        workload.world.sets.iter().for_each(|set| fill_set(set, FULL_DRIVE_FREE_BYTES[2]));
        sleep(SPACE_CHECK_DELAY).await;
        for key in workload.list_keys(bucket) {
            delete_object(workload, key).await?;
        }
    }
    let rule = block_first_member(workload.world);
    let locked = wait_until("only locked versions remain", async || {
        let Some(mut objects) = list_stored_objects(workload).await? else {
            return Ok(Err(anyhow!("the versions cannot be listed")));
        };
        objects.retain(|object| object.key.name.bucket == bucket.name);
        let now = workload.world.get_timestamp();
        Ok(match objects.iter().find(|it| it.info.attributes.lock.permits_deletion(now, false)) {
            Some(object) => Err(anyhow!("version {} of {} exists", object.id, object.key.name)),
            None => Ok(objects),
        })
    })
    .await?;
    rule.into_iter().for_each(|id| workload.world.network.rules.remove_rule(id));
    workload.world.sets.iter().for_each(|set| fill_set(set, CAPACITY_BYTES));
    workload.check_replies()?;
    for StoredObject { key, id, info } in locked {
        mark_rare_branch!("a locked version outlives a rule");
        let ObjectLock { retention, legal_hold } = info.attributes.lock;
        let release = legal_hold.map(|_| AttributeChange::LegalHold(false));
        let bypass = retention
            .map(|_| AttributeChange::Retention { retention: None, bypasses_governance: true });
        for change in release.into_iter().chain(bypass) {
            let unlock = async || change_attributes(workload, key, Some(id), change.clone()).await;
            wait_for_answer("the lock is removed", unlock).await?;
        }
    }
    let deletion =
        wait_for_answer("the bucket is deleted", async || delete_bucket(workload, bucket).await);
    deletion.await.context("a rule expires everything")?;
    wait_for_answer("the bucket exists", async || create_bucket(workload, bucket).await).await?;
    check_convergence(workload).await.map(drop)
}

/// Sometimes the member that applies the rules answers calls but can send none, so that another must
/// take over. Returns the id of that network rule.
fn block_first_member(world: &World) -> Option<usize> {
    let node = world.sets[0].get_node(0);
    let keeps_quorum =
        world.sets[0].disks.iter().filter(|disk| disk.node != node).count() >= WRITE_QUORUM;
    let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
    (keeps_quorum && world.random.generate_bool(0.3)).then(|| {
        world.has_had_faults.set(true);
        world
            .network
            .rules
            .add_rule(move |it| (it.sender == node && it.receiver != node).then_some(loss))
    })
}
