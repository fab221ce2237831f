//! GetObject, HeadObject and GetObjectAttributes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use barrow_gateway::OpenObject;
use barrow_hashing::combine_crc64s;
use barrow_types::{ChecksumType, ETag, Manifest, PartInfo};
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, ETAG, LAST_MODIFIED};
use http::{Method, StatusCode};
use metrics::counter;

use super::multipart::PartPage;
use super::object_lock::add_lock_headers;
use super::other_sites::add_stamp_headers;
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::attributes::add_stored_headers;
use crate::protocol::checksum::ChecksumFields;
use crate::protocol::conditions::{
    ReadDecision, evaluate_read_conditions, format_etag, is_range_current,
};
use crate::protocol::range::resolve_range;
use crate::protocol::time::format_http_date;
use crate::protocol::values::split_list;
use crate::protocol::versions::VERSION_HEADER;
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{
    Response, ResponseBody, ResponseExt, create_streaming_body, respond_with_status,
    respond_with_xml,
};
use crate::revocation::KeyCheck;

/// Three times the delay that read credit aims for.
const MIN_FIRST_WINDOW_TIMEOUT: Duration = Duration::from_secs(15);
const CHECKSUM_MODES: [(&str, bool); 2] = [("ENABLED", true), ("DISABLED", false)];

/// The bytes of an object that a request asks for.
#[derive(Default)]
struct Selection {
    /// `None` for the whole object.
    range: Option<Range<u64>>,
    /// The checksum of exactly these bytes.
    checksum: ChecksumFields,
    /// Present if a part of a multipart object is selected.
    part_count: Option<usize>,
}

/// Serves GetObject and HeadObject. Headers and body come from one version of the object.
pub async fn get_object(request: &Request) -> Result<Response> {
    let key_check = request.record_key_check();
    let opened = request.open_target().await?;
    let object = &opened.info;
    let mut response = Response::default();
    response.set_header(ETAG, format_etag(object.etag));
    let modified = object.modified;
    response.set_header(LAST_MODIFIED, format_http_date(modified));
    response.set_optional_header(VERSION_HEADER, opened.version);
    add_stored_headers(
        &object.attributes.headers,
        &request.query,
        request.profile,
        response.headers_mut(),
    )?;
    let selects_part = request.query.contains("partNumber");
    if evaluate_read_conditions(&request.head.headers, "", &opened, selects_part)?
        == ReadDecision::NotModified
    {
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        return Ok(response);
    }

    let Selection { range, checksum, part_count } = select_bytes(request, &opened).await?;
    if let Some(Range { start, end }) = range.as_ref().filter(|range| !range.is_empty()) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        response.set_header(CONTENT_RANGE, format!("bytes {start}-{}/{}", end - 1, object.size));
    }
    if object.size == 0 && is_crt_range_probe(request) {
        response.set_header(CONTENT_RANGE, "bytes 0-0/0");
    }
    if let Some(part_count) = part_count {
        response.set_header("x-amz-mp-parts-count", part_count);
    }
    if request.parse_keyword("x-amz-checksum-mode", &CHECKSUM_MODES)? == Some(true) {
        // Beside a second checksum, the SDK for JavaScript compares the body with a composite one.
        let has_composite_body = request.head.method == Method::GET
            && checksum.checksum_type == Some(ChecksumType::Composite);
        checksum.add_headers(&mut response);
        if range.is_none() && !has_composite_body {
            let crc64 = opened.find_additional_crc64();
            ChecksumFields::from_part(crc64.as_ref()).add_headers(&mut response);
        }
    }
    if !object.attributes.tags.is_empty() {
        response.set_header("x-amz-tagging-count", object.attributes.tags.len());
    }
    let replication_status = opened.replication_status.map(|status| status.get_name());
    response.set_optional_header("x-amz-replication-status", replication_status);
    add_stamp_headers(request, opened.unique_id, &opened.stamps, &mut response);
    add_lock_headers(object.attributes.lock, &mut response);
    let range = range.unwrap_or(0..object.size);
    response.set_header(ACCEPT_RANGES, "bytes");
    response.set_header(CONTENT_LENGTH, range.end - range.start);
    if request.head.method == Method::GET {
        *response.body_mut() = open_body(request, &opened, range, key_check).await?;
    }
    Ok(response)
}

/// The CRT client resolves a suffix range with HEAD, and fails without `Content-Range`, which has no
/// valid value for an empty object. RFC 9110 gives that header no meaning in a 200.
fn is_crt_range_probe(Request { head, profile, .. }: &Request) -> bool {
    profile.is_crt && head.method == Method::HEAD && head.headers.contains_key("range")
}

async fn open_body(
    request: &Request,
    opened: &OpenObject,
    range: Range<u64>,
    key_check: KeyCheck,
) -> Result<ResponseBody> {
    let (request_id, sent_bytes) = (request.id, counter!("barrow_s3_sent_bytes_total"));
    let mut download = request.start_download(opened.key.set.id, range.end - range.start).await?;
    let first_window = pin!(opened.download_range(range));
    let mut chunks = request.read_with_timeout(MIN_FIRST_WINDOW_TIMEOUT, first_window).await?;
    let chunks = stream::poll_fn(move |context| {
        let progress = chunks.poll_next_unpin(context);
        match &progress {
            Poll::Pending => download.record_wait(),
            Poll::Ready(Some(Ok(chunk))) => download.record_delivery(chunk.len() as u64),
            Poll::Ready(_) => {}
        }
        progress
    });
    let chunks = key_check
        .guard_download(chunks.err_into())
        .inspect_ok(move |chunk| sent_bytes.increment(chunk.len() as u64))
        .inspect_err(move |error| tracing::warn!(%request_id, %error, "aborted a response body"));
    Ok(create_streaming_body(chunks))
}

async fn select_bytes(request: &Request, opened: &OpenObject) -> Result<Selection> {
    let object = &opened.info;
    let checksum = ChecksumFields::from_object(&object.checksum, object.etag);
    let whole = Selection { checksum, ..Default::default() };
    let range = match (request.get_header("range")?, request.query.contains("partNumber")) {
        (None, true) => return select_part(request, opened, whole).await,
        (Some(_), true) => {
            let message = "A request cannot have both Range and partNumber.";
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        (Some(header), false) if is_range_current(&request.head.headers, opened)? => {
            resolve_range(header, object.size)?
        }
        _ => None,
    };
    Ok(if range.is_some() { Selection { range, ..Default::default() } } else { whole })
}

/// `partNumber` counts the object's parts from 1, even if the upload skipped numbers.
async fn select_part(
    request: &Request,
    opened: &OpenObject,
    whole: Selection,
) -> Result<Selection> {
    let object = &opened.info;
    let number = usize::from(request.get_part_number()?);
    let create_error = |part_count: usize| {
        let message = format!("partNumber is {number}, but the object has {part_count} parts.");
        ErrorCode::InvalidPart.with_message(message)
    };
    let Some(manifest) = load_multipart_manifest(opened).await? else {
        let range = Some(0..object.size);
        return if number == 1 { Ok(Selection { range, ..whole }) } else { Err(create_error(1)) };
    };
    let parts = &manifest.parts;
    let part = parts.get(number - 1).ok_or_else(|| create_error(parts.len()))?;
    let start = parts[..number - 1].iter().map(|part| part.size).sum();
    let checksum = part.checksum.clone().or_else(|| combine_crc64s(std::slice::from_ref(part)));
    let mut checksum = ChecksumFields::from_part(checksum.as_ref());
    checksum.checksum_type = whole.checksum.checksum_type;
    Ok(Selection { range: Some(start..start + part.size), checksum, part_count: Some(parts.len()) })
}

pub async fn get_object_attributes(request: &Request) -> Result<Response> {
    const NAMES_HEADER: &str = "x-amz-object-attributes";
    let page = PartPage::parse(|name| request.get_header(&format!("x-amz-{name}")))?;
    let opened = request.open_target().await?;
    let object = &opened.info;
    if evaluate_read_conditions(&request.head.headers, "", &opened, false)?
        == ReadDecision::NotModified
    {
        return Ok(respond_with_status(StatusCode::NOT_MODIFIED));
    }
    let names = request.get_header(NAMES_HEADER)?.unwrap_or_default().to_ascii_lowercase();
    let names: BTreeSet<_> = split_list(&names).collect();
    if names.is_empty() {
        return Err(ErrorCode::InvalidArgument.with_message(format!("{NAMES_HEADER} is required.")));
    }

    let mut xml = XmlWriter::new("GetObjectAttributesResponse");
    for name in names {
        match name {
            "etag" => xml.add_element("ETag", object.etag),
            "objectsize" => xml.add_element("ObjectSize", object.size),
            "storageclass" => xml.add_storage_class(),
            "checksum" if object.checksum.is_none() => {}
            "checksum" => {
                let crc64 = opened.find_additional_crc64();
                // Only this operation omits the part count of a composite checksum.
                let etag = ETag { part_count: None, ..object.etag };
                xml.add_parent("Checksum", |xml| {
                    ChecksumFields::from_part(crc64.as_ref()).add_elements(xml);
                    ChecksumFields::from_object(&object.checksum, etag).add_elements(xml);
                });
            }
            "objectparts" => {
                if let Some(manifest) = load_multipart_manifest(&opened).await? {
                    xml.add_parent("ObjectParts", |xml| {
                        xml.add_element("PartsCount", manifest.parts.len());
                        // These are the numbers that `select_part` accepts.
                        let parts = manifest.parts.iter().cloned().zip(1..);
                        let parts = parts.map(|(part, number)| PartInfo { number, ..part });
                        page.add_parts(xml, &Vec::from_iter(parts), |_, _| {});
                    });
                }
            }
            _ => return Err(S3Error::from_invalid_value(NAMES_HEADER, name)),
        }
    }
    let mut response = respond_with_xml(xml);
    response.set_header(LAST_MODIFIED, format_http_date(object.modified));
    response.set_optional_header(VERSION_HEADER, opened.version);
    Ok(response)
}

/// Returns `None` for an object that was not uploaded in parts.
async fn load_multipart_manifest(opened: &OpenObject) -> Result<Option<Arc<Manifest>>> {
    if opened.info.etag.part_count.is_none() {
        return Ok(None);
    }
    Ok(opened.load_manifest().await?)
}
