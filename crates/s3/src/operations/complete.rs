//! CompleteMultipartUpload.

use barrow_signature::encode_path;
use barrow_store::namespace::{CompleteRequest, ListedPart};
use barrow_types::{Checksum, ChecksumAlgorithm, MAX_PART_COUNT, PartNumber};
use hex::FromHex;
use http::HeaderMap;
use serde::Deserialize;

use super::put::WriteGuard;
use crate::error::{ErrorCode, Result};
use crate::payload::Payload;
use crate::protocol::checksum::{
    ChecksumFields, find_checksum_header, get_names, parse_checksum, parse_type_header,
};
use crate::protocol::conditions::{format_etag, unquote_etag};
use crate::protocol::xml::{XmlWriter, parse_document};
use crate::request::Request;
use crate::response::{Response, respond_with_keep_alive};

#[derive(Deserialize)]
struct CompleteMultipartUpload {
    #[serde(default, rename = "Part")]
    parts: Vec<PartElement>,
}

#[derive(Deserialize)]
struct PartElement {
    #[serde(rename = "PartNumber")]
    number: i64,
    #[serde(rename = "ETag")]
    etag: String,
    #[serde(rename = "ChecksumCRC32")]
    crc32: Option<String>,
    #[serde(rename = "ChecksumCRC32C")]
    crc32c: Option<String>,
    #[serde(rename = "ChecksumCRC64NVME")]
    crc64nvme: Option<String>,
    #[serde(rename = "ChecksumSHA1")]
    sha1: Option<String>,
    #[serde(rename = "ChecksumSHA256")]
    sha256: Option<String>,
}

pub async fn complete_upload(mut request: Request, payload: Payload) -> Result<Response> {
    let upload_id = request.get_upload_id()?;
    let guard = WriteGuard::from_request(&request)?;
    let object_checksum = take_checksum_header(&mut request.head.headers)?;
    let parts = parse_part_list(&payload.read_document(&request).await?)?;
    let parse_object_checksum = |(algorithm, text): (_, String)| {
        parse_checksum(algorithm, text.trim_end_matches(&format!("-{}", parts.len())))
    };
    let completion = CompleteRequest {
        key: request.target.clone(),
        upload_id,
        expected_size: request.parse_header("x-amz-mp-object-size")?,
        expected_checksum: object_checksum.map(parse_object_checksum).transpose()?,
        expected_checksum_type: parse_type_header(&request.head.headers)?,
        conditions: guard.conditions.clone(),
        min_part_size: request.service.config.min_part_size.as_u64(),
        parts,
    };
    respond_with_keep_alive(request, |request| async move {
        let object = request.get_store().complete_upload(completion).await;
        let object = object.map_err(|error| guard.explain_error(error.into()))?;
        let mut xml = XmlWriter::new("CompleteMultipartUploadResult");
        xml.add_element("Location", encode_path(format!("/{}", request.target)));
        xml.add_object_key(&request.target);
        xml.add_element("ETag", format_etag(object.etag));
        ChecksumFields::from_object(&object.checksum, object.etag).add_elements(&mut xml);
        Ok(xml)
    })
    .await
}

/// Removes `x-amz-checksum-ALGORITHM`, which here describes the object and not the request's body.
fn take_checksum_header(headers: &mut HeaderMap) -> Result<Option<(ChecksumAlgorithm, String)>> {
    let header = find_checksum_header(headers)?.map(|(algorithm, text)| (algorithm, text.into()));
    Ok(header.inspect(|&(algorithm, _)| drop(headers.remove(get_names(algorithm).header))))
}

fn parse_part_list(document: &[u8]) -> Result<Vec<ListedPart>> {
    let CompleteMultipartUpload { parts } = parse_document(document)?;
    parts.into_iter().map(PartElement::into_listed_part).collect()
}

impl PartElement {
    fn into_listed_part(self) -> Result<ListedPart> {
        let number = self.number;
        let create_error =
            |defect: &str| ErrorCode::InvalidPart.with_message(format!("Part {number} {defect}."));
        if !(1..=MAX_PART_COUNT.into()).contains(&number) {
            return Err(create_error(&format!("is not in the range 1 to {MAX_PART_COUNT}")));
        }
        let md5 = FromHex::from_hex(unquote_etag(&self.etag));
        Ok(ListedPart {
            number: number as PartNumber,
            md5: md5.map_err(|_| create_error("has a malformed ETag"))?,
            checksum: self
                .parse_checksum()
                .map_err(|_| create_error("has a malformed checksum"))?,
        })
    }

    fn parse_checksum(self) -> Result<Option<Checksum>> {
        let candidates = [
            (ChecksumAlgorithm::Crc32, self.crc32),
            (ChecksumAlgorithm::Crc32c, self.crc32c),
            (ChecksumAlgorithm::Crc64Nvme, self.crc64nvme),
            (ChecksumAlgorithm::Sha1, self.sha1),
            (ChecksumAlgorithm::Sha256, self.sha256),
        ];
        let parse = |(algorithm, text): (_, Option<String>)| {
            Some(parse_checksum(algorithm, &text.filter(|text| !text.is_empty())?))
        };
        candidates.into_iter().find_map(parse).transpose()
    }
}
