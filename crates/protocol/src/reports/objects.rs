//! The reports on single objects: `inspect`, `verify` and `at-risk`.

use barrow_types::{MemberSet, ObjectKey, PartNumber, READ_QUORUM, SetId};
use serde::{Deserialize, Serialize};

use super::Health;

/// In ascending severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    Readable,
    /// Too few of the disks that answer have the data, but the others may have it.
    Unavailable,
    /// Too few of the set's present disks have the data, whatever those that do not answer have.
    Lost,
}

impl Availability {
    pub fn from_members(holders: MemberSet, possible_holders: MemberSet) -> Self {
        match (holders.len(), (holders | possible_holders).len()) {
            (READ_QUORUM.., _) => Self::Readable,
            (_, READ_QUORUM..) => Self::Unavailable,
            _ => Self::Lost,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// The set that the key's hash selects.
    pub home: u32,
    /// The set that owns the key.
    pub set: u32,
    /// The 12 disks of the set.
    pub disks: Vec<String>,
    /// For an object, the recorded holders, except those that answer without its files. For an upload,
    /// the disks that hold every part.
    pub holders: Vec<String>,
    pub upload_id: String,
    pub size: u64,
    /// `None` for an upload.
    pub etag: Option<String>,
    /// Whether the object is stored in its register, of which every disk keeps a copy.
    pub is_inline: bool,
    /// Empty for an object.
    pub parts: Vec<PartInspection>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartInspection {
    pub number: PartNumber,
    pub size: u64,
    pub etag: String,
    pub holders: Vec<String>,
    /// The disks that are still writing their shard.
    pub writers: Vec<String>,
}

/// The result of reading every shard of one object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verification {
    pub health: Health,
    /// The fewest intact shards that any part has. A read needs 8.
    pub min_intact_shards: usize,
    /// The parts that could not be decoded to their MD5. They count as having no intact shard.
    #[serde(default)]
    pub undecodable_parts: Vec<PartNumber>,
    pub disks: Vec<DiskVerification>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskVerification {
    pub id: String,
    pub path: Option<String>,
    /// The parts whose shard is missing, corrupt or wrong.
    pub damaged_parts: Vec<PartNumber>,
    /// Why the disk could not be verified.
    pub error: Option<String>,
}

const UNDECODABLE_PART_ERROR: &str = "no shards decode to the MD5 of part ";

/// Returns the `repair_error` of an object or open upload whose part `number` is undecodable.
pub fn describe_undecodable_part(number: PartNumber) -> String {
    format!("{UNDECODABLE_PART_ERROR}{number}")
}

/// An object or open upload with fewer than 9 live holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyAtRisk {
    pub bucket: String,
    pub key: String,
    /// `None` for a current object and for an upload.
    pub version_id: Option<String>,
    pub set: u32,
    pub availability: Availability,
    pub live_holders: usize,
    /// The open upload, or the upload that published the object if it has under 8 live holders.
    pub upload_id: Option<String>,
    pub repair_error: Option<String>,
}

impl KeyAtRisk {
    /// The fields of this released message cannot change, so `repair_error` carries the flag.
    pub fn has_undecodable_part(&self) -> bool {
        self.repair_error.as_ref().is_some_and(|error| error.starts_with(UNDECODABLE_PART_ERROR))
    }

    pub fn new(ObjectKey { bucket, key }: &ObjectKey, set: SetId, live_holders: usize) -> Self {
        let is_readable = live_holders >= READ_QUORUM;
        Self {
            bucket: bucket.clone(),
            key: key.clone(),
            version_id: None,
            set: set.0,
            availability: if is_readable {
                Availability::Readable
            } else {
                Availability::Unavailable
            },
            live_holders,
            upload_id: None,
            repair_error: None,
        }
    }
}
