//! A shard that is in doubt counts against the approval of every report.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_disk::FailedRead;
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{
    ClaimShard, Propose, ReadInventory, ReadVote, RiskCursor, WriteShard,
};
use barrow_protocol::records::DeleteRequest;
use barrow_protocol::reports::{Availability, ClusterStatus, Health, KeyAtRisk};
use barrow_types::{MemberIndex, SetId, UploadId, UploadRef, WRITE_QUORUM};
use tokio::time::{Instant, sleep};

use super::status::{SECOND, Upload, can_stop_node, drop_shards_from, get_health_during};
use super::{ONE_SET, drop_calls, drop_hints, run_test};
use crate::client::{Payload, send_request_to};
use crate::operations::settings::Setting;
use crate::workload::Workload;
use crate::world::{DamageKind, Snapshot, World};

pub(super) async fn sample_status(world: &World) -> Result<ClusterStatus> {
    let status = send_request_to(world, world.nodes[0], async |it| {
        Ok(it.node.administration.sample_cluster_status().await)
    });
    Ok(status.await?)
}

/// Returns the objects and uploads that `at-risk` lists.
pub(super) async fn list_keys_at_risk(world: &World) -> Result<Vec<KeyAtRisk>> {
    let mut keys = Vec::new();
    for start in [RiskCursor::Upload(None), RiskCursor::Object(String::new())] {
        let listing = send_request_to(world, world.nodes[0], async |it| {
            it.node.administration.list_keys_at_risk(SetId(0), start).await
        });
        let page = listing.await?.page;
        keys.extend([page.objects, page.uploads].concat());
    }
    Ok(keys)
}

pub(super) async fn store_part(workload: &Workload<'_>, is_completed: bool) -> Result<UploadId> {
    let upload = Upload::create(workload).await?;
    let part = upload.send_part(1, workload.generate_payload()).await?;
    if is_completed {
        upload.complete(part).await?;
    }
    Ok(upload.1)
}

pub(super) async fn put_inline_object(workload: &Workload<'_>) -> Result<()> {
    let (world, request) = (workload.world, PutRequest::new(workload.keys[0].name.clone()));
    let payload = Payload::generate_with_size(&world.random, 16);
    send_request_to(world, world.nodes[1], async |it| it.put_object(request, payload).await)
        .await?;
    ensure!(!world.sets[0].drives[1].list_files().keys().any(|it| it.ends_with(".shard")));
    Ok(())
}

/// Stores a version that stays at 9 holders, and waits until it is overdue.
async fn store_overdue_version(workload: &Workload<'_>) -> Result<()> {
    let world = workload.world;
    workload.store_setting(Setting::IsVersioningEnabled(true)).await?;
    workload.get_status().await?;
    drop_hints(world);
    let rule = drop_calls(world, |_, call| {
        call.method == WriteShard::METHOD && call.address.is_some_and(|it| it.member >= 9)
    });
    let upload = Upload::create(workload).await?;
    let id = upload.1;
    drop_calls(world, move |_, call| {
        call.method == ClaimShard::METHOD
            && call.decode_message().is_ok_and(|it: ClaimShard| it.upload.id == id)
    });
    upload.complete(upload.send_part(1, workload.generate_payload()).await?).await?;
    world.network.rules.remove_rule(rule);
    sleep(35 * SECOND).await;
    ensure!(sample_status(world).await?.objects_by_live_holders[9] == 1);
    Ok(())
}

#[test]
fn overdue_version_stays_degraded_when_it_moves_to_its_own_register() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        store_overdue_version(workload).await?;
        store_part(workload, true).await?;
        check_version_stays_degraded(workload.world).await
    })
}

#[test]
fn overdue_version_stays_degraded_when_it_becomes_current_again() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        store_overdue_version(workload).await?;
        store_part(workload, true).await?;
        sleep(35 * SECOND).await;
        let (world, key) = (workload.world, workload.keys[0].name.clone());
        let deletion = send_request_to(world, world.nodes[0], async move |it| {
            let version = it.node.gateway.open_object(&key).await?.version;
            let request = DeleteRequest { version, ..Default::default() };
            it.node.gateway.delete_object(&key, &request, None).await
        });
        ensure!(!deletion.await?.is_delete_marker);
        check_version_stays_degraded(workload.world).await
    })
}

async fn check_version_stays_degraded(world: &World) -> Result<()> {
    let moved_at = Instant::now();
    while moved_at.elapsed() < 10 * SECOND {
        let counts = sample_status(world).await?.objects_by_live_holders;
        ensure!(counts[9] >= 1, "{counts:?} after {:?}", moved_at.elapsed());
    }
    Ok(())
}

#[test]
fn overdue_version_that_is_replaced_during_the_command_keeps_the_status_degraded() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        store_overdue_version(workload).await?;
        // An upload that cannot be examined keeps the command waiting.
        let open = Upload::create(workload).await?;
        let open_id = open.1;
        let rule = drop_calls(world, move |_, call| {
            call.method == ReadInventory::METHOD
                && call.decode_message().is_ok_and(|it: ReadInventory| it.0.id == open_id)
        });
        open.send_part(1, workload.generate_payload()).await?;
        let replacement = async {
            sleep(4 * SECOND).await;
            store_part(workload, true).await?;
            world.network.rules.remove_rule(rule);
            Ok(())
        };
        let health = get_health_during(workload, replacement).await?;
        ensure!(health == Health::Degraded, "the status is {health:?} with 9 holders");
        Ok(())
    })
}

/// Runs `reports` while the shard of `id` on `member` always has a failed read that awaits its check.
async fn run_with_failed_read<T>(
    workload: &Workload<'_>,
    (id, member): (UploadId, MemberIndex),
    reports: impl Future<Output = Result<T>>,
) -> Result<T> {
    let world = workload.world;
    let opening = world.get_endpoint(world.nodes[member]).node.slots[0].get_opening();
    let disk = &opening.context("the disk is closed")?.disk;
    let upload = UploadRef::new(&workload.keys[0].name, id);
    let shard = disk.get_inventory(upload).await?.committed[0].clone();
    // The check reads the whole shard, which takes several operations.
    world.sets[0].drives[member].change_faults(|it| it.latency = SECOND / 2);
    let repeat_failed_read = async {
        loop {
            disk.add_failed_read(FailedRead { upload, shard: Some(shard.clone()) });
            // The checks run in ascending order, so these delay that of the shard.
            for offset in 1..=32 {
                let mut other = upload;
                other.id.nonce -= offset;
                disk.add_failed_read(FailedRead { upload: other, shard: Some(shard.clone()) });
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let result = tokio::select! {
        biased;
        never = repeat_failed_read => never,
        result = reports => result,
    };
    world.sets[0].drives[member].change_faults(|it| it.latency = Duration::ZERO);
    disk.wait_until_failed_reads_checked().await;
    result
}

#[test]
fn can_stop_counts_no_shard_whose_failed_read_awaits_its_check() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            drop_shards_from(world, 10);
            let id = store_part(workload, is_completed).await?;
            sleep(10 * SECOND).await;
            let can_stop = can_stop_node(world, 1, WRITE_QUORUM);
            let can_stop = run_with_failed_read(workload, (id, 2), can_stop).await?;
            ensure!(!can_stop, "an unchecked shard counts with is_completed={is_completed}");
            ensure!(can_stop_node(world, 1, WRITE_QUORUM).await?, "an intact shard does not count");
            Ok(())
        })
    })
}

#[test]
fn status_and_at_risk_count_no_shard_whose_failed_read_awaits_its_check() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            drop_shards_from(world, 9);
            let id = store_part(workload, is_completed).await?;
            sleep(35 * SECOND).await;
            let get_verdicts = async || {
                Ok((sample_status(world).await?.health, list_keys_at_risk(world).await?.len()))
            };
            let verdicts = run_with_failed_read(workload, (id, 2), get_verdicts()).await?;
            assert_eq!(verdicts, (Health::Unknown, 1), "is_completed={is_completed}");
            assert_eq!(get_verdicts().await?, (Health::Degraded, 0), "is_completed={is_completed}");
            Ok(())
        })
    })
}

/// Restarts the node of `member`, whose first pass then takes minutes, and waits until it serves.
async fn restart_with_long_pass(world: &World, member: MemberIndex) {
    let set = &world.sets[0];
    world.restart_node(set.get_node(member));
    while !world.is_serving(set.disks[member]) {
        sleep(SECOND / 1000).await;
    }
    set.drives[member].change_faults(|it| it.latency = SECOND / 2);
}

/// Stores enough objects for a long pass. Their keys precede that of the test.
async fn store_other_objects(workload: &Workload<'_>) -> Result<()> {
    super::repair_order::put_objects(workload, "a", 250).await?;
    ensure!(workload.get_status().await?.health == Health::Healthy);
    // Each disk records that the checks of its start have finished.
    sleep(5 * SECOND).await;
    Ok(())
}

#[test]
fn no_report_counts_a_file_that_was_truncated_while_its_node_was_down() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            store_other_objects(workload).await?;
            let id = store_part(workload, is_completed).await?.to_string();
            ensure!(workload.get_status().await?.health == Health::Healthy);
            let drive = &world.sets[0].drives[5];
            let mut paths = drive.list_files().into_keys();
            let path = paths.find(|it| it.contains(&id) && it.ends_with(".shard"));
            drive.damage_file(&path.context("no shard")?, DamageKind::Truncation, 0);
            restart_with_long_pass(world, 5).await;
            world.nodes[10..].iter().for_each(|&node| world.kill_node(node));
            while drive.list_files().keys().any(|it| it.contains(&id) && it.ends_with(".shard")) {
                let can_stop = can_stop_node(world, 1, WRITE_QUORUM).await?;
                let status = sample_status(world).await?;
                // A status has the disks' states from before its counts.
                if !sample_status(world).await?.nodes[5].disks[0].is_unchecked {
                    break;
                }
                ensure!(!can_stop, "a truncated shard counts with is_completed={is_completed}");
                let counts = [status.objects_by_live_holders, status.uploads_by_live_holders];
                ensure!(counts.iter().all(|it| it[10] == 0), "10 holders in {counts:?}");
                sleep(SECOND).await;
            }
            Ok(())
        })
    })
}

#[test]
fn ninth_holder_cannot_stop_while_it_checks_its_files() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            store_other_objects(workload).await?;
            drop_shards_from(world, 9);
            store_part(workload, is_completed).await?;
            sleep(35 * SECOND).await;
            restart_with_long_pass(world, 4).await;
            let can_stop = can_stop_node(world, 4, WRITE_QUORUM).await?;
            ensure!(sample_status(world).await?.nodes[4].disks[0].is_unchecked);
            ensure!(!can_stop, "one of 9 holders can stop with is_completed={is_completed}");
            Ok(())
        })
    })
}

#[test]
fn object_is_not_readable_if_its_eighth_holder_cannot_confirm_its_record() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        store_part(workload, true).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        world.sets[0].drives[7].change_faults(|it| it.unreadable_directory = Some("tmp".into()));
        sleep(15 * SECOND).await;
        for expected in [Availability::Readable, Availability::Unavailable] {
            let listing = send_request_to(world, world.nodes[0], async |it| {
                let start = RiskCursor::Object(String::new());
                it.node.administration.list_keys_at_risk(SetId(0), start).await
            });
            assert_eq!(listing.await?.page.objects[0].availability, expected);
            drop_calls(world, |_, call| {
                [Propose::METHOD, ReadVote::METHOD].contains(&call.method)
                    && call.address.is_some_and(|it| it.member == 7)
            });
        }
        Ok(())
    })
}

#[test]
fn at_risk_lists_an_open_upload_whose_ninth_holder_has_just_been_emptied() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        drop_shards_from(world, 9);
        store_part(workload, false).await?;
        sleep(35 * SECOND).await;
        ensure!(list_keys_at_risk(world).await?.is_empty());
        world.sets[0].replace_files(5, Snapshot::new_empty());
        ensure!(list_keys_at_risk(world).await?.len() == 1, "the emptied disk counts as a holder");
        Ok(())
    })
}

#[test]
fn disk_that_cannot_call_its_peers_is_no_holder_of_an_inline_object() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        let isolated = world.nodes[11];
        let rule = drop_calls(world, move |sender, call| {
            sender == isolated
                || call.method == Propose::METHOD && call.address.is_some_and(|it| it.member == 11)
        });
        put_inline_object(workload).await?;
        let can_stop = async || {
            let stopping = world.nodes[1..4].to_vec();
            send_request_to(world, world.nodes[0], async move |it| {
                Ok(it.node.administration.check_stop(&stopping, WRITE_QUORUM).await.can_stop)
            })
            .await
        };
        ensure!(!can_stop().await?, "the object would keep 8 holders");
        sleep(45 * SECOND).await;
        ensure!(!can_stop().await? && sample_status(world).await?.objects_by_live_holders[11] == 1);
        world.network.rules.remove_rule(rule);
        sleep(45 * SECOND).await;
        ensure!(can_stop().await?, "the disk does not count after its return");
        Ok(())
    })
}
