//! `barrow admin drain`, `suspend-spares` and `resume-spares`.

use std::time::Duration;

use anyhow::{Result, bail};
use barrow_admin::calls::GetClusterStatus;
use barrow_admin::retirement::FindSalvageSources;
use barrow_admin::{ControlDrains, SuspendSpares};
use barrow_maintenance::SalvageSource;
use barrow_protocol::reports::{ClusterStatus, Departure, DrainStatus, Health};
use clap::Args;
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::AdminClient;
use super::output::{format_bytes, summarize_lines};
use super::status::list_disks;
use crate::ConfigArgument;

pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
pub const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct DrainArguments {
    /// Disks such as store7/disk3, or nodes. No member moves to a drained node
    #[arg(value_name = "DISK|NODE", required = true)]
    names: Vec<String>,
    /// Show progress, and exit with 0 once they can be switched off
    #[arg(long)]
    wait: bool,
    /// Keep the members that have not moved yet, and let the nodes take members again
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn run_drain(arguments: DrainArguments) -> Result<()> {
    let DrainArguments { names, wait, cancel, config } = arguments;
    let config = config.load_config()?;
    // Status has the canonical ids, so `store7/disk03` would match none of its disks.
    let normalize_name = |name: String| match config.find_disk(&name) {
        _ if config.map.find_node(&name).is_some() => Ok(name),
        Some(disk) => Ok(config.map.get_disk_name(disk)),
        None => bail!("{} has no disk or node named {name:?}", config.path.display()),
    };
    let names: Vec<_> = names.into_iter().map(normalize_name).collect::<Result<_>>()?;
    let client = AdminClient::new(&config)?;
    client.call_cluster(&ControlDrains { names: names.clone(), is_cancellation: cancel }).await?;
    if cancel {
        println!(
            "No further member moves off {}, unless a fault lasts for another repair.spare_delay.",
            names.join(", ")
        );
    } else if wait {
        wait_for_drains(&client, &names).await?;
        check_for_old_data(&client, &names).await?;
        println!("Other disks hold everything. You can switch off {}.", names.join(", "));
    } else {
        println!("The drain has started. `barrow admin status` shows its progress.");
    }
    Ok(())
}

pub async fn suspend_spares(config: ConfigArgument, is_suspended: bool) -> Result<()> {
    config.create_admin_client()?.call_cluster(&SuspendSpares { is_suspended }).await?;
    match is_suspended {
        true => println!("No spare takes over until you run `barrow admin resume-spares`."),
        false => println!("Spares take over from disks that are out of service."),
    }
    Ok(())
}

async fn wait_for_drains(client: &AdminClient, names: &[String]) -> Result<()> {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(MIN_POLL_INTERVAL);
    // Only a verdict proves that the targets have everything, so one follows the last sample.
    let mut is_sample = true;
    loop {
        let lines = match client.call_cluster(&GetClusterStatus { is_sample }).await {
            Ok(status) => list_remaining_work(&status, names)?,
            Err(error) => vec![format!("{error:#}")],
        };
        if lines.is_empty() && !is_sample {
            spinner.finish_and_clear();
            return Ok(());
        }
        is_sample = !lines.is_empty();
        if is_sample {
            spinner.set_message(format!("Draining:{}", summarize_lines(&lines)));
            sleep((spinner.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }
}

pub fn is_disk_selected(names: &[String], disk: &str) -> bool {
    let node = disk.rsplit_once('/').map(|(node, _)| node);
    names.iter().any(|name| name == disk || Some(name.as_str()) == node)
}

/// Fails if one of `names` may have data from before a reset, which a drain does not copy.
async fn check_for_old_data(client: &AdminClient, names: &[String]) -> Result<()> {
    let found = client.call_cluster(&FindSalvageSources { paths: Vec::new() }).await?;
    for SalvageSource { set, locations, .. } in &found.sources {
        if let Some(disk) = locations.iter().find(|disk| is_disk_selected(names, disk)) {
            bail!(
                "the members have moved, but keep {disk}: it has data from before the reset of set \
                 {set}, which no drain copies. Salvage what you need, and then run `barrow admin \
                 erase-retired {set}` or empty the disk",
                set = set.0
            );
        }
    }
    if let Some(disk) = found.silent_disks.iter().find(|disk| is_disk_selected(names, disk)) {
        bail!(
            "the members have moved, but keep {disk}: it does not answer, and may have data from \
             before the reset of a set. Bring it back, or repeat the command after `barrow admin \
             erase-retired`"
        );
    }
    Ok(())
}

/// Fails if the drain of `names` cannot finish without an operator.
fn list_remaining_work(status: &ClusterStatus, names: &[String]) -> Result<Vec<String>> {
    let is_selected = |disk: &str| is_disk_selected(names, disk);
    if !status.moves.is_current {
        return Ok(vec!["the sets that decide all moves do not answer".to_owned()]);
    }
    let mut lines = Vec::new();
    for disk in list_disks(status).filter(|disk| is_selected(&disk.id)) {
        let Some(drain) = status.moves.drains.iter().find(|drain| drain.disk == disk.id) else {
            bail!("{} still has a member, because its drain was cancelled", disk.id);
        };
        lines.push(format!("{}: {}", disk.id, describe_drain(drain)));
    }
    for departure in status.moves.departures.iter().filter(|entry| is_selected(&entry.disk)) {
        let Departure { disk, set, target, .. } = departure;
        if list_disks(status).any(|other| other.id == *target && other.repair.is_blocked) {
            bail!(
                "keep {disk}, because the repair of {target} is blocked; see `barrow admin status`"
            );
        }
        if !is_replaced(status, departure) {
            lines.push(match departure.is_refilled {
                true => format!("{disk}: set {set} may still need it; see `barrow admin status`"),
                false => format!("{disk}: {target} is checking its files"),
            });
        }
    }
    Ok(lines)
}

/// Returns whether the set of `departure` has no use for the files of its old disk.
pub fn is_replaced(status: &ClusterStatus, departure: &Departure) -> bool {
    let Some(set) = status.sets.get(departure.set as usize) else { return false };
    // Another disk of the set may be out of service.
    let is_settled =
        set.health == Health::Degraded && !set.has_pending_checks && set.uploads.pending_count == 0;
    departure.is_refilled && (set.health == Health::Healthy || is_settled)
}

pub fn describe_drain(drain: &DrainStatus) -> String {
    let DrainStatus { target, copy, .. } = drain;
    match (drain.obstacle, &drain.error) {
        (Some(obstacle), Some(error)) => {
            return format!("the move to {target} waits, because {obstacle}: {error}");
        }
        (Some(obstacle), None) => return format!("the move to {target} waits, because {obstacle}"),
        (None, Some(error)) => return format!("the copy to {target} waits: {error}"),
        (None, None) if copy.is_finished => {
            return format!("{target} has its shards, and is about to take over");
        }
        (None, None) if copy.completed_fraction >= 1.0 => {
            let copied = format_bytes(copy.copied_bytes);
            return format!("{copied} copied to {target}, which now gets the shards that are new");
        }
        (None, None) => {}
    }
    let remaining = copy.remaining_seconds.map(|seconds| {
        format!(", {} remaining", humantime::format_duration(Duration::from_secs(seconds)))
    });
    format!(
        "{:.0}% done, {} copied to {target}{}",
        (100.0 * copy.completed_fraction).floor(),
        format_bytes(copy.copied_bytes),
        remaining.unwrap_or_default()
    )
}
