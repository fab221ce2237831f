//! `barrow admin create-sets`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use barrow_admin::calls::{GetClusterStatus, GetLayout};
use barrow_admin::{CancelSetCreation, CreateSets};
use barrow_protocol::reports::{ClusterStatus, PlannedCopy, SetCreationPlan};
use barrow_types::MoveCause;
use clap::Args;
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::AdminClient;
use super::drain::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL, describe_drain};
use super::output::{format_bytes, summarize_lines};
use crate::ConfigArgument;

/// An obstacle that lasts longer than a node's restart needs an operator.
const OBSTACLE_TIMEOUT: Duration = Duration::from_mins(1);

#[derive(Args)]
pub struct CreationArguments {
    /// Print the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Show progress, and exit with 0 once the sets take new masters
    #[arg(long, conflicts_with = "dry_run")]
    wait: bool,
    /// The spares that must remain [default: cluster.kept_spares]
    #[arg(long, value_name = "COUNT")]
    keep_spares: Option<usize>,
    /// Form no further set. Members that have moved stay on their new disks
    #[arg(long, conflicts_with_all = ["dry_run", "wait", "keep_spares"])]
    cancel: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn create_sets(arguments: CreationArguments) -> Result<()> {
    let CreationArguments { dry_run, wait, keep_spares, cancel, config } = arguments;
    let config = config.load_config()?;
    let client = AdminClient::new(&config)?;
    if cancel {
        client.call_cluster(&CancelSetCreation).await?;
        println!("No further member moves for a new set.");
        return Ok(());
    }
    let layout = client.call_cluster(&GetLayout).await?;
    ensure!(
        layout.map.list_nodes().len() >= config.nodes.len(),
        "the last nodes in {} have not joined; wait for them with `barrow cluster expand`",
        config.path.display()
    );
    let kept_spare_count = keep_spares.unwrap_or(config.cluster.kept_spares);
    print_plan(&client.call_cluster(&CreateSets { kept_spare_count, is_dry_run: dry_run }).await?);
    if wait {
        let set_count = wait_for_sets(&client).await?;
        ensure!(set_count > layout.active_set_count, "the creation of the sets was cancelled");
        println!("The cluster has {set_count} sets, and the new ones take masters.");
    } else if !dry_run {
        println!("This has started. `barrow admin status` shows its progress.");
    }
    Ok(())
}

fn print_plan(plan: &SetCreationPlan) {
    for PlannedCopy { disk, target, used_bytes } in &plan.moves {
        println!("Move the member of {disk} to {target} ({}).", format_bytes(*used_bytes));
    }
    for disks in &plan.sets {
        println!("Form a set of {}.", disks.join(", "));
    }
    println!(
        "New sets: {}. Moves: {}, which copy {}. Remaining spares: {}.",
        plan.sets.len(),
        plan.moves.len(),
        format_bytes(plan.moves.iter().map(|copy| copy.used_bytes).sum()),
        plan.remaining_spare_count
    );
}

/// Returns the number of sets once none is pending.
async fn wait_for_sets(client: &AdminClient) -> Result<usize> {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(MIN_POLL_INTERVAL);
    let mut last_unobstructed = Duration::ZERO;
    loop {
        let (lines, obstacle) =
            match client.call_cluster(&GetClusterStatus { is_sample: true }).await {
                Ok(status) if status.moves.is_current && status.moves.pending_set_count == 0 => {
                    spinner.finish_and_clear();
                    return Ok(status.sets.len());
                }
                Ok(status) => (list_remaining_work(&status), status.moves.set_obstacle),
                Err(error) => (vec![format!("{error:#}")], None),
            };
        match obstacle {
            None => last_unobstructed = spinner.elapsed(),
            Some(obstacle) if spinner.elapsed() > last_unobstructed + OBSTACLE_TIMEOUT => {
                bail!("the sets wait, because {obstacle}")
            }
            Some(_) => {}
        }
        spinner.set_message(format!("Creating sets:{}", summarize_lines(&lines)));
        sleep((spinner.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

fn list_remaining_work(status: &ClusterStatus) -> Vec<String> {
    let drains = status.moves.drains.iter().filter(|drain| drain.cause == MoveCause::NewSet);
    let drains = drains.map(|drain| format!("{}: {}", drain.disk, describe_drain(drain)));
    let departures = status.moves.departures.iter().filter(|it| it.cause == MoveCause::NewSet);
    let departures =
        departures.map(|it| format!("{}: is erased once set {} is healthy", it.disk, it.set));
    let summary = format!("pending sets: {}", status.moves.pending_set_count);
    [summary].into_iter().chain(drains).chain(departures).collect()
}
