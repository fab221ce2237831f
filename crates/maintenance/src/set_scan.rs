//! Merges the repair queues of a set's members into the live holders of each object.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskReport, DiskResult};
use barrow_protocol::messages::{ListMissingHolders, MissingHolders, MissingHoldersPage};
use barrow_protocol::records::KeyRecord;
use barrow_replica::DiskHandler;
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, MemberSet, RegisterId, UploadRef};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::maintained::MaintainedReplica;
use crate::repair_queue::Check;

const READ_CONCURRENCY: usize = 8;
const PAGE_SIZE: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk that has had client I/O within this time counts as busy.
const CLIENT_IDLE_THRESHOLD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SetScan {
    /// The members that serve and complete I/O.
    pub live: MemberSet,
    /// The live members that know what they lack.
    pub audited: MemberSet,
    /// The live members whose reports may omit objects that have changed recently.
    pub checking: MemberSet,
    pub is_serving_clients: bool,
    pub missing_holders: BTreeMap<RegisterId, MissingHolders>,
}

impl SetScan {
    /// Returns the live members that are not known to lack the register's object.
    pub(crate) fn get_sources(&self, register: RegisterId) -> MemberSet {
        self.missing_holders.get(&register).map_or(self.live, |missing| self.live - missing.lacking)
    }
}

impl MaintainedReplica {
    /// Returns the open uploads as `describe_uploads` sees them on the `members` that answer, and then
    /// the scan. In that order, an upload that is published meanwhile is in at least one of them.
    pub(crate) async fn scan_uploads_and_objects<T>(
        &self,
        members: MemberSet,
        describe_uploads: impl Fn(MemberSet) -> T,
    ) -> DiskResult<(T, SetScan)> {
        let polled = self.refresh_uploads(members).await?;
        let uploads = describe_uploads(polled);
        let scan = self.scan_set(polled).await;
        // A member answers a poll from memory, but a scan only if its device works.
        Ok((if scan.live == polled { uploads } else { describe_uploads(scan.live) }, scan))
    }

    pub(crate) async fn scan_set(&self, members: MemberSet) -> SetScan {
        let queues =
            join_all(members.iter().map(|member| self.fetch_missing_holders(member))).await;
        let mut scan = SetScan::default();
        for (member, queue) in members.iter().zip(queues) {
            let Ok((report, page)) = queue else { continue };
            scan.live.insert(member);
            if page.is_audited {
                scan.audited.insert(member);
            }
            if page.has_pending_checks {
                scan.checking.insert(member);
            }
            scan.is_serving_clients |=
                report.load.client_idle_time.is_some_and(|time| time < CLIENT_IDLE_THRESHOLD);
            for (register, missing) in page.missing_holders {
                let merged = scan.missing_holders.entry(register).or_default();
                merged.lacking = merged.lacking | missing.lacking;
                merged.repair_error = merged.repair_error.take().or(missing.repair_error);
            }
        }
        scan
    }

    async fn fetch_missing_holders(
        &self,
        member: MemberIndex,
    ) -> Result<(DiskReport, MissingHoldersPage), CallError> {
        let first = self.set.call_member(member, &ListMissingHolders { after: None }).await?;
        let (mut merged, report) = (first.value, first.report);
        let mut page_length = merged.missing_holders.len();
        while page_length == PAGE_SIZE {
            let after = merged.missing_holders.last().map(|(register, _)| *register);
            let page = self.set.call_member(member, &ListMissingHolders { after }).await?.value;
            page_length = page.missing_holders.len();
            merged.missing_holders.extend(page.missing_holders);
        }
        Ok((report, merged))
    }

    /// Returns whether the disk has compared its files with every object that was being published
    /// while it caught up. Such an object can record the disk for files that a rollback has taken,
    /// and the disk would not report that before its own copy of the register has the object.
    pub(crate) async fn check_interrupted_uploads(&self) -> bool {
        let uploads = self.backlog.lock().interrupted_uploads.clone();
        let checks = stream::iter(uploads).map(|upload| self.check_interrupted_upload(upload));
        let results: Vec<_> = checks.buffer_unordered(READ_CONCURRENCY).collect().await;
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
}

impl DiskHandler<ListMissingHolders> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListMissingHolders,
    ) -> DiskResult<MissingHoldersPage> {
        let (mut knows_all_objects, mut has_pending_checks) = (true, false);
        if call.after.is_none() {
            // The repair queue is in memory, and would answer for a disk that has just died.
            self.disk.check_volume().await?;
            let (flush, is_checked) = tokio::join!(
                biased;
                timeout(FLUSH_TIMEOUT, self.repair_queue.flush_checks()),
                timeout(FLUSH_TIMEOUT, self.check_interrupted_uploads()),
            );
            knows_all_objects = is_checked == Ok(true);
            has_pending_checks = flush.is_err();
        }
        let is_audited = knows_all_objects && self.repair_queue.is_complete();
        Ok(MissingHoldersPage {
            is_audited,
            has_pending_checks,
            missing_holders: self.repair_queue.list_missing_holders(call.after, PAGE_SIZE),
        })
    }
}
