//! The cluster and the peak load that the scenarios have in common.

use std::ops::Range;

use anyhow::Result;
use barrow_client::{Client, ClientOptions, Method, Request};
use barrow_config::Config;
use barrow_testkit::{Cluster, ClusterBuilder, wait_until};
use barrow_types::{READ_QUORUM, SET_SIZE};
use futures::future::try_join_all;

use super::ScenarioArguments;
use crate::load::Load;
use crate::recording::{Recording, Window};
use crate::target::{SEND_BUFFER_SIZE, Target, build_rotation};
use crate::workload::Workload;

pub(super) const KIB: u64 = 1 << 10;
pub(super) const MIB: u64 = 1 << 20;
pub(super) const MB: u64 = 1_000_000;
pub(super) const ALL_NODES: Range<usize> = 0..SET_SIZE;
pub(super) const SLOW_DISK_FAULT: &str = "--bandwidth 1MB";
/// Clients whose 16 parts each equal the default 32 permits of 12 nodes.
pub(super) const CLIENTS_AT_CAPACITY: usize = 24;
pub(super) const CLIENTS_AT_PEAK: usize = 4 * CLIENTS_AT_CAPACITY;
/// At peak a part takes 20 s, so this is the time in which every waiting part is replaced.
pub(super) const WINDOW_SECONDS: u32 = 20;
const WARMUP_SECONDS: u32 = 25;
pub(super) const DISK_BANDWIDTH: u64 = 10 * MB;

/// A cluster of 12 nodes whose disks have equal bandwidth.
pub(super) struct Harness {
    pub cluster: Cluster,
    pub config: Config,
    pub scale: u64,
    /// Bytes per second; `None` leaves the disks uncapped.
    disk_bandwidth: Option<u64>,
}

impl Harness {
    pub async fn start(arguments: &ScenarioArguments, set_count: usize) -> Result<Self> {
        Self::start_with_bandwidth(arguments, set_count, Some(DISK_BANDWIDTH)).await
    }

    pub async fn start_with_bandwidth(
        arguments: &ScenarioArguments,
        set_count: usize,
        unscaled_bandwidth: Option<u64>,
    ) -> Result<Self> {
        let builder = arguments.cluster.configure_cluster()?.with_disks_per_node(set_count);
        // The peak workload chooses its sets through its keys.
        let builder = builder.with_setting("placement.sample_count", 1);
        Self::from_builder(arguments, builder, unscaled_bandwidth).await
    }

    pub async fn from_builder(
        arguments: &ScenarioArguments,
        builder: ClusterBuilder,
        unscaled_bandwidth: Option<u64>,
    ) -> Result<Self> {
        let cluster = builder.start().await?;
        let harness = Self {
            config: Config::load_file(&cluster.config_path)?,
            cluster,
            scale: arguments.scale,
            disk_bandwidth: unscaled_bandwidth.map(|bandwidth| bandwidth * arguments.scale),
        };
        harness.reset_bandwidth("all").await?;
        Ok(harness)
    }

    /// Gives the disk `disk_id`, or `"all"`, the normal bandwidth.
    pub async fn reset_bandwidth(&self, disk_id: &str) -> Result<()> {
        match self.disk_bandwidth {
            Some(rate) => self.cluster.set_fault(disk_id, &format!("--bandwidth {rate}")).await,
            None => self.cluster.clear_fault(disk_id).await,
        }
    }

    /// Returns the MB/s of masters that the disks of one set can take.
    pub fn get_set_roofline(&self) -> f64 {
        self.disk_bandwidth.map_or(f64::INFINITY, |rate| (rate * READ_QUORUM as u64 / MB) as f64)
    }

    /// Returns the id of the first disk of a node.
    pub fn get_disk_id(&self, node_index: usize) -> &str {
        &self.cluster.nodes[node_index].disks[0].id
    }

    pub fn list_set_disks(&self, set: usize) -> [String; SET_SIZE] {
        let map = &self.config.map;
        map.get_members(barrow_types::SetId(set as u32)).map(|disk| map.get_disk_name(disk))
    }

    /// Returns an endless load of four times more parts than there are permits.
    ///
    /// Each client stays with one set. Otherwise all of them would collect on a slow set.
    pub fn build_peak_workload(&self) -> Workload {
        Workload {
            clients: CLIENTS_AT_PEAK,
            part_size: self.scale * MIB,
            parts: 16..=64,
            masters: Some(usize::MAX),
            balance_sets: true,
            ..Workload::default()
        }
    }

    /// Returns stock clients of `nodes`, whose shares of the requests have the Zipf exponent `skew`.
    pub fn build_target(&self, nodes: Range<usize>, skew: f64) -> Result<Target> {
        let options = self.cluster.get_client_options(nodes);
        let client = Client::new(ClientOptions {
            endpoints: build_rotation(&options.endpoints, skew),
            send_buffer_size: Some(SEND_BUFFER_SIZE),
            ..options
        })?;
        Ok(Target::new(client, Some(self.config.map.clone())))
    }

    pub async fn start_load(&self, nodes: Range<usize>, workload: Workload) -> Result<Load> {
        Load::start(self.build_target(nodes, 0.0)?, workload, None).await
    }

    /// Starts the peak load, and returns it with a window of its undisturbed steady state.
    pub async fn start_peak(&self, nodes: Range<usize>) -> Result<(Load, Window)> {
        let load = self.start_load(nodes, self.build_peak_workload()).await?;
        let window = measure_steady_state(&load).await;
        Ok((load, window))
    }

    /// Starts a node that has exited, caps its disk again, and waits until it reports ready.
    pub async fn start_node(&self, index: usize) -> Result<()> {
        self.cluster.start_node(index).await?;
        let client = self.cluster.create_node_client(index);
        // The fault command travels through another node, which may not have reconnected yet.
        let is_ready = || async {
            self.reset_bandwidth(self.get_disk_id(index)).await?;
            Ok(client.send(&build_health_request()).await.map(|_| true)?)
        };
        wait_until(&format!("node {index} is ready"), is_ready).await
    }

    /// Lets the masters in progress complete under the current faults, and verifies all masters.
    pub async fn stop_and_verify(&self, load: &Load) -> Result<Recording> {
        load.state.stop_clients();
        self.wait_and_verify(load).await
    }

    /// Waits for the uploads, removes the faults of the running nodes, and verifies all masters.
    pub async fn wait_and_verify(&self, load: &Load) -> Result<Recording> {
        load.wait_for_uploads().await;
        self.clear_faults().await?;
        load.verify_masters().await
    }

    pub async fn clear_faults(&self) -> Result<()> {
        let cluster = &self.cluster;
        ALL_NODES.for_each(|index| cluster.resume_node(index));
        let disks =
            cluster.list_running_nodes().into_iter().flat_map(|index| &cluster.nodes[index].disks);
        try_join_all(disks.map(|disk| cluster.clear_fault(&disk.id))).await.map(drop)
    }
}

pub(super) async fn measure_steady_state(load: &Load) -> Window {
    load.run_window(WARMUP_SECONDS).await;
    load.run_window(WINDOW_SECONDS).await
}

pub(super) fn build_health_request() -> Request {
    Request::new(Method::GET, "/_barrow/health")
}
