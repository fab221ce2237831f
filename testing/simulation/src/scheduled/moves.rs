//! Members that move while their old disks keep running, and moves that must wait.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_maintenance::DrainSelection;
use barrow_protocol::envelope::{DiskCall, NodeCall, StreamCall};
use barrow_protocol::messages::{
    ClaimShard, ListVersions, Propose, ReadRevocations, SurveyNode, WriteShard,
};
use barrow_protocol::reports::{Health, MoveStatus};
use barrow_types::{MemberSet, NodeId, SET_SIZE};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{ONE_SET, delay_method, drop_calls, drop_hints, run_test};
use crate::checks::convergence::check_convergence;
use crate::checks::survivors::check_eight_survivors;
use crate::lost_sets::operator::create_reset_request;
use crate::operations::upload::resumption::abandon_upload;
use crate::operations::upload::{list_parts, upload_master};
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{
    CAPACITY_BYTES, Disruption, Disruptions, FULL_DRIVE_FREE_BYTES, Snapshot, World,
};

const SPARE_DELAY: Duration = Duration::from_secs(10);
/// Far more than a takeover needs.
const OUTAGE_DURATION: Duration = Duration::from_mins(3);

pub(super) async fn wait_until_healthy(workload: &Workload<'_>) -> Result<()> {
    wait_until("the cluster is healthy", async || {
        let health = workload.get_status().await?.health;
        Ok((health == Health::Healthy).then_some(()).context("it is not"))
    })
    .await
}

async fn wait_for_moves(world: &World, epoch: u32) -> Result<()> {
    wait_until("the members have moved, and serve", async || {
        let is_serving = world.sets[0].disks.iter().all(|&disk| world.is_serving(disk));
        let has_moved = world.get_membership().get_epoch() >= epoch && is_serving;
        Ok(has_moved.then_some(()).context("they do not"))
    })
    .await
}

/// Five old disks and three that have missed a write would be a read quorum without that write.
#[test]
fn node_that_has_missed_five_moves_accepts_no_revoked_key() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        // The nodes from this one on get only reads of the revoked keys, so they learn of no move.
        let first_isolated = Arc::new(Mutex::new(NodeId(12)));
        let limit = first_isolated.clone();
        world.network.rules.add_rule(move |message| {
            let is_isolated = message.sender.max(message.receiver) >= *limit.lock();
            let is_read = message.get_envelope().method == ReadRevocations::METHOD;
            let is_lost = is_isolated && message.sender != message.receiver && !is_read;
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        for epoch in 1..=5 {
            *first_isolated.lock() = NodeId(12 - epoch);
            wait_for_moves(world, epoch).await?;
        }
        let gateway = world.get_endpoint(NodeId(11)).node.gateway.clone();
        let outdated = MemberSet::from_iter(4..7);
        drop_calls(world, move |_, call| {
            call.method == Propose::METHOD
                && call.address.is_some_and(|address| outdated.contains(address.member))
        });
        world.network.rules.add_rule(move |message| {
            let is_merging = (4..7).contains(&message.sender.0)
                && message.get_envelope().method.starts_with("catch_up");
            let is_lost = is_merging || (message.sender == NodeId(11) && message.receiver.0 < 4);
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        let current_gateway = world.get_endpoint(NodeId(0)).node.gateway.clone();
        current_gateway.revoke_key("leaked", "admin").await?;
        let refresh = gateway.refresh_revocations(None).await;
        ensure!(refresh.is_err() || gateway.check_known_revocations("leaked").is_err());
        Ok(())
    })
}

#[test]
fn rack_that_is_cut_off_and_returns_uses_no_spare() -> Result<()> {
    run_test(2, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(Duration::from_mins(1));
        wait_until_healthy(workload).await?;
        // It has the node of the mover.
        let (rack, others) = world.nodes.split_at(3);
        let links = rack.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)]));
        world.network.faults.lock().cut_links.extend(links);
        sleep(OUTAGE_DURATION).await;
        world.network.faults.lock().cut_links.clear();
        wait_until_healthy(workload).await?;
        ensure!(world.get_membership().is_empty(), "{:?}", world.get_membership());
        Ok(())
    })
}

#[test]
fn repair_that_has_failed_during_a_partition_is_not_reported_after_it() -> Result<()> {
    run_test(12, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        wait_until_healthy(workload).await?;
        drop_hints(world);
        let rule = drop_calls(world, |_, call| {
            [WriteShard::METHOD, ClaimShard::METHOD].contains(&call.method)
                && call.address.is_some_and(|address| address.member == 11)
        });
        upload_master(workload, &workload.keys[0]).await?;
        sleep(SPARE_DELAY).await;
        // The last member then has only 7 sources.
        let (rack, others) = world.nodes.split_at(4);
        let links = rack.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)]));
        world.network.faults.lock().cut_links.extend(links);
        sleep(SPARE_DELAY).await;
        world.network.rules.remove_rule(rule);
        sleep(OUTAGE_DURATION).await;
        let administration = world.get_endpoint(set.get_node(11)).node.administration.clone();
        let is_blocked = async || administration.sample_cluster_status().await.repair.is_blocked;
        for _ in 0..10 {
            ensure!(is_blocked().await, "the repair is not reported as failing");
        }
        world.network.faults.lock().cut_links.clear();
        // The repair cannot have finished by the time of the check.
        delay_method(world, ClaimShard::METHOD, Duration::from_secs(9));
        sleep(Duration::from_secs(6)).await;
        ensure!(!is_blocked().await, "the repair is still reported as failing");
        Ok(())
    })
}

#[test]
fn vacated_disk_becomes_a_spare_although_a_full_peer_lacks_an_object() -> Result<()> {
    run_test(12, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        set.drives[2]
            .change_faults(|faults| faults.used_bytes = CAPACITY_BYTES - FULL_DRIVE_FREE_BYTES[0]);
        sleep(SPARE_DELAY).await;
        upload_master(workload, &workload.keys[0]).await?;
        let source = set.disks[7];
        world.kill_node(source.node);
        wait_for_moves(world, 1).await?;
        world.start_node(source.node);
        wait_until("the vacated disk is erased", async || {
            Ok((!world.drives[&source].has_file("label")).then_some(()).context("it has its label"))
        })
        .await?;
        ensure!(workload.get_status().await?.degraded_objects == 1, "the full disk has the master");
        Ok(())
    })
}

#[test]
fn node_that_only_the_mover_cannot_reach_keeps_its_member() -> Result<()> {
    run_test(3, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(SPARE_DELAY);
        world.network.rules.add_rule(|message| {
            let is_survey = message.get_envelope().method == SurveyNode::METHOD;
            let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
            (is_survey && message.receiver == NodeId(7)).then_some(loss)
        });
        sleep(OUTAGE_DURATION).await;
        ensure!(world.get_membership().is_empty(), "{:?}", world.get_membership());
        Ok(())
    })
}

#[test]
fn spare_takes_over_from_a_dead_node_although_the_first_mover_cannot_reach_another() -> Result<()> {
    run_test(3, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        let (link, dead_disk) = ((set.get_node(0), set.get_node(7)), set.disks[9]);
        world.network.rules.add_rule(move |message| {
            let is_survey = message.get_envelope().method == SurveyNode::METHOD;
            let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
            (is_survey && (message.sender, message.receiver) == link).then_some(loss)
        });
        world.kill_node(dead_disk.node);
        sleep(OUTAGE_DURATION).await;
        let sources = Vec::from_iter(world.get_membership().list_moves().map(|it| it.source));
        ensure!(sources == [dead_disk], "the members of {sources:?} have moved");
        Ok(())
    })
}

/// The part must not count as lost once two of its 9 disks have been replaced by blank ones.
#[test]
fn open_upload_outlasts_the_takeover_from_disks_that_it_needs() -> Result<()> {
    [true, false].into_iter().try_for_each(fail_disks_that_an_upload_needs)
}

/// With `fails_before_restart`, the mover finds the disks dead at its start. Otherwise it sees them die.
fn fail_disks_that_an_upload_needs(fails_before_restart: bool) -> Result<()> {
    run_test(4, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0]);
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        (9..12).for_each(|member| world.kill_node(world.sets[0].get_node(member)));
        let id = abandon_upload(workload, key).await?.context("the upload failed")?;
        let parts = list_parts(workload, key, id).await.result?;
        ensure!(!parts.is_empty(), "the upload has no part");
        let drives = Vec::from_iter((7..9).map(|member| world.sets[0].drives[member].clone()));
        let set_failure = |is_dead| {
            drives.iter().for_each(|drive| drive.change_faults(|faults| faults.is_dead = is_dead));
        };
        set_failure(fails_before_restart);
        // This discards the shards that the gateways have kept for the last 3 members.
        (0..9).for_each(|member| world.restart_node(world.sets[0].get_node(member)));
        if !fails_before_restart {
            sleep(SPARE_DELAY / 2).await;
            set_failure(true);
        }
        (9..12).for_each(|member| world.start_node(world.sets[0].get_node(member)));
        sleep(OUTAGE_DURATION).await;
        ensure!(list_parts(workload, key, id).await.result.is_err(), "the parts need no dead disk");
        ensure!(world.get_membership().get_epoch() == 2, "{:?}", world.get_membership());
        set_failure(false);
        wait_until_healthy(workload).await?;
        ensure!(list_parts(workload, key, id).await.result?.len() == parts.len());
        Ok(())
    })
}

#[test]
fn disk_that_keeps_failing_some_operations_is_drained() -> Result<()> {
    run_test(5, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        upload_master(workload, &workload.keys[0]).await?;
        let source = world.sets[0].disks[6];
        world.drives[&source].change_faults(|faults| faults.error_rate = 0.02);
        wait_for_moves(world, 1).await?;
        ensure!(world.sets[0].disks[6] != source && world.get_membership().get_epoch() == 1);
        check_convergence(workload).await.map(drop)
    })
}

#[test]
fn vacated_disk_that_cannot_write_its_label_does_not_open_without_peers() -> Result<()> {
    run_test(7, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        let source = world.sets[0].disks[6];
        world.drives[&source].change_faults(|faults| faults.is_read_only = true);
        wait_for_moves(world, 1).await?;
        // The target's label would tell the node of the move.
        world.sets[0].drives[6].change_faults(|faults| faults.is_dead = true);
        world.nodes.iter().for_each(|&node| world.cut_power(node));
        world.start_node(source.node);
        sleep(SPARE_DELAY).await;
        let role = world.get_endpoint(source.node).node.cluster.find_local_role(source.index);
        ensure!(role.is_none(), "the vacated disk has {role:?}");
        Ok(())
    })
}

/// Set 0 keeps 8 disks, which cannot write but can fill a spare, or none.
#[test]
fn members_move_while_the_first_set_accepts_no_writes() -> Result<()> {
    for dead_count in [4, SET_SIZE] {
        run_test(9, &[(12, 3)], async |workload| {
            let world = workload.world;
            world.enable_spares(SPARE_DELAY);
            wait_until_healthy(workload).await?;
            upload_master(workload, &workload.keys[0]).await?;
            let mut drives = Vec::from_iter((0..dead_count).map(|it| world.sets[0].disks[it]));
            drives.push(world.sets[2].disks[7]);
            let set_failure = |is_dead| {
                drives
                    .iter()
                    .for_each(|it| world.drives[it].change_faults(|it| it.is_dead = is_dead));
            };
            set_failure(true);
            sleep(OUTAGE_DURATION).await;
            let expected_epoch = if dead_count == SET_SIZE { 1 } else { drives.len() as u32 };
            ensure!(
                world.get_membership().get_epoch() == expected_epoch,
                "{:?}",
                world.get_membership()
            );
            if dead_count == SET_SIZE {
                world.get_endpoint(NodeId(0)).node.administration.suspend_moves(true).await?;
                set_failure(false);
            }
            wait_until_healthy(workload).await?;
            let objects = check_convergence(workload).await?;
            check_eight_survivors(workload, &objects).await
        })?;
    }
    Ok(())
}

#[test]
fn move_record_outlasts_the_reset_of_each_voter() -> Result<()> {
    run_test(10, &[(12, 3)], async |workload| {
        let world = workload.world;
        wait_until_healthy(workload).await?;
        world.get_endpoint(NodeId(0)).node.administration.suspend_moves(true).await?;
        for index in 0..3 {
            lose_and_reset_set(world, index).await?;
            wait_until_healthy(workload).await?;
            let moves = workload.get_status().await?.moves;
            ensure!(moves.is_current && moves.is_suspended, "{moves:?}");
        }
        Ok(())
    })
}

/// A batch of disks dies, one every 18 hours, and nobody replaces any. A day lasts 2 minutes here,
/// so a refill takes a far larger share of the time between two deaths than it does on hard disks.
#[test]
fn spares_outlast_fourteen_days_of_dying_disks_and_status_warns_early() -> Result<()> {
    const DAY: Duration = Duration::from_mins(2);
    run_test(8, &[(12, 2)], async |workload| {
        let (world, random) = (workload.world, &workload.world.random);
        world.enable_spares(DAY / 48);
        wait_until_healthy(workload).await?;
        let (end, mut first_warning) = (Instant::now() + 14 * DAY, None);
        while Instant::now() < end {
            let next_death = sleep(DAY * 3 / 4);
            upload_master(workload, &workload.keys[0]).await?;
            let drive = &world.choose_set().drives[random.generate_in(..SET_SIZE)];
            drive.change_faults(|faults| faults.is_dead = true);
            next_death.await;
            let status = workload.get_status().await?;
            ensure!(status.health == Health::Healthy, "{:#?}", status.moves);
            let MoveStatus { ready_spare_count, spare_count, .. } = status.moves;
            // This is the condition of the alert `BarrowSparesLow`.
            if 2 * ready_spare_count < spare_count {
                first_warning.get_or_insert(ready_spare_count);
            }
        }
        ensure!(world.get_membership().get_epoch() >= 19);
        ensure!(first_warning == Some(11), "the warning came with {first_warning:?} spares left");
        let objects = check_convergence(workload).await?;
        workload.check_replies()?;
        check_eight_survivors(workload, &objects).await
    })
}

/// Three blank targets and two emptied drives would leave each of them only 7 peers, for good.
#[test]
fn set_recovers_from_two_losses_just_after_a_takeover_from_three_failing_drives() -> Result<()> {
    run_test(2, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(SPARE_DELAY);
        ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload has failed");
        wait_until_healthy(workload).await?;
        // That keeps the targets blank.
        let rule = drop_calls(world, |_, call| call.method == ListVersions::METHOD);
        let failing_drives = &set.drives[3..6];
        failing_drives.iter().for_each(|drive| drive.change_faults(|it| it.is_dead = true));
        while world.get_membership().is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        for member in 10..SET_SIZE {
            set.drives[member].lose_state(Snapshot::new_empty());
            world.restart_node(set.get_node(member));
        }
        world.network.rules.remove_rule(rule);
        failing_drives.iter().for_each(|drive| drive.change_faults(|it| it.is_dead = false));
        wait_until_healthy(workload).await?;
        check_convergence(workload).await.map(drop)
    })
}

/// Returns once a drain has moved the member 3 to a target that is still blank, with the id of the
/// rule that keeps it so.
async fn drain_to_blank_target(workload: &Workload<'_>) -> Result<usize> {
    let world = workload.world;
    world.enable_spares(Duration::from_hours(1));
    ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload has failed");
    abandon_upload(workload, &workload.keys[0]).await?;
    wait_until_healthy(workload).await?;
    let rule = drop_calls(world, |_, call| call.method == ListVersions::METHOD);
    let selection = &DrainSelection { disks: vec![world.sets[0].disks[3]], nodes: Vec::new() };
    world.get_endpoint(NodeId(0)).node.administration.start_drains(selection).await?;
    while world.get_membership().is_empty() {
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(1)).await;
    Ok(rule)
}

#[test]
fn set_recovers_from_four_losses_just_after_the_commit_of_a_drain() -> Result<()> {
    // The second case restarts the target too.
    for first_restarted_node in [8, 0] {
        run_test(2, ONE_SET, async |workload| {
            let (world, rule) = (workload.world, drain_to_blank_target(workload).await?);
            world.sets[0].drives[8..].iter().for_each(|it| it.lose_state(Snapshot::new_empty()));
            world.nodes[first_restarted_node..].iter().for_each(|&node| world.restart_node(node));
            world.network.rules.remove_rule(rule);
            wait_until_healthy(workload).await?;
            check_convergence(workload).await?;
            workload.check_replies()
        })?;
    }
    Ok(())
}

#[test]
fn set_recovers_from_four_losses_after_the_restart_of_the_blank_target_of_a_takeover() -> Result<()>
{
    run_test(2, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(SPARE_DELAY);
        ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload has failed");
        wait_until_healthy(workload).await?;
        let rule = drop_calls(world, |_, call| call.method == ListVersions::METHOD);
        let source = set.drives[3].clone();
        source.change_faults(|faults| faults.is_dead = true);
        while world.get_membership().is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        source.change_faults(|faults| faults.is_dead = false);
        // The peers store the target's start meanwhile.
        sleep(SPARE_DELAY / 2).await;
        set.drives[8..].iter().for_each(|it| it.lose_state(Snapshot::new_empty()));
        world.nodes.iter().for_each(|&node| world.restart_node(node));
        world.network.rules.remove_rule(rule);
        wait_until_healthy(workload).await?;
        check_convergence(workload).await?;
        workload.check_replies()
    })
}

#[test]
fn salvage_misses_no_records_of_a_target_that_was_blank_at_the_reset() -> Result<()> {
    run_test(2, ONE_SET, async |workload| {
        let (world, rule) = (workload.world, drain_to_blank_target(workload).await?);
        world.sets[0].drives[7..].iter().for_each(|it| it.lose_state(Snapshot::new_empty()));
        world.nodes.iter().for_each(|&node| world.restart_node(node));
        world.network.rules.remove_rule(rule);
        sleep(SPARE_DELAY).await;
        let node = world.get_endpoint(NodeId(0)).node.administration.clone();
        node.reset_sets(&create_reset_request(world.sets[0].id)).await?;
        let source = &node.find_salvage_sources(&[]).await?.sources[0];
        let errors = node.list_salvage_entries(source, "", false).await?.errors;
        ensure!(errors.is_empty(), "the salvage reports {errors:?}");
        Ok(())
    })
}

async fn lose_and_reset_set(world: &World, index: usize) -> Result<()> {
    world.sets[index].drives[..6].iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
    world.nodes.iter().for_each(|&node| world.restart_node(node));
    wait_until("the set is reset", async || {
        let administration = world.get_endpoint(world.nodes[0]).node.administration.clone();
        Ok(administration
            .reset_sets(&create_reset_request(world.sets[index].id))
            .await
            .map_err(Into::into))
    })
    .await
    .map(drop)
}

#[test]
fn created_set_outlasts_the_reset_of_the_deciding_set_and_can_be_reset_itself() -> Result<()> {
    run_test(9, ONE_SET, async |workload| {
        let world = workload.world;
        world.enable_spares(Duration::from_hours(1));
        let create_set = async |kept_spare_count, set_count| {
            wait_until("the set is active", async || {
                let node = world.get_endpoint(world.nodes[0]).node;
                _ = node.administration.request_sets(kept_spare_count, false).await;
                Ok((node.cluster.count_active_sets() == set_count)
                    .then_some(())
                    .context("it is not"))
            })
            .await?;
            wait_until_healthy(workload).await
        };
        create_set(12, 2).await?;
        for index in 0..2 {
            lose_and_reset_set(world, index).await?;
            wait_until_healthy(workload).await?;
            ensure!(workload.get_status().await?.sets.len() == 2);
        }
        // Its disks must get the generation of the resets.
        create_set(0, 3).await
    })
}

/// Only the labels of the other sets and the nodes' memory have the moves after that.
#[test]
fn reset_of_the_deciding_set_keeps_the_moves() -> Result<()> {
    run_test(6, &[(12, 2)], async |workload| {
        let world = workload.world;
        world.enable_spares(SPARE_DELAY);
        let destroy_drives = |member: usize| {
            let drives = world.sets.iter().map(|set| &set.drives[member]);
            drives.for_each(|drive| drive.change_faults(|faults| faults.is_dead = true));
        };
        destroy_drives(3);
        wait_for_moves(world, 2).await?;
        wait_until_healthy(workload).await?;

        lose_and_reset_set(world, 0).await?;
        destroy_drives(4);
        wait_for_moves(world, 4).await?;
        wait_until_healthy(workload).await
    })
}
