//! `barrow admin repair` and `scrub`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use barrow_admin::calls::{ControlScrub, GetClusterStatus, StartRepair};
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_types::READ_QUORUM;
use clap::Args;
use indicatif::ProgressBar;
use tokio::time::sleep;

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

#[derive(Args)]
pub struct ScrubArguments {
    #[command(flatten)]
    maintenance: MaintenanceArguments,
    /// Only this disk, such as store7/disk3
    #[arg(long, value_name = "ID")]
    disk: Option<String>,
    /// Let a scrub that this command started continue at the pace of a scheduled one
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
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

pub async fn run_scrub(arguments: ScrubArguments) -> Result<ExitCode> {
    let ScrubArguments { maintenance, disk, cancel } = arguments;
    let client = maintenance.config.create_admin_client()?;
    let call = ControlScrub { disk, is_cancellation: cancel };
    warn_of_failures(&client.call_cluster(&call).await?);
    if cancel {
        println!("Scrub continues at its scheduled pace.");
        return Ok(ExitCode::SUCCESS);
    }
    if !maintenance.wait {
        println!("Scrub has started. `barrow admin status` shows its progress.");
        return Ok(ExitCode::SUCCESS);
    }
    wait_for_work(&client, |status| get_scrub_progress(status, call.disk.as_deref())).await?;
    wait_for_work(&client, get_repair_progress).await?;
    print_status(&client, false).await
}

/// Shows the result of `get_progress` until it is `None`.
async fn wait_for_work(
    client: &AdminClient,
    get_progress: impl Fn(&ClusterStatus) -> Option<String>,
) -> Result<()> {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(MIN_POLL_INTERVAL);
    loop {
        let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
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

fn get_scrub_progress(status: &ClusterStatus, disk_id: Option<&str>) -> Option<String> {
    let mut disks = list_disks(status).filter(|disk| disk_id.is_none_or(|id| id == disk.id));
    let is_running = disks.any(|disk| disk.scrub.is_running);
    is_running.then(|| format!("Scrub: {}", describe_scrub(status)))
}
