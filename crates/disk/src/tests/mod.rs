//! Tests of a [`Disk`] on a real directory.

mod faults;
pub mod fixture;
mod formats;
mod migration;
mod objects;
mod opening;
mod root_files;
mod shards;
