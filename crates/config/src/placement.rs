//! The `[placement]` section: how a new upload chooses its set.

use std::num::NonZeroUsize;

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    /// How many sets CreateMultipartUpload compares, including the key's current one. With 1 a key
    /// stays on the set of its hash unless that is full. That saves two register changes, but is
    /// off because clients then collect on the slowest sets; see `journal/ownership.md`.
    pub sample_count: NonZeroUsize,
}

impl Default for PlacementConfig {
    fn default() -> Self {
        Self { sample_count: NonZeroUsize::new(4).expect("4 is not zero") }
    }
}
