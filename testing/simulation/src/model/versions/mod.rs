//! What clients have done to the versions of one key, and what they have seen of them.
//!
//! A version must be seen from the reply to its write until something may have removed it
//! (`removal`), and never after it is known to be gone. Without versioning, each object is a
//! `null` version.

mod attributes;
mod removal;

use anyhow::{Context, Result, ensure};
use barrow_linearizability::{ContentId, Tick};
use barrow_protocol::records::{AttributeChange, VersioningStatus};
use barrow_types::{ObjectAttributes, ObjectLock, VersionId};

use self::attributes::Attributes;
use super::buckets::{BucketLog, Calendar, get_expiration_days};
use super::timeline::Interval;

/// A PutObject, a Complete, or a DeleteObject without a version id.
#[derive(Clone, Copy, Debug)]
pub struct VersionWrite {
    pub interval: Interval,
    /// `None` for a deletion.
    pub content: Option<ContentId>,
    /// `None` until a reply has shown it.
    pub id: Option<VersionId>,
    pub lock: ObjectLock,
    /// False if the client lacks the right to overwrite.
    pub may_remove_objects: bool,
}

/// A DeleteObject with a version id.
#[derive(Clone, Copy, Debug)]
pub struct VersionDeletion {
    pub interval: Interval,
    pub id: VersionId,
    pub bypasses_governance: bool,
}

/// The versions that a reply covers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Coverage {
    All,
    /// Only the versions that the reply shows.
    Listed,
    Version(VersionId),
    Current,
    /// The current version, unless it is a delete marker.
    CurrentObject,
}

#[derive(Clone, Debug, Default)]
pub struct SeenVersion {
    pub id: Option<VersionId>,
    /// `None` for a delete marker.
    pub content: Option<ContentId>,
    pub attributes: Option<ObjectAttributes>,
}

#[derive(Debug)]
pub struct Observation {
    pub interval: Interval,
    pub coverage: Coverage,
    /// Newest first.
    pub versions: Vec<SeenVersion>,
}

/// A request that was refused is not recorded, so that any effect of it is a violation.
#[derive(Default)]
pub struct VersionLog {
    writes: Vec<VersionWrite>,
    pub deletions: Vec<VersionDeletion>,
    /// The deletions that got `Locked`.
    pub refused_deletions: Vec<VersionDeletion>,
    /// The id is `None` for a change of the current version whose outcome is unknown.
    pub changes: Vec<(Interval, Option<VersionId>, AttributeChange)>,
    pub observations: Vec<Observation>,
}

impl VersionWrite {
    /// Delete markers with the id `null` cannot be told apart.
    fn is_identifiable(&self) -> bool {
        self.content.is_some() || matches!(self.id, Some(VersionId::Unique { .. }))
    }

    fn has_created(&self, seen: &SeenVersion) -> bool {
        self.is_identifiable()
            && self.content == seen.content
            && (self.content.is_some() || self.id == seen.id)
    }
}

impl VersionLog {
    /// Identical Completes are one write, which takes effect before the first of them succeeds.
    pub fn record_write(&mut self, write: VersionWrite) {
        match self.writes.iter_mut().find(|it| it.content.is_some() && it.content == write.content)
        {
            Some(VersionWrite { interval, id, .. }) => {
                interval.start = interval.start.min(write.interval.start);
                (interval.end, *id) = (interval.end.min(write.interval.end), id.or(write.id));
            }
            None => self.writes.push(write),
        }
    }

    /// Includes the deleted versions, oldest first.
    pub fn list_ids(&self) -> Vec<VersionId> {
        self.writes.iter().filter_map(|write| write.id).collect()
    }

    /// Includes the deleted versions.
    pub fn list_ids_written_before(&self, tick: Tick) -> impl Iterator<Item = VersionId> {
        self.writes.iter().filter(move |it| it.interval.end < tick).filter_map(|write| write.id)
    }

    /// Returns whether `first` was acknowledged before the write of `second` began.
    pub fn is_written_before(&self, first: VersionId, second: VersionId) -> bool {
        let writes = self.writes.iter().filter(|write| write.id == Some(second));
        let start = writes.map(|write| write.interval.start).min();
        start.is_some_and(|tick| self.list_ids_written_before(tick).any(|id| id == first))
    }

    /// No request may be running.
    pub fn check_log(&mut self, bucket: &BucketLog, calendar: Calendar) -> Result<()> {
        self.narrow_writes()?;
        let check = KeyCheck { log: self, bucket, calendar };
        check.check_key().with_context(|| {
            let Self { writes, deletions, changes, .. } = self;
            let [rules, versioning] = [
                format!("{:?}", bucket.rules.list_periods(Interval::ALL)),
                format!("{:?}", bucket.versioning.list_periods(Interval::ALL)),
            ];
            format!("\n  {writes:?}\n  {deletions:?}\n  {changes:?}\n  {rules}\n  {versioning}\n")
        })
    }

    /// A write took effect before the first reply that shows its version.
    fn narrow_writes(&mut self) -> Result<()> {
        for Observation { interval, versions, .. } in &self.observations {
            for seen in versions {
                let Some(write) = self.writes.iter_mut().find(|it| it.has_created(seen)) else {
                    ensure!(seen.content.is_none(), "a refused write has published {seen:?}");
                    continue;
                };
                write.id = write.id.or(seen.id);
                ensure!(seen.id.is_none() || seen.id == write.id, "{write:?} is seen as {seen:?}");
                write.interval.end = write.interval.end.min(interval.end);
            }
        }
        Ok(())
    }
}

struct KeyCheck<'a> {
    log: &'a VersionLog,
    bucket: &'a BucketLog,
    calendar: Calendar,
}

impl KeyCheck<'_> {
    fn check_key(&self) -> Result<()> {
        for write in &self.log.writes {
            self.check_version(write).with_context(|| format!("{write:?}"))?;
        }
        for observation in &self.log.observations {
            self.check_observation(observation).with_context(|| format!("{observation:?}"))?;
        }
        for deletion in &self.log.refused_deletions {
            let mut versions =
                self.log.writes.iter().filter(|it| self.may_have_id(it, deletion.id));
            let is_locked = versions.any(|it| Attributes::new(self, it).may_refuse(deletion));
            ensure!(is_locked, "{deletion:?} was refused without a lock");
        }
        Ok(())
    }

    fn check_version(&self, write: &VersionWrite) -> Result<()> {
        let is_null = write.id == Some(VersionId::Null);
        let matches_id = |&status: &_| (status == VersioningStatus::Enabled) != is_null;
        let is_valid =
            write.id.is_none() || self.bucket.versioning.may_satisfy(write.interval, matches_id);
        ensure!(is_valid, "the version id contradicts the bucket's versioning");
        if !write.is_identifiable() {
            return Ok(());
        }
        let attributes = Attributes::new(self, write);
        attributes.check_reads()?;
        if let Some(end) = self.find_latest_removal(write) {
            let last_seen = self.find_last_presence(write);
            ensure!(
                last_seen < end,
                "the version returned, in {:?}",
                Interval { start: end, end: last_seen }
            );
            let window = Interval { start: last_seen, end };
            ensure!(self.may_be_removed(write, end), "the version has vanished in {window:?}");
        }
        // An explanation for the first such reply also holds for the later ones.
        let hiding = self.log.observations.iter().filter(|it| self.hides_object(it, write));
        if let Some(observation) = hiding.min_by_key(|it| it.interval.end) {
            let end = observation.interval.end;
            let is_explained = self.may_have_marker(write, end) || self.may_be_removed(write, end);
            ensure!(is_explained, "the object is missing from {observation:?}");
        }
        Ok(())
    }

    fn check_observation(
        &self,
        Observation { interval, coverage, versions }: &Observation,
    ) -> Result<()> {
        let writes: Vec<_> = versions.iter().filter_map(|seen| self.find_write(seen)).collect();
        for (index, newer) in writes.iter().enumerate() {
            let is_misordered = |older: &&VersionWrite| {
                newer.interval == older.interval || newer.interval.precedes(older.interval)
            };
            ensure!(!writes[index + 1..].iter().any(is_misordered), "{newer:?} is out of order");
        }
        let is_null_absent = *coverage == Coverage::Version(VersionId::Null) && versions.is_empty();
        ensure!(
            !is_null_absent || self.may_lack_null_version(*interval),
            "a null version existed throughout"
        );
        let past = Interval { start: 0, end: interval.end };
        for marker in versions.iter().filter(|seen| self.find_write(seen).is_none()) {
            let may_be_source =
                |it: &VersionWrite| it.content.is_none() && it.id.or(marker.id) == marker.id;
            let is_explained = self.log.writes.iter().any(may_be_source)
                || !self
                    .bucket
                    .list_expiry_periods(self.calendar, past, get_expiration_days)
                    .is_empty();
            ensure!(is_explained, "no request or rule has added {marker:?}");
        }
        Ok(())
    }

    fn find_write(&self, seen: &SeenVersion) -> Option<&VersionWrite> {
        self.log.writes.iter().find(|write| write.has_created(seen))
    }

    fn may_have_id(&self, write: &VersionWrite, id: VersionId) -> bool {
        match write.id {
            Some(actual) => actual == id,
            None => id != VersionId::Null || self.bucket.may_write_null_versions(write.interval),
        }
    }

    /// Returns the replies that have shown the version of `write`.
    fn list_reads(
        &self,
        write: &VersionWrite,
    ) -> impl Iterator<Item = (&Observation, &SeenVersion)> {
        self.log.observations.iter().filter_map(|observation| {
            Some((observation, observation.versions.iter().find(|it| write.has_created(it))?))
        })
    }

    /// Returns a tick before which the version of `write` was not removed.
    fn find_last_presence(&self, write: &VersionWrite) -> Tick {
        let changes = self.log.changes.iter().filter(|&&(interval, id, _)| {
            !interval.is_open() && id != Some(VersionId::Null) && id == write.id
        });
        let intervals =
            self.list_reads(write).map(|(it, _)| it.interval).chain(changes.map(|it| it.0));
        intervals.map(|interval| interval.start).fold(write.interval.start, Tick::max)
    }

    /// Returns the tick by which the version of `write` is known to be gone.
    fn find_latest_removal(&self, write: &VersionWrite) -> Option<Tick> {
        let VersionLog { writes, deletions, observations, .. } = self.log;
        let is_older =
            |seen| self.find_write(seen).is_some_and(|it| it.interval.precedes(write.interval));
        let absences = observations.iter().filter(|it| match it.coverage {
            Coverage::All => !it.versions.iter().any(|seen| write.has_created(seen)),
            Coverage::Version(id) => {
                write.id == Some(id) && !it.versions.iter().any(|seen| write.has_created(seen))
            }
            Coverage::Listed => false,
            Coverage::Current => it.versions.first().is_none_or(is_older),
            Coverage::CurrentObject => it.versions.first().is_some_and(is_older),
        });
        let deletions = deletions.iter().filter(|it| write.id == Some(it.id));
        let replacements =
            writes.iter().filter(|it| it.id == Some(VersionId::Null) && it.id == write.id);
        (absences.map(|it| it.interval))
            .chain(deletions.map(|it| it.interval))
            .chain(replacements.map(|it| it.interval))
            .filter(|&interval| write.interval.precedes(interval) && !interval.is_open())
            .map(|interval| interval.end)
            .min()
    }

    /// Returns whether `observation` found no current object after `write`, and no known marker.
    fn hides_object(&self, observation: &Observation, write: &VersionWrite) -> bool {
        write.content.is_some()
            && write.interval.precedes(observation.interval)
            && matches!(observation.coverage, Coverage::Current | Coverage::CurrentObject)
            && observation.versions.iter().all(|seen| self.find_write(seen).is_none())
    }
}
