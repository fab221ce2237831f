//! CreateMultipartUpload, UploadPart, ListParts and AbortMultipartUpload.

use barrow_config::Right;
use barrow_gateway::UploadCreator;
use barrow_protocol::StoreError;
use barrow_protocol::records::IdReuse;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::PartRequest;
use barrow_types::{ChecksumAlgorithm, ChecksumType, PartInfo, PartNumber, Timestamp, UploadId};
use http::StatusCode;
use http::header::ETAG;

use super::object_lock::parse_lock_headers;
use super::put::WriteGuard;
use crate::authentication::find_signing_time;
use crate::error::{Result, S3Error};
use crate::payload::{Payload, UploadSource};
use crate::protocol::attributes::parse_attributes;
use crate::protocol::checksum::{
    ALGORITHM_HEADER, ChecksumFields, TYPE_HEADER, get_names, get_type_name, parse_upload_checksum,
};
use crate::protocol::client::get_attempt_number;
use crate::protocol::conditions::format_part_etag;
use crate::protocol::invocation::compute_invocation;
use crate::protocol::query::{parse_count, parse_page_size};
use crate::protocol::time::{format_iso_date, parse_date};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status, respond_with_xml};

pub async fn create_upload(request: &Request) -> Result<Response> {
    let (gateway, key) = (request.get_gateway(), &request.target);
    let attributes = parse_attributes(&request.head.headers, parse_lock_headers(request).await?)?;
    let checksum = parse_upload_checksum(&request.head.headers)?;
    request.check_quota(None).await?;
    let deadline = request.get_outage_deadline(request.arrival);
    // Complete enforces the overwrite right. This check only fails the upload earlier.
    let has_object = || async {
        match gateway.get_object_info(key).await {
            Err(StoreError::NoSuchKey) => Ok(false),
            result => result.map(|_| true),
        }
    };
    if let Some(denial) = WriteGuard::from_request(request)?.denial
        && request.wait_for_read(deadline, has_object).await?
    {
        return Err(denial);
    }
    request.transfer_permit_if_blocked(0).await?;
    let permit = request.get_pool_permit().map(AsRef::as_ref);
    // Two processes that draw the same ids must not share an upload.
    let invocation = compute_invocation(request, None).filter(|it| it.id_reuse == IdReuse::Never);
    let creator =
        UploadCreator { key_id: &request.access_key.id, invocation_id: invocation.map(|it| it.id) };
    let creation = gateway.create_upload(key, attributes, checksum, creator, deadline, permit);
    let upload_id = creation.await.map_err(S3Error::from_failed_wait)?;
    request.audit.lock_fields().upload_id = Some(upload_id.to_string());

    let mut xml = XmlWriter::new("InitiateMultipartUploadResult");
    xml.add_object_key(key);
    xml.add_element("UploadId", upload_id);
    let mut response = respond_with_xml(xml);
    if let Some((checksum_type, algorithm)) = checksum {
        response.set_header(ALGORITHM_HEADER, get_names(algorithm).value);
        response.set_header(TYPE_HEADER, get_type_name(checksum_type));
    }
    Ok(response)
}

pub async fn upload_part(request: &Request, payload: Payload) -> Result<Response> {
    let (number, upload_id) = (request.get_part_number()?, request.get_upload_id()?);
    let part = store_part(request, (upload_id, number), payload.prepare_upload(request)?).await?;

    let mut response = Response::default();
    response.set_header(ETAG, format_part_etag(&part));
    ChecksumFields::from_part(part.checksum.as_ref()).add_headers(&mut response);
    Ok(response)
}

pub async fn store_part(
    request: &Request,
    (id, number): (UploadId, PartNumber),
    mut source: UploadSource<'_>,
) -> Result<PartInfo> {
    let part = PartRequest { number, signing_time: describe_signing_time(request) };
    let creator = find_required_creator(request, &[Right::Overwrite]);
    let body = request.create_body_request(&mut source).await;
    let result = request.get_gateway().upload_part(&request.target, id, part, creator, body).await;
    result.map_err(|error| source.explain_error(error))
}

fn describe_signing_time(request: &Request) -> SigningTime {
    let url_time = request.query.get_value("X-Amz-Date").and_then(parse_date);
    match (find_signing_time(&request.head.headers), url_time) {
        (Some(time), _) => SigningTime::Header(Timestamp::from_system_time(time)),
        (None, Some(time)) => SigningTime::Url(Timestamp::from_system_time(time)),
        (None, None) => SigningTime::Unknown,
    }
}

/// Returns the request's access key, unless one of `rights` lets it change the uploads of others.
pub fn find_required_creator<'a>(request: &'a Request, rights: &[Right]) -> Option<&'a str> {
    let has_right = |&right: &Right| request.require_right(&request.target, right).is_ok();
    (!rights.iter().any(has_right)).then_some(&request.access_key.id)
}

pub async fn list_parts(request: &Request) -> Result<Response> {
    let page = PartPage::parse(|name| Ok(request.query.get_value(name)))?;
    let upload_id = request.get_upload_id()?;
    let upload = request.get_gateway().list_parts(&request.target, upload_id).await?;

    let mut xml = XmlWriter::new("ListPartsResult");
    xml.add_object_key(&request.target);
    xml.add_element("UploadId", upload_id);
    add_upload_elements(&mut xml, upload.checksum);
    page.add_parts(&mut xml, &upload.parts, |xml, part| {
        xml.add_element("LastModified", format_iso_date(part.modified));
        xml.add_element("ETag", format_part_etag(part));
    });
    Ok(respond_with_xml(xml))
}

pub async fn abort_upload(request: &Request) -> Result<Response> {
    let id = request.get_upload_id()?;
    let creator = find_required_creator(request, &[Right::Overwrite, Right::Delete]);
    request.transfer_permit_if_blocked(0).await?;
    let (gateway, key) = (request.get_gateway(), &request.target);
    let abort = |signed| async move {
        gateway.abort_upload_of_creator(key, id, creator, Some(&signed)).await
    };
    match request.destroy_uploads(|| gateway.read_last_upload_use(key, id), abort).await {
        // The response to an earlier attempt may have been lost.
        Err(StoreError::NoSuchUpload)
            if get_attempt_number(&request.head.headers) > 1
                && gateway.was_upload_aborted(key, id).await? => {}
        result => result?,
    }
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}

/// Adds what ListParts and ListMultipartUploads both report about an upload.
pub fn add_upload_elements(
    xml: &mut XmlWriter,
    checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
) {
    xml.add_account("Initiator");
    xml.add_account("Owner");
    xml.add_storage_class();
    xml.add_checksum_kind(checksum);
}

/// Selects one page of a part list.
pub struct PartPage {
    /// The page starts after this part number.
    marker: usize,
    limit: usize,
}

impl PartPage {
    /// `get_argument` returns the value of `max-parts` or `part-number-marker`.
    pub fn parse<'a>(get_argument: impl Fn(&str) -> Result<Option<&'a str>>) -> Result<Self> {
        let marker = parse_count("part-number-marker", get_argument("part-number-marker")?)?;
        let limit = parse_page_size("max-parts", get_argument("max-parts")?)?;
        Ok(Self { marker: marker.unwrap_or(0), limit })
    }

    /// Adds this page of `parts`, which are in ascending order.
    pub fn add_parts(
        &self,
        xml: &mut XmlWriter,
        parts: &[PartInfo],
        add_details: impl Fn(&mut XmlWriter, &PartInfo),
    ) {
        let start = parts.partition_point(|part| usize::from(part.number) <= self.marker);
        let end = parts.len().min(start + self.limit);
        let next_marker = parts[start..end].last().map_or(self.marker, |part| part.number.into());
        xml.add_element("PartNumberMarker", self.marker);
        xml.add_element("NextPartNumberMarker", next_marker);
        xml.add_element("MaxParts", self.limit);
        xml.add_element("IsTruncated", self.limit > 0 && end < parts.len());
        for part in &parts[start..end] {
            xml.add_parent("Part", |xml| {
                xml.add_element("PartNumber", part.number);
                add_details(xml, part);
                xml.add_element("Size", part.size);
                ChecksumFields::from_part(part.checksum.as_ref()).add_elements(xml);
            });
        }
    }
}
