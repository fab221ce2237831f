//! Decoded query parameters.

use barrow_signature::decode_query;

use crate::error::{ErrorCode, Result, S3Error};

/// The default and the maximum number of entries in one page of a listing.
const MAX_PAGE_SIZE: usize = 1000;

/// The parameters that select an operation in S3, whatever their value.
#[rustfmt::skip]
pub const SUBRESOURCES: &[&str] = &[
    "abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors",
    "default-storage-class", "delete", "encryption", "intelligent-tiering", "inventory",
    "legal-hold", "lifecycle", "location", "logging", "metadataAnnotationTable",
    "metadataConfiguration", "metadataInventoryTable", "metadataJournalTable", "metadataTable",
    "metrics", "notification", "object-lock", "ownershipControls", "policy", "policyStatus",
    "publicAccessBlock", "renameObject", "replication", "requestPayment", "restore", "retention",
    "select", "session", "tagging", "torrent", "uploadId", "uploads", "versioning", "versions",
    "website",
];

pub struct Query(Vec<(String, String)>);

impl Query {
    pub fn parse(text: &str) -> Result<Self> {
        let parameters = decode_query(text)
            .map(|(name, value)| String::from_utf8(name).ok().zip(String::from_utf8(value).ok()));
        parameters.collect::<Option<_>>().map(Self).ok_or_else(|| {
            ErrorCode::InvalidArgument.with_message("A URL-encoded parameter is not UTF-8.")
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    pub fn get_value(&self, name: &str) -> Option<&str> {
        self.iter().find_map(|(candidate, value)| (candidate == name).then_some(value))
    }

    pub fn contains(&self, name: &str) -> bool {
        self.get_value(name).is_some()
    }
}

/// Parses `text`, the value of the parameter or header `name`, as a non-negative 32-bit integer.
pub fn parse_count(name: &str, text: Option<&str>) -> Result<Option<usize>> {
    let Some(text) = text.filter(|text| !text.is_empty()) else { return Ok(None) };
    let count = text.parse::<i32>().ok().and_then(|count| count.try_into().ok());
    count.map(Some).ok_or_else(|| S3Error::from_invalid_value(name, text))
}

/// Parses `max-keys` or one of its equivalents.
pub fn parse_page_size(name: &str, text: Option<&str>) -> Result<usize> {
    Ok(parse_count(name, text)?.map_or(MAX_PAGE_SIZE, |count| count.min(MAX_PAGE_SIZE)))
}
