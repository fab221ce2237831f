//! Asks the members of a set which uploads have changed, and whether they have restarted.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_types::{Incarnation, MemberSet, RegisterId, UploadRef};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;
use tokio::time::Instant;

use super::tracker::Poll;
use crate::Store;
use crate::listing::list_open_uploads;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::status::STALL_THRESHOLD;

/// The changes of the local registers since their index was last scanned.
pub(super) type IndexChanges = Mutex<Option<broadcast::Receiver<RegisterId>>>;

/// A position in the change log of one start of a disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub start: (Incarnation, u64),
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListChangedUploads {
    after: Option<Cursor>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ChangedUploads {
    /// `None` if any upload may have changed.
    pub uploads: Option<BTreeSet<UploadRef>>,
    pub cursor: Cursor,
}

impl DiskCall for ListChangedUploads {
    const METHOD: &str = "backfill.list_changes";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = ChangedUploads;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<ChangedUploads> {
        let start_number = disk.get_registers().get_starts()?.get_start_number(disk.member);
        let start = (disk.get_incarnation(), start_number);
        let after = self.after.filter(|cursor| cursor.start == start);
        let (uploads, offset) = disk.list_changed_uploads(after.map(|cursor| cursor.offset));
        Ok(ChangedUploads { uploads, cursor: Cursor { start, offset } })
    }
}

impl Store {
    /// Tells the tracker of `disk` what has changed, and returns the members that answered.
    pub(super) async fn poll_changes(&self, disk: &LocalDisk) -> DiskResult<MemberSet> {
        let (worker, started_at) = (self.get_worker(disk.id.index), Instant::now());
        let cursors = worker.tracker.lock().get_cursors();
        let calls = (self.map.get_members(disk.set).iter().zip(cursors))
            .map(|(&member, after)| self.call_disk(member, &ListChangedUploads { after }));
        let replies: Vec<_> = (join_all(calls).await.into_iter().enumerate())
            .filter_map(|(member, reply)| Some((member, reply.ok()?.value)))
            .collect();
        let live: MemberSet = replies.iter().map(|&(member, _)| member).collect();

        // After a restart of this disk, the subscription belongs to its previous opening.
        let is_continuous =
            replies.iter().any(|(member, reply)| *member == disk.member && reply.uploads.is_some());
        let is_index_unchanged = is_continuous
            && worker.index_changes.lock().as_ref().is_some_and(broadcast::Receiver::is_empty);
        let mut open_uploads = None;
        if !is_index_unchanged {
            let index_changes = disk.get_registers().subscribe_to_changes();
            open_uploads = Some(list_open_uploads(disk.get_registers()).await?);
            *worker.index_changes.lock() = Some(index_changes);
        }
        let health = self.get_set_health(disk.set);
        let healthy = live - health.slow - health.failed;
        worker.tracker.lock().record_poll(Poll { started_at, replies, healthy, open_uploads });
        Ok(live)
    }
}
