//! Compares a copy with its version, and brings its tags and lock up to date.

use barrow_protocol::records::{AttributeChange, CopyReason, Version};
use barrow_types::{ChecksumAlgorithm, ObjectInfo, Retention, RetentionMode, Timestamp};

use super::QueueRun;
use super::lookup::CopyFinder;
use crate::error::{DeliveryError, DeliveryResult};
use crate::targets::RemoteObject;

impl QueueRun<'_> {
    /// Succeeds once a read of `copy` has shown the content and the attributes of `version`.
    pub(super) async fn verify_copy(
        &self,
        finder: &CopyFinder,
        version: &Version,
        copy: RemoteObject,
        reason: CopyReason,
    ) -> DeliveryResult<()> {
        let Some(object) = &version.object else { return Ok(()) };
        let (client, key) = (finder.get_client(), &finder.key);
        if let Some(name) = find_content_difference(object, &copy) {
            return Err(create_mismatch(&copy, name));
        }
        // The other cluster has sent this version, and may have changed its attributes since.
        if reason == CopyReason::Replica {
            return Ok(());
        }
        let now = self.delivery.gateway.environment.get_timestamp();
        let changes = list_attribute_changes(finder, object, &copy, now).await?;
        if changes.is_empty() {
            return Ok(());
        }
        for change in &changes {
            let deadline = self.confirm_claim().await?;
            client
                .change_attributes(key, &copy.id, change, deadline)
                .await
                .map_err(DeliveryError::from_write)?;
        }
        let changed =
            finder.find_by_id(&copy.id).await?.ok_or_else(|| create_mismatch(&copy, "id"))?;
        match list_attribute_changes(finder, object, &changed, now).await?.first() {
            Some(change) => Err(create_mismatch(&copy, get_attribute_name(change))),
            None => Ok(()),
        }
    }
}

fn create_mismatch(copy: &RemoteObject, name: &str) -> DeliveryError {
    DeliveryError::Mismatch(format!("the remote version {} differs in its {name}", copy.id))
}

pub(super) fn get_attribute_name(change: &AttributeChange) -> &'static str {
    match change {
        AttributeChange::Tags(_) => "tags",
        AttributeChange::Retention { .. } => "retention",
        AttributeChange::LegalHold(_) => "legal hold",
    }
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

/// Returns the changes that give `copy` the tags and the legal hold of `object`, and at least its
/// retention. A longer one stays. A change of the mode comes last, because it needs a further right.
pub(super) async fn list_attribute_changes(
    finder: &CopyFinder,
    object: &ObjectInfo,
    copy: &RemoteObject,
    now: Timestamp,
) -> DeliveryResult<Vec<AttributeChange>> {
    let (attributes, mut changes, mut mode_change) = (&object.attributes, Vec::new(), None);
    if let Some(required) = find_binding_retention(object, now) {
        let actual = copy.lock.retention.filter(|actual| actual.until > now);
        let (mode, until) = (actual.unwrap_or(required).mode, required.until);
        if actual.is_none_or(|actual| ends_earlier(actual, required)) {
            let retention = Some(Retention { mode, until });
            changes.push(AttributeChange::Retention { retention, bypasses_governance: false });
        }
        if mode == RetentionMode::Governance && required.mode == RetentionMode::Compliance {
            if actual.is_some_and(|actual| ends_earlier(required, actual)) {
                let reason = "the copy has a governance retention that is longer than the version's compliance retention";
                return Err(DeliveryError::Mismatch(reason.into()));
            }
            let retention = Some(required);
            mode_change = Some(AttributeChange::Retention { retention, bypasses_governance: true });
        }
    }
    let is_held = attributes.lock.legal_hold == Some(true);
    if is_held != (copy.lock.legal_hold == Some(true)) {
        changes.push(AttributeChange::LegalHold(is_held));
    }
    if (copy.has_tags || !attributes.tags.is_empty())
        && finder.get_client().read_tags(&finder.key, &copy.id).await? != attributes.tags
    {
        changes.push(AttributeChange::Tags(attributes.tags.clone()));
    }
    changes.extend(mode_change);
    Ok(changes)
}

/// A remote refuses a date in the past.
pub(super) fn find_binding_retention(object: &ObjectInfo, now: Timestamp) -> Option<Retention> {
    object.attributes.lock.retention.filter(|retention| retention.until > now)
}

/// Some servers store whole seconds.
fn ends_earlier(retention: Retention, other: Retention) -> bool {
    retention.until.0 / 1000 < other.until.0 / 1000
}
