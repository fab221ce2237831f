//! Draws and injects the faults of one round.

use std::time::Duration;

use barrow_types::{MemberIndex, MemberSet, NodeId, SET_SIZE};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::world::{DriveFaults, DriveSet, NetworkFaults, Snapshot, World};

/// The promises cover state loss on this many members at a time.
const MAX_STATE_LOSS_COUNT: usize = 4;
const ROLLING_STATE_LOSS_RATE: f64 = 0.15;
const MAX_FAULT_COUNT: usize = 24;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(40);
/// A healthy drive has stored a manifest this long after it was sent.
const MANIFEST_WRITE_DURATION: Duration = Duration::from_millis(50);
/// Longer than a catch-up that misses a peer, and shorter than most waits for anti-entropy.
const PUBLICATION_DELAY: Duration = Duration::from_millis(1200);
const MAX_CLOCK_OFFSET: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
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
    /// The accept phase that records holders is delayed while the member is rolled back. Another
    /// node misses the member's start, and the member misses the record.
    RollbackDuringPublication,
}

const NODE_FAULTS: [Fault; 10] = [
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
];
const DRIVE_FAULTS: [Fault; 4] =
    [Fault::SlowDrive, Fault::StalledDrive, Fault::FailingDrive, Fault::SyncErrors];
const STATE_LOSSES: [Fault; 4] = [
    Fault::Wipe,
    Fault::Rollback,
    Fault::RollbackBeforePublication,
    Fault::RollbackDuringPublication,
];

/// Starts overlapping faults within `window`, and returns their count once all have ended.
///
/// Each round uses only some kinds of fault, because a mix of all kinds seldom leaves a quorum.
/// A fault of a drive hits every set, so that more sets do not mean fewer faults for each.
pub async fn inject_faults(world: &World, window: Duration) -> usize {
    let random = &world.random;
    // Rolling state loss uses the whole allowance of lost members, so it excludes the other kinds.
    let is_rolling = random.generate_bool(ROLLING_STATE_LOSS_RATE);
    let state_losses: &[Fault] = if is_rolling { &[] } else { &STATE_LOSSES };
    let choices = [&NODE_FAULTS[..], &DRIVE_FAULTS, state_losses].concat();
    let kinds = random.choose_indexes(random.generate_in(1..=7), choices.len());
    let choose_loss_members =
        |_| random.choose_indexes(random.generate_in(1..=MAX_STATE_LOSS_COUNT), SET_SIZE);
    let loss_members: Vec<_> = world.sets.iter().map(choose_loss_members).collect();
    let run_fault = async |fault, set_index: usize| {
        sleep(random.generate_offset(window)).await;
        let member = match STATE_LOSSES.contains(&fault) {
            true => random.choose_item(&loss_members[set_index]),
            false => random.generate_in(..SET_SIZE),
        };
        let duration = random.generate_delay(MAX_FAULT_DURATION / 20) * 20;
        let set = &world.sets[set_index];
        let node = set.get_node(member).0;
        tracing::info!(?fault, set = set_index, member, node, ?duration, "fault starts");
        inject_fault(world, fault, set, member, duration).await;
        tracing::info!(?fault, set = set_index, member, "fault ends");
    };
    let mut faults = Vec::new();
    for _ in 0..random.generate_in(1..=MAX_FAULT_COUNT) {
        let fault = choices[random.choose_item(&kinds)];
        let set_count = if NODE_FAULTS.contains(&fault) { 1 } else { world.sets.len() };
        let set_indexes = random.choose_indexes(set_count, world.sets.len());
        faults.extend(set_indexes.into_iter().map(|set_index| run_fault(fault, set_index)));
    }
    let rolling_sets = world.sets.iter().filter(|_| is_rolling);
    let rolling_losses = rolling_sets.map(|set| lose_state_in_turn(world, set, window));
    let (faults, rolling_losses) = join(join_all(faults), join_all(rolling_losses)).await;
    faults.len() + rolling_losses.len()
}

/// Wipes or rolls back one group of members after another, each as soon as the previous group
/// serves again. Quorums alone cannot mask that; only catch-up can.
async fn lose_state_in_turn(world: &World, set: &DriveSet, window: Duration) {
    let random = &world.random;
    sleep(random.generate_offset(window / 2)).await;
    let take_snapshot = |member: MemberIndex| match random.generate_bool(0.8) {
        true => (member, set.drives[member].take_snapshot(1.0)),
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
            restart_with_files(world, set, member, snapshot);
            group.insert(member);
        }
        recovering = recovering | group;
        tracing::info!(set = set.id.0, ?group, ?recovering, "members lose state");
        if recovering.len() > MAX_STATE_LOSS_COUNT {
            *set.last_excess_loss.lock() = Some(Instant::now());
        }
        while !group.iter().all(|member| world.is_serving(set.disks[member])) {
            sleep(Duration::from_millis(20)).await;
            let is_behind = |&member: &usize| !world.is_caught_up(set.disks[member]);
            recovering = recovering.iter().filter(is_behind).collect();
        }
    }
}

fn restart_with_files(world: &World, set: &DriveSet, member: MemberIndex, snapshot: Snapshot) {
    set.replace_files(member, snapshot);
    world.kill_node(set.get_node(member));
    world.start_node(set.get_node(member));
}

pub async fn inject_fault(
    world: &World,
    fault: Fault,
    set: &DriveSet,
    member: MemberIndex,
    duration: Duration,
) {
    let World { random, nodes, .. } = world;
    let node = set.get_node(member);
    let process = world.get_endpoint(node).process;
    let drive = &set.drives[member];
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
            world.set_wrong_clock(node, offset_ms * random.choose_item(&[-1, 1]));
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
            set.replace_files(member, Snapshot::new_empty());
            if random.generate_bool(0.5) {
                stop_nodes(&[node], World::kill_node).await;
            }
        }
        Fault::Rollback => {
            let snapshot = drive.take_snapshot(1.0);
            sleep(duration).await;
            restart_with_files(world, set, member, snapshot);
        }
        Fault::RollbackBeforePublication => {
            let snapshot = drive.take_snapshot(1.0);
            let mut sender = world.network.manifest_sender.subscribe();
            if timeout(MAX_FAULT_DURATION, sender.changed()).await.is_ok() {
                let gateway = world.get_endpoint(*sender.borrow()).process;
                gateway.pause();
                sleep(MANIFEST_WRITE_DURATION).await;
                restart_with_files(world, set, member, snapshot);
                sleep(duration).await;
                gateway.resume();
            }
        }
        Fault::RollbackDuringPublication => {
            let snapshot = drive.take_snapshot(1.0);
            let delay = world.network.publications.delay_next_phase(PUBLICATION_DELAY);
            if let Ok(gateway) = timeout(MAX_FAULT_DURATION, delay).await {
                restart_with_files(world, set, member, snapshot);
                let uninformed = random.choose_item(nodes);
                let links = [(node, uninformed), (uninformed, node), (gateway, node)];
                cut_links(world, &links, duration).await;
            }
        }
    }
}

async fn partition_network(world: &World, is_one_way: bool, duration: Duration) {
    let World { random, nodes, .. } = world;
    let side = random.choose_indexes(random.generate_in(1..nodes.len()), nodes.len());
    let mut links = Vec::new();
    for outside in (0..nodes.len()).filter(|index| !side.contains(index)) {
        links.extend(side.iter().map(|&inside| (nodes[inside], nodes[outside])));
        if !is_one_way {
            links.extend(side.iter().map(|&inside| (nodes[outside], nodes[inside])));
        }
    }
    cut_links(world, &links, duration).await;
}

async fn cut_links(world: &World, links: &[(NodeId, NodeId)], duration: Duration) {
    world.network.faults.lock().cut_links.extend(links);
    sleep(duration).await;
    world.network.faults.lock().cut_links.retain(|link| !links.contains(link));
}
