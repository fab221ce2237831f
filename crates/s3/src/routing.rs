//! Selects the operation of a request, and refuses what would otherwise be silently ignored.

use Operation::*;
use http::Method;

use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::Operation;
use crate::protocol::versions::LOCK_HEADERS;
use crate::protocol::versions::omit_null_version;
use crate::request::Request;

/// Query parameters that never select an operation by themselves.
const ARGUMENT_NAMES: &[&str] = &[
    "AWSAccessKeyId",
    "Expires",
    "Signature",
    "bucket-region",
    "content-md5",
    "content-type",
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
    "x-amz-expected-bucket-owner",
    "x-amz-grant-",
    "x-amz-if-match-",
    "x-amz-mfa",
    "x-amz-rename-source",
    "x-amz-server-side-encryption",
    "x-amz-source-expected-bucket-owner",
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
    ("x-amz-object-ownership", &["BucketOwnerEnforced"], ErrorCode::NotImplemented),
    ("x-amz-storage-class", &["STANDARD"], ErrorCode::InvalidStorageClass),
];

pub(crate) fn select_operation(request: &Request) -> Result<Operation> {
    check_headers(request)?;
    let (method, subresource) = (&request.head.method, find_subresource(request)?);
    let operation = if request.target.bucket.is_empty() {
        (method == Method::GET && subresource.is_none()).then_some(ListBuckets)
    } else if request.target.key.is_empty() {
        select_bucket_operation(request, subresource)
    } else {
        select_object_operation(request, subresource)
    };
    let operation = operation.ok_or_else(|| match subresource {
        Some(name) => S3Error::from_unsupported(format!("{method} of the sub-resource {name:?}")),
        None if method == Method::POST => S3Error::from_unsupported("Upload by form POST"),
        None => ErrorCode::MethodNotAllowed
            .with_message(format!("{method} is not allowed with this path and these parameters.")),
    })?;
    if omit_null_version(request.get_version_id()?).is_some() && !operation.accepts_version_id() {
        let message = format!("{operation:?} does not accept a versionId.");
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    check_lock_headers(request, operation)?;
    let headers = &request.head.headers;
    match operation.list_unsupported_headers().iter().find(|&&name| headers.contains_key(name)) {
        Some(name) => Err(S3Error::from_unsupported(format!("The header {name} on {operation:?}"))),
        None => Ok(operation),
    }
}

fn select_bucket_operation(request: &Request, subresource: Option<&str>) -> Option<Operation> {
    Some(match (request.head.method.as_str(), subresource) {
        ("PUT", None) => CreateBucket,
        ("HEAD", None) => HeadBucket,
        ("DELETE", None) => DeleteBucket,
        ("POST", Some("delete")) => DeleteObjects,
        ("GET", None) if request.query.get_value("list-type") == Some("2") => ListObjectsV2,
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
        ("GET", Some("acl")) => GetBucketAcl,
        ("GET", Some(setting)) => GetBucketSetting(match setting {
            "cors" => ErrorCode::NoSuchCORSConfiguration,
            "encryption" => ErrorCode::ServerSideEncryptionConfigurationNotFoundError,
            "policy" => ErrorCode::NoSuchBucketPolicy,
            "replication" => ErrorCode::ReplicationConfigurationNotFoundError,
            "tagging" => ErrorCode::NoSuchTagSet,
            _ => return None,
        }),
        _ => return None,
    })
}

fn select_object_operation(request: &Request, subresource: Option<&str>) -> Option<Operation> {
    let is_copy = request.head.headers.contains_key("x-amz-copy-source");
    Some(match (request.head.method.as_str(), subresource) {
        ("GET", None) => GetObject,
        ("HEAD", None) => HeadObject,
        // A part whose upload id is missing must not replace or delete the object.
        (_, None) if request.query.contains("partNumber") => return None,
        ("PUT", None) if is_copy => CopyObject,
        ("PUT", None) => PutObject,
        ("DELETE", None) => DeleteObject,
        ("GET", Some("attributes")) => GetObjectAttributes,
        ("GET", Some("acl")) => GetObjectAcl,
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
fn find_subresource(request: &Request) -> Result<Option<&str>> {
    let is_read = request.head.method.is_safe();
    let mut names = request.query.iter().filter_map(|(name, value)| {
        let is_argument = ARGUMENT_NAMES.contains(&name)
            || name.starts_with("x-")
            || name.starts_with("X-")
            || (is_read && !value.is_empty() && name != "uploadId");
        (!is_argument).then_some(name)
    });
    match (names.next(), names.next()) {
        (Some(first), Some(second)) => {
            Err(S3Error::from_unsupported(format!("The parameter {first:?} with {second:?}")))
        }
        (name, _) => Ok(name),
    }
}

fn check_headers(request: &Request) -> Result<()> {
    for name in request.head.headers.keys() {
        if UNSUPPORTED_HEADER_PREFIXES.iter().any(|prefix| name.as_str().starts_with(prefix)) {
            return Err(S3Error::from_unsupported(format!("The header {name}")));
        }
    }
    for (name, supported_values, code) in RESTRICTED_HEADERS {
        if let Some(value) = request.get_header(name)?.filter(|value| !value.is_empty())
            && !supported_values.iter().any(|supported| supported.eq_ignore_ascii_case(value))
        {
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
    names.find(is_ignored).map_or(Ok(()), |name| {
        Err(S3Error::from_unsupported(format!("The header {name} on {operation:?}")))
    })
}
