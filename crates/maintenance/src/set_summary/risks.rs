//! Lists the objects and open uploads of one set that have fewer than 9 live holders.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_protocol::messages::{ListKeysAtRisk, RiskCursor, RiskPage};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectName};
use barrow_protocol::reports::{Availability, KeyAtRisk};
use barrow_replica::DiskHandler;
use barrow_types::{MemberSet, READ_QUORUM, UploadRef, WRITE_QUORUM};

use crate::maintained::MaintainedReplica;

/// Each page costs a scan of the set. With the longest keys it is a third of a message.
const PAGE_SIZE: usize = 8192;

impl MaintainedReplica {
    async fn list_objects_at_risk(&self, start: &str) -> DiskResult<(RiskPage, usize)> {
        let scan = self.scan_set(MemberSet::ALL).await;
        let (set, live_count) = (self.set.id, scan.live.len());
        let add_row = move |page: &mut RiskPage, row: IndexRow| {
            let missing = scan.missing_holders.get(&row.register).cloned().unwrap_or_default();
            let live_holders = (scan.audited - missing.lacking).len();
            if live_holders >= WRITE_QUORUM {
                return true;
            }
            let name = String::from_utf8_lossy(&row.key[ALL_OBJECTS_SCOPE.len()..]);
            if page.objects.len() == PAGE_SIZE {
                page.next = Some(RiskCursor::Object(name.into_owned()));
                return false;
            }
            let ObjectName { key, version } =
                ObjectName::from_index_key(&row.key).unwrap_or_default();
            page.objects.push(KeyAtRisk {
                version_id: version.map(|id| id.to_string()),
                repair_error: missing.repair_error,
                ..KeyAtRisk::new(&key, set, live_holders)
            });
            true
        };
        let page = RiskPage { next: Some(RiskCursor::Upload(None)), ..RiskPage::default() };
        let start = format!("{ALL_OBJECTS_SCOPE}{start}").into();
        Ok((self.scan_objects(start, page, add_row).await?, live_count))
    }

    async fn list_uploads_at_risk(
        &self,
        start: Option<UploadRef>,
    ) -> DiskResult<(RiskPage, usize)> {
        let (live, mut page) = (self.refresh_uploads(MemberSet::ALL).await?, RiskPage::default());
        for upload in self.list_upload_redundancies(live) {
            if Some(upload.upload) < start || upload.live_holders >= WRITE_QUORUM {
                continue;
            }
            if page.uploads.len() == PAGE_SIZE {
                page.next = Some(RiskCursor::Upload(Some(upload.upload)));
                break;
            }
            let record = self.read_local_record(upload.upload.register).await?;
            let mut entry = KeyAtRisk::new(record.get_key(), self.set.id, upload.live_holders);
            let unknown_count = upload.unexamined_count + (!live).len();
            if upload.live_holders + unknown_count < READ_QUORUM {
                entry.availability = Availability::Lost;
            }
            let upload_id = Some(upload.upload.id.to_string());
            page.uploads.push(KeyAtRisk { upload_id, repair_error: upload.repair_error, ..entry });
        }
        Ok((page, live.len()))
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
