//! The `x-amz-checksum-*` family, and the digests of multipart objects.

use barrow_types::{
    Checksum, ChecksumAlgorithm, ChecksumType, ETag, EncodedPartFields, ObjectInfo, PartFields,
    PartInfo, PartVersion,
};
use crc_fast::CrcAlgorithm;
use md5::{Digest, Md5};
use sha1::Sha1;
use sha2::Sha256;

use crate::Crc64;
use crate::crc_polynomial::CrcPolynomial;

pub struct ChecksumHasher {
    algorithm: ChecksumAlgorithm,
    state: State,
}

enum State {
    Crc(Box<crc_fast::Digest>),
    Sha1(Sha1),
    Sha256(Sha256),
}

impl ChecksumHasher {
    pub fn new(algorithm: ChecksumAlgorithm) -> Self {
        let state = match get_crc_algorithm(algorithm) {
            Some(crc) => State::Crc(Box::new(crc_fast::Digest::new(crc))),
            None if algorithm == ChecksumAlgorithm::Sha1 => State::Sha1(Sha1::new()),
            None => State::Sha256(Sha256::new()),
        };
        Self { algorithm, state }
    }

    pub fn update(&mut self, data: &[u8]) {
        match &mut self.state {
            State::Crc(crc) => crc.update(data),
            State::Sha1(sha1) => sha1.update(data),
            State::Sha256(sha256) => sha256.update(data),
        }
    }

    pub fn finish(self) -> Checksum {
        let algorithm = self.algorithm;
        match self.state {
            State::Crc(crc) => encode_crc(algorithm, crc.finalize()),
            State::Sha1(sha1) => Checksum { algorithm, digest: sha1.finalize().to_vec() },
            State::Sha256(sha256) => Checksum { algorithm, digest: sha256.finalize().to_vec() },
        }
    }
}

/// Returns the length in bytes of a digest of `algorithm`.
pub fn get_digest_length(algorithm: ChecksumAlgorithm) -> usize {
    match algorithm {
        ChecksumAlgorithm::Crc32 | ChecksumAlgorithm::Crc32c => 4,
        ChecksumAlgorithm::Crc64Nvme => 8,
        ChecksumAlgorithm::Sha1 => 20,
        ChecksumAlgorithm::Sha256 => 32,
    }
}

pub fn compute_checksum(algorithm: ChecksumAlgorithm, data: &[u8]) -> Checksum {
    let mut hasher = ChecksumHasher::new(algorithm);
    hasher.update(data);
    hasher.finish()
}

/// Returns the only part of `object`, if that is empty and was uploaded in parts. A reset keeps such an
/// object without its manifest.
pub fn derive_empty_part(object: &ObjectInfo) -> Option<PartInfo> {
    // The parts of an upload that has named no algorithm have the CRC64NVME only as an optional field.
    let algorithm = object.checksum.as_ref().map(|(_, checksum)| checksum.algorithm);
    let algorithm = algorithm.filter(|&algorithm| algorithm != ChecksumAlgorithm::Crc64Nvme);
    (object.size == 0 && object.etag.part_count == Some(1)).then(|| PartInfo {
        number: 1,
        version: PartVersion { counter: 0, attempt_id: 0 },
        size: 0,
        md5: Md5::digest([]).into(),
        checksum: algorithm.map(|algorithm| compute_checksum(algorithm, &[])),
        modified: object.modified,
        optional: EncodedPartFields::from_fields(&PartFields { crc64: Some(0) }),
    })
}

/// Returns the ETag of a multipart object.
pub fn combine_etags(parts: &[PartInfo]) -> ETag {
    let md5 = parts.iter().fold(Md5::new(), |md5, part| md5.chain_update(part.md5));
    ETag { md5: md5.finalize().into(), part_count: Some(parts.len() as u16) }
}

/// Returns the checksum of a multipart object. Returns `None` if a part has no checksum of
/// `algorithm`, or if `checksum_type` is `FullObject` and `algorithm` is not a CRC.
pub fn combine_checksums(
    algorithm: ChecksumAlgorithm,
    checksum_type: ChecksumType,
    parts: &[PartInfo],
) -> Option<Checksum> {
    let digests = parts.iter().map(|part| {
        let checksum = part.checksum.as_ref()?;
        (checksum.algorithm == algorithm).then_some(checksum.digest.as_slice())
    });
    let digests: Vec<_> = digests.collect::<Option<_>>()?;
    match checksum_type {
        ChecksumType::Composite => Some(compute_checksum(algorithm, &digests.concat())),
        ChecksumType::FullObject => {
            let polynomial = CrcPolynomial::for_algorithm(algorithm)?;
            // Each of these CRCs is zero for empty input.
            let crc = digests.iter().zip(parts).fold(0, |crc, (digest, part)| {
                polynomial.combine_crcs(crc, decode_crc(digest), part.size)
            });
            Some(encode_crc(algorithm, crc))
        }
    }
}

/// Returns the CRC64NVME of the concatenated `parts` without reading them. Returns `None` if one was
/// stored before parts had a CRC of their own.
pub fn combine_crc64s(parts: &[PartInfo]) -> Option<Checksum> {
    let append_part = |crc, part: &PartInfo| {
        let part_crc = part.optional.decode_fields().ok()?.crc64?;
        Some(CrcPolynomial::CRC64_NVME.combine_crcs(crc, part_crc, part.size))
    };
    parts.iter().try_fold(0, append_part).map(|crc| Crc64(crc).into())
}

/// Returns the [`ObjectInfo::additional_crc64`] of an object with `checksum` and `parts`. Parts have
/// their CRCs only in a cluster that can store the result.
pub fn compute_additional_crc64(
    checksum: &Option<(ChecksumType, Checksum)>,
    parts: &[PartInfo],
) -> Option<u64> {
    checksum.as_ref().filter(|(_, checksum)| checksum.algorithm != ChecksumAlgorithm::Crc64Nvme)?;
    combine_crc64s(parts).map(|crc| decode_crc(&crc.digest))
}

impl From<Crc64> for Checksum {
    fn from(Crc64(crc): Crc64) -> Self {
        encode_crc(ChecksumAlgorithm::Crc64Nvme, crc)
    }
}

fn get_crc_algorithm(algorithm: ChecksumAlgorithm) -> Option<CrcAlgorithm> {
    match algorithm {
        ChecksumAlgorithm::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
        ChecksumAlgorithm::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
        ChecksumAlgorithm::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
        ChecksumAlgorithm::Sha1 | ChecksumAlgorithm::Sha256 => None,
    }
}

fn encode_crc(algorithm: ChecksumAlgorithm, crc: u64) -> Checksum {
    let bytes = crc.to_be_bytes();
    Checksum { algorithm, digest: bytes[bytes.len() - get_digest_length(algorithm)..].to_vec() }
}

fn decode_crc(digest: &[u8]) -> u64 {
    digest.iter().fold(0, |crc, &byte| crc << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use ChecksumAlgorithm::*;
    use barrow_types::{PartVersion, Timestamp};

    use super::{ChecksumAlgorithm, ChecksumType, Digest, Md5, PartInfo};
    use super::{combine_checksums, combine_etags, compute_checksum};

    fn describe_parts(algorithm: ChecksumAlgorithm, bodies: &[&str]) -> Vec<PartInfo> {
        let describe_part = |(number, body): (u16, &&str)| PartInfo {
            number,
            version: PartVersion { counter: 1, attempt_id: 1 },
            size: body.len() as u64,
            md5: Md5::digest(body).into(),
            checksum: Some(compute_checksum(algorithm, body.as_bytes())),
            modified: Timestamp(0),
            optional: Default::default(),
        };
        (1..).zip(bodies).map(describe_part).collect()
    }

    #[test]
    fn checksums_match_the_standard_check_values() {
        for (algorithm, expected) in [
            (Crc32, "cbf43926"),
            (Crc32c, "e3069283"),
            (Crc64Nvme, "ae8b14860a799888"),
            (Sha1, "f7c3bc1d808e04732adf679965ccc34ca7ae3441"),
            (Sha256, "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225"),
        ] {
            assert_eq!(hex::encode(compute_checksum(algorithm, b"123456789").digest), expected);
        }
    }

    #[test]
    fn full_object_checksum_equals_the_checksum_of_the_concatenated_parts() {
        let bodies = [&"first".repeat(100_001), "", "second", "x"];
        for algorithm in [Crc32, Crc32c, Crc64Nvme] {
            let parts = describe_parts(algorithm, &bodies);
            let expected = compute_checksum(algorithm, bodies.concat().as_bytes());
            assert_eq!(
                combine_checksums(algorithm, ChecksumType::FullObject, &parts),
                Some(expected)
            );
        }
    }

    #[test]
    fn composite_checksum_and_etag_cover_the_part_digests() {
        let parts = describe_parts(Crc32, &["a", "b"]);
        let expected = compute_checksum(Crc32, &hex::decode("e8b7be4371beeff9").unwrap());
        assert_eq!(combine_checksums(Crc32, ChecksumType::Composite, &parts), Some(expected));
        assert_eq!(combine_etags(&parts).to_string(), "96e024ba2074fe77e8e965ba43a704be-2");
    }

    #[test]
    fn unsupported_combinations_have_no_checksum() {
        let parts = describe_parts(Sha1, &["a", "b"]);
        assert_eq!(combine_checksums(Sha1, ChecksumType::FullObject, &parts), None);
        assert_eq!(combine_checksums(Crc32, ChecksumType::Composite, &parts), None);
    }
}
