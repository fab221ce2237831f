//! `barrow demo`: the main job on a local cluster, from ingest under faults to the loss of 4 disks.

mod display;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, wait_until_within};
use barrow_types::{READ_QUORUM, SET_SIZE};
use bytesize::ByteSize;
use clap::Args;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;

use self::display::{Condition, Screen};
use crate::local_cluster::{LocalClusterArguments, run_until_interrupt};
use crate::recording::compute_mb_s;

const BUCKET: &str = "masters";
/// Keys, and their shares of the total size in percent.
const MASTERS: [(&str, u64); 6] = [
    ("reel-1/harbour-at-dawn.mov", 20),
    ("reel-2/the-long-crossing.mov", 23),
    ("reel-3/lighthouse.mov", 12),
    ("reel-4/storm.mov", 19),
    ("reel-5/landfall.mov", 16),
    ("reel-6/end-credits.mov", 10),
];
const PART_SIZE: u64 = 2 << 20;
const PARTS_IN_FLIGHT: usize = 16;
const RANGE_SIZE: u64 = 8 << 20;
/// Low enough that the disks, and not 2 cores, limit the ingest.
const DISK_MB_S: usize = 15;
/// Their disks are slow in turn, each for an equal share of the ingest.
const SLOW_NODES: [usize; 3] = [3, 6, 9];
const CRASHED_NODE: usize = 7;
/// Leaves the nodes that missed writes among the survivors, so the reads depend on hints and repair.
const DESTROYED_NODES: [usize; 4] = [0, 2, 5, 10];
const STEP_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Args, Debug)]
pub struct DemoArguments {
    /// Total size of the masters. The cluster stores 1.5 times as much
    #[arg(long, default_value = "1GB", value_parser = parse_total_size)]
    size: u64,
    #[command(flatten)]
    cluster: LocalClusterArguments,
}

fn parse_total_size(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse()?;
    let is_valid = (ByteSize::mb(1)..=ByteSize::gb(20)).contains(&size);
    is_valid.then_some(size.0).ok_or_else(|| "expected a size from 1MB to 20GB".to_owned())
}

pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
    run_until_interrupt(async {
        let screen = Screen::new(arguments.size / READ_QUORUM as u64);
        screen.print_step("Start a cluster");
        let start = Instant::now();
        let cluster = arguments.cluster.configure_cluster()?.start().await?;
        cluster.create_client().create_bucket(BUCKET).await?;
        screen.print_note("Each part is cut into 8 data and 4 parity shards, one for each disk.");
        screen.print_success(&format!(
            "12 nodes with one disk each are up in {:.1?}",
            start.elapsed()
        ));

        let build_master =
            |(key, percent)| (key, Content::new(fastrand::u64(..), arguments.size * percent / 100));
        let demo = Demo { cluster, screen, masters: MASTERS.map(build_master) };
        tokio::select! {
            result = demo.run_steps() => result?,
            never = demo.screen.watch_disks(&demo.cluster) => match never {},
        }
        let size = ByteSize(demo.get_total_size()).display().si();
        drop(demo.cluster);
        demo.screen.print_summary(&format!(
            "{size} went in under faults and came back byte-exact from 8 of 12 disks, in {:.0?}.",
            start.elapsed()
        ));
        Ok(())
    })
    .await
}

struct Demo {
    cluster: Cluster,
    screen: Screen,
    masters: [(&'static str, Content); MASTERS.len()],
}

impl Demo {
    fn get_total_size(&self) -> u64 {
        self.masters.iter().map(|(_, content)| content.len()).sum()
    }

    async fn run_steps(&self) -> Result<()> {
        self.inject_faults().await.context("cannot inject the faults")?;
        self.upload_masters().await.context("cannot upload the masters")?;
        self.wait_for_repair().await.context("repair did not finish")?;
        self.destroy_disks().await.context("cannot destroy the disks")?;
        self.verify_masters().await.context("cannot read the masters back")
    }

    async fn inject_faults(&self) -> Result<()> {
        let Self { cluster, screen, .. } = self;
        screen.print_step("Inject disk faults");
        let faults = format!("--bandwidth {DISK_MB_S}MB --straggle-rate 0.03 --straggle-delay 1s");
        cluster.set_fault("all", &faults).await?;
        screen.print_note(&format!("Every disk is capped at {DISK_MB_S} MB/s."));
        screen.print_fault("3% of shard writes are delayed by 1 s");
        Ok(())
    }

    async fn set_disk_speed(&self, node: usize, mb_s: usize, condition: Condition) -> Result<()> {
        let disk = &self.cluster.nodes[node].disks[0];
        self.cluster.set_fault(&disk.id, &format!("--bandwidth {mb_s}MB")).await?;
        self.screen.set_condition(node, condition);
        Ok(())
    }

    /// Moves the slow disk and kills a node, as the uploads of `bars` progress.
    async fn run_faults(&self, bars: &[ProgressBar]) -> Result<()> {
        let Self { cluster, screen, .. } = self;
        let wait_for_percent = async |percent: u64| {
            let count_bytes = || bars.iter().map(ProgressBar::position).sum::<u64>();
            let is_due = || async { Ok(count_bytes() >= self.get_total_size() * percent / 100) };
            wait_until_within(STEP_TIMEOUT, &format!("{percent}% is uploaded"), is_due).await
        };
        for (index, node) in SLOW_NODES.into_iter().enumerate() {
            wait_for_percent((100 * index / SLOW_NODES.len()) as u64).await?;
            if let Some(&previous) = SLOW_NODES[..index].last() {
                self.set_disk_speed(previous, DISK_MB_S, Condition::Healthy).await?;
            }
            self.set_disk_speed(node, 1, Condition::Slow).await?;
            screen.print_fault(&match index {
                0 => format!("The disk of node {node} drops to 1 MB/s"),
                _ => format!("That disk recovers, and the one of node {node} drops to 1 MB/s"),
            });
        }
        wait_for_percent(75).await?;
        screen.set_condition(CRASHED_NODE, Condition::Down);
        screen.print_fault(&format!("Node {CRASHED_NODE} is killed in mid-upload"));
        cluster.kill_node(CRASHED_NODE).await
    }

    async fn upload_masters(&self) -> Result<()> {
        let Self { cluster, screen, masters } = self;
        screen.print_step("Upload the masters as a stock S3 client does");
        let (client, total_size, start) =
            (cluster.create_client(), self.get_total_size(), Instant::now());
        let bars = masters.map(|(key, content)| screen.add_transfer_bar(key, content.len()));
        let uploads = masters.iter().zip(&bars);
        let uploads =
            uploads.map(|(&(key, content), bar)| upload_master(&client, key, content, bar));
        tokio::try_join!(try_join_all(uploads), self.run_faults(&bars))?;
        screen.remove_bars(&bars);
        screen.print_success(&format!(
            "{} masters completed at {:.0} MB/s; 12 healthy disks would allow {} MB/s",
            masters.len(),
            compute_mb_s(total_size, start.elapsed().as_secs_f64()),
            DISK_MB_S * READ_QUORUM,
        ));
        Ok(())
    }

    async fn wait_for_repair(&self) -> Result<()> {
        let Self { cluster, screen, masters } = self;
        screen.print_step("End the faults and let the cluster repair itself");
        let bars = masters.map(|(key, _)| screen.add_holder_bar(key));
        let update_bars = || async {
            for ((key, _), bar) in masters.iter().zip(&bars) {
                bar.set_position(cluster.get_holders(BUCKET, key).await?.len() as u64);
            }
            anyhow::Ok(bars.iter().map(ProgressBar::position).min().unwrap_or(0) as usize)
        };
        let initial_holder_count = update_bars().await?;
        let start = Instant::now();
        cluster.start_node(CRASHED_NODE).await?;
        cluster.clear_fault("all").await?;
        screen.set_condition(CRASHED_NODE, Condition::Healthy);
        SLOW_NODES.into_iter().for_each(|node| screen.set_condition(node, Condition::Healthy));
        let is_repaired = || async { Ok(update_bars().await? == SET_SIZE) };
        wait_until_within(STEP_TIMEOUT, "every master has 12 holders", is_repaired).await?;
        cluster.wait_until_healthy().await?;
        screen.remove_bars(&bars);
        screen.print_success(&format!(
            "From as few as {initial_holder_count} disks, every master is on all 12 after {:.1?}",
            start.elapsed()
        ));
        let metrics = cluster.get_metrics().await?;
        screen.print_note(&format!(
            "{} missed shards came from the gateways' memory, and {} had to be rebuilt.",
            metrics.sum_values("barrow_hints_delivered_total"),
            metrics.sum_values("barrow_shards_rebuilt_total"),
        ));
        Ok(())
    }

    async fn destroy_disks(&self) -> Result<()> {
        let Self { cluster, screen, .. } = self;
        screen.print_step("Destroy 4 of the 12 disks");
        for index in DESTROYED_NODES {
            cluster.kill_node(index).await?;
            cluster.nodes[index].disks[0].wipe_files()?;
            screen.set_condition(index, Condition::Down);
            screen.print_fault(&format!("Node {index} is killed and its disk erased"));
            screen.pause_for_viewer().await;
        }
        Ok(())
    }

    async fn verify_masters(&self) -> Result<()> {
        let Self { cluster, screen, masters } = self;
        screen.print_step("Read every byte back from the other 8");
        let (client, start) = (cluster.create_client(), Instant::now());
        let bars = masters.map(|(key, content)| screen.add_transfer_bar(key, content.len()));
        let reads = masters.iter().zip(&bars);
        try_join_all(reads.map(|(&(key, content), bar)| verify_master(&client, key, content, bar)))
            .await?;
        let rate = compute_mb_s(self.get_total_size(), start.elapsed().as_secs_f64());
        screen.remove_bars(&bars);
        for (key, content) in masters {
            let size = ByteSize(content.len()).display().si().to_string();
            screen.print_success(&format!("{key:<30}{size:>9}  byte-exact"));
        }
        screen.print_note(&format!("Decoded and compared at {rate:.0} MB/s."));
        Ok(())
    }
}

async fn upload_master(
    client: &Client,
    key: &str,
    content: Content,
    bar: &ProgressBar,
) -> Result<()> {
    let upload = &client.create_upload(BUCKET, key).await?;
    let mut parts: Vec<_> = stream::iter(content.split_parts(PART_SIZE).zip(1..))
        .map(|(part, number)| async move {
            client.upload_part(upload, number, part).await.inspect(|_| bar.inc(part.len()))
        })
        .buffer_unordered(PARTS_IN_FLIGHT)
        .try_collect()
        .await?;
    parts.sort();
    bar.set_message("completing");
    client.complete_upload(upload, &parts).await?;
    bar.set_message("complete");
    Ok(())
}

async fn verify_master(
    client: &Client,
    key: &str,
    content: Content,
    bar: &ProgressBar,
) -> Result<()> {
    for start in (0..content.len()).step_by(RANGE_SIZE as usize) {
        let end = content.len().min(start + RANGE_SIZE);
        client.verify_range(BUCKET, key, content, start..end).await.context(key.to_owned())?;
        bar.set_position(end);
    }
    Ok(())
}
