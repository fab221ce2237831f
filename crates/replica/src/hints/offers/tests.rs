use barrow_types::{RegisterId, UploadId};
use tokio::time::advance;

use super::queue::PROGRESS_TIMEOUT;
use super::*;

const HINT_BYTES: u64 = 50;
const SECOND: Duration = Duration::from_secs(1);

fn create_upload(nonce: u64) -> UploadRef {
    UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce } }
}

/// The disk writes 1,000 bytes per second.
fn create_load(delay_ms: u64, is_slow: bool) -> WriteLoad {
    let delay = Duration::from_millis(delay_ms);
    WriteLoad { writes: WriteEstimate { delay, bytes_per_second: 1000 }, is_slow }
}

/// Offers part 1 of each of `uploads`, which are nonces and bytes, with a share of 10%.
fn create_offer(gateway: u16, uploads: &[(u64, u64)]) -> OfferHints {
    let describe_upload = |&(nonce, waiting_bytes): &(u64, u64)| OfferedUpload {
        upload: create_upload(nonce),
        part_numbers: [1].into(),
        waiting: HintAmount { count: waiting_bytes.div_ceil(HINT_BYTES), bytes: waiting_bytes },
    };
    OfferHints {
        gateway: NodeId(gateway.into()),
        uploads: uploads.iter().map(describe_upload).collect(),
        sending: HintAmount::default(),
        share_percent: 10,
        is_stopping: false,
    }
}

/// Returns the granted nonces and bytes.
fn send_offer(offers: &mut HintOffers, offer: OfferHints, load: WriteLoad) -> Vec<(u64, u64)> {
    let granted = offers.record_offer(offer, load).uploads.into_iter();
    granted.map(|(upload, count)| (upload.id.nonce, count * HINT_BYTES)).collect()
}

/// Returns the bytes that a gateway may send, which has a long backlog of upload 1 and is sending nothing.
fn count_granted_bytes(offers: &mut HintOffers, load: WriteLoad) -> u64 {
    send_offer(offers, create_offer(0, &[(1, 9000)]), load).first().map_or(0, |it| it.1)
}

/// Records `offer` while the disk has no capacity for it.
fn add_waiting_offer(offers: &mut HintOffers, offer: OfferHints) {
    assert_eq!(send_offer(offers, offer, create_load(4000, true)), []);
}

fn await_upload(offers: &mut HintOffers, nonce: u64, timeout: Duration) -> Option<Duration> {
    offers.await_upload(create_upload(nonce), timeout, create_load(0, false).writes)
}

fn find_deferral_backlog(offers: &mut HintOffers) -> Option<Duration> {
    Some(offers.request_deferral(create_load(0, false).writes)?.backlog)
}

#[tokio::test(start_paused = true)]
async fn hints_get_spare_capacity_or_their_share_of_the_bytes_of_clients() {
    for (delay_ms, is_slow, expected) in
        [(250, false, 2000), (4000, false, 400), (250, true, 2000), (4000, true, 0)]
    {
        let (mut offers, load) = (HintOffers::default(), create_load(delay_ms, is_slow));
        send_offer(&mut offers, create_offer(0, &[(1, 9000)]), create_load(4000, is_slow));
        offers.record_client_bytes(3600);
        assert_eq!(count_granted_bytes(&mut offers, load), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn small_hints_leave_half_of_the_queue_that_admits_small_parts() {
    // 128 of these take 1.6 s.
    let mut load = create_load(0, false);
    load.writes.bytes_per_second = 4000;
    assert_eq!(count_granted_bytes(&mut HintOffers::default(), load), 64 * HINT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn only_the_hints_of_a_quorum_continue_without_credit() {
    for (timeout, expected) in [(60 * SECOND, [1000, 0, 0]), (Duration::MAX, [1000; 3])] {
        let mut offers = HintOffers::default();
        add_waiting_offer(&mut offers, create_offer(0, &[(1, 9000)]));
        assert!(await_upload(&mut offers, 1, timeout).is_some());
        let load = create_load(4000, false);
        assert_eq!([(); 3].map(|()| count_granted_bytes(&mut offers, load)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn unused_credit_does_not_add_up() {
    let mut offers = HintOffers::default();
    send_offer(&mut offers, create_offer(0, &[(1, 9000)]), create_load(4000, false));
    offers.record_client_bytes(1 << 30);
    let load = create_load(4000, false);
    assert_eq!([(); 2].map(|()| count_granted_bytes(&mut offers, load)), [2000, 0]);
}

#[tokio::test(start_paused = true)]
async fn awaited_uploads_go_first_and_then_the_oldest_open_and_the_smallest_published_one() {
    let mut offers = HintOffers::default();
    add_waiting_offer(&mut offers, create_offer(0, &[(1, 100), (2, 200), (3, 900), (5, 50)]));
    add_waiting_offer(&mut offers, create_offer(1, &[(1, 400), (4, 100), (6, 50)]));
    for nonce in [6, 5] {
        await_upload(&mut offers, nonce, Duration::MAX);
        advance(SECOND).await;
    }
    [1, 2].into_iter().for_each(|nonce| offers.start_hint(create_upload(nonce), 0, false));
    let nonces = offers.queue.list_uploads().map(|(_, upload, _)| upload.id.nonce);
    assert_eq!(Vec::from_iter(nonces), [6, 5, 3, 4, 2, 1]);
    offers.pace.add_credit(400);
    let offer = create_offer(0, &[(1, 100), (2, 200), (3, 900), (5, 50)]);
    assert_eq!(send_offer(&mut offers, offer, create_load(4000, false)), [(5, 50), (3, 300)]);
}

#[tokio::test(start_paused = true)]
async fn only_a_stopping_gateway_passes_the_hints_of_others() {
    for (is_stopping, expected) in [(false, vec![]), (true, vec![(2, 300)])] {
        let mut offers = HintOffers::default();
        add_waiting_offer(&mut offers, create_offer(1, &[(1, 4000)]));
        offers.pace.add_credit(400);
        let offer = OfferHints { is_stopping, ..create_offer(0, &[(2, 300)]) };
        assert_eq!(send_offer(&mut offers, offer, create_load(4000, false)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn upload_is_awaited_only_if_its_hints_and_those_ahead_fit_in_the_timeout() {
    let mut offers = HintOffers::default();
    add_waiting_offer(&mut offers, create_offer(0, &[(1, 2000), (2, 3000)]));
    assert_eq!(await_upload(&mut offers, 2, 2 * SECOND), None);
    assert_eq!(find_deferral_backlog(&mut offers), None);
    assert_eq!(await_upload(&mut offers, 2, 4 * SECOND), Some(3 * SECOND));
    advance(SECOND).await;
    assert_eq!(await_upload(&mut offers, 1, 4 * SECOND), None);
    assert_eq!(await_upload(&mut offers, 1, 5 * SECOND), Some(5 * SECOND));
    assert_eq!(await_upload(&mut offers, 2, Duration::ZERO), Some(3 * SECOND));
    assert_eq!(find_deferral_backlog(&mut offers), Some(5 * SECOND));
}

#[tokio::test(start_paused = true)]
async fn hint_is_not_expected_from_a_silent_gateway_or_one_that_sends_nothing() {
    let (mut offers, upload) = (HintOffers::default(), create_upload(1));
    add_waiting_offer(&mut offers, create_offer(0, &[(1, 1)]));
    assert!(offers.expects_hint(upload, Some(1)) && !offers.expects_hint(upload, Some(2)));
    advance(STALL_THRESHOLD).await;
    assert!(!offers.expects_hint(upload, None));
    assert_eq!(await_upload(&mut offers, 1, Duration::MAX), None);

    for second in 0..=PROGRESS_TIMEOUT.as_secs() {
        send_offer(&mut offers, create_offer(0, &[(1, 1)]), create_load(0, false));
        let is_expected = await_upload(&mut offers, 1, Duration::MAX).is_some();
        assert_eq!(is_expected, second < PROGRESS_TIMEOUT.as_secs());
        advance(SECOND).await;
    }
    assert!(!offers.expects_hint(upload, Some(1)));
    offers.start_hint(upload, HINT_BYTES, true);
    assert!(await_upload(&mut offers, 1, Duration::MAX).is_some());
    assert!(offers.expects_hint(upload, Some(1)));
}

#[tokio::test(start_paused = true)]
async fn only_a_stored_hint_that_is_not_behind_it_prolongs_the_wait_for_an_upload() {
    // Upload 1 is awaited before upload 2, and upload 3 is not awaited.
    for (nonce, is_stored, expected) in
        [(1, true, true), (2, true, true), (2, false, false), (3, true, false)]
    {
        let mut offers = HintOffers::default();
        for _ in 0..PROGRESS_TIMEOUT.as_secs() {
            let offer = create_offer(0, &[(1, 1), (2, 1), (3, 1)]);
            send_offer(&mut offers, offer, create_load(0, false));
            await_upload(&mut offers, 1, Duration::MAX);
            advance(SECOND / 2).await;
            assert!(await_upload(&mut offers, 2, Duration::MAX).is_some());
            offers.start_hint(create_upload(nonce), HINT_BYTES, true);
            advance(SECOND / 2).await;
            offers.finish_hint(create_upload(nonce), HINT_BYTES, is_stored);
        }
        advance(SECOND / 2).await;
        let is_expected = await_upload(&mut offers, 2, Duration::MAX).is_some();
        assert_eq!(is_expected, expected, "nonce={nonce}, is_stored={is_stored}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_without_progress_ends_even_if_its_requests_are_far_apart() {
    let mut offers = HintOffers::default();
    let mut answers = Vec::new();
    for second in 0..25 {
        send_offer(&mut offers, create_offer(0, &[(1, 1)]), create_load(0, false));
        if second % 5 == 0 {
            answers.push(await_upload(&mut offers, 1, Duration::MAX).is_some());
        }
        advance(SECOND).await;
    }
    assert_eq!(answers, [true, true, true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn small_hints_leave_streams_for_awaited_hints_and_for_a_stopping_gateway() {
    let mut load = create_load(0, false);
    load.writes.bytes_per_second = 1 << 30;
    for is_stopping in [false, true] {
        let mut offers = HintOffers::default();
        let create_backlog = || create_offer(0, &[(1, 30_000 * HINT_BYTES)]);
        let create_other = || OfferHints { is_stopping, ..create_offer(1, &[(2, 2 * HINT_BYTES)]) };
        send_offer(&mut offers, create_backlog(), load);
        assert_eq!(send_offer(&mut offers, create_other(), load), []);
        if !is_stopping {
            assert!(await_upload(&mut offers, 2, Duration::MAX).is_some());
        }
        let remaining_bytes = (MAX_SENDING_COUNT - 2) * HINT_BYTES;
        assert_eq!(send_offer(&mut offers, create_backlog(), load), [(1, remaining_bytes)]);
        assert_eq!(send_offer(&mut offers, create_other(), load), [(2, 2 * HINT_BYTES)]);
    }
}

#[tokio::test(start_paused = true)]
async fn awaited_hints_slow_the_set_down_by_only_their_share_unless_they_are_urgent() {
    const SHARD_COUNT: u64 = 900;
    const CLIENT_BYTES: u64 = SHARD_COUNT * HINT_BYTES;
    // The expected bytes are those that the disk writes beyond the shards of clients.
    for (waiter, is_deferred, expected_bytes) in [
        (Waiter::Holder, true, CLIENT_BYTES / 9),
        (Waiter::Holder, false, CLIENT_BYTES / 9),
        (Waiter::Repair, true, CLIENT_BYTES / 9),
        (Waiter::Repair, false, CLIENT_BYTES / 9 + CLIENT_BYTES),
    ] {
        let (mut offers, load) = (HintOffers::default(), create_load(4000, false));
        add_waiting_offer(&mut offers, create_offer(0, &[(1, 9000)]));
        assert!(match waiter {
            Waiter::Repair => offers.prioritize_repair(create_upload(1)),
            _ => await_upload(&mut offers, 1, 60 * SECOND).is_some(),
        });
        // The overdraft comes first.
        assert_eq!(count_granted_bytes(&mut offers, load), 1000);
        let mut written_bytes = 0;
        for _ in 0..SHARD_COUNT {
            let request = offers.request_deferral(load.writes).expect("the hints lack credit");
            if is_deferred {
                offers.record_deferral(HINT_BYTES);
            } else {
                offers.record_client_bytes(HINT_BYTES);
                offers.record_refused_deferral(request, HINT_BYTES);
                written_bytes += HINT_BYTES;
            }
            written_bytes += count_granted_bytes(&mut offers, load);
        }
        // The credit of each shard is rounded down.
        let difference = (CLIENT_BYTES + expected_bytes).abs_diff(written_bytes);
        assert!(difference < SHARD_COUNT, "{waiter:?}, {is_deferred}: {written_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn hints_within_the_overdraft_cause_no_deferral() {
    for (bytes, expected) in [(1000, None), (1500, Some(3 * SECOND / 2))] {
        let mut offers = HintOffers::default();
        add_waiting_offer(&mut offers, create_offer(0, &[(1, bytes), (2, 9000)]));
        assert!(await_upload(&mut offers, 1, 2 * SECOND).is_some());
        assert_eq!(find_deferral_backlog(&mut offers), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn repair_is_urgent_but_does_not_delay_a_complete() {
    let mut offers = HintOffers::default();
    let create_backlog = || create_offer(0, &[(1, 9000), (2, 90_000), (3, 200)]);
    add_waiting_offer(&mut offers, create_backlog());
    assert!(offers.prioritize_repair(create_upload(2)));
    assert_eq!(find_deferral_backlog(&mut offers), Some(DeferralRequest::URGENT.backlog));
    assert_eq!(await_upload(&mut offers, 3, SECOND), Some(SECOND / 5));
    let granted = send_offer(&mut offers, create_backlog(), create_load(4000, false));
    assert_eq!(granted, [(3, 200), (2, 800)]);
}

#[tokio::test(start_paused = true)]
async fn queue_follows_the_offers_of_many_gateways() {
    let mut offers = HintOffers::default();
    let list_totals = |offers: &HintOffers| {
        Vec::from_iter(offers.queue.list_uploads().map(|it| (it.1.id.nonce, it.2.bytes)))
    };
    (0..48).for_each(|it| add_waiting_offer(&mut offers, create_offer(it, &[(1, 50), (2, 100)])));
    advance(SECOND).await;
    (0..8).for_each(|it| add_waiting_offer(&mut offers, create_offer(it, &[(2, 50), (3, 50)])));
    assert_eq!(list_totals(&offers), [(1, 2000), (2, 4400), (3, 400)]);
    advance(STALL_THRESHOLD - SECOND).await;
    assert_eq!(offers.count_hints(), 16);
    assert_eq!(list_totals(&offers), [(2, 400), (3, 400)]);
}
