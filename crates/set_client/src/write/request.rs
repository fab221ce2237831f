//! One request to write a part.

use barrow_protocol::versions::SigningTime;
use barrow_types::PartNumber;

/// An UploadPart or UploadPartCopy.
#[derive(Clone, Copy)]
pub struct PartRequest {
    pub number: PartNumber,
    pub signing_time: SigningTime,
}
