//! Selects the operation of a request, and refuses what would otherwise be silently ignored.

use Operation::*;
use barrow_types::ObjectKey;
use http::Method;
use http::request::Parts;

use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::{FixedSetting, Operation, StoredSetting};
use crate::protocol::normalization::is_query_header;
use crate::protocol::query::{Query, SUBRESOURCES};
use crate::protocol::values::{parse_keyword, split_list};
use crate::protocol::versions::LOCK_HEADERS;
use crate::protocol::versions::omit_null_version;
use crate::protocol::xml::ACCOUNT_NAME;
use crate::request::Request;

/// Query parameters that never select an operation by themselves.
const ARGUMENT_NAMES: &[&str] = &[
    "AWSAccessKeyId",
    "Expires",
    "Signature",
    "bucket-region",
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "key-marker",
    "list-type",
    "marker",
    "max-buckets",
    "max-keys",
    "max-parts",
    "max-uploads",
    "part-number-marker",
    "partNumber",
    "prefix",
    "start-after",
    "upload-id-marker",
    "version-id-marker",
    "versionId",
];

/// Prefixes of the headers that request a feature which does not exist here.
const UNSUPPORTED_HEADER_PREFIXES: &[&str] = &[
    "content-range",
    "x-amz-copy-source-server-side-encryption",
    "x-amz-grant-",
    "x-amz-if-match-",
    "x-amz-mfa",
    "x-amz-rename-source",
    "x-amz-server-side-encryption",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];

/// Headers that are accepted only with values that describe what happens anyway.
const RESTRICTED_HEADERS: &[(&str, &[&str], ErrorCode)] = &[
    (
        "x-amz-acl",
        &["private", "bucket-owner-read", "bucket-owner-full-control"],
        ErrorCode::AccessControlListNotSupported,
    ),
    ("transfer-encoding", &["chunked", "identity"], ErrorCode::NotImplemented),
    ("x-amz-bucket-namespace", &["global"], ErrorCode::NotImplemented),
    ("x-amz-expected-bucket-owner", &[ACCOUNT_NAME], ErrorCode::AccessDenied),
    ("x-amz-grant-full-control", &["id=barrow", "id=\"barrow\""], ErrorCode::NotImplemented),
    ("x-amz-server-side-encryption-bucket-key-enabled", &["false"], ErrorCode::NotImplemented),
    ("x-amz-source-expected-bucket-owner", &[ACCOUNT_NAME], ErrorCode::AccessDenied),
    ("x-amz-storage-class", &["STANDARD"], ErrorCode::InvalidStorageClass),
];

/// By sub-resource.
const FIXED_SETTINGS: &[(&str, FixedSetting)] = {
    use ErrorCode::*;
    use FixedSetting::{Absent, Default};
    &[
        (
            "accelerate",
            Default { root: "AccelerateConfiguration", element: Some(("Status", "Suspended")) },
        ),
        ("encryption", Absent(ServerSideEncryptionConfigurationNotFoundError)),
        ("logging", Default { root: "BucketLoggingStatus", element: None }),
        ("policy", Absent(NoSuchBucketPolicy)),
        ("policyStatus", Default { root: "PolicyStatus", element: Some(("IsPublic", "false")) }),
        (
            "requestPayment",
            Default {
                root: "RequestPaymentConfiguration",
                element: Some(("Payer", "BucketOwner")),
            },
        ),
        ("website", Absent(NoSuchWebsiteConfiguration)),
    ]
};

/// A client would read the list of buckets as an empty listing of a bucket. WinSCP sends `max-keys`
/// when it lists buckets.
const OBJECT_LISTING_ARGUMENTS: [&str; 5] =
    ["list-type", "delimiter", "encoding-type", "marker", "start-after"];

pub(crate) fn select_operation(request: &Request) -> Result<Operation> {
    check_headers(request)?;
    check_arguments(request)?;
    let operation = identify_operation(&request.head, &request.query, &request.target)?;
    if omit_null_version(request.get_version_id()?).is_some() && !operation.accepts_version_id() {
        let message = format!("{} does not accept a versionId.", operation.get_name());
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    if operation == ListBuckets
        && let Some(name) = OBJECT_LISTING_ARGUMENTS.iter().find(|it| request.query.contains(it))
    {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "The parameter {name} needs a bucket. If the host name has it, add the domain to s3.domains."
        )));
    }
    check_lock_headers(request, operation)?;
    let headers = &request.head.headers;
    match operation.list_unsupported_headers().iter().find(|&&name| headers.contains_key(name)) {
        Some(name) => Err(create_header_error(name, operation)),
        None => Ok(operation),
    }
}

/// Returns the operation that a request names, whether or not the rest of it is valid.
pub(crate) fn identify_operation(
    head: &Parts,
    query: &Query,
    target: &ObjectKey,
) -> Result<Operation> {
    let (method, subresource) = (&head.method, find_subresource(&head.method, query)?);
    let operation = if target.bucket.is_empty() {
        (method == Method::GET && subresource.is_none()).then_some(ListBuckets)
    } else if target.key.is_empty() {
        select_bucket_operation(head, query, subresource)
    } else {
        select_object_operation(head, query, subresource)
    };
    operation.ok_or_else(|| match subresource {
        Some(name) => S3Error::from_unsupported(format!("{method} of the sub-resource {name:?}")),
        None if method == Method::POST => S3Error::from_unsupported("Upload by form POST"),
        None => ErrorCode::MethodNotAllowed
            .with_message(format!("{method} is not allowed with this path and these parameters.")),
    })
}

fn select_bucket_operation(
    head: &Parts,
    query: &Query,
    subresource: Option<&str>,
) -> Option<Operation> {
    Some(match (head.method.as_str(), subresource) {
        ("PUT", None) => CreateBucket,
        ("HEAD", None) => HeadBucket,
        ("DELETE", None) => DeleteBucket,
        ("POST", Some("delete")) => DeleteObjects,
        ("GET", None) if query.get_value("list-type") == Some("2") => ListObjectsV2,
        ("GET", None) => ListObjects,
        ("GET", Some("versions")) => ListObjectVersions,
        ("GET", Some("uploads")) => ListMultipartUploads,
        ("GET", Some("location")) => GetBucketLocation,
        ("GET", Some("versioning")) => GetBucketVersioning,
        ("PUT", Some("versioning")) => PutBucketVersioning,
        ("GET", Some("object-lock")) => GetObjectLockConfiguration,
        ("PUT", Some("object-lock")) => PutObjectLockConfiguration,
        ("GET", Some("lifecycle")) => GetBucketLifecycle,
        ("PUT", Some("lifecycle")) => PutBucketLifecycle,
        ("DELETE", Some("lifecycle")) => DeleteBucketLifecycle,
        ("GET", Some("notification")) => GetBucketNotificationConfiguration,
        ("PUT", Some("notification")) => PutBucketNotificationConfiguration,
        ("GET", Some("replication")) => GetBucketReplication,
        ("PUT", Some("replication")) => PutBucketReplication,
        ("DELETE", Some("replication")) => DeleteBucketReplication,
        ("GET", Some("acl")) => GetBucketAcl,
        ("PUT", Some("acl")) => PutBucketAcl,
        (method, Some(name)) => return select_setting_operation(method, name),
        _ => return None,
    })
}

fn select_setting_operation(method: &str, subresource: &str) -> Option<Operation> {
    let setting = match subresource {
        "cors" => StoredSetting::Cors,
        "ownershipControls" => StoredSetting::Ownership,
        "publicAccessBlock" => StoredSetting::AccessBlock,
        "tagging" => StoredSetting::Tags,
        _ => {
            let (_, setting) = FIXED_SETTINGS.iter().find(|(name, _)| *name == subresource)?;
            return match (method, setting) {
                ("GET", _) => Some(GetBucketSetting(setting)),
                ("PUT", FixedSetting::Default { .. }) => Some(PutBucketSetting(setting)),
                ("DELETE", FixedSetting::Absent(_)) => Some(DeleteBucketSetting),
                _ => None,
            };
        }
    };
    match method {
        "GET" => Some(GetStoredSetting(setting)),
        "PUT" => Some(PutStoredSetting(setting)),
        "DELETE" => Some(DeleteStoredSetting(setting)),
        _ => None,
    }
}

fn select_object_operation(
    head: &Parts,
    query: &Query,
    subresource: Option<&str>,
) -> Option<Operation> {
    let is_copy = head.headers.contains_key("x-amz-copy-source");
    Some(match (head.method.as_str(), subresource) {
        ("GET", None) => GetObject,
        ("HEAD", None) => HeadObject,
        // A part whose upload id is missing must not replace or delete the object.
        (_, None) if query.contains("partNumber") => return None,
        ("PUT", None) if is_copy => CopyObject,
        ("PUT", None) => PutObject,
        ("DELETE", None) => DeleteObject,
        ("GET", Some("attributes")) => GetObjectAttributes,
        ("GET", Some("acl")) => GetObjectAcl,
        ("PUT", Some("acl")) => PutObjectAcl,
        ("GET", Some("tagging")) => GetObjectTagging,
        ("PUT", Some("tagging")) => PutObjectTagging,
        ("DELETE", Some("tagging")) => DeleteObjectTagging,
        ("GET", Some("retention")) => GetObjectRetention,
        ("PUT", Some("retention")) => PutObjectRetention,
        ("GET", Some("legal-hold")) => GetObjectLegalHold,
        ("PUT", Some("legal-hold")) => PutObjectLegalHold,
        ("POST", Some("uploads")) => CreateMultipartUpload,
        ("PUT", Some("uploadId")) if is_copy => UploadPartCopy,
        ("PUT", Some("uploadId")) => UploadPart,
        ("GET", Some("uploadId")) => ListParts,
        ("POST", Some("uploadId")) => CompleteMultipartUpload,
        ("DELETE", Some("uploadId")) => AbortMultipartUpload,
        _ => return None,
    })
}

/// Treats every unknown parameter of a write as a sub-resource, so that an operation which S3 adds
/// later is never mistaken for PutObject or a deletion.
fn find_subresource<'a>(method: &Method, query: &'a Query) -> Result<Option<&'a str>> {
    let is_read = method.is_safe();
    let mut names = query.iter().filter_map(|(name, value)| {
        let is_argument = ARGUMENT_NAMES.contains(&name)
            || name.starts_with("x-")
            || name.starts_with("X-")
            || is_query_header(name)
            || name.starts_with("response-")
            || (is_read && !value.is_empty() && !SUBRESOURCES.contains(&name));
        (!is_argument).then_some(name)
    });
    match (names.next(), names.next()) {
        (Some(first), Some(second)) => {
            Err(S3Error::from_unsupported(format!("The parameter {first:?} with {second:?}")))
        }
        (name, _) => Ok(name),
    }
}

fn check_arguments(request: &Request) -> Result<()> {
    let query = &request.query;
    parse_keyword("list-type", query.get_value("list-type"), &[("1", ()), ("2", ())])?;
    for (name, value) in query.iter().filter(|(name, _)| ARGUMENT_NAMES.contains(name)) {
        if query.get_value(name) != Some(value) {
            let message = format!("The parameter {name} is repeated with different values.");
            return Err(ErrorCode::InvalidArgument.with_message(message));
        }
    }
    Ok(())
}

fn check_headers(request: &Request) -> Result<()> {
    for name in request.head.headers.keys().map(|name| name.as_str()) {
        if UNSUPPORTED_HEADER_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && !RESTRICTED_HEADERS.iter().any(|(restricted, ..)| *restricted == name)
        {
            return Err(S3Error::from_unsupported(format!("The header {name}")));
        }
    }
    for (name, supported_values, code) in RESTRICTED_HEADERS {
        let mut values = split_list(request.get_header(name)?.unwrap_or_default());
        let is_supported = |value| supported_values.iter().any(|it| it.eq_ignore_ascii_case(value));
        if let Some(value) = values.find(|&value| !is_supported(value)) {
            let supported = supported_values.join(" or ");
            return Err(code.with_message(format!("{name} is {value:?}, but must be {supported}.")));
        }
    }
    Ok(())
}

/// A client must not believe in a lock that `operation` would not set.
fn check_lock_headers(request: &Request, operation: Operation) -> Result<()> {
    let sets_lock = matches!(operation, PutObject | CopyObject | CreateMultipartUpload);
    let mut names = request.head.headers.keys().map(|name| name.as_str());
    let is_ignored = |name: &&str| {
        name.starts_with("x-amz-object-lock-") && !(sets_lock && LOCK_HEADERS.contains(name))
    };
    names.find(is_ignored).map_or(Ok(()), |name| Err(create_header_error(name, operation)))
}

fn create_header_error(name: &str, operation: Operation) -> S3Error {
    S3Error::from_unsupported(format!("The header {name} on {}", operation.get_name()))
}
