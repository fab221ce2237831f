//! Finds the copy that a destination already has of a version.

use std::sync::Arc;

use barrow_protocol::records::{Destination, Version};
use barrow_types::ObjectKey;

use super::decisions::{LocalEntry, has_content};
use crate::error::{DeliveryError, DeliveryResult, TargetResult};
use crate::targets::{ListedObject, Remote, RemoteKey, RemoteObject, RemoteTarget};

/// One key at a destination, and what is known of its versions.
pub(super) struct CopyFinder {
    pub remote: Arc<RemoteTarget>,
    pub key: ObjectKey,
    /// Whether this cluster can send stamps. Until then, every remote counts as plain.
    has_stamps: bool,
    /// The id of the current version, as last seen.
    current_id: Option<String>,
    /// `None` until a search needs them. One listing serves all versions of the key, while nobody else
    /// writes it. An object has its origin's id once it has been read.
    listed: Option<Vec<(ListedObject, Option<String>)>>,
}

impl CopyFinder {
    pub fn new(remote: Arc<RemoteTarget>, key: ObjectKey, has_stamps: bool) -> Self {
        Self { remote, key, has_stamps, current_id: None, listed: None }
    }

    pub fn get_client(&self) -> &dyn Remote {
        &*self.remote.client
    }

    /// `remote` saves the request if it shows the answer.
    pub async fn check_versioning(&self, remote: Option<&RemoteKey>) -> DeliveryResult<()> {
        let has_versioning = match remote.and_then(|remote| remote.site) {
            Some(site) => site.has_versioning,
            None => self.get_client().has_versioning(&self.key.bucket).await?,
        };
        let reason = "the remote bucket does not have versioning enabled";
        if has_versioning { Ok(()) } else { Err(DeliveryError::Mismatch(reason.into())) }
    }

    /// `sent` is the version whose copy this worker has just written, on the condition that the key was
    /// unchanged since the previous call.
    pub async fn find_current(&mut self, sent: Option<&Version>) -> TargetResult<RemoteKey> {
        let mut remote = self.get_client().find_current(&self.key).await?;
        remote.site.take_if(|_| !self.has_stamps);
        let id = remote.current.as_ref().map(|entry| entry.get_id().to_owned());
        let own_copy =
            remote.find_object().filter(|it| sent.is_some_and(|sent| it.has_origin_of(sent)));
        match (&mut self.listed, own_copy) {
            (Some(listed), Some(RemoteObject { id, size, etag, source_id, .. })) => {
                let object = ListedObject { id: id.clone(), size: *size, etag: etag.clone() };
                listed.insert(0, (object, source_id.clone()));
            }
            _ if sent.is_some() || id.is_none() || id != self.current_id => self.listed = None,
            _ => {}
        }
        self.current_id = id;
        Ok(remote)
    }

    pub async fn find_by_id(&self, id: &str) -> TargetResult<Option<RemoteObject>> {
        let found = self.get_client().find_object(&self.key, id).await?;
        // An original that is a `null` version is found by its unique id, which stays valid.
        Ok(found.map(|object| RemoteObject { id: id.to_owned(), ..object }))
    }

    /// Looks only under the id that `version` has recorded for `destination`. That is its copy even if the
    /// content differs, which another attempt would not change.
    pub async fn find_recorded(
        &self,
        version: &Version,
        destination: &Destination,
    ) -> TargetResult<Option<RemoteObject>> {
        match version.copies.get(destination).and_then(|state| state.remote_id.as_ref()) {
            Some(id) => Ok(self.find_by_id(id).await?.filter(|it| it.has_origin_of(version))),
            None => Ok(None),
        }
    }

    /// Returns the copy of `entry` in the key `remote`. `has_sent` if this worker has just created one.
    pub async fn find_copy(
        &mut self,
        entry: LocalEntry<'_>,
        remote: &RemoteKey,
        has_sent: bool,
        may_search: bool,
    ) -> TargetResult<Option<RemoteObject>> {
        if entry.version.object.is_none() {
            return Ok(None);
        }
        if let Some(copy) = entry.find_current_copy(remote, has_sent) {
            return Ok(Some(copy.clone()));
        }
        match self.find_recorded(entry.version, entry.destination).await? {
            None if may_search => self.search_versions(entry.version).await,
            recorded => Ok(recorded),
        }
    }

    /// Searches all versions of the key for one with the origin and the content of `version`.
    pub async fn search_versions(
        &mut self,
        version: &Version,
    ) -> TargetResult<Option<RemoteObject>> {
        if let Some(id) = version.find_source_id()
            && let Some(original) = self.find_by_id(id).await?.filter(|it| it.is_copy_of(version))
        {
            return Ok(Some(original));
        }
        let (client, origin_id) = (&self.remote.client, version.get_origin_id());
        let listed = match &mut self.listed {
            Some(listed) => listed,
            unknown => {
                let objects = client.list_versions(&self.key).await?.into_iter();
                unknown.insert(objects.map(|object| (object, None)).collect())
            }
        };
        for (candidate, candidate_origin_id) in listed {
            if has_content(version, candidate.size, &candidate.etag)
                && candidate_origin_id.as_ref().is_none_or(|id| *id == origin_id)
                && let Some(object) = client.find_object(&self.key, &candidate.id).await?
            {
                *candidate_origin_id = Some(object.get_origin_id().to_owned());
                if object.has_origin_of(version) {
                    return Ok(Some(object));
                }
            }
        }
        Ok(None)
    }
}
