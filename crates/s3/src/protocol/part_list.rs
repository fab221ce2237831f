//! The part list of CompleteMultipartUpload.

use barrow_gateway::ListedPart;
use barrow_types::{MAX_PART_COUNT, PartNumber};
use hex::FromHex;

use super::checksum::{parse_algorithm, parse_checksum};
use super::conditions::unquote_etag;
use super::document::{Element, parse_document};
use crate::error::{ErrorCode, Result};

pub fn parse_part_list(document: &[u8]) -> Result<Vec<ListedPart>> {
    let root = parse_document(document)?;
    let [parts] = root.split_fields(["Part"])?;
    parts.iter().map(parse_part).collect()
}

/// Skips other elements, such as the `Size` that a client has copied from ListParts.
fn parse_part(part: &Element) -> Result<ListedPart> {
    let number_field = part.select_field("PartNumber");
    let number: i64 =
        number_field.find_number()?.ok_or_else(|| number_field.create_error("is absent"))?;
    let create_error =
        |defect: &str| ErrorCode::InvalidPart.with_message(format!("Part {number} {defect}."));
    if !(1..=MAX_PART_COUNT.into()).contains(&number) {
        return Err(create_error(&format!("is not in the range 1 to {MAX_PART_COUNT}")));
    }
    let md5 = FromHex::from_hex(unquote_etag(part.select_field("ETag").get_text()?));
    let md5 = md5.map_err(|_| create_error("has a malformed ETag"))?;
    let mut checksum = None;
    for child in &part.children {
        let Some(name) = child.name.strip_prefix("Checksum") else { continue };
        let text = child.get_text()?.trim_ascii();
        if text.is_empty() {
            continue;
        }
        let value = parse_checksum(parse_algorithm(name)?, text);
        // A stored part has at most one checksum, so a second listed one could not be verified.
        if checksum.replace(value.map_err(|_| create_error("has a malformed checksum"))?).is_some()
        {
            return Err(create_error("is listed with more than one checksum"));
        }
    }
    Ok(ListedPart { number: number as PartNumber, md5, checksum })
}

#[cfg(test)]
mod tests {
    use barrow_types::ChecksumAlgorithm;

    use super::*;

    fn parse_algorithm_of(elements: &str) -> Result<Option<ChecksumAlgorithm>, ErrorCode> {
        let etag = "0".repeat(32);
        let document = format!(
            "<CompleteMultipartUpload>\n <Part>\n  <ETag>\"{etag}\"</ETag>\n  {elements}\n  \
             <PartNumber>1</PartNumber>\n </Part>\n</CompleteMultipartUpload>"
        );
        let parts = parse_part_list(document.as_bytes()).map_err(|error| error.code)?;
        Ok(parts[0].checksum.as_ref().map(|checksum| checksum.algorithm))
    }

    #[test]
    fn listed_checksum_is_parsed_or_refused() {
        let crc32 = "<ChecksumCRC32>AAAAAA==</ChecksumCRC32>";
        let crc32c = "<ChecksumCRC32C>AAAAAA==</ChecksumCRC32C>";
        for (elements, expected) in [
            ("<Size>1</Size><ChecksumSHA512/>", Ok(None)),
            (&format!("<ChecksumSHA1></ChecksumSHA1>{crc32}"), Ok(Some(ChecksumAlgorithm::Crc32))),
            (&format!("{crc32}{crc32c}"), Err(ErrorCode::InvalidPart)),
            (&format!("{crc32}{crc32}"), Err(ErrorCode::InvalidPart)),
            ("<ChecksumSHA1>AAAAAA==</ChecksumSHA1>", Err(ErrorCode::InvalidPart)),
            ("<ChecksumSHA512>AAAA</ChecksumSHA512>", Err(ErrorCode::InvalidRequest)),
            ("<ChecksumMD5>AAAA</ChecksumMD5>", Err(ErrorCode::InvalidRequest)),
            ("<ChecksumXXHASH64>AAAA</ChecksumXXHASH64>", Err(ErrorCode::InvalidRequest)),
            ("<PartNumber>2</PartNumber>", Err(ErrorCode::MalformedXML)),
        ] {
            assert_eq!(parse_algorithm_of(elements), expected, "{elements}");
        }
    }
}
