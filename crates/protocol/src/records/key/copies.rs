//! How a [`KeyRecord`] queues its versions for replication, and records their copies.
//!
//! Like every change of a version, these go through the key's record. That keeps each
//! [`CopyQueue`] consistent with the states of the versions.

use barrow_types::{NodeId, Timestamp, VersionId, mark_rare_branch};

use super::{KeyError, KeyRecord, NoncurrentView};
use crate::records::delivery::{
    ChangeSource, CopyDetails, CopyQueue, CopyReason, CopyState, CopyWork, Destination, EventKind,
    ExistingScan, ExistingSelection, PendingCopy, QueueClaim, RemoteUpload, select_destinations,
};
use crate::records::version::{Version, WritePolicy};

/// What a worker has achieved for one pending version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyOutcome {
    /// The destination has the version with its attributes. `remote_id` is `None` for a delete marker.
    Verified { remote_id: Option<String> },
    /// The destination has the version, but reading it back has failed or shown a difference.
    Unverified { remote_id: String },
    /// A client of the destination has released the version's hold there. Only a new hold replaces that.
    HoldReleased { remote_id: String },
    /// No rule of the bucket names the destination any longer.
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyResult {
    /// The worker's claim, which it may have lost since.
    pub claim: QueueClaim,
    /// The unique id of the version.
    pub version: VersionId,
    /// The [`PendingCopy::number`] that the version had when the worker read its attributes.
    pub number: u64,
    pub outcome: CopyOutcome,
    /// Whether this version is the current one at the destination.
    pub is_remote_current: bool,
}

impl CopyResult {
    fn find_remote_id(&self) -> Option<&str> {
        match &self.outcome {
            CopyOutcome::Verified { remote_id } => remote_id.as_deref(),
            CopyOutcome::Unverified { remote_id } | CopyOutcome::HoldReleased { remote_id } => {
                Some(remote_id)
            }
            CopyOutcome::Cancelled => None,
        }
    }

    /// Returns whether a repair has made a new copy of `version`.
    fn is_late_copy(&self, version: &Version, destination: &Destination) -> bool {
        let (work, id) = (version.get_copy_work(destination), self.find_remote_id());
        let recorded_id = version.copies.get(destination).and_then(|it| it.remote_id.as_deref());
        work.repairs && id.is_some() && id != version.find_source_id() && id != recorded_id
    }
}

/// The stamps at a destination that a repaired version must exceed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repair {
    pub order_above: Option<u64>,
    pub tags_above: Option<u64>,
}

/// The transitions that workers and operators request.
impl KeyRecord {
    pub fn find_copy_queue(&self, destination: &Destination) -> Option<&CopyQueue> {
        self.optional.copy_queues.get(destination)
    }

    /// Gives the queue to `node`, unless its claim is no longer `previous`.
    pub fn claim_copy_queue(
        &mut self,
        destination: &Destination,
        previous: Option<QueueClaim>,
        node: NodeId,
    ) -> Option<QueueClaim> {
        self.find_copy_queue(destination).filter(|queue| queue.claim == previous)?;
        let claim = QueueClaim { node, number: self.issue_outbox_number(Timestamp(0)) };
        self.optional.copy_queues.get_mut(destination)?.claim = Some(claim);
        Some(claim)
    }

    /// Returns false, without a change, unless the queue has `claim`.
    pub fn set_remote_upload(
        &mut self,
        destination: &Destination,
        claim: QueueClaim,
        upload: Option<RemoteUpload>,
    ) -> bool {
        let queue = self.optional.copy_queues.get_mut(destination);
        let Some(queue) = queue.filter(|queue| queue.claim == Some(claim)) else { return false };
        queue.upload = upload;
        true
    }

    /// Records that no version below `sequence` is pending, which a worker has found after it read
    /// `previous`. The later versions were published after `time`.
    pub fn advance_copy_queue(
        &mut self,
        destination: &Destination,
        previous: &CopyQueue,
        (sequence, time): (u64, Timestamp),
    ) {
        let last_sequence = self.current.map(|label| label.sequence);
        if let Some(queue) = self.optional.copy_queues.get_mut(destination)
            && (queue.claim, queue.requeue_count) == (previous.claim, previous.requeue_count)
        {
            queue.first_sequence = queue.first_sequence.max(sequence);
            queue.since = queue.since.max(time);
            if last_sequence < Some(sequence) {
                (queue.version_count, queue.bytes) = (0, 0);
            }
        }
    }

    /// Removes the empty queue. Its worker has read `previous`, and then found that the right version is
    /// current at the destination.
    pub fn finish_copy_queue(&mut self, destination: &Destination, previous: &CopyQueue) {
        if self.find_copy_queue(destination) == Some(previous) && is_queue_empty(previous) {
            self.optional.copy_queues.remove(destination);
        }
    }

    /// The result of any worker counts, because it describes what the destination has.
    pub fn record_copy(
        &mut self,
        destination: &Destination,
        result: &CopyResult,
        policy: &WritePolicy,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        let version = self.find_version(Some(result.version), view)?;
        if result.is_remote_current {
            self.queue_covered_version(destination, result, version.as_ref(), policy);
        }
        if let Some(queue) = self.optional.copy_queues.get_mut(destination) {
            queue.upload.take_if(|upload| upload.version == result.version);
        }
        if let Some(version) = version {
            self.apply_outcome(version, destination, result, policy);
        }
        // The worker has checked the destination's order only if this is the current version.
        if self.current.is_some_and(|label| label.get_unique_id() == result.version) {
            self.remove_finished_queue(destination, Some(result.claim));
        }
        Ok(())
    }

    /// Queues the version `id` for `destination`, if it exists. With `repair`, a worker then sends
    /// whatever its copy lacks. Without, it only checks which version is current there.
    pub fn requeue_version(
        &mut self,
        id: VersionId,
        destination: &Destination,
        repair: Option<Repair>,
        policy: &WritePolicy,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        if let Some(mut version) = self.find_version(Some(id), view)? {
            let Repair { order_above, tags_above } = repair.unwrap_or_default();
            let (repairs, restores) = (repair.is_some(), order_above.is_some());
            if let Some(stamp) = order_above.filter(|_| policy.delivery.has_stamps) {
                self.raise_order(&mut version, stamp);
            }
            if let Some(stamp) = tags_above.filter(|_| policy.delivery.has_stamps) {
                let previous = stamp.max(version.stamps.tags);
                version.stamps.tags = policy.delivery.site.issue_stamp(previous, policy.now);
            }
            let work = CopyWork { repairs, restores, ..CopyWork::default() };
            self.queue_version(&mut version, destination, work, policy);
            self.store_changed_version(version, false);
        }
        Ok(())
    }

    /// Returns whether a version that `selection` applies to may not have been queued.
    pub fn needs_existing_scan(&self, selection: &ExistingSelection) -> bool {
        let complete = ExistingScan { rules_digest: selection.compute_digest(), number: None };
        self.current.is_some()
            && self.optional.existing_scans.get(selection.destination) != Some(&complete)
    }

    /// Returns the number of the scan, which may be running already. The caller then queues the selected
    /// versions, and calls [`Self::finish_existing_scan`]. This does all of that, and returns `None`, if
    /// the key has only one version.
    pub fn begin_existing_scan(
        &mut self,
        selection: &ExistingSelection,
        policy: &WritePolicy,
    ) -> Option<u64> {
        let mut version = self.copy_current().filter(|_| self.needs_existing_scan(selection))?;
        let (destination, rules_digest) = (selection.destination, selection.compute_digest());
        let mut number = None;
        if self.history.as_ref().is_some_and(|it| it.may_have_noncurrent()) {
            let scan = self.optional.existing_scans.get(destination);
            let running =
                scan.filter(|it| it.rules_digest == rules_digest).and_then(|it| it.number);
            number = Some(running.unwrap_or_else(|| self.issue_outbox_number(policy.now)));
        } else if selection.needs_version(&self.key.key, &version) {
            self.queue_version(&mut version, destination, CopyWork::REPAIR, policy);
            self.store_changed_version(version, false);
        }
        self.optional
            .existing_scans
            .insert(destination.clone(), ExistingScan { rules_digest, number });
        number
    }

    /// Has no effect if a version has been published with other rules, or a copy has been cancelled,
    /// since the scan `number` began.
    pub fn finish_existing_scan(&mut self, destination: &Destination, number: u64) {
        if let Some(scan) = self.optional.existing_scans.get_mut(destination) {
            scan.number.take_if(|running| *running == number);
        }
    }

    fn apply_outcome(
        &mut self,
        mut version: Version,
        destination: &Destination,
        result: &CopyResult,
        policy: &WritePolicy,
    ) {
        let (previous, work) = (version.clone(), version.get_copy_work(destination));
        let is_held = version.get_hold_stamps().is_held();
        let Some(state) = version.copies.get_mut(destination) else { return };
        let is_latest_request = state.pending.is_some_and(|it| it.number == result.number);
        match &result.outcome {
            // The rules may have returned since the worker has read them.
            CopyOutcome::Cancelled
                if is_latest_request && !policy.delivery.has_destination(destination) =>
            {
                state.details = CopyDetails { work, is_cancelled: true, ..state.details };
                state.pending = None;
                if !policy.delivery.has_stamps {
                    version.copies.remove(destination);
                }
                self.optional.existing_scans.remove(destination);
                self.subtract_version(&version, destination);
            }
            CopyOutcome::Cancelled if state.pending.is_none() => {}
            CopyOutcome::Cancelled => {
                self.queue_version(&mut version, destination, CopyWork::default(), policy);
            }
            CopyOutcome::Verified { remote_id } if is_latest_request => {
                let details = CopyDetails { epoch: state.details.epoch, ..CopyDetails::default() };
                *state = CopyState { remote_id: remote_id.clone(), pending: None, details };
                self.subtract_version(&version, destination);
                self.add_event(EventKind::ReplicationCompleted, &version, policy);
            }
            CopyOutcome::Unverified { remote_id } if is_latest_request => {
                state.remote_id = Some(remote_id.clone());
            }
            CopyOutcome::HoldReleased { remote_id }
                if is_latest_request && is_held && policy.delivery.has_stamps =>
            {
                state.remote_id = Some(remote_id.clone());
                version.stamps.hold = version.get_hold_stamps();
                version.stamps.hold.add_hold(policy.delivery.site, policy.now);
                let work = CopyWork { sends_hold: true, ..CopyWork::default() };
                self.queue_changed_version(&mut version, Some(work), policy);
            }
            // The worker may have overwritten the attributes that another one has verified.
            CopyOutcome::Verified { remote_id: Some(id) }
            | CopyOutcome::Unverified { remote_id: id }
            | CopyOutcome::HoldReleased { remote_id: id } => {
                mark_rare_branch!("a version changes while it is copied");
                let is_verified = state.pending.is_none();
                let is_other_copy = state.remote_id.replace(id.clone()).as_ref() != Some(id);
                let work = CopyWork {
                    sends_tags: is_verified,
                    sends_hold: is_verified && (is_held || is_other_copy),
                    sends_retention: is_verified,
                    ..CopyWork::default()
                };
                self.queue_version(&mut version, destination, work, policy);
            }
            CopyOutcome::Verified { remote_id: None } => {}
        }
        if version != previous {
            self.store_changed_version(version, false);
        }
    }

    /// S3 cannot insert a version below others. So once the older version `copied` is current at the
    /// destination, a worker must check whether the current version belongs above it.
    fn queue_covered_version(
        &mut self,
        destination: &Destination,
        result: &CopyResult,
        copied: Option<&Version>,
        policy: &WritePolicy,
    ) {
        let Some(mut current) = self.copy_current().filter(|current| {
            current.has_active_copy(destination) && current.label.get_unique_id() > result.version
        }) else {
            return;
        };
        // A repair reproduces the order of this site, even where that has no stamps from release 0.5.0.
        let late_copy = copied.filter(|it| result.is_late_copy(it, destination));
        let late_order = late_copy.map(Version::get_order).filter(|&it| it > current.get_order());
        let is_own_claim =
            self.find_copy_queue(destination).and_then(|it| it.claim) == Some(result.claim);
        if late_order.is_none() && is_own_claim && current.find_pending_copy(destination).is_some()
        {
            return;
        }
        mark_rare_branch!("an older version is copied after the current one");
        if let Some(order) = late_order.filter(|_| policy.delivery.has_stamps) {
            self.raise_order(&mut current, order);
        }
        // A node of release 0.5.0 repeats a copy only for a restore.
        let restores =
            !policy.delivery.has_stamps && (late_copy.is_some() || !current.has_arrived());
        let work = CopyWork { restores, ..CopyWork::default() };
        self.queue_version(&mut current, destination, work, policy);
        self.store_changed_version(current, false);
    }
}

/// The steps that the changes of clients take.
impl KeyRecord {
    /// Queues the event `kind` and the copies of the version that has just become current.
    /// `is_first_version` is true if the key had none.
    pub(super) fn announce_current_version(
        &mut self,
        kind: EventKind,
        is_first_version: bool,
        policy: &WritePolicy,
    ) {
        let rules = policy.delivery.list_replication_rules();
        self.update_existing_scans(is_first_version, policy);
        let has_rules = policy.delivery.rules.is_some();
        let Some(mut version) = has_rules.then(|| self.copy_current()).flatten() else { return };
        self.add_event(kind, &version, policy);
        let is_from_client = policy.delivery.source == ChangeSource::Client;
        if version.object.is_none() && !is_from_client && version.stamps.order == 0 {
            return;
        }
        let reason =
            if version.has_arrived() { CopyReason::Replica } else { CopyReason::Publication };
        let work = CopyWork {
            // A destination may have got the version by another route, before those changes.
            sends_retention: !version.stamps.retention.changes.is_empty(),
            forwards_restore: version.is_order_raised(),
            ..CopyWork::default()
        };
        for destination in select_destinations(rules, &self.key.key, version.object.as_ref()) {
            self.mark_pending(&mut version, destination, (reason, work), policy);
        }
        self.optional.current_copies = version.copies;
    }

    /// Queues `version`, whose attributes have changed, for the destinations that have it, and for
    /// those whose rules select it by its tags.
    pub(super) fn queue_changed_version(
        &mut self,
        version: &mut Version,
        work: Option<CopyWork>,
        policy: &WritePolicy,
    ) {
        self.update_existing_scans(false, policy);
        let Some(work) = work else { return };
        let rules =
            policy.delivery.list_replication_rules().iter().filter(|it| !it.tags.is_empty());
        let selected = select_destinations(rules, &self.key.key, version.object.as_ref());
        let known = version.copies.keys().filter(|it| version.has_active_copy(it));
        for destination in Vec::from_iter(known.chain(selected).cloned()) {
            self.queue_version(version, &destination, work, policy);
        }
    }

    /// Gives the pending copies of `version`, which a reset imports, their queues again.
    pub(super) fn queue_imported_version(&mut self, version: &mut Version, now: Timestamp) {
        let policy = &WritePolicy { now, ..WritePolicy::default() };
        for destination in Vec::from_iter(version.copies.keys().cloned()) {
            if let Some(pending) =
                version.copies.get_mut(&destination).and_then(|it| it.pending.take())
            {
                let cause = (pending.reason, CopyWork::default());
                self.mark_pending(version, &destination, cause, policy).requeue_count += 1;
            }
        }
    }

    /// Removes `version`, which is being deleted, from the totals of its queues.
    pub(super) fn dequeue_version(&mut self, version: &Version) {
        for (destination, _) in version.copies.iter().filter(|(_, it)| it.pending.is_some()) {
            self.subtract_version(version, destination);
            self.remove_finished_queue(destination, None);
        }
    }

    /// Queues the version that has become current by the deletion of `deleted`, if the copy of a deleted
    /// version may be current at a destination. A lifecycle rule there would otherwise expire the right one.
    ///
    /// Its order rises only above the deleted versions, so that it hides nothing newer there.
    pub(super) fn queue_restored_version(&mut self, deleted: &Version, policy: &WritePolicy) {
        let has_stamps = policy.delivery.has_stamps;
        if has_stamps && deleted.is_replicated() {
            self.optional.deleted_order = self.optional.deleted_order.max(deleted.get_order());
        }
        let Some(mut restored) = self.copy_current().filter(|_| deleted.replaced.is_none()) else {
            return;
        };
        let deleted_order = self.optional.deleted_order;
        let is_raised = match has_stamps {
            true if deleted_order == 0 && !restored.is_replicated() => false,
            true => self.raise_order(&mut restored, deleted_order),
            // The versions below a marker may have been deleted meanwhile, which has left no trace.
            false => deleted.object.is_none() && !restored.has_arrived(),
        };
        // Without stamps, the cluster that has sent a replica keeps its own order.
        let may_restore = has_stamps || !deleted.has_arrived();
        let work = CopyWork { restores: true, ..CopyWork::default() };
        for destination in Vec::from_iter(restored.copies.keys().cloned()) {
            if may_restore
                && restored.has_active_copy(&destination)
                && (is_raised || deleted.copies.contains_key(&destination))
            {
                self.queue_version(&mut restored, &destination, work, policy);
            }
        }
        // A scan selects a delete marker only while that is current.
        let rules = policy.delivery.rules.as_deref();
        for selection in ExistingSelection::list_selections(rules, &self.key.key) {
            if selection.needs_version(&self.key.key, &restored) {
                self.queue_version(&mut restored, selection.destination, CopyWork::REPAIR, policy);
            }
        }
        self.set_current(Some(restored));
    }

    /// Returns whether `version` is pending, or is an object that a scan has yet to queue.
    pub(super) fn awaits_replication(&self, version: &Version, policy: &WritePolicy) -> bool {
        let (rules, key) = (policy.delivery.rules.as_deref(), &self.key.key);
        let is_unqueued = |selection: &ExistingSelection| {
            version.object.is_some() && selection.needs_version(key, version)
        };
        version.has_pending_copy()
            || ExistingSelection::list_selections(rules, key).iter().any(is_unqueued)
    }

    /// A scan stays valid only while every version is published and tagged with its rules.
    fn update_existing_scans(&mut self, is_first_version: bool, policy: &WritePolicy) {
        let rules = policy.delivery.rules.as_deref();
        let previous = std::mem::take(&mut self.optional.existing_scans);
        for selection in ExistingSelection::list_selections(rules, &self.key.key) {
            let (destination, rules_digest) = (selection.destination, selection.compute_digest());
            let scan = match is_first_version {
                true => Some(ExistingScan { rules_digest, number: None }),
                false => previous.get(destination).copied(),
            };
            let scan = scan.filter(|scan| scan.rules_digest == rules_digest);
            self.optional.existing_scans.extend(scan.map(|scan| (destination.clone(), scan)));
        }
    }

    /// Like [`Self::mark_pending`], for a version that a running worker may have passed.
    fn queue_version(
        &mut self,
        version: &mut Version,
        destination: &Destination,
        work: CopyWork,
        policy: &WritePolicy,
    ) {
        let cause = (CopyReason::Replica, work);
        self.mark_pending(version, destination, cause, policy).requeue_count += 1;
    }

    /// The caller must store `version`.
    fn mark_pending(
        &mut self,
        version: &mut Version,
        destination: &Destination,
        (mut reason, work): (CopyReason, CopyWork),
        policy: &WritePolicy,
    ) -> &mut CopyQueue {
        let (number, size) = (self.issue_outbox_number(policy.now), version.get_size());
        let queue = self.optional.copy_queues.entry(destination.clone()).or_insert(CopyQueue {
            claim: policy.delivery.node.map(|node| QueueClaim { node, number }),
            first_sequence: u64::MAX,
            requeue_count: 0,
            version_count: 0,
            bytes: 0,
            since: policy.now,
            upload: None,
        });
        queue.first_sequence = queue.first_sequence.min(version.label.sequence);
        let needs_epoch = work.repairs || !version.copies.contains_key(destination);
        let CopyState { pending, details, .. } =
            version.copies.entry(destination.clone()).or_default();
        if let Some(rules) = policy.delivery.rules.as_ref().filter(|_| needs_epoch) {
            details.epoch = rules.get_epoch(destination);
        }
        match policy.delivery.has_stamps {
            true => details.work = details.work.merge_work(work),
            false => reason = reason.max(work.to_reason()),
        }
        details.is_cancelled = false;
        if pending.is_none() {
            (queue.version_count, queue.bytes) = (queue.version_count + 1, queue.bytes + size);
        }
        let reason = pending.map_or(reason, |previous| previous.reason.max(reason));
        *pending = Some(PendingCopy { number, reason });
        queue
    }

    fn subtract_version(&mut self, version: &Version, destination: &Destination) {
        let Some(queue) = self.optional.copy_queues.get_mut(destination) else { return };
        queue.version_count = queue.version_count.saturating_sub(1);
        queue.bytes = queue.bytes.saturating_sub(version.get_size());
        if version.label.sequence == queue.first_sequence {
            queue.first_sequence += 1;
        }
    }

    /// Only the holder of a queue's claim may remove it, because it may have a write in flight, for which
    /// the worker of a new queue would not wait.
    fn remove_finished_queue(&mut self, destination: &Destination, claim: Option<QueueClaim>) {
        if self
            .find_copy_queue(destination)
            .is_some_and(|it| it.claim == claim && is_queue_empty(it))
        {
            self.optional.copy_queues.remove(destination);
        }
    }
}

/// A remote upload must be aborted before its queue ends.
fn is_queue_empty(queue: &CopyQueue) -> bool {
    queue.version_count == 0 && queue.upload.is_none()
}
