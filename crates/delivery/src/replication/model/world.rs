//! Runs one seeded history of clients, operators and workers.

use std::collections::BTreeMap;

use barrow_protocol::records::*;
use barrow_types::encoding::Versioned;
use barrow_types::{ObjectAttributes, Retention, RetentionMode, Timestamp};
use fastrand::Rng;

use super::properties::Violation;
use super::site::{
    Site, SiteKind, VIEW, create_destination, find_retention_end, find_write_time, is_held,
};
use super::worker::{Task, Worker, compare_sites, requeue_version};
use super::{Operation, Scenario};
use crate::replication::findings::Finding;

/// More than the second in which MinIO's dates are equal.
const OPERATION_INTERVAL_MS: u64 = 5000;
const START_MS: u64 = 1 << 40;
const MAX_CLOCK_ERROR_MS: u64 = 40 * OPERATION_INTERVAL_MS;
/// No history needs this many steps of its workers.
const MAX_DRAIN_STEPS: usize = 2000;
const SELECTING_TAG: (&str, &str) = ("final", "yes");

/// What a client or an operator has done. `time` counts the operations, so it is the true order.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub time: u64,
    pub site: usize,
    pub operation: Operation,
    /// The time at which the affected object was written.
    pub write_time: Option<u64>,
    /// Whether every worker was idle.
    pub is_sequential: bool,
}

/// A retention that a client has shortened or removed. No two operations set the same `end`.
pub struct RemovedRetention {
    pub site: usize,
    pub write_time: Option<u64>,
    pub end: u64,
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub sites: Vec<Site>,
    /// By source and target. A link whose key has been revoked has no worker.
    pub workers: BTreeMap<(usize, usize), Worker>,
    pub copies_markers: bool,
    pub has_clock_errors: bool,
    pub events: Vec<Event>,
    pub removed_retentions: Vec<RemovedRetention>,
    pub trace: Vec<String>,
    /// Its worker takes no step while the clients work.
    broken_link: Option<(usize, usize)>,
    random: Rng,
    clock_errors: Vec<u64>,
    time: u64,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let create_site = |(id, &kind)| Site::new(SiteId(id), kind);
        let mut world = Self {
            scenario,
            sites: (1..).zip(scenario.kinds).map(create_site).collect(),
            workers: BTreeMap::new(),
            copies_markers: random.bool(),
            has_clock_errors: scenario.has_clock_errors && random.bool(),
            events: Vec::new(),
            removed_retentions: Vec::new(),
            trace: Vec::new(),
            broken_link: None,
            random,
            clock_errors: vec![0; scenario.kinds.len()],
            time: 0,
        };
        world.trace.push(format!("markers={}", world.copies_markers));
        world.advance_clocks();
        for &(source, target) in scenario.links {
            world.connect_sites(source, target, world.copies_markers);
        }
        world
    }

    pub fn run_history(&mut self) -> Result<(), Violation> {
        let operation_count = self.random.usize(1..=self.scenario.max_operation_count);
        if !self.scenario.has_failback {
            self.run_operations(operation_count, None)?;
            for index in 0..self.sites.len() {
                self.upgrade_site(index);
            }
            self.drain_workers()?;
            return self.check_idle_sites();
        }
        for _ in 0..2 {
            self.run_operations(operation_count.div_ceil(2), Some(0))?;
            self.fail_over_and_back(operation_count / 2)?;
        }
        Ok(())
    }

    /// Follows the runbook.
    fn fail_over_and_back(&mut self, operation_count: usize) -> Result<(), Violation> {
        self.trace.push("failover".into());
        self.workers.clear();
        self.run_operations(operation_count, Some(1))?;
        self.advance_clocks();
        let is_new_site = self.random.bool();
        if is_new_site {
            self.trace.push("new-site".into());
            self.events.retain(|event| (event.site, event.operation) != (0, Operation::Hold));
            self.sites[0] = Site::new(SiteId(self.time + 10), SiteKind::Barrow);
        }
        self.sites[0].put_rule(1, None);
        self.workers.insert((0, 1), Worker { target: 1, task: None, is_resumed: true });
        self.record_event(1, Operation::FailBack, None, true);
        self.connect_sites(1, 0, true);
        self.drain_workers()?;
        self.check_failback(is_new_site)?;
        self.advance_clocks();
        self.sites[1].put_rule(0, None);
        self.record_event(0, Operation::FailBack, None, true);
        self.connect_sites(0, 1, self.copies_markers);
        self.drain_workers()?;
        self.check_finished_failback()
    }

    fn connect_sites(&mut self, source: usize, target: usize, copies_markers: bool) {
        self.put_rule(source, target, copies_markers, true);
        self.workers.insert((source, target), Worker { target, task: None, is_resumed: true });
    }

    /// A rule selects either tagged objects or delete markers.
    fn put_rule(
        &mut self,
        source: usize,
        target: usize,
        copies_markers: bool,
        copies_existing: bool,
    ) {
        let tags = (!copies_markers).then(|| (SELECTING_TAG.0.into(), SELECTING_TAG.1.into()));
        let rule = ReplicationRule {
            is_enabled: true,
            tags: tags.into_iter().collect(),
            destination: create_destination(target),
            copies_delete_markers: copies_markers,
            copies_existing_objects: copies_existing,
            ..ReplicationRule::default()
        };
        self.sites[source].put_rule(target, Some(rule));
    }

    fn advance_clocks(&mut self) {
        self.time += 1;
        if self.has_clock_errors && self.random.u8(0..3) == 0 {
            let index = self.random.usize(0..self.sites.len());
            self.clock_errors[index] = self.random.u64(0..MAX_CLOCK_ERROR_MS);
            self.trace.push(format!("{index}:clock+{}", self.clock_errors[index]));
        }
        for (site, error) in self.sites.iter_mut().zip(&self.clock_errors) {
            site.now = Timestamp(START_MS + self.time * OPERATION_INTERVAL_MS + error);
        }
    }

    /// The clients use the site `writer`, or all.
    fn run_operations(&mut self, count: usize, writer: Option<usize>) -> Result<(), Violation> {
        let max_step_count = self.random.choice([0, 4, 12, 40, MAX_DRAIN_STEPS]).unwrap();
        for _ in 0..count {
            let index = writer.unwrap_or_else(|| self.random.usize(0..self.sites.len()));
            let index = if self.scenario.operations[index].is_empty() { 0 } else { index };
            let operation = *self.random.choice(self.scenario.operations[index]).unwrap();
            if self.random.u8(0..4) == 0 {
                let link = self.random.choice(self.scenario.links).copied();
                self.broken_link = link.filter(|_| self.broken_link.is_none());
            }
            self.run_operation(index, operation)?;
            for _ in 0..self.random.usize(0..=max_step_count) {
                if !self.run_worker_step(true)? {
                    break;
                }
            }
        }
        self.broken_link = None;
        // A rule that is absent or omits the existing versions promises too little to check.
        for (source, target) in Vec::from_iter(self.workers.keys().copied()) {
            if self.scenario.links.contains(&(source, target)) {
                self.put_rule(source, target, self.copies_markers, true);
            }
        }
        Ok(())
    }

    pub fn run_operation(&mut self, index: usize, operation: Operation) -> Result<(), Violation> {
        self.advance_clocks();
        let is_sequential = self.are_workers_idle();
        let (time, versions) = (self.time, self.sites[index].list_versions());
        // Most operations affect the current version.
        let version =
            if self.random.bool() { versions.last() } else { self.random.choice(&versions) };
        let targets = Vec::from_iter(self.workers.keys().filter(|it| it.0 == index).map(|it| it.1));
        let mut write_time = version.and_then(find_write_time);
        let create_tags = |is_selected: bool| {
            let tags =
                [("time", &*time.to_string())].map(|(name, value)| (name.into(), value.into()));
            let selecting = is_selected.then(|| (SELECTING_TAG.0.into(), SELECTING_TAG.1.into()));
            BTreeMap::<String, String>::from_iter(tags.into_iter().chain(selecting))
        };
        let site = &mut self.sites[index];
        let change = match (operation, version) {
            (Operation::Put | Operation::PutExcluded, _) => {
                let tags = create_tags(operation == Operation::Put);
                // A plain remote cannot tell equal objects apart, which its clients' writes would show.
                let content = if self.scenario.has_equal_objects { 0 } else { time as u8 };
                site.put_object(
                    time,
                    content,
                    ObjectAttributes { tags, ..ObjectAttributes::default() },
                );
                write_time = Some(time);
                None
            }
            (Operation::AddMarker, Some(_)) => {
                site.add_version(None, ChangeSource::Client, WriteConditions::default()).unwrap();
                write_time = None;
                None
            }
            (Operation::Delete, Some(version)) => {
                let request = DeleteRequest {
                    version: Some(version.label.get_unique_id()),
                    ..Default::default()
                };
                let delete = |record: &mut KeyRecord, policy: &WritePolicy| {
                    record.delete_version(&request, policy, VIEW, None)
                };
                if site.commit_change(ChangeSource::Client, delete).is_err() {
                    return Ok(());
                }
                None
            }
            (Operation::Expire, Some(version)) => {
                if !expire_version(site, version) {
                    return Ok(());
                }
                self.check_expiry(index, version)?;
                None
            }
            (Operation::Hold, _) if write_time.is_some() => Some(AttributeChange::LegalHold(true)),
            (Operation::Release, Some(version)) if is_held(version) => {
                Some(AttributeChange::LegalHold(false))
            }
            (Operation::Tag, _) if write_time.is_some() => {
                Some(AttributeChange::Tags(create_tags(true)))
            }
            (Operation::Retain, _) if write_time.is_some() => {
                let until = Timestamp(2 * START_MS + time * 1000);
                let retention = Some(Retention { mode: RetentionMode::Compliance, until });
                Some(AttributeChange::Retention { retention, bypasses_governance: false })
            }
            (Operation::Govern | Operation::RemoveRetention, Some(version))
                if write_time.is_some() =>
            {
                let until = Timestamp(self.random.u64(2..5) * START_MS + time * 1000);
                let retention = (operation == Operation::Govern)
                    .then_some(Retention { mode: RetentionMode::Governance, until });
                let removed_end =
                    find_retention_end(version).filter(|&end| retention.is_none() || until.0 < end);
                self.removed_retentions.extend(removed_end.map(|end| RemovedRetention {
                    site: index,
                    write_time,
                    end,
                }));
                self.trace.extend(retention.map(|it| format!("until={}", it.until.0 / START_MS)));
                Some(AttributeChange::Retention { retention, bypasses_governance: true })
            }
            (Operation::DeleteRule, _) => {
                targets.iter().for_each(|&target| site.put_rule(target, None));
                None
            }
            (Operation::PutRule, _) => {
                let copies_existing = self.random.bool();
                targets
                    .iter()
                    .for_each(|&it| self.put_rule(index, it, self.copies_markers, copies_existing));
                None
            }
            (Operation::Requeue, _) => {
                targets.iter().for_each(|&target| self.requeue_differences(index, target));
                None
            }
            (Operation::Upgrade, _) => {
                self.upgrade_site(index);
                None
            }
            _ => return Ok(()),
        };
        if let Some((change, version)) = change.zip(version) {
            self.sites[index].change_attributes(
                version.label.get_unique_id(),
                &change,
                ChangeSource::Client,
            );
        }
        self.record_event(index, operation, write_time, is_sequential);
        let position = version.and_then(|version| versions.iter().position(|it| it == version));
        self.trace.extend(position.map(|position| format!("[{position}]")));
        Ok(())
    }

    fn record_event(
        &mut self,
        site: usize,
        operation: Operation,
        write_time: Option<u64>,
        is_sequential: bool,
    ) {
        self.trace.push(format!("{site}:{operation:?}@{}", self.time));
        self.events.push(Event { time: self.time, site, operation, write_time, is_sequential });
    }

    fn upgrade_site(&mut self, index: usize) {
        if self.sites[index].kind == SiteKind::BeforeUpgrade {
            self.sites[index].kind = SiteKind::Barrow;
            self.trace.push(format!("{index}:upgraded"));
        }
    }

    pub fn list_findings(&self, source: usize, target: usize) -> Vec<(Version, Finding)> {
        compare_sites(&self.sites[source], &self.sites[target], &create_destination(target))
    }

    fn requeue_differences(&mut self, source: usize, target: usize) {
        let destination = &create_destination(target);
        if self.sites[source].rules.has_destination(destination) {
            for (version, finding) in self.list_findings(source, target) {
                if let Finding::Difference(_, repair) = finding {
                    requeue_version(&mut self.sites[source], &version, destination, Some(repair));
                }
            }
        }
    }

    fn are_workers_idle(&self) -> bool {
        self.sites.iter().all(|site| {
            let selections =
                ExistingSelection::list_selections(Some(&site.rules), super::site::KEY);
            site.record.is_outbox_empty()
                && !selections.iter().any(|it| site.record.needs_existing_scan(it))
        })
    }

    /// Returns false if every worker is idle.
    fn run_worker_step(&mut self, may_crash: bool) -> Result<bool, Violation> {
        let mut links = Vec::from_iter(self.workers.keys().copied());
        links.retain(|&link| Some(link) != self.broken_link);
        let first = self.random.usize(0..links.len().max(1));
        links.rotate_left(first);
        for (source, target) in links {
            let previous = self.sites[target].list_versions();
            let worker = self.workers.get_mut(&(source, target)).unwrap();
            if may_crash && worker.task.is_some() && self.random.u8(0..16) == 0 {
                (worker.task, worker.is_resumed) = (None, true);
                self.trace.push(format!("{source}{target}:crash"));
                return Ok(true);
            }
            let [site, remote] = self.sites.get_disjoint_mut([source, target]).unwrap();
            let is_outdated = matches!(&worker.task, Some(Task::Write { observed, .. })
                if observed.unique_id != remote.describe_key(true).unique_id);
            if worker.run_step(site, remote) {
                self.trace.push(format!("{source}{target}"));
                self.check_write(source, target, &previous, is_outdated)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn drain_workers(&mut self) -> Result<(), Violation> {
        for _ in 0..MAX_DRAIN_STEPS {
            if !self.run_worker_step(false)? {
                for Site { record, .. } in &self.sites {
                    assert_eq!(KeyRecord::from_bytes(&record.to_bytes()).as_ref(), Ok(record));
                }
                return Ok(());
            }
        }
        Err("the workers never finish")
    }
}

/// Does what a lifecycle rule does to an expired version. Returns false if the record refuses that.
fn expire_version(site: &mut Site, version: &Version) -> bool {
    let expire = |record: &mut KeyRecord, policy: &WritePolicy| {
        let expected = Some(ExpectedVersion {
            label: version.label,
            replaced: version.replaced,
            must_be_only_version: false,
            lock_change_count: record.get_lock_change_count(),
            fence_count: 0,
            versioning: policy.state,
        });
        let id = version.replaced.map(|_| version.label.get_unique_id());
        record.delete_version(
            &DeleteRequest { version: id, expected, ..Default::default() },
            policy,
            VIEW,
            None,
        )
    };
    version.object.is_some() && site.commit_change(ChangeSource::Lifecycle, expire).is_ok()
}
