//! Counts the objects of one set by their live holders.

use std::collections::BTreeSet;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_protocol::messages::MissingHolders;
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectName};
use barrow_protocol::reports::{DegradedObject, Health, SetStatus};
use barrow_types::{RegisterId, UploadId, WRITE_QUORUM};
use tokio::time::Instant;

use super::MAX_NAMED_OBJECTS;
use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;

/// An object count of at least this size is reused for `REUSE_FACTOR` times as long as its index
/// scan took, so that polling cannot occupy a core. Health never depends on that count.
const MIN_OBJECT_COUNT_FOR_REUSE: u64 = 50_000;
const REUSE_FACTOR: u32 = 200;

impl MaintainedReplica {
    pub(super) async fn count_objects(&self, mut tally: Tally) -> DiskResult<SetStatus> {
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

/// Returns the health of the disks, and of the objects for which `is_counted` holds.
pub(super) fn compute_health(
    scan: &SetScan,
    is_counted: impl Fn(&MissingHolders) -> bool,
) -> Health {
    let get_health = |missing: &MissingHolders| {
        let checked = scan.select_holders(missing) - scan.unchecked;
        Health::from_holders(checked.len(), (scan.live - missing.lacking - checked).len())
    };
    let counted = scan.missing_holders.values().filter(|missing| is_counted(missing));
    let health = counted.map(get_health).fold(get_health(&MissingHolders::default()), Health::max);
    if scan.behind.is_empty() { health } else { health.max(Health::Degraded) }
}

/// A member counts as a holder only once it knows what it lacks.
pub(super) struct Tally {
    status: SetStatus,
    scan: SetScan,
    /// The objects that count although they are work in progress.
    awaited_uploads: BTreeSet<UploadId>,
    /// The registers in `scan` that the index has too.
    indexed: BTreeSet<RegisterId>,
}

impl Tally {
    pub fn new(status: SetStatus, scan: SetScan, awaited_uploads: BTreeSet<UploadId>) -> Self {
        Self { status, scan, awaited_uploads, indexed: BTreeSet::new() }
    }

    fn is_counted(&self, missing: &MissingHolders) -> bool {
        !self.scan.is_in_progress(missing)
            || !missing.recent_uploads.is_disjoint(&self.awaited_uploads)
    }

    fn is_named(&self, missing: &MissingHolders) -> bool {
        self.scan.select_holders(missing).len() < WRITE_QUORUM || missing.repair_error.is_some()
    }

    fn needs_names(&self) -> bool {
        self.scan
            .missing_holders
            .values()
            .chain([&MissingHolders::default()])
            .any(|missing| self.is_named(missing))
    }

    /// Counts those of the set's `object_count` objects that lack no holder, instead of a scan.
    fn count_unlisted_objects(&mut self, object_count: u64) {
        self.status.objects_by_live_holders[self.scan.audited.len()] +=
            object_count.saturating_sub(self.scan.missing_holders.len() as u64);
    }

    /// Counts one object of `register`, and returns what it lacks.
    fn count_holders(&mut self, register: RegisterId) -> MissingHolders {
        let missing = self.scan.missing_holders.get(&register).cloned().unwrap_or_default();
        if self.is_counted(&missing) {
            self.status.objects_by_live_holders[self.scan.select_holders(&missing).len()] += 1;
        } else {
            self.status.objects_in_progress += 1;
        }
        missing
    }

    fn count_object(&mut self, row: IndexRow) -> bool {
        let name = ObjectName::from_index_key(&row.key).unwrap_or_default();
        let usage = self.status.buckets.entry(name.key.bucket.clone()).or_default();
        usage.count_object(&name, &row.summary);
        let missing = self.count_holders(row.register);
        if !missing.lacking.is_empty() {
            self.indexed.insert(row.register);
        }
        let live_holders = self.scan.select_holders(&missing).len();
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

    fn into_status(mut self) -> SetStatus {
        // These are objects that peers know and this member does not yet.
        let listed: BTreeSet<_> = self.scan.missing_holders.keys().copied().collect();
        for register in &listed - &self.indexed {
            self.count_holders(register);
        }
        let counted: u64 = self.status.objects_by_live_holders.iter().sum();
        SetStatus {
            object_count: counted + self.status.objects_in_progress,
            live_disk_count: self.scan.live.len(),
            health: compute_health(&self.scan, |missing| self.is_counted(missing)),
            ..self.status
        }
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::SET_SIZE;

    use super::*;

    const CACHED_COUNT: u64 = MIN_OBJECT_COUNT_FOR_REUSE;

    /// Describes a set with `live_count` live disks, `lacking_count` of which lack one object.
    fn create_tally(live_count: usize, lacking_count: usize) -> Tally {
        let live = (0..live_count).collect();
        let mut scan = SetScan { live, audited: live, ..SetScan::default() };
        if lacking_count > 0 {
            let missing = MissingHolders {
                lacking: (0..lacking_count).collect(),
                is_overdue: true,
                ..MissingHolders::default()
            };
            scan.missing_holders.insert(RegisterId([1; 32]), missing);
        }
        Tally::new(SetStatus::default(), scan, BTreeSet::new())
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
    fn new_object_counts_only_if_it_is_awaited_or_at_risk() {
        let id = UploadId { number: 1, nonce: 0 };
        for (lacking_count, is_awaited, expected) in [
            (3, false, (Health::Healthy, 1)),
            (3, true, (Health::Degraded, 0)),
            (4, false, (Health::AtRisk, 0)),
        ] {
            let mut tally = create_tally(12, lacking_count);
            let missing = tally.scan.missing_holders.values_mut().next().unwrap();
            (missing.is_overdue, missing.recent_uploads) = (false, [id].into());
            tally.awaited_uploads.extend(is_awaited.then_some(id));
            let status = tally.into_status();
            assert_eq!((status.health, status.objects_in_progress), expected);
            assert_eq!((status.object_count, status.objects_by_live_holders[SET_SIZE]), (1, 0));
        }
    }

    #[test]
    fn disk_that_counts_before_the_end_of_its_first_pass_is_no_evidence_of_health() {
        for (unchecked_count, expected) in [(1, Health::Degraded), (4, Health::Unknown)] {
            let mut tally = create_tally(12, 0);
            tally.scan.unchecked = (0..unchecked_count).collect();
            assert_eq!(tally.into_status().health, expected);
        }
    }

    #[test]
    fn cached_object_count_is_not_used_while_an_object_is_at_risk() {
        assert!(create_tally(8, 0).needs_names());
        assert!(create_tally(10, 2).needs_names());
    }
}
