//! The label and the shard footer. Both are sealed: the encoded record is followed by its length,
//! its CRC and a magic number, so that it can be found and checked from the end of a file.

pub(crate) mod v1;
pub(crate) mod v2;

use barrow_buffer::ALIGNMENT;
use barrow_erasure::PartLayout;
use barrow_types::encoding::{DecodeError, Versioned, encode_current_version, migrate_from};
use barrow_types::optional_fields::OptionalFields;
use barrow_types::version::ClusterVersion;
use barrow_types::{
    DiskId, Incarnation, MemberIndex, Membership, PartInfo, Retirements, SetGeneration, SetId,
    Timestamp, UploadRef,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"BARROW\r\n";
/// The length, the CRC and the magic number.
const SEAL_LENGTH: u64 = 4 + 8 + MAGIC.len() as u64;
/// No version of the footer, with its seal, is longer.
const MAX_FOOTER_LENGTH: u64 = 512;

/// The identity of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub disk: DiskId,
    pub member: MemberIndex,
    pub incarnation: Incarnation,
    /// The encoded cluster map, which includes the cluster id.
    pub cluster_map: Bytes,
    pub cluster_version: ClusterVersion,
    /// The generation of the set whose member the disk is.
    pub generation: SetGeneration,
    /// Those of all sets, as far as the disk's node knew them.
    pub retirements: Retirements,
    #[serde(skip)]
    pub optional: LabelFields,
}

barrow_types::optional_fields! {
    /// The fields that the label has gained since its last format version.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
    pub struct LabelFields {
        /// The disk's set, if a move has given it its member. The map has that of any other disk.
        50 => pub set: Option<SetId>,
        /// The moves of all sets, as far as the disk's node knew them.
        51 => pub membership: Membership,
        /// The encoded records of the expansions before that move. The set may be from one that
        /// `cluster_map` lacks.
        52 => pub expansions: Bytes,
    }
}

impl Versioned for Label {
    const FORMAT_NAME: &str = "disk label";
    const FORMAT_VERSION: u8 = 3;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(&self.optional)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(&mut self.optional)
    }

    /// Keeps version 2 where that suffices. Converting it needs a free block, so a full disk with
    /// such a label could not open.
    fn to_bytes(&self) -> Bytes {
        if !self.retirements.is_empty()
            || self.generation != SetGeneration::FIRST
            || self.optional != LabelFields::default()
        {
            return encode_current_version(self);
        }
        let Self { disk, member, incarnation, cluster_map, cluster_version, .. } = self.clone();
        v2::Label { disk, member, incarnation, cluster_map, cluster_version }.to_bytes()
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v2::Label, _>(bytes)
    }
}

/// Where scrub resumes after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubProgress {
    /// The last pass finished, or the disk was new, at this time.
    IdleSince(Timestamp),
    /// A pass has verified the uploads up to this one.
    RunningAfter(Option<UploadRef>),
}

impl Versioned for ScrubProgress {
    const FORMAT_NAME: &str = "scrub progress";
    const FORMAT_VERSION: u8 = 1;
}

/// Describes the blocks that precede it, so that a file is identifiable without its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardFooter {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub shard_index: usize,
}

impl Versioned for ShardFooter {
    const FORMAT_NAME: &str = "shard footer";
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::ShardFooter, _>(bytes)
    }
}

impl ShardFooter {
    /// Decodes the footer at the end of `file_tail`.
    pub fn from_file_tail(file_tail: &[u8]) -> Result<Self, DecodeError> {
        decode_sealed(file_tail)
    }

    /// Returns the offset at which the blocks end.
    pub(crate) fn get_offset(&self) -> u64 {
        PartLayout::new(self.part.size).get_shard_length()
    }

    /// Returns all bytes after the blocks: zeros that align the file's size, then the footer.
    pub fn to_file_tail(&self) -> Vec<u8> {
        let sealed = encode_sealed(self);
        let unpadded_size = self.get_offset() + sealed.len() as u64;
        let padding = unpadded_size.next_multiple_of(ALIGNMENT as u64) - unpadded_size;
        [vec![0; padding as usize], sealed].concat()
    }

    /// Returns whether the blocks and a footer of any version can have `file_size` bytes.
    pub(crate) fn is_valid_file_size(&self, file_size: u64) -> bool {
        let (offset, alignment) = (self.get_offset(), ALIGNMENT as u64);
        let sizes = offset + SEAL_LENGTH..=(offset + MAX_FOOTER_LENGTH).next_multiple_of(alignment);
        file_size.is_multiple_of(alignment) && sizes.contains(&file_size)
    }

    /// Returns whether `file_tail` is zeros followed by this footer, in any known version. Fails
    /// only for an intact footer of an unknown version.
    pub(crate) fn matches_file_tail(&self, file_tail: &[u8]) -> Result<bool, DecodeError> {
        let Some(body) = find_body(file_tail) else { return Ok(false) };
        let padding = &file_tail[..file_tail.len() - body.len() - SEAL_LENGTH as usize];
        match Self::from_bytes(body) {
            Ok(stored) => Ok(stored == *self && padding.iter().all(|&byte| byte == 0)),
            Err(DecodeError::Malformed { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}

pub fn encode_sealed(record: &impl Versioned) -> Vec<u8> {
    let body = record.to_bytes();
    let length = (body.len() as u32).to_le_bytes();
    [&body[..], &length, &crc_fast::crc64_nvme(&body).to_le_bytes(), MAGIC].concat()
}

pub fn decode_sealed<R: Versioned>(bytes: &[u8]) -> Result<R, DecodeError> {
    R::from_bytes(find_body(bytes).ok_or(DecodeError::Malformed { format: R::FORMAT_NAME })?)
}

fn find_body(bytes: &[u8]) -> Option<&[u8]> {
    let (rest, checksum) = bytes.strip_suffix(MAGIC)?.split_last_chunk()?;
    let (rest, length) = rest.split_last_chunk()?;
    let body = &rest[rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..];
    (crc_fast::crc64_nvme(body) == u64::from_le_bytes(*checksum)).then_some(body)
}
