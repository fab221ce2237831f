//! Arguments and results of the object operations.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use barrow_admission::TransferablePermit;
use barrow_protocol::records::{Invocation, WriteConditions};
use barrow_types::{
    Checksum, ChecksumAlgorithm, ChecksumType, Md5Digest, ObjectAttributes, ObjectKey, PartInfo,
    PartNumber, UploadId, VersionId,
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::request_watch::RequestWatch;

#[derive(Clone, Debug)]
pub struct PutRequest {
    pub key: ObjectKey,
    pub attributes: ObjectAttributes,
    pub conditions: WriteConditions,
    pub invocation: Option<Invocation>,
    /// When the request reached this node. It becomes the object's date.
    pub arrival: Instant,
    /// Whether `conditions` do not apply to a current object with the same bytes and attributes.
    pub replaces_identical_object: bool,
    /// Is told how long the transfer of the body has taken.
    pub watch: Option<Arc<RequestWatch>>,
    /// Once it is cancelled, the request publishes only if its key has not changed since it was signed.
    pub client_left: CancellationToken,
    /// Whether the body is read from another object. Two attempts of one call can then differ in it.
    pub is_copy: bool,
    /// Present if the body is a copy of a version of `key` itself.
    pub source: Option<SourceVersion>,
    /// The version that a copy reads, unless its source has no versions. The key's record keeps it for a retry.
    pub source_id: Option<VersionId>,
    /// Is set if the answer may be that of another attempt, which can have copied another source.
    pub is_repeat: Arc<AtomicBool>,
}

/// The version that a copy reads from its own target key. The copy takes effect at its publication,
/// so that fails with `Contended` unless `id` still names this version.
#[derive(Clone, Copy, Debug)]
pub struct SourceVersion {
    /// `None` for the current version.
    pub id: Option<VersionId>,
    pub upload: UploadId,
    /// Whether the copy gets the tags that the version has at the publication.
    pub copies_tags: bool,
}

impl PutRequest {
    /// Returns a request that arrives now, without attributes, conditions or an invocation.
    pub fn new(key: ObjectKey) -> Self {
        Self {
            key,
            attributes: ObjectAttributes::default(),
            conditions: WriteConditions::default(),
            invocation: None,
            arrival: Instant::now(),
            replaces_identical_object: false,
            watch: None,
            client_left: CancellationToken::new(),
            is_copy: false,
            source: None,
            source_id: None,
            is_repeat: Arc::default(),
        }
    }
}

/// One entry of the part list of a Complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedPart {
    pub number: PartNumber,
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
}

impl From<&PartInfo> for ListedPart {
    fn from(part: &PartInfo) -> Self {
        Self { number: part.number, md5: part.md5, checksum: part.checksum.clone() }
    }
}

#[derive(Clone, Debug)]
pub struct CompleteRequest {
    pub key: ObjectKey,
    pub upload_id: UploadId,
    pub parts: Vec<ListedPart>,
    /// The minimum size of every part but the last.
    pub min_part_size: u64,
    pub expected_size: Option<u64>,
    /// The composite or full-object checksum, without a `-N` suffix.
    pub expected_checksum: Option<Checksum>,
    pub expected_checksum_type: Option<ChecksumType>,
    pub conditions: WriteConditions,
    /// Refuses an upload that is recorded as created by another access key than this one.
    pub required_creator: Option<String>,
    /// Once it is cancelled, the request publishes only if its key has not been written since it was signed.
    pub client_left: CancellationToken,
    /// The object that the request has found current and signed earlier. It starts unset.
    pub preceding_write: Arc<OnceLock<UploadId>>,
    /// If the conditions refuse one of its attempts, no other publishes.
    pub invocation: Option<Invocation>,
    /// The access key of the request. Nothing is published once it is revoked.
    pub signer: Option<String>,
    /// Moves to its secondary pool before any shard is rebuilt.
    pub permit: Option<Arc<TransferablePermit>>,
}

impl CompleteRequest {
    /// Returns a request without a minimum part size, expected values or conditions.
    pub fn new(key: ObjectKey, upload_id: UploadId, parts: Vec<ListedPart>) -> Self {
        Self {
            key,
            upload_id,
            parts,
            min_part_size: 0,
            expected_size: None,
            expected_checksum: None,
            expected_checksum_type: None,
            conditions: WriteConditions::default(),
            required_creator: None,
            client_left: CancellationToken::new(),
            preceding_write: Arc::default(),
            invocation: None,
            signer: None,
            permit: None,
        }
    }

    /// Returns the memory of the part list, of which the caller and the gateway each have a copy.
    pub fn estimate_retained_bytes(&self) -> u32 {
        const MAX_DIGEST_ALLOCATION: usize = 64;
        (2 * self.parts.len() * (size_of::<ListedPart>() + MAX_DIGEST_ALLOCATION)) as u32
    }
}

/// The parts of a multipart upload that has not ended.
#[derive(Clone, Debug)]
pub struct UploadParts {
    /// What CreateMultipartUpload declared.
    pub checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
    /// The winning attempt of every readable part, in ascending part number.
    pub parts: Vec<PartInfo>,
}
