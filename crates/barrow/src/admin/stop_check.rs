//! `barrow admin can-stop`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_admin::CheckStop;
use barrow_admin::calls::GetNodeReport;
use barrow_maintenance::StopCheck;
use barrow_protocol::reports::DiskStatus;
use barrow_types::{NodeId, READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use clap::{Args, value_parser};
use tokio::time::{Instant, sleep};

use super::output::{print_report, summarize_lines};
use super::{AdminClient, ReportArguments, has_settled};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A wait prints a changed reason at most this often.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct CanStopArguments {
    /// The nodes that would be down at the same time
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    /// Also require that this node, which was restarted before, is up and has caught up
    #[arg(long, value_name = "NODE")]
    after: Vec<String>,
    /// The live holders that every object must keep; with 8, one more failure makes it unreadable
    #[arg(long, value_name = "COUNT", default_value_t = 9, value_parser = value_parser!(u8).range(8..=11))]
    min_holders: u8,
    /// Repeat the check for up to this long, until the answer is yes
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    report: ReportArguments,
}

pub async fn print_stop_check(arguments: CanStopArguments) -> Result<ExitCode> {
    let CanStopArguments { nodes, after, min_holders, wait, report } = arguments;
    let client = report.config.create_admin_client()?;
    let find_nodes = |names: &[String]| -> Result<Vec<NodeId>> {
        let find_node = |name: &String| {
            let node = client.map.find_node(name);
            node.with_context(|| format!("the configuration has no node named {name:?}"))
        };
        names.iter().map(find_node).collect()
    };
    find_nodes(&nodes)?;
    let restarted_nodes = find_nodes(&after)?;
    let call = CheckStop { nodes, min_holders: Some(min_holders.into()) };

    let started_at = Instant::now();
    let (mut printed_reasons, mut next_print_at) = (Vec::new(), started_at);
    loop {
        let result = check_stop(&client, &call, &restarted_nodes).await;
        let reasons = match &result {
            Ok(check) => check.reasons.clone(),
            Err(error) => vec![format!("{error:#}")],
        };
        if reasons.is_empty() || started_at.elapsed() >= wait {
            print_report(&result?, report.json, write_stop_check)?;
            return Ok(u8::from(!reasons.is_empty()).into());
        }
        if reasons != printed_reasons && Instant::now() >= next_print_at {
            eprintln!("Waiting:{}", summarize_lines(&reasons));
            (printed_reasons, next_print_at) = (reasons, Instant::now() + PROGRESS_INTERVAL);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Describes the `disks` of a restarted node that it must still bring into service. Dead ones are no
/// obstacle, unless so many are out of service that the restart is the likely cause.
fn list_missing_disks(disks: &[DiskStatus]) -> Vec<String> {
    let is_starting =
        |disk: &DiskStatus| !has_settled(disk.state) && !disk.is_stalled && !disk.serves_only_reads;
    let is_dead = |disk: &&DiskStatus| !is_starting(disk) && !disk.is_working();
    let has_lost_disks = 2 * disks.iter().filter(is_dead).count() > disks.len();
    let is_missing = |disk: &&DiskStatus| is_starting(disk) || (has_lost_disks && is_dead(disk));
    disks.iter().filter(is_missing).map(|disk| format!("{}: {}", disk.id, disk.state)).collect()
}

async fn check_stop(
    client: &AdminClient,
    call: &CheckStop,
    restarted_nodes: &[NodeId],
) -> Result<StopCheck> {
    let mut reasons = Vec::new();
    for &node in restarted_nodes {
        match client.call_node(node, &GetNodeReport).await {
            Ok(report) => reasons.extend(list_missing_disks(&report.disks)),
            Err(error) => reasons.push(format!("{error:#}")),
        }
    }
    let check = client.call_cluster(call).await?;
    reasons.extend(check.reasons);
    Ok(StopCheck { can_stop: reasons.is_empty(), reasons, ..check })
}

fn write_stop_check(output: &mut dyn Write, check: &StopCheck) -> io::Result<()> {
    if !check.can_stop {
        writeln!(output, "No:{}", summarize_lines(&check.reasons))?;
        if check.fewest_holders == Some(READ_QUORUM) {
            let consequence = "but one more failure then makes data unreadable";
            writeln!(output, "`--min-holders {READ_QUORUM}` accepts that many, {consequence}.")?;
        }
        return Ok(());
    }
    writeln!(
        output,
        "Yes: each affected set keeps at least {} of {SET_SIZE} disks, and writes need \
         {WRITE_QUORUM}.",
        check.remaining_disk_count
    )?;
    let holder_count = check.fewest_holders.unwrap_or(READ_QUORUM);
    writeln!(
        output,
        "Each readable object and part keeps at least {holder_count} live holders, and reads need \
         {READ_QUORUM}."
    )
}
