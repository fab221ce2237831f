//! `status` and `can-stop` while only a few drives are impaired.
//!
//! Under the many faults of a round, they seldom give the good verdict that could be wrong.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{ClaimShard, WriteHint, WriteShard};
use barrow_protocol::reports::Health;
use barrow_types::{SET_SIZE, WRITE_QUORUM};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::faults::damage::{LATENT_DAMAGES, PROGRESS_FILES};
use crate::model::Key;
use crate::operations::get::read_version;
use crate::operations::put::put_object;
use crate::operations::status::{check_stop, get_status};
use crate::operations::upload::races::race_with_status_and_fault;
use crate::operations::upload::resumption::abandon_upload;
use crate::operations::upload::upload_master;
use crate::workload::Workload;
use crate::world::{
    CAPACITY_BYTES, DamageKind, Disruption, Disruptions, FULL_DRIVE_FREE_BYTES, Message, World,
};

/// More than a disk checks at a time.
const OPEN_UPLOAD_COUNT: usize = 9;
const CLIENT_COUNT: usize = 2;
const MAX_REPORT_COUNT: usize = 30;
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A slow drive has executed the reads of a GET after this time.
const MIN_POLL_DURATION: Duration = Duration::from_secs(5);
const RACE_COUNT: usize = 5;
const MAX_DISRUPTION_DURATION: Duration = Duration::from_secs(4);
/// A restarted disk has checked its files after this time.
const CHECK_DURATION: Duration = Duration::from_secs(30);
const LATENCIES_MS: [u64; 3] = [200, 1000, 4000];

fn slow_down_members(world: &World, members: &[usize], latency_ms: u64) {
    for set in &world.sets {
        for &member in members {
            set.drives[member].change_faults(|it| it.latency = Duration::from_millis(latency_ms));
        }
    }
}

/// Shards that are still being written are no lost redundancy, and no evidence either.
pub async fn check_reports_of_late_shards(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    let members = random.choose_indexes(random.generate_in(1..=SET_SIZE - WRITE_QUORUM), SET_SIZE);
    world.has_had_faults.set(true);
    slow_down_members(world, &members, LATENCIES_MS[1]);
    for key in workload.list_keys(&key.bucket) {
        upload_master(workload, key).await?;
        let reply =
            workload.send_once(async |it| Ok(it.node.administration.sample_cluster_status().await));
        let status = reply.await.result?;
        ensure!(status.health == Health::Healthy, "a late shard degrades the status {status:?}");
    }
    for latency_ms in LATENCIES_MS {
        slow_down_members(world, &members, latency_ms);
        abandon_upload(workload, key).await?;
        futures::try_join!(check_stop(workload, key), get_status(workload))?;
    }
    Ok(())
}

/// Damages files of one slow drive, which a read or a restart reveals, and asks for many reports.
pub async fn check_reports_of_damage(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    upload_master(workload, key).await?;
    for _ in 1..OPEN_UPLOAD_COUNT {
        abandon_upload(workload, key).await?;
    }
    let Some(id) = abandon_upload(workload, key).await? else { return Ok(()) };
    get_status(workload).await?;
    let (set, member) = (world.find_set(&key.name, id), random.generate_in(..SET_SIZE));
    let kind = random.choose_item(&[DamageKind::BadSector, DamageKind::Truncation]);
    let (node, includes_objects) =
        (set.get_node(member), kind == DamageKind::BadSector || random.generate_bool(0.4));
    world.has_had_faults.set(true);
    let start = Instant::now();
    slow_down_members(world, &[member], random.choose_item(&LATENCIES_MS));
    set.damages.lock().push((start, member));
    for path in set.drives[member].list_files().into_keys() {
        if path.ends_with(".shard") && (includes_objects || path.contains(&id.to_string())) {
            set.drives[member].damage_file(&path, kind, 0);
        }
    }
    if kind == DamageKind::BadSector {
        read_version(workload, key, None, true).await?;
    } else {
        let request = Disruption::Delay(Duration::from_millis(random.choose_item(&[0, 600])));
        let delay = Disruptions { request, ..Default::default() };
        world.network.rules.add_rule(move |it| (it.sender == node).then_some(delay));
        world.restart_node(node);
    }
    let clients = (0..CLIENT_COUNT).map(async |_| {
        for _ in 0..MAX_REPORT_COUNT {
            let is_healthy =
                get_status(workload).await?.is_some_and(|it| it.health == Health::Healthy);
            if is_healthy && start.elapsed() > MIN_POLL_DURATION {
                break;
            }
            sleep(random.generate_offset(MAX_REPORT_INTERVAL)).await;
        }
        anyhow::Ok(())
    });
    try_join_all(clients).await.map(drop)
}

/// Late messages, a repeated part and a Complete never look like a loss.
pub async fn check_reports_with_late_messages(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let World { random, network, has_had_faults, .. } = workload.world;
    has_had_faults.set(true);
    for _ in 0..2 * RACE_COUNT {
        let fault = async {
            let (delay, random) = (random.generate_offset(MAX_REPORT_INTERVAL), random.clone());
            let rule = network
                .rules
                .disrupt_methods(0.2, Disruption::Delay(delay), move |_| random.generate_bool(0.5));
            network.rules.remove_rule_after(rule, delay / 2).await;
        };
        let health = race_with_status_and_fault(workload, key, fault).await?;
        ensure!(health <= Some(Health::Degraded), "late messages make the status {health:?}");
    }
    Ok(())
}

/// A few members miss some writes, return while the commands wait, and get their shards much later.
pub async fn check_reports_of_returning_members(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random, rules) =
        (workload.world, &workload.world.random, &workload.world.network.rules);
    world.has_had_faults.set(true);
    for _ in 0..RACE_COUNT {
        let members = random.choose_members(random.generate_in(1..=SET_SIZE - WRITE_QUORUM));
        let is_addressed = move |it: &Message| {
            it.get_envelope().address.is_some_and(|it| members.contains(it.member))
        };
        let shard_loss = rules.disrupt_methods(1.0, Disruption::Loss, move |it| {
            is_addressed(it)
                && [WriteShard::METHOD, WriteHint::METHOD, ClaimShard::METHOD]
                    .contains(&it.get_envelope().method)
        });
        let outage = rules.disrupt_methods(
            random.choose_item(&[0.0, 1.0, 1.0]),
            Disruption::Loss,
            is_addressed,
        );
        upload_master(workload, &workload.keys[1]).await?;
        put_object(workload, &workload.keys[2]).await?;
        let fault = async {
            let loss = rules.disrupt_methods(0.15, Disruption::Loss, |_| true);
            let duration = random.generate_offset(MAX_DISRUPTION_DURATION);
            futures::join!(
                rules.remove_rule_after(loss, duration),
                rules.remove_rule_after(outage, duration * random.choose_item(&[0, 1, 1])),
                rules.remove_rule_after(shard_loss, 3 * MAX_DISRUPTION_DURATION),
            );
        };
        race_with_status_and_fault(workload, key, fault).await?;
        [outage, shard_loss].into_iter().for_each(|rule| rules.remove_rule(rule));
        get_status(workload).await?;
    }
    Ok(())
}

/// A drive that is too full for repairs has found a truncated shard. It must not count as its holder
/// after another restart, even if its progress files are damaged.
pub async fn check_reports_of_known_damage(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    upload_master(workload, key).await?;
    get_status(workload).await?;
    let member = random.generate_in(..SET_SIZE);
    let Some((set, path)) = world.sets.iter().find_map(|set| {
        Some((set, set.drives[member].list_files().into_keys().find(|it| it.ends_with(".shard"))?))
    }) else {
        return Ok(());
    };
    let (drive, node) = (&set.drives[member], set.get_node(member));
    world.has_had_faults.set(true);
    set.damages.lock().push((Instant::now(), member));
    drive.change_faults(|it| it.used_bytes = CAPACITY_BYTES - FULL_DRIVE_FREE_BYTES[1]);
    drive.damage_file(&path, DamageKind::Truncation, 0);
    world.restart_node(node);
    sleep(CHECK_DURATION).await;
    for path in
        PROGRESS_FILES.into_iter().filter(|it| drive.has_file(it) && random.generate_bool(0.8))
    {
        drive.damage_file(path, random.choose_item(&LATENT_DAMAGES), usize::MAX);
    }
    slow_down_members(world, &[member], random.choose_item(&LATENCIES_MS[..2]));
    world.restart_node(node);
    let commands = (0..2 * MAX_REPORT_COUNT).map(async |_| {
        sleep(random.generate_offset(2 * MIN_POLL_DURATION)).await;
        check_stop(workload, key).await
    });
    try_join_all(commands).await.map(drop)
}
