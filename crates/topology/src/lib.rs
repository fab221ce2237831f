//! Configuration, cluster map and placement.
//!
//! One TOML file, the same on every node, describes the cluster ([`Config`]). Its node list
//! determines the [`ClusterMap`], which groups the disks into sets of 12 and assigns each key to a
//! set. Every disk stores the map that it was formatted with.

mod config;
mod description;
mod map;
mod placement;

pub use config::*;
pub use description::{ClusterDescription, DiskDescription, NodeDescription};
pub use map::{ClusterMap, NodeLayout};
pub use placement::LayoutError;
