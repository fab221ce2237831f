//! `barrow admin status`.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use barrow_admin::calls::{GatewayStatus, GetClusterStatus, GetNodeReport};
use barrow_admission::AdmissionStatus;
use barrow_disk::DiskState;
use barrow_protocol::reports::{
    ClusterStatus, DegradedObject, DeliveryBacklog, DiskStatus, Health, HolderHistogram,
    LoadStatus, MoveStatus,
};
use barrow_protocol::usage::BucketUsages;
use barrow_types::READ_QUORUM;
use console::style;
use futures::future::{TryFutureExt, join_all};
use serde::Serialize;
use serde_json::json;

use super::AdminClient;
use super::output::{
    escape_name, format_bytes, format_fullness, print_report, summarize_first_lines,
    summarize_lines,
};
use super::problems::delivery::{describe_backlog, sum_backlogs};
use super::problems::{Headline, Problem, Severity, create_headline, list_problems};
use super::usage::{describe_buckets, sum_bucket_usages};

#[derive(Serialize)]
pub struct StatusReport {
    #[serde(flatten)]
    pub cluster: ClusterStatus,
    headline: Headline,
    /// The most severe first.
    problems: Vec<Problem>,
    /// The bytes of objects that the sets can still take with 12 holders, and that they could if they
    /// were empty.
    usable_free_bytes: u64,
    usable_bytes: u64,
    buckets: BucketUsages,
    /// Of each webhook and remote that has one, over all sets.
    delivery_backlogs: Vec<DeliveryBacklog>,
    /// The nodes whose S3 port answered.
    gateways: Vec<GatewayStatus>,
}

impl StatusReport {
    /// Omits the workers and the buckets of each set, which are most of the JSON. `problems` and
    /// `buckets` summarize them.
    pub fn omit_details(mut self) -> Self {
        let disks = self.cluster.nodes.iter_mut().flat_map(|node| &mut node.disks);
        disks.for_each(|disk| disk.workers.clear());
        self.cluster.sets.iter_mut().for_each(|set| set.buckets.clear());
        self
    }
}

pub async fn fetch_status(client: &AdminClient, call: &GetClusterStatus) -> Result<StatusReport> {
    let fetch_gateway =
        |node| client.call_node(node, &GetNodeReport).map_ok(|report| report.gateway);
    let gateways = join_all(client.list_nodes().map(fetch_gateway));
    let (cluster, gateways) = tokio::join!(client.call_cluster(call), gateways);
    let cluster = cluster?;
    let spaces = cluster.sets.iter().map(|set| set.load.get_redundant_space());
    let usable_free_bytes = spaces.clone().map(|space| space.available_bytes).sum();
    let usable_bytes = spaces.map(|space| space.total_bytes).sum();
    let gateways: Vec<_> = gateways.into_iter().flatten().collect();
    let problems = list_problems(&cluster, &gateways, &client.rpc_addresses);
    let headline = create_headline(cluster.health, &problems);
    let buckets = sum_bucket_usages(&cluster);
    Ok(StatusReport {
        delivery_backlogs: sum_backlogs(&cluster),
        cluster,
        buckets,
        headline,
        problems,
        usable_free_bytes,
        usable_bytes,
        gateways,
    })
}

/// Returns a status that covers everything that was acknowledged before the call.
pub async fn fetch_verdict(client: &AdminClient) -> Result<StatusReport> {
    fetch_status(client, &GetClusterStatus::default()).await
}

pub async fn print_status(client: &AdminClient, is_json: bool) -> Result<ExitCode> {
    let report = fetch_verdict(client).await.inspect_err(|error| {
        if is_json {
            let error = format!("{error:#}");
            println!(
                "{:#}",
                json!({"health": Health::Unknown, "degraded_objects": null, "error": error})
            );
        }
    })?;
    print_verdict(&report, is_json)
}

pub fn print_verdict(report: &StatusReport, is_json: bool) -> Result<ExitCode> {
    print_report(report, is_json, write_status)?;
    Ok(report.cluster.health.get_exit_code().into())
}

pub fn list_disks(status: &ClusterStatus) -> impl Iterator<Item = &DiskStatus> + Clone {
    status.nodes.iter().flat_map(|node| &node.disks)
}

/// Returns whether a disk of a formatted cluster serves, or will not until an operator acts.
pub fn has_settled(state: DiskState) -> bool {
    !matches!(state, DiskState::Opening | DiskState::Blank | DiskState::CatchingUp)
}

fn write_status(output: &mut dyn Write, report: &StatusReport) -> io::Result<()> {
    let StatusReport { cluster, gateways, .. } = report;
    let up_count = cluster.nodes.iter().filter(|node| node.error.is_none()).count();
    let versions: BTreeSet<_> = gateways.iter().map(|gateway| gateway.version.as_str()).collect();
    let versions = Vec::from_iter(versions).join(" and ");
    let healthy_set_count = cluster.sets.iter().filter(|set| set.health == Health::Healthy).count();
    let headline = style(&report.headline.text);
    let headline = match report.headline.severity {
        Some(Severity::Critical) => headline.red(),
        Some(_) => headline.yellow(),
        None => headline.green(),
    };
    writeln!(output, "Health   {headline}")?;
    writeln!(output, "Nodes    {up_count} of {} up, version {versions}", cluster.nodes.len())?;
    writeln!(output, "Disks    {}", describe_disks(cluster))?;
    let unwatched_count = list_disks(cluster).filter(|it| it.has_unwatched_small_objects).count();
    if unwatched_count > 0 {
        writeln!(
            output,
            "Watches  at the kernel's limit: on {unwatched_count} disks, a file that is removed from an object below 1 GB counts until the next inventory pass"
        )?;
    }
    let MoveStatus { spare_count, ready_spare_count, reserved_spare_count, drains, .. } =
        &cluster.moves;
    if *spare_count > 0 || !drains.is_empty() {
        writeln!(
            output,
            "Spares   {ready_spare_count} of {spare_count} ready, {reserved_spare_count} reserved for drains and new sets"
        )?;
    }
    writeln!(output, "Sets     {healthy_set_count} of {} healthy", cluster.sets.len())?;
    let [free, total] = [report.usable_free_bytes, report.usable_bytes].map(format_bytes);
    writeln!(output, "Space    {free} free for objects, of {total}")?;
    let omission = match cluster.sets.iter().filter(|set| !set.has_answered).count() {
        0 => String::new(),
        set_count => format!(", apart from those of {set_count} sets that do not answer"),
    };
    let objects = describe_holders(
        cluster.objects_by_live_holders,
        cluster.objects_in_progress,
        "newer than this command",
    );
    writeln!(output, "Objects  {objects}{omission}")?;
    let uploads = describe_uploads(cluster);
    writeln!(output, "Uploads  {uploads}{omission}")?;
    writeln!(output, "Queues   {}", describe_queues(gateways))?;
    let hint_counts = list_disks(cluster).map(|disk| disk.hint_count).filter(|&count| count > 0);
    if let disk_count @ 1.. = hint_counts.clone().count() {
        let hint_count: usize = hint_counts.sum();
        writeln!(
            output,
            "Hints    {hint_count} missed shards are on their way to {disk_count} disks"
        )?;
    }
    writeln!(output, "Repair   {}", describe_repair(cluster))?;
    writeln!(output, "Scrub    {}", describe_scrub(cluster))?;
    for backlog in &report.delivery_backlogs {
        writeln!(output, "Outbox   {}: {}", backlog.target, describe_backlog(backlog))?;
    }
    write_problems(output, &report.problems)?;
    let loads = list_set_loads(cluster);
    if !loads.is_empty() {
        writeln!(output, "\nLoad by set, the busiest first:{}", summarize_lines(&loads))?;
    }
    if !report.buckets.is_empty() {
        let lines = summarize_lines(&describe_buckets(&report.buckets));
        writeln!(output, "\nBuckets, the largest first{omission}:{lines}")?;
    }
    write_key_problems(output, cluster)
}

/// Problems with the same next step form one list, so that no kind hides another by its number.
fn write_problems(output: &mut dyn Write, problems: &[Problem]) -> io::Result<()> {
    let mut groups: Vec<(&str, Vec<String>)> = Vec::new();
    for problem in problems {
        let line = escape_name(&problem.to_string());
        match groups.iter_mut().find(|(next_step, _)| *next_step == problem.next_step) {
            Some((_, lines)) => lines.push(line),
            None => groups.push((problem.next_step, vec![line])),
        }
    }
    for (index, (next_step, lines)) in groups.into_iter().enumerate() {
        let heading = if index == 0 { "\nProblems:" } else { "" };
        writeln!(output, "{heading}{}\n    Next step: {next_step}", summarize_lines(&lines))?;
    }
    Ok(())
}

fn write_key_problems(output: &mut dyn Write, status: &ClusterStatus) -> io::Result<()> {
    let sets = status.sets.iter();
    let objects = sets.clone().flat_map(|set| &set.named_objects);
    let uploads = sets.clone().flat_map(|set| &set.uploads.named).map(|upload| &upload.object);
    let object_count = sets.clone().map(|set| set.problem_object_count).sum();
    let upload_count = sets.map(|set| set.uploads.problem_count).sum();
    for (kind, lines, total_count) in [
        ("Objects", describe_problems(objects.collect()), object_count),
        ("Uploads", describe_problems(uploads.collect()), upload_count),
    ] {
        if total_count > 0 {
            let lines = summarize_first_lines(&lines, total_count);
            writeln!(output, "\n{kind} at risk or failing repair:{lines}")?;
        }
    }
    if status.at_risk_objects + status.at_risk_uploads > 0 {
        writeln!(output, "\n`barrow admin at-risk` lists every key that is lost or at risk.")?;
    }
    Ok(())
}

fn describe_disks(status: &ClusterStatus) -> String {
    let disks = list_disks(status);
    let is_serving = |disk: &&DiskStatus| disk.state == DiskState::Serving && !disk.is_stalled;
    let serving_count = disks.clone().filter(is_serving).count();
    let available = format_bytes(disks.clone().map(|disk| disk.available_bytes).sum());
    let total = format_bytes(disks.clone().map(|disk| disk.total_bytes).sum());
    let faults = match disks.clone().filter(|disk| disk.has_injected_faults).count() {
        0 => String::new(),
        disk_count => format!(", {disk_count} with injected faults"),
    };
    format!("{serving_count} of {} serving, {available} free of {total}{faults}", disks.count())
}

fn describe_uploads(status: &ClusterStatus) -> String {
    let uploads = status.sets.iter().map(|set| &set.uploads);
    let examined =
        std::array::from_fn(|count| uploads.clone().map(|set| set.count_examined()[count]).sum());
    let unexamined_count = uploads.flat_map(|set| set.unexamined_by_live_holders).sum();
    describe_holders(examined, unexamined_count, "still being checked")
}

/// `other_count` items are not in `histogram`, for `other_reason`.
fn describe_holders(histogram: HolderHistogram, other_count: u64, other_reason: &str) -> String {
    let counts = histogram.into_iter().enumerate().rev();
    let groups: Vec<_> = counts
        .filter(|&(_, object_count)| object_count > 0)
        .map(|(holder_count, object_count)| {
            format!("{object_count} with {holder_count} live holders")
        })
        .chain((other_count > 0).then(|| format!("{other_count} {other_reason}")))
        .collect();
    if groups.is_empty() { "none".to_owned() } else { groups.join(", ") }
}

fn describe_queues(gateways: &[GatewayStatus]) -> String {
    let sum_field = |get_field: fn(&AdmissionStatus) -> usize| -> usize {
        gateways.iter().map(|gateway| get_field(&gateway.admission)).sum()
    };
    format!(
        "{} of {} permits in use, {} requests waiting, {} refused since the nodes started",
        sum_field(|status| status.permits_in_use),
        sum_field(|status| status.permits),
        sum_field(|status| status.queue_depth),
        sum_field(|status| status.refused_count as usize),
    )
}

/// Returns the open uploads that backfill is examining or repairing.
pub fn count_pending_uploads(status: &ClusterStatus) -> u64 {
    let sets = status.sets.iter().filter(|set| set.live_disk_count >= READ_QUORUM);
    sets.map(|set| set.uploads.pending_count).sum()
}

pub fn describe_repair(status: &ClusterStatus) -> String {
    let repair = &status.repair;
    let upload_count = count_pending_uploads(status);
    let mut text = match (repair.pending_objects, upload_count) {
        (0, 0) if repair.is_auditing => return "looking for missing shards".to_owned(),
        (0, 0) => return "idle".to_owned(),
        (0, _) => format!("{upload_count} uploads to check or restore"),
        (holder_count, _) => format!("{holder_count} holders to restore"),
    };
    if repair.pending_objects > 0 || repair.pending_bytes > 0 {
        text += &format!(", {}", format_bytes(repair.pending_bytes));
    }
    if let Some(seconds) = repair.remaining_seconds {
        let remaining = humantime::format_duration(Duration::from_secs(seconds));
        text += &format!(" at {}/s, {remaining} remaining", format_bytes(repair.bytes_per_second));
    } else if repair.is_blocked {
        text += "; it cannot finish, because a disk lacks space or an object keeps failing";
    }
    text
}

pub fn describe_scrub(status: &ClusterStatus) -> String {
    let scrubs = list_disks(status).map(|disk| disk.scrub);
    let running = scrubs.clone().filter(|scrub| scrub.is_running);
    let progress = match running.clone().count() {
        0 => "idle".to_owned(),
        disk_count => {
            let fraction_sum: f64 = running.map(|scrub| scrub.completed_fraction).sum();
            format!("{:.0}% done on {disk_count} disks", 100.0 * fraction_sum / disk_count as f64)
        }
    };
    let verified = format_bytes(scrubs.clone().map(|scrub| scrub.verified_bytes).sum());
    let corrupt_count: u64 = scrubs.map(|scrub| scrub.corrupt_shards).sum();
    format!("{progress}, {verified} verified, {corrupt_count} corrupt shards found")
}

fn list_set_loads(status: &ClusterStatus) -> Vec<String> {
    let mut sets: Vec<_> = status.sets.iter().filter(|set| set.load.capacity_bytes > 0).collect();
    sets.sort_by_key(|set| (Reverse(set.load.active_uploads), set.load.free_bytes));
    let lines = sets.into_iter().map(|set| {
        let LoadStatus { active_uploads, bytes_per_second, free_bytes, capacity_bytes, .. } =
            set.load;
        let rate = bytes_per_second.map(|rate| format!(", up to {}/s", format_bytes(rate)));
        let fullness = format_fullness(free_bytes, capacity_bytes);
        let (set, rate) = (set.set, rate.unwrap_or_default());
        format!("set {set}: {active_uploads} active uploads{rate}, {fullness}")
    });
    lines.collect()
}

fn describe_problems(mut objects: Vec<&DegradedObject>) -> Vec<String> {
    objects.sort_by_key(|object| object.live_holders);
    let lines = objects.into_iter().map(|object| {
        let error = object.repair_error.as_ref().map(|error| format!("; repair failed: {error}"));
        format!(
            "{}: {} live holders{}",
            escape_name(&object.name),
            object.live_holders,
            error.unwrap_or_default()
        )
    });
    lines.collect()
}
