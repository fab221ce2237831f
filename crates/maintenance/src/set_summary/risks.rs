//! Lists the objects and open uploads of one set that have fewer than 9 live holders.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_protocol::messages::{ListKeysAtRisk, RiskCursor, RiskPage};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectName};
use barrow_protocol::reports::{Availability, KeyAtRisk, LATE_THRESHOLD};
use barrow_replica::DiskHandler;
use barrow_types::{Limit, MemberSet, UploadRef, WRITE_QUORUM};
use tokio::time::{Instant, sleep};

use super::PROGRESS_POLL_INTERVAL;
use crate::maintained::MaintainedReplica;
use crate::suspects::Suspects;
use crate::upload_tracker::UploadRedundancy;

/// Each page costs a scan of the set. With the longest keys it is a third of a message.
const PAGE_SIZE: Limit<usize> = Limit::new(8192, 2);

impl MaintainedReplica {
    async fn list_objects_at_risk(&self, start: &str) -> DiskResult<(RiskPage, usize)> {
        let suspects = self.fetch_suspects(MemberSet::ALL).await;
        let barrier = Instant::now();
        let is_index_current = self.update_index(barrier).await;
        let mut scan = self.scan_set(suspects.respondents, Some(barrier)).await;
        self.exclude_suspects(&mut scan, &suspects).await?;
        self.exclude_undecodable_objects(&mut scan, &suspects).await?;
        // With fewer audited members than a write quorum, the page has every object.
        let has_all_keys = is_index_current
            && (scan.audited.len() < WRITE_QUORUM || scan.has_recent_objects(self.member));
        let (set, live_count) = (self.set.id, if has_all_keys { scan.live.len() } else { 0 });
        let page = RiskPage { next: Some(RiskCursor::Upload(None)), ..RiskPage::default() };
        let holders = scan.missing_holders.values().map(|missing| scan.select_holders(missing));
        if holders.chain([scan.audited]).all(|holders| holders.len() >= WRITE_QUORUM) {
            return Ok((page, live_count));
        }
        let add_row = move |page: &mut RiskPage, row: IndexRow| {
            let missing = scan.missing_holders.get(&row.register).cloned().unwrap_or_default();
            let live_holders = scan.select_holders(&missing).len();
            if live_holders >= WRITE_QUORUM {
                return true;
            }
            let name = String::from_utf8_lossy(&row.key[ALL_OBJECTS_SCOPE.len()..]);
            if page.objects.len() == PAGE_SIZE.get() {
                page.next = Some(RiskCursor::Object(name.into_owned()));
                return false;
            }
            let ObjectName { key, version } =
                ObjectName::from_index_key(&row.key).unwrap_or_default();
            page.objects.push(KeyAtRisk {
                version_id: version.map(|id| id.to_string()),
                repair_error: missing.describe_error(),
                ..KeyAtRisk::new(&key, set, live_holders)
            });
            true
        };
        let start = format!("{ALL_OBJECTS_SCOPE}{start}").into();
        Ok((self.scan_objects(start, page, add_row).await?, live_count))
    }

    async fn list_uploads_at_risk(
        &self,
        start: Option<UploadRef>,
    ) -> DiskResult<(RiskPage, usize)> {
        let suspects = self.fetch_suspects(MemberSet::ALL).await;
        let (barrier, mut page) = (Instant::now(), RiskPage::default());
        let (live, uploads) = self.find_uploads_at_risk(barrier, &suspects).await?;
        for upload in uploads.into_iter().filter(|upload| Some(upload.upload) >= start) {
            if page.uploads.len() == PAGE_SIZE.get() {
                page.next = Some(RiskCursor::Upload(Some(upload.upload)));
                break;
            }
            let record = self.read_local_record(upload.upload.register).await?;
            let mut entry = KeyAtRisk::new(record.get_key(), self.set.id, upload.live_holders);
            if upload.is_lost {
                entry.availability = Availability::Lost;
            }
            let upload_id = Some(upload.upload.id.to_string());
            page.uploads.push(KeyAtRisk { upload_id, repair_error: upload.repair_error, ..entry });
        }
        let is_index_current = self.backfill.tracker.lock().has_uploads_before(barrier);
        Ok((page, if is_index_current { live.len() } else { 0 }))
    }

    /// Also returns the live members. It waits for the parts that are still getting their first 9
    /// shards.
    async fn find_uploads_at_risk(
        &self,
        barrier: Instant,
        suspects: &Suspects,
    ) -> DiskResult<(MemberSet, Vec<UploadRedundancy>)> {
        loop {
            let (live, _) = self
                .scan_uploads_and_objects(suspects.respondents, Some(barrier), |live| live)
                .await?;
            let [uploads, overdue_uploads] = [Some(barrier), None].map(|barrier| {
                let mut uploads =
                    self.backfill.tracker.lock().list_redundancies(live, barrier, suspects);
                uploads.retain(|upload| upload.live_holders < WRITE_QUORUM);
                uploads
            });
            if uploads.len() <= overdue_uploads.len() || barrier.elapsed() >= LATE_THRESHOLD {
                return Ok((live, uploads));
            }
            sleep(PROGRESS_POLL_INTERVAL).await;
        }
    }
}

impl DiskHandler<ListKeysAtRisk> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListKeysAtRisk,
    ) -> DiskResult<Option<(RiskPage, usize)>> {
        if self.disk.is_blank() {
            return Ok(None);
        }
        let page = match call.0 {
            RiskCursor::Object(start) => self.list_objects_at_risk(&start).await?,
            RiskCursor::Upload(start) => self.list_uploads_at_risk(start).await?,
        };
        Ok(Some(page))
    }
}
