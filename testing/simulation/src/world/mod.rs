//! The simulated cluster: real nodes on modelled processes, drives and network.

pub mod admission;
mod by_member;
mod drive;
mod drive_set;
mod file_tree;
mod jobs;
mod message_rules;
mod mount;
mod moves;
mod network;
mod parameters;
mod process;
mod publications;
mod random;
mod targets;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_config::{ClusterSecrets, Secret};
use barrow_disk::{DiskState, NodeBudget};
use barrow_maintenance::get_disk_status;
use barrow_node::{Node, create_service};
use barrow_placement::{AddedNode, Expansion};
use barrow_protocol::reports::DiskStatus;
use barrow_runtime::Environment;
use barrow_set_client::ClusterOptions;
use barrow_types::version::{NEWEST_VERSION, NodeVersions, OLDEST_VERSION};
use barrow_types::{
    DiskId, Limit, MemberIndex, Membership, NodeId, ObjectKey, RegisterId, SetId, Timestamp,
    UploadId, WRITE_QUORUM,
};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::moves::SPARES_PER_NODE;
use crate::world::admission::CheckedAdmission;
use barrow_types::SET_SIZE;
pub use drive::{
    CAPACITY_BYTES, Drive, DriveFaults, FULL_DRIVE_FREE_BYTES, RegisterFile, Snapshot,
};
pub use drive_set::{DriveSet, DriveSets, StateLoss};
pub use file_tree::{CRC_POLYNOMIAL, DamageKind, FileState};
pub use message_rules::{Disruption, Disruptions, Message};
pub use network::{Endpoint, Network, NetworkFaults};
#[cfg(test)]
pub use parameters::Layout;
pub use parameters::Parameters;
pub use process::{INITIAL_UNIX_TIME_MS, Process};
pub use random::Random;
pub use targets::{REMOTE_NAME, RemoteVersion, SimulatedTargets, WEBHOOK_NAME};

/// With the small value, large shards are written in the smallest extents.
const DISK_MEMORY_BYTES: Limit<u64> = Limit::new(4 << 30, 64 << 20);

pub struct World {
    pub random: Random,
    pub parameters: Parameters,
    pub network: Arc<Network>,
    pub targets: SimulatedTargets,
    /// Includes the nodes of an expansion that has not begun.
    pub nodes: Vec<NodeId>,
    /// Indexed by set id. Includes the sets of an expansion that has not begun.
    pub sets: DriveSets,
    /// Indexed by node id. Each has the node's state file.
    pub system_drives: Vec<Drive>,
    /// Those of the sets and the spares.
    pub drives: BTreeMap<DiskId, Drive>,
    /// The nodes start without their spares while this is `None`.
    spare_delay: Cell<Option<Duration>>,
    dead_nodes: RefCell<BTreeSet<NodeId>>,
    membership: watch::Sender<Membership>,
    pub start: Instant,
    /// The nodes that start with the previous cluster version as their newest.
    pub old_programs: RefCell<BTreeSet<NodeId>>,
    /// Whether a fault, an upgrade or an expansion has ever begun.
    pub has_had_faults: Cell<bool>,
    /// Whether some clients stop waiting early, and some attempts arrive twice.
    pub has_unreliable_clients: Cell<bool>,
    /// The probability that a request stalls between two of its steps, while its node runs.
    pub stall_rate: Cell<f64>,
    /// The [`Process::late_start_rate`] of the nodes that start from now on.
    pub late_start_rate: Cell<f64>,
    /// Gets most requests, so that they share its queue, caches and reads.
    pub favoured_node: Cell<Option<NodeId>>,
    /// Prefixes of the names of the faults that rounds prefer.
    pub favoured_faults: Cell<&'static [&'static str]>,
    pub fault_end: Notify,
    /// Is cancelled when a task of a node panics.
    pub task_panic: CancellationToken,
    /// In milliseconds, for each node whose clock has ever been wrong.
    clock_offsets: RefCell<BTreeMap<NodeId, i64>>,
    pub has_had_slow_clock: Cell<bool>,
    /// What every node has loaded. Only created access keys depend on it.
    pub cluster_secrets: RefCell<ClusterSecrets>,
}

impl World {
    /// Starts the nodes of the map's first epoch on blank drives.
    pub fn start_cluster(random: Random, parameters: Parameters) -> Self {
        barrow_types::shrink_limits(parameters.limit_mask);
        tracing::debug!(?parameters, "the cluster starts");
        let (map, network) = (&parameters.map, Network::new(random.clone()));
        let create_drive = || Drive::new(random.clone(), parameters.sync_time);
        let disks = map.list_nodes().flat_map(|node| {
            let count = map.get_node(node).disk_count + SPARES_PER_NODE;
            (0..count as u16).map(move |index| DiskId { node, index })
        });
        let drives: BTreeMap<_, _> = disks.map(|disk| (disk, create_drive())).collect();
        let create_set = |id| {
            // A set that does not exist yet gets its drives when it is created.
            let disks = *map.get_members(if id < map.get_next_set() { id } else { SetId(0) });
            DriveSet::new(
                id,
                disks,
                disks.map(|disk| drives[&disk].clone()),
                network.publications.clone(),
            )
        };
        let initial_nodes = map.get_initial_map().list_nodes();
        let old_programs = initial_nodes.clone().filter(|_| parameters.has_old_programs);
        let world = Self {
            nodes: map.list_nodes().collect(),
            sets: DriveSets::new(map.list_sets().len(), drives.len() / SET_SIZE, create_set),
            system_drives: map.list_nodes().map(|_| create_drive()).collect(),
            drives,
            spare_delay: Cell::default(),
            dead_nodes: RefCell::default(),
            membership: watch::Sender::default(),
            network,
            targets: SimulatedTargets::new(random.clone()),
            start: Instant::now(),
            old_programs: RefCell::new(old_programs.collect()),
            has_had_faults: Cell::default(),
            has_unreliable_clients: Cell::default(),
            stall_rate: Cell::default(),
            late_start_rate: Cell::default(),
            favoured_node: Cell::default(),
            favoured_faults: Cell::default(),
            fault_end: Notify::new(),
            task_panic: CancellationToken::new(),
            clock_offsets: RefCell::default(),
            has_had_slow_clock: Cell::default(),
            cluster_secrets: RefCell::new(Secret::new("first cluster secret").into()),
            parameters,
            random,
        };
        initial_nodes.for_each(|node| world.start_node(node));
        world
    }

    /// Returns the nodes that have ever been started.
    pub fn list_installed_nodes(&self) -> &[NodeId] {
        &self.nodes[..self.network.endpoints.lock().len()]
    }

    /// Returns the sets of the nodes that have ever been started.
    pub fn list_installed_sets(&self) -> &[DriveSet] {
        let nodes = self.list_installed_nodes();
        &self.sets[..self.sets.partition_point(|set| nodes.contains(&set.get_node(0)))]
    }

    /// Returns what a correct clock shows.
    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp(INITIAL_UNIX_TIME_MS + self.start.elapsed().as_millis() as u64)
    }

    /// Never returns a destroyed node, on whose gateway a check could wait for ever.
    pub fn choose_node(&self) -> NodeId {
        let mut nodes = self.list_installed_nodes().to_vec();
        nodes.retain(|&node| !self.is_destroyed(node));
        self.random.choose_item(&nodes)
    }

    pub fn choose_set(&self) -> &DriveSet {
        &self.sets[self.random.generate_in(..self.list_installed_sets().len())]
    }

    /// Returns the set that stores the upload `id` of `key`. Every check finds drives through this.
    pub fn find_set(&self, key: &ObjectKey, id: UploadId) -> &DriveSet {
        &self.sets[id.get_set().unwrap_or_else(|| self.get_home(key)).0 as usize]
    }

    pub fn get_home(&self, key: &ObjectKey) -> SetId {
        let gateway = self.get_endpoint(self.nodes[0]).node.gateway.clone();
        gateway.get_home_set(RegisterId::for_key(key)).id
    }

    /// Returns the drives of `node`, in the order of its disk indexes.
    fn list_drives(&self, node: NodeId) -> impl Iterator<Item = &Drive> {
        let drives = self.drives.iter().filter(move |(disk, _)| disk.node == node);
        let is_mounted =
            |disk| self.spare_delay.get().is_some() || self.parameters.map.contains_disk(disk);
        drives.filter(move |&(&disk, _)| is_mounted(disk)).map(|(_, drive)| drive)
    }

    pub fn get_endpoint(&self, node: NodeId) -> Endpoint {
        self.network.endpoints.lock()[&node].clone()
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.network.endpoints.lock().get(&node).is_some_and(|peer| peer.process.is_alive())
    }

    pub fn is_serving(&self, disk: DiskId) -> bool {
        self.find_serving_status(disk).is_some()
    }

    /// Returns whether `disk` serves, and reports no missing register or undecided marker.
    pub fn is_caught_up(&self, disk: DiskId) -> bool {
        self.find_serving_status(disk).is_some_and(|status| status.lagging_registers == 0)
    }

    fn find_serving_status(&self, disk: DiskId) -> Option<DiskStatus> {
        let status =
            get_disk_status(&self.get_endpoint(disk.node).node.slots[usize::from(disk.index)])?;
        (self.is_alive(disk.node) && status.state == DiskState::Serving).then_some(status)
    }

    /// Makes every operation fail on the drives that `is_failing` selects, and none on the other
    /// members. The drives without a member fail if any is selected.
    pub fn fail_drives(&self, is_failing: impl Fn(&DriveSet, MemberIndex) -> bool) {
        self.has_had_faults.set(true);
        let has_failing_member = |set| (0..SET_SIZE).any(|member| is_failing(set, member));
        let error_rate = self.sets.iter().any(has_failing_member).into();
        for drive in self.drives.values() {
            drive.change_faults(|faults| faults.error_rate = error_rate);
        }
        for set in &self.sets {
            for (member, drive) in set.drives.iter().enumerate() {
                drive.change_faults(|faults| faults.error_rate = is_failing(set, member).into());
            }
        }
    }

    pub fn set_wrong_clock(&self, node: NodeId, offset_ms: i64) {
        tracing::info!(node = node.0, offset_ms, "a clock is set");
        self.clock_offsets.borrow_mut().insert(node, offset_ms);
        self.has_had_slow_clock.update(|it| it || offset_ms < 0);
        self.get_endpoint(node).process.set_clock_offset(offset_ms);
    }

    pub fn set_cluster_secrets(&self, secrets: ClusterSecrets) {
        for &node in self.list_installed_nodes() {
            self.get_endpoint(node).node.gateway.created_keys.set_cluster_secrets(secrets.clone());
        }
        self.cluster_secrets.replace(secrets);
    }

    pub fn correct_clocks(&self) {
        let nodes: Vec<_> = self.clock_offsets.borrow().keys().copied().collect();
        nodes.into_iter().for_each(|node| self.set_wrong_clock(node, 0));
    }

    /// Returns whether enough members of some set have had wrong clocks to move the median of 9.
    pub fn may_have_wrong_set_clock(&self) -> bool {
        let is_wrong = |disk: &&DiskId| self.clock_offsets.borrow().contains_key(&disk.node);
        self.sets.iter().any(|set| set.disks.iter().filter(is_wrong).count() > WRITE_QUORUM / 2)
    }

    /// Does nothing if `node` is running, or was destroyed.
    pub fn start_node(&self, node: NodeId) {
        if self.is_alive(node) || self.dead_nodes.borrow().contains(&node) {
            return;
        }
        let mut process =
            Process::new(node, self.random.clone(), self.start, self.task_panic.clone());
        process.late_start_rate = self.late_start_rate.get();
        process.set_clock_offset(self.clock_offsets.borrow().get(&node).copied().unwrap_or(0));
        let is_old = self.old_programs.borrow().contains(&node);
        let versions =
            NodeVersions::with_newest(if is_old { OLDEST_VERSION } else { NEWEST_VERSION });
        let budget = NodeBudget::new(self.list_drives(node).count(), DISK_MEMORY_BYTES.get());
        let mount_volume = |drive: &Drive| drive.mount_volume(process.clone()).with_budget(&budget);
        let volumes = self.list_drives(node).map(mount_volume).collect();
        let initial_map = Arc::new(self.parameters.map.get_initial_map());
        let added_nodes = &self.nodes[initial_map.list_nodes().len()..];
        let is_added = added_nodes.contains(&node);
        let mut config = self.parameters.config.clone();
        config.repair.spare_delay = self.spare_delay.get().unwrap_or(config.repair.spare_delay);
        let options = ClusterOptions {
            node,
            map: if is_added { self.parameters.map.clone() } else { initial_map },
            config,
            environment: Environment::new(Arc::new(process.clone())),
            transport: self.network.create_transport(node, process.clone(), versions),
        };
        let state_volume = self.system_drives[node.0 as usize].mount_volume(process.clone());
        let started = Node::new(options, volumes, state_volume);
        started.gateway.created_keys.set_cluster_secrets(self.cluster_secrets.borrow().clone());
        started.delivery.set_targets(self.targets.create_clients());
        let endpoint = Endpoint {
            admission: Arc::new(CheckedAdmission::new(
                self.parameters.admission_limits,
                process.clone(),
            )),
            process,
            node: started.clone(),
            service: create_service(started.clone()),
        };
        self.network.endpoints.lock().insert(node, endpoint);
        self.watch_membership(&started);
        started.start_background_tasks();
        if is_added {
            let describe_node = |&node| AddedNode {
                layout: self.parameters.map.get_node(node).clone(),
                host: String::new(),
                rpc_port: 0,
            };
            let expansion = Expansion { nodes: added_nodes.iter().map(describe_node).collect() };
            started.cluster.environment.spawn_task(started.clone().join_cluster(expansion));
        }
    }

    /// Kills the process of `node`. Its unsynced writes stay in the page cache.
    pub fn kill_node(&self, node: NodeId) {
        self.get_endpoint(node).process.kill();
    }

    pub fn restart_node(&self, node: NodeId) {
        self.kill_node(node);
        self.start_node(node);
    }

    /// Kills the process of `node`, and drops all or some of its unsynced writes.
    pub fn cut_power(&self, node: NodeId) {
        self.kill_node(node);
        for drive in self.list_drives(node).chain([&self.system_drives[node.0 as usize]]) {
            drive.restore_snapshot(drive.take_snapshot(self.random.choose_item(&[0.0, 0.5])));
        }
    }
}

impl Drop for World {
    /// Breaks the reference cycle between the nodes and the network.
    fn drop(&mut self) {
        let endpoints = std::mem::take(&mut *self.network.endpoints.lock());
        endpoints.values().for_each(|endpoint| endpoint.process.kill());
    }
}
