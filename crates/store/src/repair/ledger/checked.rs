//! Remembers which objects a disk has compared with its files, so that it does so when a record
//! first names it as a holder, and not at every later change of that record.

use std::num::NonZeroUsize;
use std::time::Duration;

use barrow_types::{ManifestHash, RegisterId};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

/// About 0.5 MB per disk. The files of a forgotten object are checked again at its next change.
const CAPACITY: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// For a smaller object, a second check would cost much of what its PUT does.
const SMALL_OBJECT_SIZE: u64 = 1 << 20;
/// How long the check that precedes storing the manifest of a small object stays valid.
const STORED_MANIFEST_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum LastCheck {
    /// When the manifest was stored, before any record named the disk.
    BeforeRecord(Instant),
    AfterRecord,
}

pub(crate) struct CheckedObjects(Mutex<LruCache<(RegisterId, ManifestHash), LastCheck>>);

impl Default for CheckedObjects {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(CAPACITY)))
    }
}

impl CheckedObjects {
    pub fn record_stored_manifest(&self, register: RegisterId, hash: ManifestHash) {
        self.0.lock().put((register, hash), LastCheck::BeforeRecord(Instant::now()));
    }

    pub fn record_check(&self, register: RegisterId, hash: ManifestHash) {
        self.0.lock().put((register, hash), LastCheck::AfterRecord);
    }

    /// Returns whether a record that names the disk as a holder may be trusted without a check.
    pub fn confirm_holder(
        &self,
        register: RegisterId,
        hash: ManifestHash,
        object_size: u64,
    ) -> bool {
        let mut checks = self.0.lock();
        let Some(check) = checks.get_mut(&(register, hash)) else { return false };
        if let LastCheck::BeforeRecord(time) = *check
            && (object_size >= SMALL_OBJECT_SIZE || time.elapsed() > STORED_MANIFEST_LIFETIME)
        {
            return false;
        }
        *check = LastCheck::AfterRecord;
        true
    }
}
