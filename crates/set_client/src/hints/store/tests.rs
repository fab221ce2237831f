use barrow_protocol::versions::describe_abandonment;
use barrow_types::{PartNumber, PartVersion, RegisterId, UploadId};
use tokio::time::advance;

use super::*;

const HINT_BYTES: u64 = 1000;

fn create_recipient(member: MemberIndex) -> Recipient {
    Recipient { set: SetId(0), generation: SetGeneration(0), member }
}

fn create_upload(nonce: u64) -> UploadRef {
    UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce } }
}

fn create_hint(nonce: u64, number: PartNumber) -> Hint {
    Hint {
        upload: create_upload(nonce),
        part: describe_abandonment(number, PartVersion { counter: 1, attempt_id: 1 }),
        frames: vec![vec![0; HINT_BYTES as usize].into()],
    }
}

/// The member is unhealthy.
fn insert_hint(store: &HintStore, member: MemberIndex, nonce: u64, number: PartNumber) {
    store.insert_hint(create_recipient(member), create_hint(nonce, number), false);
}

fn build_offer(store: &HintStore, member: MemberIndex) -> OfferHints {
    store.build_offer(create_recipient(member), NodeId(0))
}

fn count_hints(store: &HintStore, member: MemberIndex) -> usize {
    build_offer(store, member).uploads.iter().map(|offered| offered.part_numbers.len()).sum()
}

fn create_grant(hint_count: u64) -> HintGrant {
    HintGrant { uploads: vec![(create_upload(1), hint_count)] }
}

#[tokio::test(start_paused = true)]
async fn gateways_keep_the_same_whole_uploads_whatever_the_order_of_parts() {
    let offers = [[1, 2, 3, 4, 5, 6], [4, 6, 1, 5, 3, 2]].map(|nonces| {
        let store = HintStore::new(20 * HINT_BYTES);
        for number in 1..=10 {
            nonces.into_iter().for_each(|nonce| insert_hint(&store, 0, nonce, number));
        }
        build_offer(&store, 0).uploads
    });
    assert_eq!(offers[0], offers[1]);
    assert_eq!(
        Vec::from_iter(offers[0].iter().map(|offered| offered.part_numbers.len())),
        [10, 10]
    );
}

#[tokio::test(start_paused = true)]
async fn member_that_is_unhealthy_for_longest_loses_its_hints_first() {
    let store = HintStore::new(12 * HINT_BYTES);
    for member in 0..3 {
        (1..=4).for_each(|number| insert_hint(&store, member, 1, number));
        advance(Duration::from_secs(1)).await;
    }
    store.review_queue(create_recipient(0), true, Duration::MAX);
    let _reservation = store.reserve_bytes(5 * HINT_BYTES).unwrap();
    assert_eq!([0, 1, 2].map(|member| count_hints(&store, member)), [4, 0, 3]);
}

#[tokio::test(start_paused = true)]
async fn reservations_and_running_deliveries_are_never_evicted() {
    let store = HintStore::new(4 * HINT_BYTES);
    (1..=2).for_each(|number| insert_hint(&store, 0, 1, number));
    assert_eq!(store.start_deliveries(create_recipient(0), &create_grant(2)).len(), 2);
    assert!(store.reserve_bytes(3 * HINT_BYTES).is_none());
    let reservation = store.reserve_bytes(2 * HINT_BYTES).unwrap();
    insert_hint(&store, 0, 1, 3);
    assert_eq!(count_hints(&store, 0), 2);
    drop(reservation);
    insert_hint(&store, 0, 1, 3);
    assert_eq!(count_hints(&store, 0), 3);
}

#[tokio::test(start_paused = true)]
async fn retained_part_displaces_only_the_hints_of_a_long_outage_unless_it_is_critical() {
    let store = HintStore::new(8 * HINT_BYTES);
    (1..=6).for_each(|number| insert_hint(&store, 0, 1, number));
    assert!(store.reserve_part(2 * HINT_BYTES, false).is_none());
    advance(Duration::from_mins(2)).await;
    assert!(store.reserve_part(5 * HINT_BYTES, false).is_none());
    assert!(store.reserve_part(4 * HINT_BYTES, false).is_some());
    assert_eq!(count_hints(&store, 0), 4);
    store.review_queue(create_recipient(0), true, Duration::MAX);
    assert!(store.reserve_part(3 * HINT_BYTES, false).is_none());
    assert!(store.reserve_part(6 * HINT_BYTES, true).is_some());
}

#[tokio::test(start_paused = true)]
async fn dead_member_whose_hints_were_all_evicted_does_not_displace_those_of_a_newer_fault() {
    let store = HintStore::new(4 * HINT_BYTES);
    insert_hint(&store, 0, 1, 1);
    advance(Duration::from_secs(10)).await;
    (1..=4).for_each(|number| insert_hint(&store, 1, 1, number));
    assert!(store.remove_empty_queue(create_recipient(0)));
    advance(Duration::from_secs(10)).await;
    insert_hint(&store, 0, 1, 2);
    assert_eq!([0, 1].map(|member| count_hints(&store, member)), [0, 4]);
}

#[tokio::test(start_paused = true)]
async fn delivery_that_times_out_suspends_the_offers_but_discards_nothing() {
    let (store, recipient) = (HintStore::new(100 * HINT_BYTES), create_recipient(0));
    (1..=2).for_each(|number| insert_hint(&store, 0, 1, number));
    let hints = store.start_deliveries(recipient, &create_grant(1));
    store.finish_delivery(recipient, &hints[0], DeliveryOutcome::TimedOut);
    assert_eq!(count_hints(&store, 0), 0);
    advance(Duration::from_mins(1)).await;
    assert_eq!(count_hints(&store, 0), 2);
}

#[tokio::test(start_paused = true)]
async fn hint_ends_after_three_failures_or_at_its_maximum_age() {
    let (store, recipient) = (HintStore::new(100 * HINT_BYTES), create_recipient(0));
    (1..=2).for_each(|number| insert_hint(&store, 0, 1, number));
    for expected_count in [2, 2, 1] {
        let hints = store.start_deliveries(recipient, &create_grant(1));
        store.finish_delivery(recipient, &hints[0], DeliveryOutcome::Failed);
        assert_eq!(count_hints(&store, 0), expected_count);
    }
    for is_expired in [false, true] {
        advance(Duration::from_secs(6)).await;
        store.review_queue(recipient, false, Duration::from_secs(10));
        assert_eq!(store.remove_empty_queue(recipient), is_expired);
    }
}

#[tokio::test(start_paused = true)]
async fn share_grows_without_new_faults_and_with_deliverable_hints() {
    let store = HintStore::new(100 * HINT_BYTES);
    (1..=75).for_each(|number| insert_hint(&store, 0, 1, number));
    assert_eq!(build_offer(&store, 0).share_percent, 8);
    advance(Duration::from_mins(10)).await;
    assert_eq!(build_offer(&store, 0).share_percent, MAX_HINT_SHARE_PERCENT);
    insert_hint(&store, 1, 1, 1);
    assert_eq!(build_offer(&store, 0).share_percent, 8);
    store.review_queue(create_recipient(0), true, Duration::MAX);
    assert_eq!(build_offer(&store, 0).share_percent, 25);
}

#[tokio::test(start_paused = true)]
async fn each_failure_of_a_member_resets_the_share_but_a_deferred_shard_does_not() {
    let (store, recipient) = (HintStore::new(100 * HINT_BYTES), create_recipient(0));
    for number in 1..=4 {
        insert_hint(&store, 0, 1, number);
        assert_eq!(build_offer(&store, 0).share_percent, 8);
        store.review_queue(recipient, true, Duration::MAX);
        advance(Duration::from_secs(45)).await;
    }
    advance(Duration::from_secs(15)).await;
    store.insert_hint(create_recipient(1), create_hint(1, 5), true);
    assert_eq!(build_offer(&store, 0).share_percent, 25);
}
