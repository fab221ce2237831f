//! Checks Barrow's promises from the outside, on real processes. See `docs/testing.md`.
//!
//! [`record_history`] runs clusters under load and faults, and writes down what clients sent and
//! got, and which files the disks had. It judges nothing. [`check_history`] reads that record
//! later, without a cluster. The audit does not link the store: it knows the S3 API, the admin
//! commands and the documented file names.
//!
//! The check prints how often each rule applied, and fails on a violation or a missing case.
//!
//! # Phases
//!
//! - Overload: Bursts of 48 parts meet 3 permits and a queue of 8.
//! - Delivery: A bucket replicates to a second cluster and sends events, while nodes are paused, cut
//!   off and killed, and both targets fail. With all its nodes killed, each `COMPLETED` version is
//!   read from the second cluster.
//! - Stale parts: A paused gateway receives parts that their client then replaces elsewhere.
//! - Holders: 4 disks are rolled back, or their shards truncated or deleted, just before a
//!   publication. The recorded holders and the status are compared with the files.
//! - Faults, 10 rounds: 24 clients, mostly on 8 keys of which one gets half, and 2 clients with
//!   large parts. Each round has SIGKILL of up to 5 nodes and of all, a restart of only 8, SIGSTOP,
//!   two-way and one-way partitions, random broken links, disk faults, and 4 emptied and 4
//!   rolled-back nodes. After each fault, recorded holders are compared with the files.
//! - Recovery, after each round: Status is compared with the files until it is healthy. The faults
//!   must explain each lost object and part. Then all nodes are killed, and every key is read from
//!   8.
//! - Shard losses: 495 objects each lose another 4 shards, are read, and are repaired.
//! - Races: At least 1,000 overlapping races of each of the four kinds, with both outcomes.
//!
//! SIGKILL keeps the page cache, so the audit cannot see a missing fsync; the simulation does. The
//! audit changes no clocks, and its overload phase uses no TLS. It allows a wait to exceed its
//! timeout by 9 s of scheduling delay; the tests of P8 are stricter.

mod check;
mod history;
mod run;

pub use check::{Report, check_history};
pub use run::{RunOptions, SoakOptions, record_history, run_soak};

// The audit states these itself, so that a change of the product's constants cannot weaken it.
const SHARD_COUNT: usize = 12;
const WRITE_QUORUM: usize = 9;
const READ_QUORUM: usize = 8;
const TOLERATED_LOSSES: usize = SHARD_COUNT - READ_QUORUM;
