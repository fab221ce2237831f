//! Counts the objects of one set by their live holders. One member does it for the set.

use std::collections::BTreeMap;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_types::{MemberSet, SET_SIZE, SetId, WRITE_QUORUM};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{DegradedObject, Health, SetStatus, UploadStatus};
use crate::Store;
use crate::listing::ALL_OBJECTS_SCOPE;
use crate::local_disks::LocalDisk;
use crate::repair::{Deficit, SetSurvey};
use crate::routing::DiskCall;

pub(super) const MAX_NAMED_OBJECTS: usize = 100;
/// An object count of at least this size is reused for `REUSE_FACTOR` times as long as its index
/// scan took, so that polling cannot occupy a core. Health never depends on that count.
const MIN_OBJECT_COUNT_FOR_REUSE: u64 = 50_000;
const REUSE_FACTOR: u32 = 200;

/// The number of objects in each large set, and when it expires.
pub(super) type ObjectCounts = Mutex<BTreeMap<SetId, (u64, Instant)>>;

impl Store {
    /// Asks `candidates` in turn to summarize `set`.
    pub(crate) async fn get_set_status(&self, set: SetId, candidates: MemberSet) -> SetStatus {
        let health = self.get_set_health(set);
        let preferred = candidates - health.slow - health.failed;
        for member in preferred.iter().chain((candidates - preferred).iter()) {
            if let Ok(reply) =
                self.call_disk(self.map.get_members(set)[member], &SummarizeSet).await
            {
                return reply.value;
            }
        }
        self.create_set_status(set)
    }

    pub(super) async fn summarize_set(&self, disk: &LocalDisk) -> DiskResult<SetStatus> {
        let survey = self.survey_deficits(disk.set, MemberSet::ALL);
        let (survey, polled) = tokio::join!(biased; survey, self.refresh_uploads(disk));
        let uploads = self.list_upload_redundancies(disk, survey.live & polled?);
        let mut status = self.summarize_objects(disk, survey).await?;
        status.health = uploads.iter().map(|it| it.get_health()).fold(status.health, Health::max);
        status.uploads = UploadStatus::from_uploads(uploads);
        Ok(status)
    }

    async fn summarize_objects(
        &self,
        disk: &LocalDisk,
        survey: SetSurvey,
    ) -> DiskResult<SetStatus> {
        let mut tally = Tally { status: self.create_set_status(disk.set), survey };
        let cached_count = self.status.object_counts.lock().get(&disk.set).copied();
        if let Some((object_count, expires_at)) = cached_count
            && Instant::now() < expires_at
            && !tally.needs_names()
        {
            tally.count_unlisted_objects(object_count);
            return Ok(tally.into_status());
        }
        let started_at = Instant::now();
        let status = disk
            .scan_objects(ALL_OBJECTS_SCOPE.into(), tally, Tally::count_object)
            .await?
            .into_status();
        if status.object_count >= MIN_OBJECT_COUNT_FOR_REUSE {
            let expires_at = Instant::now() + started_at.elapsed() * REUSE_FACTOR;
            self.status.object_counts.lock().insert(disk.set, (status.object_count, expires_at));
        }
        Ok(status)
    }

    fn create_set_status(&self, set: SetId) -> SetStatus {
        SetStatus {
            set: set.0,
            disks: self.list_member_names(set, MemberSet::ALL),
            ..SetStatus::default()
        }
    }
}

impl Health {
    /// `unknown_count` further live members may turn out to be holders.
    pub(super) fn from_holders(live_holders: usize, unknown_count: usize) -> Self {
        match live_holders {
            SET_SIZE => Self::Healthy,
            WRITE_QUORUM.. => Self::Degraded,
            count if count + unknown_count >= WRITE_QUORUM => Self::Unknown,
            _ => Self::AtRisk,
        }
    }
}

/// A member counts as a holder only after its inventory pass, so the count never overstates.
struct Tally {
    status: SetStatus,
    survey: SetSurvey,
}

impl Tally {
    fn is_named(&self, deficit: &Deficit) -> bool {
        (self.survey.audited - deficit.lacking).len() < WRITE_QUORUM
            || deficit.repair_error.is_some()
    }

    fn needs_names(&self) -> bool {
        self.survey
            .deficits
            .values()
            .chain([&Deficit::default()])
            .any(|deficit| self.is_named(deficit))
    }

    /// Counts those of the set's `object_count` objects that have no deficit, instead of a scan.
    fn count_unlisted_objects(&mut self, object_count: u64) {
        self.status.objects_by_live_holders[self.survey.audited.len()] +=
            object_count.saturating_sub(self.survey.deficits.len() as u64);
    }

    fn count_object(&mut self, row: IndexRow) -> bool {
        let deficit = self.survey.deficits.remove(&row.register).unwrap_or_default();
        let live_holders = (self.survey.audited - deficit.lacking).len();
        self.status.objects_by_live_holders[live_holders] += 1;
        if deficit.repair_error.is_some() {
            self.status.failing_repair_count += (self.survey.live.len() - live_holders) as u64;
        }
        if self.is_named(&deficit) {
            self.status.problem_object_count += 1;
            let named = &mut self.status.named_objects;
            let index = named.partition_point(|object| object.live_holders <= live_holders);
            if index < MAX_NAMED_OBJECTS {
                let name =
                    String::from_utf8_lossy(&row.key[ALL_OBJECTS_SCOPE.len()..]).into_owned();
                named.insert(
                    index,
                    DegradedObject { name, live_holders, repair_error: deficit.repair_error },
                );
                named.truncate(MAX_NAMED_OBJECTS);
            }
        }
        true
    }

    fn into_status(self) -> SetStatus {
        let Self { mut status, survey } = self;
        let histogram = &mut status.objects_by_live_holders;
        // These are objects that peers know and this member does not yet.
        for deficit in survey.deficits.values() {
            histogram[(survey.audited - deficit.lacking).len()] += 1;
        }
        let fewest_holders =
            histogram.iter().position(|&count| count > 0).unwrap_or(survey.audited.len());
        status.object_count = histogram.iter().sum();
        status.live_disk_count = survey.live.len();
        status.health = Health::from_holders(fewest_holders, (survey.live - survey.audited).len());
        status
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SummarizeSet;

impl DiskCall for SummarizeSet {
    const METHOD: &str = "status.summarize_set";
    /// The survivors of a set that has lost its quorum can still name its objects.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = SetStatus;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> DiskResult<SetStatus> {
        store.summarize_set(disk).await
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::RegisterId;

    use super::*;

    const CACHED_COUNT: u64 = MIN_OBJECT_COUNT_FOR_REUSE;

    /// Describes a set with `live_count` live disks, `lacking_count` of which lack one object.
    fn create_tally(live_count: usize, lacking_count: usize) -> Tally {
        let live = (0..live_count).collect();
        let mut survey = SetSurvey { live, audited: live, ..SetSurvey::default() };
        if lacking_count > 0 {
            let deficit = Deficit { lacking: (0..lacking_count).collect(), repair_error: None };
            survey.deficits.insert(RegisterId([1; 32]), deficit);
        }
        Tally { status: SetStatus::default(), survey }
    }

    #[test]
    fn health_follows_the_current_survey_when_the_object_count_is_cached() {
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
