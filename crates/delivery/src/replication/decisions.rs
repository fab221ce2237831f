//! What a worker writes to a destination, as functions without I/O. `compare` and the model in the
//! tests use the same ones.
//!
//! - Every selected version gets a copy, unless it has come from the destination, which has deleted it.
//! - The *head* is the newest version or delete marker that is replicated. It is *repeated*, which means
//!   copied a second time, only if the destination's current version has a lower order.
//! - A remote with rules of its own, or without stamps, keeps what its own clients have written on top.

use barrow_protocol::records::{
    CopyReason, CopyWork, Destination, SiteId, Stamps, Version, convert_to_stamp,
};

use crate::targets::{RemoteEntry, RemoteKey, RemoteObject};

/// A version or delete marker of this site, as one destination sees it.
#[derive(Clone, Copy)]
pub(super) struct LocalEntry<'a> {
    pub version: &'a Version,
    pub destination: &'a Destination,
    pub site: SiteId,
    /// [`KeyRecord::get_last_stamp`](barrow_protocol::records::KeyRecord::get_last_stamp).
    pub last_stamp: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// The destination is not to get the version.
    Skip,
    SendMarker,
    SendCopy,
    /// Like [`Self::SendCopy`] for the head, and like [`Self::VerifyCopy`] for any other version.
    RepeatCopy,
    VerifyCopy,
}

impl RemoteObject {
    /// Like [`Version::get_origin_id`].
    pub(super) fn get_origin_id(&self) -> &str {
        self.source_id.as_deref().unwrap_or(&self.id)
    }

    /// Returns whether this claims to be a copy of `version`, its original or a copy of that.
    pub(super) fn has_origin_of(&self, version: &Version) -> bool {
        self.get_origin_id() == version.get_origin_id()
    }

    /// Release 0.5.0 has accepted the claim to be a copy from any key, so the content must match too.
    pub(super) fn is_copy_of(&self, version: &Version) -> bool {
        self.has_origin_of(version) && has_content(version, self.size, &self.etag)
    }

    /// The object of a client of MinIO has only its date, which is in seconds and by another clock.
    pub(super) fn get_order(&self) -> u64 {
        let created = self.stamps.find_created(self.get_origin_id());
        self.stamps.order.max(created.unwrap_or(convert_to_stamp(self.modified.0)))
    }
}

pub(super) fn has_content(version: &Version, size: u64, etag: &str) -> bool {
    version.object.as_ref().is_some_and(|it| it.size == size && it.etag.to_string() == etag)
}

impl LocalEntry<'_> {
    pub fn get_work(&self) -> CopyWork {
        self.version.get_copy_work(self.destination)
    }

    pub fn find_remote_id(&self) -> Option<&str> {
        self.version.copies.get(self.destination)?.remote_id.as_deref()
    }

    pub fn has_reason(&self, reason: CopyReason) -> bool {
        self.version.find_pending_copy(self.destination).is_some_and(|it| it.reason == reason)
    }

    pub fn describe_stamps(&self) -> Stamps {
        self.version.describe_stamps(self.site)
    }

    /// Returns the current object of `remote` if that is the copy to keep up to date. A noncurrent version
    /// keeps its recorded copy, because the current one may be that of its repeat.
    pub fn find_current_copy<'a>(
        &self,
        remote: &'a RemoteKey,
        has_sent: bool,
    ) -> Option<&'a RemoteObject> {
        let (version, current) = (self.version, remote.find_object()?);
        let is_preferred =
            version.replaced.is_none() || self.find_remote_id().is_none_or(|id| id == current.id);
        // A new copy whose content differs must fail its verification, and not be sent again.
        let is_copy = if has_sent {
            current.has_origin_of(version)
        } else {
            is_preferred && current.is_copy_of(version)
        };
        is_copy.then_some(current)
    }

    /// Returns whether a copy may be below the current version of `remote`. `is_resumed` if an earlier
    /// attempt may have sent one.
    pub fn needs_search(&self, remote: &RemoteKey, is_resumed: bool) -> bool {
        let is_unsent = self.has_reason(CopyReason::Publication) && !is_resumed;
        match remote.current {
            // A plain remote need not show that it has a delete marker.
            None => remote.site.is_none() && !is_unsent,
            // Another destination may have sent the version on.
            Some(_) => !is_unsent || self.version.copies.len() > 1,
        }
    }

    /// `copy` is any that `remote` has of this version.
    pub fn plan_step(&self, remote: &RemoteKey, copy: Option<&RemoteObject>) -> Step {
        let must_replace = self.is_above(remote) && !self.is_kept_below(remote);
        match (&self.version.object, copy) {
            (None, _) if must_replace => Step::SendMarker,
            (Some(_), None) if self.may_send_copy(remote, self.get_work()) => Step::SendCopy,
            (Some(_), Some(_)) if must_replace => Step::RepeatCopy,
            (Some(_), Some(_)) => Step::VerifyCopy,
            _ => Step::Skip,
        }
    }

    /// Returns the remote id to record after [`Step::Skip`]. That of an original keeps the status `REPLICA`.
    pub fn find_skipped_id(&self, remote: &RemoteKey) -> Option<String> {
        let original_id = self.version.find_source_id().filter(|_| self.has_origin_at(remote));
        self.find_remote_id().or(original_id).map(str::to_owned)
    }

    /// Returns whether a client of `remote` has written this version. A replica from release 0.5.0 does
    /// not name its site, but a worker may have found the original there.
    pub fn has_origin_at(&self, remote: &RemoteKey) -> bool {
        match (self.version.stamps.origin, remote.site) {
            (Some(origin), Some(site)) => origin == site.id,
            _ => self.version.find_source_id().is_some_and(|id| self.find_remote_id() == Some(id)),
        }
    }

    /// Returns whether `work` may create the copy that `remote` lacks.
    pub fn may_send_copy(&self, remote: &RemoteKey, work: CopyWork) -> bool {
        if self.has_origin_at(remote) {
            // Only a failback returns what its origin has deleted, and that site then has no rules.
            return work.repairs && remote.site.is_none_or(|site| !site.has_rules);
        }
        // The changes of a replica also return to their sender, which may have deleted it meanwhile.
        !self.version.has_arrived()
            || self.find_remote_id().is_none()
            || work.repairs
            || work.restores
            || work.forwards_restore
    }

    /// Returns whether this version belongs above the current one of `remote`.
    pub fn is_above(&self, remote: &RemoteKey) -> bool {
        let (version, is_current) = (self.version, self.version.replaced.is_none());
        // Release 0.5.0 has recorded a restore only as this reason.
        let is_restored = is_current && self.has_reason(CopyReason::Reordering);
        let order = version.get_order().max(if is_restored { self.last_stamp } else { 0 });
        match &remote.current {
            Some(RemoteEntry::Object(current)) if current.is_copy_of(version) => false,
            // Both sites must break a tie alike: by the origin's id, and against a delete marker.
            Some(RemoteEntry::Object(current)) => {
                let id = version.object.as_ref().map(|_| version.get_origin_id());
                (current.get_order(), Some(current.get_origin_id())) < (order, id.as_deref())
            }
            _ if version.object.is_none() => false,
            Some(RemoteEntry::Marker { stamps, .. }) if stamps.order != 0 => stamps.order <= order,
            _ => {
                let CopyWork { restores, forwards_restore, .. } = self.get_work();
                is_current && (restores || (forwards_restore && !self.has_origin_at(remote)))
            }
        }
    }

    /// Returns whether `remote` keeps what its own client has written, although [`Self::is_above`] holds.
    pub fn is_kept_below(&self, remote: &RemoteKey) -> bool {
        let own_order = match &remote.current {
            Some(RemoteEntry::Object(current)) if current.source_id.is_none() => {
                current.get_order()
            }
            Some(RemoteEntry::Marker { stamps, .. })
                if stamps.created == 0 && self.has_origin_at(remote) =>
            {
                stamps.order
            }
            _ => return false,
        };
        // Only a restore puts a version above one that was written later.
        let is_later = own_order > self.version.get_created_stamp();
        match remote.site {
            Some(site) => site.has_rules && is_later,
            None => is_later || (self.version.object.is_some() && own_order != 0),
        }
    }
}
