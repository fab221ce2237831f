//! Finds the files of a set that are not on its members. Every decision that something is lost uses it.
//!
//! A disk that is searched is *readable*, *silent* or *given up*. A silent one may have any file of its
//! member, and after a reset a silent spare may have those of any member. One is given up if it has other contents, if its node was removed, or if an operator has
//! drained it while it was silent. Its files still count whenever it answers.
//!
//! A member for which a gateway has hints counts like one with a silent disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use barrow_disk_types::Inventory;
use barrow_protocol::messages::{
    FindOldDisks, GetNodeStatus, ListHintedMembers, ListOldFiles, OldDisk, OldVolume,
    ReadOldManifest,
};
use barrow_protocol::versions::FormerShards;
use barrow_types::encoding::Versioned;
use barrow_types::version::Feature;
use barrow_types::{
    DiskId, Manifest, ManifestHash, MemberIndex, MemberSet, NodeId, PartInfo, SetGeneration,
    UploadRef,
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::client::SetClient;
use crate::client::members::Members;
use crate::cluster::Cluster;
use crate::error::CallError;
use crate::hints::store::Recipient;

/// A request waits this long for each answer of a former disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A request's wait for a disk that is given up, which must not delay the error of a read beyond its limit.
const GIVEN_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a member or a gateway that this node believes failed.
const FAILED_MEMBER_TIMEOUT: Duration = Duration::from_millis(200);
/// An operator's command waits this long for any disk, because it may delete what a slow one could restore.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct SilentDisk {
    pub disk: DiskId,
    /// The members whose files it may have.
    pub members: MemberSet,
    pub reason: String,
}

#[derive(Clone)]
pub struct OldDiskSearch {
    pub found: Vec<OldDisk>,
    /// Without the disks that are given up.
    pub silent: Vec<SilentDisk>,
    /// The disks that do not answer, and are given up.
    pub abandoned: Vec<SilentDisk>,
    /// Where the members were before the search.
    members: Arc<Members>,
}

impl OldDiskSearch {
    /// Stops counting the silent disks for which `is_abandoned` holds.
    pub fn abandon_disks(&mut self, is_abandoned: impl Fn(DiskId) -> bool) {
        self.abandoned.extend(self.silent.extract_if(.., |silent| is_abandoned(silent.disk)));
    }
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
        find_shards(self.inventories.iter(), part, silent)
    }

    /// Like [`Self::find_shards`], but returns apart the members whose former disk has failed a read of
    /// its shard. Those members serve its intact blocks.
    pub fn find_undamaged_shards(
        &self,
        set: &SetClient,
        part: &PartInfo,
        silent: MemberSet,
    ) -> (FormerShards, MemberSet) {
        let (damaged, others): (Vec<_>, Vec<_>) =
            self.inventories.iter().partition(|(disk, it)| {
                set.is_former_disk(disk, &self.members)
                    && it.committed.binary_search(part).is_ok()
                    && it.corrupt.binary_search(part).is_ok()
            });
        let damaged = damaged.into_iter().map(|(disk, _)| disk.member).collect();
        (find_shards(others.into_iter(), part, silent), damaged)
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

fn find_shards<'a>(
    inventories: impl Iterator<Item = &'a (OldDisk, Inventory)>,
    part: &PartInfo,
    silent: MemberSet,
) -> FormerShards {
    let mut shards = FormerShards { readable: MemberSet::EMPTY, possible: silent };
    for (disk, inventory) in inventories {
        if inventory.committed.binary_search(part).is_ok() {
            shards.readable.insert(disk.member);
        }
        if inventory.corrupt.binary_search(part).is_ok() {
            shards.possible.insert(disk.member);
        }
    }
    shards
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
            disks.into_iter().map(move |disk| (disk, MemberSet::from_iter([member])))
        };
        let disks = BTreeMap::from_iter(selected.iter().flat_map(list_disks));
        let is_abandoned = |disk| members.membership.is_abandoned(disk);
        let get_timeout =
            |disk| if is_abandoned(disk) { GIVEN_UP_TIMEOUT } else { REQUEST_TIMEOUT };
        let mut search = self.search_disks(members.clone(), disks, get_timeout).await;
        search.abandon_disks(is_abandoned);
        search.found.retain(|old| self.is_former_disk(old, &members));
        search
    }

    /// Returns whether the member of `old` serves and copies its files.
    fn is_former_disk(&self, old: &OldDisk, members: &Members) -> bool {
        let former = members.membership.list_former_disks(self.id, old.member);
        (old.set, old.generation) == (self.id, self.generation)
            && old.directory.is_empty()
            && old.get_position().is_some_and(|disk| former.contains(&disk))
    }

    /// Each of `disks` has the members that it counts for if it is silent.
    async fn search_disks(
        &self,
        members: Arc<Members>,
        mut disks: BTreeMap<DiskId, MemberSet>,
        get_timeout: impl Fn(DiskId) -> Duration,
    ) -> OldDiskSearch {
        disks.retain(|disk, _| !self.resources.is_node_removed(disk.node));
        let search_disk = async |disk: DiskId| {
            let reply = self.call_node(disk.node, &FindOldDisks(OldVolume::Position(disk.index)));
            let reply = timeout(get_timeout(disk), reply).await.unwrap_or(Err(CallError::Timeout));
            reply.and_then(|result| Ok(result?))
        };
        let replies = join_all(disks.keys().copied().map(search_disk)).await;
        let (mut found, mut silent) = (Vec::new(), Vec::new());
        for ((disk, members), reply) in disks.into_iter().zip(replies) {
            match reply {
                Ok(contents) => found.extend(contents),
                Err(_) if members.is_empty() => {}
                Err(error) => silent.push(SilentDisk { disk, members, reason: error.to_string() }),
            }
        }
        OldDiskSearch { found, silent, abandoned: Vec::new(), members }
    }

    /// Returns the members for which a gateway has shards of `upload` in its memory, and has those sent first.
    async fn find_hinted_members(&self, upload: UploadRef) -> MemberSet {
        let failed = self.get_health().failed;
        let get_timeout =
            |is_failed| if is_failed { FAILED_MEMBER_TIMEOUT } else { REQUEST_TIMEOUT };
        let ask_member = async |member: MemberIndex| {
            let (own, duration) =
                (MemberSet::from_iter([member]), get_timeout(failed.contains(member)));
            let reply = timeout(duration, self.expedite_hints(upload, own, Duration::MAX)).await;
            reply.map_or(own, |(hinted, _)| hinted)
        };
        // A member knows only the hints that were offered. Those of a silent gateway are no copy to wait for.
        let call = &ListHintedMembers { set: self.id, generation: self.generation, upload };
        let ask_gateway = async |node: NodeId| {
            let duration = get_timeout(self.nodes.liveness.is_silent(node));
            timeout(duration, self.call_node(node, call)).await.ok()?.ok()
        };
        let node_count = self.resources.node_count.load(Ordering::Relaxed);
        let gateways = (0..node_count as u32).map(NodeId).filter(|&node| {
            self.has_feature(Feature::HINT_SEARCH) && !self.resources.is_node_removed(node)
        });
        let (offered, queued) = futures::join!(
            join_all(MemberSet::ALL.iter().map(ask_member)),
            join_all(gateways.map(ask_gateway))
        );
        let replies = offered.into_iter().chain(queued.into_iter().flatten());
        replies.fold(MemberSet::EMPTY, |all, members| all | members)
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
        let silent = search.silent.iter().fold(MemberSet::EMPTY, |all, it| all | it.members);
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
                Ok(_)
                    if disk.has_known_generation()
                        && disk.get_position().is_some_and(is_abandoned) => {}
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
        let (membership, was_reset) = (&members.membership, self.was_reset(set));
        let mut disks = BTreeMap::<_, MemberSet>::new();
        // A reset can end a drain without a trace, and its target then keeps the copy.
        for disk in self.list_known_disks().await {
            if map.resolve_role(disk, membership).is_none() {
                let is_unknown = was_reset && membership.may_have_copy(disk);
                disks.insert(disk, if is_unknown { MemberSet::ALL } else { MemberSet::EMPTY });
            }
        }
        let moves = membership.list_moves().filter(|entry| entry.set == set.id);
        // Under release 0.5.0, a disk has kept its `retired/` when it got a member of another set.
        let sources = moves
            .filter(|entry| was_reset || membership.find_disk_move(entry.source) == Some(entry));
        let drains = record.drains.values().filter(|drain| drain.role.set == set.id);
        let positions = (sources.map(|entry| (entry.source, entry.member)))
            .chain(drains.map(|drain| (drain.target, drain.role.member)))
            .chain(members.disks.into_iter().zip(0..));
        for (disk, member) in positions {
            disks.entry(disk).or_default().insert(member);
        }
        let mut search = set.search_disks(members.clone(), disks, |_| COMMAND_TIMEOUT).await;
        search.abandon_disks(|disk| {
            let may_have_copy =
                record.is_reserved(disk) || (was_reset && membership.may_have_copy(disk));
            membership.is_abandoned(disk) && !may_have_copy
        });
        search
    }

    /// Returns whether disks may keep data of `set` from before a reset.
    pub fn was_reset(&self, set: &SetClient) -> bool {
        let retirements = self.get_retirements();
        let initial = [SetGeneration::FIRST, retirements.get_format_generation()];
        retirements.has_been_reset(set.id) || !initial.contains(&set.generation)
    }

    /// Returns the disks that this node's configuration gives `node`. For a node that has joined since
    /// this one started, that is only its first spare.
    pub fn list_configured_disks(&self, node: NodeId) -> Vec<DiskId> {
        let range = DiskId { node, index: 0 }..=DiskId { node, index: u16::MAX };
        let disks = Vec::from_iter(self.config.disk_directories.range(range).map(|(&id, _)| id));
        let index = self.get_largest_map().get_node(node).disk_count as u16;
        if disks.is_empty() { vec![DiskId { node, index }] } else { disks }
    }

    /// Returns the configured disks, and the spares of the nodes that the configuration lacks.
    async fn list_known_disks(&self) -> Vec<DiskId> {
        let map = &self.get_largest_map();
        let list_disks = async |node: NodeId| {
            let mut disks = self.list_configured_disks(node);
            if !self.config.disk_directories.contains_key(&disks[0])
                && let Ok(report) = self.call_node(node, &GetNodeStatus).await
                && let Ok(status) = report.decode_report()
            {
                disks = status.spares.iter().filter_map(|spare| map.find_disk(&spare.id)).collect();
            }
            disks
        };
        join_all(map.list_nodes().map(list_disks)).await.concat()
    }

    /// Returns the members for which this node has hints of the upload of `call`.
    pub fn select_hinted_members(&self, call: &ListHintedMembers) -> MemberSet {
        let &ListHintedMembers { set, generation, upload } = call;
        let has_hint = |&member: &MemberIndex| {
            self.resources.hints.has_hint(Recipient { set, generation, member }, upload)
        };
        MemberSet::ALL.iter().filter(has_hint).collect()
    }
}
