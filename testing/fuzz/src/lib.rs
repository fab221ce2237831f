//! Fuzz targets for the parsers of stored and wire formats.
//!
//! A [`Target`] panics if its parser panics or breaks a property on some input. `scripts/fuzz` runs
//! the targets under libFuzzer, and `cargo test` runs them on seeded mutations of valid inputs.

mod chunks;
mod records;
mod rpc;
mod shards;

pub struct Target {
    pub name: &'static str,
    pub check_input: fn(&[u8]),
    /// Returns valid inputs, from which mutation starts.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

/// Under libFuzzer, the first byte of an input is an index into this array.
pub const TARGETS: [Target; 7] = [
    rpc::FRAMES,
    rpc::CALLS,
    shards::BLOCKS,
    shards::FOOTERS,
    shards::FILE_NAMES,
    records::RECORDS,
    chunks::CHUNKS,
];
