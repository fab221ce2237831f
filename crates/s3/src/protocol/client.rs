//! The table of S3 clients whose behaviour is known, and which `User-Agent` identifies each.
//!
//! A proxy can rewrite or remove that header, so no guarantee may depend on it. A client that is not
//! in the table gets [`UNKNOWN`]: the answer that cannot lose data, and otherwise that of Amazon S3.
//! Every other profile departs from it only where the client's source code shows that to be safe.
//! `docs/clients.md` has the same table for users, and `journal/client-profiles.md` the evidence.

use std::time::Duration;

use barrow_protocol::records::IdReuse;
use http::HeaderMap;

use super::headers::HeaderMapExt;
use crate::error::{ErrorCode, S3Error};
use crate::pools::SHORT_QUEUE_TIMEOUT;

/// Below the 6 s after which the SDK for Rust abandons a body that is not being read.
const RUST_SDK_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// The CRT client abandons a request after 31 s without a response.
pub const EARLY_STATUS_DELAY: Duration = Duration::from_secs(25);
/// Below the 15 s after which the s3fs of fsspec abandons a request without a response.
const FSSPEC_TIMEOUT: Duration = Duration::from_secs(10);
/// The CRT client counts an interim response as progress, and restarts its timeout of 30 s.
const CRT_INTERIM_INTERVAL: Duration = Duration::from_secs(10);
/// Below the 30 s after which the SDK for Java abandons a silent connection.
const JAVA_INTERIM_INTERVAL: Duration = Duration::from_secs(20);

/// Everything in which the answer to a request depends on its client.
#[derive(Debug, PartialEq, Eq)]
pub struct ClientProfile {
    /// Whether two calls can have the same `amz-sdk-invocation-id`.
    pub id_reuse: IdReuse,
    /// It finds an `<Error>` in the body of a response with status 200, so it can get an early 200.
    pub detects_late_errors: bool,
    /// The time after which a long request gets its early 200.
    pub early_status_delay: Duration,
    /// It retries a call whose early 200 has ended too soon only if that had a `Content-Length`.
    pub needs_early_length: bool,
    /// It reads the errors of single keys in the result of DeleteObjects.
    pub reads_deletion_errors: bool,
    /// The longest time between the `100 Continue` responses that keep a long request alive.
    /// `None` if the client takes one for the final response.
    pub max_interim_interval: Option<Duration>,
    /// How long a part, object or copy may wait for a permit before the client would time out.
    pub max_queue_time: Duration,
    /// How long it waits for the server to read a body, if that is less than `max_queue_time`. Its
    /// retries then follow each other so quickly that the server must delay their refusals.
    pub max_unread_body_time: Option<Duration>,
    /// It can send any body again, because it takes none from a stream.
    pub resends_bodies: bool,
    /// It is the transfer client of the AWS Common Runtime, which differs from HTTP clients in its
    /// attempt numbers, its response timeout for parts and its HEAD requests with a range.
    pub is_crt: bool,
    /// It does not decode RFC 2047 in user metadata, and can send bytes above 127 in a header.
    pub needs_raw_metadata: bool,
    /// It compares the milliseconds of listed dates, and so notices a replacement within one second.
    pub compares_milliseconds: bool,
    /// It decodes the `Prefix` in the result of ListObjects with `encoding-type=url`.
    pub decodes_listed_prefix: bool,
    /// It takes a listing that fails for an empty one, unless the code is `AccessDenied`.
    pub needs_access_denied: bool,
    /// It recognizes the names of standard headers only as Amazon S3 spells them.
    pub needs_header_case: bool,
    /// Applies instead if the request has passed an HTTP proxy.
    pub behind_proxy: Option<&'static Self>,
}

const UNKNOWN: ClientProfile = ClientProfile {
    id_reuse: IdReuse::Unknown,
    detects_late_errors: false,
    early_status_delay: EARLY_STATUS_DELAY,
    needs_early_length: false,
    reads_deletion_errors: true,
    max_interim_interval: Some(Duration::MAX),
    max_queue_time: Duration::MAX,
    max_unread_body_time: None,
    resends_bodies: false,
    is_crt: false,
    needs_raw_metadata: false,
    compares_milliseconds: false,
    decodes_listed_prefix: true,
    needs_access_denied: false,
    needs_header_case: false,
    behind_proxy: None,
};

/// This is s3cmd, or any client behind a proxy that removes the header.
const WITHOUT_USER_AGENT: ClientProfile = ClientProfile {
    reads_deletion_errors: false,
    max_interim_interval: None,
    resends_bodies: true,
    ..UNKNOWN
};

const UNIQUE_IDS: ClientProfile = ClientProfile { id_reuse: IdReuse::Never, ..UNKNOWN };
const AWS_SDK: ClientProfile = ClientProfile { detects_late_errors: true, ..UNIQUE_IDS };
const BOTOCORE: ClientProfile =
    ClientProfile { resends_bodies: true, decodes_listed_prefix: false, ..AWS_SDK };

/// The CRT client detects a late error, but the program around it may discard that: the SDK for Java
/// did until June 2026. Its ids can come from that program too.
const CRT: ClientProfile = ClientProfile {
    max_interim_interval: Some(CRT_INTERIM_INTERVAL),
    max_queue_time: SHORT_QUEUE_TIMEOUT,
    is_crt: true,
    ..UNKNOWN
};
const BOTOCORE_CRT: ClientProfile =
    ClientProfile { max_queue_time: SHORT_QUEUE_TIMEOUT, is_crt: true, ..BOTOCORE };

/// The Netty client takes `100 Continue` for the final response.
const JAVA: ClientProfile = ClientProfile {
    needs_early_length: true,
    max_interim_interval: None,
    max_queue_time: SHORT_QUEUE_TIMEOUT,
    ..AWS_SDK
};
/// These clients never retry an early 200 that ends too soon, so `100 Continue` keeps them waiting
/// instead. nginx takes that for the final response.
const JAVA_SYNCHRONOUS: ClientProfile = ClientProfile {
    detects_late_errors: false,
    max_interim_interval: Some(JAVA_INTERIM_INTERVAL),
    behind_proxy: Some(&JAVA),
    ..JAVA
};
/// It does not retry the late error of a copy.
const JAVA_VERSION_1: ClientProfile = ClientProfile {
    needs_header_case: true,
    behind_proxy: Some(&ClientProfile { needs_header_case: true, ..JAVA }),
    ..JAVA_SYNCHRONOUS
};

/// A row applies if each of its names starts a product in `User-Agent`, in any case. The first such
/// row wins, so the clients that overlook late errors precede those that detect them.
const PROFILES: &[(&[&str], ClientProfile)] = &[
    (&["CRTS3NativeClient", "aws-sdk-java"], ClientProfile { id_reuse: IdReuse::Never, ..CRT }),
    (&["CRTS3NativeClient", "aws-cli/"], BOTOCORE_CRT),
    (&["CRTS3NativeClient", "botocore/"], BOTOCORE_CRT),
    (&["CRTS3NativeClient"], CRT),
    // mc is built on it.
    (
        &["minio-go"],
        ClientProfile { needs_raw_metadata: true, compares_milliseconds: true, ..UNKNOWN },
    ),
    (
        &["aws-sdk-cpp"],
        ClientProfile {
            id_reuse: IdReuse::AfterFork,
            max_queue_time: SHORT_QUEUE_TIMEOUT,
            ..UNKNOWN
        },
    ),
    (&["aws-sdk-dotnet"], UNIQUE_IDS),
    (&["aws-sdk-js"], UNIQUE_IDS),
    (&["aws-sdk-ruby"], UNIQUE_IDS),
    (&["aws-cli/"], BOTOCORE),
    // The s3fs of fsspec is built on it, and adds no name of its own.
    (
        &["aiobotocore/"],
        ClientProfile {
            early_status_delay: FSSPEC_TIMEOUT,
            max_queue_time: FSSPEC_TIMEOUT,
            ..BOTOCORE
        },
    ),
    (&["botocore/"], BOTOCORE),
    (&["rclone/"], ClientProfile { needs_raw_metadata: true, ..AWS_SDK }),
    (&["aws-sdk-go-v2"], AWS_SDK),
    // Version 1 sends no ids. s5cmd is built on it, and adds no name of its own.
    (
        &["aws-sdk-go/"],
        ClientProfile {
            detects_late_errors: true,
            compares_milliseconds: true,
            needs_access_denied: true,
            ..UNKNOWN
        },
    ),
    (&["aws-sdk-java/1."], JAVA_VERSION_1),
    (&["aws-sdk-java", "md/io#sync"], JAVA_SYNCHRONOUS),
    (&["aws-sdk-java", "io/sync"], JAVA_SYNCHRONOUS),
    (&["aws-sdk-java"], JAVA),
    (&["aws-sdk-kotlin"], AWS_SDK),
    (&["aws-sdk-swift"], AWS_SDK),
    (
        &["aws-sdk-rust"],
        ClientProfile {
            id_reuse: IdReuse::AfterFork,
            max_unread_body_time: Some(RUST_SDK_QUEUE_TIMEOUT),
            ..AWS_SDK
        },
    ),
];

impl ClientProfile {
    pub fn from_headers(headers: &HeaderMap) -> &'static Self {
        let user_agent = headers.join_values("user-agent");
        if user_agent.is_empty() {
            return &WITHOUT_USER_AGENT;
        }
        let products: Vec<_> = user_agent.split(|byte| b" \t,;()".contains(byte)).collect();
        let has_product = |name: &&str| {
            let mut prefixes = products.iter().filter_map(|product| product.get(..name.len()));
            prefixes.any(|prefix| prefix.eq_ignore_ascii_case(name.as_bytes()))
        };
        let row = PROFILES.iter().find(|(names, _)| names.iter().all(has_product));
        let profile = row.map_or(&UNKNOWN, |(_, profile)| profile);
        profile.behind_proxy.filter(|_| has_passed_proxy(headers)).unwrap_or(profile)
    }

    /// Gives a refusal of the client's credentials a code that it understands.
    pub fn adapt_error(&self, error: S3Error) -> S3Error {
        use ErrorCode::*;
        match error.code {
            InvalidAccessKeyId | SignatureDoesNotMatch | RequestTimeTooSkewed
                if self.needs_access_denied =>
            {
                S3Error { code: AccessDenied, ..error }
            }
            _ => error,
        }
    }
}

/// For a client that always sends `Connection: keep-alive`, which no HTTP proxy may pass on.
fn has_passed_proxy(headers: &HeaderMap) -> bool {
    !headers.join_values("connection").eq_ignore_ascii_case(b"keep-alive")
        || ["forwarded", "via", "x-forwarded-for"].iter().any(|&name| headers.contains_key(name))
}

/// Returns whether the client is known to be able to retry a PutObject, which it is not if the body is
/// a stream. One that states a digest in a header has read the body before, so that is no stream.
pub fn can_resend_body(headers: &HeaderMap) -> bool {
    let has_sha256 = (headers.get("x-amz-content-sha256"))
        .is_some_and(|hash| hash.as_bytes().iter().all(u8::is_ascii_hexdigit));
    has_sha256
        || headers.contains_key("content-md5")
        || ClientProfile::from_headers(headers).resends_bodies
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
    use http::HeaderValue;
    use http::header::USER_AGENT;

    use super::*;

    fn find_profile(user_agent: impl AsRef<[u8]>) -> &'static ClientProfile {
        let value = HeaderValue::from_bytes(user_agent.as_ref()).unwrap();
        ClientProfile::from_headers(&HeaderMap::from_iter([(USER_AGENT, value)]))
    }

    #[test]
    fn clients_get_the_guarantees_that_their_source_permits() {
        use IdReuse::{AfterFork, Never, Unknown};
        for (user_agent, expected_id_reuse, detects_late_errors) in [
            ("Boto3/1.45.11 md/Botocore#1.45.11 ua/2.1 Botocore/1.45.11", Never, true),
            ("aiobotocore/3.12.0 md/Botocore#1.45.11 ua/2.1 botocore/1.45.11", Never, true),
            ("aws-cli/2.36.47 md/awscrt#0.36.2 CRTS3NativeClient/0.1.x", Never, true),
            ("aws-sdk-java/2.31.0 md/io#sync md/http#Apache ua/2.1", Never, true),
            ("Hadoop 3.3.6, aws-sdk-java/1.12.367 Linux/6.1", Never, true),
            ("aws-sdk-java/2.31.0 md/http#s3crt CRTS3NativeClient/0.1.x", Never, false),
            ("aws-sdk-cpp/1.11.920 CRTS3NativeClient/0.1.x", Unknown, false),
            ("aws-sdk-cpp/1.11.920 ua/2.1", AfterFork, false),
            ("aws-sdk-rust/1.3.5 os/linux", AfterFork, true),
            ("aws-sdk-go/1.44.298 (go1.22; linux; amd64)", Unknown, true),
            ("aws-sdk-go-v2/1.39.0 ua/2.1", Never, true),
            ("aws-sdk-js/3.901.0 ua/2.1", Never, false),
            ("aws-sdk-ruby3/3.233.0 ua/2.1", Never, false),
            ("rclone/v1.73.3", Never, true),
            ("MinIO (linux; amd64) minio-go/v7.0.90 aws-cli/1", Unknown, false),
            ("", Unknown, false),
        ] {
            let profile = find_profile(user_agent);
            assert_eq!(profile.id_reuse, expected_id_reuse, "{user_agent}");
            assert_eq!(profile.detects_late_errors, detects_late_errors, "{user_agent}");
        }
    }

    #[test]
    fn synchronous_java_client_gets_an_early_200_only_behind_a_proxy() {
        for (user_agent, is_synchronous) in [
            ("aws-sdk-java/2.57.12 md/io#sync md/http#Apache5", true),
            ("aws-sdk-java/2.17.1 io/sync http/Apache", true),
            ("Hadoop 3.3.6, aws-sdk-java/1.12.367", true),
            ("aws-sdk-java/2.57.12 md/io#async md/http#NettyNio", false),
        ] {
            for (connection, other_name, is_direct) in [
                ("Keep-Alive", "host", true),
                ("close", "host", false),
                ("keep-alive", "via", false),
            ] {
                let mut headers = HeaderMap::new();
                headers.insert(USER_AGENT, HeaderValue::from_static(user_agent));
                headers.insert("connection", HeaderValue::from_static(connection));
                headers.insert(other_name, HeaderValue::from_static("name"));
                let profile = ClientProfile::from_headers(&headers);
                let has_interim = profile.max_interim_interval.is_some();
                assert_eq!(has_interim, is_synchronous && is_direct, "{headers:?}");
                assert_eq!(profile.detects_late_errors, !has_interim, "{headers:?}");
            }
        }
    }

    #[test]
    fn name_counts_only_at_the_start_of_a_product() {
        for user_agent in [
            &b"object_store/0.14.2"[..],
            b"MinIO (Linux; x86_64) minio-py/7.2.20",
            b"aws-sdk-future/1.0",
            b"not-rclone/1.0 app/aws-sdk-java",
            b"\xff\xfe",
        ] {
            assert_eq!(find_profile(user_agent), &UNKNOWN, "{user_agent:?}");
        }
        assert_eq!(find_profile(b"caf\xe9,AWS-CLI/2"), &BOTOCORE);
    }
}
