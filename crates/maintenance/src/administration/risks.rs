//! Lists every object and open upload that is lost or at risk, and deletes lost objects.

use std::collections::BTreeSet;

use barrow_disk::DiskState;
use barrow_gateway::AuditedDeletion;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{ListKeysAtRisk, OldDisk, RiskCursor, RiskPage};
use barrow_protocol::records::{DeleteRequest, KeyRecord, Version};
use barrow_protocol::reports::{Availability, KeyAtRisk};
use barrow_set_client::{OldDiskSearch, SetClient};
use barrow_types::{
    MemberSet, ObjectInfo, ObjectKey, READ_QUORUM, RegisterId, SetId, UploadId, UploadRef,
    VersionId,
};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::Administration;
use super::responsive::Reporters;

const CHECK_CONCURRENCY: usize = 16;

/// What [`Administration::delete_lost_object`] did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostObjectDeletion {
    Deleted,
    /// The object has been deleted, or replaced without versioning.
    Changed,
    Readable,
    /// Disks that may have the object do not answer.
    Unproven,
    /// These disks have no member and do not answer, and the object's shards may be on them.
    SilentOldDisks(Vec<String>),
    /// `barrow admin salvage` may restore it from the data that these disks keep.
    Salvageable(Vec<String>),
    /// A legal hold or a compliance retention keeps what remains, in case an old disk returns.
    Locked,
}

/// One page of the keys at risk in a set.
#[derive(Serialize, Deserialize)]
pub struct RiskListing {
    #[serde(flatten)]
    pub page: RiskPage,
    /// Whether too few members serve to know of every key, or one may have lost files unnoticed.
    #[serde(default)]
    pub may_omit_keys: bool,
}

impl Administration {
    /// Fails if no member of `set` knows its objects.
    pub async fn list_keys_at_risk(
        &self,
        id: SetId,
        start: RiskCursor,
    ) -> Result<RiskListing, StoreError> {
        let set = self.cluster.get_set(id);
        let reporters = Reporters::from_pings(&set).await;
        // This makes the members check the files that other programs have changed.
        let nodes = (!reporters.unresponsive).iter().map(|member| set.get_disk(member).node);
        let nodes = join_all(nodes.map(|node| self.get_node_status(node))).await;
        let mut disks = nodes.iter().flat_map(|node| &node.disks).filter(|disk| disk.set == id.0);
        let has_unwatched_disk = disks
            .clone()
            .any(|disk| disk.state == DiskState::Serving && disk.watch_error.is_some());
        let read_only_count = disks.clone().filter(|disk| disk.serves_only_reads).count();
        // Such a holder may lack the last change of a record, and then does not help to read it.
        let may_lack_records = disks.any(|it| {
            it.state == DiskState::Serving && (it.is_behind || it.is_full || it.error.is_some())
        });
        let page = reporters.request_report(|_| ListKeysAtRisk(start.clone()), |page| page).await;
        let no_quorum = StoreError::NoQuorum { set: id, available_count: 0, required_count: 1 };
        let (mut page, live_count) = page.ok_or(no_quorum)?;
        if live_count + read_only_count >= READ_QUORUM {
            let searched = if page.objects.is_empty() { MemberSet::EMPTY } else { MemberSet::ALL };
            let former = &set.search_former_disks(searched).await;
            let checks = stream::iter(page.objects)
                .map(|object| self.check_object(&set, former, object, may_lack_records));
            let objects: Vec<_> = checks.buffered(CHECK_CONCURRENCY).collect().await;
            page.objects = objects.into_iter().flatten().collect();
            if read_only_count > 0 {
                let checks = stream::iter(page.uploads).map(|upload| check_upload(&set, upload));
                page.uploads = checks.buffered(CHECK_CONCURRENCY).collect().await;
            }
        }
        Ok(RiskListing { page, may_omit_keys: live_count == 0 || has_unwatched_disk })
    }

    /// Deletes the object that the upload `id` published, if it is proven lost.
    pub async fn delete_lost_object(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<LostObjectDeletion, StoreError> {
        // A restored version can be on another set than the one that its upload id names.
        let (located, _) = self.gateway.locate_key(key).await?;
        let version = located.set.read_version(located.get_upload_ref(id)).await?;
        let Some(Version { label, object: Some(object), .. }) = version else {
            return Ok(LostObjectDeletion::Changed);
        };
        if let Some(refusal) =
            self.find_remaining_source(&located.set, located.register, &object).await
        {
            return Ok(refusal);
        }
        // Files also disappear with a version that is deleted meanwhile.
        if located.set.read_version(located.get_upload_ref(id)).await?.is_none() {
            return Ok(LostObjectDeletion::Changed);
        }
        let version = Some(label.get_unique_id());
        let request = DeleteRequest { version, bypasses_governance: true, ..Default::default() };
        let (version, upload_id) = (Some(label.get_version_id()), Some(id));
        let result =
            AuditedDeletion { version, upload_id, ..AuditedDeletion::new("DeleteLostObject", key) }
                .run_deletion(&self.gateway, &request)
                .await;
        match result {
            Err(StoreError::Locked | StoreError::RetentionUncertain) => {
                return Ok(LostObjectDeletion::Locked);
            }
            result => _ = result?,
        }
        // After a reset, the key's record may be older than the version's register.
        let upload = located.get_upload_ref(id);
        if located.set.read_version(upload).await?.is_some() {
            let time = located.set.read_time_bounds().await?;
            let now = time.earliest.subtract_duration(time.corrections.find_delay(label.published));
            if !object.attributes.lock.permits_deletion(now, true) {
                return Ok(LostObjectDeletion::Locked);
            }
            located.set.delete_orphaned_version(key, label).await?;
        }
        tracing::warn!(key = ?key.to_string(), upload_id = %id, "deleted a lost object");
        Ok(LostObjectDeletion::Deleted)
    }

    /// Returns why `object` must be kept, unless no disk of the cluster can restore it.
    async fn find_remaining_source(
        &self,
        set: &SetClient,
        register: RegisterId,
        object: &ObjectInfo,
    ) -> Option<LostObjectDeletion> {
        // With older moves, fewer disks are known as given up, which only keeps more objects.
        self.attempt_move_refresh().await;
        let availability = set.confirm_availability(register, object).await;
        if availability == Availability::Readable {
            return Some(LostObjectDeletion::Readable);
        }
        let mut search = self.search_old_disks(set).await;
        let is_member = |disk| set.get_disks().contains(&disk);
        // The members report their own files, and know which of those they have yet to check.
        search.found.retain(|old| {
            let is_live = old.generation == set.generation && old.directory.is_empty();
            old.set == set.id && !(is_live && old.get_position().is_some_and(is_member))
        });
        let map = self.cluster.get_largest_map();
        if availability == Availability::Lost {
            let with_old_data = set.check_availability_with(register, object, &search).await;
            if with_old_data == Availability::Lost {
                return None;
            }
            if with_old_data == Availability::Readable {
                let disks =
                    BTreeSet::from_iter(search.found.iter().flat_map(OldDisk::get_position));
                let names = disks.into_iter().map(|disk| map.get_disk_name(disk));
                return Some(LostObjectDeletion::Salvageable(names.collect()));
            }
        }
        let silent = search.silent.iter().map(|it| it.disk).filter(|&disk| !is_member(disk));
        Some(match Vec::from_iter(silent.map(|disk| map.get_disk_name(disk))) {
            names if names.is_empty() => LostObjectDeletion::Unproven,
            names => LostObjectDeletion::SilentOldDisks(names),
        })
    }

    /// Fewer than 8 holders prove no loss: the other members may each lack another part. Returns
    /// `None` if the object has been deleted.
    async fn check_object(
        &self,
        set: &SetClient,
        former: &OldDiskSearch,
        mut entry: KeyAtRisk,
        may_lack_records: bool,
    ) -> Option<KeyAtRisk> {
        let register = RegisterId::for_key(&ObjectKey::new(&entry.bucket, &entry.key));
        let version = entry.version_id.as_deref().map(str::parse);
        let read_object = async move {
            Ok::<_, StoreError>(match version {
                Some(Ok(VersionId::Unique { upload: id, .. })) => {
                    set.read_version(UploadRef { register, id }).await?.and_then(|it| it.object)
                }
                _ => set.read_register::<KeyRecord>(register).await?.into_object(),
            })
        };
        if entry.availability == Availability::Readable {
            if may_lack_records && read_object.await.is_err() {
                entry.availability = Availability::Unavailable;
            }
        } else if let Ok(object) = read_object.await {
            let object = object?;
            entry.availability = set.check_availability_with(register, &object, former).await;
            if entry.has_undecodable_part() {
                entry.availability = entry.availability.max(Availability::Unavailable);
            }
            entry.upload_id = Some(object.upload_id.to_string());
        }
        Some(entry)
    }
}

/// Also counts the disks that serve only reads, which are no live holders of the open upload `entry`.
async fn check_upload(set: &SetClient, mut entry: KeyAtRisk) -> KeyAtRisk {
    let key = ObjectKey::new(&entry.bucket, &entry.key);
    let id = entry.upload_id.as_deref().and_then(|id| id.parse().ok());
    if entry.availability == Availability::Unavailable
        && !entry.has_undecodable_part()
        && let Some(upload) = id.map(|id| UploadRef::new(&key, id))
        && set.is_upload_readable(upload).await
        && set.read_register::<KeyRecord>(upload.register).await.is_ok()
    {
        entry.availability = Availability::Readable;
    }
    entry
}
