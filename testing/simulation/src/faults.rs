//! Draws and injects the faults of one round.

use std::time::Duration;

use barrow_types::{MemberIndex, MemberSet, NodeId, SET_SIZE};
use futures::future::{OptionFuture, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::world::{DriveFaults, NetworkFaults, Snapshot, World};

/// The promises cover state loss on this many members at a time.
const MAX_STATE_LOSS_COUNT: usize = 4;
const ROLLING_STATE_LOSS_RATE: f64 = 0.15;
const MAX_FAULT_COUNT: usize = 24;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(40);
/// A healthy drive has stored a manifest this long after it was sent.
const MANIFEST_WRITE_DURATION: Duration = Duration::from_millis(50);
const MAX_CLOCK_OFFSET: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerLoss,
    ClusterPowerLoss,
    /// Power fails between two file operations of one job.
    PowerLossInJob,
    Pause,
    ClockJump,
    Partition,
    OneWayPartition,
    MessageLoss,
    MessageDelay,
    SlowDrive,
    StalledDrive,
    FailingDrive,
    SyncErrors,
    Wipe,
    Rollback,
    /// A gateway that has sent a manifest is paused while the member is rolled back.
    RollbackBeforePublication,
}

const FAULTS: [Fault; 14] = [
    Fault::Crash,
    Fault::PowerLoss,
    Fault::ClusterPowerLoss,
    Fault::PowerLossInJob,
    Fault::Pause,
    Fault::ClockJump,
    Fault::Partition,
    Fault::OneWayPartition,
    Fault::MessageLoss,
    Fault::MessageDelay,
    Fault::SlowDrive,
    Fault::StalledDrive,
    Fault::FailingDrive,
    Fault::SyncErrors,
];
const STATE_LOSSES: [Fault; 3] = [Fault::Wipe, Fault::Rollback, Fault::RollbackBeforePublication];

/// Starts overlapping faults within `window`, and returns their count once all have ended.
///
/// Each round uses only some kinds of fault, because a mix of all kinds seldom leaves a quorum.
pub async fn inject_faults(world: &World, window: Duration) -> usize {
    let random = &world.random;
    // Rolling state loss uses the whole allowance of lost members, so it excludes the other kinds.
    let is_rolling = random.generate_bool(ROLLING_STATE_LOSS_RATE);
    let choices = if is_rolling { FAULTS.to_vec() } else { [&FAULTS[..], &STATE_LOSSES].concat() };
    let kinds = random.choose_indexes(random.generate_in(1..=7), choices.len());
    let loss_members =
        random.choose_indexes(random.generate_in(1..=MAX_STATE_LOSS_COUNT), SET_SIZE);
    let faults = (0..random.generate_in(1..=MAX_FAULT_COUNT)).map(|_| async {
        sleep(random.generate_offset(window)).await;
        let fault = choices[random.choose_item(&kinds)];
        let member = match fault {
            Fault::Wipe | Fault::Rollback | Fault::RollbackBeforePublication => {
                random.choose_item(&loss_members)
            }
            _ => random.generate_in(..SET_SIZE),
        };
        let duration = random.generate_delay(MAX_FAULT_DURATION / 20) * 20;
        tracing::info!(?fault, member, node = world.get_node(member).0, ?duration, "fault starts");
        inject_fault(world, fault, member, duration).await;
        tracing::info!(?fault, member, "fault ends");
    });
    let rolling_loss = OptionFuture::from(is_rolling.then(|| lose_state_in_turn(world, window)));
    futures::future::join(join_all(faults), rolling_loss).await.0.len() + usize::from(is_rolling)
}

/// Wipes or rolls back one group of members after another, each as soon as the previous group
/// serves again. Quorums alone cannot mask that; only catch-up can.
async fn lose_state_in_turn(world: &World, window: Duration) {
    let random = &world.random;
    sleep(random.generate_offset(window / 2)).await;
    let take_snapshot = |member: MemberIndex| match random.generate_bool(0.8) {
        true => (member, world.drives[member].take_snapshot(1.0)),
        false => (member, Snapshot::new_empty()),
    };
    let count = random.generate_in(MAX_STATE_LOSS_COUNT + 1..=SET_SIZE);
    let mut pending: Vec<_> =
        random.choose_indexes(count, SET_SIZE).into_iter().map(take_snapshot).collect();
    sleep(random.generate_offset(window / 2)).await;
    let mut recovering = MemberSet::EMPTY;
    while !pending.is_empty() {
        let group_size = random.generate_in(1..=MAX_STATE_LOSS_COUNT).min(pending.len());
        let mut group = MemberSet::EMPTY;
        for (member, snapshot) in pending.drain(..group_size) {
            restart_with_files(world, member, snapshot);
            group.insert(member);
        }
        recovering = recovering | group;
        tracing::info!(?group, ?recovering, "members lose state");
        if recovering.len() > MAX_STATE_LOSS_COUNT {
            *world.last_excess_loss.lock() = Some(Instant::now());
        }
        while !group.iter().all(|member| world.is_serving(member)) {
            sleep(Duration::from_millis(20)).await;
            recovering = recovering.iter().filter(|&member| !world.is_caught_up(member)).collect();
        }
    }
}

fn restart_with_files(world: &World, member: MemberIndex, snapshot: Snapshot) {
    world.replace_files(member, snapshot);
    world.kill_node(world.get_node(member));
    world.start_node(world.get_node(member));
}

async fn inject_fault(world: &World, fault: Fault, member: MemberIndex, duration: Duration) {
    let World { random, nodes, .. } = world;
    let node = world.get_node(member);
    let process = world.get_endpoint(node).process;
    let drive = &world.drives[member];
    let rate = random.choose_item(&[0.02, 0.1, 0.3, 1.0]);
    let healthy = DriveFaults::default();
    let impair_drive = async |faults| {
        drive.set_faults(faults);
        sleep(duration).await;
        drive.set_faults(healthy);
    };
    let impair_network = async |set_rate: fn(&mut NetworkFaults, f64)| {
        set_rate(&mut world.network.faults.lock(), rate * 0.3);
        sleep(duration).await;
        set_rate(&mut world.network.faults.lock(), 0.0);
    };
    let stop_nodes = async |nodes: &[NodeId], stop_node: fn(&World, NodeId)| {
        nodes.iter().for_each(|&node| stop_node(world, node));
        sleep(duration).await;
        nodes.iter().for_each(|&node| world.start_node(node));
    };
    match fault {
        Fault::Crash => stop_nodes(&[node], World::kill_node).await,
        Fault::PowerLoss => stop_nodes(&[node], World::cut_power).await,
        Fault::ClusterPowerLoss => stop_nodes(nodes, World::cut_power).await,
        Fault::PowerLossInJob => {
            impair_drive(DriveFaults { crash_rate: 0.05, ..healthy }).await;
            stop_nodes(&[node], World::cut_power).await;
        }
        Fault::Pause => {
            process.pause();
            sleep(duration).await;
            process.resume();
        }
        Fault::ClockJump => {
            let offset_ms = random.generate_delay(MAX_CLOCK_OFFSET).as_millis() as i64;
            process.set_clock_offset(offset_ms * random.choose_item(&[-1, 1]));
        }
        Fault::Partition => partition_network(world, false, duration).await,
        Fault::OneWayPartition => partition_network(world, true, duration).await,
        Fault::MessageLoss => impair_network(|faults, rate| faults.loss_rate = rate).await,
        Fault::MessageDelay => impair_network(|faults, rate| faults.long_delay_rate = rate).await,
        Fault::SlowDrive => impair_drive(DriveFaults { latency: duration / 4, ..healthy }).await,
        Fault::StalledDrive => {
            let stalled_until = Some(Instant::now() + duration);
            impair_drive(DriveFaults { stalled_until, ..healthy }).await;
        }
        Fault::FailingDrive => impair_drive(DriveFaults { error_rate: rate, ..healthy }).await,
        Fault::SyncErrors => impair_drive(DriveFaults { sync_error_rate: rate, ..healthy }).await,
        Fault::Wipe => {
            world.replace_files(member, Snapshot::new_empty());
            if random.generate_bool(0.5) {
                stop_nodes(&[node], World::kill_node).await;
            }
        }
        Fault::Rollback => {
            let snapshot = drive.take_snapshot(1.0);
            sleep(duration).await;
            restart_with_files(world, member, snapshot);
        }
        Fault::RollbackBeforePublication => {
            let snapshot = drive.take_snapshot(1.0);
            let mut sender = world.network.manifest_sender.subscribe();
            if timeout(MAX_FAULT_DURATION, sender.changed()).await.is_ok() {
                let gateway = world.get_endpoint(*sender.borrow()).process;
                gateway.pause();
                sleep(MANIFEST_WRITE_DURATION).await;
                restart_with_files(world, member, snapshot);
                sleep(duration).await;
                gateway.resume();
            }
        }
    }
}

async fn partition_network(world: &World, is_one_way: bool, duration: Duration) {
    let World { random, nodes, network, .. } = world;
    let side = random.choose_indexes(random.generate_in(1..nodes.len()), nodes.len());
    let mut links = Vec::new();
    for outside in (0..nodes.len()).filter(|index| !side.contains(index)) {
        links.extend(side.iter().map(|&inside| (nodes[inside], nodes[outside])));
        if !is_one_way {
            links.extend(side.iter().map(|&inside| (nodes[outside], nodes[inside])));
        }
    }
    network.faults.lock().cut_links.extend(&links);
    sleep(duration).await;
    network.faults.lock().cut_links.retain(|link| !links.contains(link));
}
