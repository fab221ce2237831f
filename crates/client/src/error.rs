//! Failures of a request, classified by whether a retry can help.

use std::error::Error as _;
use std::time::Duration;

use http::StatusCode;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The server answered with an S3 error. Without a body, `code` is the status's reason phrase.
    #[error("{code} (HTTP {}): {message}", status.as_u16())]
    Service { status: StatusCode, code: String, message: String },
    #[error("cannot connect to {endpoint}: {cause}")]
    Connect { endpoint: String, cause: std::io::Error },
    #[error("connection failed: {}", .0.source().unwrap_or(.0))]
    Transport(#[from] hyper::Error),
    #[error("no byte was transferred for {0:?}")]
    Timeout(Duration),
    #[error("response body differs from the expected content at offset {offset}")]
    ContentMismatch { offset: u64 },
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    #[error("invalid request: {0}")]
    InvalidRequest(#[from] http::Error),
    #[error("{0}")]
    InvalidOption(String),
    #[error(transparent)]
    InvalidConfig(#[from] Box<barrow_config::ConfigError>),
}

impl Error {
    /// Returns the S3 error code, or the name of the variant for a failure on the client's side.
    pub fn get_code(&self) -> &str {
        match self {
            Self::Service { code, .. } => code,
            Self::Connect { .. } => "Connect",
            Self::Transport(_) => "Transport",
            Self::Timeout(_) => "Timeout",
            Self::ContentMismatch { .. } => "ContentMismatch",
            Self::InvalidResponse(_) => "InvalidResponse",
            Self::InvalidRequest(_) => "InvalidRequest",
            Self::InvalidOption(_) => "InvalidOption",
            Self::InvalidConfig(_) => "InvalidConfig",
        }
    }

    pub fn get_status(&self) -> Option<StatusCode> {
        match self {
            Self::Service { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Returns whether a stock client would send the request again.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Service { status, code, .. } => {
                matches!(status.as_u16(), 429 | 500 | 502 | 503 | 504)
                    || matches!(
                        code.as_str(),
                        "RequestTimeout" | "InternalError" | "SlowDown" | "ServiceUnavailable"
                    )
            }
            Self::Connect { .. } | Self::Transport(_) | Self::Timeout(_) => true,
            _ => false,
        }
    }
}
