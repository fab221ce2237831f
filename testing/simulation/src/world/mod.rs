//! The simulated cluster: real nodes on modelled processes, drives and network.

pub mod admission;
mod drive;
mod drive_set;
mod file_tree;
mod network;
mod process;
mod publications;
mod random;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_admission::Limits;
use barrow_config::StoreConfig;
use barrow_disk::DiskState;
use barrow_node::{Node, create_service};
use barrow_placement::{AddedNode, ClusterMap, Expansion};
use barrow_protocol::reports::DiskStatus;
use barrow_runtime::Environment;
use barrow_set_client::ClusterOptions;
use barrow_types::{
    ClusterId, DiskId, NodeId, ObjectKey, RegisterId, SetId, UploadId, WRITE_QUORUM,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::world::admission::{CheckedAdmission, choose_limits};
pub use drive::{Drive, DriveFaults, Snapshot};
pub use drive_set::{DriveSet, StateLoss};
pub use network::{Endpoint, Network, NetworkFaults};
pub use process::Process;
pub use random::Random;

/// (node count, disks per node). Half have one set. With 18 nodes, the 3 sets share only some.
const LAYOUTS: [(usize, usize); 10] =
    [(12, 1), (12, 1), (12, 1), (6, 2), (3, 4), (12, 2), (12, 2), (6, 4), (3, 8), (18, 2)];

/// The length of a day in lifecycle rules.
pub const LIFECYCLE_DAY: Duration = Duration::from_mins(2);

pub struct World {
    pub random: Random,
    pub network: Arc<Network>,
    pub nodes: Vec<NodeId>,
    /// Indexed by set id.
    pub sets: Vec<DriveSet>,
    pub start: Instant,
    map: Arc<ClusterMap>,
    config: StoreConfig,
    limits: Limits,
    /// The nodes whose clocks have ever been wrong.
    wrong_clocks: Mutex<BTreeSet<NodeId>>,
}

impl World {
    /// Starts every node on blank drives.
    pub fn start_cluster(seed: u64) -> Result<Self> {
        let random = Random::from_seed(seed);
        let (node_count, disks_per_node) = random.choose_item(&LAYOUTS);
        let map = ClusterMap::new_uniform(ClusterId([1; 16]), node_count, disks_per_node)?;
        Ok(Self::start_with_map(random, map))
    }

    /// The nodes that `map` has beyond its first epoch join the cluster as one expansion.
    pub fn start_with_map(random: Random, map: ClusterMap) -> Self {
        let network = Network::new(random.clone());
        let create_set =
            |id| DriveSet::new(id, *map.get_members(id), &random, network.publications.clone());
        let mut config = StoreConfig::default();
        // Safety must not depend on these timers, so they are short enough to race with requests.
        config.garbage.grace_period = Duration::from_secs(random.choose_item(&[1, 15]));
        config.garbage.sweep_interval = Duration::from_secs(random.choose_item(&[10, 60]));
        config.garbage.lifecycle_day = LIFECYCLE_DAY;
        let world = Self {
            nodes: map.list_nodes().collect(),
            sets: map.list_sets().map(create_set).collect(),
            network,
            start: Instant::now(),
            limits: choose_limits(&random),
            wrong_clocks: Mutex::default(),
            map: Arc::new(map),
            config,
            random,
        };
        world.nodes.iter().for_each(|&node| world.start_node(node));
        world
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
        let locations = self.map.list_disks(node).map(|disk| self.map.locate_disk(disk));
        locations.map(|(set, member)| &self.sets[set.0 as usize].drives[member])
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
        let mut statuses = self.get_endpoint(disk.node).node.list_disk_statuses();
        let status = statuses.swap_remove(usize::from(disk.index));
        (self.is_alive(disk.node) && status.state == DiskState::Serving).then_some(status)
    }

    /// The offset lasts until `node` starts again.
    pub fn set_wrong_clock(&self, node: NodeId, offset_ms: i64) {
        self.wrong_clocks.lock().insert(node);
        self.get_endpoint(node).process.set_clock_offset(offset_ms);
    }

    /// Returns whether enough members of some set have had wrong clocks to move the median of 9.
    pub fn may_have_wrong_set_clock(&self) -> bool {
        let is_wrong = |disk: &&DiskId| self.wrong_clocks.lock().contains(&disk.node);
        self.sets.iter().any(|set| set.disks.iter().filter(is_wrong).count() > WRITE_QUORUM / 2)
    }

    /// Does nothing if `node` is running.
    pub fn start_node(&self, node: NodeId) {
        if self.is_alive(node) {
            return;
        }
        let process = Process::new(node, self.random.clone(), self.start);
        let volumes = self.list_drives(node).map(|it| it.mount_volume(process.clone())).collect();
        let initial_map = Arc::new(self.map.get_initial_map());
        let added_nodes = &self.nodes[initial_map.list_nodes().len()..];
        let is_added = added_nodes.contains(&node);
        let options = ClusterOptions {
            node,
            map: if is_added { self.map.clone() } else { initial_map },
            config: self.config.clone(),
            environment: Environment::new(Arc::new(process.clone())),
            transport: self.network.create_transport(node, process.clone()),
        };
        let started = Node::new(options, volumes);
        let endpoint = Endpoint {
            admission: Arc::new(CheckedAdmission::new(self.limits, process.clone())),
            process,
            node: started.clone(),
            service: create_service(started.clone()),
        };
        self.network.endpoints.lock().insert(node, endpoint);
        started.start_background_tasks();
        if is_added {
            let describe_node = |&node| AddedNode {
                layout: self.map.get_node(node).clone(),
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

    /// Kills the process of `node`, and drops all or some of its unsynced writes.
    pub fn cut_power(&self, node: NodeId) {
        self.kill_node(node);
        for drive in self.list_drives(node) {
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
