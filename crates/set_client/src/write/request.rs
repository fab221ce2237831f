//! One request to write a part.

use barrow_types::{PartNumber, Timestamp};

/// An UploadPart or UploadPartCopy.
#[derive(Clone, Copy)]
pub struct PartRequest {
    pub number: PartNumber,
    /// The client's time when it sent the request. A request without one is never stale.
    pub signed_at: Option<Timestamp>,
}
