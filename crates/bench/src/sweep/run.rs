//! Runs one case on a local cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_client::{Client, ClientOptions};
use barrow_config::Config;
use barrow_testkit::{Cluster, ClusterBuilder, Disk, Metrics, wait_until};
use barrow_types::{SET_SIZE, SetId};
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::case::{Case, PARTS_PER_CLIENT};
use super::faults::Condition;
use super::result::{CaseResult, ClusterCounts, ShardCounts};
use super::roofline::compute_shard_size;
use crate::load::Load;
use crate::local_cluster::LocalClusterArguments;
use crate::target::{Target, build_rotation};
use crate::workload::Workload;

/// Small, because many cases share the kernel's TCP memory.
const SEND_BUFFER_SIZE: usize = 32 << 10;
const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CAN_STOP_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long stragglers may take after the last Complete before their shards count as missed.
const STRAGGLER_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// Each gateway's memory for lagging shards, so that it is scaled down with the parts. With parts of
/// 64 MiB it is 4 GiB.
const BUDGET_SHARD_COUNT: u64 = 512;
const UPLOAD_TIMEOUT: Duration = Duration::from_mins(15);

struct Run<'a> {
    case: &'a Case,
    cluster: Cluster,
    /// By set, and then by node.
    disks: Vec<Vec<Disk>>,
    /// The last samples of the node processes that have ended.
    ended_metrics: Mutex<Metrics>,
}

pub(super) async fn run_case(case: &Case, arguments: &LocalClusterArguments) -> Result<CaseResult> {
    let configure = |builder: ClusterBuilder| {
        builder
            .with_disks_per_node(case.set_count)
            .with_setting("placement.sample_count", 1)
            .with_setting("write.straggler_budget", BUDGET_SHARD_COUNT * compute_shard_size(case))
    };
    let cluster = arguments.configure_cluster_with(configure)?.start().await?;
    let map = Config::load_file(&cluster.config_path)?.map;
    let list_disks = |set| {
        let names = map.get_members(SetId(set as u32)).map(|disk| map.get_disk_name(disk));
        let disks = cluster.list_disks().into_iter().filter(|disk| names.contains(&disk.id));
        disks.cloned().collect()
    };
    let run = Run {
        case,
        disks: (0..case.set_count).map(list_disks).collect(),
        cluster,
        ended_metrics: Mutex::default(),
    };
    let cluster = &run.cluster;
    cluster.set_fault("all", &Condition::default().format_options(case.disk_bandwidth)).await?;

    let options = cluster.get_client_options(0..SET_SIZE);
    let client = Client::new(ClientOptions {
        endpoints: build_rotation(&options.endpoints, 0.0),
        send_buffer_size: Some(SEND_BUFFER_SIZE),
        ..options
    })?;
    let load = Load::start(Target::new(client, Some(map)), build_workload(case), None).await?;
    let uploads_ended = CancellationToken::new();
    let wait_for_uploads = async {
        let _guard = uploads_ended.drop_guard_ref();
        let result = timeout(UPLOAD_TIMEOUT, load.wait_for_uploads()).await;
        result.with_context(|| format!("the uploads did not end in {UPLOAD_TIMEOUT:?}"))
    };
    let rolling_restart_count = tokio::select! {
        result = try_join(wait_for_uploads, run.restart_all_nodes(&uploads_ended)) => result?.1,
        Err(error) = try_join_all((0..SET_SIZE).map(|node| run.follow_schedule(node, &load))) => {
            return Err(error);
        }
    };
    let second_count = load.state.get_second() + 1;
    let running_nodes = cluster.list_running_nodes();
    cluster.start_nodes((0..SET_SIZE).filter(|node| !running_nodes.contains(node))).await?;
    sleep(STRAGGLER_GRACE_PERIOD).await;
    let mut metrics = cluster.get_metrics().await?;
    metrics.0.append(&mut run.ended_metrics.lock().0);
    let shards = ShardCounts {
        missed: (0..case.set_count).map(|set| run.count_missed_shards(set, second_count)).sum(),
        rebuilt: metrics.sum_values("barrow_shards_rebuilt_total") as u64,
    };
    let counts = ClusterCounts { shards, holders: count_holders(&metrics), rolling_restart_count };
    cluster.clear_fault("all").await?;
    Ok(CaseResult::new(case, &load.verify_masters().await?, counts))
}

/// Returns how many masters were published with each number of holders.
fn count_holders(metrics: &Metrics) -> BTreeMap<String, u64> {
    let count_masters = |holder_count: usize| {
        let selector = format!("barrow_published_objects_total{{holders=\"{holder_count}\"}}");
        (holder_count.to_string(), metrics.sum_values(&selector) as u64)
    };
    (0..=SET_SIZE).map(count_masters).filter(|&(_, count)| count > 0).collect()
}

fn build_workload(case: &Case) -> Workload {
    Workload {
        clients: case.client_count,
        parts_in_flight: PARTS_PER_CLIENT,
        part_size: case.part_size,
        parts: case.master_length.get_part_counts(),
        duration: Some(Duration::from_secs(case.get_load_seconds().into())),
        balance_sets: true,
        ..Workload::default()
    }
}

impl Run<'_> {
    /// Keeps `node` and its disks in their scheduled state. Returns only an error.
    async fn follow_schedule(&self, node: usize, load: &Load) -> Result<()> {
        let Self { case, cluster, .. } = self;
        let mut applied = vec![Some(Condition::default()); case.set_count];
        loop {
            if case.schedule.is_node_down(node, load.state.get_second()) {
                self.save_metrics(node).await?;
                cluster.kill_node(node).await?;
                while case.schedule.is_node_down(node, load.state.get_second()) {
                    sleep(SCHEDULE_POLL_INTERVAL).await;
                }
                cluster.start_node(node).await?;
                applied.fill(None);
            }
            for (set, applied) in applied.iter_mut().enumerate() {
                let condition = case.schedule.get_condition(set, node, load.state.get_second());
                if applied.replace(condition) != Some(condition) {
                    self.apply_condition(set, node, condition).await?;
                }
            }
            sleep(SCHEDULE_POLL_INTERVAL).await;
        }
    }

    async fn apply_condition(&self, set: usize, node: usize, condition: Condition) -> Result<()> {
        let options = condition.format_options(self.case.disk_bandwidth);
        // The command travels through another node, which may be down or disconnected.
        let set_fault = || async {
            self.cluster.set_fault(&self.disks[set][node].id, &options).await.map(|()| true)
        };
        wait_until(&format!("node {node} accepts a fault"), set_fault).await
    }

    /// Keeps the counters of `node`, which start again when it restarts.
    async fn save_metrics(&self, node: usize) -> Result<()> {
        let metrics = self.cluster.get_node_metrics(node).await?;
        self.ended_metrics.lock().0.extend(metrics.0);
        Ok(())
    }

    /// Runs the case's rolling restart, if it has one, as the runbook does. Returns how many nodes it
    /// has stopped before `uploads_ended`.
    async fn restart_all_nodes(&self, uploads_ended: &CancellationToken) -> Result<usize> {
        let Self { case, cluster, .. } = self;
        let Some(downtime_seconds) = case.schedule.rolling_downtime_seconds else { return Ok(0) };
        for node in 0..SET_SIZE {
            let mut arguments = vec!["admin", "can-stop", &cluster.nodes[node].name];
            if let Some(previous) = node.checked_sub(1) {
                arguments.extend(["--after", &cluster.nodes[previous].name]);
            }
            while !uploads_ended.is_cancelled()
                && !cluster.try_command(&arguments).await?.status.success()
            {
                sleep(CAN_STOP_RETRY_DELAY).await;
            }
            if uploads_ended.is_cancelled() {
                return Ok(node);
            }
            self.save_metrics(node).await?;
            cluster.stop_node(node).await?;
            sleep(Duration::from_secs(downtime_seconds.into())).await;
            cluster.start_node(node).await?;
            for set in 0..case.set_count {
                // The faults of a rolling restart are constant.
                self.apply_condition(set, node, case.schedule.get_condition(set, node, 0)).await?;
            }
        }
        Ok(SET_SIZE)
    }

    /// Counts the shards of completed masters that are absent from disks which were always normal.
    fn count_missed_shards(&self, set: usize, second_count: u32) -> u64 {
        let is_normal =
            |disk: &Disk| self.case.schedule.is_always_normal(set, disk.node_index, second_count);
        let mut completed_uploads = BTreeSet::new();
        // The normal disks that have each part, by its upload's directory and its number.
        let mut part_disks = BTreeMap::<(PathBuf, String), BTreeSet<usize>>::new();
        for disk in &self.disks[set] {
            let normal_node = is_normal(disk).then_some(disk.node_index);
            for (path, _) in disk.list_files() {
                let upload = PathBuf::from_iter(path.iter().nth_back(1));
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                if name.ends_with(".manifest") {
                    completed_uploads.insert(upload);
                } else if name.ends_with(".shard")
                    && let Some((number, _)) = name.split_once('-')
                {
                    part_disks.entry((upload, number.to_owned())).or_default().extend(normal_node);
                }
            }
        }
        let normal_count = self.disks[set].iter().filter(|disk| is_normal(disk)).count();
        let parts = part_disks.iter().filter(|((upload, _), _)| completed_uploads.contains(upload));
        parts.map(|(_, nodes)| (normal_count - nodes.len()) as u64).sum()
    }
}
