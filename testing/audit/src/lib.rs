//! Checks Barrow's promises from the outside, on real processes. See `docs/promises.md`.
//!
//! [`record_history`] runs clusters under load and faults, and writes down what clients sent and
//! got, and which files the disks had. It judges nothing. [`check_history`] reads that record
//! later, without a cluster. The audit does not link the store: it knows the S3 API, the admin
//! commands and the documented file names.

mod check;
mod history;
mod run;

pub use check::{Report, check_history};
pub use run::{RunOptions, record_history};

// The audit states these itself, so that a change of the product's constants cannot weaken it.
const SHARD_COUNT: usize = 12;
const WRITE_QUORUM: usize = 9;
const READ_QUORUM: usize = 8;
const TOLERATED_LOSSES: usize = SHARD_COUNT - READ_QUORUM;
