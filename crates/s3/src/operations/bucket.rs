//! Buckets, and the fixed answers about their settings that clients ask for.

use barrow_config::Right;
use barrow_protocol::StoreError;
use barrow_protocol::records::BucketSettings;
use http::StatusCode;
use http::header::LOCATION;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::query::parse_count;
use crate::protocol::target::check_bucket_name;
use crate::protocol::time::format_iso_date;
use crate::protocol::xml::{XmlWriter, parse_document};
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status, respond_with_xml};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CreateBucketConfiguration {
    #[serde(default)]
    location_constraint: String,
    tags: Option<IgnoredAny>,
}

/// Lists the buckets in which the request's key has any right.
pub async fn list_buckets(request: &Request) -> Result<Response> {
    let (query, region) = (&request.query, &request.service.config.region);
    let prefix = query.get_value("prefix");
    let start_after = query.get_value("continuation-token").unwrap_or_default();
    let limit = parse_count("max-buckets", query.get_value("max-buckets"))?.unwrap_or(usize::MAX);
    let mut buckets = request.get_gateway().list_buckets().await?;
    buckets.retain(|bucket| {
        request.access_key.has_any_right(&bucket.name)
            && bucket.name.starts_with(prefix.unwrap_or_default())
            && bucket.name.as_str() > start_after
            && query.get_value("bucket-region").is_none_or(|requested| requested == region)
    });
    let is_truncated = buckets.len() > limit;
    buckets.truncate(limit);

    let mut xml = XmlWriter::new("ListAllMyBucketsResult");
    xml.add_account("Owner");
    xml.add_parent("Buckets", |xml| {
        for bucket in &buckets {
            xml.add_parent("Bucket", |xml| {
                xml.add_element("Name", &bucket.name);
                xml.add_element("CreationDate", format_iso_date(bucket.created));
                xml.add_element("BucketRegion", region);
            });
        }
    });
    xml.add_optional("Prefix", prefix);
    let next_token = buckets.last().filter(|_| is_truncated).map(|bucket| &bucket.name);
    xml.add_optional("ContinuationToken", next_token);
    Ok(respond_with_xml(xml))
}

/// Succeeds if the bucket exists already, as S3 does in `us-east-1`.
pub async fn create_bucket(request: &Request, payload: Payload) -> Result<Response> {
    let (gateway, name) = (request.get_gateway(), &request.target.bucket);
    check_bucket_name(name)?;
    let document = payload.read_document(request).await?;
    if !document.is_empty() {
        let CreateBucketConfiguration { location_constraint, tags } = parse_document(&document)?;
        if tags.is_some() {
            return Err(S3Error::from_unsupported("Bucket tagging"));
        }
        let region = &request.service.config.region;
        if !location_constraint.is_empty() && location_constraint != *region {
            let message = format!("The region is {region:?}, not {location_constraint:?}.");
            return Err(ErrorCode::InvalidLocationConstraint.with_message(message));
        }
    }
    let mut settings = BucketSettings::default();
    if request.parse_flag("x-amz-bucket-object-lock-enabled")? {
        request.require_right(&request.target, Right::Configure)?;
        settings.set_versioning(true)?;
        settings.set_object_lock(Default::default())?;
    }
    let bucket = match request.require_right(&request.target, Right::Manage) {
        Ok(()) => {
            gateway
                .create_bucket_with_settings(name, &request.access_key.id, &settings)
                .await?
                .bucket
        }
        Err(denial) => match gateway.get_bucket(name).await {
            Err(StoreError::NoSuchBucket) => return Err(denial),
            result => result?,
        },
    };
    if settings.object_lock.is_some() && bucket.settings.object_lock.is_none() {
        let message =
            "The bucket exists without object lock. Enable versioning and object lock on it.";
        return Err(ErrorCode::BucketAlreadyOwnedByYou.with_message(message));
    }
    let mut response = Response::default();
    response.set_header(LOCATION, format!("/{name}"));
    Ok(response)
}

pub async fn head_bucket(request: &Request) -> Result<Response> {
    require_bucket(request).await?;
    let mut response = Response::default();
    response.set_header("x-amz-bucket-region", &request.service.config.region);
    Ok(response)
}

pub async fn delete_bucket(request: &Request) -> Result<Response> {
    request.get_gateway().delete_bucket(&request.target.bucket).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

pub async fn get_location(request: &Request) -> Result<Response> {
    require_bucket(request).await?;
    let mut xml = XmlWriter::new("LocationConstraint");
    let region = &request.service.config.region;
    // S3 reports its first region as an empty element.
    if region != "us-east-1" {
        xml.add_text(region);
    }
    Ok(respond_with_xml(xml))
}

/// Returns the access control list of a bucket or an object, which is always `private`.
pub async fn get_acl(request: &Request) -> Result<Response> {
    const GRANTEE_TAG: &str =
        r#"Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser""#;
    if request.target.key.is_empty() {
        require_bucket(request).await?;
    } else {
        request.open_target().await?;
    }
    let mut xml = XmlWriter::new("AccessControlPolicy");
    xml.add_account("Owner");
    xml.add_parent("AccessControlList", |xml| {
        xml.add_parent("Grant", |xml| {
            xml.add_account(GRANTEE_TAG);
            xml.add_element("Permission", "FULL_CONTROL");
        });
    });
    Ok(respond_with_xml(xml))
}

pub async fn get_absent_setting(request: &Request, code: ErrorCode) -> Result<Response> {
    require_bucket(request).await?;
    Err(code.with_message("The bucket does not have this configuration."))
}

async fn require_bucket(request: &Request) -> Result<()> {
    request.get_gateway().get_bucket(&request.target.bucket).await?;
    Ok(())
}
