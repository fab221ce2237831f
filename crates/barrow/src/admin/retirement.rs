//! `barrow admin reset-set`, `confirm-records` and `erase-retired`.

use anyhow::Result;
use barrow_admin::retirement::{ConfirmRecords, EraseRetired, ResetSet};
use barrow_types::SetId;

use super::AdminClient;
use super::output::{escape_name, summarize_first_lines};

pub async fn reset_set(client: &AdminClient, set: SetId) -> Result<()> {
    let report = client.call_newest_node(&ResetSet { set }).await?;
    for other in &report.awaited_sets {
        println!(
            "Set {0} is retired, but does not serve yet, because set {1} needs a reset too. Reset it, \
             or return its disks and reset set {0} again.",
            set.0, other.0
        );
    }
    for set in &report.activated_sets {
        println!("Set {} serves again. Do not return its old disks to their positions.", set.0);
    }
    for (set, key) in &report.first_omitted_keys {
        println!(
            "Set {} had no space for its keys from {} on, which are absent until a salvage. Do not \
             erase its old data; see \"Lost set\" in the runbook.",
            set.0,
            escape_name(key)
        );
    }
    for records in &report.skipped_records {
        println!("skipped: {}", escape_name(records));
    }
    if report.has_lost_records {
        println!(
            "No disk has survived, so no bucket exists, and revoked keys must be revoked again."
        );
    }
    if report.has_unconfirmed_records {
        println!(
            "Too few disks have survived to know the latest revocations and bucket settings. All other \
             access keys are suspended, versioning is enabled, and lifecycle rules are disabled. A \
             salvage undoes that; without 8 old disks, see `barrow admin confirm-records --help`."
        );
    }
    if report.lost_object_count > 0 {
        let names: Vec<_> = report.lost_objects.iter().map(|name| escape_name(name)).collect();
        println!(
            "Lost objects that its surviving disks know: {}. `barrow admin at-risk` lists them all:{}",
            report.lost_object_count,
            summarize_first_lines(&names, report.lost_object_count)
        );
    }
    if !report.activated_sets.is_empty() {
        println!(
            "`barrow admin salvage` restores objects from any 8 old disks, survivors included."
        );
    }
    Ok(())
}

pub async fn erase_retired_data(client: &AdminClient, set: SetId) -> Result<()> {
    client.call_cluster(&EraseRetired { set }).await?;
    println!("The disks of set {} have no data from before its reset.", set.0);
    Ok(())
}

pub async fn confirm_records(client: &AdminClient) -> Result<()> {
    client.call_cluster(&ConfirmRecords).await?;
    println!("No access key is suspended. The buckets keep their current settings.");
    Ok(())
}
