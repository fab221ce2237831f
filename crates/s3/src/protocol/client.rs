//! What a client reveals about itself. It affects only timing, never an answer.

use http::HeaderMap;

use super::headers::HeaderMapExt;

/// The clients whose timeouts need special treatment; see `docs/clients.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// The transfer client of the AWS Common Runtime.
    Crt,
    RustSdk,
    Other,
}

impl ClientKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        match headers.get_text("user-agent") {
            Ok(Some(agent)) if agent.contains("CRTS3NativeClient") => Self::Crt,
            Ok(Some(agent)) if agent.contains("aws-sdk-rust") => Self::RustSdk,
            _ => Self::Other,
        }
    }
}

/// Returns the attempt in `amz-sdk-request: attempt=2; max=3`, or 1 if the client sends none.
pub fn get_attempt_number(headers: &HeaderMap) -> u32 {
    let fields = headers.get_text("amz-sdk-request").ok().flatten().unwrap_or_default();
    let parse_field = |field: &str| field.trim().strip_prefix("attempt=")?.parse().ok();
    fields.split(';').find_map(parse_field).unwrap_or(1)
}
