//! The parts whose shards did not give their digest when they were last decoded.
//!
//! No shard of such a part is known to be wrong, so all are kept, and only this record tells status.

use std::collections::{BTreeMap, BTreeSet};

use barrow_types::encoding::Versioned;
use barrow_types::{PartInfo, UploadRef};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

use crate::format::{UNDECODABLE_FILE, encode_sealed};
use crate::{Disk, DiskResult};

/// With `MAX_PART_COUNT`, the record has at most about 4 MB.
const MAX_UPLOAD_COUNT: usize = 8192;
/// Beyond this many parts of all uploads, only the first part of a further upload is recorded.
const MAX_PART_COUNT: usize = 32_768;

pub type UndecodableParts = BTreeMap<UploadRef, BTreeSet<PartInfo>>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct UndecodableRecord(UndecodableParts);

impl Versioned for UndecodableRecord {
    const FORMAT_NAME: &str = "undecodable part record";
    const FORMAT_VERSION: u8 = 1;
}

pub struct UndecodableState {
    parts: watch::Sender<UndecodableParts>,
    /// Locked while the file is replaced.
    stored: Mutex<UndecodableRecord>,
}

impl UndecodableState {
    pub fn new(stored: UndecodableRecord) -> Self {
        Self { parts: watch::Sender::new(stored.0.clone()), stored: Mutex::new(stored) }
    }
}

impl Disk {
    /// Changes the list in memory. [`Self::store_undecodable_parts`] makes that durable.
    pub fn set_part_undecodable(&self, upload: UploadRef, part: PartInfo, is_undecodable: bool) {
        self.0.uploads.undecodable.parts.send_modify(|uploads| {
            let part_count: usize = uploads.values().map(BTreeSet::len).sum();
            let mut parts = uploads.remove(&upload).unwrap_or_default();
            if !is_undecodable {
                parts.remove(&part);
            } else if parts.is_empty() || part_count < MAX_PART_COUNT {
                parts.insert(part);
            }
            if !parts.is_empty() && uploads.len() < MAX_UPLOAD_COUNT {
                uploads.insert(upload, parts);
            }
        });
    }

    /// Replaces the stored record if it differs from the list in memory.
    pub async fn store_undecodable_parts(&self) -> DiskResult<()> {
        let mut stored = self.0.uploads.undecodable.stored.lock().await;
        let record = UndecodableRecord(self.list_undecodable_parts());
        if record != *stored && self.is_labelled() {
            self.store_root_file(UNDECODABLE_FILE, encode_sealed(&record)).await?;
            *stored = record;
        }
        Ok(())
    }

    pub fn list_undecodable_parts(&self) -> UndecodableParts {
        self.0.uploads.undecodable.parts.borrow().clone()
    }

    pub async fn wait_for_undecodable_parts(&self) {
        let mut receiver = self.0.uploads.undecodable.parts.subscribe();
        receiver.wait_for(|uploads| !uploads.is_empty()).await.expect("the disk has the sender");
    }
}
