//! The configuration file, with one module per section. docs/configuration.md is its reference.
//!
//! One TOML file, the same on every node, describes the cluster ([`Config`]). Secrets are read on
//! request and not with the file, so an admin's workstation needs only the admin key.

mod access;
mod admission;
mod characters;
mod cluster;
mod description;
mod error;
mod faults;
mod file;
mod garbage;
mod memory;
mod near_misses;
mod placement;
mod read;
mod repair;
mod s3;
mod scrub;
mod secret;
mod storage;
mod targets;
mod text;
mod tls;
mod write;

pub use access::*;
pub use admission::*;
pub use characters::normalize_rack_name;
pub use cluster::*;
pub use description::{ClusterDescription, DiskDescription, NodeDescription};
pub use error::ConfigError;
pub use faults::*;
pub use file::*;
pub use garbage::*;
pub use memory::*;
pub use near_misses::{NearMiss, Severity};
pub use placement::*;
pub use read::*;
pub use repair::*;
pub use s3::*;
pub use scrub::*;
pub use secret::{CREATED_SECRET_PREFIX, ClusterSecrets, Secret};
pub use storage::*;
pub use targets::*;
pub use text::read_text_file;
pub use tls::*;
pub use write::*;
