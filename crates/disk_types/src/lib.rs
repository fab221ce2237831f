//! The types that a disk exchanges with its callers.
//!
//! They are separate from `barrow-disk`, so that the messages and their senders do not depend on
//! the code that performs I/O. Most are sent between nodes, so their field order is part of a
//! versioned format.

mod digests;
pub mod error;
mod faults;
mod index;
mod inventory;
mod io;
pub mod report;
pub mod reserve;

pub use digests::{DigestGroup, DigestTree, Digests, RegisterKey, RegisterVersion};
pub use error::{DiskError, DiskResult};
pub use faults::{DeviceErrno, FaultChange, Faults};
pub use index::{GroupTotals, IndexRow, IndexTotals};
pub use inventory::{Inventory, StoredShards, UndecodableParts};
pub use io::{IoClass, MAX_HARD_DISK_BYTES_PER_SECOND};
pub use report::{
    DiskLoad, DiskReport, DiskState, STALL_THRESHOLD, ServiceRate, Space, WriteEstimate,
};
