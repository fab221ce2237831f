//! Remembers which objects a disk has compared with its files, so that it does so when a record
//! first names it as a holder, and not at every later change of that record.

use std::num::NonZeroUsize;

use barrow_types::ManifestHash;
use lru::LruCache;
use parking_lot::Mutex;

/// About 0.3 MB per disk. The files of a forgotten object are checked again at its next change.
const CAPACITY: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// A manifest includes its key and upload id, so its hash identifies the object.
pub struct CheckedObjects(Mutex<LruCache<ManifestHash, ()>>);

impl Default for CheckedObjects {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(CAPACITY)))
    }
}

impl CheckedObjects {
    pub(crate) fn record_check(&self, hash: ManifestHash) {
        self.0.lock().put(hash, ());
    }

    pub(crate) fn is_checked(&self, hash: ManifestHash) -> bool {
        self.0.lock().get(&hash).is_some()
    }
}
