//! Identifiers and records that the other crates share.
//!
//! Disks form sets of [`SET_SIZE`] members. An [`ObjectKey`] hashes to a [`RegisterId`], whose slot
//! selects the set. Each attempt to upload a part is a [`PartInfo`] with one shard per member, and
//! a [`Manifest`] lists the attempts that make up an [`ObjectInfo`].
//!
//! Most of these types are stored on disk or sent between nodes, so their field order is part of a
//! versioned format; see [`encoding`].

mod checksum;
mod cluster;
pub mod coverage;
pub mod encoding;
mod generation;
mod key;
mod limit;
mod lock;
mod manifest;
mod membership;
mod object;
pub mod optional_fields;
mod part;
mod period;
mod time;
pub mod v1;
pub mod version;
mod version_id;

pub use checksum::{Checksum, ChecksumAlgorithm, ChecksumType, Md5Digest};
pub use cluster::{
    ClusterId, DiskId, Incarnation, MemberIndex, MemberSet, NodeId, READ_QUORUM, SET_SIZE, SetId,
    WRITE_QUORUM,
};
pub use generation::{Retirements, SetGeneration, Successor};
pub use key::{InvalidUploadId, ObjectKey, RegisterId, UploadId, UploadRef, is_valid_bucket_name};
pub use limit::{Limit, shrink_limits};
pub use lock::{ObjectLock, Retention, RetentionMode};
pub use manifest::{Manifest, ManifestFields};
pub use membership::{Membership, Move, MoveCause, MoveEpoch, Role};
pub use object::{ETag, Holders, ObjectAttributes, ObjectData, ObjectInfo};
pub use part::{
    EncodedPartFields, MAX_PART_COUNT, MAX_PART_SIZE, ManifestHash, PartFields, PartInfo,
    PartNumber, PartVersion,
};
pub use period::{StartCorrection, StartCorrections};
pub use time::{TimeBounds, Timestamp};
pub use version_id::{InvalidVersionId, VersionId};
