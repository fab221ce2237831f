//! Control of a real cluster on one machine, for tests, benchmark scenarios and the demo.
//!
//! A [`ClusterBuilder`] runs `barrow cluster up` on free ports in a temporary directory. The
//! resulting [`Cluster`] kills, pauses and restarts nodes, damages disks, and queries the cluster
//! through the same commands and endpoints as an operator. Dropping it ends every process and
//! removes the directory.

mod admin;
mod builder;
mod cluster;
mod disks;
mod expansion;
mod load_balancer;
mod metrics;
mod network;
mod ports;
mod process;
mod wait;

pub use builder::ClusterBuilder;
pub use cluster::{Cluster, Disk, Node};
pub use disks::DiskSnapshot;
pub use load_balancer::LoadBalancer;
pub use metrics::Metrics;
pub use network::Network;
pub use process::ResourceUsage;
pub use rustix::process::Signal;
pub use wait::{wait_until, wait_until_within};
