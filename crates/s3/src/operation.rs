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
    GetBucketAcl,
    /// Reads a setting that no bucket has. The value is S3's error for its absence.
    GetBucketSetting(ErrorCode),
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

impl Operation {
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
            | GetBucketSetting(_) => None,
            PutBucketVersioning
            | PutObjectLockConfiguration
            | PutBucketLifecycle
            | DeleteBucketLifecycle => Some(Right::Configure),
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
            PutObjectTagging | DeleteObjectTagging => Some(Right::Overwrite),
            // Each key needs `Delete` or, with a version id, `DeleteVersion`.
            DeleteObject | DeleteObjects => None,
        }
    }

    /// Returns the headers that restrict a related operation, and that this one would ignore.
    pub fn list_unsupported_headers(self) -> &'static [&'static str] {
        match self {
            CreateMultipartUpload
            | PutObjectTagging
            | DeleteObjectTagging
            | PutObjectRetention
            | PutObjectLegalHold => &["if-match", "if-none-match"],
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
