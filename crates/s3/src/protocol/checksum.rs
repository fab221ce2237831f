//! `Content-MD5` and the `x-amz-checksum-*` family.

use barrow_hashing::get_digest_length;
use barrow_types::ChecksumAlgorithm::{self, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use barrow_types::{Checksum, ChecksumType, ETag, Md5Digest};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::HeaderMap;

use super::headers::HeaderMapExt;
use super::values::parse_keyword;
use super::xml::XmlWriter;
use crate::error::{ErrorCode, Result, S3Error};

pub const ALGORITHM_HEADER: &str = "x-amz-checksum-algorithm";
pub const TYPE_HEADER: &str = "x-amz-checksum-type";
pub const ALGORITHMS: [ChecksumAlgorithm; 5] = [Crc32, Crc32c, Crc64Nvme, Sha1, Sha256];
const HEADER_PREFIX: &str = "x-amz-checksum-";

/// How the protocol spells one algorithm.
pub struct AlgorithmNames {
    pub value: &'static str,
    pub header: &'static str,
    pub element: &'static str,
}

pub fn get_names(algorithm: ChecksumAlgorithm) -> AlgorithmNames {
    let (value, header, element) = match algorithm {
        Crc32 => ("CRC32", "x-amz-checksum-crc32", "ChecksumCRC32"),
        Crc32c => ("CRC32C", "x-amz-checksum-crc32c", "ChecksumCRC32C"),
        Crc64Nvme => ("CRC64NVME", "x-amz-checksum-crc64nvme", "ChecksumCRC64NVME"),
        Sha1 => ("SHA1", "x-amz-checksum-sha1", "ChecksumSHA1"),
        Sha256 => ("SHA256", "x-amz-checksum-sha256", "ChecksumSHA256"),
    };
    AlgorithmNames { value, header, element }
}

pub fn get_type_name(checksum_type: ChecksumType) -> &'static str {
    match checksum_type {
        ChecksumType::Composite => "COMPOSITE",
        ChecksumType::FullObject => "FULL_OBJECT",
    }
}

impl XmlWriter {
    /// Adds the algorithm and the type of a checksum whose value a listing omits.
    pub fn add_checksum_kind(&mut self, kind: Option<(ChecksumType, ChecksumAlgorithm)>) {
        if let Some((checksum_type, algorithm)) = kind {
            self.add_element("ChecksumAlgorithm", get_names(algorithm).value);
            self.add_element("ChecksumType", get_type_name(checksum_type));
        }
    }
}

/// Where the checksum of a body comes from.
pub enum BodyChecksum {
    Header(Checksum),
    Trailing(ChecksumAlgorithm),
    /// The server computes it, and has nothing to compare it with.
    Computed(ChecksumAlgorithm),
}

impl BodyChecksum {
    pub fn get_algorithm(&self) -> ChecksumAlgorithm {
        match self {
            Self::Header(Checksum { algorithm, .. })
            | Self::Trailing(algorithm)
            | Self::Computed(algorithm) => *algorithm,
        }
    }
}

pub fn parse_content_md5(headers: &HeaderMap) -> Result<Option<Md5Digest>> {
    let Some(text) = headers.get_text("content-md5")? else { return Ok(None) };
    let digest = BASE64_STANDARD.decode(text).ok().and_then(|digest| digest.try_into().ok());
    digest.map(Some).ok_or_else(|| {
        let message = format!("Content-MD5 is {text:?}, but must be 16 bytes in base64.");
        ErrorCode::InvalidDigest.with_message(message)
    })
}

pub fn parse_body_checksum(headers: &HeaderMap) -> Result<Option<BodyChecksum>> {
    let declared_algorithm = parse_algorithm_header(headers, "x-amz-sdk-checksum-algorithm")?
        .or(parse_algorithm_header(headers, ALGORITHM_HEADER)?);
    Ok(match (find_checksum_header(headers)?, headers.get_text("x-amz-trailer")?) {
        (Some(_), Some(_)) => return Err(create_multiple_checksums_error()),
        (Some((algorithm, text)), None) => {
            Some(BodyChecksum::Header(parse_checksum(algorithm, text)?))
        }
        (None, Some(name)) => {
            let algorithm = parse_algorithm(name.to_lowercase().trim_start_matches(HEADER_PREFIX))?;
            Some(BodyChecksum::Trailing(algorithm))
        }
        (None, None) => declared_algorithm.map(BodyChecksum::Computed),
    })
}

/// Returns the algorithm and the value of the only `x-amz-checksum-ALGORITHM` header.
pub fn find_checksum_header(headers: &HeaderMap) -> Result<Option<(ChecksumAlgorithm, &str)>> {
    let suffixes = headers.keys().filter_map(|name| name.as_str().strip_prefix(HEADER_PREFIX));
    let mut names = suffixes.filter(|suffix| !["algorithm", "mode", "type"].contains(suffix));
    let Some(algorithm) = names.next().map(parse_algorithm).transpose()? else { return Ok(None) };
    if names.next().is_some() {
        return Err(create_multiple_checksums_error());
    }
    Ok(headers.get_text(get_names(algorithm).header)?.map(|text| (algorithm, text)))
}

fn create_multiple_checksums_error() -> S3Error {
    ErrorCode::InvalidRequest.with_message("A request can have only one x-amz-checksum-* value.")
}

pub fn parse_checksum(algorithm: ChecksumAlgorithm, text: &str) -> Result<Checksum> {
    let (name, length) = (get_names(algorithm).value, get_digest_length(algorithm));
    let digest = BASE64_STANDARD.decode(text).ok().filter(|digest| digest.len() == length);
    digest.map(|digest| Checksum { algorithm, digest }).ok_or_else(|| {
        let message = format!("The {name} is {text:?}, but must be {length} bytes in base64.");
        ErrorCode::BadDigest.with_message(message)
    })
}

pub fn parse_algorithm_header(
    headers: &HeaderMap,
    name: &str,
) -> Result<Option<ChecksumAlgorithm>> {
    headers.get_text(name)?.map(parse_algorithm).transpose()
}

pub fn parse_algorithm(name: &str) -> Result<ChecksumAlgorithm> {
    let mut algorithms = ALGORITHMS.into_iter();
    algorithms.find(|&algorithm| get_names(algorithm).value.eq_ignore_ascii_case(name)).ok_or_else(
        || {
            let message = format!("The checksum algorithm {name:?} is not supported.");
            ErrorCode::InvalidRequest.with_message(message)
        },
    )
}

pub fn parse_type_header(headers: &HeaderMap) -> Result<Option<ChecksumType>> {
    let types = [ChecksumType::Composite, ChecksumType::FullObject];
    let keywords = types.map(|checksum_type| (get_type_name(checksum_type), checksum_type));
    parse_keyword(TYPE_HEADER, headers.get_text(TYPE_HEADER)?, &keywords)
}

/// Parses what CreateMultipartUpload declares.
pub fn parse_upload_checksum(
    headers: &HeaderMap,
) -> Result<Option<(ChecksumType, ChecksumAlgorithm)>> {
    use ChecksumType::{Composite, FullObject};
    match (parse_type_header(headers)?, parse_algorithm_header(headers, ALGORITHM_HEADER)?) {
        (None, None) => Ok(None),
        (Some(_), None)
        | (Some(Composite), Some(Crc64Nvme))
        | (Some(FullObject), Some(Sha1 | Sha256)) => Err(ErrorCode::InvalidRequest.with_message(
            "FULL_OBJECT requires a CRC algorithm, and COMPOSITE any algorithm but CRC64NVME.",
        )),
        (None, Some(Crc64Nvme)) => Ok(Some((FullObject, Crc64Nvme))),
        (declared, Some(algorithm)) => Ok(Some((declared.unwrap_or(Composite), algorithm))),
    }
}

/// The checksum of an object or part as a response shows it. It adds nothing if there is none.
#[derive(Default)]
pub struct ChecksumFields {
    pub value: Option<(ChecksumAlgorithm, String)>,
    pub checksum_type: Option<ChecksumType>,
}

impl ChecksumFields {
    pub fn from_part(checksum: Option<&Checksum>) -> Self {
        let encode = |part: &Checksum| (part.algorithm, BASE64_STANDARD.encode(&part.digest));
        Self { value: checksum.map(encode), checksum_type: None }
    }

    /// A composite checksum ends in the part count of `etag`.
    pub fn from_object(checksum: &Option<(ChecksumType, Checksum)>, etag: ETag) -> Self {
        let Some((checksum_type, checksum)) = checksum else { return Self::default() };
        let mut text = BASE64_STANDARD.encode(&checksum.digest);
        if let (ChecksumType::Composite, Some(count)) = (checksum_type, etag.part_count) {
            text += &format!("-{count}");
        }
        Self { value: Some((checksum.algorithm, text)), checksum_type: Some(*checksum_type) }
    }

    pub fn add_elements(self, xml: &mut XmlWriter) {
        if let Some((algorithm, text)) = self.value {
            xml.add_element(get_names(algorithm).element, text);
        }
        xml.add_optional("ChecksumType", self.checksum_type.map(get_type_name));
    }
}
