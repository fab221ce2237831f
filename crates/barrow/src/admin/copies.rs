//! `barrow admin compare` and `refill-lost`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use barrow_admin::{CompareCopies, ComparisonPage, RefillObject, RefillProgress};
use barrow_protocol::reports::{Availability, Health, KeyAtRisk};
use barrow_types::ObjectKey;
use clap::Args;
use futures::{StreamExt, stream};

use super::output::{escape_name, print_report};
use super::risks::{format_version_suffix, read_listed_objects};
use super::salvage::convert_paths;
use super::{AdminClient, ReportArguments};
use crate::ConfigArgument;

const REFILL_CONCURRENCY: usize = 8;

#[derive(Args)]
pub struct CompareArguments {
    #[arg(value_name = "BUCKET[/PREFIX]")]
    path: String,
    /// Queue each version that differs, so that it is copied again
    #[arg(long)]
    requeue: bool,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct RefillArguments {
    /// The output of `barrow admin at-risk --json`
    #[arg(value_name = "FILE")]
    list_path: PathBuf,
    /// Where an old disk is mounted, on any node. It has the objects' lists of parts, if no disk of their set has stayed in place. Can be repeated
    #[arg(long = "from", value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn compare_copies(arguments: CompareArguments) -> Result<ExitCode> {
    let CompareArguments { path, requeue, report } = arguments;
    let client = report.config.create_admin_client()?;
    let path = path.strip_prefix("s3://").unwrap_or(&path);
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let (mut total, mut next) = (ComparisonPage::default(), Some(String::new()));
    while let Some(start_after) = next.take() {
        let (bucket, prefix) = (bucket.to_owned(), prefix.to_owned());
        match client
            .call_cluster(&CompareCopies { bucket, prefix, start_after, requeues: requeue })
            .await
        {
            Ok(mut page) => {
                next = page.next_start_after.take();
                total.append_page(page);
            }
            Err(error) => total.errors.push(format!("the comparison has stopped: {error:#}")),
        }
    }
    print_report(&total, report.json, write_comparison)?;
    let health = match total.pending_count {
        _ if !total.differences.is_empty() || !total.errors.is_empty() => Health::AtRisk,
        0 => Health::Healthy,
        _ => Health::Degraded,
    };
    Ok(health.get_exit_code().into())
}

fn write_comparison(output: &mut dyn Write, page: &ComparisonPage) -> io::Result<()> {
    let ComparisonPage { equal_count, pending_count, differences, notes, errors, .. } = page;
    for (index, entry) in differences.iter().enumerate() {
        if index == 0 {
            writeln!(output, "DIFFERENCE     REMOTE      KEY")?;
        }
        let (difference, remote, key) = (&entry.difference, &entry.remote, escape_name(&entry.key));
        writeln!(output, "{difference:13}  {remote:10}  {key} (version {})", entry.version_id)?;
    }
    for entry in notes {
        let (note, remote, key) = (&entry.difference, &entry.remote, escape_name(&entry.key));
        writeln!(output, "Note: {note} at {remote}: {key} (version {})", entry.version_id)?;
    }
    let count = differences.len();
    writeln!(output, "Copies: {equal_count} equal, {pending_count} pending, {count} different")?;
    errors.iter().try_for_each(|error| writeln!(output, "Error: {}", escape_name(error)))
}

pub async fn refill_lost_objects(arguments: RefillArguments) -> Result<ExitCode> {
    let mut objects = read_listed_objects(&arguments.list_path)?;
    objects.retain(|object| object.availability != Availability::Readable);
    let client = &arguments.config.create_admin_client()?;
    let paths = &convert_paths(&arguments.directories)?;
    let refill = |object| async move { (refill_object(client, &object, paths).await, object) };
    let (listed_count, mut restored_count, mut health) = (objects.len(), 0, Health::Healthy);
    let mut results = stream::iter(objects).map(refill).buffered(REFILL_CONCURRENCY);
    let mut output = io::stdout();
    while let Some((result, object)) = results.next().await {
        restored_count += usize::from(matches!(result, Ok(RefillProgress::Complete)));
        if !matches!(result, Ok(RefillProgress::Complete | RefillProgress::Deleted)) {
            health = Health::AtRisk;
        }
        let outcome = match result {
            Ok(RefillProgress::Complete) => "restored".to_owned(),
            Ok(RefillProgress::Deleted) => "skipped: it was replaced or deleted".to_owned(),
            Ok(_) => "still lost: no remote has a copy".to_owned(),
            Err(error) => format!("failed: {error:#}"),
        };
        let name = escape_name(&format!("{}/{}", object.bucket, object.key));
        writeln!(output, "{name}{}: {outcome}", format_version_suffix(&object))?;
    }
    writeln!(output, "Restored {restored_count} of the {listed_count} unreadable objects.")?;
    Ok(health.get_exit_code().into())
}

async fn refill_object(
    client: &AdminClient,
    object: &KeyAtRisk,
    paths: &[String],
) -> Result<RefillProgress> {
    let upload_id = object.upload_id.clone().context("the list has no upload_id")?;
    let key = ObjectKey::new(&object.bucket, &object.key);
    let call = RefillObject { key, upload_id, paths: paths.to_vec() };
    let mut previous_bytes = u64::MAX;
    loop {
        let progress = client.call_cluster(&call).await?;
        let RefillProgress::Incomplete { remaining_bytes } = progress else { return Ok(progress) };
        ensure!(
            remaining_bytes < previous_bytes,
            "the set has lost new shards; repeat the command"
        );
        previous_bytes = remaining_bytes;
    }
}
