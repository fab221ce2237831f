//! Talks to one set of 12 disks: registers, shard streams, reads, rebuilds and member health.
//!
//! A [`SetClient`] is the handle to one set. It takes register ids and upload references, never a
//! key, so it cannot address the wrong set. A [`Cluster`] has the clients of all sets.
//!
//! | Module | Job |
//! |---|---|
//! | `client` | The handle, and single calls to members, whose replies feed `health` |
//! | `combined_calls` | One message for several calls to a disk |
//! | `clock` | The time by the clocks of the members |
//! | `register` | Linearizable reads and changes of a register |
//! | `versions` | The registers of noncurrent versions |
//! | `expiries` | Cancels the expiries of a removed lifecycle rule |
//! | `queue` | When a body may start, in one order for all gateways |
//! | `write` | One attempt to write a part, and the resolution of all attempts |
//! | `hints` | The shards that a member has missed, until they are delivered |
//! | `read` | Byte ranges from any 8 members |
//! | `old_disks` | The files of a set that are not on its members |
//! | `rebuild` | Shards from 8 others |
//! | `resources` | The memory budgets, caches and locks that all sets of a node share |
//! | `retry` | The backoff and the deadline of retry loops |

mod client;
mod clock;
mod cluster;
mod combined_calls;
mod coordinator;
mod counted_time;
mod directories;
mod error;
mod expiries;
mod health;
mod hints;
mod liveness;
mod nodes;
mod old_disks;
mod peer_clocks;
mod queue;
mod read;
mod rebuild;
mod register;
mod resources;
mod retry;
mod versions;
mod write;

pub use barrow_hashing::Crc64;
pub use barrow_runtime::{Worker, Workers};
pub use client::members::Members;
pub use client::{MemberReplies, SetClient};
pub use cluster::{ABSENCE_TIMEOUT, Cluster, ClusterOptions, SharedRead, UpgradeError};
pub use counted_time::CLOCK_STORE_INTERVAL;
pub use error::CallError;
pub use health::{
    MIN_LAG, MIN_RATE_RATIO, SetHealth, compute_median, compute_median_estimate,
    compute_rate_ratio, is_lagging,
};
pub use old_disks::{OldDiskSearch, SilentDisk};
pub use peer_clocks::{MAX_CLOCK_OFFSET, PeerClocks};
pub use read::window::MAX_WINDOW_BYTES;
pub use read::{ObjectStream, PartCheck};
pub use rebuild::claims::{Rebuild, RebuildOutcome};
pub use rebuild::decoded_body::DecodedBody;
pub use rebuild::salvage::{PartSalvage, RangeReader, ShardSource};
pub use register::space::{WriteKind, run_as_expiry};
pub use resources::new_queues::NewQueue;
pub use resources::proposer_locks::run_as_deferrable;
pub use retry::{Retry, extend_deadline, inherit_deadline, run_with_deadline};
pub use write::body::{Body, BodyError, VerifiedDigests, report_memory_error};
pub use write::fanout::HintTrigger;
pub use write::ordering::StoredAttempt;
pub use write::request::PartRequest;
pub use write::resolve::{InventoryWait, ResolvedParts};
