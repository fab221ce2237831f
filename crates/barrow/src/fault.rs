//! `barrow fault`: injects faults under the I/O of a running cluster's disks.

use anyhow::{Result, bail};
use barrow_admin::calls::ChangeFaults;
use barrow_disk::{DeviceErrno, FaultChange, Faults};
use barrow_types::{DiskId, NodeId};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use humantime::parse_duration;
use std::time::Duration;
use strum::VariantNames;

use crate::ConfigArgument;
use crate::admin::{AdminClient, warn_of_failures};

#[derive(Subcommand)]
pub enum FaultCommand {
    /// Add or change faults. Options that are not named keep their values
    Set {
        #[command(flatten)]
        target: FaultTarget,
        #[command(flatten)]
        options: FaultOptions,
    },
    /// Remove all faults
    Clear(FaultTarget),
}

#[derive(Args)]
pub struct FaultTarget {
    #[command(flatten)]
    config: ConfigArgument,
    /// A disk such as node3/disk0, or all disks
    #[arg(long, value_name = "ID|all")]
    disk: String,
}

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct FaultOptions {
    /// Delay of each operation, such as 8ms
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    latency: Option<Duration>,
    /// Bytes per second, shared by reads and writes, such as 1MB
    #[arg(long, value_name = "SIZE")]
    bandwidth: Option<ByteSize>,
    /// Time for which each fsync of a change occupies the disk, as on a hard disk
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    sync_time: Option<Duration>,
    /// Share of shard writes that are delayed once, from 0 to 1
    #[arg(long, value_name = "R")]
    straggle_rate: Option<f64>,
    /// Delay of such a write
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    straggle_delay: Option<Duration>,
    /// Block every operation until the faults are cleared, or until --stall=false
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    stall: Option<bool>,
    /// Share of operations that fail, from 0 to 1
    #[arg(long, value_name = "R")]
    error_rate: Option<f64>,
    /// Error of the operations that fail [default: EIO]
    #[arg(long, value_name = "NAME", ignore_case = true, value_parser = create_errno_parser())]
    errno: Option<DeviceErrno>,
    /// Size that the disk appears to have
    #[arg(long, value_name = "SIZE")]
    capacity: Option<ByteSize>,
}

fn create_errno_parser() -> impl TypedValueParser<Value = DeviceErrno> {
    PossibleValuesParser::new(DeviceErrno::VARIANTS).try_map(|name| name.parse::<DeviceErrno>())
}

pub async fn run_command(command: FaultCommand) -> Result<()> {
    let (target, change, errno) = match command {
        FaultCommand::Set { target, options } => {
            (target, FaultChange::Set(build_faults(&options)?), options.errno)
        }
        FaultCommand::Clear(target) => (target, FaultChange::Clear, None),
    };
    let config = target.config.load_config()?;
    let disk = Some(target.disk).filter(|name| name != "all");
    if let Some(name) = disk.as_ref().filter(|name| config.find_disk(name).is_none()) {
        let example = config.map.get_disk_name(DiskId { node: NodeId(0), index: 0 });
        bail!("--disk {name:?}: the cluster has no such disk; its first disk is {example}");
    }
    let call = ChangeFaults { disk, change, errno };
    let failures = AdminClient::new(&config)?.call_cluster(&call).await?;
    if let (Some(_), [failure]) = (&call.disk, &failures[..]) {
        bail!("{failure}");
    }
    warn_of_failures(&failures);
    Ok(())
}

fn build_faults(options: &FaultOptions) -> Result<Faults> {
    let faults = Faults {
        latency: options.latency,
        bandwidth: options.bandwidth.map(|size| size.as_u64()),
        sync_time: options.sync_time,
        straggle_rate: options.straggle_rate,
        straggle_delay: options.straggle_delay,
        stall: options.stall,
        error_rate: options.error_rate,
        capacity: options.capacity.map(|size| size.as_u64()),
    };
    faults.validate_values()?;
    Ok(faults)
}
