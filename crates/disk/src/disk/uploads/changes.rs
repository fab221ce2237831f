//! A log of the uploads whose files have changed, so that observers need not read idle ones.

use std::collections::{BTreeSet, VecDeque};

use barrow_types::UploadRef;

use crate::Disk;

const LOG_CAPACITY: usize = 16_384;

#[derive(Default)]
pub(super) struct ChangeLog {
    entries: VecDeque<UploadRef>,
    /// The number of entries since the disk was opened, evicted ones included.
    end_offset: u64,
}

impl ChangeLog {
    pub fn record_change(&mut self, upload: UploadRef) {
        if self.entries.len() == LOG_CAPACITY {
            self.entries.pop_front();
        }
        self.entries.push_back(upload);
        self.end_offset += 1;
    }

    /// Makes every observer examine all uploads again.
    pub fn invalidate_offsets(&mut self) {
        self.entries.clear();
        self.end_offset += 1;
    }

    fn list_changes(&self, offset: u64) -> Option<BTreeSet<UploadRef>> {
        let count = usize::try_from(self.end_offset.checked_sub(offset)?).ok()?;
        Some(self.entries.range(self.entries.len().checked_sub(count)?..).copied().collect())
    }
}

impl Disk {
    /// Returns the uploads that have gained a file or had a shard discarded since `offset`, and the
    /// offset for the next call. The set is `None` if `offset` is `None` or has left the log.
    /// Offsets are valid only within one opening of the disk.
    pub fn list_changed_uploads(&self, offset: Option<u64>) -> (Option<BTreeSet<UploadRef>>, u64) {
        let log = self.0.uploads.changes.lock();
        (offset.and_then(|offset| log.list_changes(offset)), log.end_offset)
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{RegisterId, UploadId};

    use super::*;

    #[test]
    fn offsets_outside_the_log_yield_no_list() {
        let create_upload =
            |number| UploadRef { register: RegisterId([0; 32]), id: UploadId { number, nonce: 0 } };
        let (mut log, end_offset) = (ChangeLog::default(), LOG_CAPACITY as u64 + 1);
        (0..end_offset).for_each(|number| log.record_change(create_upload(number)));

        assert_eq!(log.list_changes(0), None);
        assert_eq!(log.list_changes(1).map(|uploads| uploads.len()), Some(LOG_CAPACITY));
        assert_eq!(log.list_changes(end_offset - 1), Some([create_upload(end_offset - 1)].into()));
        assert_eq!(log.list_changes(end_offset), Some(BTreeSet::new()));
        assert_eq!(log.list_changes(end_offset + 1), None);
    }
}
