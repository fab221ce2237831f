//! Changes of one version of a key, which may have to read the registers of noncurrent versions.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AttributeChange, Effect, Invocation, KeyError, KeyRecord, NoncurrentView, SignedRequest,
    Version, VersionLabel, VersionRecord, WritePolicy,
};
use barrow_set_client::Retry;
use barrow_types::{ObjectKey, VersionId};

use crate::located_key::LocatedKey;
use crate::state::Gateway;

/// On a contended key, one attempt can wait many seconds for the register, which outdates its view.
const VIEW_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// Versions per scan.
const PAGE_LENGTH: usize = 1000;

/// What a change of one version does besides its swap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChangeKind {
    /// The swap logs a refusal.
    Attributes,
    /// The previous version may become current. The swap logs a refusal.
    Deletion,
    /// A deletion whose refusal needs no swap.
    Expiry,
}

impl Gateway {
    /// Changes the version `id`, or the current object. Returns its id if the key has a history.
    pub async fn change_attributes(
        &self,
        key: &ObjectKey,
        id: Option<VersionId>,
        change: &AttributeChange,
        invocation: Option<Invocation>,
        request: Option<&SignedRequest>,
    ) -> Result<Option<VersionId>, StoreError> {
        // An id that a client reuses for another change must not suppress that.
        let invocation = invocation.map(|it| it.with_detail(change));
        let apply = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            let change_once = |record: &mut KeyRecord| {
                let label = record.apply_in_order(request, &(id, change), |record| {
                    record.change_attributes(id, change, policy, view)
                })?;
                Ok(Effect::AttributesChanged(record.has_history().then(|| label.get_version_id())))
            };
            match record.apply_once(invocation, change_once)? {
                Effect::AttributesChanged(version) => Ok(version),
                _ => Err(KeyError::InvocationReused),
            }
        };
        Ok(self.change_version(key, id, ChangeKind::Attributes, apply).await??)
    }

    /// Commits `change` with a view of the registers that it needs for the version `id`.
    pub(crate) async fn change_version<T: Send>(
        &self,
        name: &ObjectKey,
        id: Option<VersionId>,
        kind: ChangeKind,
        change: impl Fn(&mut KeyRecord, &WritePolicy, &NoncurrentView) -> Result<T, KeyError>
        + Send
        + Sync,
    ) -> Result<Result<T, KeyError>, StoreError> {
        let mut retry = Retry::new(&self.environment, "changing the version", VIEW_RETRY_TIMEOUT);
        loop {
            let (key, mut record) = self.locate_key(name).await?;
            let read_view = async {
                let mut view = key.set.read_archive(key.register, &mut record, id).await?;
                if kind != ChangeKind::Attributes
                    && id.is_some_and(|id| record.needs_previous_version(id))
                {
                    view.newest = self.read_newest_archived(&key, &record).await?;
                }
                Ok::<_, StoreError>(view)
            };
            let (policy, view) = futures::join!(self.read_unconfirmed_policy(&key), read_view);
            let (policy, view) = (&policy?, &view?);
            let swap = |record: &mut KeyRecord| change(record, &policy.get_policy(), view);
            let result = match swap(&mut record) {
                Err(error) if kind == ChangeKind::Expiry => Err(error),
                _ if view.target.is_none() && view.newest.is_none() => {
                    self.change_key(name, swap).await?.1
                }
                // The view says nothing about the record on another set.
                _ => {
                    let swap_if_owner = |record: &mut KeyRecord| {
                        if key.is_owner(record) {
                            swap(record)
                        } else {
                            Err(KeyError::ViewOutdated)
                        }
                    };
                    key.change_record(swap_if_owner).await?
                }
            };
            if !matches!(result, Err(KeyError::ViewOutdated)) {
                return Ok(result);
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Returns all versions of a key, whose `owner` has `record`.
    pub async fn list_key_versions(
        &self,
        owner: &LocatedKey,
        record: &KeyRecord,
    ) -> Result<Vec<Version>, StoreError> {
        let labels = self.list_version_labels(owner, record, 0).await?;
        let mut versions = Vec::new();
        for id in BTreeSet::from_iter(labels.iter().map(|label| label.upload)) {
            let upload = owner.get_upload_ref(id);
            versions.extend(owner.set.read_upload_version(record, upload).await?);
        }
        Ok(versions)
    }

    /// Returns the labels from `first_sequence` on, oldest first. Some may be of deleted versions.
    pub async fn list_version_labels(
        &self,
        owner: &LocatedKey,
        record: &KeyRecord,
        first_sequence: u64,
    ) -> Result<Vec<VersionLabel>, StoreError> {
        let held = record.get_updates().iter().map(|update| update.label);
        let mut labels = Vec::from_iter(held.chain(record.get_current_label().copied()));
        let held_sequences = Vec::from_iter(labels.iter().map(|label| label.sequence));
        let mut end = (record.get_eviction_count() > 0).then_some(u64::MAX);
        while let Some(sequence) = end.filter(|&sequence| sequence > first_sequence) {
            let held = held_sequences.clone();
            let page =
                self.scan_versions(&owner.set, &owner.name, sequence, held, PAGE_LENGTH).await?;
            end = page.get(PAGE_LENGTH - 1).map(|version| version.label.sequence);
            labels.extend(page.iter().map(|version| version.label));
        }
        labels.retain(|label| label.sequence >= first_sequence);
        labels.sort_by_key(|label| (label.sequence, label.upload));
        labels.dedup();
        Ok(labels)
    }

    /// Returns the value of [`NoncurrentView::newest`], or `None` if that version has just been deleted.
    async fn read_newest_archived(
        &self,
        key: &LocatedKey,
        record: &KeyRecord,
    ) -> Result<Option<Option<Version>>, StoreError> {
        let (updates, current) = (record.get_updates(), record.get_current_label());
        let end = current.map_or(0, |label| label.sequence);
        let held = updates.iter().map(|update| update.label.sequence).collect();
        let Some(newest) = self.scan_versions(&key.set, &key.name, end, held, 1).await?.pop()
        else {
            return Ok(Some(None));
        };
        let register = key.get_upload_ref(newest.label.upload).get_version_register();
        Ok(key.set.read_register::<VersionRecord>(register).await?.into_version().map(Some))
    }
}
