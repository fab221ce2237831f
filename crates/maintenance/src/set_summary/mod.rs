//! Counts the objects of one set by their live holders. One member does it for the set.

mod progress;
pub(crate) mod risks;
mod stop_impact;
pub(crate) mod uploads;

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_protocol::load::SetLoad;
use barrow_protocol::messages::{MissingHolders, SummarizeSet};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectName};
use barrow_protocol::reports::{
    DegradedObject, Health, JsonReport, LoadStatus, SetStatus, convert_report, v2,
};
use barrow_replica::DiskHandler;
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, WRITE_QUORUM};
use tokio::time::Instant;

use self::uploads::summarize_uploads;
use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;

pub(crate) const MAX_NAMED_OBJECTS: usize = 100;
/// An object count of at least this size is reused for `REUSE_FACTOR` times as long as its index
/// scan took, so that polling cannot occupy a core. Health never depends on that count.
const MIN_OBJECT_COUNT_FOR_REUSE: u64 = 50_000;
const REUSE_FACTOR: u32 = 200;

impl MaintainedReplica {
    pub(crate) async fn summarize_set(&self, members: MemberSet) -> DiskResult<SetStatus> {
        let (uploads, scan) = self
            .scan_uploads_and_objects(members, |live| self.list_upload_redundancies(live))
            .await?;
        let mut status = self.summarize_objects(scan).await?;
        status.health = uploads.iter().map(|it| it.get_health()).fold(status.health, Health::max);
        status.uploads = summarize_uploads(uploads);
        Ok(status)
    }

    async fn summarize_objects(&self, scan: SetScan) -> DiskResult<SetStatus> {
        let mut tally = Tally { status: create_set_status(&self.set), scan };
        let cached_counts = self.cached_counts.lock().clone();
        if let Some((object_count, buckets, expires_at)) = cached_counts
            && Instant::now() < expires_at
            && !tally.needs_names()
        {
            tally.count_unlisted_objects(object_count);
            tally.status.buckets = buckets;
            return Ok(tally.into_status());
        }
        let started_at = Instant::now();
        let status = self
            .scan_objects(ALL_OBJECTS_SCOPE.into(), tally, Tally::count_object)
            .await?
            .into_status();
        if status.object_count >= MIN_OBJECT_COUNT_FOR_REUSE {
            let expires_at = Instant::now() + started_at.elapsed() * REUSE_FACTOR;
            *self.cached_counts.lock() =
                Some((status.object_count, status.buckets.clone(), expires_at));
        }
        Ok(status)
    }
}

/// A member counts as a holder only after its inventory pass, so the count never overstates.
struct Tally {
    status: SetStatus,
    scan: SetScan,
}

impl Tally {
    fn is_named(&self, missing: &MissingHolders) -> bool {
        (self.scan.audited - missing.lacking).len() < WRITE_QUORUM || missing.repair_error.is_some()
    }

    fn needs_names(&self) -> bool {
        self.scan
            .missing_holders
            .values()
            .chain([&MissingHolders::default()])
            .any(|missing| self.is_named(missing))
    }

    /// Counts those of the set's `object_count` objects that have no missing, instead of a scan.
    fn count_unlisted_objects(&mut self, object_count: u64) {
        self.status.objects_by_live_holders[self.scan.audited.len()] +=
            object_count.saturating_sub(self.scan.missing_holders.len() as u64);
    }

    fn count_object(&mut self, row: IndexRow) -> bool {
        let name = ObjectName::from_index_key(&row.key).unwrap_or_default();
        let usage = self.status.buckets.entry(name.key.bucket.clone()).or_default();
        usage.count_object(&name, &row.summary);
        let missing = self.scan.missing_holders.remove(&row.register).unwrap_or_default();
        let live_holders = (self.scan.audited - missing.lacking).len();
        self.status.objects_by_live_holders[live_holders] += 1;
        if missing.repair_error.is_some() {
            self.status.failing_repair_count += (self.scan.live.len() - live_holders) as u64;
        }
        if self.is_named(&missing) {
            self.status.problem_object_count += 1;
            let named = &mut self.status.named_objects;
            let index = named.partition_point(|object| object.live_holders <= live_holders);
            if index < MAX_NAMED_OBJECTS {
                let name = name.to_string();
                named.insert(
                    index,
                    DegradedObject { name, live_holders, repair_error: missing.repair_error },
                );
                named.truncate(MAX_NAMED_OBJECTS);
            }
        }
        true
    }

    fn into_status(self) -> SetStatus {
        let Self { mut status, scan } = self;
        let histogram = &mut status.objects_by_live_holders;
        // These are objects that peers know and this member does not yet.
        for missing in scan.missing_holders.values() {
            histogram[(scan.audited - missing.lacking).len()] += 1;
        }
        let fewest_holders =
            histogram.iter().position(|&count| count > 0).unwrap_or(scan.audited.len());
        status.object_count = histogram.iter().sum();
        status.live_disk_count = scan.live.len();
        status.health = Health::from_holders(fewest_holders, (scan.live - scan.audited).len());
        status.has_pending_checks = !scan.checking.is_empty();
        if status.has_pending_checks {
            status.health = status.health.max(Health::Degraded);
        }
        status
    }
}

impl DiskHandler<SummarizeSet> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: SummarizeSet,
    ) -> DiskResult<JsonReport<SetStatus>> {
        Ok(JsonReport::new(&self.report_set(call).await?))
    }
}

impl DiskHandler<v2::SummarizeSet> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: v2::SummarizeSet) -> DiskResult<v2::SetStatus> {
        Ok(convert_report(&self.report_set(SummarizeSet { members: call.members }).await?))
    }
}

impl MaintainedReplica {
    async fn report_set(&self, call: SummarizeSet) -> DiskResult<SetStatus> {
        let (status, load) =
            futures::join!(self.summarize_set(call.members), self.set.measure_load());
        let SetLoad { uploads, bytes_per_second, free_bytes, capacity_bytes, .. } = load;
        let active_uploads = uploads.active_count;
        let is_full = load.is_full();
        let load =
            LoadStatus { active_uploads, bytes_per_second, free_bytes, capacity_bytes, is_full };
        Ok(SetStatus { load, has_answered: true, ..status? })
    }
}

pub(crate) fn create_set_status(set: &SetClient) -> SetStatus {
    SetStatus {
        set: set.id.0,
        disks: set.list_member_names(MemberSet::ALL),
        ..SetStatus::default()
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::RegisterId;
    use barrow_types::SET_SIZE;

    use super::*;

    const CACHED_COUNT: u64 = MIN_OBJECT_COUNT_FOR_REUSE;

    /// Describes a set with `live_count` live disks, `lacking_count` of which lack one object.
    fn create_tally(live_count: usize, lacking_count: usize) -> Tally {
        let live = (0..live_count).collect();
        let mut scan = SetScan { live, audited: live, ..SetScan::default() };
        if lacking_count > 0 {
            let missing =
                MissingHolders { lacking: (0..lacking_count).collect(), repair_error: None };
            scan.missing_holders.insert(RegisterId([1; 32]), missing);
        }
        Tally { status: SetStatus::default(), scan }
    }

    #[test]
    fn health_follows_the_current_disks_when_the_object_count_is_cached() {
        for (live_count, lacking_count, expected_health, expected_intact_count) in [
            (12, 0, Health::Healthy, CACHED_COUNT),
            (11, 0, Health::Degraded, 0),
            (12, 1, Health::Degraded, CACHED_COUNT - 1),
        ] {
            let mut tally = create_tally(live_count, lacking_count);
            assert!(!tally.needs_names());
            tally.count_unlisted_objects(CACHED_COUNT);
            let status = tally.into_status();
            assert_eq!(status.health, expected_health);
            assert_eq!(status.live_disk_count, live_count);
            assert_eq!(status.object_count, CACHED_COUNT);
            assert_eq!(status.objects_by_live_holders[SET_SIZE], expected_intact_count);
        }
    }

    #[test]
    fn cached_object_count_is_not_used_while_an_object_is_at_risk() {
        assert!(create_tally(8, 0).needs_names());
        assert!(create_tally(10, 2).needs_names());
    }
}
