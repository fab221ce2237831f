//! Version ids and locks in requests and responses.

use barrow_types::VersionId;

use crate::error::{Result, S3Error};

pub const VERSION_HEADER: &str = "x-amz-version-id";
pub const DELETE_MARKER_HEADER: &str = "x-amz-delete-marker";
pub const MODE_HEADER: &str = "x-amz-object-lock-mode";
pub const DATE_HEADER: &str = "x-amz-object-lock-retain-until-date";
pub const LEGAL_HOLD_HEADER: &str = "x-amz-object-lock-legal-hold";
pub const LOCK_HEADERS: [&str; 3] = [MODE_HEADER, DATE_HEADER, LEGAL_HOLD_HEADER];

/// `name` is the parameter or element that `text` comes from.
pub fn parse_version_id(name: &str, text: Option<&str>) -> Result<Option<VersionId>> {
    text.map(|text| text.parse().map_err(|_| S3Error::from_invalid_value(name, text))).transpose()
}

/// The answer to a write names only a version that versioning has created.
pub fn omit_null_version(id: Option<VersionId>) -> Option<VersionId> {
    id.filter(|id| *id != VersionId::Null)
}
