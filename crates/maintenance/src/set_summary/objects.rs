//! Counts the objects of one set by their live holders.

use std::collections::BTreeSet;

use barrow_disk::DiskResult;
use barrow_protocol::messages::MissingHolders;
use barrow_protocol::records::ObjectName;
use barrow_protocol::reports::{DegradedObject, Health, SetStatus};
use barrow_protocol::usage::Usage;
use barrow_types::{MemberSet, RegisterId, UploadId, WRITE_QUORUM};
use bytes::Bytes;

use super::MAX_NAMED_OBJECTS;
use super::index_excerpt::IndexExcerpt;
use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;

impl MaintainedReplica {
    pub(super) async fn count_objects(&self, tally: Tally) -> DiskResult<SetStatus> {
        let is_every_object_named = tally.is_named(&MissingHolders::default());
        let first_object_count = if is_every_object_named { MAX_NAMED_OBJECTS } else { 0 };
        let excerpt = self.read_index_excerpt(tally.list_worst_registers(), first_object_count);
        Ok(tally.into_status(excerpt.await?))
    }
}

/// Returns the health of the disks, and of the objects for which `is_counted` holds.
pub(super) fn compute_health(
    scan: &SetScan,
    is_counted: impl Fn(&MissingHolders) -> bool,
) -> Health {
    let get_health = |missing: &MissingHolders| {
        if missing.undecodable_part.is_some() {
            return Health::AtRisk;
        }
        let holders = scan.select_holders(missing);
        Health::from_holders(holders.len(), (scan.live - missing.lacking - holders).len())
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
}

impl Tally {
    pub fn new(status: SetStatus, scan: SetScan, awaited_uploads: BTreeSet<UploadId>) -> Self {
        Self { status, scan, awaited_uploads }
    }

    fn is_counted(&self, missing: &MissingHolders) -> bool {
        !self.scan.is_in_progress(missing)
            || !missing.recent_uploads.is_disjoint(&self.awaited_uploads)
    }

    fn is_named(&self, missing: &MissingHolders) -> bool {
        self.scan.select_holders(missing).len() < WRITE_QUORUM || missing.repair_error.is_some()
    }

    /// Returns the registers in `scan` whose objects the report names.
    fn list_worst_registers(&self) -> Vec<RegisterId> {
        let named = self.scan.missing_holders.iter().filter(|(_, missing)| self.is_named(missing));
        let mut named: Vec<_> = named.collect();
        named.sort_by_key(|(_, missing)| self.scan.select_holders(missing).len());
        named.into_iter().take(MAX_NAMED_OBJECTS).map(|(&register, _)| register).collect()
    }

    fn list_named_objects(&self, excerpt: &IndexExcerpt) -> Vec<DegradedObject> {
        let mut named = Vec::new();
        for (register, keys) in &excerpt.object_keys {
            let missing = self.scan.missing_holders.get(register).cloned().unwrap_or_default();
            let describe_object = |key: &Bytes| DegradedObject {
                name: ObjectName::from_index_key(key).unwrap_or_default().to_string(),
                live_holders: self.scan.select_holders(&missing).len(),
                repair_error: missing.describe_error(),
            };
            if self.is_named(&missing) {
                named.extend(keys.iter().map(describe_object));
            }
        }
        named.sort_by_cached_key(|object| (object.live_holders, object.name.clone()));
        named.truncate(MAX_NAMED_OBJECTS);
        named
    }

    fn count_holders(&self, status: &mut SetStatus, missing: &MissingHolders, object_count: u64) {
        if self.is_counted(missing) {
            status.objects_by_live_holders[self.scan.select_holders(missing).len()] += object_count;
        } else {
            status.objects_in_progress += object_count;
        }
    }

    fn count_problems(&self, status: &mut SetStatus, missing: &MissingHolders, object_count: u64) {
        if missing.repair_error.is_some() {
            let lacking = self.scan.live & missing.lacking;
            status.failing_repair_count += lacking.len() as u64 * object_count;
        }
        if self.is_named(missing) {
            status.problem_object_count += object_count;
        }
    }

    fn select_complete_members(&self) -> MemberSet {
        if !self.scan.behind.is_empty() {
            return MemberSet::EMPTY;
        }
        let counted = self.scan.missing_holders.values().filter(|missing| self.is_counted(missing));
        let audited = self.scan.select_holders(&MissingHolders::default());
        counted.fold(audited, |members, missing| members & self.scan.select_holders(missing))
    }

    fn into_status(mut self, excerpt: IndexExcerpt) -> SetStatus {
        let mut status = std::mem::take(&mut self.status);
        let mut unlisted_count: u64 = excerpt.buckets.values().map(Usage::get_object_count).sum();
        for (register, missing) in &self.scan.missing_holders {
            let indexed_count = excerpt.object_keys.get(register).map_or(1, Vec::len) as u64;
            unlisted_count = unlisted_count.saturating_sub(indexed_count);
            // Peers may know an object that this member does not yet.
            self.count_holders(&mut status, missing, indexed_count.max(1));
            self.count_problems(&mut status, missing, indexed_count);
        }
        self.count_holders(&mut status, &MissingHolders::default(), unlisted_count);
        self.count_problems(&mut status, &MissingHolders::default(), unlisted_count);
        let counted: u64 = status.objects_by_live_holders.iter().sum();
        SetStatus {
            object_count: counted + status.objects_in_progress,
            live_disk_count: self.scan.live.len(),
            health: compute_health(&self.scan, |missing| self.is_counted(missing)),
            complete_members: self.select_complete_members().iter().collect(),
            named_objects: self.list_named_objects(&excerpt),
            buckets: excerpt.buckets,
            ..status
        }
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::SET_SIZE;

    use super::*;

    const OBJECT_COUNT: u64 = 50_000;

    fn create_excerpt() -> IndexExcerpt {
        let mut excerpt = IndexExcerpt::default();
        excerpt.buckets.entry("b".into()).or_default().current.object_count = OBJECT_COUNT;
        excerpt
    }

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
    fn health_follows_the_current_disks() {
        for (live_count, lacking_count, expected_health, expected_intact_count) in [
            (12, 0, Health::Healthy, OBJECT_COUNT),
            (11, 0, Health::Degraded, 0),
            (12, 1, Health::Degraded, OBJECT_COUNT - 1),
        ] {
            let tally = create_tally(live_count, lacking_count);
            assert!(tally.list_worst_registers().is_empty());
            let status = tally.into_status(create_excerpt());
            assert_eq!(status.health, expected_health);
            assert_eq!(status.live_disk_count, live_count);
            assert_eq!(status.object_count, OBJECT_COUNT);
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
            let status = tally.into_status(IndexExcerpt::default());
            assert_eq!((status.health, status.objects_in_progress), expected);
            assert_eq!((status.object_count, status.objects_by_live_holders[SET_SIZE]), (1, 0));
        }
    }

    #[test]
    fn disk_before_the_end_of_its_first_pass_is_no_evidence_of_health() {
        for (unchecked_count, expected) in [(1, Health::Degraded), (4, Health::Unknown)] {
            let mut tally = create_tally(12, 0);
            tally.scan.audited = (unchecked_count..SET_SIZE).collect();
            assert_eq!(tally.into_status(IndexExcerpt::default()).health, expected);
        }
    }

    #[test]
    fn every_object_at_risk_is_counted_and_the_worst_is_named_first() {
        let (listed, unlisted) = (RegisterId([1; 32]), RegisterId([0; 32]));
        for (live_count, expected_count, expected_names) in
            [(8, OBJECT_COUNT, &["b/listed", "b/first"][..]), (10, 1, &["b/listed"])]
        {
            let (tally, mut excerpt) = (create_tally(live_count, 2), create_excerpt());
            assert_eq!(tally.list_worst_registers(), [listed]);
            excerpt.object_keys.insert(listed, vec!["ob/listed".into()]);
            excerpt.object_keys.insert(unlisted, vec!["ob/first".into()]);
            let status = tally.into_status(excerpt);
            let names: Vec<_> = status.named_objects.iter().map(|it| &*it.name).collect();
            assert_eq!((status.problem_object_count, &*names), (expected_count, expected_names));
        }
    }
}
