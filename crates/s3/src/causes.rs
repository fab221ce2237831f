//! The S3 error for each failure of the layers below.

use crate::error::ErrorCode::*;
use barrow_admission::Refusal;
use barrow_gateway::WriteError;
use barrow_protocol::StoreError;
use http::HeaderName;

use crate::error::S3Error;
use crate::payload::chunked::ChunkError;
use crate::protocol::versions::{DELETE_MARKER_HEADER, VERSION_HEADER};

impl From<StoreError> for S3Error {
    fn from(error: StoreError) -> Self {
        // Every transient failure is a 500 or 503, because stock clients do not retry a 409.
        let code = match error {
            StoreError::NoQuorum { .. }
            | StoreError::SetBusy { .. }
            | StoreError::UnreadableParts { .. }
            | StoreError::UnknownQuotaUsage { .. }
            | StoreError::Contended
            | StoreError::RetryTimeout { .. }
            | StoreError::Timeout
            | StoreError::RetentionUncertain
            | StoreError::StaleRequest
            | StoreError::StalePart { .. } => ServiceUnavailable,
            StoreError::OutcomeUnknown
            | StoreError::InvariantViolated { .. }
            | StoreError::UnreadableRecord { .. } => InternalError,
            // An old disk can still recover the object, and a 404 would tell a client to forget it.
            StoreError::ObjectLost { .. } => ServiceUnavailable,
            StoreError::NoPermit => SlowDown,
            StoreError::DamagedInMemory => ServiceUnavailable,
            StoreError::StorageFull { .. } => InsufficientStorage,
            StoreError::DiskUnreachable { .. } => ServiceUnavailable,
            StoreError::RevokedKey { .. } | StoreError::SuspendedKey { .. } => InvalidAccessKeyId,
            StoreError::ExpiredKey { .. } | StoreError::UndecryptableKey { .. } => {
                InvalidAccessKeyId
            }
            StoreError::UnknownKeyExpiry { .. } => ServiceUnavailable,
            StoreError::Body => IncompleteBody,
            StoreError::NoSuchBucket => NoSuchBucket,
            StoreError::BucketNotEmpty => BucketNotEmpty,
            StoreError::NoSuchKey => NoSuchKey,
            StoreError::NoSuchUpload => NoSuchUpload,
            StoreError::PreconditionFailed => PreconditionFailed,
            StoreError::EmptyPartList => MalformedXML,
            StoreError::InvalidPartOrder { .. } => InvalidPartOrder,
            StoreError::InvalidPart { .. } => InvalidPart,
            StoreError::PartTooSmall { .. } => EntityTooSmall,
            StoreError::TooManyUploads { .. } | StoreError::SizeMismatch { .. } => InvalidRequest,
            StoreError::ChecksumMismatch => BadDigest,
            StoreError::InvocationReused => InvalidRequest,
            StoreError::OtherCreator | StoreError::NullVersionProtected | StoreError::Locked => {
                AccessDenied
            }
            StoreError::NoSuchVersion => NoSuchVersion,
            StoreError::DeleteMarker { is_named: false, .. } => NoSuchKey,
            StoreError::DeleteMarker { is_named: true, .. } => MethodNotAllowed,
            StoreError::ObjectLockDisabled => InvalidRequest,
            StoreError::ObjectLockNeedsVersioning => InvalidBucketState,
        };
        let mut failure = code.with_message(format!("The request failed because {error}."));
        failure.is_stale = error == StoreError::StaleRequest;
        if let StoreError::DeleteMarker { version, .. } = error {
            failure =
                failure.with_header(HeaderName::from_static(VERSION_HEADER), version.to_string());
        }
        if matches!(code, NoSuchKey | MethodNotAllowed) {
            let is_marker = (error != StoreError::NoSuchKey).to_string();
            failure = failure.with_header(HeaderName::from_static(DELETE_MARKER_HEADER), is_marker);
        }
        failure
    }
}

impl From<WriteError> for S3Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Refused { cause: Some(cause), .. } => Self::from_failed_wait(cause),
            WriteError::Refused { refusal, .. } => refusal.into(),
            WriteError::Failed(error) => error.into(),
        }
    }
}

impl S3Error {
    /// Returns the error of a request that waits out a transient `cause`. Its timeout is a refusal.
    pub(crate) fn from_failed_wait(cause: StoreError) -> Self {
        if cause.is_transient() { Self { code: SlowDown, ..cause.into() } } else { cause.into() }
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Isolated => {
                ServiceUnavailable.with_message(format!("Please try another node: {refusal}."))
            }
            Refusal::QueueFull | Refusal::Timeout => {
                SlowDown.with_message(format!("Please reduce your request rate: {refusal}."))
            }
        }
    }
}

impl From<ChunkError> for S3Error {
    fn from(error: ChunkError) -> Self {
        let code = match error {
            ChunkError::MalformedChunk | ChunkError::Truncated => IncompleteBody,
            ChunkError::ChunkTooSmall => InvalidChunkSizeError,
            ChunkError::MalformedTrailer => MalformedTrailerError,
            ChunkError::SignatureMismatch => SignatureDoesNotMatch,
        };
        code.with_message(error.to_string())
    }
}
