//! CreateMultipartUpload, UploadPart, ListParts and AbortMultipartUpload.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::time::UNIX_EPOCH;

use barrow_admission::Permit;
use barrow_protocol::StoreError;
use barrow_set_client::PartRequest;
use barrow_types::{ChecksumAlgorithm, ChecksumType, PartInfo, PartNumber, Timestamp, UploadId};
use http::StatusCode;
use http::header::ETAG;

use super::object_lock::parse_lock_headers;
use super::put::WriteGuard;
use crate::authentication::find_signing_time;
use crate::error::{ErrorCode, Result};
use crate::payload::{Payload, VerifiedBody};
use crate::protocol::attributes::parse_attributes;
use crate::protocol::checksum::{
    ALGORITHM_HEADER, BodyChecksum, ChecksumFields, TYPE_HEADER, get_names, get_type_name,
    parse_body_checksum, parse_upload_checksum,
};
use crate::protocol::conditions::format_part_etag;
use crate::protocol::query::{parse_count, parse_page_size};
use crate::protocol::time::format_iso_date;
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status, respond_with_xml};

pub async fn create_upload(request: &Request) -> Result<Response> {
    let (gateway, key) = (request.get_gateway(), &request.target);
    let attributes = parse_attributes(&request.head.headers, parse_lock_headers(request).await?)?;
    let checksum = parse_upload_checksum(&request.head.headers)?;
    // Complete enforces the overwrite right. This check only fails the upload earlier.
    if let Some(denial) = WriteGuard::from_request(request)?.denial {
        match gateway.get_object_info(key).await {
            Ok(_) => return Err(denial),
            Err(StoreError::NoSuchKey) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let upload_id =
        gateway.create_upload(key, attributes, checksum, &request.access_key.id).await?;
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
    let pending_body = payload.prepare_upload(request)?;
    let size = pending_body.get_declared_length();
    let mut permit = request.acquire_body_permit(Some((upload_id, number)), size).await?;
    let mut body = pending_body.open_body(&permit).await?;
    let part = loop {
        let mut part_request = create_part_request(request, number, &permit);
        if !body.has_started() {
            part_request.delay_limit = permit.get_delay_limit();
        }
        let announce_part = async {
            part_request.opened.wait().await;
            permit.record_announcement();
            pending::<Infallible>().await
        };
        let result = tokio::select! {
            result = write_part(request, upload_id, &part_request, &mut body) => result,
            never = announce_part => match never {},
        };
        match result {
            Err(error) if !body.has_started() => {
                permit = request.renew_body_permit(permit, error).await?;
            }
            result => break result?,
        }
    };

    let mut response = Response::default();
    response.set_header(ETAG, format_part_etag(&part));
    ChecksumFields::from_part(part.checksum.as_ref()).add_headers(&mut response);
    Ok(response)
}

async fn write_part(
    request: &Request,
    upload_id: UploadId,
    part_request: &PartRequest,
    body: &mut VerifiedBody,
) -> Result<PartInfo> {
    let write = async {
        let upload = request.get_gateway().open_upload(&request.target, upload_id).await?;
        if let Some(checksum) = upload.checksum {
            require_checksum(request, checksum, body)?;
        }
        upload.upload_part(part_request, body).await.map_err(|error| body.explain_error(error))
    };
    match request.run_unless_isolated(pin!(write)).await {
        Err(_) if part_request.may_take_effect() => Err(StoreError::OutcomeUnknown.into()),
        result => result?,
    }
}

pub(super) fn create_part_request(
    request: &Request,
    number: PartNumber,
    permit: &Permit,
) -> PartRequest {
    let signed_at = find_signing_time(&request.head.headers)
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
        .map(|duration| Timestamp(duration.as_millis() as u64));
    let mut part_request = PartRequest::new(number, signed_at);
    part_request.is_retry = permit.is_retry();
    part_request
}

/// Refuses a part that Complete would refuse, so that the client does not upload the others first.
/// In a `FULL_OBJECT` upload, a part may leave its checksum to the server.
fn require_checksum(
    request: &Request,
    (checksum_type, expected): (ChecksumType, ChecksumAlgorithm),
    body: &mut VerifiedBody,
) -> Result<()> {
    let declared = parse_body_checksum(&request.head.headers)?;
    let has_value = matches!(declared, Some(BodyChecksum::Header(_) | BodyChecksum::Trailing(_)));
    if checksum_type == ChecksumType::FullObject && !has_value {
        body.compute_checksum(expected);
        return Ok(());
    }
    let actual = declared.map(|it| it.get_algorithm());
    if actual == Some(expected) {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format!(
        "The upload's checksum algorithm is {}, but the part has {}.",
        get_names(expected).value,
        actual.map_or("no checksum", |algorithm| get_names(algorithm).value),
    )))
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
    request.get_gateway().abort_upload(&request.target, request.get_upload_id()?).await?;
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
