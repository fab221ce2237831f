//! Finds the copy that a destination already has of a version.

use std::sync::Arc;

use barrow_protocol::records::{Destination, Version};
use barrow_types::ObjectKey;

use crate::error::{DeliveryError, DeliveryResult, TargetResult};
use crate::targets::{Remote, RemoteObject, RemoteTarget};

/// One key at a destination, and what is known of its versions.
pub(super) struct CopyFinder {
    pub remote: Arc<RemoteTarget>,
    pub key: ObjectKey,
    /// `None` until a search needs them. One listing serves all versions of the key.
    listed: Option<Vec<ListedVersion>>,
}

struct ListedVersion {
    id: String,
    size: u64,
    /// `None` until the version has been read.
    origin_id: Option<String>,
}

impl RemoteObject {
    /// Like [`Version::get_origin_id`].
    fn get_origin_id(&self) -> &str {
        self.source_id.as_deref().unwrap_or(&self.id)
    }

    /// Returns whether this is a copy of `version`, its original or a copy of that.
    pub(super) fn has_origin_of(&self, version: &Version) -> bool {
        self.get_origin_id() == version.get_origin_id()
    }
}

impl CopyFinder {
    pub fn new(remote: Arc<RemoteTarget>, key: ObjectKey) -> Self {
        Self { remote, key, listed: None }
    }

    pub fn get_client(&self) -> &dyn Remote {
        &*self.remote.client
    }

    pub async fn check_versioning(&self) -> DeliveryResult<()> {
        let has_versioning = self.get_client().has_versioning(&self.key.bucket).await?;
        let reason = "the remote bucket does not have versioning enabled";
        if has_versioning { Ok(()) } else { Err(DeliveryError::Mismatch(reason.into())) }
    }

    pub async fn find_current(&self) -> TargetResult<Option<RemoteObject>> {
        self.get_client().find_object(&self.key, None).await
    }

    pub async fn find_by_id(&self, id: &str) -> TargetResult<Option<RemoteObject>> {
        let found = self.get_client().find_object(&self.key, Some(id)).await?;
        // An original that is a `null` version is found by its unique id, which stays valid.
        Ok(found.map(|object| RemoteObject { id: id.to_owned(), ..object }))
    }

    /// Looks only under the id that `version` has recorded for `destination`.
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

    /// Returns any copy of `version` at `destination`.
    pub async fn find_copy(
        &mut self,
        version: &Version,
        destination: &Destination,
    ) -> TargetResult<Option<RemoteObject>> {
        match self.find_recorded(version, destination).await? {
            None => self.search_versions(version).await,
            recorded => Ok(recorded),
        }
    }

    /// Makes the next search see the versions that have been added since the last.
    pub fn forget_listing(&mut self) {
        self.listed = None;
    }

    /// Searches all versions of the key for one with the origin of `version`.
    pub async fn search_versions(
        &mut self,
        version: &Version,
    ) -> TargetResult<Option<RemoteObject>> {
        if let Some(id) = version.find_source_id()
            && let Some(original) = self.find_by_id(id).await?
        {
            return Ok(Some(original));
        }
        let (client, origin_id) = (&self.remote.client, version.get_origin_id());
        let listed = match &mut self.listed {
            Some(listed) => listed,
            unknown => {
                let versions = client.list_versions(&self.key).await?.into_iter();
                unknown.insert(
                    versions
                        .map(|(id, size)| ListedVersion { id, size, origin_id: None })
                        .collect(),
                )
            }
        };
        for candidate in listed.iter_mut().filter(|it| it.size == version.get_size()) {
            if candidate.origin_id.as_ref().is_none_or(|id| *id == origin_id)
                && let Some(object) = client.find_object(&self.key, Some(&candidate.id)).await?
            {
                candidate.origin_id = Some(object.get_origin_id().to_owned());
                if object.has_origin_of(version) {
                    return Ok(Some(object));
                }
            }
        }
        Ok(None)
    }
}
