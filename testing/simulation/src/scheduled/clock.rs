//! Wrong clocks and restarts, against retention and expiry.

use std::time::Duration;

use anyhow::Result;
use barrow_gateway::PutRequest;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    ClockTimes, DefaultRetention, DeleteRequest, ExpiryState, KeyDefinition, LifecycleRule,
    ObjectLockSettings, RetentionPeriod,
};
use barrow_types::{NodeId, ObjectKey, RetentionMode, Timestamp};
use tokio::time::sleep;

use super::{DAY_MS, LIFECYCLE_DAY, ONE_SET, create_upload_on, run_test, run_test_with_parameters};
use crate::checks::expiry::create_rule;
use crate::checks::lifetimes::check_retentions;
use crate::client::{Payload, send_request_to};
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::Parameters;

#[test]
fn one_wrong_clock_neither_ends_a_retention_nor_expires_anything() -> Result<()> {
    // Each node has 4 members of the set, the most that one can have.
    run_test(1, &[(3, 4)], async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        // The first node has the member that applies the rules.
        let (node, bucket) = (world.sets[0].get_node(0), &key.bucket);
        let endpoint = world.get_endpoint(node);
        let gateway = &endpoint.node.gateway;
        let put_object = async |name: &str| {
            let request = PutRequest::new(ObjectKey::new(bucket, name));
            let payload = Payload::generate(&world.random);
            let put = async || {
                let (request, payload) = (request.clone(), payload.clone());
                let reply =
                    send_request_to(world, node, async |it| it.put_object(request, payload).await);
                Ok(reply.await.map_err(Into::into))
            };
            wait_until("the object is stored", put).await.map(|object| object.version)
        };
        let rule = LifecycleRule { prefix: "aging".into(), ..create_rule(100) };
        workload.set_rules(vec![rule]).await?;

        endpoint.process.set_clock_offset(-3650 * DAY_MS);
        let (aging, locked) = (&ObjectKey::new(bucket, "aging"), &ObjectKey::new(bucket, "locked"));
        let versions = [put_object("aging").await?, put_object("aging").await?];
        let upload = create_upload_on(gateway, aging).await?;
        let default =
            DefaultRetention { mode: RetentionMode::Compliance, period: RetentionPeriod::Days(1) };
        let lock = ObjectLockSettings { default_retention: Some(default) };
        gateway
            .change_bucket_settings(bucket, None, |settings| settings.set_object_lock(lock))
            .await?;
        let version = put_object("locked").await?;
        let deletion = &DeleteRequest { version, bypasses_governance: true, ..Default::default() };

        for offset_days in [0, 3650] {
            endpoint.process.set_clock_offset(offset_days * DAY_MS);
            sleep(2 * LIFECYCLE_DAY).await;
            assert_eq!(
                gateway.delete_object(locked, deletion, None).await,
                Err(StoreError::Locked)
            );
            gateway.open_version(aging, versions[0]).await?;
            assert_eq!(gateway.open_object(aging).await?.version, versions[1]);
            gateway.open_upload(aging, upload).await?;
        }

        // The time does pass once most clocks say so, and the operator confirms them.
        for &node in &world.nodes[1..] {
            world.get_endpoint(node).process.set_clock_offset(2 * DAY_MS);
        }
        sleep(LIFECYCLE_DAY).await;
        let time = Timestamp(world.get_timestamp().0.saturating_add_signed(2 * DAY_MS));
        assert_eq!(
            endpoint.node.cluster.get_local_set().confirm_clock(time, &[]).await,
            Ok(Ok(()))
        );
        sleep(2 * LIFECYCLE_DAY).await;
        gateway.delete_object(locked, deletion, None).await?;
        assert_eq!(
            gateway.open_version(aging, versions[0]).await.err(),
            Some(StoreError::NoSuchVersion)
        );
        assert_eq!(gateway.open_object(aging).await.err(), Some(StoreError::NoSuchKey));
        assert_eq!(gateway.open_upload(aging, upload).await.err(), Some(StoreError::NoSuchUpload));
        Ok(())
    })
}

#[test]
fn only_a_restart_of_all_members_makes_the_time_uncertain() -> Result<()> {
    run_test(1, &[(3, 4)], async |workload| {
        let world = workload.world;
        let restart_and_read_bounds = async |nodes: &[NodeId]| {
            sleep(Duration::from_secs(20)).await;
            nodes.iter().for_each(|&node| world.kill_node(node));
            sleep(Duration::from_secs(20)).await;
            nodes.iter().for_each(|&node| world.start_node(node));
            sleep(Duration::from_secs(5)).await;
            world.get_endpoint(nodes[0]).node.cluster.get_local_set().read_time_bounds().await
        };
        for node in world.nodes.chunks(1) {
            let bounds = restart_and_read_bounds(node).await?;
            let uncertainty = bounds.latest.duration_since(bounds.earliest);
            assert!(uncertainty < Duration::from_secs(1), "{bounds:?}");
            assert!((bounds.earliest..=bounds.latest).contains(&bounds.wall_time), "{bounds:?}");
            assert!(world.get_timestamp().0.abs_diff(bounds.wall_time.0) < 1000, "{bounds:?}");
        }
        let bounds = restart_and_read_bounds(&world.nodes).await?;
        assert!(bounds.wall_time.count_seconds_since(bounds.earliest) >= 20, "{bounds:?}");
        assert_eq!(bounds.earliest_after_outage, bounds.wall_time);
        Ok(())
    })
}

#[test]
fn confirmation_shortens_no_period_that_began_after_an_outage() -> Result<()> {
    // The outage takes 3 days, of which the wall clocks show `shown_days` when the nodes start.
    [(-1, false), (0, false), (0, true), (1, false), (3, false)].into_iter().try_for_each(
        |(shown_days, restarts_again)| {
            run_test(1, &[(3, 4)], async |workload| {
                check_periods_after_outage(workload, shown_days, restarts_again).await
            })
        },
    )
}

async fn check_periods_after_outage(
    workload: &Workload<'_>,
    shown_days: i64,
    restarts_again: bool,
) -> Result<()> {
    let (world, bucket) = (workload.world, &workload.enable_object_lock().await?.bucket);
    let get_gateway = || world.get_endpoint(world.nodes[0]).node.gateway.clone();
    let set_clocks = async |offset_days: i64, restarts: bool| {
        world.nodes.iter().filter(|_| restarts).for_each(|&node| world.kill_node(node));
        for &node in &world.nodes {
            if restarts {
                world.start_node(node);
            }
            world.set_wrong_clock(node, offset_days * DAY_MS);
        }
        sleep(Duration::from_secs(10)).await;
    };
    let confirm_clocks = async |offset_days: i64| {
        let time = Timestamp(world.get_timestamp().0.saturating_add_signed(offset_days * DAY_MS));
        assert_eq!(
            get_gateway().cluster.get_local_set().confirm_clock(time, &[]).await,
            Ok(Ok(()))
        );
        sleep(2 * LIFECYCLE_DAY).await;
    };
    let begin_periods = async |name: &str| {
        let key = ObjectKey::new(bucket, name);
        let (request, payload) = (PutRequest::new(key.clone()), Payload::generate(&world.random));
        let put = send_request_to(world, world.nodes[0], async |it| {
            it.put_object(request, payload).await
        });
        let (version, upload) = (put.await?.version, create_upload_on(&get_gateway(), &key).await?);
        anyhow::Ok((key, version, upload))
    };
    // Returns whether the upload has expired, and whether the retention has ended.
    let check_periods = async |(key, version, upload): &(ObjectKey, _, _)| {
        let has_expired = get_gateway().open_upload(key, *upload).await.is_err();
        let deletion = &DeleteRequest { version: *version, ..Default::default() };
        [has_expired, get_gateway().delete_object(key, deletion, None).await.is_ok()]
    };
    let day_count = (Duration::from_hours(24).as_secs() / LIFECYCLE_DAY.as_secs()) as u32;
    let incomplete_upload_days = Some(day_count);
    let rule = LifecycleRule { is_enabled: true, incomplete_upload_days, ..Default::default() };
    workload.set_rules(vec![rule]).await?;
    let default =
        DefaultRetention { mode: RetentionMode::Compliance, period: RetentionPeriod::Days(1) };
    let lock = ObjectLockSettings { default_retention: Some(default) };
    get_gateway().change_bucket_settings(bucket, None, |it| it.set_object_lock(lock)).await?;

    sleep(Duration::from_secs(10)).await;
    let before = begin_periods("before").await?;
    set_clocks(shown_days, true).await;
    let after = begin_periods("after").await?;
    set_clocks(3, restarts_again).await;
    confirm_clocks(3).await;
    assert_eq!(check_periods(&before).await, [true; 2], "shown_days={shown_days}");
    assert_eq!(check_periods(&after).await, [false; 2], "shown_days={shown_days}");
    set_clocks(4, false).await;
    confirm_clocks(4).await;
    assert_eq!(check_periods(&after).await, [true; 2], "shown_days={shown_days}");
    Ok(())
}

#[test]
fn node_that_reads_a_confirmation_late_counts_the_time_since() -> Result<()> {
    run_test(1, &[(3, 4)], async |workload| {
        let world = workload.world;
        let [set, late_set] =
            [0, 1].map(|index| world.get_endpoint(world.nodes[index]).node.cluster.get_local_set());
        for _ in 0..5 {
            // The node then polls the members now, and would not again for 10 s.
            sleep(Duration::from_secs(11)).await;
            late_set.read_counted_time().await?;
            assert_eq!(set.confirm_clock(world.get_timestamp(), &[]).await, Ok(Ok(())));
            sleep(Duration::from_secs(5)).await;
            let time = late_set.read_counted_time().await?.unwrap_or_default();
            let lag = world.get_timestamp().duration_since(time);
            assert!(lag < Duration::from_secs(1), "{lag:?}");
        }
        Ok(())
    })
}

#[test]
fn early_confirmation_shortens_no_period_and_prolongs_no_key() -> Result<()> {
    const OUTAGE: Duration = Duration::from_secs(200);
    const LIFETIME: Duration = Duration::from_secs(400);
    run_test(1, &[(3, 4)], async |workload| {
        let world = workload.world;
        let get_node = || world.get_endpoint(world.nodes[0]).node;
        let get_set = || get_node().cluster.get_local_set();
        let set_clocks = async |offset_ms| {
            world.nodes.iter().for_each(|&node| world.set_wrong_clock(node, offset_ms));
            sleep(Duration::from_secs(10)).await;
        };
        let create_key = || KeyDefinition {
            id: String::new(),
            nonce: 0,
            buckets: Default::default(),
            creator: String::new(),
            created: ClockTimes {
                wall: world.get_timestamp(),
                counted: get_set().get_counted_time().time,
            },
            lifetime: Some(LIFETIME),
        };
        let sleep_until_age = async |key: &KeyDefinition, age| {
            sleep(key.created.wall.add_duration(age).duration_since(world.get_timestamp())).await;
            get_node().gateway.evaluate_expiry(key)
        };
        sleep(Duration::from_secs(20)).await;
        let earlier_key = create_key();
        world.nodes.iter().for_each(|&node| world.kill_node(node));
        sleep(OUTAGE).await;
        world.nodes.iter().for_each(|&node| world.start_node(node));
        // The first period begins while the clocks are behind.
        set_clocks(-190_000).await;
        let begin_period = async || {
            anyhow::Ok((
                world.get_timestamp(),
                get_set().read_time_bounds().await?.get_period_start(),
            ))
        };
        let mut periods = vec![begin_period().await?];
        set_clocks(0).await;
        let early_time = world.get_timestamp().subtract_duration(Duration::from_secs(150));
        assert_eq!(get_set().confirm_clock(early_time, &[]).await, Ok(Ok(())));
        let later_key = create_key();

        set_clocks(-100_000).await;
        periods.push(begin_period().await?);
        let margin = Duration::from_secs(2);
        assert_ne!(sleep_until_age(&earlier_key, LIFETIME + margin).await, ExpiryState::Valid);
        set_clocks(0).await;
        assert_eq!(sleep_until_age(&later_key, LIFETIME - margin).await, ExpiryState::Valid);

        assert_eq!(get_set().confirm_clock(world.get_timestamp(), &[]).await, Ok(Ok(())));
        let bounds = get_set().read_time_bounds().await?;
        assert!(bounds.latest.duration_since(bounds.earliest) < margin, "{bounds:?}");
        for (true_start, start) in periods {
            let corrected = start.add_duration(bounds.corrections.find_delay(start));
            assert!(
                true_start.duration_since(corrected) < margin,
                "{true_start:?}, {start:?}, {bounds:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn jump_of_all_clocks_ends_no_short_retention() -> Result<()> {
    (0..5).try_for_each(|seed| {
        run_test(seed, &[(3, 4)], async |workload| {
            check_retentions(workload, &workload.keys[0]).await?;
            workload.check_replies()
        })
    })
}

#[test]
fn no_lead_of_all_clocks_ends_a_period_early() -> Result<()> {
    run_test(1, &[(3, 4)], async |workload| {
        let world = workload.world;
        sleep(Duration::from_secs(20)).await;
        let set = world.get_endpoint(world.nodes[0]).node.cluster.get_local_set();
        for offset_ms in [500, 4000, 60_000, DAY_MS, -4000] {
            for &node in &world.nodes {
                world.get_endpoint(node).process.set_clock_offset(offset_ms);
            }
            // The counted time must not approach clocks that stay wrong.
            sleep(Duration::from_mins(5)).await;
            let bounds = set.read_time_bounds().await?;
            let now = world.get_timestamp();
            assert!(bounds.earliest <= now, "{offset_ms} ms: {bounds:?} at {now:?}");
            let shortfall = now.duration_since(bounds.latest);
            assert!(shortfall < Duration::from_secs(1), "{offset_ms} ms: {bounds:?} at {now:?}");
        }
        Ok(())
    })
}

#[test]
fn slew_of_all_clocks_ends_no_period_early() -> Result<()> {
    run_test(1, &[(3, 4)], async |workload| {
        let world = workload.world;
        sleep(Duration::from_secs(20)).await;
        let expected = world.get_timestamp().add_duration(Duration::from_secs(220));
        world.nodes.iter().for_each(|&node| world.get_endpoint(node).process.start_slew());
        sleep(Duration::from_secs(240)).await;
        let set = world.get_endpoint(world.nodes[0]).node.cluster.get_local_set();
        let error = set.read_time_bounds().await?.earliest.get_distance(expected);
        assert!(error < Duration::from_secs(5), "{error:?}");
        Ok(())
    })
}

#[test]
fn upgrade_of_a_second_node_under_wrong_clocks_keeps_the_counted_time() -> Result<()> {
    let use_old_programs = |it: &mut Parameters| it.has_old_programs = true;
    run_test_with_parameters(1, ONE_SET, use_old_programs, async |workload| {
        let world = workload.world;
        for (node, offset_ms) in [(world.nodes[0], 0), (world.nodes[1], 3650 * DAY_MS)] {
            world.nodes.iter().for_each(|&node| world.set_wrong_clock(node, offset_ms));
            world.old_programs.borrow_mut().remove(&node);
            world.restart_node(node);
            sleep(Duration::from_secs(20)).await;
            let set = world.get_endpoint(node).node.cluster.get_local_set();
            let error = set.read_time_bounds().await?.earliest.get_distance(world.get_timestamp());
            assert!(error < Duration::from_secs(5), "the earliest bound is off by {error:?}");
        }
        world.correct_clocks();
        Ok(())
    })
}
