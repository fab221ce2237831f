//! Finds the files of a set that are not on its members. Every decision that something is lost uses it.
//!
//! A disk that is searched is *readable*, *silent* or *given up*. A silent one may have any file of its
//! member. One is given up if it has other contents, if its node was removed, or if an operator has
//! drained it while it was silent. Its files still count whenever it answers.
//!
//! A member that expects hints counts like one with a silent disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk_types::Inventory;
use barrow_protocol::messages::{FindOldDisks, ListOldFiles, OldDisk, OldVolume, ReadOldManifest};
use barrow_protocol::versions::FormerShards;
use barrow_types::encoding::Versioned;
use barrow_types::{DiskId, Manifest, ManifestHash, MemberIndex, MemberSet, PartInfo, UploadRef};
use futures::future::join_all;
use tokio::time::timeout;

use crate::client::SetClient;
use crate::client::members::Members;
use crate::cluster::Cluster;
use crate::error::CallError;

/// A request waits this long for each answer of a former disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A request's wait for a disk that is given up, which must not delay the error of a read beyond its limit.
const GIVEN_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a member that this node believes failed.
const FAILED_MEMBER_TIMEOUT: Duration = Duration::from_millis(200);
/// An operator's command waits this long for any disk, because it may delete what a slow one could restore.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct SilentDisk {
    pub disk: DiskId,
    /// The member whose files it may have.
    pub member: MemberIndex,
    pub reason: String,
}

#[derive(Clone)]
pub struct OldDiskSearch {
    pub found: Vec<OldDisk>,
    /// Without the disks that are given up.
    pub silent: Vec<SilentDisk>,
    /// Where the members were before the search.
    members: Arc<Members>,
}

/// The files of one upload on the disks of a search.
///
/// It must be listed before the members' own files. A shard is copied from an old disk to its member, and
/// the old disk is then erased, so the other order could miss both copies.
pub(crate) struct OldFiles {
    inventories: Vec<(OldDisk, Inventory)>,
    silent: MemberSet,
    members: Arc<Members>,
}

impl OldFiles {
    /// Returns the members that may have other files than the listed ones. Call it after their own files
    /// are listed, because a member that has moved since the search has another former disk.
    pub fn select_silent(&self, set: &SetClient) -> MemberSet {
        let (previous, current) = (&self.members, set.get_members());
        let has_moved = |&member: &MemberIndex| {
            previous.get_address_epochs(member).member != current.get_address_epochs(member).member
        };
        self.silent | MemberSet::ALL.iter().filter(has_moved).collect()
    }

    pub fn select_members(&self, has_file: impl Fn(&Inventory) -> bool) -> MemberSet {
        let disks = self.inventories.iter().filter(|(_, inventory)| has_file(inventory));
        disks.map(|(disk, _)| disk.member).collect()
    }

    /// `silent` is the result of [`Self::select_silent`].
    pub fn find_shards(&self, part: &PartInfo, silent: MemberSet) -> FormerShards {
        let readable = self.select_members(|it| it.committed.binary_search(part).is_ok());
        let corrupt = self.select_members(|it| it.corrupt.binary_search(part).is_ok());
        FormerShards { readable, possible: silent | corrupt }
    }

    pub async fn read_manifest(
        &self,
        set: &SetClient,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Option<Manifest> {
        for (disk, _) in self.inventories.iter().filter(|(_, it)| it.manifests.contains(&hash)) {
            let reply =
                set.call_node(disk.node, &ReadOldManifest { disk: disk.clone(), upload, hash });
            if let Ok(Ok(Ok(encoded))) = timeout(REQUEST_TIMEOUT, reply).await {
                return Manifest::from_bytes(&encoded).ok();
            }
        }
        None
    }
}

impl SetClient {
    /// Returns the members that have a former disk.
    pub(crate) fn select_moved_members(&self) -> MemberSet {
        MemberSet::ALL.iter().filter(|&member| !self.list_former_disks(member).is_empty()).collect()
    }

    /// Searches the disks that `selected` members have left, the latest first. It finds only files of the
    /// set's generation, which those members serve and copy by themselves.
    pub async fn search_former_disks(&self, selected: MemberSet) -> OldDiskSearch {
        let members = self.get_members();
        let list_disks = |member| {
            let disks = members.membership.list_former_disks(self.id, member);
            disks.into_iter().map(move |disk| (disk, Some(member)))
        };
        let disks = Vec::from_iter(selected.iter().flat_map(list_disks));
        let mut search =
            self.search_disks(members, &disks, REQUEST_TIMEOUT, GIVEN_UP_TIMEOUT).await;
        search.found.retain(|old| {
            (old.set, old.generation) == (self.id, self.generation)
                && old.directory.is_empty()
                && old.get_position().is_some_and(|disk| disks.contains(&(disk, Some(old.member))))
        });
        search
    }

    /// Each of `disks` has the member that it counts for if it is silent.
    async fn search_disks(
        &self,
        members: Arc<Members>,
        disks: &[(DiskId, Option<MemberIndex>)],
        reply_timeout: Duration,
        given_up_timeout: Duration,
    ) -> OldDiskSearch {
        let disks = disks.iter().filter(|(disk, _)| !self.resources.is_node_removed(disk.node));
        let search_disk = async |&(disk, member): &(DiskId, Option<MemberIndex>)| {
            let (member, duration) = match member {
                Some(_) if members.membership.is_abandoned(disk) => (None, given_up_timeout),
                member => (member, reply_timeout),
            };
            let reply = self.call_node(disk.node, &FindOldDisks(OldVolume::Position(disk.index)));
            let reply = timeout(duration, reply).await.unwrap_or(Err(CallError::Timeout));
            (disk, member, reply.and_then(|result| Ok(result?)))
        };
        let (mut found, mut silent) = (Vec::new(), Vec::new());
        for (disk, member, reply) in join_all(disks.map(search_disk)).await {
            match (reply, member) {
                (Ok(contents), _) => found.extend(contents),
                (Err(error), Some(member)) => {
                    silent.push(SilentDisk { disk, member, reason: error.to_string() });
                }
                (Err(_), None) => {}
            }
        }
        OldDiskSearch { found, silent, members }
    }

    /// Returns the members that expect shards of `upload` from a gateway's memory, and has those sent first.
    async fn find_hinted_members(&self, upload: UploadRef) -> MemberSet {
        let failed = self.get_health().failed;
        let ask_member = async |member: MemberIndex| {
            let own = MemberSet::from_iter([member]);
            let duration =
                if failed.contains(member) { FAILED_MEMBER_TIMEOUT } else { REQUEST_TIMEOUT };
            let reply = timeout(duration, self.expedite_hints(upload, own, Duration::MAX)).await;
            reply.map_or(own, |(hinted, _)| hinted)
        };
        let replies = join_all(MemberSet::ALL.iter().map(ask_member)).await;
        replies.into_iter().fold(MemberSet::EMPTY, |all, members| all | members)
    }

    /// Returns what must be assumed without a search: a former disk may have any file.
    pub(crate) async fn assume_old_files(&self, upload: UploadRef) -> OldFiles {
        let members = self.get_members();
        let silent = self.select_moved_members() | self.find_hinted_members(upload).await;
        OldFiles { inventories: Vec::new(), silent, members }
    }

    pub(crate) async fn list_former_files(&self, upload: UploadRef) -> OldFiles {
        self.list_old_files(&self.search_former_disks(MemberSet::ALL).await, upload).await
    }

    pub(crate) async fn list_old_files(
        &self,
        search: &OldDiskSearch,
        upload: UploadRef,
    ) -> OldFiles {
        let list_files = async |disk: &OldDisk| {
            let reply = self.call_node(disk.node, &ListOldFiles { disk: disk.clone(), upload });
            (disk.clone(), timeout(REQUEST_TIMEOUT, reply).await)
        };
        let silent: MemberSet = search.silent.iter().map(|silent| silent.member).collect();
        let mut files = OldFiles {
            inventories: Vec::new(),
            silent: silent | self.find_hinted_members(upload).await,
            members: search.members.clone(),
        };
        let is_abandoned = |disk| search.members.membership.is_abandoned(disk);
        let disks = search.found.iter().filter(|disk| disk.set == self.id);
        for (disk, reply) in join_all(disks.map(list_files)).await {
            match reply {
                Ok(Ok(Ok(inventory))) => files.inventories.push((disk, inventory)),
                // It has answered the search, so a timeout shows only that it is slow.
                Ok(_) if disk.get_position().is_some_and(is_abandoned) => {}
                _ => files.silent.insert(disk.member),
            }
        }
        files
    }
}

impl Cluster {
    /// Searches every disk that may have files of `set`: its members, the disks that they have left, and
    /// the spares. It finds all that those have, such as the members' own files, earlier generations,
    /// the copies of drains, and the files of other sets.
    pub async fn search_old_disks(&self, set: &SetClient) -> OldDiskSearch {
        let (map, members) = (self.get_largest_map(), set.get_members());
        let record = self.get_known_move_record().unwrap_or_default();
        let membership = &members.membership;
        // A disk keeps its `retired/` when it becomes a spare, or gets a member of another set.
        let sources = membership.list_moves().filter(|it| it.set == set.id).map(|it| it.source);
        let spares = self.config.disk_directories.keys().copied();
        let spares = spares.filter(|&disk| map.resolve_role(disk, membership).is_none());
        let mut disks = BTreeMap::from_iter(sources.chain(spares).map(|disk| (disk, None)));
        let drains = record.drains.values().filter(|drain| drain.role.set == set.id);
        let departures = membership.list_departures().filter(|entry| entry.set == set.id);
        disks.extend(departures.map(|entry| (entry.source, Some(entry.member))));
        disks.extend(drains.map(|drain| (drain.target, Some(drain.role.member))));
        disks.extend((0..).zip(members.disks).map(|(member, disk)| (disk, Some(member))));
        set.search_disks(members, &Vec::from_iter(disks), COMMAND_TIMEOUT, COMMAND_TIMEOUT).await
    }
}
