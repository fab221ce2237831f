//! How a [`KeyRecord`] queues its versions for replication, and records their copies.
//!
//! Like every change of a version, these go through the key's record. That keeps each
//! [`CopyQueue`] consistent with the states of the versions.

use barrow_types::{NodeId, Timestamp, VersionId, mark_rare_branch};

use super::{KeyError, KeyRecord, NoncurrentView};
use crate::records::delivery::{
    ChangeSource, CopyQueue, CopyReason, CopyState, Destination, EventKind, ExistingScan,
    ExistingSelection, PendingCopy, QueueClaim, RemoteUpload, select_destinations,
};
use crate::records::version::{Version, WritePolicy};

/// What a worker has achieved for one pending version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyOutcome {
    /// The destination has the version with its attributes. `remote_id` is `None` for a delete marker.
    Verified { remote_id: Option<String> },
    /// The destination has the version, but reading it back has failed or shown a difference.
    Unverified { remote_id: String },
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
    /// Returns whether this is a new copy of `version`, which was queued later than its publication.
    fn is_late_copy(&self, version: &Version, destination: &Destination) -> bool {
        let (CopyOutcome::Verified { remote_id: Some(id) }
        | CopyOutcome::Unverified { remote_id: id }) = &self.outcome
        else {
            return false;
        };
        version.find_source_id() != Some(id)
            && version.copies.get(destination).is_some_and(|state| {
                state.remote_id.as_ref() != Some(id)
                    && state.pending.is_some_and(|it| it.reason >= CopyReason::Comparison)
            })
    }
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
        self.remove_finished_queue(destination, Some(claim));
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
        self.remove_finished_queue(destination, previous.claim);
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
            let is_late_copy =
                version.as_ref().is_some_and(|it| result.is_late_copy(it, destination));
            self.restore_remote_order(destination, result.version, is_late_copy, policy);
        }
        if let Some(queue) = self.optional.copy_queues.get_mut(destination) {
            queue.upload.take_if(|upload| upload.version == result.version);
        }
        if let Some(version) = version {
            self.apply_outcome(version, destination, result, policy);
        }
        self.remove_finished_queue(destination, Some(result.claim));
        Ok(())
    }

    /// Queues the version `id` for `destination`, if it exists. A worker then compares it with its
    /// copy, and sends what is missing.
    pub fn requeue_version(
        &mut self,
        id: VersionId,
        destination: &Destination,
        reason: CopyReason,
        policy: &WritePolicy,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        if let Some(mut version) = self.find_version(Some(id), view)? {
            self.queue_version(&mut version, destination, reason, policy);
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
        } else if !version.copies.contains_key(destination)
            && selection.selects_version(&self.key.key, &version)
        {
            self.queue_version(&mut version, destination, CopyReason::Comparison, policy);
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
        let previous = version.clone();
        let Some(state) = version.copies.get_mut(destination) else { return };
        let is_latest_request = state.pending.is_some_and(|it| it.number == result.number);
        match &result.outcome {
            CopyOutcome::Cancelled if is_latest_request => {
                version.copies.remove(destination);
                self.optional.existing_scans.remove(destination);
                self.subtract_version(&version, destination);
            }
            CopyOutcome::Cancelled => {}
            CopyOutcome::Verified { remote_id } if is_latest_request => {
                *state = CopyState { remote_id: remote_id.clone(), pending: None };
                self.subtract_version(&version, destination);
                self.add_event(EventKind::ReplicationCompleted, &version, policy);
            }
            CopyOutcome::Unverified { remote_id } if is_latest_request => {
                state.remote_id = Some(remote_id.clone());
            }
            // The worker may have overwritten the attributes that another one has verified.
            CopyOutcome::Verified { remote_id: Some(id) }
            | CopyOutcome::Unverified { remote_id: id } => {
                mark_rare_branch!("a version changes while it is copied");
                state.remote_id = Some(id.clone());
                self.queue_version(&mut version, destination, CopyReason::Comparison, policy);
            }
            CopyOutcome::Verified { remote_id: None } => {}
        }
        if version != previous {
            self.store_changed_version(version, false);
        }
    }

    /// S3 cannot insert a version below others. If the version `copied` has become current at the
    /// destination above a copy of the current version, that must be copied again.
    ///
    /// A replica is copied again only above a late copy. Otherwise two clusters that write one key
    /// would return each other's versions, also above a delete marker.
    fn restore_remote_order(
        &mut self,
        destination: &Destination,
        copied: VersionId,
        is_late_copy: bool,
        policy: &WritePolicy,
    ) {
        let Some(mut current) = self.copy_current() else { return };
        let has_copy = current.copies.get(destination).is_some_and(|state| {
            state.pending.is_none_or(|pending| pending.reason != CopyReason::Publication)
                || state.remote_id.is_some()
        });
        let may_repeat = is_late_copy || current.find_source_id().is_none();
        if has_copy && may_repeat && current.label.get_unique_id() > copied {
            mark_rare_branch!("an older version is copied after the current one");
            self.queue_version(&mut current, destination, CopyReason::Reordering, policy);
            self.store_changed_version(current, false);
        }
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
        if version.object.is_none() && policy.delivery.source != ChangeSource::Client {
            return;
        }
        let is_replica = version.find_source_id().is_some();
        let reason = if is_replica { CopyReason::Replica } else { CopyReason::Publication };
        for destination in select_destinations(rules, &self.key.key, version.object.as_ref()) {
            self.mark_pending(&mut version, destination, reason, policy);
        }
        self.optional.current_copies = version.copies;
    }

    /// Queues `version`, whose attributes have changed, for the destinations that have it, and for
    /// those whose rules select it by its tags.
    pub(super) fn queue_changed_version(&mut self, version: &mut Version, policy: &WritePolicy) {
        self.update_existing_scans(false, policy);
        if policy.delivery.source == ChangeSource::Replication {
            return;
        }
        let rules =
            policy.delivery.list_replication_rules().iter().filter(|it| !it.tags.is_empty());
        let selected = select_destinations(rules, &self.key.key, version.object.as_ref());
        for destination in Vec::from_iter(version.copies.keys().chain(selected).cloned()) {
            self.queue_version(version, &destination, CopyReason::Comparison, policy);
        }
    }

    /// Gives the pending copies of `version`, which a reset imports, their queues again.
    pub(super) fn queue_imported_version(&mut self, version: &mut Version, now: Timestamp) {
        let policy = &WritePolicy { now, ..WritePolicy::default() };
        for destination in Vec::from_iter(version.copies.keys().cloned()) {
            if version.copies.get_mut(&destination).and_then(|it| it.pending.take()).is_some() {
                self.queue_version(version, &destination, CopyReason::Comparison, policy);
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

    /// Queues the version that has become current by the deletion of `deleted`, whose copy may be current
    /// at a destination. A lifecycle rule there would otherwise expire the copy of the current version.
    pub(super) fn queue_restored_version(&mut self, deleted: &Version, policy: &WritePolicy) {
        // The versions below a marker may have been deleted meanwhile, which queued nothing.
        let is_marker = deleted.object.is_none();
        if deleted.copies.is_empty() && !is_marker
            || deleted.replaced.is_some()
            || deleted.find_source_id().is_some()
        {
            return;
        }
        let Some(mut restored) = self.copy_current() else { return };
        // The cluster that has sent a replica keeps its own order.
        let needs_all_destinations = is_marker && restored.find_source_id().is_none();
        for destination in Vec::from_iter(restored.copies.keys().cloned()) {
            if needs_all_destinations || deleted.copies.contains_key(&destination) {
                self.queue_version(&mut restored, &destination, CopyReason::Reordering, policy);
            }
        }
        self.optional.current_copies = restored.copies;
    }

    /// Returns whether `version` is pending, or is an object that a scan has yet to queue.
    pub(super) fn awaits_replication(&self, version: &Version, policy: &WritePolicy) -> bool {
        let (rules, key) = (policy.delivery.list_replication_rules(), &self.key.key);
        let is_unqueued = |selection: &ExistingSelection| {
            version.object.is_some()
                && !version.copies.contains_key(selection.destination)
                && selection.selects_version(key, version)
        };
        version.has_pending_copy()
            || ExistingSelection::list_selections(rules, key).iter().any(is_unqueued)
    }

    /// A scan stays valid only while every version is published and tagged with its rules.
    fn update_existing_scans(&mut self, is_first_version: bool, policy: &WritePolicy) {
        let rules = policy.delivery.list_replication_rules();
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
        reason: CopyReason,
        policy: &WritePolicy,
    ) {
        self.mark_pending(version, destination, reason, policy).requeue_count += 1;
    }

    /// The caller must store `version`.
    fn mark_pending(
        &mut self,
        version: &mut Version,
        destination: &Destination,
        reason: CopyReason,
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
        let pending = &mut version.copies.entry(destination.clone()).or_default().pending;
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
    /// the worker of a new queue would not wait. A remote upload must be aborted first.
    fn remove_finished_queue(&mut self, destination: &Destination, claim: Option<QueueClaim>) {
        let is_finished =
            |it: &CopyQueue| it.claim == claim && it.version_count == 0 && it.upload.is_none();
        if self.find_copy_queue(destination).is_some_and(is_finished) {
            self.optional.copy_queues.remove(destination);
        }
    }
}
