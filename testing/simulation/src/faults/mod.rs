//! Draws and injects the faults of one round.
//!
//! A fault is an async function of an [`Incident`], which returns once the fault has ended. To add
//! one, write that function and list it in [`FAULTS`].

mod clocks;
pub mod damage;
mod drives;
mod network;
mod processes;
pub mod state_loss;

use std::time::Duration;

use barrow_types::{MemberIndex, NodeId, SET_SIZE};
use futures::future::{LocalBoxFuture, join, join_all};
use tokio::time::{Instant, sleep};

use crate::world::{Drive, DriveSet, Message, World};

/// The promises cover state loss on this many members at a time.
const MAX_STATE_LOSS_COUNT: usize = 4;
const ROLLING_STATE_LOSS_RATE: f64 = 0.12;
const MAX_FAULT_COUNT: usize = 24;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// One node, or the whole cluster.
    Node,
    /// One drive of each set, so that more sets do not mean fewer faults for each.
    Drive,
    /// Like `Drive`, but only the members that may lose state in this round.
    Loss,
}

struct Fault {
    name: &'static str,
    scope: Scope,
    /// Its share of the kinds that rounds choose.
    weight: usize,
    inject: for<'a> fn(&'a Incident<'a>) -> LocalBoxFuture<'a, ()>,
}

macro_rules! list_faults {
    ($($weight:literal $scope:ident $function:path,)*) => {
        &[$(Fault {
            name: stringify!($function),
            scope: Scope::$scope,
            weight: $weight,
            inject: |incident| Box::pin($function(incident)),
        }),*]
    };
}

const FAULTS: &[Fault] = list_faults![
    3 Node processes::crash_node,
    2 Node processes::cut_node_power,
    2 Node processes::cut_cluster_power,
    2 Node processes::cut_power_in_job,
    4 Node processes::pause_node,
    2 Node clocks::set_one_wrong_clock,
    1 Node clocks::shift_node_clock,
    3 Node clocks::shift_all_clocks,
    3 Node network::partition_network,
    2 Node network::isolate_node,
    2 Node network::lose_messages,
    2 Node network::delay_messages,
    6 Node network::disrupt_message_type,
    3 Node network::crash_during_broadcast,
    2 Drive drives::slow_down_drives,
    2 Drive drives::stall_drives,
    2 Drive drives::fail_operations,
    3 Drive drives::fail_syncs,
    2 Drive drives::hang_jobs,
    2 Drive drives::fill_drives,
    2 Drive drives::make_drives_read_only,
    1 Drive drives::make_directory_unreadable,
    1 Loss drives::unmount_drive,
    2 Loss damage::damage_upload_files,
    2 Loss damage::damage_root_file,
    1 Loss damage::lose_files_while_down,
    2 Loss state_loss::wipe_drive,
    2 Loss state_loss::roll_back_drive,
    2 Loss state_loss::return_old_drive,
    2 Loss state_loss::roll_back_before_publication,
    2 Loss state_loss::roll_back_during_publication,
];

/// The target and the duration of one fault.
pub struct Incident<'a> {
    pub world: &'a World,
    pub set: &'a DriveSet,
    pub member: MemberIndex,
    /// The sender of `message`, or else the node of `member`.
    pub node: NodeId,
    /// The message in flight that has triggered the fault.
    pub message: Option<Message>,
    pub duration: Duration,
}

impl Incident<'_> {
    fn get_drive(&self) -> &Drive {
        &self.set.drives[self.member]
    }

    fn get_drive_node(&self) -> NodeId {
        self.set.get_node(self.member)
    }

    /// Calls `stop_node` for each of `nodes`, and starts them again after the duration.
    async fn stop_nodes(&self, nodes: &[NodeId], stop_node: fn(&World, NodeId)) {
        nodes.iter().for_each(|&node| stop_node(self.world, node));
        sleep(self.duration).await;
        nodes.iter().for_each(|&node| self.world.start_node(node));
    }
}

/// Starts overlapping faults within `window`, and returns once all have ended.
///
/// Each round uses only some kinds of fault, because a mix of all kinds seldom leaves a quorum.
pub async fn inject_faults(world: &World, window: Duration) {
    inject_selected_faults(world, window, true).await;
}

/// Like [`inject_faults`], but no drive loses what it has synced.
pub async fn inject_transient_faults(world: &World, window: Duration) {
    inject_selected_faults(world, window, false).await;
}

async fn inject_selected_faults(world: &World, window: Duration, may_lose_state: bool) {
    let (random, deadline) = (&world.random, Instant::now() + window);
    // Rolling state loss uses the whole allowance of lost members, so it excludes the other kinds.
    let is_rolling = may_lose_state && random.generate_bool(ROLLING_STATE_LOSS_RATE);
    world.has_had_faults.update(|it| it || is_rolling);
    let choices =
        FAULTS.iter().filter(|fault| (may_lose_state && !is_rolling) || fault.scope != Scope::Loss);
    let get_weight = |fault: &Fault| {
        let is_favoured = world.favoured_faults.get().iter().any(|it| fault.name.starts_with(it));
        fault.weight * if is_favoured { 8 } else { 1 }
    };
    let choose_kind = |_| random.choose_weighted(choices.clone().map(|it| (it, get_weight(it))));
    let kinds: Vec<_> =
        (0..random.choose_item(&[1, 1, 2, 2, 3, 4, 7])).filter_map(choose_kind).collect();
    let max_duration = MAX_FAULT_DURATION / random.choose_item(&[1, 5]);
    let trigger_probability = random.choose_item(&[0.0, 0.5, 1.0]);
    let mut loss_members = Vec::new();
    for set in &world.sets {
        let count = random.generate_in(1..=MAX_STATE_LOSS_COUNT);
        loss_members.push(random.choose_indexes(count, SET_SIZE));
        set.old_files.lock().push(set.drives.each_ref().map(Drive::copy_files));
    }

    let run_fault = async |fault: &Fault, set_index: Option<usize>| {
        sleep(random.generate_offset(window)).await;
        let message = match random.generate_bool(trigger_probability) {
            true => world.network.rules.wait_for_message(deadline).await,
            false => None,
        };
        let sets = world.list_installed_sets();
        let set_index = set_index.unwrap_or_else(|| random.generate_in(..sets.len()));
        let Some(set) = sets.get(set_index) else { return };
        let member = match fault.scope {
            Scope::Loss => random.choose_item(&loss_members[set_index]),
            _ => random.generate_in(..SET_SIZE),
        };
        let node = message.as_ref().map_or(set.get_node(member), |message| message.sender);
        let duration = random.generate_delay(max_duration / 20) * 20;
        let method = message.as_ref().map(|message| message.get_envelope().method);
        tracing::info!(set = set_index, member, node = node.0, method, ?duration, "{}", fault.name);
        world.has_had_faults.set(true);
        (fault.inject)(&Incident { world, set, member, node, message, duration }).await;
        tracing::info!(set = set_index, member, node = node.0, "{} has ended", fault.name);
        world.fault_end.notify_waiters();
    };
    let mut faults = Vec::new();
    for _ in 0..random.generate_in(1..=MAX_FAULT_COUNT) {
        let fault = random.choose_item(&kinds);
        match fault.scope {
            Scope::Node => faults.push(run_fault(fault, None)),
            _ => faults.extend((0..world.sets.len()).map(|index| run_fault(fault, Some(index)))),
        }
    }
    let rolling_sets = world.list_installed_sets().iter().filter(|_| is_rolling);
    let rolling_losses = rolling_sets.map(|set| state_loss::lose_state_in_turn(world, set, window));
    join(join_all(faults), join_all(rolling_losses)).await;
}
