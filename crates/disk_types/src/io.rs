//! What callers know of a disk's I/O scheduler.

use serde::{Deserialize, Serialize};

/// A hard disk reads slower than this. It reports no more, because quicker reads came from a cache.
pub const MAX_HARD_DISK_BYTES_PER_SECOND: u64 = 400_000_000;

/// Whose share of the disk a job uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IoClass {
    /// Small jobs that never wait behind shard transfers.
    Metadata,
    Client,
    Repair,
    Scrub,
    /// No message contains it, because their formats are those of version 4. Its reads have their own call.
    #[serde(skip)]
    Replication,
}
