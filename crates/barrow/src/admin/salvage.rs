//! `barrow admin salvage`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use barrow_admin::calls::GetClusterStatus;
use barrow_admin::retirement::{EndSuspension, FindSalvageSources, ListSalvageEntries, SalvageKey};
use barrow_config::EXPORT_BUCKET;
use barrow_maintenance::{SalvageEntry, SalvageSource, SalvageState};
use barrow_types::{MemberSet, READ_QUORUM, SetId};
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use super::output::{escape_name, format_bytes, print_report, warn_of_failures};
use super::{AdminClient, ReportArguments};

/// A key with at most this many bytes to copy needs little memory, and mostly waits for fsyncs.
const MAX_SMALL_KEY_BYTES: u64 = 4 << 20;
const SMALL_KEY_CONCURRENCY: usize = 32;
const LARGE_KEY_CONCURRENCY: usize = 4;
/// A node may restart, or a client may interfere, during a copy of hours.
const MAX_CONSECUTIVE_FAILURES: u32 = 3;

#[derive(Args)]
pub struct SalvageArguments {
    /// Where old disks are mounted. Every node looks in each directory. Old data on the set's own disks is found without one
    #[arg(value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// Only the keys whose BUCKET/KEY starts with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Also copy the versions that their keys lack to the bucket barrow-salvage, which only admin keys can read
    #[arg(long)]
    export: bool,
    /// Only list what would be copied
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Only end the suspension of access keys that a reset by release 0.4.0 has begun. First revoke leaked keys again, and correct the buckets' settings
    #[arg(long, conflicts_with_all = ["directories", "prefix", "export", "dry_run", "json"])]
    end_suspension: bool,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Default, Serialize)]
struct SalvageReport {
    versions: Vec<SalvageEntry>,
    /// The disks whose records could not be used.
    skipped_records: BTreeSet<String>,
    /// The failures that concern more than one version.
    errors: BTreeSet<String>,
}

pub async fn run_salvage(arguments: SalvageArguments) -> Result<ExitCode> {
    let SalvageArguments {
        directories,
        prefix,
        export,
        dry_run,
        yes,
        end_suspension,
        report: output,
    } = arguments;
    ensure!(!output.json || dry_run || yes, "--json needs --dry-run or --yes");
    let client = output.config.create_admin_client()?;
    if end_suspension {
        client.call_cluster(&EndSuspension).await?;
        println!("No access key is suspended. The buckets keep their current settings.");
        return Ok(ExitCode::SUCCESS);
    }
    let (mut plan, mut report) = (Vec::new(), SalvageReport::default());
    for source in find_sources(&client, &directories).await? {
        let entries = list_entries(&client, &source, &prefix, export, &mut report).await?;
        plan.push((source, entries));
    }
    report.versions = plan.iter().flat_map(|(_, entries)| entries.clone()).collect();
    let pending_count = report.versions.iter().filter(|entry| is_pending(entry)).count();
    if dry_run || pending_count == 0 {
        print_report(&report, output.json, write_plan)?;
    } else {
        if !output.json {
            write_plan(&mut io::stdout(), &report)?;
        }
        if !yes {
            ask_for_confirmation(pending_count)?;
        }
        copy_entries(&client, plan, export, &mut report).await?;
        print_report(&report, output.json, write_outcome)?;
    }
    let is_complete = report.errors.is_empty()
        && INCOMPLETE_STATES.iter().all(|&state| count_entries(&report, state) == 0);
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::from(2) })
}

/// Names the versions that the configured disks of `set` keep from before its reset, and that are
/// neither restored nor exported.
pub async fn list_unsalvaged_versions(client: &AdminClient, set: SetId) -> Result<Vec<String>> {
    let sources = client.call_cluster(&FindSalvageSources { paths: Vec::new() }).await?.sources;
    let Some(source) = sources.iter().find(|source| source.set == set) else {
        return Ok(Vec::new());
    };
    let mut report = SalvageReport::default();
    let entries = list_entries(client, source, "", false, &mut report).await?;
    for error in report.errors {
        eprintln!("warning: {}", escape_name(&error));
    }
    Ok(entries.iter().map(describe_version).collect())
}

/// Makes `directories` absolute, because the nodes have other working directories.
pub fn convert_paths(directories: &[PathBuf]) -> Result<Vec<String>> {
    let convert_path = |directory: &PathBuf| {
        let path = std::path::absolute(directory)?;
        path.to_str().map(str::to_owned).with_context(|| format!("the path {path:?} is not UTF-8"))
    };
    directories.iter().map(convert_path).collect()
}

async fn find_sources(client: &AdminClient, directories: &[PathBuf]) -> Result<Vec<SalvageSource>> {
    let found =
        client.call_cluster(&FindSalvageSources { paths: convert_paths(directories)? }).await;
    check_resets(client, found.as_ref().map_or(&[], |found| &found.sources)).await?;
    let found = found?;
    warn_of_failures(&found.failures);
    ensure!(
        !found.sources.is_empty(),
        "no disk has data from before a reset; name the directories where old disks are mounted"
    );
    for SalvageSource { set, disks, locations, .. } in &found.sources {
        let member_count = disks.iter().map(|disk| disk.member).collect::<MemberSet>().len();
        eprintln!(
            "Set {} has {member_count} old disks, and an object needs {READ_QUORUM}: {}",
            set.0,
            escape_name(&locations.join(", "))
        );
    }
    Ok(found.sources)
}

/// Fails if the set of one of `sources` awaits a reset. Without sources, that may be any set.
async fn check_resets(client: &AdminClient, sources: &[SalvageSource]) -> Result<()> {
    let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
    for set in status.sets {
        let is_concerned =
            sources.is_empty() || sources.iter().any(|source| source.set.0 == set.set);
        ensure!(
            !is_concerned || (!set.is_reset_pending && set.live_disk_count >= READ_QUORUM),
            "set {0} does not serve, and salvage restores a lost set only after its reset; bring \
             its disks back, or first run `barrow admin reset-set {0}`",
            set.set
        );
    }
    Ok(())
}

async fn list_entries(
    client: &AdminClient,
    source: &SalvageSource,
    prefix: &str,
    exports: bool,
    report: &mut SalvageReport,
) -> Result<Vec<SalvageEntry>> {
    let (mut entries, mut next_start) = (Vec::new(), Some(prefix.to_owned()));
    while let Some(start) = next_start.filter(|start| start.starts_with(prefix)) {
        let page = client
            .call_cluster(&ListSalvageEntries { source: source.clone(), start, exports })
            .await?;
        entries.extend(
            page.entries.into_iter().filter(|entry| entry.key.to_string().starts_with(prefix)),
        );
        report.skipped_records.extend(page.skipped_records);
        report.errors.extend(page.errors);
        next_start = page.next_start;
    }
    Ok(entries)
}

fn ask_for_confirmation(version_count: usize) -> Result<()> {
    eprint!("Copy these {version_count} versions? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if !["y", "yes"].contains(&answer.trim().to_lowercase().as_str()) {
        bail!("nothing was copied; answer y, or pass --yes");
    }
    Ok(())
}

/// Gives `report` the final entries of `plan`, and a message for each key that failed.
async fn copy_entries(
    client: &AdminClient,
    mut plan: Vec<(SalvageSource, Vec<SalvageEntry>)>,
    exports: bool,
    report: &mut SalvageReport,
) -> Result<()> {
    let total_bytes =
        plan.iter().flat_map(|(_, entries)| entries).map(|entry| entry.remaining_bytes).sum();
    let style = ProgressStyle::with_template(
        "{wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left",
    )?;
    let progress = ProgressBar::new(total_bytes).with_style(style);
    for (source, entries) in &mut plan {
        let (small_keys, large_keys): (Vec<_>, Vec<_>) =
            entries.chunk_by_mut(|a, b| a.key == b.key).partition(|entries| {
                entries.iter().map(|entry| entry.remaining_bytes).sum::<u64>()
                    <= MAX_SMALL_KEY_BYTES
            });
        for (keys, concurrency) in
            [(small_keys, SMALL_KEY_CONCURRENCY), (large_keys, LARGE_KEY_CONCURRENCY)]
        {
            let mut results = stream::iter(keys)
                .map(|entries| copy_key(client, source, entries, exports, &progress))
                .buffer_unordered(concurrency);
            while let Some(result) = results.next().await {
                report.errors.extend(result.err().map(|error| format!("{error:#}")));
            }
        }
    }
    progress.finish_and_clear();
    report.versions = plan.into_iter().flat_map(|(_, entries)| entries).collect();
    let finished = report.versions.iter_mut().filter(|entry| entry.state != SalvageState::Failed);
    report.errors.extend(finished.filter_map(|entry| entry.error.take()));
    Ok(())
}

/// Updates `entries`, which are those of one key, until none remains to be copied. It repeats failed ones.
async fn copy_key(
    client: &AdminClient,
    source: &SalvageSource,
    entries: &mut [SalvageEntry],
    exports: bool,
    progress: &ProgressBar,
) -> Result<()> {
    let call = SalvageKey { source: source.clone(), key: entries[0].key.clone(), exports };
    let mut failure_count = 0;
    while entries.iter().any(is_pending) {
        let result = client.call_cluster(&call).await.with_context(|| call.key.to_string());
        if let Ok(updates) = &result {
            update_entries(entries, updates, progress);
        }
        let has_state = |state| entries.iter().any(|entry| entry.state == state);
        if result.is_ok()
            && (has_state(SalvageState::Restorable)
                || has_state(SalvageState::Exportable)
                || !has_state(SalvageState::Failed))
        {
            failure_count = 0;
        } else if failure_count + 1 < MAX_CONSECUTIVE_FAILURES {
            failure_count += 1;
            tokio::time::sleep(std::time::Duration::from_secs(failure_count.into())).await;
        } else {
            return result.map(drop);
        }
    }
    Ok(())
}

fn update_entries(entries: &mut [SalvageEntry], updates: &[SalvageEntry], progress: &ProgressBar) {
    for entry in entries {
        // A client has deleted a version that has no update, and no old disk has its record.
        let deleted = || SalvageEntry {
            state: SalvageState::Absent,
            remaining_bytes: 0,
            error: None,
            ..entry.clone()
        };
        let update = updates.iter().find(|update| update.upload_id == entry.upload_id);
        let mut update = update.cloned().unwrap_or_else(deleted);
        progress.inc(entry.remaining_bytes.saturating_sub(update.remaining_bytes));
        update.skipped_files.append(&mut entry.skipped_files);
        *entry = update;
    }
}

fn is_pending(entry: &SalvageEntry) -> bool {
    matches!(
        entry.state,
        SalvageState::Restorable | SalvageState::Exportable | SalvageState::Failed
    )
}

fn count_entries(report: &SalvageReport, state: SalvageState) -> usize {
    report.versions.iter().filter(|entry| entry.state == state).count()
}

const STATE_NAMES: [(SalvageState, &str); 7] = [
    (SalvageState::Restored, "restored"),
    (SalvageState::Restorable, "restorable"),
    (SalvageState::Exported, "exported"),
    (SalvageState::Exportable, "exportable"),
    (SalvageState::Absent, "absent"),
    (SalvageState::TooFewDisks, "too few disks"),
    (SalvageState::Failed, "failed"),
];
/// The states that make the exit status 2.
const INCOMPLETE_STATES: [SalvageState; 2] = [SalvageState::TooFewDisks, SalvageState::Failed];

fn describe_version(entry: &SalvageEntry) -> String {
    let name = escape_name(&entry.key.to_string());
    match entry.version_id.as_str() {
        "null" => name,
        id => format!("{name} (version {id})"),
    }
}

fn write_plan(output: &mut dyn Write, report: &SalvageReport) -> io::Result<()> {
    for (state, state_name) in STATE_NAMES {
        for entry in report.versions.iter().filter(|entry| entry.state == state) {
            let size = format_bytes(entry.size);
            writeln!(output, "{state_name:<13}  {size:>9}  {}", describe_version(entry))?;
        }
    }
    write_outcome(output, report)
}

fn write_outcome(output: &mut dyn Write, report: &SalvageReport) -> io::Result<()> {
    for records in &report.skipped_records {
        writeln!(output, "skipped: {}", escape_name(records))?;
    }
    for entry in &report.versions {
        for file in &entry.skipped_files {
            writeln!(output, "skipped: {}: {}", describe_version(entry), escape_name(file))?;
        }
        if let Some(error) = &entry.error {
            writeln!(output, "failed: {}: {}", describe_version(entry), escape_name(error))?;
        }
    }
    for error in &report.errors {
        writeln!(output, "failed: {}", escape_name(error))?;
    }
    if report.versions.is_empty() && !report.errors.is_empty() {
        return Ok(());
    }
    if report.versions.is_empty() {
        return writeln!(output, "The old disks have no version that the cluster lacks.");
    }
    if count_entries(report, SalvageState::Absent) > 0 {
        writeln!(
            output,
            "An absent version was deleted or replaced, or no reset has imported its key. --export \
             copies such versions to the bucket {EXPORT_BUCKET}."
        )?;
    }
    if count_entries(report, SalvageState::Exported) > 0 {
        writeln!(
            output,
            "The copies are in s3://{EXPORT_BUCKET}/objects/, and their keys in s3://{EXPORT_BUCKET}/index/."
        )?;
    }
    let counts = STATE_NAMES.map(|(state, name)| (count_entries(report, state), name));
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    let counts: Vec<_> = counts.map(|(count, name)| format!("{name}: {count}")).collect();
    writeln!(output, "Versions {}.", counts.join(", "))
}
