//! `barrow bench` and `barrow demo`.
//!
//! A `Load` applies a `Workload` to any S3 endpoint and writes what happens into a `Recording`.
//! Recordings of several machines merge into one, and a `Report` summarizes it. A scenario runs a
//! load against a local cluster while it injects faults, and compares the figures with targets.
//! The sweep does the same with random loads and faults.

// Unlike that of `std`, this macro does not panic once a reader such as `head` has closed the pipe.
#[macro_use(eprintln)]
extern crate anstream;

mod command;
mod demo;
mod histogram;
mod load;
mod local_cluster;
mod metadata;
mod output;
mod recording;
mod report;
mod scenario;
mod sweep;
mod target;
mod workload;
mod zipf;

pub use command::{BenchArguments, run_bench};
pub use demo::{DemoArguments, run_demo};
