//! Why an operation failed.

use std::time::Duration;

use barrow_types::encoding::DecodeError;
use barrow_types::{PartNumber, SetId, VersionId, WRITE_QUORUM};
use serde::{Deserialize, Serialize};

/// Why an operation failed. Only [`OutcomeUnknown`](Self::OutcomeUnknown) may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("set {} has {available_count} usable disks, but {required_count} are required", set.0)]
    NoQuorum { set: SetId, available_count: usize, required_count: usize },
    #[error(
        "the object is lost: the disks of set {} have too few of its shards. Run `barrow admin \
         salvage` with old disks, or upload the object again; `barrow admin at-risk` \
         lists all lost objects",
        set.0
    )]
    ObjectLost { set: SetId },
    #[error("the disks of set {} have {delay_seconds} s of earlier writes to do", set.0)]
    SetBusy { set: SetId, delay_seconds: u64 },
    #[error("a concurrent request on the same key interfered")]
    Contended,
    #[error("the outcome is unknown: this or an earlier attempt may have taken effect")]
    OutcomeUnknown,
    #[error(
        "part {number} has other content from a request that may be newer; send this one again"
    )]
    StalePart { number: PartNumber },
    #[error("too many disks of set {} are full", set.0)]
    StorageFull { set: SetId },
    /// The request's body failed, and retains the cause.
    #[error("the request body was not accepted")]
    Body,
    #[error("a stored record is unreadable: {reason}")]
    UnreadableRecord { reason: String },

    #[error("the bucket does not exist")]
    NoSuchBucket,
    #[error("the bucket contains objects, versions or delete markers")]
    BucketNotEmpty,
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("the upload does not exist; it may have been completed or aborted")]
    NoSuchUpload,
    #[error("the key already has {limit} unfinished multipart uploads; complete or abort one")]
    TooManyUploads { limit: usize },
    #[error("the key's current object does not meet the request's conditions")]
    PreconditionFailed,
    #[error("the part list is empty")]
    EmptyPartList,
    #[error("part {number} is listed after part {previous}, but part numbers must ascend")]
    InvalidPartOrder { number: PartNumber, previous: PartNumber },
    #[error("part {number} {defect}")]
    InvalidPart { number: PartNumber, defect: PartDefect },
    #[error("part {number} has {size} bytes, but every part except the last needs {minimum}")]
    PartTooSmall { number: PartNumber, size: u64, minimum: u64 },
    #[error("the listed parts have {actual} bytes, but the request expects {expected}")]
    SizeMismatch { expected: u64, actual: u64 },
    #[error("the object's checksum or checksum type differs from that in the request")]
    ChecksumMismatch,
    #[error("an earlier request with the same amz-sdk-invocation-id has stored other content")]
    InvocationReused,
    #[error("another access key created the upload, and this one lacks the overwrite right")]
    OtherCreator,
    #[error("the version does not exist")]
    NoSuchVersion,
    #[error("the version {version} of the key is a delete marker")]
    DeleteMarker { version: VersionId, is_named: bool },
    #[error("object lock protects the version with a retention or a legal hold")]
    Locked,
    #[error("the bucket does not have object lock")]
    ObjectLockDisabled,
    #[error("a bucket with object lock or replication rules must have versioning enabled")]
    ObjectLockNeedsVersioning,
    #[error(
        "concurrent requests interfered with {operation} in all {attempt_count} attempts, for \
         {elapsed:.1?}"
    )]
    RetryTimeout { operation: String, attempt_count: u32, elapsed: Duration },
    #[error("data changed in the memory of this node before it was stored")]
    DamagedInMemory,
    #[error(
        "versioning is suspended, so the key's noncurrent null version would be removed; that needs \
         the overwrite right for a write, and delete_version for a deletion"
    )]
    NullVersionProtected,
    #[error("a defect in Barrow would have violated an invariant of the {format}: {invariant}")]
    InvariantViolated { format: String, invariant: String },
    #[error("the access key {key_id} is revoked")]
    RevokedKey { key_id: String },
    #[error("disk {disk} does not answer: {reason}")]
    DiskUnreachable { disk: String, reason: String },
    /// Only the gateway of a client's request creates it, so no other node receives it.
    #[error("a request that was signed later has changed the key or bucket; send this one again")]
    StaleRequest,
    /// Like [`Self::StaleRequest`], it is never sent to another node.
    #[error("the disks did not answer within the timeout")]
    Timeout,
    /// Only the gateway of a client's request creates it.
    #[error(
        "the access key {key_id} is suspended, because a reset may have lost its revocation; the \
         key of that reset must first run `barrow admin salvage --end-suspension`"
    )]
    SuspendedKey { key_id: String },
    /// Only the gateway of a request creates it.
    #[error(
        "the version's retention has ended by the wall clocks, but they may have jumped during a \
         restart of its set; retry in 5 minutes, or run `barrow admin confirm-clock`"
    )]
    RetentionUncertain,
    /// Only the gateway of a request creates it.
    #[error("too many requests of this node already wait for rebuilds, disks or contended keys")]
    NoPermit,
    /// Only the gateway of a ListParts creates it.
    #[error(
        "some parts have too few readable shards; retry, or upload the parts {numbers:?} again"
    )]
    UnreadableParts { numbers: Vec<PartNumber> },
    /// Only the gateway of a request creates it.
    #[error("the access key {key_id} has expired")]
    ExpiredKey { key_id: String },
    /// Only the gateway of a request creates it.
    #[error("the clocks of this node cannot tell whether the access key {key_id} has expired")]
    UnknownKeyExpiry { key_id: String },
    /// Only the gateway of a request creates it.
    #[error("the access key {key_id} is encrypted with a cluster secret that is no longer in use")]
    UndecryptableKey { key_id: String },
    /// Only the gateway of a request creates it.
    #[error("the bucket has a quota, and set {} has not reported how much of it is used", set.0)]
    UnknownQuotaUsage { set: SetId },
}

impl StoreError {
    pub fn from_write_quorum(set: SetId, available_count: usize) -> Self {
        Self::NoQuorum { set, available_count, required_count: WRITE_QUORUM }
    }

    /// Returns whether a lock or a condition has prevented a deletion.
    pub fn is_deletion_refusal(&self) -> bool {
        matches!(self, Self::Locked | Self::RetentionUncertain | Self::PreconditionFailed)
    }

    /// Returns whether the operation had no effect, and may succeed if it is repeated unchanged.
    pub fn is_transient(&self) -> bool {
        use StoreError::{Contended, NoQuorum, RetryTimeout, SetBusy, Timeout};
        matches!(
            self,
            NoQuorum { .. }
                | SetBusy { .. }
                | Contended
                | RetryTimeout { .. }
                | Timeout
                | Self::UnreadableParts { .. }
                | Self::UnknownQuotaUsage { .. }
        )
    }
}

/// Why Complete cannot use a listed part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PartDefect {
    #[error("has not been uploaded")]
    Missing,
    #[error("has a different ETag")]
    WrongETag,
    #[error("has a different checksum")]
    WrongChecksum,
    #[error("has no checksum of the upload's algorithm")]
    MissingChecksum,
    #[error("has lost more than 4 shards and must be uploaded again")]
    Lost,
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::UnreadableRecord { reason: error.to_string() }
    }
}
