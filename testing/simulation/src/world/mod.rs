//! The simulated cluster: real nodes on modelled processes, drives and network.

mod drive;
mod file_tree;
mod network;
mod process;
mod random;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_config::StoreConfig;
use barrow_disk::DiskState;
use barrow_node::{Node, create_service};
use barrow_placement::ClusterMap;
use barrow_protocol::reports::DiskStatus;
use barrow_runtime::Environment;
use barrow_set_client::ClusterOptions;
use barrow_types::{ClusterId, MemberIndex, MemberSet, NodeId, SET_SIZE, SetId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::holders::StateLoss;
pub use drive::{Drive, DriveFaults, Snapshot};
pub use network::{Endpoint, Network, NetworkFaults};
pub use process::Process;
pub use random::Random;

/// One set of 12 drives, on 12, 6 or 3 nodes.
pub struct World {
    pub random: Random,
    pub network: Arc<Network>,
    pub nodes: Vec<NodeId>,
    /// Indexed by member.
    pub drives: Vec<Drive>,
    pub start: Instant,
    /// When each member lost state, since the cluster last converged.
    pub state_losses: Mutex<Vec<StateLoss>>,
    /// The latest state loss that left more than 4 members not caught up with theirs.
    pub last_excess_loss: Mutex<Option<Instant>>,
    map: Arc<ClusterMap>,
    config: StoreConfig,
}

impl World {
    /// Starts every node on blank drives.
    pub fn start_cluster(seed: u64) -> Result<Self> {
        let random = Random::from_seed(seed);
        let node_count = random.choose_item(&[12, 12, 12, 6, 3]);
        let map = ClusterMap::new_uniform(ClusterId([1; 16]), node_count, SET_SIZE / node_count)?;
        let mut config = StoreConfig::default();
        // Safety must not depend on these timers, so they are short enough to race with requests.
        config.garbage.grace_period = Duration::from_secs(random.choose_item(&[1, 15]));
        config.garbage.sweep_interval = Duration::from_secs(random.choose_item(&[10, 60]));
        let world = Self {
            network: Network::new(random.clone()),
            nodes: map.list_nodes().collect(),
            drives: (0..SET_SIZE).map(|_| Drive::new(random.clone())).collect(),
            start: Instant::now(),
            state_losses: Mutex::default(),
            last_excess_loss: Mutex::default(),
            map: Arc::new(map),
            config,
            random,
        };
        world.nodes.iter().for_each(|&node| world.start_node(node));
        Ok(world)
    }

    pub fn get_node(&self, member: MemberIndex) -> NodeId {
        self.map.get_members(SetId(0))[member].node
    }

    /// Returns the members on `node`, in the order of its disk indexes.
    pub fn list_members(&self, node: NodeId) -> impl Iterator<Item = MemberIndex> {
        self.map.list_disks(node).map(|disk| self.map.locate_disk(disk).1)
    }

    pub fn get_endpoint(&self, node: NodeId) -> Endpoint {
        self.network.endpoints.lock()[&node].clone()
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.network.endpoints.lock().get(&node).is_some_and(|peer| peer.process.is_alive())
    }

    pub fn is_serving(&self, member: MemberIndex) -> bool {
        self.find_serving_status(member).is_some()
    }

    /// Returns whether `member` serves, and reports no missing register or undecided marker.
    pub fn is_caught_up(&self, member: MemberIndex) -> bool {
        self.find_serving_status(member).is_some_and(|status| status.lagging_registers == 0)
    }

    fn find_serving_status(&self, member: MemberIndex) -> Option<DiskStatus> {
        let disk = self.map.get_members(SetId(0))[member];
        let mut statuses = self.get_endpoint(disk.node).node.list_disk_statuses();
        let status = statuses.swap_remove(usize::from(disk.index));
        (self.is_alive(disk.node) && status.state == DiskState::Serving).then_some(status)
    }

    /// Does nothing if `node` is running.
    pub fn start_node(&self, node: NodeId) {
        if self.is_alive(node) {
            return;
        }
        let process = Process::new(node, self.random.clone(), self.start);
        let mount_volume = |member: MemberIndex| self.drives[member].mount_volume(process.clone());
        let volumes = self.list_members(node).map(mount_volume).collect();
        let options = ClusterOptions {
            node,
            map: self.map.clone(),
            config: self.config.clone(),
            environment: Environment::new(Arc::new(process.clone())),
            transport: self.network.create_transport(node, process.clone()),
        };
        let started = Node::new(options, volumes);
        let endpoint =
            Endpoint { process, node: started.clone(), service: create_service(started.clone()) };
        self.network.endpoints.lock().insert(node, endpoint);
        started.start_background_tasks();
    }

    /// Kills the process of `node`. Its unsynced writes stay in the page cache.
    pub fn kill_node(&self, node: NodeId) {
        self.get_endpoint(node).process.kill();
    }

    /// Kills the process of `node`, and drops all or some of its unsynced writes.
    pub fn cut_power(&self, node: NodeId) {
        self.kill_node(node);
        for drive in self.list_members(node).map(|member| &self.drives[member]) {
            drive.restore_snapshot(drive.take_snapshot(self.random.choose_item(&[0.0, 0.5])));
        }
    }

    /// Replaces the files of `member`, as a wipe or a rollback does.
    pub fn replace_files(&self, member: MemberIndex, snapshot: Snapshot) {
        self.drives[member].lose_state(snapshot);
        self.state_losses.lock().push(StateLoss { time: Instant::now(), member, recovery: None });
    }

    /// Returns the members that have lost state at `time` or later.
    pub fn find_state_losses(&self, time: Instant) -> MemberSet {
        let losses = self.state_losses.lock();
        losses.iter().filter(|loss| loss.time >= time).map(|loss| loss.member).collect()
    }
}

impl Drop for World {
    /// Breaks the reference cycle between the nodes and the network.
    fn drop(&mut self) {
        let endpoints = std::mem::take(&mut *self.network.endpoints.lock());
        endpoints.values().for_each(|endpoint| endpoint.process.kill());
    }
}
