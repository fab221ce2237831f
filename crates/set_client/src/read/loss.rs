//! Tells an object that is lost from one whose disks are only unavailable.
//!
//! A member that does not answer is assumed to have its files, so a loss is always proven by
//! members that serve and lack them. Only the return of an old disk can undo it.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk_types::{DiskError, Inventory, IoClass};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ListFiles;
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::{Resolution, ResolvedPart, resolve_versions};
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
        // `barrow admin at-risk` asks the disks that members have left. A read only assumes the best.
        let has_moved = |&member: &MemberIndex| !self.list_former_disks(member).is_empty();
        let moved = MemberSet::ALL.iter().filter(has_moved).collect();
        let is_lost = async {
            self.check_availability_with(register, object, moved).await == Availability::Lost
                && matches!(self.read_version(upload).await, Ok(Some(_)))
        };
        match timeout(EXPLANATION_TIMEOUT, is_lost).await {
            Ok(true) => StoreError::ObjectLost { set },
            _ => error,
        }
    }

    /// Compares `object` with the files of its set. The files of an object that has been deleted
    /// are garbage, so [`Availability::Lost`] holds only if `object` still exists afterwards.
    pub async fn check_availability(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
    ) -> Availability {
        self.check_availability_with(register, object, MemberSet::EMPTY).await
    }

    /// Like [`Self::check_availability`]. The members in `restorable` may still get any file back.
    pub async fn check_availability_with(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        restorable: MemberSet,
    ) -> Availability {
        // A read of 0 bytes needs no file.
        let (1.., &ObjectData::Sharded { manifest: hash, .. }) = (object.size, &object.data) else {
            return Availability::Readable;
        };
        let upload = UploadRef { register, id: object.upload_id };
        let (inventories, silent) = self.collect_file_lists(upload, InventoryKind::Readable).await;
        let silent = silent | restorable;
        let select_members = |has_file: &dyn Fn(&Inventory) -> bool| -> MemberSet {
            inventories.iter().filter(|(_, it)| has_file(it)).map(|(&member, _)| member).collect()
        };

        let Ok(manifest) = self.load_manifest(upload, hash).await else {
            let holders = select_members(&|inventory| inventory.manifests.contains(&hash));
            let is_lost = (holders | silent).is_empty();
            return if is_lost { Availability::Lost } else { Availability::Unavailable };
        };
        let (mut worst, mut damaged_parts) = (Availability::Readable, Vec::new());
        for part in manifest.parts.iter().filter(|part| part.size > 0) {
            let holders = select_members(&|it| it.committed.binary_search(part).is_ok());
            let corrupt = select_members(&|it| it.corrupt.binary_search(part).is_ok());
            match Availability::from_members(holders, corrupt | silent) {
                Availability::Unavailable if !corrupt.is_empty() => {
                    damaged_parts.push((part, holders, corrupt - holders));
                }
                availability => worst = worst.max(availability),
            }
        }
        for (part, holders, corrupt) in damaged_parts {
            if worst < Availability::Lost {
                worst = worst.max(self.check_stripes(upload, part, holders, corrupt, silent).await);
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
        let (&ResolvedPart { holders, corrupt, .. }, unknown) = (part, part.pending | !respondents);
        match Availability::from_members(holders, corrupt | unknown) {
            Availability::Unavailable if !corrupt.is_empty() => {
                self.check_stripes(upload, &part.info, holders, corrupt, unknown).await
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
        let mut worst = Availability::Readable;
        for stripe in (Window { upload, part: part.clone(), range: 0..part.size }).split_stripes() {
            let read_block =
                |member: MemberIndex| self.read_verified_shard(member, &stripe, IoClass::Repair);
            let (mut holders, mut unknown) = (holders, unknown);
            for (member, result) in
                corrupt.iter().zip(join_all(corrupt.iter().map(read_block)).await)
            {
                match result {
                    Ok(_) => holders.insert(member),
                    Err(CallError::Disk(DiskError::NotFound | DiskError::Corrupt(_))) => {}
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
