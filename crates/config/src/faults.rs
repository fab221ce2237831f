//! The `[faults]` section.

use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultsConfig {
    /// Lets `barrow fault` slow, stall or fail disks at run time. It is off because one command
    /// could stop a production cluster; turn it on in test clusters (journal/operations.md).
    pub enabled: bool,
}
