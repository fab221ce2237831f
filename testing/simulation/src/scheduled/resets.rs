//! Resets of a cluster with few or no surviving drives.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_config::EXPORT_BUCKET;
use barrow_consensus::Request;
use barrow_gateway::ListRequest;
use barrow_maintenance::{ResetReport, ResetRequest, RetirementError};
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall};
use barrow_protocol::messages::{ExchangeRetirements, FindOldDisks, Propose, RetireDisk};
use barrow_protocol::records::{DeleteRequest, ExpansionRecord, KeyRecord, decode_record};
use barrow_types::{NodeId, READ_QUORUM, RegisterId, SET_SIZE, SetId};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{DAY_MS, ONE_SET, drop_calls, run_test};
use crate::lost_sets::operator::{MountedDrive, create_reset_request, mount_drives, run_salvage};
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

/// Like [`replace_first_drives`], but all nodes also lose their state files.
async fn replace_first_machines(world: &World, drive_count: usize) {
    world.system_drives.iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
    replace_first_drives(world, drive_count).await;
}

async fn copy_first_drives(world: &World) -> Vec<MountedDrive> {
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
    reset_first_set_from(world, node, &[]).await
}

async fn reset_first_set_from(
    world: &World,
    node: NodeId,
    mounted: &[MountedDrive],
) -> Result<ResetReport> {
    let administration = world.get_endpoint(node).node.administration.clone();
    let paths = mount_drives(world, mounted);
    let report = administration
        .reset_sets(&ResetRequest { paths, ..create_reset_request(SetId(0)) })
        .await?;
    ensure!(report.activated_sets == [SetId(0)], "set 0 is not active: {report:?}");
    Ok(report)
}

async fn abandon_first_import(world: &World, node: NodeId) -> Result<()> {
    let request = &ResetRequest { abandons_import: true, ..create_reset_request(SetId(0)) };
    let report = world.get_endpoint(node).node.administration.reset_sets(request).await?;
    ensure!(report.empty_sets == [SetId(0)], "set 0 has not started empty: {report:?}");
    Ok(())
}

async fn replace_and_reset_first_set(world: &World) -> Result<()> {
    let old_drives = copy_first_drives(world).await;
    replace_first_set(world).await;
    reset_first_set_from(world, NodeId(0), &old_drives).await.map(drop)
}

async fn check_reset_is_refused(world: &World, node: NodeId) -> Result<()> {
    let result = reset_first_set(world, node).await;
    let error = result.as_ref().err().and_then(|error| error.downcast_ref());
    ensure!(
        matches!(error, Some(RetirementError::ClusterRecordsUnknown)),
        "the reset has returned {result:?}"
    );
    Ok(())
}

/// Stores one object, and replaces all drives of set 0. Returns 8 of the old ones.
async fn lose_object(workload: &Workload<'_>) -> Result<Vec<MountedDrive>> {
    workload.put_version(false).await?;
    let old_drives = copy_first_drives(workload.world).await;
    replace_first_set(workload.world).await;
    Ok(old_drives)
}

#[test]
fn drives_of_an_interrupted_reset_are_no_survivors() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, old_drives) = (workload.world, &lose_object(workload).await?);
        let skipped_disks = world.sets[0].disks[5..].to_vec();
        drop_calls(world, move |_, call| {
            call.method == RetireDisk::METHOD
                && call
                    .decode_message()
                    .is_ok_and(|call: RetireDisk| skipped_disks.contains(&call.disk))
        });
        ensure!(
            reset_first_set_from(world, NodeId(0), old_drives).await.is_err(),
            "the reset has finished"
        );
        world.network.rules.clear_rules();
        sleep(SETTLING_TIME).await;
        check_reset_is_refused(world, NodeId(0)).await?;
        check_reset_imports_key(workload, old_drives).await
    })
}

/// Returns whether `call` would store a value of `register` for which `is_selected` holds.
fn is_import(call: &Envelope, register: RegisterId, is_selected: fn(&KeyRecord) -> bool) -> bool {
    call.method == Propose::METHOD
        && matches!(call.decode_message(), Ok(Propose { id, request: Request::Accept(accept), .. })
            if id == register && decode_record(&accept.value.payload).is_ok_and(|record| is_selected(&record)))
}

/// Drops the calls of `node` that would store a value of the test's key for which `is_dropped` holds.
/// Returns the id of that rule, and a token that is cancelled at the first such call.
fn drop_imports(
    workload: &Workload<'_>,
    node: NodeId,
    is_dropped: fn(&KeyRecord) -> bool,
) -> (usize, CancellationToken) {
    let (register, token) = (RegisterId::for_key(&workload.keys[0].name), CancellationToken::new());
    let first_call = token.clone();
    let rule = drop_calls(workload.world, move |sender, call| {
        let is_lost = sender == node && is_import(call, register, is_dropped);
        if is_lost {
            first_call.cancel();
        }
        is_lost
    });
    (rule, token)
}

#[test]
fn successor_that_is_lost_before_it_is_complete_is_no_predecessor() -> Result<()> {
    for survivor_count in [3, 4, 7] {
        run_test(1, ONE_SET, async |workload| {
            let (world, old_drives) = (workload.world, &lose_object(workload).await?);
            let (_, import) = drop_imports(workload, NodeId(0), KeyRecord::has_versions);
            import.run_until_cancelled(reset_first_set_from(world, NodeId(0), old_drives)).await;
            sleep(SETTLING_TIME).await;
            replace_first_drives(world, SET_SIZE - survivor_count).await;
            world.network.rules.clear_rules();
            check_reset_is_refused(world, NodeId(0)).await?;
            check_reset_imports_key(workload, old_drives).await
        })?;
    }
    Ok(())
}

#[test]
fn no_reset_starts_a_set_without_the_keys_of_an_interrupted_one() -> Result<()> {
    for next_set in [SetId(0), SetId(1)] {
        run_test(1, &[(12, 1); 2], async |workload| {
            let world = workload.world;
            workload.put_version(false).await?;
            expand_cluster(world, Duration::ZERO).await;
            let old_drives = &copy_first_drives(world).await;
            replace_first_set(world).await;
            let [node, other_node] = [0, 1].map(|member| world.sets[1].get_node(member));
            interrupt_reset_after_retirement(world, node, old_drives).await?;
            if next_set == SetId(1) {
                for member in 7..SET_SIZE {
                    world.sets[1].drives[member].lose_state(Snapshot::new_empty());
                    world.restart_node(world.sets[1].get_node(member));
                }
            }
            sleep(SETTLING_TIME).await;

            let administration = world.get_endpoint(other_node).node.administration.clone();
            let result = administration.reset_sets(&create_reset_request(next_set)).await;
            let is_refused = matches!(result, Err(RetirementError::ImportUnfinished { set: 0 }));
            ensure!(is_refused, "the reset of {next_set:?} has returned {result:?}");
            let paths = mount_drives(world, old_drives);
            let request = &ResetRequest { paths, ..create_reset_request(SetId(0)) };
            administration.reset_sets(request).await?;
            let (_, record) = administration.gateway.locate_key(&workload.keys[0].name).await?;
            ensure!(record.has_versions(), "the key is absent after the reset");
            Ok(())
        })?;
    }
    Ok(())
}

async fn interrupt_reset_after_retirement(
    world: &World,
    node: NodeId,
    mounted: &[MountedDrive],
) -> Result<()> {
    let has_retired_disks = AtomicBool::new(false);
    drop_calls(world, move |_, call| {
        has_retired_disks.fetch_or(call.method == RetireDisk::METHOD, Relaxed)
            && call.method == FindOldDisks::METHOD
    });
    ensure!(reset_first_set_from(world, node, mounted).await.is_err(), "the reset has finished");
    world.network.rules.clear_rules();
    Ok(())
}

/// What a client does while a reset is paused.
#[derive(Clone, Copy, Debug)]
enum LaterChange {
    DeleteKey,
    RecreateBucket,
}

#[test]
fn paused_reset_undoes_no_deletion_of_its_key_or_bucket() -> Result<()> {
    let first_steps: [fn(&KeyRecord) -> bool; 2] =
        [|record| !record.is_empty(), KeyRecord::has_versions];
    for is_paused_step in first_steps {
        for change in [LaterChange::DeleteKey, LaterChange::RecreateBucket] {
            run_test(1, &[(12, 1); 2], async |workload| {
                check_paused_reset(workload, is_paused_step, change).await
            })
            .with_context(|| format!("{change:?}"))?;
        }
    }
    Ok(())
}

/// Pauses a reset before it stores a value of the key that satisfies `is_paused_step`. Another reset,
/// which has no old drives, starts the set without its keys. The first never learns of that.
async fn check_paused_reset(
    workload: &Workload<'_>,
    is_paused_step: fn(&KeyRecord) -> bool,
    change: LaterChange,
) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    workload.put_version(false).await?;
    expand_cluster(world, Duration::ZERO).await;
    let old_drives = &copy_first_drives(world).await;
    replace_first_set(world).await;
    let (paused_node, other_node) = (world.sets[1].get_node(0), world.sets[1].get_node(1));
    let (rule, pause) = drop_imports(workload, paused_node, is_paused_step);
    let mut paused_reset = pin!(reset_first_set_from(world, paused_node, old_drives));
    ensure!(
        pause.run_until_cancelled(&mut paused_reset).await.is_none(),
        "the reset has imported nothing"
    );
    world.network.rules.add_rule(move |message| {
        let is_lost = message.get_envelope().method == ExchangeRetirements::METHOD
            && [message.sender, message.receiver].contains(&paused_node);
        is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
    });

    abandon_first_import(world, other_node).await?;
    let gateway = world.get_endpoint(other_node).node.gateway.clone();
    match change {
        LaterChange::DeleteKey => {
            _ = gateway.delete_object(key, &DeleteRequest::default(), None).await?
        }
        LaterChange::RecreateBucket => {
            gateway.delete_bucket(&key.bucket, None).await?;
            gateway.create_bucket(&key.bucket, "admin").await?;
        }
    }
    let known = world.get_endpoint(paused_node).node.cluster.get_retirements();
    ensure!(known.is_pending(SetId(0)), "the paused node has learned that the set serves");
    world.network.rules.remove_rule(rule);
    // It fails, because its announcements are lost.
    _ = paused_reset.await;
    ensure!(
        !gateway.locate_key(key).await?.1.has_versions(),
        "the paused reset has revived the key"
    );
    Ok(())
}

#[test]
fn paused_reset_reports_that_another_has_ended_its_import() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let world = workload.world;
        workload.put_version(false).await?;
        expand_cluster(world, Duration::ZERO).await;
        let old_drives = &copy_first_drives(world).await;
        replace_first_set(world).await;
        let paused_node = world.sets[1].get_node(0);
        let (rule, pause) = drop_imports(workload, paused_node, KeyRecord::has_versions);
        let mut paused_reset = pin!(reset_first_set_from(world, paused_node, old_drives));
        pause.run_until_cancelled(&mut paused_reset).await;
        abandon_first_import(world, world.sets[1].get_node(1)).await?;
        world.network.rules.remove_rule(rule);
        let report = paused_reset.await?;
        ensure!(report.preempted_sets == [SetId(0)], "the paused reset has returned {report:?}");
        Ok(())
    })
}

#[test]
fn abandoned_import_reports_that_it_has_imported_keys() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.put_version(false).await?;
        expand_cluster(world, Duration::ZERO).await;
        let old_drives = &copy_first_drives(world).await;
        replace_first_set(world).await;
        let (first_node, second_node) = (world.sets[1].get_node(0), world.sets[1].get_node(1));
        // The reset stops once it has sent the key's record.
        let (register, import) = (RegisterId::for_key(key), CancellationToken::new());
        let first_call = import.clone();
        drop_calls(world, move |_, call| {
            if is_import(call, register, KeyRecord::has_versions) {
                first_call.cancel();
            }
            false
        });
        let reset = reset_first_set_from(world, first_node, old_drives);
        ensure!(import.run_until_cancelled(reset).await.is_none(), "the reset has finished");
        sleep(SETTLING_TIME).await;

        let node = world.get_endpoint(second_node).node;
        let request = &ResetRequest { abandons_import: true, ..create_reset_request(SetId(0)) };
        let report = node.administration.reset_sets(request).await?;
        assert!(node.gateway.locate_key(key).await?.1.has_versions());
        assert_eq!((report.empty_sets, report.incomplete_sets), (vec![], vec![SetId(0)]));
        Ok(())
    })
}

#[test]
fn set_that_has_not_joined_proves_no_record() -> Result<()> {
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
        check_reset_is_refused(world, world.sets[1].get_node(0)).await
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
    interrupt_reset_after_retirement(world, NodeId(0), &[]).await?;
    let mut paths = survivor.list_files().into_keys();
    let path = paths.find(|path| path.starts_with("retired/") && path.ends_with(file_name));
    let path = path.with_context(|| format!("the survivor has no retired {file_name}"))?;
    survivor.change_faults(|faults| faults.unreadable_directory = Some(path));
    Ok(())
}

async fn check_reset_imports_key(workload: &Workload<'_>, mounted: &[MountedDrive]) -> Result<()> {
    reset_first_set_from(workload.world, NodeId(0), mounted).await?;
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
    // The survivor is the fourth database.
    let mounted = &copy_first_drives(world).await[..3];
    if !has_label {
        survivor.remove_path("label");
    }
    let original = survivor.copy_files();
    for step in 0.. {
        for survival_probability in [0.0, 0.5, 1.0] {
            survivor.lose_state(original.clone());
            replace_first_machines(world, member).await;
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
            interruption.run_until_cancelled(reset_first_set_from(world, NodeId(0), mounted)).await;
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
            replace_first_machines(world, member).await;

            let case = format!("step={step}, survival_probability={survival_probability}");
            check_reset_imports_key(workload, mounted).await.context(case.clone())?;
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
fn reset_waits_for_the_database_of_its_fourth_survivor() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        retire_with_unreadable_file(workload, 4, "registers.redb").await?;
        let result = reset_first_set(world, NodeId(0)).await;
        let names_disk = result.as_ref().is_err_and(|it| it.to_string().contains("node11/disk0"));
        ensure!(names_disk, "the reset has returned {result:?}, expected an error of node11/disk0");
        world.sets[0].drives[SET_SIZE - 1].change_faults(|it| it.unreadable_directory = None);
        check_reset_imports_key(workload, &[]).await
    })
}

#[test]
fn reset_skips_an_unreadable_database_beside_four_readable_ones() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        retire_with_unreadable_file(workload, 5, "registers.redb").await?;
        check_reset_imports_key(workload, &[]).await
    })
}

#[test]
fn reset_uses_the_records_of_a_survivor_with_an_unreadable_label() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        retire_with_unreadable_file(workload, 4, "label").await?;
        check_reset_imports_key(workload, &[]).await
    })
}

#[test]
fn salvage_reports_read_errors_that_begin_after_its_listing() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.put_version(false).await?;
        let old_drives = copy_first_drives(world).await;
        replace_and_reset_first_set(world).await?;
        let endpoint = world.get_endpoint(NodeId(0));
        let (node, admission) = (&endpoint.node.administration, endpoint.admission.get_admission());
        let source =
            &node.find_salvage_sources(&mount_drives(world, &old_drives)).await?.sources[0];
        // The node closes the idle databases meanwhile.
        sleep(SETTLING_TIME).await;
        for (_, drive) in &old_drives {
            drive.change_faults(|it| it.unreadable_directory = Some("registers.redb".into()));
        }
        let result = node.salvage_key(source, &workload.keys[0].name, true, admission).await;
        let has_error = result.as_ref().map_or(true, |entries| entries[0].error.is_some());
        ensure!(has_error, "salvage_key has returned {result:?}");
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
            let old_drives = copy_first_drives(world).await;
            replace_first_set(world).await;
            world.set_wrong_clock(NodeId(0), offset_ms);
            reset_first_set_from(world, NodeId(0), &old_drives).await?;
            ensure!(get_generation() > forgotten, "a lower generation with offset_ms={offset_ms}");
        }
        Ok(())
    })
}

#[test]
fn drives_of_a_forgotten_higher_generation_are_only_exported() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let get_node = || world.get_endpoint(NodeId(0)).node.administration.clone();
        let get_generation = || get_node().cluster.get_retirements().get_generation(SetId(0));
        let first_drives = &copy_first_drives(world).await;
        replace_and_reset_first_set(world).await?;
        workload.put_version(false).await?;
        let (forgotten, forgotten_drives) = (get_generation(), &copy_first_drives(world).await);
        world.nodes.iter().for_each(|&node| world.set_wrong_clock(node, -DAY_MS));
        replace_first_machines(world, SET_SIZE).await;
        reset_first_set_from(world, NodeId(0), first_drives).await?;
        let generation = get_generation();
        ensure!(generation < forgotten, "the set-up has not produced a lower generation");

        let (paths, endpoint) =
            (mount_drives(world, forgotten_drives), world.get_endpoint(NodeId(0)));
        run_salvage(&get_node(), &paths, &key.bucket, true, endpoint.admission.get_admission())
            .await?;
        let request =
            &ListRequest { bucket: EXPORT_BUCKET.into(), limit: 10, ..Default::default() };
        let copies = get_node().gateway.list_objects(request).await?.entries;
        ensure!(copies.len() == 2, "the export bucket lacks the copy or its index entry");
        ensure!(get_generation() == generation, "the salvage has retired the set");
        let (_, record) = get_node().gateway.locate_key(key).await?;
        ensure!(!record.has_versions(), "the salvage has changed the key");
        Ok(())
    })
}

/// It would look replaced if its peers knew of a start that it could not store.
#[test]
fn drive_that_has_restarted_read_only_counts() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.put_version(false).await?;
        sleep(SETTLING_TIME).await;
        world.sets[0].drives[0].change_faults(|it| it.is_read_only = true);
        world.restart_node(world.sets[0].get_node(0));
        let old_drives = &copy_first_drives(world).await;
        world.sets[0].drives[0].change_faults(|it| it.is_read_only = false);
        replace_first_set(world).await;
        check_reset_imports_key(workload, &old_drives[..4]).await
    })
}
