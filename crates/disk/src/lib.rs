//! One disk: shard files, registers and I/O scheduling.
//!
//! A [`Volume`] is the storage under a disk, and [`DiskIo`] schedules all access to it. A [`Disk`]
//! is one opening of a labelled volume. It stores shards through a [`ShardWriter`], lists them in
//! an [`Inventory`], and describes its own health in a [`DiskReport`].

mod disk;
mod error;
mod inventory;
#[allow(dead_code)]
mod io;
pub mod registers;
mod report;
mod volume;

pub use disk::{Deletion, Disk, ShardWriter, StagedShard};
pub use error::{DiskError, DiskResult};
pub use inventory::Inventory;
pub use io::{DiskIo, IoClass};
pub use report::{DiskLoad, DiskReport, DiskState, ServiceRate};
pub use volume::{Executor, File, FileSystem, Job, OpenMode, Space, Volume};
