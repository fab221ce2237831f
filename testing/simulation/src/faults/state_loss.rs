//! Drives that are emptied, rolled back, or exchanged for older ones.

use std::time::Duration;

use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{Propose, StoreManifest};
use barrow_types::{MemberIndex, MemberSet, SET_SIZE};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::network::cut_links;
use super::{Incident, MAX_FAULT_DURATION, MAX_STATE_LOSS_COUNT};
use crate::world::{Disruption, DriveSet, Snapshot, World};

/// A healthy drive has stored a manifest this long after it was sent.
const MANIFEST_WRITE_DURATION: Duration = Duration::from_millis(120);
/// Longer than a catch-up that misses a peer, and shorter than most waits for anti-entropy.
const PUBLICATION_DELAY: Duration = Duration::from_millis(1200);

fn restart_with_files(world: &World, set: &DriveSet, member: MemberIndex, snapshot: Snapshot) {
    set.replace_files(member, snapshot);
    world.restart_node(set.get_node(member));
}

pub async fn wipe_drive(incident: &Incident<'_>) {
    incident.set.replace_files(incident.member, Snapshot::new_empty());
    if incident.world.random.generate_bool(0.5) {
        incident.stop_nodes(&[incident.get_drive_node()], World::kill_node).await;
    }
}

/// The drive returns with the files that it had at the start. Another one may replace it meanwhile.
pub async fn roll_back_drive(&Incident { world, set, member, duration, .. }: &Incident<'_>) {
    let snapshot = set.drives[member].copy_files();
    if world.random.generate_bool(0.3) {
        restart_with_files(world, set, member, Snapshot::new_empty());
    }
    sleep(duration).await;
    restart_with_files(world, set, member, snapshot);
}

/// The drive gets the files that it had at the start of this round or an earlier one.
pub async fn return_old_drive(&Incident { world, set, member, .. }: &Incident<'_>) {
    let round = world.random.generate_in(..set.old_files.lock().len());
    let snapshot = set.old_files.lock()[round][member].clone();
    restart_with_files(world, set, member, snapshot);
}

/// A gateway that has sent a manifest is paused while the member is rolled back.
pub async fn roll_back_before_publication(incident: &Incident<'_>) {
    let &Incident { world, set, member, duration, .. } = incident;
    let snapshot = incident.get_drive().copy_files();
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let rule = world.network.rules.add_rule(move |message| {
        if message.get_envelope().method == StoreManifest::METHOD {
            _ = sender.send(message.sender);
        }
        None
    });
    let gateway = timeout(MAX_FAULT_DURATION, receiver.recv()).await;
    world.network.rules.remove_rule(rule);
    if let Ok(Some(gateway)) = gateway {
        let gateway = world.get_endpoint(gateway).process;
        gateway.pause();
        sleep(MANIFEST_WRITE_DURATION).await;
        restart_with_files(world, set, member, snapshot);
        sleep(duration).await;
        gateway.resume();
    }
}

/// The accept phase that records holders is delayed while the member is rolled back. Another node
/// misses the member's start, and the member misses the record and cannot pre-empt its round.
pub async fn roll_back_during_publication(incident: &Incident<'_>) {
    let &Incident { world, set, member, duration, .. } = incident;
    let snapshot = incident.get_drive().copy_files();
    let delay = world.network.publications.delay_next_phase(PUBLICATION_DELAY);
    if let Ok(gateway) = timeout(MAX_FAULT_DURATION, delay).await {
        restart_with_files(world, set, member, snapshot);
        let (node, uninformed) = (set.get_node(member), world.choose_node());
        let links = [(node, uninformed), (uninformed, node), (gateway, node)];
        let rules = &world.network.rules;
        let rule = rules.disrupt_methods(1.0, Disruption::Loss, move |message| {
            message.sender == node && message.get_envelope().method == Propose::METHOD
        });
        futures::join!(
            cut_links(world, &links, duration),
            rules.remove_rule_after(rule, PUBLICATION_DELAY)
        );
    }
}

/// Wipes or rolls back one group of members after another, each as soon as the previous group
/// serves again. Quorums alone cannot mask that; only catch-up can.
pub(super) async fn lose_state_in_turn(world: &World, set: &DriveSet, window: Duration) {
    let random = &world.random;
    sleep(random.generate_offset(window / 2)).await;
    let take_snapshot = |member: MemberIndex| match random.generate_bool(0.8) {
        true => (member, set.drives[member].copy_files()),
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
