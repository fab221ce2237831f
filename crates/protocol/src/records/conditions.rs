//! Preconditions of a write, which the key's register evaluates atomically with the write.

use barrow_types::ETag;

use super::delivery::{StampedWrite, Stamps};
use super::key::KeyError;
use super::order::SignedRequest;

/// The value of an `If-Match` or `If-None-Match` header.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ETagPattern {
    /// `*`
    Any,
    /// Entity tags without quotes.
    OneOf(Vec<String>),
}

impl ETagPattern {
    pub fn matches(&self, etag: &ETag) -> bool {
        match self {
            Self::Any => true,
            Self::OneOf(etags) => etags.contains(&etag.to_string()),
        }
    }
}

/// The default value permits every write.
#[derive(Clone, Debug, Default)]
pub struct WriteConditions {
    pub if_match: Option<ETagPattern>,
    pub if_none_match: Option<ETagPattern>,
    /// Refuses an object or delete marker that would remove a noncurrent `null` version, for a caller
    /// without that right. They remove nothing else but the current version.
    pub protects_null_version: bool,
    /// Refuses a delayed request if one that was signed later has changed the key.
    pub signed_request: Option<SignedRequest>,
    pub stamped_write: Option<Box<StampedWrite>>,
}

impl WriteConditions {
    pub(super) fn find_stamps(&self) -> Option<&Stamps> {
        self.stamped_write.as_ref().map(|write| &write.stamps)
    }

    /// Evaluates the conditions against `current`, the entity tag of the key's object, if any.
    pub fn check_etag(&self, current: Option<&ETag>) -> Result<(), KeyError> {
        let Some(etag) = current else {
            return if self.if_match.is_some() { Err(KeyError::NoSuchKey) } else { Ok(()) };
        };
        let is_violated = self.if_match.as_ref().is_some_and(|pattern| !pattern.matches(etag))
            || self.if_none_match.as_ref().is_some_and(|pattern| pattern.matches(etag));
        if is_violated { Err(KeyError::PreconditionFailed) } else { Ok(()) }
    }
}
