//! Checks the part list of a Complete against the stored parts, and derives the object's summary.

use barrow_hashing::{combine_checksums, combine_crc64s, combine_etags};
use barrow_protocol::records::{MultipartSettings, PartListDigest, PublishedObject};
use barrow_protocol::versions::ResolvedPart;
use barrow_protocol::{PartDefect, StoreError};
use barrow_set_client::ResolvedParts;
use barrow_types::encoding::encode_value;
use barrow_types::{Checksum, ChecksumAlgorithm, ChecksumType, PartInfo, Timestamp};
use sha2::{Digest, Sha256};

use crate::requests::{CompleteRequest, ListedPart};

impl CompleteRequest {
    pub(crate) fn check_part_order(&self) -> Result<(), StoreError> {
        if self.parts.is_empty() {
            return Err(StoreError::EmptyPartList);
        }
        match self.parts.array_windows().find(|[previous, part]| part.number <= previous.number) {
            Some([previous, part]) => {
                Err(StoreError::InvalidPartOrder { number: part.number, previous: previous.number })
            }
            None => Ok(()),
        }
    }

    pub fn compute_digest(&self) -> PartListDigest {
        let hasher = self.parts.iter().fold(Sha256::new(), |hasher, part| {
            // Without checksums, this is the digest that key records of version 1 contain.
            let checksum = part.checksum.as_ref().map(encode_value).unwrap_or_default();
            hasher
                .chain_update(part.number.to_be_bytes())
                .chain_update(part.md5)
                .chain_update(checksum)
        });
        PartListDigest(hasher.finalize().into())
    }

    /// Moves the listed parts out of `resolved`, in the order of the list.
    pub(crate) fn select_parts(
        &self,
        resolved: &mut ResolvedParts,
    ) -> Result<Vec<ResolvedPart>, StoreError> {
        resolved.check_decided(self.parts.iter().map(|listed| listed.number))?;
        let select_part = |listed: &ListedPart| {
            match_part(listed, resolved.parts.remove(&listed.number))
                .map_err(|defect| StoreError::InvalidPart { number: listed.number, defect })
        };
        let parts: Vec<_> = self.parts.iter().map(select_part).collect::<Result<_, _>>()?;
        let mut leading_parts = parts.iter().take(parts.len().saturating_sub(1));
        if let Some(part) = leading_parts.find(|part| part.info.size < self.min_part_size) {
            let PartInfo { number, size, .. } = part.info;
            return Err(StoreError::PartTooSmall { number, size, minimum: self.min_part_size });
        }
        Ok(parts)
    }

    /// Fails unless the request lists exactly the `parts` with which its upload was published.
    pub(crate) fn check_published_parts(&self, parts: &[PartInfo]) -> Result<(), StoreError> {
        let listed_etags = self.parts.iter().map(|listed| (listed.number, listed.md5));
        if !listed_etags.eq(parts.iter().map(|part| (part.number, part.md5))) {
            return Err(StoreError::NoSuchUpload);
        }
        self.parts.iter().zip(parts).try_for_each(|(listed, part)| {
            check_checksum(listed, part)
                .map_err(|defect| StoreError::InvalidPart { number: listed.number, defect })
        })
    }

    /// Returns the summary of the object that consists of `parts`.
    pub(crate) fn summarize_object(
        &self,
        settings: &MultipartSettings,
        parts: &[PartInfo],
        modified: Timestamp,
    ) -> Result<PublishedObject, StoreError> {
        // A client may state the checksum of the whole object without having declared it.
        let requested = self.expected_checksum.as_ref().map(|checksum| {
            (self.expected_checksum_type.unwrap_or(ChecksumType::FullObject), checksum.algorithm)
        });
        let checksum = settings.checksum.or(requested).map(|(checksum_type, algorithm)| {
            derive_checksum(checksum_type, algorithm, parts).map(|value| (checksum_type, value))
        });
        let derive_default = || Some((ChecksumType::FullObject, combine_crc64s(parts)?));
        let object = PublishedObject {
            size: parts.iter().map(|part| part.size).sum(),
            etag: combine_etags(parts),
            checksum: checksum.transpose()?.or_else(derive_default),
            modified,
            version: None,
        };
        self.check_expectations(&object)?;
        Ok(object)
    }

    pub(crate) fn check_expectations(&self, object: &PublishedObject) -> Result<(), StoreError> {
        if let Some(expected) = self.expected_size.filter(|&expected| expected != object.size) {
            return Err(StoreError::SizeMismatch { expected, actual: object.size });
        }
        let (checksum_type, checksum) = object.checksum.clone().unzip();
        // A type without a value says nothing about the CRC64NVME that an object gets by default.
        let is_default = self.expected_checksum.is_none()
            && checksum
                .as_ref()
                .is_some_and(|value| value.algorithm == ChecksumAlgorithm::Crc64Nvme);
        let types = self.expected_checksum_type.zip(checksum_type).filter(|_| !is_default);
        let is_type_wrong = types.is_some_and(|(expected, actual)| expected != actual);
        let is_value_wrong = self.expected_checksum.is_some() && self.expected_checksum != checksum;
        if is_type_wrong || is_value_wrong { Err(StoreError::ChecksumMismatch) } else { Ok(()) }
    }
}

fn match_part(listed: &ListedPart, part: Option<ResolvedPart>) -> Result<ResolvedPart, PartDefect> {
    let part = part.ok_or(PartDefect::Missing)?;
    if part.info.md5 != listed.md5 {
        return Err(PartDefect::WrongETag);
    }
    check_checksum(listed, &part.info)?;
    Ok(part)
}

fn check_checksum(listed: &ListedPart, part: &PartInfo) -> Result<(), PartDefect> {
    if listed.checksum.is_some() && listed.checksum != part.checksum {
        return Err(PartDefect::WrongChecksum);
    }
    Ok(())
}

fn derive_checksum(
    checksum_type: ChecksumType,
    algorithm: ChecksumAlgorithm,
    parts: &[PartInfo],
) -> Result<Checksum, StoreError> {
    if (checksum_type, algorithm) == (ChecksumType::FullObject, ChecksumAlgorithm::Crc64Nvme)
        && let Some(checksum) = combine_crc64s(parts)
    {
        return Ok(checksum);
    }
    let lacks_checksum =
        |part: &&PartInfo| part.checksum.as_ref().is_none_or(|value| value.algorithm != algorithm);
    if let Some(&PartInfo { number, .. }) = parts.iter().find(lacks_checksum) {
        return Err(StoreError::InvalidPart { number, defect: PartDefect::MissingChecksum });
    }
    combine_checksums(algorithm, checksum_type, parts).ok_or(StoreError::ChecksumMismatch)
}
