//! The uploads that were open when a disk caught up, and may have its receipt from before that.

use std::collections::BTreeSet;

use barrow_protocol::records::KeyRecord;
use barrow_types::{RegisterId, UploadRef, WRITE_QUORUM};
use futures::{StreamExt, stream};

use crate::maintained::MaintainedReplica;
use crate::repair_queue::Check;

const REGISTER_CONCURRENCY: usize = 8;

impl MaintainedReplica {
    /// Returns whether the disk has compared its files with every object that was being published
    /// while it caught up. Such an object can record the disk for files that a rollback has taken,
    /// and the disk would not report that before its own copy of the register has the object.
    pub(crate) async fn check_interrupted_uploads(&self) -> bool {
        let uploads = self.backlog.lock().interrupted_uploads.clone();
        let checks = stream::iter(uploads).map(|upload| self.check_interrupted_upload(upload));
        let results: Vec<_> = checks.buffer_unordered(REGISTER_CONCURRENCY).collect().await;
        results.iter().all(Option::is_some)
    }

    async fn check_interrupted_upload(&self, upload: UploadRef) -> Option<()> {
        let committed: KeyRecord = self.set.read_register(upload.register).await.ok()?;
        let unfinished = committed.find_upload(upload.id);
        // The version need not be current any more.
        if unfinished.is_none() && self.set.read_version(upload).await.ok()?.is_some() {
            if self.read_local_record(upload.register).await.ok()?.find_held_id(upload.id).is_none()
            {
                self.read_local_version(upload).await.ok()?.into_version()?;
            }
            for register in upload.list_registers() {
                self.repair_queue.add_check(register, Check::Record);
            }
            self.repair_queue.flush_checks().await;
        }
        // A later epoch begins with a prepare phase that reveals this disk's start.
        if unfinished.is_none_or(|it| it.get_running_epoch().is_none()) {
            self.backlog.lock().interrupted_uploads.remove(&upload);
        }
        Some(())
    }

    /// Removes from the backlog the uploads that are still being published. If their gateways have
    /// died, every report would otherwise have to read them again, and would time out on many.
    /// Stops at the first failure, which leaves the rest to [`Self::check_interrupted_uploads`].
    pub(super) async fn fence_interrupted_uploads(&self) {
        let registers: BTreeSet<_> =
            self.backlog.lock().interrupted_uploads.iter().map(|it| it.register).collect();
        if !registers.is_empty() && self.extend_catch_up(WRITE_QUORUM).await.is_ok() {
            let rounds = stream::iter(registers).map(|register| self.fence_register(register));
            rounds.buffer_unordered(REGISTER_CONCURRENCY).all(std::future::ready).await;
        }
    }

    /// Commits a round without a change, and returns whether that succeeded. No earlier round can
    /// then publish, and the prepare phase of a later one reveals this disk's start.
    async fn fence_register(&self, register: RegisterId) -> bool {
        let list_uploads = |record: &mut KeyRecord| {
            Ok(Vec::from_iter(record.get_uploads().iter().map(|upload| upload.id)))
        };
        let Ok(ids) = self.set.change_register(register, list_uploads).await else { return false };
        let mut backlog = self.backlog.lock();
        for id in ids {
            backlog.interrupted_uploads.remove(&UploadRef { register, id });
        }
        true
    }
}
