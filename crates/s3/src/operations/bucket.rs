//! Creates, lists, finds and deletes buckets.

use barrow_config::Right;
use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketSettings, BucketSignature};
use http::StatusCode;
use http::header::LOCATION;

use super::settings::OWNERSHIPS;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::parse_document;
use crate::protocol::invocation::compute_bucket_call;
use crate::protocol::query::parse_count;
use crate::protocol::tags::{MAX_BUCKET_TAG_COUNT, Tags, parse_tag_set};
use crate::protocol::target::check_bucket_name;
use crate::protocol::time::format_iso_date;
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status, respond_with_xml};

/// Lists the buckets in which the request's key has any right.
pub async fn list_buckets(request: &Request) -> Result<Response> {
    let (query, region) = (&request.query, &request.service.config.region);
    let prefix = query.get_value("prefix");
    let start_after = query.get_value("continuation-token").unwrap_or_default();
    let limit = parse_count("max-buckets", query.get_value("max-buckets"))?.unwrap_or(usize::MAX);
    if limit == 0 {
        return Err(S3Error::from_invalid_value("max-buckets", "0"));
    }
    let mut buckets = request.get_gateway().list_buckets().await?;
    buckets.retain(|bucket| {
        request.access_key.has_any_right(&bucket.name)
            && bucket.name.starts_with(prefix.unwrap_or_default())
            && bucket.name.as_str() > start_after
            && query.get_value("bucket-region").is_none_or(|it| it.is_empty() || it == region)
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
    let mut settings = BucketSettings {
        tags: parse_configuration(&document, &request.service.config.region)?,
        object_ownership: request.parse_keyword("x-amz-object-ownership", &OWNERSHIPS)?,
        ..Default::default()
    };
    if !settings.tags.is_empty() {
        request.require_right(&request.target, Right::Configure)?;
    }
    if request.parse_flag("x-amz-bucket-object-lock-enabled")? {
        request.require_right(&request.target, Right::Configure)?;
        settings.set_versioning(true).map_err(StoreError::from)?;
        settings.set_object_lock(Default::default()).map_err(StoreError::from)?;
    }
    let bucket = match request.require_right(&request.target, Right::Manage) {
        Ok(()) => {
            let signature = compute_bucket_call(request, &document).signature;
            gateway
                .create_bucket_with_settings(
                    name,
                    &request.access_key.id,
                    &settings,
                    signature.as_ref(),
                )
                .await?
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
    if settings.tags.iter().any(|(key, value)| bucket.settings.tags.get(key) != Some(value)) {
        let message = "The bucket exists without these tags. Set them with PutBucketTagging.";
        return Err(ErrorCode::BucketAlreadyOwnedByYou.with_message(message));
    }
    let mut response = Response::default();
    response.set_header(LOCATION, format!("/{name}"));
    Ok(response)
}

/// Checks that the optional CreateBucketConfiguration names no other region, and returns its tags.
fn parse_configuration(document: &[u8], region: &str) -> Result<Tags> {
    if document.trim_ascii().is_empty() {
        return Ok(Tags::new());
    }
    let root = parse_document(document)?;
    let [location, tags] = root.split_fields(["LocationConstraint", "Tags"])?;
    if let Some(location) = location.find_token()?.filter(|&location| location != region) {
        let message = format!("The region is {region:?}, not {location:?}.");
        return Err(ErrorCode::InvalidLocationConstraint.with_message(message));
    }
    tags.find_element()?.map_or(Ok(Tags::new()), |tags| parse_tag_set(tags, MAX_BUCKET_TAG_COUNT))
}

pub async fn head_bucket(request: &Request) -> Result<Response> {
    request.get_bucket().await?;
    let mut response = Response::default();
    response.set_header("x-amz-bucket-region", &request.service.config.region);
    Ok(response)
}

pub async fn delete_bucket(request: &Request) -> Result<Response> {
    let (gateway, bucket) = (request.get_gateway(), &request.target.bucket);
    let delete = |signed| {
        let mut call = compute_bucket_call(request, &[]);
        call.signature = call.signature.map(|it| BucketSignature { request: signed, ..it });
        gateway.delete_bucket(bucket, call)
    };
    request.destroy_uploads(|| gateway.read_last_bucket_use(bucket), delete).await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

pub async fn get_location(request: &Request) -> Result<Response> {
    request.get_bucket().await?;
    let mut xml = XmlWriter::new("LocationConstraint");
    let region = &request.service.config.region;
    // S3 reports its first region as an empty element.
    if region != "us-east-1" {
        xml.add_text(region);
    }
    Ok(respond_with_xml(xml))
}
