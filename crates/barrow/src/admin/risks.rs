//! `barrow admin at-risk` and `delete-lost`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use barrow_admin::calls::{DeleteLostObject, ListKeysAtRisk, ListSets};
use barrow_maintenance::{LostObjectDeletion, RiskListing};
use barrow_protocol::messages::RiskCursor;
use barrow_protocol::reports::Availability;
use barrow_protocol::reports::{Health, KeyAtRisk};
use barrow_types::{ObjectKey, SetId};
use clap::Args;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::output::{escape_name, print_report};
use super::{AdminClient, ReportArguments};
use crate::ConfigArgument;
use crate::cluster::read_file;

const CALL_CONCURRENCY: usize = 16;

#[derive(Args)]
pub struct AtRiskArguments {
    /// Show only what is lost
    #[arg(long)]
    lost: bool,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct DeleteLostArguments {
    /// The output of `barrow admin at-risk --json`
    #[arg(value_name = "FILE")]
    list_path: PathBuf,
    /// Confirm that no old disk will come back. One could recover these objects
    #[arg(long, required = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Default, Serialize, Deserialize)]
struct RiskReport {
    object_counts: Counts,
    upload_counts: Counts,
    objects: Vec<KeyAtRisk>,
    uploads: Vec<KeyAtRisk>,
    /// One message for each set whose keys may be missing from the lists.
    errors: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
struct Counts {
    lost: usize,
    unavailable: usize,
    readable: usize,
}

impl Counts {
    fn from_entries(entries: &[KeyAtRisk]) -> Self {
        let count_entries =
            |availability| entries.iter().filter(|it| it.availability == availability).count();
        Self {
            lost: count_entries(Availability::Lost),
            unavailable: count_entries(Availability::Unavailable),
            readable: count_entries(Availability::Readable),
        }
    }
}

pub async fn print_keys_at_risk(arguments: AtRiskArguments) -> Result<ExitCode> {
    let client = arguments.report.config.create_admin_client()?;
    let mut report = RiskReport::default();
    let sets = client.call_cluster(&ListSets).await.unwrap_or_else(|error| {
        report.errors.push(format!("sets that the configuration lacks are not listed: {error:#}"));
        client.map.list_sets().collect()
    });
    let listings = stream::iter(sets).map(|set| list_set(&client, set));
    let mut listings = listings.buffered(CALL_CONCURRENCY);
    while let Some(listing) = listings.next().await {
        report.objects.extend(listing.objects);
        report.uploads.extend(listing.uploads);
        report.errors.extend(listing.errors);
    }
    report.object_counts = Counts::from_entries(&report.objects);
    report.upload_counts = Counts::from_entries(&report.uploads);
    let is_safe =
        report.objects.is_empty() && report.uploads.is_empty() && report.errors.is_empty();
    for entries in [&mut report.objects, &mut report.uploads] {
        entries.retain(|entry| !arguments.lost || entry.availability == Availability::Lost);
        entries.sort_by(|left, right| (&left.bucket, &left.key).cmp(&(&right.bucket, &right.key)));
    }
    print_report(&report, arguments.report.json, write_risks)?;
    Ok(if is_safe { Health::Healthy } else { Health::AtRisk }.get_exit_code().into())
}

async fn list_set(client: &AdminClient, set: SetId) -> RiskReport {
    let (mut report, mut next) = (RiskReport::default(), Some(RiskCursor::Object(String::new())));
    let mut is_complete = true;
    while let Some(start) = next.take() {
        match client.call_cluster(&ListKeysAtRisk { set, start }).await {
            Ok(RiskListing { page, may_omit_keys }) => {
                is_complete &= !may_omit_keys;
                report.objects.extend(page.objects);
                report.uploads.extend(page.uploads);
                next = page.next;
            }
            Err(error) => report.errors.push(format!("set {} is not listed: {error:#}", set.0)),
        }
    }
    if !is_complete {
        let cause =
            "too few of its disks serve, and have compared and checked their records and files";
        report.errors.push(format!("the list of set {} may be incomplete: {cause}", set.0));
    }
    report
}

fn write_risks(output: &mut dyn Write, report: &RiskReport) -> io::Result<()> {
    let objects = report.objects.iter().map(|entry| (entry, format_version_suffix(entry)));
    let uploads = report.uploads.iter().map(|entry| {
        (entry, format!(" (upload {})", entry.upload_id.as_deref().unwrap_or_default()))
    });
    for (index, (entry, suffix)) in objects.chain(uploads).enumerate() {
        if index == 0 {
            writeln!(output, "STATE         SET  HOLDERS  KEY")?;
        }
        let state = match entry.availability {
            Availability::Readable => "readable",
            Availability::Unavailable => "unavailable",
            Availability::Lost => "lost",
        };
        let name = escape_name(&format!("{}/{}", entry.bucket, entry.key));
        writeln!(
            output,
            "{state:11}  {:>4}  {:>7}  {name}{suffix}",
            entry.set, entry.live_holders
        )?;
    }
    for (kind, counts) in [("Objects", &report.object_counts), ("Uploads", &report.upload_counts)] {
        let Counts { lost, unavailable, readable } = counts;
        writeln!(
            output,
            "{kind}: {lost} lost, {unavailable} unavailable, {readable} readable but at risk"
        )?;
    }
    report.errors.iter().try_for_each(|error| writeln!(output, "Error: {error}"))
}

pub(super) fn format_version_suffix(entry: &KeyAtRisk) -> String {
    let id = entry.version_id.as_deref();
    id.map_or_else(String::new, |id| format!(" (version {})", escape_name(id)))
}

pub async fn delete_lost_objects(arguments: DeleteLostArguments) -> Result<ExitCode> {
    let mut objects = read_listed_objects(&arguments.list_path)?;
    objects.retain(|object| object.availability == Availability::Lost);
    let client = &arguments.config.create_admin_client()?;
    let delete_object = |object: KeyAtRisk| async move {
        let suffix = format_version_suffix(&object);
        let key = ObjectKey::new(object.bucket, object.key);
        let call = DeleteLostObject { key, upload_id: object.upload_id.unwrap_or_default() };
        (client.call_cluster(&call).await, escape_name(&call.key.to_string()) + &suffix)
    };
    let (listed_count, mut deleted_count, mut failed_count) = (objects.len(), 0, 0);
    let mut results = stream::iter(objects).map(delete_object).buffered(CALL_CONCURRENCY);
    let mut output = io::stdout();
    while let Some((result, name)) = results.next().await {
        deleted_count += usize::from(matches!(result, Ok(LostObjectDeletion::Deleted)));
        failed_count += usize::from(!matches!(
            result,
            Ok(LostObjectDeletion::Deleted
                | LostObjectDeletion::Changed
                | LostObjectDeletion::Readable)
        ));
        let outcome = match result {
            Ok(LostObjectDeletion::Deleted) => "deleted".to_owned(),
            Ok(LostObjectDeletion::Changed) => "skipped: it was replaced or deleted".to_owned(),
            Ok(LostObjectDeletion::Readable) => "kept: it is readable".to_owned(),
            Ok(LostObjectDeletion::Unproven) => "kept: unavailable disks may have it".to_owned(),
            Ok(LostObjectDeletion::SilentOldDisks(disks)) => format!(
                "kept: unavailable disks may have it; bring back {}, or give up a dead one with \
                 `barrow admin drain`",
                disks.join(", ")
            ),
            Ok(LostObjectDeletion::Salvageable(disks)) => {
                format!("kept: `barrow admin salvage` can restore it from {}", disks.join(", "))
            }
            Ok(LostObjectDeletion::Locked) => "kept: object lock protects it".to_owned(),
            Err(error) => format!("failed: {error:#}"),
        };
        writeln!(output, "{name}: {outcome}")?;
    }
    writeln!(output, "Deleted {deleted_count} of the {listed_count} objects listed as lost.")?;
    anyhow::ensure!(failed_count == 0, "{failed_count} objects could not be checked or deleted");
    Ok(ExitCode::SUCCESS)
}

pub(super) fn read_listed_objects(path: &Path) -> Result<Vec<KeyAtRisk>> {
    let text = read_file(path)?;
    serde_json::from_str(&text).map(|report: RiskReport| report.objects).with_context(|| {
        format!("{} is not the output of `barrow admin at-risk --json`", path.display())
    })
}
