//! Reads the members' inventories of an upload, for Complete, ListParts and backfill.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ReadInventory, Record};
use barrow_protocol::versions::{Resolution, ResolvedPart, resolve_versions};
use barrow_types::{
    Holders, MemberSet, PartNumber, READ_QUORUM, SET_SIZE, SetId, UploadRef, WRITE_QUORUM,
};
use futures::StreamExt;
use tokio::time::timeout;

use crate::client::SetClient;

/// How long to wait for another inventory after 9. A member that is left out can cost a rebuild.
const HEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same when all members that have not answered are slow or failed.
const UNHEALTHY_MEMBER_TIMEOUT: Duration = Duration::from_millis(20);

pub struct ResolvedParts {
    /// The members whose inventory was read.
    pub respondents: Holders,
    /// The winning attempt of each decided part.
    pub parts: BTreeMap<PartNumber, ResolvedPart>,
    /// For each other part, the attempt that may or may not have won.
    pub undecided: BTreeMap<PartNumber, ResolvedPart>,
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
        // Only the inventories of all members are certain to decide a part.
        let available_count = self.respondents.get_members().len();
        Err(StoreError::NoQuorum { set: self.set, available_count, required_count: SET_SIZE })
    }
}

impl SetClient {
    /// Takes the members' inventories of `upload`, and decides the winning attempt of each part.
    pub async fn resolve_parts(&self, upload: UploadRef) -> Result<ResolvedParts, StoreError> {
        let first = self.read_inventories(upload, true).await?;
        if first.undecided.is_empty() {
            return Ok(first);
        }
        // A part is also undecided for a moment while its members commit. One that the first
        // inventories showed to be absent is newer than this call, and can stay absent.
        let mut second = self.read_inventories(upload, false).await?;
        second
            .undecided
            .retain(|it, _| first.undecided.contains_key(it) || first.parts.contains_key(it));
        Ok(second)
    }

    async fn read_inventories(
        &self,
        upload: UploadRef,
        skips_late_members: bool,
    ) -> Result<ResolvedParts, StoreError> {
        let mut replies = self.call_members(MemberSet::ALL, &ReadInventory(upload));
        let (mut respondents, mut outstanding) = (Holders::default(), MemberSet::ALL);
        let mut inventories = Vec::new();
        loop {
            let health = self.get_health();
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
        self.refresh_reports(outstanding);
        if inventories.len() < READ_QUORUM {
            let available_count = inventories.len();
            return Err(StoreError::NoQuorum {
                set: self.id,
                available_count,
                required_count: READ_QUORUM,
            });
        }
        let inventories: Vec<_> = inventories.iter().map(|(member, it)| (*member, it)).collect();
        let Resolution { winners, undecided, unsettled } = resolve_versions(&inventories);
        if !unsettled.is_empty() {
            self.store_record(upload, Record::Markers(unsettled), READ_QUORUM, None).await?;
        }
        Ok(ResolvedParts { respondents, parts: winners, undecided, set: self.id })
    }
}
