//! `status` and `can-stop` while only a few drives are impaired.
//!
//! Under the many faults of a round, they seldom give the good verdict that could be wrong.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::reports::Health;
use barrow_types::{SET_SIZE, WRITE_QUORUM};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::model::Key;
use crate::operations::get::read_version;
use crate::operations::status::{check_stop, get_status};
use crate::operations::upload::resumption::abandon_upload;
use crate::operations::upload::upload_master;
use crate::workload::Workload;
use crate::world::{DamageKind, Disruption, Disruptions, World};

/// More than a disk checks at a time.
const OPEN_UPLOAD_COUNT: usize = 9;
const CLIENT_COUNT: usize = 2;
const MAX_REPORT_COUNT: usize = 30;
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A slow drive has executed the reads of a GET after this time.
const MIN_POLL_DURATION: Duration = Duration::from_secs(5);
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
