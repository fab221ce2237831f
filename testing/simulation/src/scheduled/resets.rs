//! Resets of a cluster with few or no surviving drives.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_consensus::Request;
use barrow_maintenance::ResetReport;
use barrow_protocol::envelope::{DiskCall, NodeCall};
use barrow_protocol::messages::{ExchangeRetirements, FindOldDisks, Propose, RetireDisk};
use barrow_protocol::records::{
    BucketRecord, ExpansionRecord, REVOCATIONS_REGISTER, VersioningStatus,
};
use barrow_types::{NodeId, READ_QUORUM, SET_SIZE, SetId};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{DAY_MS, ONE_SET, drop_calls, run_test};
use crate::lost_sets::operator::{mount_drives, salvage_drives};
use crate::operations::membership::expand_cluster;
use crate::operations::upload::upload_master;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, Drive, Snapshot, World};

const SETTLING_TIME: Duration = Duration::from_mins(1);

async fn replace_first_set(world: &World) {
    replace_first_drives(world, SET_SIZE).await;
}

async fn replace_first_drives(world: &World, drive_count: usize) {
    let drives = &world.sets[0].drives[..drive_count];
    drives.iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
    (0..SET_SIZE).for_each(|member| world.restart_node(world.sets[0].get_node(member)));
    sleep(Duration::from_secs(15)).await;
}

async fn copy_first_drives(world: &World) -> Vec<(NodeId, Drive)> {
    let copy_drive = |drive: &Drive| {
        let copy = Drive::new(world.random.clone(), Duration::ZERO);
        copy.restore_snapshot(drive.copy_files());
        (NodeId(0), copy)
    };
    sleep(SETTLING_TIME).await;
    world.sets[0].drives[..READ_QUORUM].iter().map(copy_drive).collect()
}

/// Makes one attempt.
async fn reset_first_set(world: &World, node: NodeId) -> Result<ResetReport> {
    let administration = world.get_endpoint(node).node.administration.clone();
    let report = administration.reset_set(SetId(0), "admin").await?;
    ensure!(report.activated_sets == [SetId(0)], "set 0 is not active: {report:?}");
    Ok(report)
}

async fn replace_and_reset_first_set(world: &World) -> Result<()> {
    replace_first_set(world).await;
    reset_first_set(world, NodeId(0)).await.map(drop)
}

async fn check_reset_opens_gap(world: &World, node: NodeId) -> Result<()> {
    let report = reset_first_set(world, node).await?;
    ensure!(report.has_unconfirmed_records, "the reset has opened no record gap");
    Ok(())
}

/// Replaces the drives of set 0, and runs a reset that formats only `drive_count` of them.
async fn interrupt_reset(world: &World, drive_count: usize) -> Result<()> {
    replace_first_set(world).await;
    let skipped_disks = world.sets[0].disks[drive_count..].to_vec();
    drop_calls(world, move |_, call| {
        call.method == RetireDisk::METHOD
            && call.decode_message().is_ok_and(|it: RetireDisk| skipped_disks.contains(&it.disk))
    });
    ensure!(reset_first_set(world, NodeId(0)).await.is_err(), "the reset has finished");
    world.network.rules.clear_rules();
    sleep(SETTLING_TIME).await;
    Ok(())
}

#[test]
fn drives_of_an_interrupted_reset_are_no_survivors() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        interrupt_reset(workload.world, 5).await?;
        check_reset_opens_gap(workload.world, NodeId(0)).await
    })
}

#[test]
fn salvage_closes_the_gap_after_an_interrupted_reset() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let old_drives = copy_first_drives(world).await;
        interrupt_reset(world, 2).await?;
        check_reset_opens_gap(world, NodeId(0)).await?;
        check_salvage_closes_gaps(world, &old_drives, 1).await
    })
}

#[test]
fn salvage_closes_the_gaps_after_the_loss_of_a_pending_successor() -> Result<()> {
    check_loss_of_pending_successor(4)
}

#[test]
#[should_panic(expected = "known issue: a gap is open after the salvage")]
fn salvage_closes_the_gaps_with_three_survivors_of_a_pending_successor() {
    check_loss_of_pending_successor(3).expect("known issue");
}

/// Stops a reset while it stores its gap, and replaces all but `survivor_count` drives again.
fn check_loss_of_pending_successor(survivor_count: usize) -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let old_drives = copy_first_drives(world).await;
        replace_first_set(world).await;
        let interruption = CancellationToken::new();
        let proposal = interruption.clone();
        drop_calls(world, move |_, call| {
            if call.method == Propose::METHOD
                && let Ok(Propose { id, request: Request::Accept(accept), .. }) =
                    call.decode_message()
                && id == REVOCATIONS_REGISTER
                && !accept.value.payload.body.is_empty()
            {
                proposal.cancel();
            }
            false
        });
        interruption.run_until_cancelled(reset_first_set(world, NodeId(0))).await;
        sleep(SETTLING_TIME).await;
        replace_first_drives(world, SET_SIZE - survivor_count).await;
        check_reset_opens_gap(world, NodeId(0)).await?;
        check_salvage_closes_gaps(world, &old_drives, 2).await
    })
}

async fn check_salvage_closes_gaps(
    world: &World,
    old_drives: &[(NodeId, Drive)],
    gap_count: usize,
) -> Result<()> {
    salvage_drives(world, old_drives).await?;
    let gateway = world.get_endpoint(NodeId(0)).node.gateway.clone();
    gateway.refresh_revocations(None).await?;
    let revocations = gateway.get_known_revocations();
    ensure!(revocations.gaps.len() == gap_count, "expected {gap_count} gaps: {revocations:?}");
    ensure!(!revocations.has_open_gap(), "a gap is open after the salvage: {revocations:?}");
    let set = world.get_endpoint(NodeId(0)).node.cluster.get_set(SetId(0));
    let bucket: BucketRecord = gateway.read_record(&set, &"masters".to_owned()).await?;
    let status = bucket.get_final_settings().context("the bucket is absent")?.versioning.status;
    ensure!(status != VersioningStatus::Enabled, "the bucket has versioning after the salvage");
    Ok(())
}

#[test]
fn set_that_has_not_joined_confirms_no_record() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let world = workload.world;
        drop_calls(world, |_, call| {
            let id = ExpansionRecord::get_register_id(1);
            call.method == Propose::METHOD
                && call.decode_message().is_ok_and(|it: Propose| it.id == id)
        });
        expand_cluster(world, Duration::ZERO).await;
        sleep(SETTLING_TIME).await;
        replace_first_set(world).await;
        check_reset_opens_gap(world, world.sets[1].get_node(0)).await
    })
}

/// Blank drives have no cluster version, so the nodes begin to raise it before the reset does.
#[test]
fn first_reset_succeeds_while_another_node_raises_the_cluster_version() -> Result<()> {
    run_test(1, ONE_SET, async |workload| replace_and_reset_first_set(workload.world).await)
}

#[test]
fn node_that_learns_of_an_added_set_before_its_generation_stops_no_set() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let (world, late_node) = (workload.world, workload.world.sets[0].get_node(11));
        replace_and_reset_first_set(world).await?;
        world.network.rules.add_rule(move |message| {
            let is_lost = message.get_envelope().method == ExchangeRetirements::METHOD
                && [message.sender, message.receiver].contains(&late_node);
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        expand_cluster(world, Duration::ZERO).await;
        sleep(SETTLING_TIME).await;
        world.network.rules.clear_rules();
        sleep(SETTLING_TIME).await;
        let administration = world.get_endpoint(late_node).node.administration.clone();
        let sets = administration.get_cluster_status().await.sets;
        let active_count = sets.iter().filter(|set| !set.is_reset_pending).count();
        ensure!(active_count == 2, "{active_count} sets are active, expected 2");
        Ok(administration.gateway.create_bucket("later", "admin").await.map(drop)?)
    })
}

/// Stores one object, and retires set 0 with `survivor_count` survivors. Every access to the retired
/// `file_name` of the last one then fails.
async fn retire_with_unreadable_file(
    workload: &Workload<'_>,
    survivor_count: usize,
    file_name: &str,
) -> Result<()> {
    let (world, survivor) = (workload.world, &workload.world.sets[0].drives[SET_SIZE - 1]);
    workload.put_version(false).await?;
    sleep(SETTLING_TIME).await;
    replace_first_drives(world, SET_SIZE - survivor_count).await;
    drop_calls(world, |_, call| call.method == FindOldDisks::METHOD);
    ensure!(reset_first_set(world, NodeId(0)).await.is_err(), "the reset has finished");
    world.network.rules.clear_rules();
    let mut paths = survivor.list_files().into_keys();
    let path = paths.find(|path| path.starts_with("retired/") && path.ends_with(file_name));
    let path = path.with_context(|| format!("the survivor has no retired {file_name}"))?;
    survivor.change_faults(|faults| faults.unreadable_directory = Some(path));
    Ok(())
}

async fn check_reset_restores_key(workload: &Workload<'_>) -> Result<()> {
    reset_first_set(workload.world, NodeId(0)).await?;
    let gateway = workload.world.get_endpoint(NodeId(0)).node.gateway.clone();
    let (_, record) = gateway.locate_key(&workload.keys[0].name).await?;
    ensure!(record.has_versions(), "the key is absent after the reset");
    Ok(())
}

/// Returns what a power failure leaves of `drive` on a file system whose renames lose no file.
fn take_crash_snapshot(drive: &Drive, survival_probability: f64) -> Snapshot {
    let list_names = |snapshot: &Snapshot| -> BTreeSet<String> {
        snapshot.list_files().keys().filter_map(|it| Some(it.rsplit('/').next()?.into())).collect()
    };
    let required = &list_names(&drive.view_files()) & &list_names(&drive.take_snapshot(0.0));
    let mut snapshots = std::iter::repeat_with(|| drive.take_snapshot(survival_probability));
    snapshots.find(|it| list_names(it).is_superset(&required)).expect("snapshots is infinite")
}

/// Cuts the power of all nodes at each step in which a reset retires its only survivor.
/// No other disk learns of that reset.
async fn check_power_failures(workload: &Workload<'_>, has_label: bool) -> Result<()> {
    let (world, member) = (workload.world, SET_SIZE - 1);
    let (survivor, disk) = (&world.sets[0].drives[member], world.sets[0].disks[member]);
    ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload has failed");
    sleep(SETTLING_TIME).await;
    if !has_label {
        survivor.remove_path("label");
    }
    let original = survivor.copy_files();
    for step in 0.. {
        for survival_probability in [0.0, 0.5, 1.0] {
            survivor.lose_state(original.clone());
            replace_first_drives(world, member).await;
            let mut paths = Vec::from_iter(survivor.list_files().into_keys());
            paths.retain(|path| path.starts_with("registers") || path.ends_with(".shard"));
            let delivery = CancellationToken::new();
            let (drive, interruption) = (survivor.clone(), delivery.clone());
            drop_calls(world, move |_, call| {
                let is_retirement = call.method == RetireDisk::METHOD;
                let is_delivered = is_retirement
                    && call.decode_message().is_ok_and(|it: RetireDisk| it.disk == disk);
                if is_delivered {
                    drive.change_faults(|faults| faults.crash_countdown = Some(step));
                    delivery.cancel();
                }
                is_retirement && !is_delivered
            });
            interruption.run_until_cancelled(reset_first_set(world, NodeId(0))).await;
            sleep(Duration::from_secs(1)).await;
            world.network.rules.clear_rules();
            ensure!(!world.is_alive(disk.node), "the node has not crashed at step={step}");
            let is_label_moved = survivor
                .list_files()
                .keys()
                .any(|it| it.starts_with("retired/") && it.ends_with("/label"));
            // The blank disk's opening has begun.
            if is_label_moved && survivor.has_file("uploads") {
                return Ok(());
            }
            survivor.restore_snapshot(take_crash_snapshot(survivor, survival_probability));
            replace_first_drives(world, member).await;

            let case = format!("step={step}, survival_probability={survival_probability}");
            check_reset_restores_key(workload).await.context(case.clone())?;
            let files = survivor.list_files();
            let mut directories = files.keys().filter_map(|path| path.strip_suffix("/label"));
            ensure!(
                directories
                    .any(|it| paths.iter().all(|path| files.contains_key(&format!("{it}/{path}")))),
                "{case}: no labelled directory has all retired files: {:?}",
                files.keys()
            );
        }
    }
    unreachable!("the range of steps is infinite")
}

#[test]
fn power_failure_during_a_retirement_hides_no_file() -> Result<()> {
    run_test(1, ONE_SET, async |workload| check_power_failures(workload, true).await)
}

#[test]
fn power_failure_during_a_retirement_hides_no_file_of_an_unlabelled_disk() -> Result<()> {
    run_test(1, ONE_SET, async |workload| check_power_failures(workload, false).await)
}

#[test]
fn reset_waits_for_the_database_of_its_only_survivor() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        retire_with_unreadable_file(workload, 1, "registers.redb").await?;
        let result = reset_first_set(world, NodeId(0)).await;
        let names_disk = result.as_ref().is_err_and(|it| it.to_string().contains("node11/disk0"));
        ensure!(names_disk, "the reset has returned {result:?}, expected an error of node11/disk0");
        world.sets[0].drives[SET_SIZE - 1].change_faults(|it| it.unreadable_directory = None);
        check_reset_restores_key(workload).await
    })
}

#[test]
fn reset_skips_an_unreadable_database_beside_four_readable_ones() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        retire_with_unreadable_file(workload, 5, "registers.redb").await?;
        check_reset_restores_key(workload).await
    })
}

#[test]
fn reset_uses_the_records_of_a_survivor_with_an_unreadable_label() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        retire_with_unreadable_file(workload, 1, "label").await?;
        check_reset_restores_key(workload).await
    })
}

#[test]
fn salvage_reports_read_errors_that_begin_after_its_listing() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.put_version(false).await?;
        let old_drives = copy_first_drives(world).await;
        replace_and_reset_first_set(world).await?;
        let node = world.get_endpoint(NodeId(0)).node.administration.clone();
        let source =
            &node.find_salvage_sources(&mount_drives(world, &old_drives)).await?.sources[0];
        // The node closes the idle databases meanwhile.
        sleep(SETTLING_TIME).await;
        for (_, drive) in &old_drives {
            drive.change_faults(|it| it.unreadable_directory = Some("registers.redb".into()));
        }
        ensure!(node.salvage_records(source).await?.is_some(), "salvage_records reports no error");
        let result = node.salvage_key(source, &workload.keys[0].name).await;
        ensure!(result.is_err(), "salvage_key has returned {result:?}");
        Ok(())
    })
}

#[test]
fn reset_through_a_node_with_a_wrong_clock_outranks_the_forgotten_generation() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let get_generation = || {
            let retirements = world.get_endpoint(NodeId(0)).node.cluster.get_retirements();
            retirements.get_generation(SetId(0))
        };
        for offset_ms in [-DAY_MS, DAY_MS, 0] {
            let forgotten = get_generation();
            replace_first_set(world).await;
            world.set_wrong_clock(NodeId(0), offset_ms);
            reset_first_set(world, NodeId(0)).await?;
            ensure!(get_generation() > forgotten, "a lower generation with offset_ms={offset_ms}");
        }
        Ok(())
    })
}
