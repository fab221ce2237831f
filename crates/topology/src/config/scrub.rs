//! The `[scrub]` section: background verification of stored shards.

use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScrubConfig {}
