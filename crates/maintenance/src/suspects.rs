//! The files that a set's members have reason to doubt. No report counts them.
//!
//! A report asks for them before it looks at anything else. A check that ends afterwards is then in
//! this list, and one that has ended before is in the repair queues and inventories.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskResult, UndecodableParts};
use barrow_protocol::messages::{ListSuspectedFiles, SuspectedFiles};
use barrow_replica::DiskHandler;
use barrow_set_client::CallError;
use barrow_types::{
    Limit, MemberIndex, MemberSet, ObjectData, PartNumber, PartVersion, RegisterId, UploadRef,
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;

/// With more uploads and registers than this, all files of the disk are suspected.
const MAX_LISTED_COUNT: Limit<usize> = Limit::new(256, 8);
const CHANGE_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Suspects {
    /// The members that have answered. The others do not count as live.
    pub respondents: MemberSet,
    /// The members of which every file is suspected.
    members: MemberSet,
    uploads: BTreeMap<UploadRef, MemberSet>,
    registers: BTreeMap<RegisterId, MemberSet>,
    /// Those that any member knows.
    undecodable_parts: UndecodableParts,
}

impl Suspects {
    /// A slow disk also has such checks after its late shards. A sample cannot wait for their results.
    pub(crate) fn ignore_queued_file_checks(&mut self) {
        self.registers.clear();
    }

    /// Returns the members whose shards of the open `upload` are suspected.
    pub(crate) fn select_members(&self, upload: UploadRef) -> MemberSet {
        self.members | self.uploads.get(&upload).copied().unwrap_or_default()
    }

    /// Omits the files whose checks may still find them intact.
    pub(crate) fn select_undecodable(&self) -> Self {
        Self { undecodable_parts: self.undecodable_parts.clone(), ..Self::default() }
    }

    pub(crate) fn is_undecodable(
        &self,
        upload: UploadRef,
        attempt: (PartNumber, PartVersion),
    ) -> bool {
        let mut parts = self.undecodable_parts.get(&upload).into_iter().flatten();
        parts.any(|part| (part.number, part.version) == attempt)
    }
}

impl MaintainedReplica {
    /// Suspects the files that other programs have changed, and waits briefly for the checks of those
    /// and of failed reads. Most find no damage, as when a read has raced with a deletion.
    pub async fn check_external_changes(&self) {
        self.disk.collect_external_changes(|| self.repair_queue.invalidate_entries());
        _ = timeout(CHANGE_CHECK_TIMEOUT, self.disk.wait_until_failed_reads_checked()).await;
    }

    pub(crate) async fn fetch_suspects(&self, members: MemberSet) -> Suspects {
        let replies = join_all(members.iter().map(|member| self.fetch_suspected_files(member)));
        let mut suspects = Suspects::default();
        for (member, reply) in members.iter().zip(replies.await) {
            let Ok(SuspectedFiles { includes_all, uploads, registers, undecodable_parts }) = reply
            else {
                continue;
            };
            suspects.respondents.insert(member);
            if includes_all {
                suspects.members.insert(member);
            }
            for upload in uploads {
                suspects.uploads.entry(upload).or_default().insert(member);
            }
            for (upload, parts) in undecodable_parts {
                suspects.undecodable_parts.entry(upload).or_default().extend(parts);
            }
            for register in registers {
                suspects.registers.entry(register).or_default().insert(member);
            }
        }
        suspects
    }

    async fn fetch_suspected_files(
        &self,
        member: MemberIndex,
    ) -> Result<SuspectedFiles, CallError> {
        Ok(self.set.call_member(member, &ListSuspectedFiles).await?.value)
    }

    /// Removes from the holders in `scan` the suspects whose checks have not ended in time for it, and
    /// the members that are behind and lack a record, which may be that of any inline object.
    pub(crate) async fn exclude_suspects(
        &self,
        scan: &mut SetScan,
        suspects: &Suspects,
    ) -> DiskResult<()> {
        scan.audited = scan.audited - (suspects.members & scan.checking);
        // Only such a member's own list has all that it lacks, and only after a confirmation.
        scan.audited = scan.audited - (scan.omitted & scan.unconfirmed);
        let behind = scan.behind & scan.audited;
        let results = join_all(behind.iter().map(|member| self.has_peer_all_records(member))).await;
        for (member, _) in behind.iter().zip(results).filter(|(_, has_records)| !has_records) {
            scan.audited.remove(member);
        }
        let uploads = suspects.uploads.iter().flat_map(|(&upload, &members)| {
            upload.list_registers().map(|register| (register, Some(upload), members))
        });
        let registers = suspects.registers.iter().map(|(&id, &members)| (id, None, members));
        for (register, upload, members) in Vec::from_iter(uploads.chain(registers)) {
            let members = members & scan.checking;
            if members.is_empty() {
                continue;
            }
            let held = self.list_local_uploads(register).await?;
            if held.iter().any(|&held| upload.is_none_or(|upload| upload == held)) {
                let missing = scan.missing_holders.entry(register).or_default();
                missing.suspected = missing.suspected | members;
            }
        }
        Ok(())
    }

    /// Removes all holders in `scan` from each object that has an undecodable part.
    pub(crate) async fn exclude_undecodable_objects(
        &self,
        scan: &mut SetScan,
        suspects: &Suspects,
    ) -> DiskResult<()> {
        for (&upload, parts) in &suspects.undecodable_parts {
            for register in upload.list_registers() {
                let (held, unflushed) = self.read_local_objects(register).await?;
                let Some(held) = held.into_iter().chain(unflushed).find(|it| it.upload == upload)
                else {
                    continue;
                };
                let ObjectData::Sharded { manifest, .. } = held.object.data else { continue };
                for part in parts {
                    if !self.is_part_omitted(upload, manifest, part).await {
                        let missing = scan.missing_holders.entry(register).or_default();
                        missing.undecodable_part = Some(part.number);
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}

impl DiskHandler<ListSuspectedFiles> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, _: ListSuspectedFiles) -> DiskResult<SuspectedFiles> {
        // A failed read reports its damage before it leaves the first list.
        let uploads = self.disk.list_uploads_with_failed_reads();
        let registers = self.repair_queue.list_suspected_registers();
        let includes_all = !self.repair_queue.has_finished_pass()
            || uploads.len() + registers.len() > MAX_LISTED_COUNT.get();
        let (uploads, registers) =
            if includes_all { Default::default() } else { (uploads, registers) };
        let undecodable_parts = self.disk.list_undecodable_parts();
        Ok(SuspectedFiles { includes_all, uploads, registers, undecodable_parts })
    }
}
