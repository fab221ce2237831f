//! A rolling upgrade of real stores, on loopback sockets, to a version after this program's.

use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use barrow_config::Secret;
use barrow_disk::{DiskIo, DiskState, Volume, VolumeContents};
use barrow_node::{Node, create_service};
use barrow_placement::ClusterMap;
use barrow_rpc::{NodeAddress, Service, Stream, TcpOptions, TcpTransport, bind_listener};
use barrow_runtime::Environment;
use barrow_set_client::ClusterOptions;
use barrow_types::version::{ClusterVersion, NodeVersions, OLDEST_VERSION};
use barrow_types::{ClusterId, NodeId};
use bytes::Bytes;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

const OLD: u16 = OLDEST_VERSION;
const NEW: u16 = OLDEST_VERSION + 1;
const NODE_COUNT: usize = 3;
const DISKS_PER_NODE: usize = 4;

/// A node and its transport own each other. This breaks the cycle, so that a stopped node releases
/// the locks of its disks as a process that exits does.
struct WeakService(Weak<dyn Service>);

#[async_trait]
impl Service for WeakService {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        self.0.upgrade().unwrap().handle_call(request).await
    }

    async fn handle_stream(&self, stream: Stream) {
        self.0.upgrade().unwrap().handle_stream(stream).await;
    }
}

/// Dropping it stops the node.
struct Process {
    _runtime: Runtime,
    node: Arc<Node>,
    _service: Arc<dyn Service>,
}

struct Cluster {
    nodes: [Option<Process>; NODE_COUNT],
    map: Arc<ClusterMap>,
    /// Hold the ports while their nodes are stopped.
    listeners: [std::net::TcpListener; NODE_COUNT],
    disks: [[TempDir; DISKS_PER_NODE]; NODE_COUNT],
    state_directory: TempDir,
    runtime: Runtime,
}

impl Cluster {
    fn new() -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let bind = || bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap().into_std().unwrap();
        let map = ClusterMap::new_uniform(ClusterId([1; 16]), NODE_COUNT, DISKS_PER_NODE).unwrap();
        Self {
            nodes: Default::default(),
            map: Arc::new(map),
            listeners: runtime.block_on(async { std::array::from_fn(|_| bind()) }),
            disks: std::array::from_fn(|_| std::array::from_fn(|_| TempDir::new().unwrap())),
            state_directory: TempDir::new().unwrap(),
            runtime,
        }
    }

    fn restart_node(&mut self, index: usize, newest_version: u16) {
        self.nodes[index] = None;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let _context = runtime.enter();
        let (node, versions) = (NodeId(index as u32), NodeVersions::with_newest(newest_version));
        let addresses = self.listeners.iter().map(|listener| listener.local_addr().unwrap());
        let transport = TcpTransport::new(TcpOptions {
            local_node: node,
            map: self.map.clone(),
            addresses: addresses
                .map(|address| NodeAddress { host: address.ip().to_string(), port: address.port() })
                .collect(),
            secrets: Secret::new("the cluster secret").into(),
            tls: None,
            versions,
        });
        let mut config = barrow_config::StoreConfig::default();
        config.storage.require_mount_point = false;
        let volumes =
            self.disks[index].iter().map(TempDir::path).map(Volume::from_directory).collect();
        let options = ClusterOptions {
            node,
            map: self.map.clone(),
            config,
            environment: Environment::from_system(),
            transport: transport.clone(),
        };
        let listener = self.listeners[index].try_clone().unwrap().try_into().unwrap();
        let node = Node::new(options, volumes, Volume::from_directory(self.state_directory.path()));
        let service = create_service(node.clone());
        transport.start_server(
            listener,
            Arc::new(WeakService(Arc::downgrade(&service))),
            &node.cluster.workers,
        );
        node.start_background_tasks();
        self.nodes[index] = Some(Process { node, _service: service, _runtime: runtime });
    }

    fn get_node(&self, index: usize) -> &Process {
        self.nodes[index].as_ref().unwrap()
    }

    fn wait_until(&self, description: &str, condition: impl AsyncFn() -> bool) {
        let polling = async {
            while !condition().await {
                sleep(Duration::from_millis(20)).await;
            }
        };
        let result =
            self.runtime.block_on(async { timeout(Duration::from_mins(1), polling).await });
        result.unwrap_or_else(|_| panic!("timeout before {description}"));
    }

    fn wait_for_disks(&self, index: usize, state: DiskState) {
        self.wait_until(&format!("the disks of node {index} are {state}"), async || {
            self.get_node(index).node.list_disk_statuses().iter().all(|disk| disk.state == state)
        });
    }

    async fn has_version_in_all_labels(&self, expected: ClusterVersion) -> bool {
        for directory in self.disks.iter().flatten() {
            let contents =
                DiskIo::new(Volume::from_directory(directory.path())).inspect_volume().await;
            if !matches!(contents, Ok(VolumeContents::Labelled(label)) if label.cluster_version == expected)
            {
                return false;
            }
        }
        true
    }
}

#[test]
fn write_version_rises_after_the_last_upgrade_and_never_falls() {
    let mut cluster = Cluster::new();
    (0..NODE_COUNT).for_each(|index| cluster.restart_node(index, OLD));
    (0..NODE_COUNT).for_each(|index| cluster.wait_for_disks(index, DiskState::Blank));
    let format = async || cluster.get_node(0).node.administration.format_cluster().await.is_ok();
    cluster.wait_until("the cluster is formatted", format);

    // While one node is old, mixed versions serve together and any node can be rolled back.
    for (index, newest_version) in [(0, NEW), (1, NEW), (0, OLD), (0, NEW)] {
        cluster.restart_node(index, newest_version);
        (0..NODE_COUNT).for_each(|index| cluster.wait_for_disks(index, DiskState::Serving));
        assert!(
            cluster.runtime.block_on(cluster.has_version_in_all_labels(ClusterVersion::OLDEST))
        );
    }

    cluster.restart_node(2, NEW);
    let raised = ClusterVersion { required: NEW, write: NEW };
    cluster
        .wait_until("the version rises", async || cluster.has_version_in_all_labels(raised).await);

    // Without any peer, a node has the version from its labels.
    cluster.nodes = Default::default();
    cluster.restart_node(0, NEW);
    cluster.wait_for_disks(0, DiskState::CatchingUp);
    assert_eq!(cluster.get_node(0).node.cluster.versions.get_write_version(), NEW);

    cluster.restart_node(0, OLD);
    cluster.wait_until("the old program refuses its disks", async || {
        let is_refused = |reason: &String| reason.contains(&format!("version {NEW} is required"));
        let disks = cluster.get_node(0).node.list_disk_statuses();
        disks
            .iter()
            .all(|disk| disk.state == DiskState::Foreign && disk.error.iter().any(is_refused))
    });
    assert!(cluster.runtime.block_on(cluster.has_version_in_all_labels(raised)));
}
