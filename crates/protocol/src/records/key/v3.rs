//! Version 3 of the key record, as release 0.3.0 wrote it. Never change this definition.

use barrow_types::encoding::Versioned;
use barrow_types::{ObjectInfo, ObjectKey, Timestamp};
use serde::{Deserialize, Serialize};

use super::{
    ChangeLog, CommitTime, CompletionLog, Extension, History, InvocationLog, Placement, Upload,
    VersionLabel,
};

#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRecord {
    key: ObjectKey,
    last_upload_number: u64,
    current: Option<VersionLabel>,
    object: Option<ObjectInfo>,
    history: Option<Box<History>>,
    uploads: Vec<Upload>,
    completions: CompletionLog,
    last_forgotten_number: u64,
    invocations: InvocationLog,
    placement: Placement,
    removed_modified: Option<Timestamp>,
    commit_times: Vec<CommitTime>,
    changes: Option<Box<ChangeLog>>,
    restoration_count: u64,
}

impl Versioned for KeyRecord {
    const FORMAT_NAME: &str = super::KeyRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 3;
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
            completions: record.completions,
            last_forgotten_number: record.last_forgotten_number,
            invocations: record.invocations,
            placement: record.placement,
            removed_modified: record.removed_modified,
            commit_times: record.commit_times,
            changes: record.changes,
            restoration_count: record.restoration_count,
            extension: Extension::default(),
            optional: Default::default(),
        }
    }
}
