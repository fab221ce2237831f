//! The `[repair]` section: rebuilding of missing shards.

use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RepairConfig {}
