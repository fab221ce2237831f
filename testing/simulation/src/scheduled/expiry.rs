//! A version expires only under a rule that was durable while the version was unlocked.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_consensus::Request;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Propose;
use barrow_protocol::records::{
    AttributeChange, BucketRecord, BucketSettings, LifecycleRule, decode_record,
};
use barrow_types::{ObjectKey, READ_QUORUM, RegisterId, VersionId};
use futures::future::join_all;
use tokio::time::sleep;

use super::pause::put_object;
use super::{LIFECYCLE_DAY, ONE_SET, drop_calls, run_test};
use crate::checks::expiry::create_rule;
use crate::wait::wait_until;

/// Enough that a pass is still running when the test sees its first deletion.
const HELD_VERSION_COUNT: usize = 64;
/// More than a pass expires at a time.
const DUE_VERSION_COUNT: usize = 24;

#[test]
fn paused_expiry_spares_a_version_that_is_released_after_its_rule_is_removed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        for index in 0..HELD_VERSION_COUNT + 2 {
            workload.put_version(index < HELD_VERSION_COUNT).await?;
        }
        let ids: Vec<_> = workload.list_versions().await?.iter().map(|it| it.id).collect();
        let (unlocked, held) = (ids[1], &ids[2..]);
        let set = &world.sets[world.get_home(key).0 as usize];
        let coordinator = world.get_endpoint(set.get_node(0)).process;
        let gateway = world.get_endpoint(set.get_node(1)).node.gateway.clone();
        sleep(2 * LIFECYCLE_DAY).await;
        workload.set_rules(vec![LifecycleRule { expiration: None, ..create_rule(1) }]).await?;
        while gateway.open_version(key, Some(unlocked)).await.is_ok() {}

        coordinator.pause();
        workload.set_rules(Vec::new()).await?;
        for &id in held {
            gateway
                .change_attributes(key, Some(id), &AttributeChange::LegalHold(false), None, None)
                .await?;
        }
        coordinator.resume();
        sleep(LIFECYCLE_DAY).await;
        for &id in held {
            gateway.open_version(key, Some(id)).await.context("a version has expired")?;
        }
        Ok(())
    })
}

#[test]
fn paused_expiry_spares_a_version_that_is_held_until_its_rule_is_removed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        for _ in 0..=DUE_VERSION_COUNT {
            workload.put_version(false).await?;
        }
        let ids: Vec<_> = workload.list_versions().await?.iter().map(|it| it.id).collect();
        let set = &world.sets[world.get_home(key).0 as usize];
        let coordinator = world.get_endpoint(set.get_node(0)).process;
        let gateway = world.get_endpoint(set.get_node(1)).node.gateway.clone();
        let set_hold = async |id, is_held| {
            let change = AttributeChange::LegalHold(is_held);
            gateway.change_attributes(key, Some(id), &change, None, None).await
        };
        // The locks then have the same value before and after the pause.
        for &id in &ids {
            set_hold(id, false).await?;
        }
        sleep(2 * LIFECYCLE_DAY).await;
        workload.set_rules(vec![LifecycleRule { expiration: None, ..create_rule(1) }]).await?;
        while gateway.open_version(key, Some(ids[1])).await.is_ok() {}

        coordinator.pause();
        let mut held = Vec::new();
        for &id in &ids[1..] {
            match set_hold(id, true).await {
                Err(StoreError::NoSuchVersion) => {}
                result => held.push(result.map(|_| id)?),
            }
        }
        ensure!(!held.is_empty(), "the pass ended before the pause");
        workload.set_rules(Vec::new()).await?;
        for &id in &held {
            set_hold(id, false).await?;
        }
        coordinator.resume();
        sleep(LIFECYCLE_DAY).await;
        for id in held {
            gateway.open_version(key, Some(id)).await.context("a version has expired")?;
        }
        Ok(())
    })
}

#[test]
fn paused_expiry_keeps_a_null_version_if_versioning_is_suspended_after_its_rule_is_removed()
-> Result<()> {
    let run_with_pause = |offset| {
        run_test(1, ONE_SET, async |workload| {
            let (world, set) = (workload.world, &workload.world.sets[0]);
            let coordinator = world.get_endpoint(set.get_node(0)).process;
            let gateway = world.get_endpoint(set.get_node(1)).node.gateway.clone();
            let configure_bucket = async |is_versioning_enabled, rules: &[LifecycleRule]| {
                let change = |settings: &mut BucketSettings| {
                    settings.lifecycle = rules.to_vec();
                    settings.set_versioning(is_versioning_enabled)
                };
                gateway.change_bucket_settings("nulls", None, change).await
            };
            let create_key = |index| ObjectKey::new("nulls", format!("key-{index:02}"));
            let keys: Vec<_> = (0..DUE_VERSION_COUNT).map(create_key).collect();
            gateway.create_bucket("nulls", "owner").await?;
            for key in &keys {
                put_object(world, key).await?;
            }
            sleep(2 * LIFECYCLE_DAY).await;
            let rule = LifecycleRule { noncurrent_days: None, ..create_rule(1) };
            configure_bucket(true, &[rule]).await?;
            while gateway.open_object(&keys[0]).await.is_ok() {}

            sleep(offset).await;
            coordinator.pause();
            configure_bucket(true, &[]).await?;
            configure_bucket(false, &[]).await?;
            coordinator.resume();
            sleep(LIFECYCLE_DAY).await;
            for key in &keys {
                let lookup = gateway.open_version(key, Some(VersionId::Null)).await;
                lookup.with_context(|| format!("{key} is deleted after a pause at {offset:?}"))?;
            }
            Ok(())
        })
    };
    (0..40).step_by(5).map(Duration::from_millis).try_for_each(run_with_pause)
}

#[test]
fn paused_expiry_deletes_nothing_after_the_removal_of_its_rule() -> Result<()> {
    let run_with_pause = |offset| {
        run_test(1, ONE_SET, async |workload| {
            let (world, set) = (workload.world, &workload.world.sets[0]);
            let coordinator = world.get_endpoint(set.get_node(0)).process;
            let gateway = world.get_endpoint(set.get_node(1)).node.gateway.clone();
            let create_key = |index| ObjectKey::new("masters", format!("key-{index:02}"));
            let keys: Vec<_> = (0..DUE_VERSION_COUNT).map(create_key).collect();
            for key in &keys {
                put_object(world, key).await?;
            }
            let count_objects = async || {
                let lookups = join_all(keys.iter().map(|key| gateway.open_object(key))).await;
                lookups.iter().flatten().count()
            };
            sleep(2 * LIFECYCLE_DAY).await;
            workload.set_rules(vec![create_rule(1)]).await?;
            while count_objects().await == keys.len() {}

            sleep(offset).await;
            coordinator.pause();
            let remove_rules = |settings: &mut BucketSettings| {
                settings.lifecycle.clear();
                Ok(())
            };
            gateway.change_bucket_settings("masters", None, remove_rules).await?;
            let expected = count_objects().await;
            ensure!(expected > 0, "the pass ended before the pause at {offset:?}");
            coordinator.resume();
            sleep(LIFECYCLE_DAY).await;
            assert_eq!(count_objects().await, expected, "after a pause at {offset:?}");

            workload.set_rules(vec![create_rule(1)]).await?;
            sleep(LIFECYCLE_DAY).await;
            assert_eq!(count_objects().await, 0);
            Ok(())
        })
    };
    (0..10).step_by(2).map(Duration::from_millis).try_for_each(run_with_pause)
}

#[test]
fn rule_that_only_eight_disks_have_accepted_expires_nothing() -> Result<()> {
    run_test(1, &[(12, 2)], async |workload| {
        let world = workload.world;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let home = gateway.get_home_set(RegisterId::for_bucket("rules")).id;
        let mut keys = (0..).map(|index| ObjectKey::new("rules", format!("key-{index}")));
        let key = keys.find(|key| world.get_home(key) != home).context("no key")?;
        gateway.create_bucket(&key.bucket, "owner").await?;
        put_object(world, &key).await?;

        // 4 members of the home fail just before the swap that finishes the change.
        let (register, has_failed) = (RegisterId::for_bucket("rules"), AtomicBool::new(false));
        let failure = drop_calls(world, move |_, call| {
            if call.method == Propose::METHOD
                && let Ok(Propose { id, request: Request::Accept(proposal), .. }) =
                    call.decode_message()
                && id == register
                && let Ok(record) = decode_record::<BucketRecord>(&proposal.value.payload)
                && record.get_bucket().is_some_and(|bucket| !bucket.settings.lifecycle.is_empty())
            {
                has_failed.store(true, Ordering::Relaxed);
            }
            has_failed.load(Ordering::Relaxed)
                && call.address.is_some_and(|it| it.set == home && it.member >= READ_QUORUM)
        });
        let add_rule = |settings: &mut BucketSettings| {
            settings.lifecycle = vec![create_rule(1)];
            Ok(())
        };
        let result = gateway.change_bucket_settings(&key.bucket, None, add_rule).await;
        assert_eq!(result, Err(StoreError::OutcomeUnknown));
        ensure!(!gateway.get_bucket_settings(&key.bucket).await?.lifecycle.is_empty());
        sleep(2 * LIFECYCLE_DAY).await;
        gateway.open_object(&key).await.context("the object has expired")?;

        world.network.rules.remove_rule(failure);
        wait_until("the object expires", async || {
            let is_expired = gateway.open_object(&key).await.err() == Some(StoreError::NoSuchKey);
            Ok(is_expired.then_some(()).context("it exists"))
        })
        .await
    })
}
