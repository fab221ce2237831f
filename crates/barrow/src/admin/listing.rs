//! `barrow admin list`: what the other sets have while one is lost.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use barrow_admin::calls::ListAvailable;
use barrow_protocol::reports::Health;
use clap::Args;

use super::ReportArguments;
use super::output::escape_name;

#[derive(Args)]
#[command(
    after_help = "Each line has a size in bytes and a key. With --json, it is a JSON object."
)]
pub struct ListArguments {
    /// Without it, the buckets are listed
    #[arg(value_name = "BUCKET[/PREFIX]", default_value = "", hide_default_value = true)]
    path: String,
    #[command(flatten)]
    report: ReportArguments,
}

pub async fn print_listing(ListArguments { path, report }: ListArguments) -> Result<ExitCode> {
    let client = report.config.create_admin_client()?;
    let path = path.strip_prefix("s3://").unwrap_or(&path);
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let mut call = ListAvailable {
        bucket: bucket.to_owned(),
        prefix: prefix.to_owned(),
        start_after: String::new(),
        skipped_sets: BTreeSet::new(),
    };
    let (mut output, mut is_truncated) = (io::stdout(), true);
    while is_truncated {
        let page = client.call_cluster(&call).await?;
        (is_truncated, call.skipped_sets) = (page.is_truncated, page.skipped_sets);
        for entry in page.entries {
            if report.json {
                writeln!(output, "{}", serde_json::to_string(&entry)?)?;
            } else {
                let size = entry.size.map(|size| format!("{size:>13} ")).unwrap_or_default();
                writeln!(output, "{size}{}", escape_name(&entry.name))?;
            }
            call.start_after = entry.name;
        }
    }
    for set in &call.skipped_sets {
        eprintln!("warning: set {} is unavailable, so its keys are missing", set.0);
    }
    let health = if call.skipped_sets.is_empty() { Health::Healthy } else { Health::Unknown };
    Ok(health.get_exit_code().into())
}
