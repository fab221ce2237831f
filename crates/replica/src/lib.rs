//! Serves one disk as a member of its set.
//!
//! A [`DiskSlot`] opens the disk, and opens it again after a failure or a replacement. Each opening
//! is a [`Replica`], which has all of the disk's state in memory and answers the messages that are
//! addressed to it.
//!
//! | Module | Job |
//! |---|---|
//! | `catch_up` | Brings the disk up to date before it votes, and keeps it so |
//! | `write`, `rebuild`, `manifests` | Store a client's shard, a rebuilt shard and a manifest |
//! | `shard_copy` | Copies a shard from the disk that had the member before a move |
//! | `hints` | Paces and stores the shards that gateways have kept for this disk |
//! | `busy_rate` | Measures how fast the disk gets rebuilt shards and hints |
//! | `registers`, `reads`, `index_scan`, `records` | Vote, and serve shards and the index |
//! | `proposer_queues` | Orders the proposers of a contended register |
//! | `checks`, `monitor` | Verify files, and compare the disk's speed with its peers' |
//! | `upload_load`, `claims` | Report the load for placement, and the claims on keys of other sets |
//! | `deletion` | Deletes the files that a committed record has released |

mod active_uploads;
mod busy_rate;
mod catch_up;
mod checks;
mod claims;
mod deletion;
mod former_disks;
mod handler;
mod hints;
mod index_scan;
mod manifests;
mod monitor;
mod proposer_queues;
mod read_limits;
mod reads;
mod rebuild;
mod records;
mod registers;
mod replica;
mod shard_copy;
mod slot;
mod state;
mod upload_load;
mod write;

pub use handler::{DiskHandler, NodeHandler, StreamHandler};
pub use index_scan::{create_name_visitor, list_open_uploads, scan_names, scan_names_within};
pub use replica::{RepairListener, Replica};
pub use shard_copy::{CopyError, ShardCopier, SourceReads};
pub use slot::{CATCH_UP_WORKER, ClosedDisk, DiskSlot, OpenMember, get_labelled_position};
