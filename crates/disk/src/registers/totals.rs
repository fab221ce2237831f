//! The count and size of groups of index entries, so that a report needs no scan.
//!
//! Like the digests, they are updated with each write, kept in memory and rebuilt on opening.

use barrow_consensus::IndexEntry;
use barrow_disk_types::IndexTotals;

/// Returns the group in which an entry counts, if any, and its size.
pub type EntryClassifier = fn(&IndexEntry) -> Option<(&[u8], u64)>;

#[derive(Clone)]
pub(super) struct EntryCounter {
    pub classifier: EntryClassifier,
    pub totals: IndexTotals,
}

impl EntryCounter {
    pub fn new(classifier: EntryClassifier) -> Self {
        Self { classifier, totals: IndexTotals::new() }
    }

    /// `old` must have been added before.
    pub fn replace_entries(&mut self, old: &[IndexEntry], new: &[IndexEntry]) {
        for (group, size) in new.iter().filter_map(self.classifier) {
            let totals = self.totals.entry(group.to_vec()).or_default();
            totals.entry_count += 1;
            totals.size = totals.size.wrapping_add(size);
        }
        for (group, size) in old.iter().filter_map(self.classifier) {
            let Some(totals) = self.totals.get_mut(group) else { continue };
            totals.entry_count -= 1;
            totals.size = totals.size.wrapping_sub(size);
            if totals.entry_count == 0 {
                self.totals.remove(group);
            }
        }
    }
}
