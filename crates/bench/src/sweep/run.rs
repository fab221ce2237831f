//! Runs one case on a local cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_client::{Client, ClientOptions};
use barrow_config::Config;
use barrow_testkit::{Cluster, Disk, wait_until};
use barrow_types::{MAX_PART_COUNT, SET_SIZE, SetId};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::case::{Case, PARTS_PER_CLIENT};
use super::faults::Condition;
use super::result::{CaseResult, ShardCounts};
use crate::load::Load;
use crate::local_cluster::LocalClusterArguments;
use crate::target::{Target, build_rotation};
use crate::workload::Workload;

/// Small, because many cases share the kernel's TCP memory.
const SEND_BUFFER_SIZE: usize = 32 << 10;
const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long stragglers may take after the last Complete before their shards count as missed.
const STRAGGLER_GRACE_PERIOD: Duration = Duration::from_secs(2);
const UPLOAD_TIMEOUT: Duration = Duration::from_mins(15);

struct Run<'a> {
    case: &'a Case,
    cluster: Cluster,
    /// By set, and then by node.
    disks: Vec<Vec<Disk>>,
}

pub(super) async fn run_case(case: &Case, arguments: &LocalClusterArguments) -> Result<CaseResult> {
    let cluster = arguments
        .configure_cluster()?
        .with_disks_per_node(case.set_count)
        .with_setting("placement.sample_count", 1)
        .start()
        .await?;
    let map = Config::load_file(&cluster.config_path)?.map;
    let list_disks = |set| {
        let names = map.get_members(SetId(set as u32)).map(|disk| map.get_disk_name(disk));
        let disks = cluster.list_disks().into_iter().filter(|disk| names.contains(&disk.id));
        disks.cloned().collect()
    };
    let run = Run { case, disks: (0..case.set_count).map(list_disks).collect(), cluster };
    let cluster = &run.cluster;
    cluster.set_fault("all", &Condition::default().format_options(case.disk_bandwidth)).await?;

    let options = cluster.get_client_options(0..SET_SIZE);
    let client = Client::new(ClientOptions {
        endpoints: build_rotation(&options.endpoints, 0.0),
        send_buffer_size: Some(SEND_BUFFER_SIZE),
        ..options
    })?;
    let load = Load::start(Target::new(client, Some(map)), build_workload(case), None).await?;
    tokio::select! {
        result = timeout(UPLOAD_TIMEOUT, load.wait_for_uploads()) => {
            result.with_context(|| format!("the uploads did not end in {UPLOAD_TIMEOUT:?}"))?;
        }
        Err(error) = try_join_all((0..SET_SIZE).map(|node| run.follow_schedule(node, &load))) => {
            return Err(error);
        }
    }
    let second_count = load.state.get_second() + 1;
    let running_nodes = cluster.list_running_nodes();
    cluster.start_nodes((0..SET_SIZE).filter(|node| !running_nodes.contains(node))).await?;
    sleep(STRAGGLER_GRACE_PERIOD).await;
    let shards = ShardCounts {
        missed: (0..case.set_count).map(|set| run.count_missed_shards(set, second_count)).sum(),
        rebuilt: cluster.get_metrics().await?.sum_values("barrow_shards_rebuilt_total") as u64,
    };
    cluster.clear_fault("all").await?;
    Ok(CaseResult::new(case, &load.verify_masters().await?, shards))
}

fn build_workload(case: &Case) -> Workload {
    let longest = MAX_PART_COUNT as u64;
    Workload {
        clients: case.client_count,
        parts_in_flight: PARTS_PER_CLIENT,
        part_size: case.part_size,
        parts: case.master_part_count.map_or(longest..=longest, |mean| mean * 2 / 3..=mean * 4 / 3),
        duration: Some(Duration::from_secs(case.get_load_seconds().into())),
        balance_sets: true,
        ..Workload::default()
    }
}

impl Run<'_> {
    /// Keeps `node` and its disks in their scheduled state. Returns only an error.
    async fn follow_schedule(&self, node: usize, load: &Load) -> Result<()> {
        let Self { case, cluster, disks } = self;
        let mut applied = vec![Some(Condition::default()); case.set_count];
        loop {
            if case.schedule.is_node_down(node, load.state.get_second()) {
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
                    let options = condition.format_options(case.disk_bandwidth);
                    // The command travels through another node, which may be down or disconnected.
                    let set_fault = || async {
                        cluster.set_fault(&disks[set][node].id, &options).await.map(|()| true)
                    };
                    wait_until(&format!("node {node} accepts a fault"), set_fault).await?;
                }
            }
            sleep(SCHEDULE_POLL_INTERVAL).await;
        }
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
