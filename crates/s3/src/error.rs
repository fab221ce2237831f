//! S3's error codes, and the mapping of the other crates' errors to them.

use barrow_admission::Refusal;
use barrow_protocol::StoreError;
use http::header::RETRY_AFTER;
use http::{HeaderName, StatusCode};

use crate::payload::chunked::ChunkError;
use crate::protocol::versions::{DELETE_MARKER_HEADER, VERSION_HEADER};
use crate::protocol::xml::XmlWriter;
use crate::request::RequestId;
use crate::response::{Response, ResponseExt, respond_with_xml};

pub type Result<T, E = S3Error> = std::result::Result<T, E>;

/// Each name is the `<Code>` that the client receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum ErrorCode {
    AccessControlListNotSupported,
    AccessDenied,
    AuthorizationHeaderMalformed,
    AuthorizationQueryParametersError,
    BadDigest,
    BucketAlreadyOwnedByYou,
    BucketNotEmpty,
    EntityTooLarge,
    EntityTooSmall,
    IncompleteBody,
    InsufficientStorage,
    InternalError,
    InvalidAccessKeyId,
    InvalidArgument,
    InvalidBucketName,
    InvalidBucketState,
    InvalidChunkSizeError,
    InvalidDigest,
    InvalidLocationConstraint,
    InvalidPart,
    InvalidPartOrder,
    InvalidRange,
    InvalidRequest,
    InvalidRetentionPeriod,
    InvalidStorageClass,
    InvalidTag,
    InvalidURI,
    KeyTooLongError,
    MalformedTrailerError,
    MalformedXML,
    MaxMessageLengthExceeded,
    MetadataTooLarge,
    MethodNotAllowed,
    MissingContentLength,
    NoSuchBucket,
    NoSuchBucketPolicy,
    NoSuchCORSConfiguration,
    NoSuchKey,
    NoSuchLifecycleConfiguration,
    NoSuchObjectLockConfiguration,
    NoSuchTagSet,
    NoSuchUpload,
    NoSuchVersion,
    NotImplemented,
    ObjectLockConfigurationNotFoundError,
    PreconditionFailed,
    ReplicationConfigurationNotFoundError,
    RequestTimeTooSkewed,
    RequestTimeout,
    ServerSideEncryptionConfigurationNotFoundError,
    ServiceUnavailable,
    SignatureDoesNotMatch,
    SlowDown,
    XAmzContentSHA256Mismatch,
}

use ErrorCode::*;

impl ErrorCode {
    pub fn with_message(self, message: impl Into<String>) -> S3Error {
        S3Error { code: self, message: message.into(), headers: Vec::new() }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{code}: {message}")]
pub struct S3Error {
    pub code: ErrorCode,
    pub message: String,
    headers: Vec<(HeaderName, String)>,
}

impl S3Error {
    /// `name` is a header or a query parameter.
    pub fn from_invalid_value(name: &str, value: &str) -> Self {
        let name = name.escape_debug();
        InvalidArgument.with_message(format!("{value:?} is not a valid value of {name}."))
    }

    pub fn from_unsupported(feature: impl AsRef<str>) -> Self {
        NotImplemented.with_message(format!("{} is not supported.", feature.as_ref()))
    }

    pub fn with_header(mut self, name: HeaderName, value: String) -> Self {
        self.headers.push((name, value));
        self
    }

    pub fn get_status(&self) -> StatusCode {
        match self.code {
            AccessDenied
            | InvalidAccessKeyId
            | InvalidChunkSizeError
            | RequestTimeTooSkewed
            | SignatureDoesNotMatch => StatusCode::FORBIDDEN,
            NoSuchBucket
            | NoSuchBucketPolicy
            | NoSuchCORSConfiguration
            | NoSuchKey
            | NoSuchLifecycleConfiguration
            | NoSuchObjectLockConfiguration
            | NoSuchTagSet
            | NoSuchUpload
            | NoSuchVersion
            | ObjectLockConfigurationNotFoundError
            | ReplicationConfigurationNotFoundError
            | ServerSideEncryptionConfigurationNotFoundError => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            BucketAlreadyOwnedByYou | BucketNotEmpty | InvalidBucketState => StatusCode::CONFLICT,
            MissingContentLength => StatusCode::LENGTH_REQUIRED,
            PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            InvalidRange => StatusCode::RANGE_NOT_SATISFIABLE,
            InternalError => StatusCode::INTERNAL_SERVER_ERROR,
            NotImplemented => StatusCode::NOT_IMPLEMENTED,
            ServiceUnavailable | SlowDown => StatusCode::SERVICE_UNAVAILABLE,
            InsufficientStorage => StatusCode::INSUFFICIENT_STORAGE,
            _ => StatusCode::BAD_REQUEST,
        }
    }

    pub fn add_elements(&self, xml: &mut XmlWriter) {
        xml.add_element("Code", self.code);
        xml.add_element("Message", &self.message);
    }

    pub(crate) fn to_document(&self, request_id: RequestId) -> XmlWriter {
        let mut xml = XmlWriter::without_namespace("Error");
        self.add_elements(&mut xml);
        xml.add_element("RequestId", request_id);
        xml
    }

    pub(crate) fn into_response(self, request_id: RequestId) -> Response {
        let mut response = respond_with_xml(self.to_document(request_id));
        *response.status_mut() = self.get_status();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            // Some clients honour one, in seconds, and some the other, in milliseconds.
            response.set_header(RETRY_AFTER, 1);
            response.set_header("x-amz-retry-after", 1000);
        }
        self.headers.into_iter().for_each(|(name, value)| response.set_header(name, value));
        response
    }
}

impl From<StoreError> for S3Error {
    fn from(error: StoreError) -> Self {
        // Every transient failure is a 500 or 503, because stock clients do not retry a 409.
        let code = match error {
            StoreError::NoQuorum { .. }
            | StoreError::SetBusy { .. }
            | StoreError::Contended
            | StoreError::StalePart { .. } => ServiceUnavailable,
            StoreError::OutcomeUnknown | StoreError::UnreadableRecord { .. } => InternalError,
            // An old disk can still recover the object, and a 404 would tell a client to forget it.
            StoreError::ObjectLost { .. } => ServiceUnavailable,
            StoreError::StorageFull { .. } => InsufficientStorage,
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
            StoreError::OtherCreator | StoreError::Locked => AccessDenied,
            StoreError::NoSuchVersion => NoSuchVersion,
            StoreError::DeleteMarker { is_named: false, .. } => NoSuchKey,
            StoreError::DeleteMarker { is_named: true, .. } => MethodNotAllowed,
            StoreError::ObjectLockDisabled => InvalidRequest,
            StoreError::ObjectLockNeedsVersioning => InvalidBucketState,
        };
        let mut failure = code.with_message(format!("The request failed because {error}."));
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
