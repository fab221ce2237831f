//! The `[s3]` section: the client-facing API.

use barrow_types::MAX_PART_SIZE;
use bytesize::ByteSize;
use serde::Deserialize;

use super::error::{InvalidValue, check_identifier, check_range};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3Config {
    pub region: String,
    /// The smallest size of any part of an upload except its last.
    pub min_part_size: ByteSize,
}

impl Default for S3Config {
    fn default() -> Self {
        Self { region: "us-east-1".to_owned(), min_part_size: ByteSize::mib(5) }
    }
}

impl S3Config {
    pub(super) fn validate_values(&self) -> Result<(), InvalidValue> {
        check_identifier("s3.region", &self.region)?;
        check_range("s3.min_part_size", self.min_part_size, ByteSize(0)..=ByteSize(MAX_PART_SIZE))
    }
}
