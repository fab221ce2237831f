//! Paths. The name of a shard file holds its whole [`PartInfo`], so an inventory opens no file.

use std::fmt;

use barrow_types::{
    Checksum, ChecksumAlgorithm, EncodedPartFields, ManifestHash, PartInfo, PartVersion,
    RegisterId, Timestamp, UploadRef,
};
use hex::FromHex;

use crate::ObjectFingerprints;

pub const LABEL_FILE: &str = "label";
pub const DATABASE_PATH: &str = "registers.redb";
/// Starts the name of an empty file that identifies the current opening of the disk.
pub const TOKEN_PREFIX: &str = "opened-";
/// Starts the name of the token of an unfinished retirement, which ends with the name of its target
/// directory. It extends [`TOKEN_PREFIX`], so an earlier release removes it before it creates files.
pub const RETIREMENT_TOKEN_PREFIX: &str = "opened-to-retire-";
pub const ACTIVITY_FILE: &str = "activity";
/// An empty file. It exists while [`FINDINGS_FILE`] covers every state loss before the last start.
pub const CHECKED_FILE: &str = "checked";
pub const DAMAGE_FILE: &str = "damage";
pub const FAILED_READS_FILE: &str = "failed-reads";
/// Replaces [`DAMAGE_FILE`], [`FAILED_READS_FILE`] and [`UNDECODABLE_FILE`] from cluster version 5.
pub const FINDINGS_FILE: &str = "findings";
pub const RETIRED_DIRECTORY: &str = "retired";
pub const SCRUB_FILE: &str = "scrub";
/// Starts the name of a [`crate::SpareMarker`].
pub const SPARE_MARKER_PREFIX: &str = "spare-";
pub const TEMPORARY_DIRECTORY: &str = "tmp";
pub const UNDECODABLE_FILE: &str = "undecodable";
pub const UPLOADS_DIRECTORY: &str = "uploads";

const CHECKSUM_NAMES: [(ChecksumAlgorithm, &str); 5] = [
    (ChecksumAlgorithm::Crc32, "crc32"),
    (ChecksumAlgorithm::Crc32c, "crc32c"),
    (ChecksumAlgorithm::Crc64Nvme, "crc64nvme"),
    (ChecksumAlgorithm::Sha1, "sha1"),
    (ChecksumAlgorithm::Sha256, "sha256"),
];

/// Returns whether `name` belongs in the root directory of a disk.
pub fn is_root_name(name: &str) -> bool {
    let names = [
        LABEL_FILE,
        ACTIVITY_FILE,
        CHECKED_FILE,
        DAMAGE_FILE,
        FAILED_READS_FILE,
        FINDINGS_FILE,
        RETIRED_DIRECTORY,
        SCRUB_FILE,
        TEMPORARY_DIRECTORY,
        UNDECODABLE_FILE,
        UPLOADS_DIRECTORY,
        "lost+found",
    ];
    names.contains(&name)
        || [TOKEN_PREFIX, DATABASE_PATH, SPARE_MARKER_PREFIX]
            .iter()
            .any(|prefix| name.starts_with(prefix))
}

/// Returns the directory of the uploads whose register id starts with `first_byte`.
pub fn get_prefix_path(first_byte: u8) -> String {
    format!("{UPLOADS_DIRECTORY}/{first_byte:02x}")
}

pub fn get_upload_path(upload: UploadRef) -> String {
    let register = upload.register.0;
    format!("{}/{}-{}", get_prefix_path(register[0]), hex::encode(register), upload.id)
}

pub fn parse_upload_name(name: &str) -> Option<UploadRef> {
    let (register, id) = name.split_once('-')?;
    Some(UploadRef {
        register: RegisterId(FromHex::from_hex(register).ok()?),
        id: id.parse().ok()?,
    })
}

const KEYED_PREFIX: &str = "keyed-";

/// A file in the directory of an upload. It is displayed as its name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadFile {
    Shard(PartInfo),
    /// A shard that failed verification. Its intact blocks stay readable until it is replaced.
    Corrupt(PartInfo),
    Marker(PartInfo),
    Refusal(PartInfo),
    Fingerprints(ObjectFingerprints),
    /// Those of cluster version 3, which scrub replaces without comparing them.
    UnkeyedFingerprints(ObjectFingerprints),
    Manifest(ManifestHash),
}

impl UploadFile {
    pub fn get_path(&self, upload: UploadRef) -> String {
        format!("{}/{self}", get_upload_path(upload))
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let file = match name.rsplit_once('.')? {
            (stem, "shard") => parse_part(stem).map(Self::Shard),
            (stem, "corrupt") => parse_part(stem).map(Self::Corrupt),
            (stem, "marker") => parse_part(stem).map(Self::Marker),
            (stem, "refusal") => parse_part(stem).map(Self::Refusal),
            (stem, "fingerprints") => match stem.strip_prefix(KEYED_PREFIX) {
                Some(stem) => parse_fingerprints(stem).map(Self::Fingerprints),
                None => parse_fingerprints(stem).map(Self::UnkeyedFingerprints),
            },
            (stem, "manifest") => Some(Self::Manifest(ManifestHash(FromHex::from_hex(stem).ok()?))),
            _ => None,
        };
        // Another spelling of the same values would be reported but never found.
        file.filter(|file| file.to_string() == name)
    }
}

fn parse_part(stem: &str) -> Option<PartInfo> {
    let (stem, optional) = stem.split_once('+').unwrap_or((stem, ""));
    let optional = EncodedPartFields(hex::decode(optional).ok()?.into());
    let mut fields = stem.splitn(7, '-');
    let number = fields.next()?.parse().ok()?;
    let counter = fields.next()?.parse().ok()?;
    let attempt_id = u64::from_str_radix(fields.next()?, 16).ok()?;
    let size = fields.next()?.parse().ok()?;
    let modified = Timestamp(fields.next()?.parse().ok()?);
    let md5 = FromHex::from_hex(fields.next()?).ok()?;
    let checksum = match fields.next() {
        Some(field) => Some(parse_checksum(field)?),
        None => None,
    };
    let version = PartVersion { counter, attempt_id };
    Some(PartInfo { number, version, size, md5, checksum, modified, optional })
}

fn parse_fingerprints(stem: &str) -> Option<ObjectFingerprints> {
    let fields = stem.split('-').map(|field| u64::from_str_radix(field, 16).ok());
    fields.collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn parse_checksum(field: &str) -> Option<Checksum> {
    let (name, digest) = field.split_once('-')?;
    let (algorithm, _) = CHECKSUM_NAMES.into_iter().find(|(_, known)| *known == name)?;
    Some(Checksum { algorithm, digest: hex::decode(digest).ok()? })
}

impl fmt::Display for UploadFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (part, extension) = match self {
            Self::Shard(part) => (part, "shard"),
            Self::Corrupt(part) => (part, "corrupt"),
            Self::Marker(part) => (part, "marker"),
            Self::Refusal(part) => (part, "refusal"),
            Self::Fingerprints(fingerprints) | Self::UnkeyedFingerprints(fingerprints) => {
                let prefix = if matches!(self, Self::Fingerprints(_)) { KEYED_PREFIX } else { "" };
                let fields = fingerprints.map(|fingerprint| format!("{fingerprint:x}"));
                return write!(formatter, "{prefix}{}.fingerprints", fields.join("-"));
            }
            Self::Manifest(hash) => return write!(formatter, "{}.manifest", hex::encode(hash.0)),
        };
        let PartInfo { number, version: PartVersion { counter, attempt_id }, size, .. } = part;
        write!(formatter, "{number:05}-{counter}-{attempt_id:016x}-{size}")?;
        write!(formatter, "-{}-{}", part.modified.0, hex::encode(part.md5))?;
        if let Some(Checksum { algorithm, digest }) = &part.checksum {
            let entry = CHECKSUM_NAMES.iter().find(|(known, _)| known == algorithm);
            write!(formatter, "-{}-{}", entry.ok_or(fmt::Error)?.1, hex::encode(digest))?;
        }
        if !part.optional.0.is_empty() {
            write!(formatter, "+{}", hex::encode(&part.optional.0))?;
        }
        write!(formatter, ".{extension}")
    }
}
