//! What a client reveals about itself. It never affects the outcome of a request.

use http::HeaderMap;

use super::headers::HeaderMapExt;

/// The clients that need special treatment; see `docs/clients.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// The transfer client of the AWS Common Runtime.
    Crt,
    JavaSdk,
    RustSdk,
    Other,
}

impl ClientKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        match headers.get_text("user-agent") {
            Ok(Some(agent)) if agent.contains("CRTS3NativeClient") => Self::Crt,
            Ok(Some(agent)) if agent.contains("aws-sdk-rust") => Self::RustSdk,
            Ok(Some(agent)) if agent.contains("aws-sdk-java") => Self::JavaSdk,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_with_short_timeouts_are_recognized() {
        for (agent, expected) in [
            ("aws-sdk-java/2.31.0 md/io#sync md/http#Apache ua/2.1", ClientKind::JavaSdk),
            ("aws-sdk-java/2.31.0 md/http#s3crt CRTS3NativeClient/0.1.x", ClientKind::Crt),
            ("aws-sdk-rust/1.3.5 os/linux", ClientKind::RustSdk),
            ("Boto3/1.40.0 md/Botocore#1.40.0", ClientKind::Other),
        ] {
            let headers =
                HeaderMap::from_iter([(http::header::USER_AGENT, agent.parse().unwrap())]);
            assert_eq!(ClientKind::from_headers(&headers), expected, "{agent}");
        }
    }
}
