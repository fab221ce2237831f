//! Counts the objects and open uploads of one set that depend on some of its members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{AssessStop, MissingHolders, StopImpact};
use barrow_protocol::reports::Availability;
use barrow_replica::DiskHandler;
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, UploadId, UploadRef};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::PROGRESS_POLL_INTERVAL;
use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;
use crate::upload_tracker::Copies;

/// A busy set always has new parts with 9 shards, so the check waits this long for those that
/// precede it, and ignores later ones.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
const LOSS_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const LOSS_CHECK_CONCURRENCY: usize = 16;

/// Returns whether the stop leaves too few of `holders`. It lowers nothing if no stopping member is
/// among the `possible` ones.
fn is_affected(call: &AssessStop, holders: MemberSet, possible: MemberSet) -> bool {
    let takes_holder = !(possible & call.stopping).is_empty();
    (holders - call.stopping).len() < if takes_holder { call.min_holders } else { READ_QUORUM }
}

/// Returns the objects that lack holders. Of those in progress, it includes only `awaited`.
fn list_object_copies(scan: &SetScan, awaited: &BTreeSet<UploadId>) -> Vec<Copies> {
    let find_copies = |missing: &MissingHolders| {
        let (durable, possible) = (scan.select_holders(missing), !missing.lacking);
        if scan.is_in_progress(missing) {
            let is_awaited = !missing.recent_uploads.is_disjoint(awaited);
            return is_awaited.then_some(Copies { durable, expected: scan.audited, possible });
        }
        Some(Copies { durable, expected: durable, possible })
    };
    scan.missing_holders.values().filter_map(find_copies).collect()
}

impl MaintainedReplica {
    /// Has the members write the hints of `upload` first, if its `parts` would prevent the stop without
    /// them. Those members are then expected to get their shards.
    async fn expedite_needed_hints(
        &self,
        call: &AssessStop,
        upload: UploadRef,
        parts: &mut [Copies],
    ) {
        let blocking = parts.iter().filter(|it| is_affected(call, it.expected, it.possible));
        let lacking = blocking.fold(MemberSet::EMPTY, |members, it| members | !it.expected);
        let members = (lacking & call.members) - call.stopping;
        let (hinted, _) = self.set.expedite_hints(upload, members, PROGRESS_TIMEOUT).await;
        // A wait without a timeout makes them urgent.
        let (hinted, _) = self.set.expedite_hints(upload, hinted, Duration::MAX).await;
        parts.iter_mut().for_each(|copies| copies.expected = copies.expected | hinted);
    }

    /// A stop changes nothing for a lost object. The search ends at the first one with too few
    /// holders that may not be lost, because that prevents the stop.
    async fn remove_lost_objects(&self, scan: &mut SetScan) {
        let mut registers = Vec::from_iter(scan.missing_holders.keys().copied());
        registers.retain(|&register| scan.get_sources(register).len() < READ_QUORUM);
        let mut losses = stream::iter(registers)
            .map(
                |register| async move { self.are_objects_lost(register).await.then_some(register) },
            )
            .buffer_unordered(LOSS_CHECK_CONCURRENCY);
        let deadline = Instant::now() + LOSS_CHECK_TIMEOUT;
        while let Ok(Some(Some(register))) = timeout_at(deadline, losses.next()).await {
            scan.missing_holders.remove(&register);
        }
    }

    /// Too few holders prove no loss: others may return, or each lack another part.
    async fn are_objects_lost(&self, register: RegisterId) -> bool {
        let Ok((held, unflushed)) = self.read_local_objects(register).await else { return false };
        let objects = held.iter().chain(&unflushed);
        let checks = objects.map(|it| self.set.check_availability(it.upload.register, &it.object));
        join_all(checks).await.into_iter().min() == Some(Availability::Lost)
    }
}

/// It scans no index, so it is fast for any number of objects.
impl DiskHandler<AssessStop> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: AssessStop) -> DiskResult<StopImpact> {
        let suspects = self.fetch_suspects(call.members).await;
        let (barrier, mut previous, mut was_blocked) = (Instant::now(), None, false);
        let describe_uploads = |live| {
            let tracker = self.backfill.tracker.lock();
            (
                tracker.list_part_copies(live, barrier, &suspects),
                tracker.has_uploads_before(barrier),
            )
        };
        let has_too_few = |copies: &Copies| is_affected(&call, copies.durable, copies.possible);
        loop {
            let scan = self.scan_uploads_and_objects(
                suspects.respondents,
                Some(barrier),
                describe_uploads,
            );
            let ((mut uploads, has_all_uploads), mut scan) = scan.await?;
            join_all(
                uploads
                    .iter_mut()
                    .map(|(upload, parts)| self.expedite_needed_hints(&call, *upload, parts)),
            )
            .await;
            self.exclude_suspects(&mut scan, &suspects).await?;
            self.remove_lost_objects(&mut scan).await;
            let has_all_keys = has_all_uploads && scan.has_recent_objects(self.member);
            let mut awaited = scan.list_recent_uploads(previous.as_ref());
            let objects = list_object_copies(&scan, &awaited);
            let parts = uploads.iter().flat_map(|(_, parts)| parts);
            let copies: Vec<_> = parts.chain(&objects).copied().collect();
            // Only a confirmed member is known to have every inline object.
            let confirmed_count = (scan.audited - scan.unconfirmed - call.stopping).len();
            let awaits_confirmation = confirmed_count < call.min_holders
                && (scan.audited - call.stopping).len() >= call.min_holders;
            // One scan can miss a hint that is not offered yet, or that has arrived just after it.
            let is_blocked = copies.iter().any(|it| is_affected(&call, it.expected, it.possible));
            let is_decided = !(awaits_confirmation || copies.iter().any(has_too_few))
                || is_blocked && was_blocked;
            if is_decided || !has_all_keys || barrier.elapsed() >= PROGRESS_TIMEOUT {
                let holders =
                    copies.iter().map(|it| it.durable).chain([scan.audited - scan.unconfirmed]);
                return Ok(StopImpact {
                    audited_count: confirmed_count,
                    has_pending_checks: !has_all_keys,
                    object_count: objects.into_iter().filter(has_too_few).count(),
                    upload_count: uploads.iter().filter(|it| it.1.iter().any(has_too_few)).count(),
                    fewest_holders: holders.map(|it| (it - call.stopping).len()).min(),
                });
            }
            // An upload may be published before its shards are durable.
            let is_unfinished =
                |parts: &[Copies]| parts.iter().any(|it| it.durable != MemberSet::ALL);
            awaited.extend(uploads.iter().filter(|it| is_unfinished(&it.1)).map(|it| it.0.id));
            (previous, was_blocked) = (Some(awaited), is_blocked);
            sleep(PROGRESS_POLL_INTERVAL).await;
        }
    }
}
