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
    ClusterStatus, DegradedObject, DiskStatus, Health, HolderHistogram, LoadStatus, NodeStatus,
};
use barrow_types::{READ_QUORUM, SET_SIZE};
use futures::future::{TryFutureExt, join_all};
use serde::Serialize;
use serde_json::json;

use super::AdminClient;
use super::access::{list_configuration_differences, list_configured_revoked_keys};
use super::output::{
    escape_name, format_bytes, format_health, print_report, summarize_first_lines, summarize_lines,
};

#[derive(Serialize)]
pub struct StatusReport {
    #[serde(flatten)]
    cluster: ClusterStatus,
    /// The bytes of objects that the sets can still take, and that they could if they were empty.
    usable_free_bytes: u64,
    usable_bytes: u64,
    /// The nodes whose S3 port answered.
    gateways: Vec<GatewayStatus>,
}

pub async fn fetch_status(client: &AdminClient) -> Result<StatusReport> {
    let fetch_gateway =
        |node| client.call_node(node, &GetNodeReport).map_ok(|report| report.gateway);
    let gateways = join_all(client.map.list_nodes().map(fetch_gateway));
    let (cluster, gateways) = tokio::join!(client.call_cluster(&GetClusterStatus), gateways);
    let cluster = cluster?;
    let loads = cluster.sets.iter().map(|set| set.load);
    let usable_free_bytes = loads.clone().map(|load| load.free_bytes).sum();
    let usable_bytes = loads.map(|load| load.capacity_bytes).sum();
    Ok(StatusReport {
        cluster,
        usable_free_bytes,
        usable_bytes,
        gateways: gateways.into_iter().flatten().collect(),
    })
}

pub async fn print_status(client: &AdminClient, is_json: bool) -> Result<ExitCode> {
    let report = fetch_status(client).await.inspect_err(|error| {
        if is_json {
            let error = format!("{error:#}");
            println!(
                "{:#}",
                json!({"health": Health::Unknown, "degraded_objects": null, "error": error})
            );
        }
    })?;
    print_report(&report, is_json, write_status)?;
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
    writeln!(output, "Health   {}", format_health(cluster.health))?;
    writeln!(output, "Nodes    {up_count} of {} up, version {versions}", cluster.nodes.len())?;
    writeln!(output, "Disks    {}", describe_disks(cluster))?;
    writeln!(output, "Sets     {healthy_set_count} of {} healthy", cluster.sets.len())?;
    let [free, total] = [report.usable_free_bytes, report.usable_bytes].map(format_bytes);
    writeln!(output, "Space    {free} free for objects, of {total}")?;
    writeln!(output, "Objects  {}", describe_holders(cluster.objects_by_live_holders))?;
    writeln!(output, "Uploads  {}", describe_holders(cluster.uploads_by_live_holders))?;
    writeln!(output, "Queues   {}", describe_queues(gateways))?;
    writeln!(output, "Repair   {}", describe_repair(cluster))?;
    writeln!(output, "Scrub    {}", describe_scrub(cluster))?;
    for (heading, lines) in [
        ("Load by set, the busiest first", list_set_loads(cluster)),
        ("Nodes and disks with problems", list_hardware_problems(cluster)),
        ("Background work that keeps failing", list_failing_workers(cluster)),
        ("Configurations that differ", list_configuration_differences(&cluster.configuration)),
        (
            "Revoked keys that are still configured",
            list_configured_revoked_keys(&cluster.configuration),
        ),
        ("Sets at risk or unknown", list_set_problems(cluster)),
    ] {
        if !lines.is_empty() {
            writeln!(output, "\n{heading}:{}", summarize_lines(&lines))?;
        }
    }
    write_key_problems(output, cluster)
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
    let serving_count = disks.clone().filter(|disk| disk.state == DiskState::Serving).count();
    let available = format_bytes(disks.clone().map(|disk| disk.available_bytes).sum());
    let total = format_bytes(disks.clone().map(|disk| disk.total_bytes).sum());
    let faults = match disks.clone().filter(|disk| disk.has_injected_faults).count() {
        0 => String::new(),
        disk_count => format!(", {disk_count} with injected faults"),
    };
    format!("{serving_count} of {} serving, {available} free of {total}{faults}", disks.count())
}

fn describe_holders(histogram: HolderHistogram) -> String {
    let counts = histogram.into_iter().enumerate().rev();
    let groups: Vec<_> = counts
        .filter(|&(_, object_count)| object_count > 0)
        .map(|(holder_count, object_count)| {
            format!("{object_count} with {holder_count} live holders")
        })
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
    if repair.pending_objects == 0 && upload_count > 0 {
        return format!("{upload_count} uploads to check or restore");
    }
    if repair.pending_objects == 0 {
        return if repair.is_auditing { "looking for missing shards" } else { "idle" }.to_owned();
    }
    let mut text = format!(
        "{} holders to restore, {}",
        repair.pending_objects,
        format_bytes(repair.pending_bytes)
    );
    if let Some(seconds) = repair.remaining_seconds {
        let remaining = humantime::format_duration(Duration::from_secs(seconds));
        text += &format!(" at {}/s, {remaining} remaining", format_bytes(repair.bytes_per_second));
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

/// The most severe come first, because a long list is cut off.
fn list_hardware_problems(status: &ClusterStatus) -> Vec<String> {
    let describe_node =
        |node: &NodeStatus| Some(format!("{}: down: {}", node.name, node.error.as_ref()?));
    let up_nodes = status.nodes.iter().filter(|node| node.error.is_none());
    let mut disks: Vec<_> = up_nodes.flat_map(|node| &node.disks).collect();
    disks.sort_by_key(|disk| {
        (disk.state == DiskState::Serving, disk.error.is_none(), !disk.is_stalled)
    });
    let disk_lines = disks.into_iter().filter_map(describe_disk_problem);
    status.nodes.iter().filter_map(describe_node).chain(disk_lines).collect()
}

fn describe_disk_problem(disk: &DiskStatus) -> Option<String> {
    let state = disk.state.to_string();
    let conditions = [
        (disk.state != DiskState::Serving).then_some(state.as_str()),
        disk.error.as_deref(),
        disk.is_stalled.then_some("stalled"),
        disk.is_slow.then_some("slow"),
        disk.is_full.then_some("full"),
    ];
    let conditions: Vec<_> = conditions.into_iter().flatten().collect();
    (!conditions.is_empty())
        .then(|| format!("{} (set {}): {}", disk.id, disk.set, conditions.join("; ")))
}

fn list_failing_workers(status: &ClusterStatus) -> Vec<String> {
    let mut lines = Vec::new();
    for disk in list_disks(status) {
        for worker in disk.workers.iter().filter(|worker| worker.is_failing) {
            let error = worker.last_error.as_deref().unwrap_or_default();
            lines.push(format!(
                "{} {}: {} failures in a row: {error}",
                disk.id, worker.name, worker.consecutive_failures
            ));
        }
    }
    lines
}

fn list_set_loads(status: &ClusterStatus) -> Vec<String> {
    let mut sets: Vec<_> = status.sets.iter().filter(|set| set.load.capacity_bytes > 0).collect();
    sets.sort_by_key(|set| (Reverse(set.load.active_uploads), set.load.free_bytes));
    let lines = sets.into_iter().map(|set| {
        let LoadStatus { active_uploads, bytes_per_second, free_bytes, capacity_bytes } = set.load;
        let rate = bytes_per_second.map(|rate| format!(", up to {}/s", format_bytes(rate)));
        let used_percent = 100.0 * (1.0 - free_bytes as f64 / capacity_bytes as f64);
        let (set, rate) = (set.set, rate.unwrap_or_default());
        format!("set {set}: {active_uploads} active uploads{rate}, {used_percent:.0}% full")
    });
    lines.collect()
}

fn list_set_problems(status: &ClusterStatus) -> Vec<String> {
    let sets = status.sets.iter().filter(|set| set.health > Health::Degraded);
    sets.map(|set| {
        format!(
            "set {}: {}, {} of {SET_SIZE} disks live",
            set.set,
            format_health(set.health),
            set.live_disk_count
        )
    })
    .collect()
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
