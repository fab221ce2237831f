//! Merges the repair queues of a set's members into the live holders of each object.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskReport, DiskResult, Space};
use barrow_protocol::messages::{
    ListMissingHolders, MissingHolders, MissingHoldersPage, OMITTED_OBJECTS_ID,
};
use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_replica::DiskHandler;
use barrow_set_client::CallError;
use barrow_types::{
    Holders, Limit, MemberIndex, MemberSet, RegisterId, SET_SIZE, UploadId, WRITE_QUORUM,
};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::confirmation::get_past_instant;
use crate::live_holders::Evidence;
use crate::maintained::MaintainedReplica;

const PAGE_SIZE: Limit<usize> = Limit::new(16_384, 2);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk that has had client I/O within this time counts as busy.
const CLIENT_IDLE_THRESHOLD: Duration = Duration::from_secs(3);

pub(crate) fn is_serving_clients(report: &DiskReport) -> bool {
    report.load.client_idle_time.is_some_and(|time| time < CLIENT_IDLE_THRESHOLD)
}

#[derive(Default)]
pub struct SetScan {
    /// The members that serve and complete I/O.
    pub live: MemberSet,
    /// The live members that have compared all their files with their records since their start.
    pub audited: MemberSet,
    /// The live members whose reports may omit objects that have changed recently.
    pub checking: MemberSet,
    /// The live members that may lack a record from before the barrier, or its check.
    pub unconfirmed: MemberSet,
    /// Those whose confirmation is overdue.
    pub behind: MemberSet,
    /// The members that lack so many objects that their peers do not list all of them.
    pub omitted: MemberSet,
    /// The incarnation of each live member.
    pub incarnations: Holders,
    pub is_serving_clients: bool,
    /// The space for shards on the live member that has the least available.
    pub least_space: Option<Space>,
    pub missing_holders: BTreeMap<RegisterId, MissingHolders>,
}

impl SetScan {
    /// Returns the live members that are not known to lack the register's object.
    pub(crate) fn get_sources(&self, register: RegisterId) -> MemberSet {
        self.missing_holders.get(&register).map_or(self.live, |missing| self.live - missing.lacking)
    }

    /// Returns whether the scan has every object that was published before it began. 9 members have
    /// an object's record, and each of them reports all holders that it lacks. An upload that has
    /// left the index of `reporter` may be published nowhere else yet.
    pub(crate) fn has_recent_objects(&self, reporter: MemberIndex) -> bool {
        (self.audited - self.checking).len() + WRITE_QUORUM > SET_SIZE
            && (self.live - self.checking).contains(reporter)
    }

    /// Returns the live members that are known to have the objects that `missing` describes.
    pub(crate) fn select_holders(&self, missing: &MissingHolders) -> MemberSet {
        let evidence = Evidence {
            checked: self.audited,
            recorded: !missing.lacking,
            suspected: missing.suspected,
            is_undecodable: missing.undecodable_part.is_some(),
        };
        evidence.select_live_holders()
    }

    /// Returns whether the objects are new and safe, and only wait for shards on live members.
    pub(crate) fn is_in_progress(&self, missing: &MissingHolders) -> bool {
        let holders = self.select_holders(missing);
        !missing.is_overdue
            && (missing.suspected - missing.lacking).is_empty()
            && holders != self.audited
            && holders.len() >= WRITE_QUORUM
    }

    /// Returns the uploads of the new objects that lack holders, or only those among `selected`. That
    /// includes a holder that is not live, because its return makes the object work in progress.
    pub(crate) fn list_recent_uploads(
        &self,
        selected: Option<&BTreeSet<UploadId>>,
    ) -> BTreeSet<UploadId> {
        let uploads = self.missing_holders.values().flat_map(|missing| &missing.recent_uploads);
        uploads.filter(|id| selected.is_none_or(|ids| ids.contains(id))).copied().collect()
    }
}

impl MaintainedReplica {
    /// Returns the open uploads as `describe_uploads` sees them on the `members` that answer, and then
    /// the scan. In that order, an upload that is published meanwhile is in at least one of them.
    pub(crate) async fn scan_uploads_and_objects<T>(
        &self,
        members: MemberSet,
        barrier: Option<Instant>,
        describe_uploads: impl Fn(MemberSet) -> T,
    ) -> DiskResult<(T, SetScan)> {
        let polled = self.refresh_uploads(members, barrier).await?;
        let uploads = describe_uploads(polled);
        let cursors = self.backfill.tracker.lock().get_cursors();
        let scan = self.scan_set(polled, barrier).await;
        // A member answers a poll from memory, also if its device has just failed or been replaced.
        let is_same_disk = |&member: &MemberIndex| {
            scan.incarnations.0[member] == cursors[member].map(|cursor| cursor.start.0)
        };
        let live: MemberSet = scan.live.iter().filter(is_same_disk).collect();
        Ok((if live == polled { uploads } else { describe_uploads(live) }, scan))
    }

    /// Asks `members` to confirm everything that was acknowledged before `barrier`.
    pub(crate) async fn scan_set(&self, members: MemberSet, barrier: Option<Instant>) -> SetScan {
        let queues = join_all(members.iter().map(|member| self.fetch_queue(member, barrier))).await;
        let mut scan = SetScan::default();
        for (member, queue) in members.iter().zip(queues) {
            let Ok((report, page)) = queue else { continue };
            let is_audited = page.is_audited && page.has_finished_pass;
            for (members, is_included) in [
                (&mut scan.live, true),
                (&mut scan.audited, is_audited),
                (&mut scan.checking, page.has_pending_checks),
                (&mut scan.unconfirmed, !page.is_confirmed),
                (&mut scan.behind, page.is_behind),
            ] {
                if is_included {
                    members.insert(member);
                }
            }
            scan.incarnations.0[member] = Some(report.incarnation);
            scan.is_serving_clients |= is_serving_clients(&report);
            let spaces = scan.least_space.into_iter().chain([report.get_usable_space()]);
            scan.least_space = spaces.min_by_key(|space| space.available_bytes);
            for (register, missing) in page.missing_holders {
                let merged = scan.missing_holders.entry(register).or_default();
                merged.lacking = merged.lacking | missing.lacking;
                // During its first pass, a member takes every object for overdue.
                merged.is_overdue |= missing.is_overdue && page.has_finished_pass;
                merged.repair_error = merged.repair_error.take().or(missing.repair_error);
                merged.recent_uploads.extend(missing.recent_uploads);
            }
        }
        scan.omitted = scan.missing_holders.remove(&OMITTED_OBJECTS_ID).unwrap_or_default().lacking;
        scan
    }

    /// Returns whether `member` is found to have every record that this disk has.
    pub(crate) async fn has_peer_all_records(&self, member: MemberIndex) -> bool {
        matches!(
            timeout(FLUSH_TIMEOUT, self.wait_until_peer_has_registers(member)).await,
            Ok(Ok(()))
        )
    }

    /// Returns all pages of `member` as one.
    pub(crate) async fn fetch_queue(
        &self,
        member: MemberIndex,
        barrier: Option<Instant>,
    ) -> Result<(DiskReport, MissingHoldersPage), CallError> {
        let confirmation_age = barrier.map_or(LATE_THRESHOLD, |time| time.elapsed());
        let fetch_page = async |after: Option<RegisterId>| {
            let call = ListMissingHolders { after, confirmation_age };
            self.set.call_member(member, &call).await.map(|reply| (reply.report, reply.value))
        };
        let (report, mut merged): (_, MissingHoldersPage) = fetch_page(None).await?;
        let mut page_length = merged.missing_holders.len();
        while page_length == PAGE_SIZE.get() {
            let after = merged.missing_holders.last().map(|(register, _)| *register);
            let (_, page) = fetch_page(after).await?;
            page_length = page.missing_holders.len();
            merged.missing_holders.extend(page.missing_holders);
        }
        Ok((report, merged))
    }
}

impl DiskHandler<ListMissingHolders> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListMissingHolders,
    ) -> DiskResult<MissingHoldersPage> {
        let (queue, mut page) = (&self.repair_queue, MissingHoldersPage::default());
        if call.after.is_none() {
            let barrier = get_past_instant(call.confirmation_age);
            // The repair queue is in memory, and would answer for a disk that has just died.
            let was_serving = self.is_serving();
            self.disk.check_volume().await?;
            if was_serving {
                self.disk.check_serving()?;
            }
            let (is_flushed, is_checked, confirmation) = tokio::join!(
                biased;
                timeout(FLUSH_TIMEOUT, self.finish_checks()),
                timeout(FLUSH_TIMEOUT, self.check_interrupted_uploads()),
                timeout(FLUSH_TIMEOUT, self.confirmation.wait_until_confirmed(barrier)),
            );
            page.has_finished_pass = queue.has_finished_pass();
            // No repair queue has the inline objects that a full or read-only disk could not store.
            let lacks_records = confirmation.is_err() && self.backlog.lock().has_refused_changes;
            page.is_audited = is_checked == Ok(true) && page.has_finished_pass && !lacks_records;
            page.has_pending_checks = is_flushed != Ok(true);
            page.is_confirmed = confirmation.is_ok();
            page.is_behind = self.confirmation.is_overdue();
        }
        page.missing_holders = queue.list_missing_holders(call.after, PAGE_SIZE.get());
        Ok(page)
    }
}
