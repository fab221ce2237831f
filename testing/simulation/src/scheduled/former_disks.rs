//! What counts as lost, and what may be deleted or removed, while shards are on disks without a member.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::CompleteRequest;
use barrow_maintenance::{Administration, DrainSelection, LostObjectDeletion};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::{DiskCall, NodeCall, StreamCall};
use barrow_protocol::messages::{ListOldUploads, OfferHints, WriteHint};
use barrow_protocol::reports::Availability;
use barrow_set_client::PartCheck;
use barrow_types::{DiskId, MemberIndex, NodeId, READ_QUORUM, SetId, UploadRef};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::moves::wait_until_healthy;
use super::status::Upload;
use super::{ONE_SET, delay_calls, drop_calls, run_test};
use crate::checks::all_drives::UploadShards;
use crate::checks::convergence::{StoredObject, check_convergence, wait_until_readable};
use crate::client::Payload;
use crate::lost_sets::operator::create_reset_request;
use crate::operations::risks::list_objects_at_risk;
use crate::operations::upload::{list_parts, upload_master};
use crate::slow_refills::{pause_repair, store_open_upload, wait_until_caught_up};
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{DamageKind, Snapshot, World};

const SPARE_DELAY: Duration = Duration::from_secs(5);
/// Longer than any periodic search or survey.
const SETTLING_TIME: Duration = Duration::from_secs(30);

pub(super) fn get_administration(world: &World) -> Arc<Administration> {
    world.get_endpoint(NodeId(0)).node.administration.clone()
}

pub(super) async fn store_master<'a>(workload: &'a Workload<'_>) -> Result<StoredObject<'a>> {
    workload.world.enable_spares(SPARE_DELAY);
    wait_until_healthy(workload).await?;
    ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload failed");
    check_convergence(workload).await?.pop().context("the master is not listed")
}

/// Kills the node of `member`, and returns its disk once a spare serves instead.
async fn force_takeover(world: &World, member: MemberIndex) -> Result<DiskId> {
    let (set, source) = (&world.sets[0], world.sets[0].disks[member]);
    world.kill_node(source.node);
    wait_until("a spare has taken over", async || {
        let is_done = set.disks.iter().all(|&it| it.node != source.node && world.is_caught_up(it));
        Ok(is_done.then_some(source).context("none has"))
    })
    .await
}

async fn replace_drives(
    world: &World,
    members: impl IntoIterator<Item = MemberIndex>,
) -> Result<()> {
    for member in members {
        world.sets[0].replace_files(member, Snapshot::new_empty());
        world.restart_node(world.sets[0].get_node(member));
        wait_until_caught_up(world).await?;
    }
    Ok(())
}

pub(super) async fn drain_disk(world: &World, disk: DiskId) -> Result<()> {
    let selection = DrainSelection { disks: vec![disk], nodes: Vec::new() };
    Ok(get_administration(world).start_drains(&selection).await?)
}

async fn read_availability(workload: &Workload<'_>) -> Result<Availability> {
    sleep(SETTLING_TIME).await;
    let risks = list_objects_at_risk(workload, SetId(0)).await?.unwrap_or_default();
    Ok(risks.first().context("no object is at risk")?.availability)
}

async fn delete_lost(world: &World, object: &StoredObject<'_>) -> Result<LostObjectDeletion> {
    Ok(get_administration(world)
        .delete_lost_object(&object.key.name, object.info.upload_id)
        .await?)
}

async fn reset_set(world: &World) -> Result<()> {
    world.nodes.iter().for_each(|&node| world.restart_node(node));
    wait_until("the set is reset", async || {
        let request = create_reset_request(SetId(0));
        Ok(get_administration(world).reset_sets(&request).await.map_err(Into::into))
    })
    .await?;
    wait_until_caught_up(world).await
}

#[test]
fn master_stays_readable_and_is_repaired_after_all_its_members_have_moved() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, object) = (workload.world, store_master(workload).await?);
        let rule = pause_repair(world);
        for member in 0..12 {
            world.start_node(force_takeover(world, member).await?.node);
            wait_until_readable(workload, object.key, None).await?;
        }
        for &node in &world.nodes {
            ensure!(!get_administration(world).check_stop(&[node], READ_QUORUM).await.can_stop);
        }
        // No node may keep the manifest in its cache.
        world.nodes.iter().for_each(|&node| world.restart_node(node));
        world.network.rules.remove_rule(rule);
        wait_until_healthy(workload).await?;
        ensure!(check_convergence(workload).await?.len() == 1);
        Ok(())
    })
}

#[test]
fn part_with_its_eighth_shard_on_a_vacated_disk_is_unavailable_and_then_completes() -> Result<()> {
    run_test(2, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0]);
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        let (id, _) = store_open_upload(workload, key).await?;
        let parts = list_parts(workload, key, id).await.result?;
        let rule = pause_repair(world);
        let source = force_takeover(world, 7).await?;
        replace_drives(world, 1..5).await?;
        world.network.rules.remove_rule(rule);

        let gateway = world.get_endpoint(NodeId(0)).node.gateway.clone();
        let complete =
            || gateway.complete_upload(CompleteRequest::new(key.name.clone(), id, parts.clone()));
        ensure!(list_parts(workload, key, id).await.result.is_err(), "ListParts has an answer");
        let error = complete().await.err();
        ensure!(matches!(error, Some(StoreError::NoQuorum { .. })), "{error:?}");
        let removal = get_administration(world).remove_nodes(&[source.node]).await;
        ensure!(removal.is_err_and(|error| error.to_string().contains("an open upload")));
        world.start_node(source.node);
        sleep(SPARE_DELAY).await;
        ensure!(list_parts(workload, key, id).await.result? == parts);
        Ok(complete().await.map(drop)?)
    })
}

#[test]
fn silent_or_unmounted_former_disk_counts_until_a_drain_gives_it_up() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_unmounted| {
        run_test(3, ONE_SET, async |workload| {
            let (world, object) = (workload.world, store_master(workload).await?);
            pause_repair(world);
            let source = force_takeover(world, 7).await?;
            if is_unmounted {
                world.drives[&source].replace_mount(Some(Snapshot::new_empty()));
                world.start_node(source.node);
            }
            replace_drives(world, 1..5).await?;
            ensure!(read_availability(workload).await? == Availability::Unavailable);
            let names = vec![world.parameters.map.get_disk_name(source)];
            ensure!(
                delete_lost(world, &object).await? == LostObjectDeletion::SilentOldDisks(names)
            );
            drain_disk(world, source).await?;
            ensure!(read_availability(workload).await? == Availability::Lost);
            ensure!(delete_lost(world, &object).await? == LostObjectDeletion::Deleted);
            Ok(())
        })
    })
}

#[test]
fn disk_that_fails_during_its_drain_is_not_given_up_and_not_removed() -> Result<()> {
    run_test(4, ONE_SET, async |workload| {
        let (world, object) = (workload.world, store_master(workload).await?);
        let (set, rule) = (&world.sets[0], pause_repair(world));
        replace_drives(world, 1..5).await?;
        // The copy never begins.
        drop_calls(world, |_, call| call.method == ListOldUploads::METHOD);
        drain_disk(world, set.disks[7]).await?;
        let source = force_takeover(world, 7).await?;
        ensure!(read_availability(workload).await? == Availability::Unavailable);
        ensure!(delete_lost(world, &object).await? != LostObjectDeletion::Deleted);

        get_administration(world).suspend_moves(true).await?;
        set.drives[7].change_faults(|faults| faults.is_dead = true);
        sleep(SETTLING_TIME).await;
        let removal = get_administration(world).remove_nodes(&[source.node]).await;
        ensure!(removal.is_err_and(|error| error.to_string().contains("new disks still lack")));
        set.drives[7].change_faults(|faults| faults.is_dead = false);
        world.start_node(source.node);
        world.network.rules.remove_rule(rule);
        wait_until_healthy(workload).await?;
        wait_until_readable(workload, object.key, None).await
    })
}

#[test]
fn object_without_a_manifest_is_lost_although_a_former_disk_is_dead() -> Result<()> {
    run_test(5, ONE_SET, async |workload| {
        let (world, object) = (workload.world, store_master(workload).await?);
        world.sets[0].drives[7].change_faults(|faults| faults.is_dead = true);
        sleep(SETTLING_TIME).await;
        wait_until_healthy(workload).await?;
        (0..5).for_each(|member| world.sets[0].replace_files(member, Snapshot::new_empty()));
        reset_set(world).await?;
        ensure!(read_availability(workload).await? == Availability::Lost);
        let set = world.get_endpoint(NodeId(0)).node.cluster.get_set(SetId(0));
        let register = UploadRef::new(&object.key.name, object.info.upload_id).register;
        let range = 0..object.info.size;
        let read = set.read_object(register, &object.info, range, PartCheck::All);
        ensure!(matches!(read.await, Err(StoreError::ObjectLost { .. })));
        ensure!(delete_lost(world, &object).await? == LostObjectDeletion::Deleted);
        Ok(())
    })
}

#[test]
fn delete_lost_keeps_what_salvage_can_restore_from_a_vacated_survivor() -> Result<()> {
    run_test(6, ONE_SET, async |workload| {
        let (world, object) = (workload.world, store_master(workload).await?);
        let (set, administration) = (&world.sets[0], || get_administration(world));
        let shards =
            UploadShards::from_drives(set, UploadRef::new(&object.key.name, object.info.upload_id));
        (0..4).for_each(|member| set.replace_files(member, Snapshot::new_empty()));
        // The fifth drive keeps its shards.
        let paths = set.drives[4].list_files().into_keys();
        paths.filter(|path| !path.contains('/')).for_each(|path| set.drives[4].remove_path(&path));
        reset_set(world).await?;
        let source = force_takeover(world, 7).await?;
        ensure!(read_availability(workload).await? == Availability::Lost);
        ensure!(matches!(
            delete_lost(world, &object).await?,
            LostObjectDeletion::SilentOldDisks(_)
        ));
        world.start_node(source.node);
        sleep(SETTLING_TIME).await;
        ensure!(shards.count_on_all_drives(world) == 8);
        ensure!(matches!(delete_lost(world, &object).await?, LostObjectDeletion::Salvageable(_)));
        let found = administration().find_salvage_sources(&[]).await?;
        let name = world.parameters.map.get_disk_name(source);
        ensure!(found.sources[0].locations.contains(&name), "{found:?}");
        Ok(())
    })
}

/// Resets the set during a drain, so that its target and 7 survivors have the master. Returns the target.
async fn interrupt_drain(world: &World) -> Result<DiskId> {
    let set = &world.sets[0];
    // The commit needs 9 other disks.
    (0..3).for_each(|member| set.drives[member].change_faults(|faults| faults.is_dead = true));
    get_administration(world).suspend_moves(true).await?;
    sleep(SETTLING_TIME).await;
    drain_disk(world, set.disks[4]).await?;
    sleep(SETTLING_TIME).await;
    let record = get_administration(world).cluster.get_known_move_record();
    let target = record.context("no record is known")?.drains[&set.disks[4]].target;
    for member in 0..5 {
        set.replace_files(member, Snapshot::new_empty());
        set.drives[member].change_faults(|faults| faults.is_dead = false);
    }
    reset_set(world).await.map(|()| target)
}

#[test]
fn silent_copy_of_an_interrupted_drain_counts_until_a_drain_gives_it_up() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_stalled| {
        run_test(10, ONE_SET, async |workload| {
            let (world, object) = (workload.world, store_master(workload).await?);
            let target = interrupt_drain(world).await?;
            let set_fault = async |is_silent: bool| {
                let end = (is_silent && is_stalled).then(|| Instant::now() + 5 * SETTLING_TIME);
                world.drives[&target].change_faults(|faults| {
                    (faults.is_dead, faults.stalled_until) = (is_silent && !is_stalled, end);
                });
                sleep(if is_silent { SETTLING_TIME } else { 6 * SETTLING_TIME }).await;
            };
            let check_erasure = async || {
                get_administration(world).check_erasure(SetId(0), |_, _| ready(false)).await
            };
            let name = world.parameters.map.get_disk_name(target);
            let expected = LostObjectDeletion::SilentOldDisks(vec![name.clone()]);
            ensure!(read_availability(workload).await? == Availability::Lost);
            // The second round shows that a disk is no longer given up once it has answered.
            for is_last in [false, true] {
                set_fault(true).await;
                let deletion = delete_lost(world, &object).await?;
                ensure!(deletion == expected, "{deletion:?}");
                ensure!(check_erasure().await.is_err_and(|it| it.to_string().contains(&name)));
                drain_disk(world, target).await?;
                check_erasure().await?;
                if !is_last {
                    set_fault(false).await;
                    let deletion = delete_lost(world, &object).await?;
                    ensure!(matches!(deletion, LostObjectDeletion::Salvageable(_)), "{deletion:?}");
                }
            }
            ensure!(delete_lost(world, &object).await? == LostObjectDeletion::Deleted);
            Ok(())
        })
    })
}

#[test]
fn object_whose_eighth_shard_is_damaged_on_a_vacated_disk_is_not_readable() -> Result<()> {
    let cases = [
        (DamageKind::FlippedBit, Availability::Lost),
        (DamageKind::BadSector, Availability::Unavailable),
    ];
    cases.into_iter().try_for_each(|(kind, expected)| {
        run_test(11, ONE_SET, async |workload| {
            let (world, _) = (workload.world, store_master(workload).await?);
            let rule = pause_repair(world);
            let source = force_takeover(world, 7).await?;
            replace_drives(world, 1..5).await?;
            let drive = &world.drives[&source];
            let paths = drive.list_files().into_keys().filter(|path| path.ends_with(".shard"));
            paths.for_each(|path| drive.damage_byte(&path, kind, |_| 0));
            world.start_node(source.node);
            world.network.rules.remove_rule(rule);
            sleep(4 * SETTLING_TIME).await;
            let availability = read_availability(workload).await?;
            ensure!(availability == expected, "{kind:?}: {availability:?}");
            Ok(())
        })
    })
}

#[test]
fn nothing_is_lost_while_hints_can_restore_it() -> Result<()> {
    run_test(9, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0]);
        let (set, gateway) = (&world.sets[0], world.get_endpoint(NodeId(0)).node.gateway.clone());
        let members = Vec::from_iter((0..12).filter(|&member| set.get_node(member) != NodeId(0)));
        let (absent, replaced) = (&members[..3], members[3..5].to_vec());
        absent.iter().for_each(|&member| world.kill_node(set.get_node(member)));
        let mut uploads = Vec::new();
        for _ in 0..2 {
            let upload = Upload::create(workload).await?;
            let payload = Payload::generate_with_size(&world.random, 100_000);
            uploads.push((upload.1, upload.send_part(1, payload).await?));
        }
        let [(published, part), (open, _)] = &uploads[..] else { unreachable!() };
        gateway
            .complete_upload(CompleteRequest::new(key.name.clone(), *published, vec![part.clone()]))
            .await?;
        let rule = drop_calls(world, |_, call| call.method == OfferHints::METHOD);
        pause_repair(world);
        absent.iter().for_each(|&member| world.start_node(set.get_node(member)));
        replace_drives(world, replaced).await?;
        let deletion = get_administration(world).delete_lost_object(&key.name, *published).await?;
        ensure!(deletion == LostObjectDeletion::Unproven, "before any offer: {deletion:?}");
        let listing = gateway.list_parts(&key.name, *open).await;
        ensure!(!listing.is_ok_and(|it| it.parts.is_empty()), "ListParts omits the unoffered part");
        let hint_sent = Arc::new(Notify::new());
        let sender = hint_sent.clone();
        delay_calls(world, move |_, call| {
            let delay = (call.method == WriteHint::METHOD).then_some(Duration::from_secs(1));
            delay.inspect(|_| sender.notify_one())
        });
        world.network.rules.remove_rule(rule);
        timeout(SETTLING_TIME, hint_sent.notified()).await.context("no hint is sent")?;

        let deletion = get_administration(world).delete_lost_object(&key.name, *published).await?;
        ensure!(deletion == LostObjectDeletion::Unproven, "{deletion:?}");
        let listing = gateway.list_parts(&key.name, *open).await;
        ensure!(!listing.is_ok_and(|it| it.parts.is_empty()), "ListParts omits the part");
        sleep(4 * SETTLING_TIME).await;
        ensure!(gateway.list_parts(&key.name, *open).await?.parts.len() == 1);
        let deletion = get_administration(world).delete_lost_object(&key.name, *published).await?;
        ensure!(deletion == LostObjectDeletion::Readable, "{deletion:?}");
        Ok(())
    })
}

#[test]
fn inspection_omits_recorded_holders_without_their_shards() -> Result<()> {
    run_test(7, ONE_SET, async |workload| {
        let (world, object) = (workload.world, store_master(workload).await?);
        for member in 1..6 {
            let drive = &world.sets[0].drives[member];
            let paths = drive.list_files().into_keys().filter(|path| path.ends_with(".shard"));
            paths.for_each(|path| drive.remove_path(&path));
            world.restart_node(world.sets[0].get_node(member));
        }
        wait_until_caught_up(world).await?;
        let inspection = get_administration(world).inspect_object(&object.key.name, None).await?;
        ensure!(inspection.holders.len() == 7, "{inspection:?}");
        Ok(())
    })
}

#[test]
fn target_of_a_waiting_drain_deletes_replaced_objects_but_keeps_what_its_source_lost() -> Result<()>
{
    run_test(8, ONE_SET, async |workload| {
        let (world, first) = (workload.world, store_master(workload).await?);
        let (set, key) = (&world.sets[0], first.key);
        (9..12).for_each(|member| world.kill_node(set.get_node(member)));
        drain_disk(world, set.disks[5]).await?;
        sleep(SETTLING_TIME).await;
        let record = world.get_endpoint(NodeId(0)).node.cluster.get_known_move_record();
        let target = record.context("no record is known")?.drains[&set.disks[5]].target;
        let list_shards = |disk| {
            let paths = world.drives[&disk].list_files().into_keys();
            Vec::from_iter(paths.filter(|path| path.ends_with(".shard")))
        };
        ensure!(!list_shards(target).is_empty(), "the copy has not begun");
        ensure!(upload_master(workload, key).await?, "the upload failed");
        sleep(4 * SETTLING_TIME).await;
        let expected = list_shards(set.disks[5]);
        ensure!(list_shards(target) == expected, "the target has {:?}", list_shards(target));
        pause_repair(world);
        set.drives[5].remove_path(expected[0].rsplit_once('/').context("no directory")?.0);
        sleep(SETTLING_TIME).await;
        ensure!(list_shards(target) == expected, "the target has deleted a live object");
        Ok(())
    })
}
