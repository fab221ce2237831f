//! Moves the entries of a long [`ChangeLog`] to further registers on the key's home.
//!
//! As with a version, entries are first stored in their page, and only then evicted from the key's
//! record. The record and the pages that it counts therefore have every entry.

use std::collections::BTreeSet;

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::{Limit, ObjectKey, RegisterId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use super::change_log::{ChangeLog, DeletedRange};
use crate::records::register::RegisterRecord;

/// Its index keys end with the page's index, `/` and `bucket/key`.
pub const CHANGE_PAGE_SCOPE: &str = "e";
pub(super) const MAX_HELD_ENTRIES: Limit<usize> = Limit::new(256, 1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangePage {
    key: ObjectKey,
    index: u64,
    pub(super) entries: BTreeSet<DeletedRange>,
}

impl Versioned for ChangePage {
    const FORMAT_NAME: &str = "change page";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for ChangePage {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        let key = format!("{CHANGE_PAGE_SCOPE}{}/{}", self.index, self.key).into();
        Vec::from_iter(self.entries.first().map(|_| IndexEntry { key, summary: Bytes::new() }))
    }
}

impl ChangePage {
    pub fn get_key(&self) -> &ObjectKey {
        &self.key
    }

    pub fn get_register_id(&self) -> RegisterId {
        RegisterId::for_change_page(&self.key, self.index)
    }

    pub fn merge_page(&mut self, other: &Self) {
        *self = Self { entries: &self.entries | &other.entries, ..other.clone() };
    }
}

impl KeyRecord {
    /// Returns the next page, if the log has too many entries.
    pub fn create_change_page(&self) -> Option<ChangePage> {
        let changes = self.changes.as_ref()?;
        let (entries, index) = (changes.list_entries(), changes.get_page_count());
        (entries.clone().count() > MAX_HELD_ENTRIES.get()).then(|| ChangePage {
            key: self.key.clone(),
            index,
            entries: entries.collect(),
        })
    }

    /// Returns the registers of the pages that this record counts, and `earlier` does not.
    pub fn list_later_pages(&self, earlier: &Self) -> Vec<RegisterId> {
        let [start, end] =
            [earlier, self].map(|it| it.changes.as_ref().map_or(0, |log| log.get_page_count()));
        (start..end).map(|index| RegisterId::for_change_page(&self.key, index)).collect()
    }

    /// The register of `page` must have committed its entries.
    pub fn evict_change_page(&mut self, page: &ChangePage) {
        let changes: &mut ChangeLog = self.changes.get_or_insert_default();
        changes.remove_entries(&page.entries);
        changes.raise_page_count(page.index + 1);
    }
}
