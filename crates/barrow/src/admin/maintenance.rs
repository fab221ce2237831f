//! `barrow admin repair`, `scrub` and `reset-set`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use barrow_admin::calls::{GetClusterStatus, ResetSet, StartRepair, StartScrub};
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_types::{READ_QUORUM, SetId};
use clap::Args;
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::output::{escape_name, summarize_first_lines, summarize_lines};
use super::status::has_settled;
use super::status::{
    count_pending_uploads, describe_repair, describe_scrub, list_disks, print_status,
};
use super::{AdminClient, warn_of_failures};
use crate::ConfigArgument;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A node opens a disk that was just replaced within this time.
const DISK_DETECTION_TIME: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct MaintenanceArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Show progress until the work is done, then print and exit as `status` does
    #[arg(long)]
    wait: bool,
}

pub async fn run_repair(arguments: MaintenanceArguments) -> Result<ExitCode> {
    let client = arguments.config.create_admin_client()?;
    warn_of_failures(&client.call_cluster(&StartRepair).await?);
    if !arguments.wait {
        println!("Repair has started. `barrow admin status` shows its progress.");
        return Ok(ExitCode::SUCCESS);
    }
    wait_for_work(&client, get_repair_progress).await?;
    print_status(&client, false).await
}

pub async fn run_scrub(arguments: MaintenanceArguments) -> Result<ExitCode> {
    let client = arguments.config.create_admin_client()?;
    warn_of_failures(&client.call_cluster(&StartScrub).await?);
    if !arguments.wait {
        println!("Scrub has started. `barrow admin status` shows its progress.");
        return Ok(ExitCode::SUCCESS);
    }
    wait_for_work(&client, get_scrub_progress).await?;
    wait_for_work(&client, get_repair_progress).await?;
    print_status(&client, false).await
}

pub async fn reset_set(client: &AdminClient, set: SetId) -> Result<()> {
    let report = client.call_newest_node(&ResetSet { set }).await?;
    let status = report.previous_status;
    let names: Vec<_> =
        status.named_objects.iter().map(|object| escape_name(&object.name)).collect();
    println!("Formatted these disks of set {}:{}", set.0, summarize_lines(&report.formatted_disks));
    println!(
        "The set held {} objects. Those with fewer than 8 holders are lost, unless old disks \
         return. `barrow admin at-risk` lists them all:{}",
        status.object_count,
        summarize_first_lines(&names, status.problem_object_count)
    );
    Ok(())
}

/// Shows the result of `get_progress` until it is `None`.
async fn wait_for_work(
    client: &AdminClient,
    get_progress: fn(&ClusterStatus) -> Option<String>,
) -> Result<()> {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(MIN_POLL_INTERVAL);
    loop {
        let status = client.call_cluster(&GetClusterStatus).await?;
        match get_progress(&status) {
            Some(progress) => spinner.set_message(progress),
            None if status.health == Health::Healthy || spinner.elapsed() > DISK_DETECTION_TIME => {
                break;
            }
            None => {}
        }
        sleep((spinner.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
    spinner.finish_and_clear();
    Ok(())
}

fn get_repair_progress(status: &ClusterStatus) -> Option<String> {
    let joining_disk = list_disks(status).find(|disk| {
        !has_settled(disk.state)
            && !disk.is_stalled
            && status.sets[disk.set as usize].live_disk_count >= READ_QUORUM
    });
    if let Some(disk) = joining_disk {
        return Some(format!("Repair: {} is catching up", disk.id));
    }
    // Repairs that keep failing stay pending, so waiting for them would never end.
    let failing_count: u64 = status.sets.iter().map(|set| set.failing_repair_count).sum();
    let is_running = status.repair.is_auditing
        || status.repair.pending_objects > failing_count
        || count_pending_uploads(status) > 0;
    is_running.then(|| format!("Repair: {}", describe_repair(status)))
}

fn get_scrub_progress(status: &ClusterStatus) -> Option<String> {
    let is_running = list_disks(status).any(|disk| disk.scrub.is_running);
    is_running.then(|| format!("Scrub: {}", describe_scrub(status)))
}
