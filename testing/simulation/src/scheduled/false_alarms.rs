//! Status is healthy while every object has 12 holders.

use anyhow::{Context, Result, ensure};
use barrow_disk::FailedRead;
use barrow_protocol::envelope::{DiskCall, NodeCall};
use barrow_protocol::messages::{GetNodeStatus, Propose, ReadCopies, ReadVote};
use barrow_protocol::reports::Health;
use barrow_types::{ObjectKey, UploadRef};
use tokio::time::sleep;

use super::holder_counts::{sample_status, store_part};
use super::status::SECOND;
use super::{ONE_SET, delay_method, drop_calls, run_test, run_test_with_parameters};
use crate::world::Parameters;

#[test]
fn deleted_garbage_is_no_damage_on_a_disk_with_an_outdated_record() -> Result<()> {
    let shorten_grace_period = |it: &mut Parameters| it.config.garbage.grace_period = SECOND;
    run_test_with_parameters(1, ONE_SET, shorten_grace_period, async |workload| {
        let (world, key, member) = (workload.world, &workload.keys[0].name, 11);
        let upload = UploadRef::new(key, store_part(workload, true).await?);
        ensure!(workload.get_status().await?.health == Health::Healthy);
        let node = world.nodes[member];
        drop_calls(world, move |sender, call| {
            call.method == Propose::METHOD && call.address.is_some_and(|it| it.member == member)
                || call.method == ReadCopies::METHOD && sender == node
        });
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        gateway.delete_object(key, &Default::default(), None).await?;
        sleep(3 * SECOND).await;
        ensure!(!world.sets[0].drives[member].list_files().keys().any(|it| it.ends_with(".shard")));

        let opening = world.get_endpoint(node).node.slots[0].get_opening();
        let disk = &opening.context("the disk is closed")?.disk;
        disk.add_failed_read(FailedRead { upload, shard: None });
        assert_eq!(sample_status(world).await?.health, Health::Healthy);
        Ok(())
    })
}

#[test]
fn status_awaits_the_check_of_an_intact_shard_whose_read_has_just_failed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key, node) = (workload.world, &workload.keys[0].name, workload.world.nodes[5]);
        let id = store_part(workload, false).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        let endpoint = world.get_endpoint(node);
        let part = endpoint.node.gateway.list_parts(key, id).await?.parts.remove(0);
        let read = FailedRead { upload: UploadRef::new(key, id), shard: Some(part) };
        let disk = endpoint.node.slots[0].get_opening().context("the disk is closed")?.disk.clone();
        world.network.rules.add_rule(move |message| {
            if message.receiver == node && message.get_envelope().method == GetNodeStatus::METHOD {
                disk.add_failed_read(read.clone());
            }
            None
        });
        assert_eq!(workload.get_status().await?.health, Health::Healthy);
        Ok(())
    })
}

#[test]
fn many_interrupted_publications_do_not_keep_the_status_unknown() -> Result<()> {
    let delay_sweeps = |it: &mut Parameters| it.config.garbage.sweep_interval = 3600 * SECOND;
    [1, 256].into_iter().try_for_each(|key_count| {
        run_test_with_parameters(1, ONE_SET, delay_sweeps, async |workload| {
            let world = workload.world;
            let (node, now) = (world.nodes[0], world.get_timestamp());
            let gateway = world.get_endpoint(node).node.gateway.clone();
            for nonce in 0..256 {
                let key = &ObjectKey::new("masters", (nonce % key_count).to_string());
                let begin_put = gateway.change_key(key, |record| {
                    record.begin_put(key, nonce, now, node, &Default::default()).is_ok()
                });
                ensure!(begin_put.await?.1);
            }
            delay_method(world, ReadVote::METHOD, SECOND / 20);
            world.nodes.iter().for_each(|&node| world.restart_node(node));
            sleep(30 * SECOND).await;
            let health = workload.get_status().await?.health;
            ensure!(health == Health::Healthy, "{health:?} with key_count={key_count}");
            Ok(())
        })
    })
}
