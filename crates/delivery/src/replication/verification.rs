//! Compares a copy with its version, and brings its tags and lock up to date.

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::records::{CopyOutcome, Version};
use barrow_types::{ChecksumAlgorithm, ObjectInfo, Timestamp};

use super::QueueRun;
use super::attributes::{AttributePlan, ObservedCopy, get_attribute_name};
use super::decisions::LocalEntry;
use super::lookup::CopyFinder;
use crate::error::{DeliveryError, DeliveryResult};
use crate::targets::{RemoteKey, RemoteObject};

impl QueueRun<'_> {
    /// Succeeds once a read of `copy` has shown the content and the attributes of `entry`. `is_new` if
    /// this worker has just created it.
    pub(super) async fn verify_copy(
        &self,
        finder: &CopyFinder,
        entry: LocalEntry<'_>,
        (remote, copy): (&RemoteKey, &RemoteObject),
        is_new: bool,
    ) -> DeliveryResult<CopyOutcome> {
        let object = entry.version.object.as_ref();
        if let Some(name) = object.and_then(|object| find_content_difference(object, copy)) {
            return Err(create_mismatch(copy, name));
        }
        let plan = self.plan_changes(finder, entry, (remote, copy), is_new).await?;
        if plan.is_hold_released {
            return Ok(CopyOutcome::HoldReleased { remote_id: copy.id.clone() });
        }
        for change in &plan.changes {
            let deadline = self.confirm_claim().await?;
            let result = finder
                .get_client()
                .change_attributes(&finder.key, &copy.id, change, deadline)
                .await;
            result.map_err(DeliveryError::from_write)?;
        }
        if !plan.is_empty() {
            let changed =
                finder.find_by_id(&copy.id).await?.ok_or_else(|| create_mismatch(copy, "id"))?;
            let plan = self.plan_changes(finder, entry, (remote, &changed), is_new).await?;
            if let Some(change) = plan.changes.first() {
                return Err(create_mismatch(copy, get_attribute_name(change)));
            }
        }
        Ok(CopyOutcome::Verified { remote_id: Some(copy.id.clone()) })
    }

    async fn plan_changes(
        &self,
        finder: &CopyFinder,
        entry: LocalEntry<'_>,
        (remote, copy): (&RemoteKey, &RemoteObject),
        is_new: bool,
    ) -> DeliveryResult<AttributePlan> {
        let work = entry.get_work();
        let tags = match entry.needs_tags(copy, work, is_new) {
            true => Some(finder.get_client().read_tags(&finder.key, &copy.id).await?),
            false => None,
        };
        let now = read_lock_time(self.key, entry.version).await?;
        let copy = &ObservedCopy { object: copy, tags, remote, now };
        let plan = entry.plan_attributes(&[], copy, work, is_new)?;
        if plan.is_empty() || !entry.needs_other_versions(work) {
            return Ok(plan);
        }
        let record = self.key.read_record().await?;
        let versions = self.delivery.gateway.list_key_versions(self.key, &record).await?;
        entry.plan_attributes(&versions, copy, work, is_new)
    }
}

/// Returns the time by which this site enforces the retention of `version`, so that no wrong clock leaves
/// its copy without one.
pub(super) async fn read_lock_time(
    key: &LocatedKey,
    version: &Version,
) -> Result<Timestamp, StoreError> {
    if version.object.as_ref().is_none_or(|object| object.attributes.lock.retention.is_none()) {
        return Ok(Timestamp(0));
    }
    let time = key.set.read_time_bounds().await?;
    Ok(time.earliest.subtract_duration(time.corrections.find_delay(version.label.published)))
}

fn create_mismatch(copy: &RemoteObject, name: &str) -> DeliveryError {
    DeliveryError::Mismatch(format!("the remote version {} differs in its {name}", copy.id))
}

/// Returns the name of the first property of the content in which `copy` differs from `object`.
pub(super) fn find_content_difference(
    object: &ObjectInfo,
    copy: &RemoteObject,
) -> Option<&'static str> {
    let has_checksum = object.checksum.as_ref().is_none_or(|(_, expected)| {
        match copy.checksums.iter().find(|it| it.algorithm == expected.algorithm) {
            Some(actual) => actual == expected,
            // Objects get this algorithm by default, and older servers do not have it.
            None => expected.algorithm == ChecksumAlgorithm::Crc64Nvme,
        }
    });
    let properties = [
        ("size", copy.size == object.size),
        ("ETag", copy.etag == object.etag.to_string()),
        ("checksum", has_checksum),
    ];
    properties.into_iter().find(|(_, is_equal)| !is_equal).map(|(name, _)| name)
}
