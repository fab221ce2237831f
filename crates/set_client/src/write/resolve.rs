//! Reads the members' inventories of an upload, for Complete, ListParts and backfill.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::mem::take;
use std::time::Duration;

use barrow_disk_types::{Inventory, STALL_THRESHOLD};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ReadInventory, ReadPartInventory, Record, ShardTarget};
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::{
    MissingMarkers, PartListing, Resolution, ResolvedPart, find_highest_other, resolve_versions,
    resolve_with_former_shards,
};
use barrow_types::{
    Holders, MemberIndex, MemberSet, PartInfo, PartNumber, PartVersion, READ_QUORUM, SET_SIZE,
    SetId, UploadRef, WRITE_QUORUM,
};
use futures::StreamExt;
use tokio::time::{timeout, timeout_at};

use super::streams::{OUTAGE_TIMEOUT, REVIEW_INTERVAL};
use crate::client::{MemberReplies, SetClient};
use crate::health::selection::SetLoad;
use crate::read::inventories::InventoryKind::{self, Durable, Readable};
use crate::retry::Retry;

/// How long to wait for another inventory after 9. A member that is left out can cost a rebuild.
const HEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same when all members that have not answered are slow or failed.
const UNHEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a listing waits for a part that its members are committing.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(20);

/// The members for whose inventories a reader still waits once it has 9.
#[derive(Clone, Copy, PartialEq)]
pub enum InventoryWait {
    Healthy,
    /// Also those whose node answers late, which would otherwise never be seen to lack a shard.
    Late,
    All,
}

pub struct ResolvedParts {
    /// The members whose inventory was read.
    pub respondents: Holders,
    /// The winning attempt of each decided part.
    pub parts: BTreeMap<PartNumber, ResolvedPart>,
    /// For each other part, the attempt that may or may not have won.
    pub undecided: BTreeMap<PartNumber, ResolvedPart>,
    pub missing_markers: MissingMarkers,
    abandoned: BTreeSet<PartNumber>,
    set: SetId,
}

impl ResolvedParts {
    /// Fails unless a part of `numbers` that is absent from `parts` is known not to exist.
    pub fn check_decided(
        &self,
        numbers: impl IntoIterator<Item = PartNumber>,
    ) -> Result<(), StoreError> {
        if numbers.into_iter().all(|number| !self.undecided.contains_key(&number)) {
            return Ok(());
        }
        Err(describe_missing_inventories(self.set, &self.respondents))
    }

    /// Removes the parts that lack 8 known shards and provably were never acknowledged. No promise
    /// covers them, although a silent member could still make them readable.
    pub fn remove_abandoned_parts(&mut self) {
        let numbers = take(&mut self.abandoned);
        self.remove_parts(&numbers);
    }

    fn remove_parts(&mut self, numbers: &BTreeSet<PartNumber>) {
        for number in numbers {
            self.parts.remove(number);
            self.undecided.remove(number);
        }
    }
}

/// The replies of at least 8 members.
#[derive(Default)]
pub(super) struct Inventories {
    respondents: Holders,
    replies: Vec<(MemberIndex, Inventory)>,
}

impl Inventories {
    fn require_quorum(self, set: SetId) -> Result<Self, StoreError> {
        match self.replies.len() {
            READ_QUORUM.. => Ok(self),
            available_count => {
                Err(StoreError::NoQuorum { set, available_count, required_count: READ_QUORUM })
            }
        }
    }

    pub fn list_replies(&self) -> Vec<(MemberIndex, &Inventory)> {
        self.replies.iter().map(|(member, inventory)| (*member, inventory)).collect()
    }

    /// Returns the highest version among `own` and the other attempts of its part.
    pub fn find_highest_version(&self, own: &PartInfo) -> PartVersion {
        let others =
            self.replies.iter().map(|it| find_highest_other(&it.1, own.number, own.version));
        others.flatten().fold(own.version, Ord::max)
    }
}

impl SetClient {
    /// Takes the members' inventories of `upload`, and decides the winning attempt of each part. It
    /// omits the parts that provably were never acknowledged and cannot be read.
    pub async fn resolve_parts(&self, upload: UploadRef) -> Result<ResolvedParts, StoreError> {
        self.resolve_parts_with_wait(upload, InventoryWait::Healthy).await
    }

    /// Like [`Self::resolve_parts`], for a caller that may `wait` for more members.
    pub async fn resolve_parts_with_wait(
        &self,
        upload: UploadRef,
        wait: InventoryWait,
    ) -> Result<ResolvedParts, StoreError> {
        let (mut respondents, mut resolution) =
            self.resolve_inventories(upload, Durable, wait, None).await?;
        if !resolution.undecided.is_empty() {
            // A part is also undecided for a moment while its members commit. One that the first
            // inventories showed to be absent is newer than this call, and can stay absent.
            let first = resolution;
            (respondents, resolution) =
                self.resolve_inventories(upload, Durable, InventoryWait::All, Some(&first)).await?;
            resolution.undecided.retain(|&number, _| first.find_attempt(number).is_some());
        }
        let Resolution {
            winners: parts, undecided, unreadable, abandoned, missing_markers, ..
        } = resolution;
        let absent = &abandoned & &unreadable;
        let mut resolved = ResolvedParts {
            respondents,
            parts,
            undecided,
            missing_markers,
            abandoned,
            set: self.id,
        };
        resolved.remove_parts(&absent);
        Ok(resolved)
    }

    /// Returns the parts of `upload` that can be read, in ascending order. Fails if that depends on
    /// a member that does not answer.
    pub async fn list_readable_parts(
        &self,
        upload: UploadRef,
    ) -> Result<Vec<PartInfo>, StoreError> {
        let (mut respondents, mut resolution) =
            self.resolve_inventories(upload, Readable, InventoryWait::Healthy, None).await?;
        let mut numbers =
            Vec::from_iter(resolution.winners.keys().chain(resolution.undecided.keys()).copied());
        let mut retry = Retry::new(&self.environment, "listing the parts", COMMIT_TIMEOUT);
        let (mut parts, mut may_change) = (BTreeMap::new(), true);
        loop {
            let mut damaged_numbers = Vec::new();
            for number in take(&mut numbers) {
                match resolution.list_part(number) {
                    PartListing::Listed(part) => _ = parts.insert(number, part.clone()),
                    PartListing::Omitted => {}
                    PartListing::Unknown(part) => {
                        let check = self.check_part(upload, part, respondents.get_members());
                        match timeout_at(retry.get_deadline(), check).await {
                            Ok(Availability::Readable) => {
                                _ = parts.insert(number, part.info.clone())
                            }
                            Ok(Availability::Lost) => {}
                            Ok(Availability::Unavailable) | Err(_) => {
                                may_change |= !part.pending.is_empty();
                                numbers.push(number);
                                if !part.corrupt.is_empty() {
                                    damaged_numbers.push(number);
                                }
                            }
                        }
                    }
                }
            }
            let cause = match damaged_numbers.is_empty() {
                true => describe_missing_inventories(self.id, &respondents),
                false => StoreError::UnreadableParts { numbers: damaged_numbers },
            };
            match (numbers.is_empty(), take(&mut may_change)) {
                (true, _) => break,
                (false, true) => retry.wait_for_next_attempt(cause).await?,
                (false, false) => return Err(cause),
            }
            (respondents, resolution) = self
                .resolve_inventories(upload, Readable, InventoryWait::All, Some(&resolution))
                .await?;
        }
        let mut parts = Vec::from_iter(parts.into_values());
        let undecodable = self.find_undecodable_parts(upload, &parts).await?;
        parts.retain(|part| !undecodable.contains(&part.number));
        Ok(parts)
    }

    /// `previous` is the last result of the same request.
    async fn resolve_inventories(
        &self,
        upload: UploadRef,
        kind: InventoryKind,
        wait: InventoryWait,
        previous: Option<&Resolution>,
    ) -> Result<(Holders, Resolution), StoreError> {
        let mut inventories = self.read_inventories(upload, kind, wait).await?;
        let mut resolution = resolve_versions(&inventories.list_replies());
        // Hints matter only for a part that would otherwise count as lost.
        if !resolution.unreadable.is_empty()
            || resolution.lacks_holders() && !self.select_moved_members().is_empty()
        {
            let files = Box::pin(self.list_former_files(upload)).await;
            inventories = self.read_inventories(upload, kind, wait).await?;
            let silent = files.select_silent(self);
            let find_shards = |part: &PartInfo| files.find_shards(part, silent);
            resolution = resolve_with_former_shards(&inventories.list_replies(), find_shards);
        }
        resolution.defer_unproven_losses(previous.unwrap_or(&Resolution::default()));
        if !resolution.unsettled.is_empty() {
            let markers = Record::Markers(take(&mut resolution.unsettled));
            self.store_record(upload, markers, READ_QUORUM, None).await?;
        }
        Ok((inventories.respondents, resolution))
    }

    /// Returns whether 8 members have committed their shard of the attempt `target`.
    pub async fn is_committed(&self, target: &ShardTarget) -> bool {
        let replies = self.request_part_inventories(target.upload, target.number);
        let holders = replies.filter(|(_, result)| {
            let mut parts = result.iter().flat_map(|reply| &reply.value.committed);
            ready(parts.any(|part| part.version == target.version))
        });
        holders.take(READ_QUORUM).count().await == READ_QUORUM
    }

    fn request_part_inventories(
        &self,
        upload: UploadRef,
        number: PartNumber,
    ) -> MemberReplies<Inventory> {
        self.call_members(MemberSet::ALL, &ReadPartInventory { upload, number })
    }

    /// Returns the entries of part `number` from the first 8 members that answer.
    pub(super) async fn read_part_inventories(
        &self,
        upload: UploadRef,
        number: PartNumber,
    ) -> Result<Inventories, StoreError> {
        let mut retry = Retry::new(&self.environment, "reading the part", OUTAGE_TIMEOUT);
        loop {
            let mut replies = self.request_part_inventories(upload, number);
            let mut inventories = Inventories::default();
            while inventories.replies.len() < READ_QUORUM
                && let Some((member, result)) = replies.next().await
            {
                if let Ok(reply) = result {
                    inventories.respondents.0[member] = Some(reply.report.incarnation);
                    inventories.replies.push((member, reply.value.select_part(number)));
                }
            }
            match inventories.require_quorum(self.id) {
                Err(cause) => retry.wait_for_delay(REVIEW_INTERVAL, cause).await?,
                result => return result,
            }
        }
    }

    async fn read_inventories(
        &self,
        upload: UploadRef,
        kind: InventoryKind,
        wait: InventoryWait,
    ) -> Result<Inventories, StoreError> {
        let mut replies = self.request_inventories(&ReadInventory(upload), upload, kind);
        let (mut inventories, mut outstanding) = (Inventories::default(), MemberSet::ALL);
        loop {
            let SetLoad { health, late, .. } = self.get_load();
            let working = outstanding - health.failed - (health.slow - late);
            let limit = if wait == InventoryWait::All || inventories.replies.len() < WRITE_QUORUM {
                ReadInventory::TIMEOUT
            } else if wait == InventoryWait::Late && !working.is_empty() {
                STALL_THRESHOLD
            } else if (outstanding - health.slow - health.failed).is_empty() {
                UNHEALTHY_MEMBER_TIMEOUT
            } else {
                HEALTHY_MEMBER_TIMEOUT
            };
            let Ok(Some((member, _, result))) = timeout(limit, replies.next()).await else { break };
            outstanding.remove(member);
            if let Ok(reply) = result {
                inventories.respondents.0[member] = Some(reply.report.incarnation);
                inventories.replies.push((member, reply.value));
            }
        }
        self.refresh_reports(outstanding);
        inventories.require_quorum(self.id)
    }
}

/// Only the inventories of all members are certain to decide a part, once it is written.
fn describe_missing_inventories(set: SetId, respondents: &Holders) -> StoreError {
    match respondents.get_members().len() {
        SET_SIZE => StoreError::Contended,
        available_count => StoreError::NoQuorum { set, available_count, required_count: SET_SIZE },
    }
}
