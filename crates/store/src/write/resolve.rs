//! Reads the members' inventories of an upload, for Complete, ListParts and backfill.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::{DiskError, Inventory};
use barrow_types::{Holders, MemberSet, PartNumber, READ_QUORUM, UploadRef, WRITE_QUORUM};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::versions::{Resolution, ResolvedPart, resolve_versions};
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::{Store, StoreError};

/// How long to wait for another inventory after 9. A member that is left out can cost a rebuild.
const HEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same when all members that have not answered are slow or failed.
const UNHEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct ResolvedParts {
    /// The members whose inventory was read.
    pub respondents: Holders,
    /// The winning attempt of each decided part.
    pub parts: BTreeMap<PartNumber, ResolvedPart>,
    /// Parts that may or may not exist. A request that depends on one must fail with 503.
    pub undecided: BTreeSet<PartNumber>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadInventory(UploadRef);

impl DiskCall for ReadInventory {
    const METHOD: &str = "write.inventory";
    type Reply = Inventory;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> Result<Inventory, DiskError> {
        disk.get_inventory(self.0).await
    }
}

impl Store {
    /// Takes the members' inventories of `upload`, and decides the winning attempt of each part.
    pub(crate) async fn resolve_parts(
        &self,
        upload: UploadRef,
    ) -> Result<ResolvedParts, StoreError> {
        let resolved = self.read_inventories(upload, true).await?;
        if resolved.undecided.is_empty() {
            return Ok(resolved);
        }
        self.read_inventories(upload, false).await
    }

    async fn read_inventories(
        &self,
        upload: UploadRef,
        skips_late_members: bool,
    ) -> Result<ResolvedParts, StoreError> {
        let set = self.map.get_set(upload.register);
        let mut replies = self.call_members(set, MemberSet::ALL, &ReadInventory(upload));
        let (mut respondents, mut outstanding) = (Holders::default(), MemberSet::ALL);
        let mut inventories = Vec::new();
        loop {
            let health = self.get_set_health(set);
            let wait = if !skips_late_members || inventories.len() < WRITE_QUORUM {
                ReadInventory::TIMEOUT
            } else if (outstanding - health.slow - health.failed).is_empty() {
                UNHEALTHY_MEMBER_TIMEOUT
            } else {
                HEALTHY_MEMBER_TIMEOUT
            };
            let Ok(Some((member, result))) = timeout(wait, replies.next()).await else { break };
            outstanding.remove(member);
            if let Ok(reply) = result {
                respondents.0[member] = Some(reply.report.incarnation);
                inventories.push((member, reply.value));
            }
        }
        self.refresh_reports(set, outstanding);
        if inventories.len() < READ_QUORUM {
            let available_count = inventories.len();
            return Err(StoreError::NoQuorum { set, available_count, required_count: READ_QUORUM });
        }
        let inventories: Vec<_> = inventories.iter().map(|(member, it)| (*member, it)).collect();
        let Resolution { winners, undecided } = resolve_versions(&inventories);
        Ok(ResolvedParts { respondents, parts: winners, undecided })
    }
}
