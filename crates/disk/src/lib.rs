//! One disk: shard files, registers and I/O scheduling.
//!
//! A [`Volume`] is the storage under a disk, and [`DiskIo`] schedules all access to it. A [`Disk`]
//! is one opening of a labelled volume. It stores shards through a [`ShardWriter`], lists them in
//! an [`Inventory`], and describes its own health in a [`DiskReport`].

mod activity;
mod disk;
mod error;
mod files;
mod format;
mod inventory;
mod io;
mod opening;
pub mod registers;
mod report;
mod space;
mod temporary;
#[cfg(test)]
mod tests;
mod uploads;
mod volume;
mod write_meter;

pub use activity::{ActivityRecord, UploadActivity};
pub use disk::Disk;
pub use error::{DiskError, DiskResult};
pub use format::{Label, ScrubProgress, ShardFooter, UploadFile, parse_upload_name};
pub use inventory::Inventory;
pub use io::{DiskIo, IoClass};
pub use opening::VolumeContents;
pub use report::{DiskLoad, DiskReport, DiskState, STALL_THRESHOLD, ServiceRate};
pub use uploads::{Deletion, ShardWriter, StagedShard};
pub use volume::{
    Executor, FaultChange, Faults, File, FileSystem, Job, OpenMode, RootLock, Space, Volume,
};
pub use write_meter::{MeteredShard, WriteEstimate};
