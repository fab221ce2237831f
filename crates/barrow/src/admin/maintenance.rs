//! `barrow admin repair` and `scrub`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use barrow_admin::calls::{ControlScrub, GetClusterStatus, StartRepair};
use barrow_disk::DiskState;
use barrow_protocol::reports::{ClusterStatus, DiskStatus, Health, SetStatus};
use barrow_types::READ_QUORUM;
use clap::Args;
use futures::{TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::scrub_wait::{PassState, PassTracker};
use super::status::has_settled;
use super::status::{
    count_pending_uploads, describe_repair, describe_scrub, fetch_verdict, list_disks,
    print_verdict,
};
use super::{AdminClient, warn_of_failures};
use crate::ConfigArgument;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_REQUESTS: usize = 32;
/// Only a verdict examines the open uploads that have just changed, so it can reveal more work.
const MAX_VERDICT_COUNT: usize = 3;
/// The workers that find what a disk must repair.
const CHECK_WORKERS: [&str; 5] =
    ["anti-entropy", "confirmation", "inventory", "file-checks", "read-checks"];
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
    wait_for_repair(&client).await
}

pub async fn run_scrub(arguments: ScrubArguments) -> Result<ExitCode> {
    let ScrubArguments { maintenance, disk, cancel } = arguments;
    let client = maintenance.config.create_admin_client()?;
    if maintenance.wait {
        return wait_for_scrub(&client, disk).await;
    }
    warn_of_failures(&client.call_cluster(&ControlScrub { disk, is_cancellation: cancel }).await?);
    if cancel {
        println!("Scrub continues at its scheduled pace.");
    } else {
        println!("Scrub has started. `barrow admin status` shows its progress.");
    }
    Ok(ExitCode::SUCCESS)
}

/// Succeeds only if each selected disk has finished a whole pass that began after the call.
async fn wait_for_scrub(client: &AdminClient, disk_id: Option<String>) -> Result<ExitCode> {
    let mut tracker = PassTracker::default();
    wait_for_work(client, async |status| {
        let is_selected = |disk: &&DiskStatus| disk_id.as_ref().is_none_or(|id| *id == disk.id);
        let disks = Vec::from_iter(list_disks(status).filter(is_selected));
        let states = Vec::from_iter(disks.iter().map(|disk| tracker.update_state(disk)));
        let waiting = disks.iter().zip(&states).filter(|(_, it)| **it == PassState::NeedsRequest);
        let mut requests = Vec::from_iter(waiting.map(|(disk, _)| Some(disk.id.clone())));
        // The node also refuses a `disk_id` that selects no disk.
        if requests.len() == disks.len() {
            requests = vec![disk_id.clone()];
        }
        let request_pass = async |disk| {
            let failures =
                client.call_cluster(&ControlScrub { disk, is_cancellation: false }).await;
            failures.map(|failures| warn_of_failures(&failures))
        };
        let requests = stream::iter(requests.into_iter().map(Ok));
        requests.try_for_each_concurrent(MAX_CONCURRENT_REQUESTS, request_pass).await?;
        let is_running =
            states.iter().any(|it| matches!(it, PassState::NeedsRequest | PassState::Pending));
        Ok(is_running.then(|| format!("Scrub: {}", describe_scrub(status))))
    })
    .await?;
    let exit_code = wait_for_repair(client).await?;
    let unverified = tracker.list_unverified_disks();
    if unverified.is_empty() {
        return Ok(exit_code);
    }
    eprintln!("error: scrub has not verified every file of {}", unverified.join(", "));
    Ok(if exit_code == ExitCode::SUCCESS { ExitCode::FAILURE } else { exit_code })
}

async fn wait_for_repair(client: &AdminClient) -> Result<ExitCode> {
    let mut verdict_count = 0;
    loop {
        wait_for_work(client, async |status| Ok(get_repair_progress(status))).await?;
        let verdict = fetch_verdict(client).await?;
        verdict_count += 1;
        if verdict.cluster.health == Health::Healthy
            || count_pending_uploads(&verdict.cluster) == 0
            || verdict_count == MAX_VERDICT_COUNT
        {
            return print_verdict(&verdict, false);
        }
    }
}

/// Shows the result of `get_progress` until it is `None`.
async fn wait_for_work(
    client: &AdminClient,
    mut get_progress: impl AsyncFnMut(&ClusterStatus) -> Result<Option<String>>,
) -> Result<()> {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(MIN_POLL_INTERVAL);
    loop {
        let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
        match get_progress(&status).await? {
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
            && !disk.has_worker_problem("catch-up")
            && status.sets[disk.set as usize].live_disk_count >= READ_QUORUM
    });
    if let Some(disk) = joining_disk {
        return Some(format!("Repair: {} is catching up", disk.id));
    }
    let is_running = status.sets.iter().any(|set| is_repair_advancing(status, set))
        || count_pending_uploads(status) > 0;
    is_running.then(|| format!("Repair: {}", describe_repair(status)))
}

/// Repairs that keep failing stay pending, like the work of a stalled disk, so waiting for them would
/// never end.
fn is_repair_advancing(status: &ClusterStatus, set: &SetStatus) -> bool {
    let (working, blocked): (Vec<_>, Vec<_>) = list_disks(status)
        .filter(|disk| disk.set == set.set && disk.state == DiskState::Serving)
        .partition(|disk| {
            disk.is_working() && CHECK_WORKERS.iter().all(|name| disk.can_run_worker(name))
        });
    let pending_count: u64 = working.iter().map(|disk| disk.repair.pending_objects).sum();
    working.iter().any(|disk| disk.repair.is_auditing)
        || pending_count > set.failing_repair_count
        || (set.has_pending_checks && blocked.is_empty())
}
