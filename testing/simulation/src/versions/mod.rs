//! The versions of one key under faults: retained ones keep 12 holders, and expired ones vanish.

mod clients;
#[cfg(test)]
mod clock_tests;
#[cfg(test)]
mod expiry_tests;
#[cfg(test)]
mod listing_tests;
#[cfg(test)]
mod pause_tests;
#[cfg(test)]
mod recovery_tests;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketSettings, Expiration, LifecycleRule};
use barrow_protocol::reports::Health;
use barrow_types::{MemberSet, ObjectData, ObjectInfo, ObjectKey, VersionId};
use tokio::time::timeout;

use self::clients::VersionClients;
use crate::convergence::{
    get_status, has_lost_redundancy, is_repairable, list_object_paths, wait_until,
};
use crate::files::check_files;
use crate::workload::Workload;
use crate::workload::client::{is_retryable, send_request};
use crate::{FAULT_PHASE_TIMEOUT, Report, faults};

const DAY_MS: i64 = 86_400_000;
/// In days of a rule. It exceeds what the clock jumps of the random faults can add to an age.
const UNREACHED_AGE_DAYS: u32 = 10_000;

pub async fn run_version_rounds(workload: &Workload<'_>) -> Result<Report> {
    let world = workload.world;
    let clients = &start_clients(workload).await?;
    // No version is that old, except by the one clock that is years off.
    set_rules(clients, vec![create_rule(UNREACHED_AGE_DAYS)]).await?;
    let wrong_node = world.random.choose_item(&world.nodes);
    let wrong_offset_ms = world.random.choose_item(&[-3650, 3650]) * DAY_MS;
    world.set_wrong_clock(wrong_node, wrong_offset_ms);
    let window = Duration::from_secs(world.random.choose_item(&[2, 8, 30]));
    let faults = async {
        let faults = timeout(FAULT_PHASE_TIMEOUT, faults::inject_faults(world, window));
        faults.await.context("a member that lost state never served again")
    };
    workload.count_event("faults", futures::try_join!(clients.run_clients(window), faults)?.1);
    // A restart or a clock jump of that node has ended its offset.
    world.set_wrong_clock(wrong_node, wrong_offset_ms);
    wait_for_state(clients, "all versions have 12 holders", |_| true).await?;

    if world.may_have_wrong_set_clock() {
        // That set may have dated versions up to a day ahead, or may be up to a day behind.
        for &node in world.nodes.iter().filter(|&&node| node != wrong_node) {
            world.get_endpoint(node).process.set_clock_offset(2 * DAY_MS);
        }
    } else {
        workload.count_event("expiries without a correction of the wrong clocks", 1);
    }
    // From here on, a rule deletes every version without a legal hold.
    clients.ledger.borrow_mut().begin_all_deletions();
    set_rules(clients, vec![create_rule(1)]).await?;
    let is_held = |object: &ObjectInfo| object.attributes.lock.legal_hold == Some(true);
    let held = wait_for_state(clients, "only held versions remain", is_held).await?;
    workload.count_event("held versions that outlived a rule", held.len());

    clients.ledger.take();
    for id in held {
        release_hold(clients, id).await?;
    }
    wait_for_state(clients, "all objects have expired", |_| false).await?;
    wait_until("the empty bucket is deleted", async || {
        let name = clients.key.bucket.clone();
        Ok(
            match send_request(world, async move |it| {
                it.node.gateway.delete_bucket(&name, None).await
            })
            .await
            {
                Err(StoreError::NoSuchBucket) => Ok(()),
                result => result.map_err(Into::into),
            },
        )
    })
    .await?;
    Ok(Report { statistics: workload.statistics.take(), fingerprint: world.random.generate_u64() })
}

/// Formats the cluster, and creates a bucket with object lock.
async fn start_clients<'a>(workload: &'a Workload<'a>) -> Result<VersionClients<'a>> {
    let (world, key) = (workload.world, workload.keys[0].clone());
    let node = world.get_endpoint(world.nodes[0]).node;
    let mut settings = BucketSettings::default();
    settings.set_versioning(true).map_err(StoreError::from)?;
    settings.set_object_lock(Default::default()).map_err(StoreError::from)?;
    let format_cluster =
        async || Ok(node.administration.format_cluster().await.map_err(Into::into));
    wait_until("the cluster is formatted", format_cluster).await?;
    wait_until("the bucket exists", async || {
        let creation = node.gateway.create_bucket_with_settings(&key.bucket, "owner", &settings);
        Ok(creation.await.map_err(Into::into))
    })
    .await?;
    Ok(VersionClients { workload, key, ledger: Default::default() })
}

/// Expires everything after `days`.
fn create_rule(days: u32) -> LifecycleRule {
    LifecycleRule {
        is_enabled: true,
        expiration: Some(Expiration::Days(days)),
        noncurrent_days: Some(days),
        incomplete_upload_days: Some(days),
        ..LifecycleRule::default()
    }
}

async fn set_rules(clients: &VersionClients<'_>, rules: Vec<LifecycleRule>) -> Result<()> {
    wait_until("the rules are stored", async || {
        let (name, rules) = (clients.key.bucket.clone(), rules.clone());
        let change = send_request(clients.workload.world, async move |connection| {
            let replace_rules = |settings: &mut BucketSettings| {
                settings.lifecycle.clone_from(&rules);
                Ok(())
            };
            connection.node.gateway.change_bucket_settings(&name, None, replace_rules).await
        });
        Ok(change.await.map_err(Into::into))
    })
    .await
}

async fn release_hold(clients: &VersionClients<'_>, id: VersionId) -> Result<()> {
    wait_until("the hold is released", async || {
        Ok(match clients.set_legal_hold(id, false).await {
            Err(StoreError::NoSuchVersion) => Ok(()),
            result => result.map_err(Into::into),
        })
    })
    .await
}

/// Waits until every listed object satisfies `may_remain`, is readable and has 12 holders, the
/// drives have no other files, and the status is healthy. Returns the ids of those objects.
async fn wait_for_state(
    clients: &VersionClients<'_>,
    goal: &str,
    may_remain: impl Fn(&ObjectInfo) -> bool,
) -> Result<Vec<VersionId>> {
    wait_until(goal, async || match read_objects(clients).await {
        Err(error) if error.downcast_ref().is_some_and(is_retryable) => Ok(Err(error)),
        objects => Ok(check_objects(clients, objects?, &may_remain).await),
    })
    .await
}

/// Deletes the versions that have lost more shards than the code tolerates.
async fn read_objects(clients: &VersionClients<'_>) -> Result<Vec<(VersionId, ObjectInfo)>> {
    let mut objects = Vec::new();
    for version in clients.list_versions().await?.into_iter().filter(|it| it.object.is_some()) {
        let head = async || match clients.head_version(version.id).await {
            Err(error) if error.downcast_ref().is_some_and(is_retryable) => Ok(Err(error)),
            object => object.map(Ok),
        };
        let Some(object) = wait_until("the version is found", head).await? else { continue };
        if has_lost_redundancy(clients.workload, &clients.key, &object)?
            && !is_repairable(clients.workload.world, &clients.key, &object).await
        {
            clients.workload.count_event("versions beyond 4 lost shards", 1);
            clients.ledger.borrow_mut().forget_version(&version.id);
            release_hold(clients, version.id).await?;
            clients.delete_version(version.id).await?;
        } else {
            objects.push((version.id, object));
        }
    }
    Ok(objects)
}

async fn check_objects(
    clients: &VersionClients<'_>,
    objects: Vec<(VersionId, ObjectInfo)>,
    may_remain: &impl Fn(&ObjectInfo) -> bool,
) -> Result<Vec<VersionId>> {
    let (world, key): (_, &ObjectKey) = (clients.workload.world, &clients.key);
    let mut expected_paths = vec![BTreeSet::new(); world.sets.len()];
    for (id, object) in &objects {
        ensure!(may_remain(object), "version {id} has not expired");
        let ObjectData::Sharded { set, holders, .. } = &object.data else { continue };
        let members = holders.get_members();
        ensure!(members == MemberSet::ALL, "version {id} records only the holders {members:?}");
        let list_paths = async || Ok(list_object_paths(world, key, object).await);
        expected_paths[set.0 as usize]
            .extend(wait_until("the manifest is read", list_paths).await?);
    }
    world.sets.iter().zip(&expected_paths).try_for_each(|(set, paths)| check_files(set, paths))?;
    let status = get_status(world).await?;
    ensure!(status.health == Health::Healthy, "the status is not healthy: {status:?}");
    for &(id, _) in &objects {
        let read = async || Ok(clients.read_version(id).await);
        ensure!(wait_until("the version is read", read).await?, "version {id} is unreadable");
    }
    Ok(objects.into_iter().map(|(id, _)| id).collect())
}
