//! Version 2 of the bucket record and version 1 of its copy, as release 0.2.0 wrote them. Never
//! change these definitions.

use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use serde::{Deserialize, Serialize};

use super::{BucketInfo, PendingChange, v1};
use crate::records::invocations::{InvocationLog, v2};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BucketRecord {
    pub(super) revision: u64,
    pub(super) bucket: Option<BucketInfo>,
    pub(super) change: Option<BucketChange>,
    pub(super) invocations: v2::InvocationLog<Result<(), BucketError>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BucketCopy(pub(super) BucketRecord);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BucketChange {
    Deletion,
    Settings,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum BucketError {
    ObjectLockNeedsVersioning,
}

impl Versioned for BucketRecord {
    const FORMAT_NAME: &str = super::BucketRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::BucketRecord, _>(bytes)
    }
}

impl Versioned for BucketCopy {
    const FORMAT_NAME: &str = super::BucketCopy::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<BucketRecord> for super::BucketRecord {
    fn from(BucketRecord { revision, bucket, change, invocations }: BucketRecord) -> Self {
        let change = change.map(super::BucketChange::Frozen);
        let pending = change.map(|change| PendingChange { change, invocation: None });
        let invocations = InvocationLog::from_v2(invocations, |answer| {
            answer.map_err(|_| super::BucketError::ObjectLockNeedsVersioning)
        });
        Self { revision, bucket, pending, invocations, ..Self::default() }
    }
}

impl From<BucketCopy> for super::BucketCopy {
    fn from(BucketCopy(record): BucketCopy) -> Self {
        super::BucketRecord::from(record).into()
    }
}
