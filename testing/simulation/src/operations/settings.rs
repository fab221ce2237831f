//! Changes and reads of a bucket's settings.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketRecord, BucketSettings, DefaultRetention, Expiration, LifecycleRule, NotificationRule,
    ObjectLockSettings, ReplicationRule, RetentionPeriod, VersioningStatus,
};
use barrow_types::{RegisterId, RetentionMode};

use super::attributes::generate_tags;
use crate::client::Connection;
use crate::model::{Bucket, Key};
use crate::workload::Workload;

/// No run lasts this many days of a rule, except by a wrong clock.
const UNREACHED_DAYS: u32 = 10_000;
/// This many consecutive reads last about as long as a change without faults.
const CONCURRENT_READ_COUNT: usize = 8;

#[derive(Clone, Debug)]
pub enum Setting {
    IsVersioningEnabled(bool),
    ObjectLock(ObjectLockSettings),
    Rules(Vec<LifecycleRule>),
    Tags(BTreeMap<String, String>),
    Notifications(Vec<NotificationRule>),
    Replication(Vec<ReplicationRule>),
}

pub async fn change_versioning(workload: &Workload<'_>, key: &Key) -> Result<Option<()>> {
    let is_enabled = workload.world.random.generate_bool(0.5);
    change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(is_enabled)).await
}

/// A default retention outlasts the run. It can be bypassed, so that lost objects can be deleted.
pub async fn change_object_lock(workload: &Workload<'_>, key: &Key) -> Result<Option<()>> {
    let default =
        DefaultRetention { mode: RetentionMode::Governance, period: RetentionPeriod::Days(1) };
    let default_retention = workload.world.random.generate_bool(0.4).then_some(default);
    let setting = Setting::ObjectLock(ObjectLockSettings { default_retention });
    change_setting(workload, &key.bucket, setting).await
}

pub async fn change_rules(workload: &Workload<'_>, key: &Key) -> Result<Option<()>> {
    let random = &workload.world.random;
    let days: &[u32] = if random.generate_bool(0.4) { &[UNREACHED_DAYS] } else { &[1, 1, 2] };
    let choose_days =
        |probability| random.generate_bool(probability).then(|| random.choose_item(days));
    let rule = random.generate_bool(0.8).then(|| LifecycleRule {
        id: workload.advance_tick().to_string(),
        is_enabled: true,
        expiration: choose_days(0.5).map(Expiration::Days),
        noncurrent_days: choose_days(0.8),
        incomplete_upload_days: choose_days(0.3),
        ..LifecycleRule::default()
    });
    change_setting(workload, &key.bucket, Setting::Rules(Vec::from_iter(rule))).await
}

pub async fn change_bucket_tags(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let change = change_setting(workload, &key.bucket, Setting::Tags(generate_tags(workload)));
    let reads = async {
        for _ in 0..CONCURRENT_READ_COUNT {
            futures::try_join!(read_settings(workload, key), check_bucket_copy(workload, key))?;
        }
        Ok(())
    };
    futures::try_join!(change, reads)?;
    read_settings(workload, key).await
}

/// A copy that readers trust must not be older than the home. Reads by clients rarely show that,
/// because in most layouts every node asks the same set first.
async fn check_bucket_copy(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (name, index) = (key.bucket.name.clone(), workload.world.choose_set().id.0 as usize);
    let reply = workload.send_once(async move |connection| {
        let gateway = &connection.node.gateway;
        let (home, set) = (
            gateway.get_home_set(RegisterId::for_bucket(&name)),
            gateway.cluster.select_active_set(index),
        );
        let decided: BucketRecord = gateway.read_record(&home, &name).await?;
        Ok((decided, gateway.read_record::<BucketRecord>(&set, &name).await?))
    });
    if let Some((decided, copy)) = workload.accept_result(reply.await.result)? {
        let is_outdated = copy.get_revision() < decided.get_revision()
            && copy.get_bucket() != decided.get_bucket();
        ensure!(!(is_outdated && copy.is_current_copy()), "{copy:?} is read after {decided:?}");
    }
    Ok(())
}

pub async fn read_settings(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let name = key.bucket.name.clone();
    let reply =
        workload.send_once(async move |it| it.node.gateway.get_bucket_settings(&name).await);
    let reply = reply.await;
    let interval = reply.interval;
    if let Some(settings) = workload.accept_reply(&key.bucket, reply)? {
        key.bucket.log.borrow_mut().record_settings(interval, settings);
    }
    Ok(())
}

pub async fn change_setting(
    workload: &Workload<'_>,
    bucket: &Bucket,
    setting: Setting,
) -> Result<Option<()>> {
    let (name, sent_setting) = (bucket.name.clone(), setting.clone());
    let send = move |connection: Connection, invocation| async move {
        let change = |settings: &mut BucketSettings| {
            match sent_setting.clone() {
                Setting::IsVersioningEnabled(is_enabled) => settings.set_versioning(is_enabled)?,
                Setting::ObjectLock(lock) => settings.set_object_lock(lock)?,
                Setting::Rules(rules) => settings.lifecycle = rules,
                Setting::Tags(tags) => settings.tags = tags,
                Setting::Notifications(rules) => {
                    settings.change_delivery_rules(|it| it.notifications = rules)?
                }
                Setting::Replication(rules) => {
                    let gateway = &connection.node.gateway;
                    let now = gateway.has_stamps().then(|| gateway.environment.get_timestamp());
                    settings.change_delivery_rules(|it| it.set_replication_rules(&rules, now))?
                }
            }
            Ok(())
        };
        connection.node.gateway.change_bucket_settings(&name, invocation, change).await
    };
    let reply = workload.run_call(&bucket.invocations, send).await?;
    tracing::info!(bucket = bucket.name, ?setting, ?reply, "change of settings");
    if let Some(interval) = reply.find_effect_interval() {
        let mut log = bucket.log.borrow_mut();
        match setting {
            Setting::IsVersioningEnabled(true) => {
                log.versioning.record_write(interval, VersioningStatus::Enabled)
            }
            Setting::IsVersioningEnabled(false) => {
                log.versioning.record_write(interval, VersioningStatus::Suspended)
            }
            Setting::ObjectLock(lock) => log.object_lock.record_write(interval, Some(lock)),
            Setting::Rules(rules) => log.rules.record_write(interval, rules),
            Setting::Tags(tags) => log.tags.record_write(interval, tags),
            // `check_deliveries` reads the rules that have remained.
            Setting::Notifications(_) | Setting::Replication(_) => {}
        }
    }
    match reply.result {
        Err(StoreError::ObjectLockNeedsVersioning) => Ok(None),
        _ => workload.accept_reply(bucket, reply),
    }
}
