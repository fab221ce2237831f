//! Refuses the changes that would add data to a full set, before they write anything.
//!
//! A register is never removed, so even a prepare that is refused later takes space permanently. The
//! gateway therefore tries the change on a value that it has only read.

use std::time::Duration;

use barrow_disk_types::DiskReport;
use barrow_erasure::PartLayout;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Ping;
use barrow_protocol::records::{RegisterRecord, SpaceDemand};
use barrow_protocol::versions::ResolvedPart;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId, SET_SIZE, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::client::load::{MAX_FULL_DISKS, MIN_NEW_HOLDERS};
use crate::client::{DiskReply, SetClient};

/// How many parts of equal size a set is assumed to receive at a time.
const CONCURRENT_PART_COUNT: u64 = 16;
/// How long a set whose disks had ample space is not asked again.
const AMPLE_SPACE_LIFETIME: Duration = Duration::from_secs(1);
/// The longest wait for reports, which need no I/O.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait for members that are not known to have failed, once a quorum has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);

tokio::task_local! {
    static EXPIRY: ();
}

/// Runs a lifecycle rule's `change`. A full set accepts its delete marker, because no rule could
/// otherwise free the object's space. The caller must apply [`SetClient::find_marker_limit`].
pub async fn run_as_expiry<T>(change: impl Future<Output = T>) -> T {
    EXPIRY.scope((), change).await
}

/// Decides how many disks must have space for a write.
#[derive(Clone, Copy)]
pub enum WriteKind {
    /// A PutObject, a copy or a CreateMultipartUpload.
    NewUpload,
    Other,
}

impl SetClient {
    /// Fails if the set has no space for what `change` would add.
    pub(crate) async fn check_space<R: RegisterRecord, T>(
        &self,
        id: RegisterId,
        change: impl FnOnce(&mut R) -> Result<T, StoreError>,
    ) -> Result<(), StoreError> {
        let scarce_disks = self.find_scarce_disks().await;
        if scarce_disks.len() <= MAX_FULL_DISKS {
            return Ok(());
        }
        let previous: R = self.read_register(id).await?;
        let mut changed = previous.clone();
        let record = if change(&mut changed).is_ok() { &changed } else { &previous };
        let demand = record.get_space_demand(&previous);
        let is_pending = self.is_pending();
        let is_expiry = EXPIRY.try_with(|()| ()).is_ok();
        let full_disks = scarce_disks.iter().filter(|(member, report)| match demand {
            SpaceDemand::Essential => false,
            SpaceDemand::Forward => report.is_reserve_critical(),
            // A reset cannot finish without the buckets.
            SpaceDemand::Optional if is_pending => report.is_reserve_critical(),
            SpaceDemand::Optional => report.is_reserve_low(),
            SpaceDemand::VersionRegister if is_pending => false,
            SpaceDemand::VersionRegister => report.is_reserve_low(),
            SpaceDemand::DeleteMarker { .. } if is_expiry => false,
            SpaceDemand::DeleteMarker { shard_size } | SpaceDemand::Answer { shard_size } => {
                !report.has_space_for_marker(shard_size)
            }
            SpaceDemand::NewData => report.is_full,
            SpaceDemand::Shards { size, holders } => {
                !holders.contains(*member) && !report.has_free_space(size)
            }
        });
        if full_disks.count() > MAX_FULL_DISKS {
            Err(StoreError::StorageFull { set: self.id })
        } else {
            Ok(())
        }
    }

    /// Returns how many markers above objects with `shard_size` a rule may have outstanding, or
    /// `None` if by the last reports the set accepts such markers from any client.
    pub fn find_marker_limit(&self, shard_size: u64) -> Option<u64> {
        let reports = self.list_scarce_reports(!self.get_health().failed);
        let full_disks = reports.iter().filter(|(_, it)| !it.has_space_for_marker(shard_size));
        let mut limits = Vec::from_iter(full_disks.map(|(_, report)| report.get_marker_limit()));
        limits.sort_unstable();
        limits.get(MAX_FULL_DISKS).copied()
    }

    /// Returns whether the set may be unable to store a part of `size` bytes beside a few others
    /// that it is receiving. It needs no message while the set is far from full.
    pub async fn lacks_space(&self, size: u64) -> bool {
        self.count_full_disks(size).await > MAX_FULL_DISKS
    }

    /// Returns the error for a write of `size` bytes that a full disk has refused. While as many disks
    /// have space as `kind` needs, the write has failed because others were unavailable.
    pub async fn explain_full_disk(&self, size: u64, kind: WriteKind) -> StoreError {
        let required_count = match kind {
            WriteKind::NewUpload => MIN_NEW_HOLDERS,
            WriteKind::Other => WRITE_QUORUM,
        };
        *self.ample_space_until.lock() = None;
        let full_count = self.count_full_disks(size).await;
        if SET_SIZE - full_count < required_count {
            return StoreError::StorageFull { set: self.id };
        }
        let usable_count = (!self.get_health().failed).len().saturating_sub(full_count);
        StoreError::from_write_quorum(self.id, usable_count.min(WRITE_QUORUM - 1))
    }

    async fn count_full_disks(&self, size: u64) -> usize {
        select_full_members(&self.find_scarce_disks().await, size).len()
    }

    /// Returns the members whose last report has no space for a few parts of `size` bytes.
    pub fn list_full_members(&self, size: u64) -> MemberSet {
        select_full_members(&self.list_scarce_reports(MemberSet::ALL), size)
    }

    /// Returns those of `members` whose last report has no space for all their missing shards of `parts`.
    pub fn list_incompletable_members(
        &self,
        members: MemberSet,
        parts: &[ResolvedPart],
    ) -> MemberSet {
        let lacks_space = |&(member, ref report): &(MemberIndex, DiskReport)| {
            // The replacement of a discarded shard takes no further space.
            let missing =
                parts.iter().filter(|it| !(it.holders | it.corrupt | it.pending).contains(member));
            let size = missing.map(|it| PartLayout::new(it.info.size).get_shard_length()).sum();
            !report.has_space_for_completion(size)
        };
        self.list_scarce_reports(members).into_iter().filter(lacks_space).map(|it| it.0).collect()
    }

    /// Returns the members without ample space. It may omit a single one.
    async fn find_scarce_disks(&self) -> Vec<(MemberIndex, DiskReport)> {
        let now = Instant::now();
        if self.ample_space_until.lock().is_some_and(|expiry| now < expiry) {
            return Vec::new();
        }
        let count_ample = |replies: &[(MemberIndex, DiskReply<()>)]| {
            replies.iter().filter(|(_, reply)| reply.report.has_ample_space()).count()
        };
        let replies = self.poll_members(&Ping, |it| count_ample(it) >= MIN_NEW_HOLDERS).await;
        let ample_count = count_ample(&replies);
        let answered: MemberSet = replies.iter().map(|&(member, _)| member).collect();
        let reports = replies.into_iter().map(|(member, reply)| (member, reply.report));
        let mut scarce_disks: Vec<_> = reports.filter(|(_, it)| !it.has_ample_space()).collect();
        // A full disk whose reply is late is still full.
        scarce_disks.extend(self.list_scarce_reports(!(answered | self.get_health().failed)));
        if ample_count >= READ_QUORUM && scarce_disks.len() <= MAX_FULL_DISKS {
            *self.ample_space_until.lock() = Some(Instant::now() + AMPLE_SPACE_LIFETIME);
        }
        scarce_disks
    }

    /// Sends `call`, which needs no I/O, to all members. Returns the replies once they satisfy
    /// `is_enough`, or when the other members are known to have failed or are late.
    pub(crate) async fn poll_members<C: DiskCall>(
        &self,
        call: &C,
        is_enough: impl Fn(&[(MemberIndex, DiskReply<C::Reply>)]) -> bool,
    ) -> Vec<(MemberIndex, DiskReply<C::Reply>)> {
        let mut awaited = !self.get_health().failed;
        let (mut pending, mut replies) = (self.call_members(MemberSet::ALL, call), Vec::new());
        let mut deadline = Instant::now() + REPORT_TIMEOUT;
        while !is_enough(&replies)
            && let Ok(Some((member, reply))) = timeout_at(deadline, pending.next()).await
        {
            awaited.remove(member);
            replies.extend(reply.map(|reply| (member, reply)));
            if replies.len() >= WRITE_QUORUM {
                let timeout = if awaited.is_empty() { Duration::ZERO } else { STRAGGLER_TIMEOUT };
                deadline = deadline.min(Instant::now() + timeout);
            }
        }
        replies
    }
}

fn select_full_members(reports: &[(MemberIndex, DiskReport)], part_size: u64) -> MemberSet {
    let required_bytes = PartLayout::new(part_size).get_shard_length() * CONCURRENT_PART_COUNT;
    let full_disks = reports.iter().filter(|(_, report)| !report.has_free_space(required_bytes));
    full_disks.map(|&(member, _)| member).collect()
}
