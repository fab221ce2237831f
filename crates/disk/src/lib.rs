//! One disk: shard files, registers and I/O scheduling.
//!
//! A [`Volume`] is the storage under a disk, and [`DiskIo`] schedules all access to it. A [`Disk`]
//! is one opening of a labelled volume. It stores shards through a [`ShardWriter`], lists them in
//! an [`Inventory`], and describes its own health in a [`DiskReport`].

mod bad_sectors;
mod budget;
mod disk;
mod files;
mod format;
mod inventory;
mod io;
mod read_only;
pub mod registers;
mod retired;
mod space;
mod spare;
mod state_file;
#[cfg(test)]
mod tests;
mod volume;

pub use barrow_disk_types::reserve::get_reserve;
pub use barrow_disk_types::{
    DiskError, DiskLoad, DiskReport, DiskResult, DiskState, Inventory, STALL_THRESHOLD,
    ServiceRate, Space, StoredShards, WriteEstimate,
};
use barrow_disk_types::{error, report};
pub use budget::NodeBudget;
pub use disk::Disk;
pub use disk::activity::{ActivityRecord, UploadActivity};
pub use disk::opening::VolumeContents;
pub use disk::uploads::{
    DamageRecord, Deletion, FailedRead, FailedReadRecord, Findings, ObjectFingerprints,
    ShardWriter, StagedShard, UndecodableParts, UndecodableRecord,
};
pub use disk::write_meter::MeteredShard;
pub use format::{
    Label, LabelFields, LabelV2, ScrubProgress, ShardFooter, UploadFile, parse_upload_name,
};
pub use io::{DiskIo, IoClass, MAX_HARD_DISK_BYTES_PER_SECOND, MIN_LARGE_READ_BYTES};
pub use read_only::ReadOnlyDisk;
pub use retired::parse_retired_directory;
pub use space::ShardPurpose;
pub use spare::SpareMarker;
pub use state_file::StateFile;
pub use volume::{
    DeviceErrno, Executor, FaultChange, Faults, File, FileSystem, Job, OpenMode, RootLock,
    RunningSyncs, Volume,
};
