//! The part list of CompleteMultipartUpload.

use std::fmt;

use barrow_gateway::ListedPart;
use barrow_types::{Checksum, MAX_PART_COUNT, PartNumber};
use hex::FromHex;
use serde::de::{self, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::checksum::{parse_algorithm, parse_checksum};
use super::conditions::unquote_etag;
use super::xml::parse_document;
use crate::error::{ErrorCode, Result, S3Error};

const CHECKSUM_PREFIX: &str = "Checksum";

#[derive(Deserialize)]
struct CompleteMultipartUpload {
    #[serde(default, rename = "Part")]
    parts: Vec<PartElement>,
}

struct PartElement {
    number: i64,
    etag: String,
    /// The algorithm name and text of every `Checksum*` element, also of unknown algorithms.
    checksums: Vec<(String, String)>,
}

pub fn parse_part_list(document: &[u8]) -> Result<Vec<ListedPart>> {
    let CompleteMultipartUpload { parts } = parse_document(document)?;
    parts.iter().map(PartElement::to_listed_part).collect()
}

impl PartElement {
    fn to_listed_part(&self) -> Result<ListedPart> {
        if !(1..=MAX_PART_COUNT.into()).contains(&self.number) {
            return Err(self.create_error(&format!("is not in the range 1 to {MAX_PART_COUNT}")));
        }
        let md5 = FromHex::from_hex(unquote_etag(&self.etag));
        Ok(ListedPart {
            number: self.number as PartNumber,
            md5: md5.map_err(|_| self.create_error("has a malformed ETag"))?,
            checksum: self.parse_checksum()?,
        })
    }

    /// A stored part has at most one checksum, so a second listed one could not be verified.
    fn parse_checksum(&self) -> Result<Option<Checksum>> {
        match self.checksums.as_slice() {
            [] => Ok(None),
            [(name, text)] => parse_checksum(parse_algorithm(name)?, text)
                .map(Some)
                .map_err(|_| self.create_error("has a malformed checksum")),
            _ => Err(self.create_error("is listed with more than one checksum")),
        }
    }

    fn create_error(&self, defect: &str) -> S3Error {
        ErrorCode::InvalidPart.with_message(format!("Part {} {defect}.", self.number))
    }
}

impl<'de> Deserialize<'de> for PartElement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(PartVisitor)
    }
}

struct PartVisitor;

impl<'de> Visitor<'de> for PartVisitor {
    type Value = PartElement;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a Part element")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut children: A) -> Result<PartElement, A::Error> {
        let (mut number, mut etag, mut checksums) = (None, None, Vec::new());
        while let Some(name) = children.next_key::<String>()? {
            match (name.as_str(), name.strip_prefix(CHECKSUM_PREFIX)) {
                ("PartNumber", _) if number.is_none() => number = Some(children.next_value()?),
                ("ETag", _) if etag.is_none() => etag = Some(children.next_value()?),
                ("PartNumber" | "ETag", _) => {
                    return Err(de::Error::custom(format!("duplicate field `{name}`")));
                }
                (_, Some(algorithm)) => {
                    let text: String = children.next_value()?;
                    checksums.extend((!text.is_empty()).then(|| (algorithm.into(), text)));
                }
                _ => _ = children.next_value::<IgnoredAny>()?,
            }
        }
        Ok(PartElement {
            number: number.ok_or_else(|| de::Error::missing_field("PartNumber"))?,
            etag: etag.ok_or_else(|| de::Error::missing_field("ETag"))?,
            checksums,
        })
    }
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
