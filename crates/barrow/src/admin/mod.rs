//! `barrow admin`: reports on a running cluster, and starts maintenance.

mod access;
mod bucket_settings;
mod client;
mod copies;
mod create_sets;
mod dashboard;
mod drain;
mod keys;
mod listing;
mod maintenance;
mod objects;
mod output;
mod probe;
mod problems;
mod quota;
mod retirement;
mod risks;
mod salvage;
mod scrub_wait;
mod status;
mod stop_check;
mod usage;

use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result};
use barrow_admin::ConfirmClock;
use barrow_admin::calls::{InspectKey, ListUploads, VerifyObject};
use barrow_types::{ObjectKey, Timestamp};
use clap::{Args, Subcommand};

pub use self::client::AdminClient;
use self::output::print_report;
pub use self::output::{summarize_lines, warn_of_failures};
pub use self::status::has_settled;
use crate::ConfigArgument;

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Show nodes, disks, queues, redundancy and repair. Exits 0 if healthy, 1 if degraded, 2 if at risk or unknown
    Status(ReportArguments),
    /// Tell whether all reads, writes and open uploads keep working without these nodes. Exits 0 if so, 1 if not
    CanStop(stop_check::CanStopArguments),
    /// Serve a live view of the cluster to a browser on this machine
    Dashboard(dashboard::DashboardArguments),
    /// Show which disks hold an object or an upload
    Inspect {
        #[arg(value_name = "BUCKET/KEY", value_parser = parse_object_key)]
        key: ObjectKey,
        /// Use this version instead of the current object
        #[arg(long, value_name = "ID", conflicts_with = "upload_id")]
        version_id: Option<String>,
        /// Show this upload in progress instead of the object
        #[arg(long, value_name = "ID")]
        upload_id: Option<String>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Read and check every shard of one object. Exits as `status` does
    Verify {
        #[arg(value_name = "BUCKET/KEY", value_parser = parse_object_key)]
        key: ObjectKey,
        /// Use this version instead of the current object
        #[arg(long, value_name = "ID")]
        version_id: Option<String>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Show the bytes, objects and quota of each bucket, or the bytes under a prefix. Exits 2 if a set is missing
    Usage(usage::UsageArguments),
    /// Refuse new objects and uploads in a bucket while it has this many bytes
    SetQuota(quota::SetQuotaArguments),
    /// Read back the copy of each version that a bucket replicates. Exits 0 if all are equal, 1 if some are pending, 2 if some differ
    Compare(copies::CompareArguments),
    /// Print the settings of all buckets as JSON
    ExportBuckets(ConfigArgument),
    /// Create the buckets of an export, and give them their settings
    ImportBuckets(bucket_settings::ImportArguments),
    /// List buckets or keys from the sets that answer. Exits 2 if a set is missing
    List(listing::ListArguments),
    /// List the multipart uploads in progress, oldest first
    Uploads {
        /// The most uploads to show
        #[arg(long, value_name = "COUNT", default_value_t = 50)]
        limit: usize,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// List every object and upload that is lost or has fewer than 9 live holders. Exits 2 if there is one
    AtRisk(risks::AtRiskArguments),
    /// Restore the lost objects of an `at-risk` list from their copies at a remote, under their own version ids. Exits 2 if some stay lost
    RefillLost(copies::RefillArguments),
    /// Delete the objects of an `at-risk` list that are still lost and unchanged, so that a sync uploads them again
    DeleteLost(risks::DeleteLostArguments),
    /// Look for missing shards now and rebuild them. Repair also runs by itself
    Repair(maintenance::MaintenanceArguments),
    /// Read and check every shard of the cluster or of one disk now. Scrub also runs by itself
    Scrub(maintenance::ScrubArguments),
    /// Move the members of disks or nodes to spares, by copying their shards while they serve
    Drain(drain::DrainArguments),
    /// Form new sets from surplus spares, and move members so that each set keeps its tolerance
    CreateSets(create_sets::CreationArguments),
    /// Keep spares from taking over, for planned work that lasts longer than repair.spare_delay
    SuspendSpares(ConfigArgument),
    /// Let spares take over again
    ResumeSpares(ConfigArgument),
    /// Create an access key that works on every node at once, and print its secret
    CreateKey(keys::CreateKeyArguments),
    /// Show every access key with its state, rights and expiry
    ListKeys(ReportArguments),
    /// Revoke an access key permanently, also on nodes that are down
    RevokeKey(access::RevokeKeyArguments),
    /// Let retention and expiry follow the wall clocks again, after an outage or a correction of all clocks
    ConfirmClock {
        /// The current time in UTC from an independent source, such as "2030-05-17 14:30:00"
        #[arg(value_parser = humantime::parse_rfc3339_weak)]
        time: SystemTime,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Retire a set that has lost 5 or more disks, and start a successor. It deletes nothing
    ResetSet(retirement::ResetArguments),
    /// Restore the lost objects of a reset set from any 8 old disks, and list or export their other versions. Exits 2 if some cannot be copied
    Salvage(salvage::SalvageArguments),
    /// Delete what the cluster's disks keep of a set from before its reset
    EraseRetired(retirement::EraseArguments),
}

#[derive(Args)]
pub struct ReportArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl ConfigArgument {
    pub fn create_admin_client(&self) -> Result<AdminClient> {
        AdminClient::new(&self.load_config()?)
    }
}

pub async fn run_command(command: AdminCommand) -> Result<ExitCode> {
    match command {
        AdminCommand::Status(report) => {
            return status::print_status(&report.config.create_admin_client()?, report.json).await;
        }
        AdminCommand::CanStop(arguments) => return stop_check::print_stop_check(arguments).await,
        AdminCommand::Dashboard(arguments) => dashboard::serve_dashboard(arguments).await?,
        AdminCommand::Inspect { key, version_id, upload_id, report } => {
            let client = report.config.create_admin_client()?;
            let inspection =
                client.call_cluster(&InspectKey { key, upload_id, version_id }).await?;
            print_report(&inspection, report.json, objects::write_inspection)?;
        }
        AdminCommand::Verify { key, version_id, report } => {
            let client = report.config.create_admin_client()?;
            let verification = client.call_cluster(&VerifyObject { key, version_id }).await?;
            print_report(&verification, report.json, objects::write_verification)?;
            return Ok(verification.health.get_exit_code().into());
        }
        AdminCommand::Uploads { limit, report } => {
            let client = report.config.create_admin_client()?;
            let uploads = client.call_cluster(&ListUploads { limit }).await?;
            print_report(&uploads, report.json, objects::write_uploads)?;
        }
        AdminCommand::Usage(arguments) => return usage::print_usage(arguments).await,
        AdminCommand::SetQuota(arguments) => quota::set_quota(arguments).await?,
        AdminCommand::List(arguments) => return listing::print_listing(arguments).await,
        AdminCommand::AtRisk(arguments) => return risks::print_keys_at_risk(arguments).await,
        AdminCommand::Compare(arguments) => return copies::compare_copies(arguments).await,
        AdminCommand::ExportBuckets(config) => bucket_settings::export_buckets(config).await?,
        AdminCommand::ImportBuckets(arguments) => {
            bucket_settings::import_buckets(arguments).await?
        }
        AdminCommand::RefillLost(arguments) => return copies::refill_lost_objects(arguments).await,
        AdminCommand::DeleteLost(arguments) => return risks::delete_lost_objects(arguments).await,
        AdminCommand::Repair(arguments) => return maintenance::run_repair(arguments).await,
        AdminCommand::Scrub(arguments) => return maintenance::run_scrub(arguments).await,
        AdminCommand::Drain(arguments) => drain::run_drain(arguments).await?,
        AdminCommand::CreateSets(arguments) => create_sets::create_sets(arguments).await?,
        AdminCommand::SuspendSpares(config) => drain::suspend_spares(config, true).await?,
        AdminCommand::ResumeSpares(config) => drain::suspend_spares(config, false).await?,
        AdminCommand::CreateKey(arguments) => keys::create_key(arguments).await?,
        AdminCommand::ListKeys(report) => keys::print_keys(report).await?,
        AdminCommand::RevokeKey(arguments) => access::revoke_key(arguments).await?,
        AdminCommand::ConfirmClock { time, config } => {
            let call = ConfirmClock { time: Timestamp::from_system_time(time) };
            config.create_admin_client()?.call_cluster(&call).await?;
            println!(
                "Retention and expiry follow the wall clocks. Status shows that within a minute."
            );
        }
        AdminCommand::ResetSet(arguments) => retirement::reset_sets(arguments).await?,
        AdminCommand::Salvage(arguments) => return salvage::run_salvage(arguments).await,
        AdminCommand::EraseRetired(arguments) => retirement::erase_retired_data(arguments).await?,
    }
    Ok(ExitCode::SUCCESS)
}

fn parse_object_key(text: &str) -> Result<ObjectKey> {
    let names = text.strip_prefix("s3://").unwrap_or(text).split_once('/');
    let names = names.filter(|(bucket, key)| !bucket.is_empty() && !key.is_empty());
    let (bucket, key) = names.context("expected a bucket, a slash and a key")?;
    Ok(ObjectKey::new(bucket, key))
}
