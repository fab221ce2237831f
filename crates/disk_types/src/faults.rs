//! The faults that can be injected into a disk.

use std::io;
use std::time::Duration;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::{DiskError, DiskResult};

const MAX_DELAY: Duration = Duration::from_hours(24);

/// The faults of one disk. `None` injects nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Added to each read, write and fsync.
    pub latency: Option<Duration>,
    /// Bytes per second, shared by reads and writes. Zero is unlimited.
    pub bandwidth: Option<u64>,
    /// How long each fsync occupies the disk, during which it transfers nothing. As on a hard disk,
    /// repeating the fsync of an unchanged file takes no time.
    pub sync_time: Option<Duration>,
    /// The probability that a shard write is delayed, once, by `straggle_delay`.
    pub straggle_rate: Option<f64>,
    pub straggle_delay: Option<Duration>,
    /// Blocks every operation until it is unset.
    pub stall: Option<bool>,
    /// The probability that an operation fails.
    pub error_rate: Option<f64>,
    /// The size of the disk in bytes.
    pub capacity: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultChange {
    /// A field that is `None` keeps its value.
    Set(Faults),
    Clear,
}

impl Faults {
    pub fn validate_values(&self) -> DiskResult<()> {
        for (name, rate) in [("straggle_rate", self.straggle_rate), ("error_rate", self.error_rate)]
        {
            if let Some(rate) = rate.filter(|rate| !(0.0..=1.0).contains(rate)) {
                return Err(DiskError::InvalidArgument(format!("{name} {rate} is not in 0..=1")));
            }
        }
        let delays = [
            ("latency", self.latency),
            ("sync_time", self.sync_time),
            ("straggle_delay", self.straggle_delay),
        ];
        for (name, delay) in delays {
            if let Some(delay) = delay.filter(|&delay| delay > MAX_DELAY) {
                return Err(DiskError::InvalidArgument(format!(
                    "{name} {delay:?} exceeds {MAX_DELAY:?}"
                )));
            }
        }
        Ok(())
    }

    /// Takes each field that is `None` from `previous`.
    pub fn fill_from(self, previous: Self) -> Self {
        Self {
            latency: self.latency.or(previous.latency),
            bandwidth: self.bandwidth.or(previous.bandwidth),
            sync_time: self.sync_time.or(previous.sync_time),
            straggle_rate: self.straggle_rate.or(previous.straggle_rate),
            straggle_delay: self.straggle_delay.or(previous.straggle_delay),
            stall: self.stall.or(previous.stall),
            error_rate: self.error_rate.or(previous.error_rate),
            capacity: self.capacity.or(previous.capacity),
        }
    }
}

/// The errors with which Linux reports a faulty device or file system, for fault injection.
///
/// Buffered I/O mostly gets `EIO`, but direct I/O and fsync get the errno to which `blk_errors` in
/// the kernel's `block/blk-core.c` maps the status of the request.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[strum(ascii_case_insensitive)]
#[allow(clippy::upper_case_acronyms, reason = "operators know these names from errno(3)")]
pub enum DeviceErrno {
    #[default]
    EIO,
    /// A medium error, such as a bad sector.
    ENODATA,
    /// The command has timed out.
    ETIMEDOUT,
    /// The command has exceeded its duration limit.
    ETIME,
    /// A transport error, such as that of a cable.
    ENOLINK,
    /// A critical error of the target.
    EREMOTEIO,
    /// The protection information does not match the data.
    EILSEQ,
    /// Another host has reserved the device.
    EBADE,
    /// The device is offline.
    ENODEV,
    /// The device has been removed.
    ENXIO,
    /// The metadata of the file system is corrupt.
    EUCLEAN,
    /// The metadata of the file system has a wrong checksum.
    EBADMSG,
}

impl From<DeviceErrno> for io::Error {
    fn from(errno: DeviceErrno) -> Self {
        Self::from(match errno {
            DeviceErrno::EIO => Errno::IO,
            DeviceErrno::ENODATA => Errno::NODATA,
            DeviceErrno::ETIMEDOUT => Errno::TIMEDOUT,
            DeviceErrno::ETIME => Errno::TIME,
            DeviceErrno::ENOLINK => Errno::NOLINK,
            DeviceErrno::EREMOTEIO => Errno::REMOTEIO,
            DeviceErrno::EILSEQ => Errno::ILSEQ,
            DeviceErrno::EBADE => Errno::BADE,
            DeviceErrno::ENODEV => Errno::NODEV,
            DeviceErrno::ENXIO => Errno::NXIO,
            DeviceErrno::EUCLEAN => Errno::UCLEAN,
            DeviceErrno::EBADMSG => Errno::BADMSG,
        })
    }
}
