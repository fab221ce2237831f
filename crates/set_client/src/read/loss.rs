//! Tells an object that is lost from one whose disks are only unavailable.
//!
//! A member or a former disk that does not answer is assumed to have its files, so a loss is always
//! proven by disks that answer and lack them. Only salvage, or a disk that was given up, can undo it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk_types::{DiskError, Inventory, IoClass};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ListFiles;
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::{FormerShards, Resolution, ResolvedPart, resolve_versions};
use barrow_types::{
    MemberIndex, MemberSet, ObjectData, ObjectInfo, PartInfo, READ_QUORUM, RegisterId, UploadRef,
};
use futures::StreamExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::inventories::InventoryKind;
use super::window::Window;
use crate::client::SetClient;
use crate::error::CallError;
use crate::old_disks::{OldDiskSearch, OldFiles};

/// The longest time by which the search for a loss delays the error of a read.
const EXPLANATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to wait for another reply when only failed members have not answered.
const FAILED_MEMBER_TIMEOUT: Duration = Duration::from_millis(500);
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Repair starts no shard of an object after 20 s of a round, and pauses after a failure.
const WRITER_TIMEOUT: Duration = Duration::from_mins(1);

impl SetClient {
    /// Returns [`StoreError::ObjectLost`] if that is why `object` was not read, and else `error`.
    pub(crate) async fn explain_read_error(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        error: StoreError,
    ) -> StoreError {
        let StoreError::NoQuorum { set, .. } = error else { return error };
        let upload = UploadRef { register, id: object.upload_id };
        let is_lost = async {
            self.check_availability(register, object).await == Availability::Lost
                && matches!(self.read_version(upload).await, Ok(Some(_)))
        };
        match timeout(EXPLANATION_TIMEOUT, is_lost).await {
            Ok(true) => StoreError::ObjectLost { set },
            _ => error,
        }
    }

    /// Compares `object` with the files of its members and of their former disks. The files of an object that has been deleted
    /// are garbage, so [`Availability::Lost`] holds only if `object` still exists afterwards.
    pub async fn check_availability(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
    ) -> Availability {
        let assumed = self.assume_old_files(UploadRef { register, id: object.upload_id }).await;
        let availability = self.judge_object(register, object, &assumed).await;
        if availability != Availability::Unavailable || self.select_moved_members().is_empty() {
            return availability;
        }
        let search = self.search_former_disks(MemberSet::ALL).await;
        self.check_availability_with(register, object, &search).await
    }

    /// Like [`Self::check_availability`], but counts the disks of `search` beside the members.
    pub async fn check_availability_with(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        search: &OldDiskSearch,
    ) -> Availability {
        let files = self.list_old_files(search, UploadRef { register, id: object.upload_id }).await;
        self.judge_object(register, object, &files).await
    }

    /// Counts members and not disks, because all disks of a member have the same shard.
    async fn judge_object(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        old_files: &OldFiles,
    ) -> Availability {
        // A read of 0 bytes needs no file.
        let (1.., &ObjectData::Sharded { manifest: hash, .. }) = (object.size, &object.data) else {
            return Availability::Readable;
        };
        let upload = UploadRef { register, id: object.upload_id };
        let (inventories, silent) = self.collect_file_lists(upload, InventoryKind::Readable).await;
        let silent = silent | old_files.select_silent(self);
        let select_members = |has_file: &dyn Fn(&Inventory) -> bool| -> MemberSet {
            inventories.iter().filter(|(_, it)| has_file(it)).map(|(&member, _)| member).collect()
        };

        let manifest = match self.load_manifest(upload, hash).await {
            Ok(manifest) => Some(manifest),
            Err(_) => old_files.read_manifest(self, upload, hash).await.map(Arc::new),
        };
        let Some(manifest) = manifest else {
            let count_possible = |has_file: &dyn Fn(&Inventory) -> bool| {
                (select_members(has_file) | old_files.select_members(has_file) | silent).len()
            };
            // Only the manifest names the parts, so any shard of the upload counts.
            let is_lost = count_possible(&|it| it.manifests.contains(&hash)) == 0
                || count_possible(&|it| !it.committed.is_empty() || !it.corrupt.is_empty())
                    < READ_QUORUM;
            return if is_lost { Availability::Lost } else { Availability::Unavailable };
        };
        let (mut worst, mut damaged_parts) = (Availability::Readable, Vec::new());
        for part in manifest.parts.iter().filter(|part| part.size > 0) {
            let corrupt = select_members(&|it| it.corrupt.binary_search(part).is_ok());
            let (FormerShards { readable, possible }, damaged) =
                old_files.find_undamaged_shards(self, part, silent);
            // A member that has discarded its shard does not serve that of a former disk.
            let holders = select_members(&|it| it.committed.binary_search(part).is_ok())
                | (readable - corrupt);
            let (unknown, corrupt) = (possible | readable | (damaged & corrupt), corrupt | damaged);
            match Availability::from_members(holders, corrupt | unknown) {
                Availability::Unavailable if !corrupt.is_empty() => {
                    damaged_parts.push((part, holders, corrupt - holders, unknown));
                }
                availability => worst = worst.max(availability),
            }
        }
        for (part, holders, corrupt, unknown) in damaged_parts {
            if worst < Availability::Lost {
                worst =
                    worst.max(self.check_stripes(upload, part, holders, corrupt, unknown).await);
            }
        }
        worst
    }

    /// Like [`Self::check_availability`], but a loss must outlast the rebuilds that are running.
    /// One of those may have read its sources before they were lost; later ones have too few.
    pub async fn confirm_availability(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
    ) -> Availability {
        let availability = self.check_availability(register, object).await;
        if availability != Availability::Lost {
            return availability;
        }
        let wait_for_writers = async {
            let mut writers = MemberSet::ALL;
            loop {
                let inventories =
                    self.list_member_files(UploadRef { register, id: object.upload_id }).await;
                let active = inventories.iter().filter(|(_, it)| !it.in_progress.is_empty());
                writers = writers & active.map(|(&member, _)| member).collect();
                if writers.is_empty() {
                    break;
                }
                sleep(WRITER_POLL_INTERVAL).await;
            }
        };
        match timeout(WRITER_TIMEOUT, wait_for_writers).await {
            Ok(()) => self.check_availability(register, object).await,
            Err(_) => Availability::Unavailable,
        }
    }

    /// Returns the durable files of `upload` on each member that answers.
    pub async fn list_member_files(&self, upload: UploadRef) -> BTreeMap<MemberIndex, Inventory> {
        self.collect_file_lists(upload, InventoryKind::Durable).await.0
    }

    /// Also returns the members that may have other files than the listed ones. Members that this
    /// node believes failed are asked too, because they may have recovered.
    async fn collect_file_lists(
        &self,
        upload: UploadRef,
        required_kind: InventoryKind,
    ) -> (BTreeMap<MemberIndex, Inventory>, MemberSet) {
        let mut required = !self.get_health().failed;
        let mut replies = self.request_inventories(&ListFiles(upload), upload, required_kind);
        let (mut inventories, mut unknown) = (BTreeMap::new(), MemberSet::ALL);
        loop {
            let wait = if required.is_empty() { FAILED_MEMBER_TIMEOUT } else { ListFiles::TIMEOUT };
            let Ok(Some((member, kind, reply))) = timeout(wait, replies.next()).await else {
                return (inventories, unknown);
            };
            required.remove(member);
            if reply.is_ok() && kind == InventoryKind::Durable {
                unknown.remove(member);
            }
            inventories.extend(reply.map(|reply| (member, reply.value)));
        }
    }

    /// Returns whether each part of the open `upload` is known to have 8 shards.
    pub async fn is_upload_readable(&self, upload: UploadRef) -> bool {
        let (inventories, _) = self.collect_file_lists(upload, InventoryKind::Readable).await;
        let inventories = Vec::from_iter(inventories.iter().map(|(&member, it)| (member, it)));
        if inventories.len() < READ_QUORUM {
            return false;
        }
        let Resolution { winners, undecided, .. } = resolve_versions(&inventories);
        undecided.is_empty() && winners.values().all(|part| part.holders.len() >= READ_QUORUM)
    }

    /// Judges a part of an open upload, as the inventories of `respondents` have shown it.
    pub async fn check_part(
        &self,
        upload: UploadRef,
        part: &ResolvedPart,
        respondents: MemberSet,
    ) -> Availability {
        let &ResolvedPart { holders, corrupt, pending, former, .. } = part;
        let unknown = pending | !respondents | former.possible | (former.readable & corrupt);
        // No disk discards a former shard that is damaged, so only a read shows whether it is.
        let unverified = corrupt | (former.readable - holders);
        match Availability::from_members(holders, unverified | unknown) {
            Availability::Unavailable if !unverified.is_empty() => {
                self.check_stripes(upload, &part.info, holders, unverified, unknown).await
            }
            availability => availability,
        }
    }

    /// A corrupt shard may have intact blocks, so each stripe is judged by reading them.
    async fn check_stripes(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        holders: MemberSet,
        corrupt: MemberSet,
        unknown: MemberSet,
    ) -> Availability {
        let (mut worst, moved) = (Availability::Readable, self.select_moved_members());
        for stripe in (Window { upload, part: part.clone(), range: 0..part.size }).split_stripes() {
            let read_block =
                |member: MemberIndex| self.read_verified_shard(member, &stripe, IoClass::Repair);
            let (mut holders, mut unknown) = (holders, unknown);
            for (member, result) in
                corrupt.iter().zip(join_all(corrupt.iter().map(read_block)).await)
            {
                match result {
                    Ok(_) => holders.insert(member),
                    Err(CallError::Disk(DiskError::Corrupt(_))) => {}
                    // A moved member may have yet to notice that its former disk has returned.
                    Err(CallError::Disk(DiskError::NotFound)) if !moved.contains(member) => {}
                    Err(_) => unknown.insert(member),
                }
            }
            worst = worst.max(Availability::from_members(holders, unknown));
            if worst == Availability::Lost {
                break;
            }
        }
        worst
    }
}
