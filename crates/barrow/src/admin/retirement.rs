//! `barrow admin reset-set` and `erase-retired`.

use std::path::PathBuf;

use anyhow::Result;
use barrow_admin::retirement::EraseRetired;
use barrow_maintenance::ResetRequest;
use barrow_types::SetId;
use clap::Args;

use super::output::{escape_name, summarize_first_lines};
use super::salvage::{convert_paths, list_unsalvaged_versions};
use crate::ConfigArgument;

#[derive(Args)]
pub struct ResetArguments {
    /// The set's number, as `status` shows it
    #[arg(value_name = "SET", required = true)]
    sets: Vec<u32>,
    /// Where an old disk of the set is mounted, on any node. A set keeps its keys only if 4 old disks remain, in place or here. Can be repeated
    #[arg(long = "from", value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// Start the set without the keys that an interrupted reset with --from has not imported yet
    #[arg(long, conflicts_with = "directories")]
    abandon_import: bool,
    /// Start the named sets even without the keys for which they lack 4 old disks or space. `salvage --export` can copy those
    #[arg(long)]
    omit_keys: bool,
    /// Confirm that the set's objects are lost until `salvage` restores or exports them from 8 old disks
    #[arg(long, required = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Args)]
pub struct EraseArguments {
    /// The set's number, as `status` shows it
    set: u32,
    /// Erase the data even if `salvage` or `refill-lost` needs it for lost objects
    #[arg(long)]
    abandon_lost_objects: bool,
    /// Confirm that no further old disk will turn up, and that no export needs this data
    #[arg(long, required = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn reset_sets(arguments: ResetArguments) -> Result<()> {
    let call = ResetRequest {
        sets: arguments.sets.into_iter().map(SetId).collect(),
        paths: convert_paths(&arguments.directories)?,
        abandons_import: arguments.abandon_import,
        omits_keys: arguments.omit_keys,
    };
    let report = arguments.config.create_admin_client()?.call_newest_node(&call).await?;
    for (set, other) in
        call.sets.iter().flat_map(|set| report.awaited_sets.iter().map(move |other| (set, other)))
    {
        println!(
            "Set {0} is retired, but does not serve yet, because set {1} needs a reset too. Reset it, \
             or return its disks and reset set {0} again.",
            set.0, other.0
        );
    }
    for set in &report.activated_sets {
        println!("Set {} serves again. Do not return its old disks to their positions.", set.0);
    }
    for (sets, outcome) in [
        (&report.empty_sets, "did not get its keys"),
        (&report.incomplete_sets, "has only the keys that an interrupted reset has imported"),
    ] {
        for SetId(set) in sets {
            println!(
                "Set {set} {outcome}, because fewer than 4 old disks have complete records. \
                 `barrow admin salvage` lists the keys that old disks know, and copies them with --export."
            );
        }
    }
    for set in &report.preempted_sets {
        println!(
            "Another reset of set {} has finished first. If that had fewer old disks, keys may be \
             absent, and `barrow admin salvage` lists them.",
            set.0
        );
    }
    for (set, key) in &report.first_omitted_keys {
        println!(
            "Set {} had no space for its keys from {} on, so they are absent. Do not erase its old \
             data before `barrow admin salvage --export` has copied them.",
            set.0,
            escape_name(key)
        );
    }
    for records in &report.skipped_records {
        println!("skipped: {}", escape_name(records));
    }
    if report.lost_object_count > 0 {
        let names: Vec<_> = report.lost_objects.iter().map(|name| escape_name(name)).collect();
        println!(
            "Lost objects: {}. `barrow admin at-risk` lists them all, and `barrow admin salvage` \
             restores them from any 8 old disks, survivors included:{}",
            report.lost_object_count,
            summarize_first_lines(&names, report.lost_object_count)
        );
    }
    Ok(())
}

pub async fn erase_retired_data(arguments: EraseArguments) -> Result<()> {
    let (client, set) = (&arguments.config.create_admin_client()?, SetId(arguments.set));
    // Damaged old data must be erasable too.
    match list_unsalvaged_versions(client, set).await {
        Ok(names) => {
            names.iter().for_each(|name| println!("neither restored nor exported: {name}"))
        }
        Err(error) => eprintln!("warning: the old versions cannot be listed: {error:#}"),
    }
    let abandons_lost_objects = arguments.abandon_lost_objects;
    client.call_cluster(&EraseRetired { set, abandons_lost_objects }).await?;
    println!("The disks of set {} have no data from before its reset.", set.0);
    Ok(())
}
