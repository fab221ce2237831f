//! The `[garbage]` section: deletion of unreferenced files and idle uploads.

use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GarbageConfig {}
