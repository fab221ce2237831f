//! Lists every object and open upload that is lost or at risk, and deletes lost objects.

use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_types::{
    MemberSet, ObjectKey, READ_QUORUM, SET_SIZE, SetId, UploadId, UploadRef, WRITE_QUORUM,
};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::listing::ALL_OBJECTS_SCOPE;
use crate::local_disks::LocalDisk;
use crate::namespace::{KeyRecord, WriteConditions};
use crate::read::Availability;
use crate::routing::DiskCall;
use crate::{Store, StoreError};

/// Each page costs a survey of the set. With the longest keys it is a third of a message.
const PAGE_SIZE: usize = 8192;
const CHECK_CONCURRENCY: usize = 16;

/// An object or open upload with fewer than 9 live holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyAtRisk {
    pub bucket: String,
    pub key: String,
    pub set: u32,
    pub availability: Availability,
    pub live_holders: usize,
    /// The open upload, or the upload that published the object if it has under 8 live holders.
    pub upload_id: Option<String>,
    pub repair_error: Option<String>,
}

/// Where a page starts. The objects of a set precede its uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RiskCursor {
    /// `bucket/key`.
    Object(String),
    Upload(Option<UploadRef>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct RiskPage {
    pub objects: Vec<KeyAtRisk>,
    pub uploads: Vec<KeyAtRisk>,
    pub next: Option<RiskCursor>,
}

/// What [`Store::delete_lost_object`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostObjectDeletion {
    Deleted,
    /// The key has another object or none.
    Changed,
    Readable,
    /// Disks that may have the object do not answer.
    Unproven,
}

impl Store {
    /// Fails if no member of `set` knows its objects.
    pub async fn list_keys_at_risk(
        &self,
        set: SetId,
        start: RiskCursor,
    ) -> Result<RiskPage, StoreError> {
        let (health, call) = (self.get_set_health(set), ListKeysAtRisk(start));
        let mut members: Vec<_> = (0..SET_SIZE).collect();
        members.sort_by_key(|&member| (health.slow | health.failed).contains(member));
        // A member that has not caught up answers only if no other does.
        let mut page = None;
        for member in members {
            let Ok(reply) = self.call_disk(self.map.get_members(set)[member], &call).await else {
                continue;
            };
            page = reply.value.or(page);
            if reply.report.state == barrow_disk::DiskState::Serving {
                break;
            }
        }
        let no_quorum = StoreError::NoQuorum { set, available_count: 0, required_count: 1 };
        let (mut page, live_count) = page.ok_or(no_quorum)?;
        if live_count >= READ_QUORUM {
            let checks = stream::iter(page.objects).map(|object| self.check_object(object));
            let objects: Vec<_> = checks.buffered(CHECK_CONCURRENCY).collect().await;
            page.objects = objects.into_iter().flatten().collect();
        }
        Ok(page)
    }

    /// Deletes the object that the upload `id` published, if it is proven lost and still current.
    pub async fn delete_lost_object(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<LostObjectDeletion, StoreError> {
        let is_current =
            |record: &KeyRecord| record.get_object().is_some_and(|object| object.upload_id == id);
        let record = self.read_key(key).await?;
        let Some(object) = record.get_object().filter(|_| is_current(&record)) else {
            return Ok(LostObjectDeletion::Changed);
        };
        match self.confirm_availability(key, object).await {
            Availability::Readable => return Ok(LostObjectDeletion::Readable),
            Availability::Unavailable => return Ok(LostObjectDeletion::Unproven),
            Availability::Lost => {}
        }
        let delete_object = |record: &mut KeyRecord| {
            is_current(record) && record.delete_object(&WriteConditions::default()).is_ok()
        };
        if !self.change_key(key, delete_object).await? {
            return Ok(LostObjectDeletion::Changed);
        }
        tracing::warn!(key = ?key.to_string(), upload_id = %id, "deleted a lost object");
        Ok(LostObjectDeletion::Deleted)
    }

    /// Fewer than 8 holders prove no loss: the other members may each lack another part. Returns
    /// `None` if the object has been deleted.
    async fn check_object(&self, mut entry: KeyAtRisk) -> Option<KeyAtRisk> {
        let key = ObjectKey::new(&entry.bucket, &entry.key);
        if entry.availability != Availability::Readable
            && let Ok(record) = self.read_key(&key).await
        {
            let object = record.into_object()?;
            entry.availability = self.check_availability(&key, &object).await;
            entry.upload_id = Some(object.upload_id.to_string());
        }
        Some(entry)
    }

    async fn list_objects_at_risk(
        &self,
        disk: &LocalDisk,
        start: &str,
    ) -> DiskResult<(RiskPage, usize)> {
        let survey = self.survey_deficits(disk.set, MemberSet::ALL).await;
        let (set, live_count) = (disk.set, survey.live.len());
        let add_row = move |page: &mut RiskPage, row: IndexRow| {
            let deficit = survey.deficits.get(&row.register).cloned().unwrap_or_default();
            let live_holders = (survey.audited - deficit.lacking).len();
            if live_holders >= WRITE_QUORUM {
                return true;
            }
            let name = String::from_utf8_lossy(&row.key[ALL_OBJECTS_SCOPE.len()..]);
            if page.objects.len() == PAGE_SIZE {
                page.next = Some(RiskCursor::Object(name.into_owned()));
                return false;
            }
            let (bucket, key) = name.split_once('/').unwrap_or_default();
            let entry = KeyAtRisk::new(&ObjectKey::new(bucket, key), set, live_holders);
            page.objects.push(KeyAtRisk { repair_error: deficit.repair_error, ..entry });
            true
        };
        let page = RiskPage { next: Some(RiskCursor::Upload(None)), ..RiskPage::default() };
        let start = format!("{ALL_OBJECTS_SCOPE}{start}").into();
        Ok((disk.scan_objects(start, page, add_row).await?, live_count))
    }

    async fn list_uploads_at_risk(
        &self,
        disk: &LocalDisk,
        start: Option<UploadRef>,
    ) -> DiskResult<(RiskPage, usize)> {
        let (live, mut page) = (self.refresh_uploads(disk).await?, RiskPage::default());
        for upload in self.list_upload_redundancies(disk, live) {
            if Some(upload.upload) < start || upload.live_holders >= WRITE_QUORUM {
                continue;
            }
            if page.uploads.len() == PAGE_SIZE {
                page.next = Some(RiskCursor::Upload(Some(upload.upload)));
                break;
            }
            let record = disk.read_local_record(upload.upload.register).await?;
            let mut entry = KeyAtRisk::new(record.get_key(), disk.set, upload.live_holders);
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

impl KeyAtRisk {
    fn new(ObjectKey { bucket, key }: &ObjectKey, set: SetId, live_holders: usize) -> Self {
        let is_readable = live_holders >= READ_QUORUM;
        Self {
            bucket: bucket.clone(),
            key: key.clone(),
            set: set.0,
            availability: if is_readable {
                Availability::Readable
            } else {
                Availability::Unavailable
            },
            live_holders,
            upload_id: None,
            repair_error: None,
        }
    }
}

/// Replies with a page and the number of live members, unless the disk is blank.
#[derive(Serialize, Deserialize)]
pub(super) struct ListKeysAtRisk(RiskCursor);

impl DiskCall for ListKeysAtRisk {
    const METHOD: &str = "status.list_keys_at_risk";
    /// A page may scan the whole index.
    const TIMEOUT: Duration = Duration::from_mins(2);
    /// The survivors of a set that has lost its quorum can still name its objects.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Option<(RiskPage, usize)>;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> DiskResult<Self::Reply> {
        if disk.is_blank() {
            return Ok(None);
        }
        let page = match self.0 {
            RiskCursor::Object(start) => store.list_objects_at_risk(disk, &start).await?,
            RiskCursor::Upload(start) => store.list_uploads_at_risk(disk, start).await?,
        };
        Ok(Some(page))
    }
}
