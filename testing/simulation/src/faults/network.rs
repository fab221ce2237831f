//! Partitions, and lost or late messages.

use std::time::Duration;

use barrow_types::{NodeId, SET_SIZE};
use tokio::time::{Instant, sleep};

use super::{Incident, MAX_FAULT_DURATION};
use crate::world::{Disruption, Disruptions, Message, NetworkFaults, World};

/// All messages of a broadcast have arrived after this time on a healthy network.
const BROADCAST_DURATION: Duration = Duration::from_millis(5);

pub async fn partition_network(incident: &Incident<'_>) {
    let (random, nodes) = (&incident.world.random, incident.world.list_installed_nodes());
    let indexes = random.choose_indexes(random.generate_in(1..nodes.len()), nodes.len());
    separate_nodes(incident, &indexes.iter().map(|&index| nodes[index]).collect::<Vec<_>>()).await;
}

/// Often hits the set's first member, which coordinates its workers.
pub async fn isolate_node(incident: &Incident<'_>) {
    let node = incident.world.random.choose_item(&[incident.node, incident.set.get_node(0)]);
    separate_nodes(incident, &[node]).await;
}

/// Cuts `side` off in both directions or in one, or refuses only the requests that it sends.
async fn separate_nodes(&Incident { world, duration, .. }: &Incident<'_>, side: &[NodeId]) {
    let others = world.list_installed_nodes().iter().filter(|node| !side.contains(node));
    let mut links: Vec<_> =
        others.flat_map(|&other| side.iter().map(move |&it| (it, other))).collect();
    match world.random.generate_in(..4) {
        0 => {
            let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
            let rule =
                move |it: &Message| links.contains(&(it.sender, it.receiver)).then_some(loss);
            return apply_rule(world, rule, duration).await;
        }
        1 => {}
        _ => links.extend(links.clone().into_iter().map(|(inside, outside)| (outside, inside))),
    }
    cut_links(world, &links, duration).await;
}

pub(super) async fn cut_links(world: &World, links: &[(NodeId, NodeId)], duration: Duration) {
    world.network.faults.lock().cut_links.extend(links);
    sleep(duration).await;
    world.network.faults.lock().cut_links.retain(|link| !links.contains(link));
}

pub async fn lose_messages(incident: &Incident<'_>) {
    impair_network(incident, |faults, rate| faults.loss_rate = rate).await;
}

pub async fn delay_messages(incident: &Incident<'_>) {
    impair_network(incident, |faults, rate| faults.long_delay_rate = rate).await;
}

async fn impair_network(incident: &Incident<'_>, set_rate: fn(&mut NetworkFaults, f64)) {
    let World { random, network, .. } = incident.world;
    set_rate(&mut network.faults.lock(), random.choose_item(&[0.006, 0.03, 0.1, 0.3]));
    sleep(incident.duration).await;
    set_rate(&mut network.faults.lock(), 0.0);
}

/// Delays or drops the requests or the replies of one method, from one node or all, to some members.
pub async fn disrupt_message_type(incident: &Incident<'_>) {
    let Some(first) = get_message(incident).await else { return };
    let random = &incident.world.random;
    let delay = Disruption::Delay(random.generate_delay(MAX_FAULT_DURATION / 100) * 100);
    let disruption = random.choose_item(&[delay, delay, Disruption::Loss]);
    let disruptions = match random.generate_bool(0.7) {
        true => Disruptions { request: disruption, ..Default::default() },
        false => Disruptions { reply: disruption, ..Default::default() },
    };
    let count = random.choose_item(&[3, 4, random.generate_in(1..SET_SIZE), SET_SIZE, SET_SIZE]);
    let members = random.choose_members(count);
    let [is_any_sender, is_any_task] = [0.5; 2].map(|it| random.generate_bool(it));
    let method = first.get_envelope().method;
    tracing::info!(method, ?disruptions, ?members, is_any_sender, is_any_task, "message rule");
    let rule = move |message: &Message| {
        let is_match = message.method_id == first.method_id
            && (is_any_sender || message.sender == first.sender)
            && (is_any_task || message.task == first.task)
            && members.contains(get_receiver_index(message));
        is_match.then_some(disruptions)
    };
    apply_rule(incident.world, rule, incident.duration).await;
}

/// A node dies when it has sent a message to only some members.
pub async fn crash_during_broadcast(incident: &Incident<'_>) {
    let Some(Message { sender, .. }) = get_message(incident).await else { return };
    let random = &incident.world.random;
    let members = random.choose_members(random.generate_in(1..SET_SIZE));
    let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
    let rule = move |it: &Message| {
        (it.sender == sender && members.contains(get_receiver_index(it))).then_some(loss)
    };
    let nodes = [sender];
    let crash = incident.stop_nodes(&nodes, World::kill_node);
    futures::join!(apply_rule(incident.world, rule, BROADCAST_DURATION), crash);
}

async fn get_message(incident: &Incident<'_>) -> Option<Message> {
    match &incident.message {
        Some(message) => Some(message.clone()),
        None => {
            incident
                .world
                .network
                .rules
                .wait_for_message(Instant::now() + MAX_FAULT_DURATION / 4)
                .await
        }
    }
}

/// Returns the addressed member, or another index below 12 for a call to a node.
fn get_receiver_index(message: &Message) -> usize {
    let address = message.get_envelope().address;
    address.map_or(message.receiver.0 as usize, |address| address.member) % SET_SIZE
}

pub(super) async fn apply_rule(
    world: &World,
    rule: impl Fn(&Message) -> Option<Disruptions> + Send + 'static,
    duration: Duration,
) {
    let rules = &world.network.rules;
    rules.remove_rule_after(rules.add_rule(rule), duration).await;
}
