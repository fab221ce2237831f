//! What a client reveals about itself.

use http::HeaderMap;

use super::headers::HeaderMapExt;

const OTHER_AWS_AGENTS: [&str; 4] = ["Botocore/", "aws-cli/", "aws-sdk-go", "rclone/"];

/// The clients that need special treatment; see `docs/clients.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// The transfer client of the AWS Common Runtime.
    Crt,
    JavaSdk,
    RustSdk,
    /// Another SDK of AWS that finds an error in the body of any 200, or rclone, which uses one.
    OtherAwsSdk,
    /// Any further SDK of AWS, or a client without `User-Agent`, such as s3cmd. It finds an error in
    /// the body of a Complete's 200.
    ChecksComplete,
    /// Includes minio-go, which overlooks that error in a copy, and minio-py, which does in a Complete.
    /// The SDK for JavaScript looks for it only in the first 3,000 bytes.
    Other,
}

impl ClientKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        match headers.get_text("user-agent") {
            Ok(Some(agent)) if agent.contains("minio-go") => Self::Other,
            Ok(Some(agent)) if agent.contains("aws-sdk-js") => Self::Other,
            Ok(Some(agent)) if agent.contains("CRTS3NativeClient") => Self::Crt,
            Ok(Some(agent)) if agent.contains("aws-sdk-rust") => Self::RustSdk,
            Ok(Some(agent)) if agent.contains("aws-sdk-java") => Self::JavaSdk,
            Ok(Some(agent)) if OTHER_AWS_AGENTS.iter().any(|it| agent.contains(it)) => {
                Self::OtherAwsSdk
            }
            Ok(Some(agent)) if agent.contains("aws-sdk-") => Self::ChecksComplete,
            Ok(None) => Self::ChecksComplete,
            _ => Self::Other,
        }
    }

    /// Returns whether the client is known to notice an error that follows status 200.
    pub fn handles_late_error(self, is_copy: bool) -> bool {
        match self {
            Self::Crt | Self::JavaSdk | Self::RustSdk | Self::OtherAwsSdk => true,
            Self::ChecksComplete => !is_copy,
            Self::Other => false,
        }
    }
}

/// What is known about the `amz-sdk-invocation-id` of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvocationIdKind {
    /// Two calls never share an id.
    Random,
    /// Forked processes draw the same ids. The retry of a new call whose first attempt was lost
    /// would look like the retry of an old call.
    Repeating,
    Unknown,
}

impl InvocationIdKind {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        const RANDOM_ID_AGENTS: [&str; 12] = [
            "Botocore/",
            "aws-cli/",
            "aws-sdk-dotnet",
            "aws-sdk-go-v2",
            "aws-sdk-java",
            "aws-sdk-js",
            "aws-sdk-kotlin",
            "aws-sdk-ruby",
            "aws-sdk-rust",
            "aws-sdk-swift",
            "CRTS3NativeClient",
            "rclone/",
        ];
        match headers.get_text("user-agent") {
            Ok(Some(agent)) if agent.contains("aws-sdk-cpp") => Self::Repeating,
            Ok(Some(agent)) if RANDOM_ID_AGENTS.iter().any(|it| agent.contains(it)) => Self::Random,
            _ => Self::Unknown,
        }
    }
}

/// Returns whether the client is boto3, the AWS CLI or another user of botocore.
pub fn is_botocore(headers: &HeaderMap) -> bool {
    let agent = headers.get_text("user-agent").ok().flatten().unwrap_or_default();
    agent.contains("Botocore/") || agent.contains("aws-cli/")
}

/// Returns whether the client is known to be able to retry a PutObject, which it is not if the body is
/// a stream. One that states a digest in a header has read the body before, so that is no stream.
pub fn can_resend_body(headers: &HeaderMap) -> bool {
    let has_sha256 = (headers.get("x-amz-content-sha256"))
        .is_some_and(|hash| hash.as_bytes().iter().all(u8::is_ascii_hexdigit));
    has_sha256
        || headers.contains_key("content-md5")
        || !headers.contains_key("user-agent")
        || has_any_agent(headers, &["Botocore/", "aws-cli/"])
}

/// Returns whether the client compares listed dates with times of files that it has truncated to seconds.
pub fn needs_whole_seconds(headers: &HeaderMap) -> bool {
    has_any_agent(headers, &["aws-cli/", "rclone/"])
}

fn has_any_agent(headers: &HeaderMap, names: &[&str]) -> bool {
    let agent = headers.get_text("user-agent").ok().flatten().unwrap_or_default();
    names.iter().any(|name| agent.contains(name))
}

/// Returns the attempt in `amz-sdk-request: attempt=2; max=3`.
pub fn find_attempt_number(headers: &HeaderMap) -> Option<u32> {
    let fields = headers.get_text("amz-sdk-request").ok()??;
    fields.split(';').find_map(|field| field.trim().strip_prefix("attempt=")?.parse().ok())
}

/// Like [`find_attempt_number`], but 1 if the client sends none.
pub fn get_attempt_number(headers: &HeaderMap) -> u32 {
    find_attempt_number(headers).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_clients_handle_a_late_error() {
        for (agent, expected_for_complete, expected_for_copy) in [
            (Some("rclone/v1.73.3"), true, true),
            (Some("aws-sdk-cpp/1.11.920"), true, false),
            (None, true, false),
            (Some("aws-sdk-js/3.901.0"), false, false),
            (Some("MinIO (Linux; x86_64) minio-py/7.2.20"), false, false),
            (Some("MinIO (linux; amd64) minio-go/v7.0.90"), false, false),
            (Some("curl/8.5.0"), false, false),
        ] {
            let header = agent.map(|agent| (http::header::USER_AGENT, agent.parse().unwrap()));
            let kind = ClientKind::from_headers(&HeaderMap::from_iter(header));
            assert_eq!(kind.handles_late_error(false), expected_for_complete, "{agent:?}");
            assert_eq!(kind.handles_late_error(true), expected_for_copy, "{agent:?}");
        }
    }

    #[test]
    fn clients_are_recognized() {
        for (agent, expected) in [
            ("aws-sdk-java/2.31.0 md/io#sync md/http#Apache ua/2.1", ClientKind::JavaSdk),
            ("aws-sdk-java/2.31.0 md/http#s3crt CRTS3NativeClient/0.1.x", ClientKind::Crt),
            ("aws-sdk-rust/1.3.5 os/linux", ClientKind::RustSdk),
            ("Boto3/1.40.0 md/Botocore#1.40.0 Botocore/1.40.0", ClientKind::OtherAwsSdk),
            ("MinIO (linux; amd64) minio-go/v7.0.90 aws-cli/1", ClientKind::Other),
            ("curl/8.5.0", ClientKind::Other),
        ] {
            let headers =
                HeaderMap::from_iter([(http::header::USER_AGENT, agent.parse().unwrap())]);
            assert_eq!(ClientKind::from_headers(&headers), expected, "{agent}");
        }
    }
}
