//! The `[storage]` section: how a node uses its disks.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Use an empty disk directory only if it is a mount point, so that an unmounted disk never
    /// fills the root file system.
    pub require_mount_point: bool,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self { require_mount_point: true }
    }
}
