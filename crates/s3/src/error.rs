//! S3's error codes, and the mapping of the other crates' errors to them.

use std::borrow::Cow;

use ErrorCode::*;
use futures::future::{BoxFuture, Shared};
use http::{HeaderName, StatusCode};

pub type Result<T, E = S3Error> = std::result::Result<T, E>;

/// Each name is the `<Code>` that the client receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum ErrorCode {
    AccessControlListNotSupported,
    AccessDenied,
    AccessForbidden,
    AuthorizationHeaderMalformed,
    AuthorizationQueryParametersError,
    BadDigest,
    BadRequest,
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
    NoSuchPublicAccessBlockConfiguration,
    NoSuchTagSet,
    NoSuchUpload,
    NoSuchVersion,
    NoSuchWebsiteConfiguration,
    NotImplemented,
    ObjectLockConfigurationNotFoundError,
    OwnershipControlsNotFoundError,
    PreconditionFailed,
    QuotaExceeded,
    ReplicationConfigurationNotFoundError,
    RequestHeaderSectionTooLarge,
    RequestTimeTooSkewed,
    RequestTimeout,
    ServerSideEncryptionConfigurationNotFoundError,
    ServiceUnavailable,
    SignatureDoesNotMatch,
    SlowDown,
    XAmzContentSHA256Mismatch,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Into<String>) -> S3Error {
        S3Error {
            code: self,
            message: shorten_text(&message.into()).into_owned(),
            headers: Vec::new(),
            details: Vec::new(),
            is_stale: false,
            response_end: None,
        }
    }
}

/// Omits the middle of a long `text`, which may quote megabytes of a request.
pub(crate) fn shorten_text(text: &str) -> Cow<'_, str> {
    const MAX_LENGTH: usize = 4096;
    if text.len() <= MAX_LENGTH {
        return text.into();
    }
    let prefix = &text[..text.floor_char_boundary(MAX_LENGTH / 2)];
    let suffix = &text[text.ceil_char_boundary(text.len() - MAX_LENGTH / 2)..];
    format!("{prefix}[...]{suffix}").into()
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{code}: {message}")]
pub struct S3Error {
    pub code: ErrorCode,
    pub message: String,
    pub(crate) headers: Vec<(HeaderName, String)>,
    /// The name and text of further elements of the error document.
    pub(crate) details: Vec<(&'static str, String)>,
    /// Whether a retry succeeds only with a later signature.
    pub(crate) is_stale: bool,
    /// Whitespace extends the response until this is ready, which delays the client's next attempt.
    pub(crate) response_end: Option<Shared<BoxFuture<'static, ()>>>,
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
            | AccessForbidden
            | InvalidAccessKeyId
            | InvalidChunkSizeError
            | QuotaExceeded
            | RequestTimeTooSkewed
            | SignatureDoesNotMatch => StatusCode::FORBIDDEN,
            NoSuchBucket
            | NoSuchBucketPolicy
            | NoSuchCORSConfiguration
            | NoSuchKey
            | NoSuchLifecycleConfiguration
            | NoSuchObjectLockConfiguration
            | NoSuchPublicAccessBlockConfiguration
            | NoSuchTagSet
            | NoSuchUpload
            | NoSuchVersion
            | NoSuchWebsiteConfiguration
            | ObjectLockConfigurationNotFoundError
            | OwnershipControlsNotFoundError
            | ReplicationConfigurationNotFoundError
            | ServerSideEncryptionConfigurationNotFoundError => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            BucketAlreadyOwnedByYou | BucketNotEmpty | InvalidBucketState => StatusCode::CONFLICT,
            MissingContentLength => StatusCode::LENGTH_REQUIRED,
            PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            InvalidRange => StatusCode::RANGE_NOT_SATISFIABLE,
            RequestHeaderSectionTooLarge => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            InternalError => StatusCode::INTERNAL_SERVER_ERROR,
            NotImplemented => StatusCode::NOT_IMPLEMENTED,
            ServiceUnavailable | SlowDown => StatusCode::SERVICE_UNAVAILABLE,
            InsufficientStorage => StatusCode::INSUFFICIENT_STORAGE,
            _ => StatusCode::BAD_REQUEST,
        }
    }
}
