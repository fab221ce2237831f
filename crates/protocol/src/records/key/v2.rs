//! Version 2 of the key record, as release 0.2.0 wrote it. Never change this definition.

use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use barrow_types::{ObjectInfo, ObjectKey};
use serde::{Deserialize, Serialize};

use super::completions::{CompletionLog, LoggedCompletion};
use super::{History, Placement, Upload, VersionLabel, v1};
use crate::records::invocations::{InvocationLog, KeyAnswer, LoggedAnswer, v2};

#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRecord {
    pub(super) key: ObjectKey,
    pub(super) last_upload_number: u64,
    pub(super) current: Option<VersionLabel>,
    pub(super) object: Option<ObjectInfo>,
    pub(super) history: Option<Box<History>>,
    pub(super) uploads: Vec<Upload>,
    pub(super) completions: Vec<LoggedCompletion>,
    pub(super) last_forgotten_number: u64,
    pub(super) invocations: v2::InvocationLog<LoggedAnswer>,
    pub(super) placement: Placement,
}

impl Versioned for KeyRecord {
    const FORMAT_NAME: &str = super::KeyRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::KeyRecord, _>(bytes)
    }
}

impl From<KeyRecord> for super::KeyRecord {
    fn from(record: KeyRecord) -> Self {
        Self {
            key: record.key,
            last_upload_number: record.last_upload_number,
            current: record.current,
            object: record.object,
            history: record.history,
            uploads: record.uploads,
            completions: CompletionLog::from_v2(record.completions),
            last_forgotten_number: record.last_forgotten_number,
            invocations: InvocationLog::from_v2(record.invocations, KeyAnswer::V2),
            placement: record.placement,
            ..Self::default()
        }
    }
}
