use std::sync::Arc;
use std::time::Duration;

use barrow_types::encoding::Versioned;
use barrow_types::{
    ETag, NodeId, ObjectData, ObjectKey, SetGeneration, SetId, Timestamp, VersionId,
};

use crate::records::*;

const WEBHOOK: &str = "pipeline";

fn create_destination() -> Destination {
    Destination { remote: "dr".into(), bucket: "copy".into() }
}

fn create_policy(copies_existing_objects: bool) -> WritePolicy {
    let patterns = ["s3:ObjectCreated:*", "s3:ObjectRemoved:Delete", "s3:Replication:*"];
    let notification = NotificationRule {
        webhook: WEBHOOK.into(),
        event_patterns: patterns.map(String::from).into(),
        suffix: Some(".mov".into()),
        ..Default::default()
    };
    let replication = ReplicationRule {
        is_enabled: true,
        destination: create_destination(),
        copies_existing_objects,
        ..Default::default()
    };
    let rules = DeliveryRules {
        notifications: vec![notification],
        replication: vec![replication],
        ..Default::default()
    };
    let delivery = DeliveryPolicy {
        rules: Some(Arc::new(rules)),
        node: Some(NodeId(3)),
        has_stamps: true,
        ..Default::default()
    };
    WritePolicy { delivery, ..create_policy_without_rules() }
}

fn create_policy_without_rules() -> WritePolicy {
    let versioning = Versioning { revision: 1, status: VersioningStatus::Enabled };
    let state = VersioningState { generation: 1, versioning };
    let delivery = DeliveryPolicy { has_stamps: true, ..Default::default() };
    WritePolicy { state, delivery, now: Timestamp(5), ..Default::default() }
}

/// Applies `change` as a proposer does: it checks the invariants, and stores the encoded record.
fn commit_change<T>(record: &mut KeyRecord, change: impl FnOnce(&mut KeyRecord) -> T) -> T {
    let previous = record.clone();
    let result = change(record);
    record.check_transition(&previous).unwrap();
    assert_eq!(KeyRecord::from_bytes(&record.to_bytes()).as_ref(), Ok(&*record));
    result
}

fn put_object(record: &mut KeyRecord, policy: &WritePolicy) -> VersionId {
    let (key, conditions) = (&ObjectKey::new("masters", "a/b.mov"), &WriteConditions::default());
    let (id, epoch) = record.begin_put(key, 0, policy.now, NodeId(0), conditions).unwrap();
    let etag = ETag { md5: [0; 16], part_count: None };
    let summary =
        PublishedObject { size: 7, etag, checksum: None, modified: policy.now, version: None };
    let object = summary.into_info(id, Default::default(), ObjectData::Inline(Default::default()));
    commit_change(record, |it| {
        it.publish_version(epoch, Default::default(), object, conditions, policy)
    })
    .unwrap();
    record.get_current_label().unwrap().get_unique_id()
}

fn read_version(record: &KeyRecord, id: VersionId) -> Version {
    record.find_version(Some(id), &NoncurrentView::default()).unwrap().unwrap()
}

/// Returns the result of a worker that has just read the version `id`.
fn create_result(record: &KeyRecord, id: VersionId) -> CopyResult {
    let number = read_version(record, id).find_pending_copy(&create_destination()).unwrap().number;
    let outcome = CopyOutcome::Verified { remote_id: Some(format!("copy of {id}")) };
    let claim = record.find_copy_queue(&create_destination()).unwrap().claim.unwrap();
    CopyResult { claim, version: id, number, outcome, is_remote_current: true }
}

fn record_copy(record: &mut KeyRecord, result: &CopyResult) {
    let (policy, view) = (&create_policy(false), &NoncurrentView::default());
    commit_change(record, |it| it.record_copy(&create_destination(), result, policy, view))
        .unwrap();
}

fn delete_version(
    record: &mut KeyRecord,
    request: &DeleteRequest,
    policy: &WritePolicy,
) -> Result<Deletion, KeyError> {
    commit_change(record, |it| it.delete_version(request, policy, &NoncurrentView::default(), None))
}

fn list_event_kinds(record: &KeyRecord) -> Vec<EventKind> {
    record.get_pending_events(WEBHOOK).iter().map(|event| event.kind).collect()
}

#[test]
fn key_without_rules_keeps_the_released_format_and_has_no_queue() {
    let record = &mut KeyRecord::default();
    put_object(record, &create_policy_without_rules());
    put_object(record, &create_policy_without_rules());
    assert_eq!(record.to_bytes()[0], KeyRecord::FORMAT_VERSION);
    assert_eq!(record.list_queues().count(), 0);
}

#[test]
fn key_is_not_empty_until_its_last_event_is_acknowledged() {
    let record = &mut KeyRecord::default();
    let policy = &WritePolicy { state: Default::default(), ..create_policy(false) };
    put_object(record, policy);
    delete_version(record, &DeleteRequest::default(), policy).unwrap();
    assert_eq!(list_event_kinds(record), [EventKind::Put, EventKind::Delete]);
    let queue = record.find_copy_queue(&create_destination()).unwrap().clone();
    record.finish_copy_queue(&create_destination(), &queue);
    for event in record.get_pending_events(WEBHOOK).to_vec() {
        assert!(!record.is_empty());
        record.acknowledge_events(WEBHOOK, event.sequencer);
    }
    assert!(record.is_empty());
}

#[test]
fn acknowledgement_of_a_collapsed_event_keeps_its_successor() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    for _ in 0..=MAX_PENDING_EVENTS.get() {
        put_object(record, policy);
    }
    let delivered = record.get_pending_events(WEBHOOK).to_vec();
    assert_eq!(delivered.len(), MAX_PENDING_EVENTS.get());
    put_object(record, policy);
    record.acknowledge_events(WEBHOOK, delivered[delivered.len() - 1].sequencer);
    assert_eq!(list_event_kinds(record), [EventKind::Collapsed]);
    let queue = record.find_copy_queue(&create_destination()).unwrap();
    assert_eq!(queue.version_count, MAX_PENDING_EVENTS.get() as u64 + 2);
}

#[test]
fn index_entries_describe_each_queue() {
    let record = &mut KeyRecord::default();
    put_object(record, &create_policy(false));
    let entries = record.get_index_entries();
    let queues = entries.iter().filter_map(|it| IndexedQueue::from_entry(&it.key, &it.summary));
    let queues = Vec::from_iter(queues);
    assert_eq!(queues, Vec::from_iter(record.list_indexed_queues()));
    assert_eq!(Vec::from_iter(queues.iter().map(|queue| queue.summary.size)), [1, 7]);
}

#[test]
fn change_of_tags_during_a_copy_keeps_the_version_pending() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let id = put_object(record, policy);
    put_object(record, &create_policy_without_rules());
    let outdated = create_result(record, id);
    let change = &AttributeChange::Tags([("a".into(), "b".into())].into());
    commit_change(record, |it| it.change_attributes(Some(id), change, policy, &Default::default()))
        .unwrap();
    record_copy(record, &outdated);
    assert_eq!(
        read_version(record, id).find_replication_status(),
        Some(ReplicationStatus::Pending)
    );
    record_copy(record, &create_result(record, id));
    let status = read_version(record, id).find_replication_status();
    assert_eq!(status, Some(ReplicationStatus::Completed));
    // The worker has yet to check which version is current at the destination.
    let queue = record.find_copy_queue(&create_destination()).unwrap().clone();
    record.finish_copy_queue(&create_destination(), &queue);
    assert_eq!(record.find_copy_queue(&create_destination()), None);
    assert_eq!(list_event_kinds(record), [EventKind::Put, EventKind::ReplicationCompleted]);
}

#[test]
fn version_register_stores_the_state_of_the_copies() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let id = put_object(record, policy);
    put_object(record, policy);
    let mut register = VersionRecord::default();
    register.apply_update(record.get_key(), &record.get_updates()[0], policy.now);
    let stored = VersionRecord::from_bytes(&register.to_bytes()).unwrap().into_version().unwrap();
    assert!(stored.has_pending_copy());
    assert_eq!(stored, read_version(record, id));
}

#[test]
fn copy_of_an_older_version_queues_the_current_one_again() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let [older, current] = [(); 2].map(|()| put_object(record, policy));
    record_copy(record, &create_result(record, current));
    record_copy(record, &create_result(record, older));
    assert!(read_version(record, current).has_pending_copy());
}

#[test]
fn lifecycle_spares_a_version_until_it_is_copied() {
    for publication_policy in [create_policy(true), create_policy_without_rules()] {
        let (record, policy) = (&mut KeyRecord::default(), &create_policy(true));
        let id = put_object(record, &publication_policy);
        let expected = Some(ExpectedVersion {
            label: read_version(record, id).label,
            replaced: None,
            must_be_only_version: false,
            lock_change_count: 0,
            fence_count: 0,
            versioning: policy.state,
        });
        let expiry = &DeleteRequest { version: Some(id), expected, ..Default::default() };
        assert_eq!(delete_version(record, expiry, policy), Err(KeyError::PreconditionFailed));
        let rules = policy.delivery.rules.as_deref();
        let selection = &ExistingSelection::list_selections(rules, "a/b.mov")[0];
        commit_change(record, |it| it.begin_existing_scan(selection, policy));
        record_copy(record, &create_result(record, id));
        assert!(delete_version(record, expiry, policy).is_ok());
    }
}

#[test]
fn publication_with_outdated_rules_needs_another_scan() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(true));
    let rules = policy.delivery.rules.as_deref();
    let selection = &ExistingSelection::list_selections(rules, "a/b.mov")[0];
    put_object(record, policy);
    assert!(!record.needs_existing_scan(selection));
    put_object(record, &create_policy_without_rules());
    let outdated = record.begin_existing_scan(selection, policy).unwrap();
    put_object(record, &create_policy_without_rules());
    record.finish_existing_scan(selection.destination, outdated);
    assert!(record.needs_existing_scan(selection));
    let number = record.begin_existing_scan(selection, policy).unwrap();
    record.finish_existing_scan(selection.destination, outdated);
    assert!(record.needs_existing_scan(selection));
    put_object(record, policy);
    assert_eq!(record.begin_existing_scan(selection, policy), Some(number));
    record.finish_existing_scan(selection.destination, number);
    assert!(!record.needs_existing_scan(selection));
}

fn is_restore_pending(record: &KeyRecord, id: VersionId) -> bool {
    let version = read_version(record, id);
    version.has_pending_copy() && version.get_copy_work(&create_destination()).restores
}

#[test]
fn deletion_of_the_current_version_queues_the_previous_one() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let ids = [(); 3].map(|()| put_object(record, policy));
    ids.iter().for_each(|&id| record_copy(record, &create_result(record, id)));
    for (index, expected) in [(1, false), (2, true)] {
        let request = &DeleteRequest { version: Some(ids[index]), ..Default::default() };
        delete_version(record, request, policy).unwrap();
        assert_eq!(is_restore_pending(record, ids[0]), expected);
    }
}

#[test]
fn deletion_of_a_marker_without_copies_queues_the_version_below_it() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let ids = [(); 2].map(|()| put_object(record, policy));
    ids.iter().for_each(|&id| record_copy(record, &create_result(record, id)));
    let marker_policy = &create_policy_without_rules();
    delete_version(record, &DeleteRequest::default(), marker_policy).unwrap();
    let marker = record.get_current_label().unwrap().get_unique_id();
    for (id, expected) in [(ids[1], false), (marker, true)] {
        let request = &DeleteRequest { version: Some(id), ..Default::default() };
        delete_version(record, request, policy).unwrap();
        assert_eq!(is_restore_pending(record, ids[0]), expected);
    }
}

#[test]
fn queue_outlasts_its_versions_until_the_holder_of_its_claim_removes_it() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let (id, destination) = (put_object(record, policy), &create_destination());
    let result = create_result(record, id);
    delete_version(record, &DeleteRequest { version: Some(id), ..Default::default() }, policy)
        .unwrap();
    let claim = record.claim_copy_queue(destination, Some(result.claim), NodeId(4)).unwrap();
    record_copy(record, &result);
    assert!(record.find_copy_queue(destination).is_some());
    let queue = record.find_copy_queue(destination).unwrap().clone();
    record
        .finish_copy_queue(destination, &CopyQueue { claim: Some(result.claim), ..queue.clone() });
    assert_eq!(record.find_copy_queue(destination).and_then(|it| it.claim), Some(claim));
    record.finish_copy_queue(destination, &queue);
    assert_eq!(record.find_copy_queue(destination), None);
}

#[test]
fn cancelled_copy_needs_another_scan() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(true));
    let rules = policy.delivery.rules.as_deref();
    let id = put_object(record, policy);
    let outcome = CopyOutcome::Unverified { remote_id: "copy".into() };
    record_copy(record, &CopyResult { outcome, ..create_result(record, id) });
    // A cancellation has no effect once the rules have returned.
    for (policy, is_cancelled) in [(policy, false), (&create_policy_without_rules(), true)] {
        let result = &CopyResult { outcome: CopyOutcome::Cancelled, ..create_result(record, id) };
        let view = &NoncurrentView::default();
        commit_change(record, |it| it.record_copy(&create_destination(), result, policy, view))
            .unwrap();
        let status = read_version(record, id).find_replication_status();
        assert_eq!(status, (!is_cancelled).then_some(ReplicationStatus::Pending));
        let selection = &ExistingSelection::list_selections(rules, "a/b.mov")[0];
        assert_eq!(record.needs_existing_scan(selection), is_cancelled);
        assert!(read_version(record, id).copies[&create_destination()].remote_id.is_some());
    }
}

#[test]
fn scan_selects_no_marker_of_a_lifecycle_rule() {
    let destination = create_destination();
    let replication = vec![ReplicationRule {
        copies_delete_markers: true,
        ..create_policy(true).delivery.list_replication_rules()[0].clone()
    }];
    let rules = DeliveryRules { replication, ..Default::default() };
    let selection = &ExistingSelection::list_selections(Some(&rules), "a/b.mov")[0];
    for (source, is_selected) in [(ChangeSource::Client, true), (ChangeSource::Lifecycle, false)] {
        let (record, mut policy) = (&mut KeyRecord::default(), create_policy_without_rules());
        put_object(record, &policy);
        policy.delivery.source = source;
        delete_version(record, &DeleteRequest::default(), &policy).unwrap();
        let marker = record.copy_current().unwrap();
        assert!(!marker.copies.contains_key(&destination));
        assert_eq!(selection.selects_version("a/b.mov", &marker), is_selected);
    }
}

#[test]
fn scan_selects_no_unflagged_marker_of_a_lifecycle_rule() {
    let (day, start) = (Duration::from_hours(24), Timestamp(1_000_000));
    let signed =
        SignedRequest::new(RequestTimes::new(start, start, None), Arc::new(Delivery::default()));
    // The clock of a client may be 15 minutes behind. Releases before 0.4.0 have recorded no signature.
    let quarter = Duration::from_mins(15);
    for (signed, delay, expected) in
        [(Some(&signed), day, true), (Some(&signed), quarter, false), (None, day, false)]
    {
        let (record, mut policy) = (&mut KeyRecord::default(), create_policy_without_rules());
        put_object(record, &policy);
        record.record_change(signed);
        policy.now = start.add_duration(delay);
        delete_version(record, &DeleteRequest::default(), &policy).unwrap();
        assert_eq!(record.is_unflagged_expiry(&record.copy_current().unwrap(), day), expected);
    }
}

#[test]
fn import_keeps_a_pending_restore() {
    let (record, policy) = (&mut KeyRecord::default(), &create_policy(false));
    let [restored, deleted] = [(); 2].map(|()| put_object(record, policy));
    [restored, deleted].iter().for_each(|&id| record_copy(record, &create_result(record, id)));
    let deleted_order = read_version(record, deleted).get_order();
    let request = &DeleteRequest { version: Some(deleted), ..Default::default() };
    delete_version(record, request, policy).unwrap();

    let (retired, successor) =
        (RetiredVersion::new(read_version(record, restored), record), &mut KeyRecord::default());
    let target =
        ImportTarget { set: SetId(0), generation: SetGeneration::FIRST, now: Timestamp(9) };
    let upload = successor.begin_import(&retired.key, target, 0, NodeId(0)).unwrap();
    successor.import_version(&retired, target, upload, &NoncurrentView::default()).unwrap();
    assert!(is_restore_pending(successor, restored));
    assert!(read_version(successor, restored).get_order() > deleted_order);
}

#[test]
fn versions_with_the_sequences_of_release_0_4_0_have_plausible_ascending_stamps() {
    let (record, mut policy) = (&mut KeyRecord::default(), create_policy(false));
    put_object(record, &policy);
    record.history.as_mut().unwrap().last_sequence = 0x35a1_ec56_00f9_a210;
    let stamps = [1000, 2000].map(|milliseconds| {
        policy.now = Timestamp(milliseconds);
        let id = put_object(record, &policy);
        read_version(record, id).describe_stamps(SiteId(1))
    });
    assert!(stamps.iter().all(Stamps::is_plausible), "{stamps:?}");
    assert!(stamps[0].order < stamps[1].order, "{stamps:?}");
}
