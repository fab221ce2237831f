//! `barrow cluster format`, and waiting for a cluster's disks.

use std::time::Duration;

use anyhow::{Result, bail};
use barrow_admin::calls::{FormatCluster, GetNodeReport};
use barrow_disk::DiskState;
use clap::Args;
use tokio::time::{Instant, sleep};

use super::check::check_near_misses;
use crate::ConfigArgument;
use crate::admin::{AdminClient, has_settled, summarize_lines};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct FormatArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// How long to wait for all nodes and disks. After that, 9 disks of each set suffice
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    timeout: humantime::Duration,
}

pub async fn run_format(arguments: FormatArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    check_near_misses(&config, 0)?;
    let client = AdminClient::new(&config)?;
    if let Err(error) = wait_for_disks(&client, *arguments.timeout, has_opened).await {
        eprintln!("warning: {error}");
    }
    let report = client.call_newest_node(&FormatCluster).await?;
    if report.unavailable_disks.is_empty() {
        wait_for_disks(&client, *arguments.timeout, has_settled).await?;
    } else {
        let disks = summarize_lines(&report.unavailable_disks);
        eprintln!("warning: these disks are unavailable, and join if they appear blank:{disks}");
    }
    match report.formatted_count {
        0 => println!("The cluster is already formatted. No disk was changed."),
        count => println!("Formatted {count} disks. The cluster accepts writes."),
    }
    Ok(())
}

pub fn has_opened(state: DiskState) -> bool {
    state != DiskState::Opening
}

/// Waits until every node answers and the state of every disk satisfies `is_expected`.
pub async fn wait_for_disks(
    client: &AdminClient,
    timeout: Duration,
    is_expected: fn(DiskState) -> bool,
) -> Result<()> {
    let start = Instant::now();
    let wait_for_node = async |node| loop {
        let problem = match client.call_node(node, &GetNodeReport).await {
            Ok(report) => {
                let disk = report.disks.into_iter().find(|disk| !is_expected(disk.state))?;
                format!("{}: {}", disk.id, disk.error.unwrap_or(disk.state.to_string()))
            }
            Err(error) => format!("{error:#}"),
        };
        if start.elapsed() >= timeout {
            return Some(problem);
        }
        sleep(POLL_INTERVAL.max(start.elapsed() / 20)).await;
    };
    let problems = futures::future::join_all(client.list_nodes().map(&wait_for_node)).await;
    let problems: Vec<_> = problems.into_iter().flatten().collect();
    if !problems.is_empty() {
        bail!("some nodes are not ready after {timeout:?}:{}", summarize_lines(&problems));
    }
    Ok(())
}
