//! The S3 operations, and the right that each needs.

use Operation::*;
use barrow_config::Right;

use crate::error::ErrorCode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
pub(crate) enum Operation {
    ListBuckets,
    CreateBucket,
    HeadBucket,
    DeleteBucket,
    GetBucketLocation,
    GetBucketVersioning,
    PutBucketVersioning,
    GetObjectLockConfiguration,
    PutObjectLockConfiguration,
    GetBucketLifecycle,
    PutBucketLifecycle,
    DeleteBucketLifecycle,
    GetBucketNotificationConfiguration,
    PutBucketNotificationConfiguration,
    GetBucketReplication,
    PutBucketReplication,
    DeleteBucketReplication,
    GetBucketAcl,
    PutBucketAcl,
    GetStoredSetting(StoredSetting),
    PutStoredSetting(StoredSetting),
    DeleteStoredSetting(StoredSetting),
    GetBucketSetting(&'static FixedSetting),
    PutBucketSetting(&'static FixedSetting),
    DeleteBucketSetting,
    ListObjects,
    ListObjectsV2,
    ListObjectVersions,
    ListMultipartUploads,
    PutObject,
    CopyObject,
    GetObject,
    HeadObject,
    GetObjectAttributes,
    GetObjectAcl,
    PutObjectAcl,
    DeleteObject,
    DeleteObjects,
    GetObjectTagging,
    PutObjectTagging,
    DeleteObjectTagging,
    GetObjectRetention,
    PutObjectRetention,
    GetObjectLegalHold,
    PutObjectLegalHold,
    CreateMultipartUpload,
    UploadPart,
    UploadPartCopy,
    ListParts,
    CompleteMultipartUpload,
    AbortMultipartUpload,
}

/// A setting in the bucket's record that a request reads, replaces or deletes as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoredSetting {
    Cors,
    Tags,
    AccessBlock,
    Ownership,
}

/// A setting that has the same value in every bucket.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum FixedSetting {
    /// The value is S3's error for its absence.
    Absent(ErrorCode),
    /// A document with the name and text of at most one element.
    Default { root: &'static str, element: Option<(&'static str, &'static str)> },
}

impl Operation {
    /// Returns the name for messages, logs and metrics.
    pub fn get_name(self) -> &'static str {
        let list_names = |setting| match setting {
            StoredSetting::Cors => ["GetBucketCors", "PutBucketCors", "DeleteBucketCors"],
            StoredSetting::Tags => ["GetBucketTagging", "PutBucketTagging", "DeleteBucketTagging"],
            StoredSetting::AccessBlock => {
                ["GetPublicAccessBlock", "PutPublicAccessBlock", "DeletePublicAccessBlock"]
            }
            StoredSetting::Ownership => [
                "GetBucketOwnershipControls",
                "PutBucketOwnershipControls",
                "DeleteBucketOwnershipControls",
            ],
        };
        match self {
            GetStoredSetting(setting) => list_names(setting)[0],
            PutStoredSetting(setting) => list_names(setting)[1],
            DeleteStoredSetting(setting) => list_names(setting)[2],
            _ => self.into(),
        }
    }

    /// Returns `None` if any right in the bucket suffices.
    pub fn get_required_right(self) -> Option<Right> {
        match self {
            ListBuckets
            | HeadBucket
            | GetBucketLocation
            | GetBucketVersioning
            | GetBucketAcl
            | GetObjectLockConfiguration
            | GetBucketLifecycle
            | GetBucketNotificationConfiguration
            | GetBucketReplication
            | GetStoredSetting(_)
            | GetBucketSetting(_) => None,
            PutBucketVersioning
            | PutObjectLockConfiguration
            | PutBucketLifecycle
            | DeleteBucketLifecycle
            | PutBucketNotificationConfiguration
            | PutBucketReplication
            | DeleteBucketReplication
            | PutBucketAcl
            | PutStoredSetting(_)
            | DeleteStoredSetting(_)
            | PutBucketSetting(_)
            | DeleteBucketSetting => Some(Right::Configure),
            GetObjectRetention | GetObjectLegalHold => Some(Right::Read),
            PutObjectRetention | PutObjectLegalHold => Some(Right::Lock),
            // rclone creates the bucket before each upload, so only a new bucket needs `Manage`.
            CreateBucket => None,
            DeleteBucket => Some(Right::Manage),
            ListObjects | ListObjectsV2 | ListObjectVersions | ListMultipartUploads => {
                Some(Right::List)
            }
            GetObject | HeadObject | GetObjectAttributes | GetObjectAcl | GetObjectTagging => {
                Some(Right::Read)
            }
            PutObject | CopyObject | UploadPart | UploadPartCopy | ListParts => Some(Right::Write),
            CreateMultipartUpload | CompleteMultipartUpload | AbortMultipartUpload => {
                Some(Right::Write)
            }
            // It changes nothing, and tools send it after an upload or a copy.
            PutObjectAcl => Some(Right::Write),
            PutObjectTagging | DeleteObjectTagging => Some(Right::Overwrite),
            // Each key needs `Delete` or, with a version id, `DeleteVersion`.
            DeleteObject | DeleteObjects => None,
        }
    }

    /// Returns whether the response has text that can concern any key of the bucket, such as the
    /// prefix of a lifecycle rule. Rights for some key prefixes then do not suffice.
    pub fn needs_whole_bucket(self) -> bool {
        matches!(
            self,
            GetBucketLifecycle
                | GetBucketNotificationConfiguration
                | GetBucketReplication
                | GetStoredSetting(StoredSetting::Cors | StoredSetting::Tags)
        )
    }

    /// Returns the headers that restrict a related operation, and that this one would ignore.
    pub fn list_unsupported_headers(self) -> &'static [&'static str] {
        match self {
            CreateMultipartUpload
            | PutObjectAcl
            | PutObjectTagging
            | DeleteObjectTagging
            | PutObjectRetention
            | PutObjectLegalHold => &["if-match", "if-none-match"],
            DeleteObjects => &["if-match", "if-none-match", "if-unmodified-since"],
            CopyObject => &["x-amz-copy-source-range"],
            _ => &[],
        }
    }

    pub fn accepts_version_id(self) -> bool {
        matches!(
            self,
            GetObject
                | HeadObject
                | GetObjectAttributes
                | GetObjectAcl
                | PutObjectAcl
                | DeleteObject
                | GetObjectTagging
                | PutObjectTagging
                | DeleteObjectTagging
                | GetObjectRetention
                | PutObjectRetention
                | GetObjectLegalHold
                | PutObjectLegalHold
        )
    }
}
