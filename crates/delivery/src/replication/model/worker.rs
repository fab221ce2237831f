//! The worker of one link, and `compare`. Each step is one request, and production code decides it.

use barrow_protocol::records::*;
use barrow_types::{NodeId, ObjectInfo, Timestamp};

use super::site::{KEY, Site, VIEW, create_destination};
use crate::replication::attributes::{AttributePlan, ObservedCopy};
use crate::replication::decisions::{LocalEntry, Step};
use crate::replication::findings::{Finding, KeyComparison, list_compared_versions};
use crate::replication::object::describe_write;
use crate::targets::{RemoteKey, RemoteObject, RemoteWrite};

/// Before every retention of the model.
const LOCK_TIME: Timestamp = Timestamp(0);

/// What a worker does next. A crash loses it.
pub enum Task {
    Observe {
        version: Version,
        has_sent: bool,
    },
    Write {
        version: Version,
        object: Option<Box<ObjectInfo>>,
        stamps: Stamps,
        observed: Box<RemoteKey>,
    },
    Change {
        remote_id: String,
        change: AttributeChange,
        next: Box<Task>,
    },
    Record {
        version: Version,
        outcome: CopyOutcome,
        is_current: bool,
    },
    Finish(CopyQueue),
}

pub struct Worker {
    pub target: usize,
    pub task: Option<Task>,
    /// Whether the queue has had another attempt.
    pub is_resumed: bool,
}

fn describe_entry<'a>(
    site: &Site,
    version: &'a Version,
    destination: &'a Destination,
) -> LocalEntry<'a> {
    LocalEntry { version, destination, site: site.id, last_stamp: site.record.get_last_stamp() }
}

fn find_head(site: &Site, destination: &Destination) -> Option<Version> {
    site.list_versions().into_iter().rfind(|version| version.has_active_copy(destination))
}

/// Follows `CopyFinder::find_copy`.
fn find_copy(
    remote: &Site,
    key: &RemoteKey,
    entry: LocalEntry,
    has_sent: bool,
    may_search: bool,
) -> Option<RemoteObject> {
    let objects =
        Vec::from_iter(remote.list_versions().iter().filter_map(|it| remote.describe_object(it)));
    let copies = objects.iter().rev().filter(|object| object.is_copy_of(entry.version));
    let find_by_id = |id| copies.clone().find(|copy| Some(&*copy.id) == id);
    let searched = find_by_id(entry.version.find_source_id()).or(copies.clone().next());
    let current = entry.find_current_copy(key, has_sent);
    current.or(find_by_id(entry.find_remote_id())).or(searched.filter(|_| may_search)).cloned()
}

fn observe_copy<'a>(
    remote: &Site,
    key: &'a RemoteKey,
    object: &'a RemoteObject,
    needs_tags: bool,
) -> ObservedCopy<'a> {
    let tags =
        remote.find_version(&object.id).and_then(|it| it.object).map(|it| it.attributes.tags);
    ObservedCopy { object, tags: tags.filter(|_| needs_tags), remote: key, now: LOCK_TIME }
}

impl Worker {
    /// Returns false if there is nothing to do.
    pub fn run_step(&mut self, site: &mut Site, remote: &mut Site) -> bool {
        let destination = &create_destination(self.target);
        self.task = match self.task.take() {
            None => return self.start_task(site, remote, destination),
            Some(Task::Observe { version, has_sent }) => {
                Some(self.plan_task(site, remote, destination, version, has_sent))
            }
            Some(Task::Write { version, object, stamps, observed }) => {
                let write = RemoteWrite { observed: &observed, stamps: &stamps };
                let has_sent = remote.receive_version(object.map(|it| *it), write).is_ok();
                Some(match has_sent && version.object.is_none() {
                    true => Task::Record {
                        version,
                        outcome: CopyOutcome::Verified { remote_id: None },
                        is_current: true,
                    },
                    false => Task::Observe { version, has_sent },
                })
            }
            Some(Task::Change { remote_id, change, next }) => {
                remote.find_version(&remote_id).map(|copy| {
                    remote.change_attributes(
                        copy.label.get_unique_id(),
                        &change,
                        ChangeSource::Replication,
                    );
                    *next
                })
            }
            Some(Task::Record { version, outcome, is_current }) => {
                let result = CopyResult {
                    claim: site.record.find_copy_queue(destination).unwrap().claim.unwrap(),
                    version: version.label.get_unique_id(),
                    number: version.find_pending_copy(destination).unwrap().number,
                    outcome,
                    is_remote_current: is_current,
                };
                let record_copy = |record: &mut KeyRecord, policy: &WritePolicy| {
                    record.record_copy(destination, &result, policy, VIEW)
                };
                site.commit_change(ChangeSource::Client, record_copy).unwrap();
                None
            }
            Some(Task::Finish(queue)) => {
                site.record.finish_copy_queue(destination, &queue);
                None
            }
        };
        true
    }

    fn start_task(&mut self, site: &mut Site, remote: &Site, destination: &Destination) -> bool {
        if scan_versions(site, destination) {
            return true;
        }
        if site.record.find_copy_queue(destination).is_some_and(|queue| queue.claim.is_none()) {
            site.record.claim_copy_queue(destination, None, NodeId(0));
        }
        let Some(queue) = site.record.find_copy_queue(destination).cloned() else {
            self.is_resumed = false;
            return false;
        };
        let has_rules = site.rules.has_destination(destination);
        let pending =
            site.list_versions().into_iter().find(|it| it.find_pending_copy(destination).is_some());
        self.task = Some(match pending {
            Some(version) if has_rules => Task::Observe { version, has_sent: false },
            Some(version) => {
                Task::Record { version, outcome: CopyOutcome::Cancelled, is_current: false }
            }
            None => {
                let key = remote.describe_key(site.has_stamps());
                let hidden = find_head(site, destination).filter(|head| {
                    let entry = describe_entry(site, head, destination);
                    let step =
                        entry.plan_step(&key, find_copy(remote, &key, entry, false, true).as_ref());
                    has_rules && matches!(step, Step::SendMarker | Step::RepeatCopy)
                });
                if let Some(head) = hidden {
                    requeue_version(site, &head, destination, None);
                    return true;
                }
                Task::Finish(queue)
            }
        });
        true
    }

    /// Follows `QueueRun::send_version` and `QueueRun::verify_copy`.
    fn plan_task(
        &self,
        site: &Site,
        remote: &Site,
        destination: &Destination,
        version: Version,
        has_sent: bool,
    ) -> Task {
        let (entry, key) =
            (describe_entry(site, &version, destination), remote.describe_key(site.has_stamps()));
        let copy = find_copy(
            remote,
            &key,
            entry,
            has_sent,
            entry.needs_search(&key, has_sent || self.is_resumed),
        );
        let needs_copy = match entry.plan_step(&key, copy.as_ref()) {
            Step::Skip => {
                let outcome = CopyOutcome::Verified { remote_id: entry.find_skipped_id(&key) };
                return Task::Record { version, outcome, is_current: false };
            }
            Step::SendMarker | Step::SendCopy => true,
            Step::RepeatCopy => {
                let is_head =
                    find_head(site, destination).is_some_and(|head| head.label == version.label);
                !has_sent && (version.replaced.is_none() || is_head)
            }
            Step::VerifyCopy => false,
        };
        let (object, stamps) = describe_write(entry, &key, copy.as_ref(), LOCK_TIME);
        let create_write = |version| Task::Write {
            version,
            object: object.map(Box::new),
            stamps,
            observed: key.clone().into(),
        };
        let Some(copy) = copy else { return create_write(version) };
        let (work, versions) = (entry.get_work(), site.list_versions());
        let observed = observe_copy(remote, &key, &copy, entry.needs_tags(&copy, work, has_sent));
        let mut plan = entry.plan_attributes(&[], &observed, work, has_sent).unwrap();
        if !plan.is_empty() && entry.needs_other_versions(work) {
            plan = entry.plan_attributes(&versions, &observed, work, has_sent).unwrap();
        }
        let AttributePlan { changes, is_hold_released } = plan;
        let (is_current, remote_id) = (key.find_object() == Some(&copy), copy.id);
        let outcome = match is_hold_released {
            true => CopyOutcome::HoldReleased { remote_id: remote_id.clone() },
            false => CopyOutcome::Verified { remote_id: Some(remote_id.clone()) },
        };
        let next = match needs_copy {
            true => create_write(version),
            false => Task::Record { version, outcome, is_current },
        };
        let add_change = |next, change| Task::Change {
            remote_id: remote_id.clone(),
            change,
            next: Box::new(next),
        };
        changes.into_iter().rev().filter(|_| !is_hold_released).fold(next, add_change)
    }
}

/// Follows `Gateway::queue_existing_versions`. Returns whether a scan was due.
fn scan_versions(site: &mut Site, destination: &Destination) -> bool {
    let rules = site.rules.clone();
    let selections = ExistingSelection::list_selections(Some(&rules), KEY);
    let is_due = |it: &&ExistingSelection| {
        it.destination == destination && site.record.needs_existing_scan(it)
    };
    let Some(selection) = selections.iter().find(is_due) else { return false };
    let begin = |record: &mut KeyRecord, policy: &WritePolicy| {
        record.begin_existing_scan(selection, policy)
    };
    if let Some(number) = site.commit_change(ChangeSource::Client, begin) {
        for version in site.list_versions().iter().filter(|it| selection.needs_version(KEY, it)) {
            requeue_version(site, version, destination, Some(Repair::default()));
        }
        site.record.finish_existing_scan(destination, number);
    }
    true
}

pub fn requeue_version(
    site: &mut Site,
    version: &Version,
    destination: &Destination,
    repair: Option<Repair>,
) {
    let id = version.label.get_unique_id();
    let requeue = |record: &mut KeyRecord, policy: &WritePolicy| {
        record.requeue_version(id, destination, repair, policy, VIEW)
    };
    site.commit_change(ChangeSource::Client, requeue).unwrap();
}

/// Follows `Delivery::compare_key`.
pub fn compare_sites(
    site: &Site,
    remote: &Site,
    destination: &Destination,
) -> Vec<(Version, Finding)> {
    let (versions, key) = (site.list_versions(), remote.describe_key(site.has_stamps()));
    let comparison = KeyComparison {
        versions: &versions,
        remote: &key,
        is_current_restored: site.record.is_current_restored(),
        epoch: site.rules.get_epoch(destination),
    };
    let compared = list_compared_versions(KEY, &versions, destination, &site.rules.replication);
    let (mut findings, has_queue) =
        (Vec::new(), site.record.find_copy_queue(destination).is_some());
    for (index, &version) in compared.iter().enumerate() {
        let (entry, is_head) =
            (describe_entry(site, version, destination), index + 1 == compared.len());
        if version.find_pending_copy(destination).is_some() || (is_head && has_queue) {
            continue;
        }
        let copy = find_copy(remote, &key, entry, false, true);
        let copy = copy.as_ref().map(|copy| observe_copy(remote, &key, copy, true));
        let found = comparison.compare_version(entry, copy.as_ref(), is_head).unwrap();
        findings.extend(found.into_iter().map(|finding| (version.clone(), finding)));
    }
    findings
}
