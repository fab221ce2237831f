use barrow_types::{RegisterId, UploadId};
use tokio::time::advance;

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

/// Records `offer` while the disk has no capacity for it.
fn add_waiting_offer(offers: &mut HintOffers, offer: OfferHints) {
    assert_eq!(send_offer(offers, offer, create_load(4000, true)), []);
}

fn await_upload(offers: &mut HintOffers, nonce: u64, timeout: Duration) -> Option<Duration> {
    offers.await_upload(create_upload(nonce), timeout, create_load(0, false).writes)
}

#[tokio::test(start_paused = true)]
async fn hints_get_spare_capacity_or_their_share_and_more_while_awaited() {
    let mut offers = HintOffers::default();
    let get_granted_bytes = |offers: &mut HintOffers, delay_ms, is_slow| {
        let load = create_load(delay_ms, is_slow);
        send_offer(offers, create_offer(0, &[(1, 9000)]), load).first().map_or(0, |it| it.1)
    };
    for (delay_ms, is_slow, expected) in
        [(250, false, 750), (4000, false, 400), (250, true, 750), (4000, true, 0)]
    {
        assert_eq!(get_granted_bytes(&mut offers, delay_ms, is_slow), expected);
    }
    assert!(await_upload(&mut offers, 1, Duration::MAX).is_some());
    assert_eq!(get_granted_bytes(&mut offers, 0, false), 4000);
    assert_eq!(get_granted_bytes(&mut offers, 4000, true), 4000);
    assert_eq!(get_granted_bytes(&mut offers, 60_000, true), MAX_SENDING_COUNT * HINT_BYTES);
    advance(STALL_THRESHOLD).await;
    assert_eq!(get_granted_bytes(&mut offers, 4000, false), 400);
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
    let nonces = offers.sort_uploads().into_iter().map(|(upload, _)| upload.id.nonce);
    assert_eq!(Vec::from_iter(nonces), [6, 5, 3, 4, 2, 1]);
    let offer = create_offer(0, &[(1, 100), (2, 200), (3, 900), (5, 50)]);
    assert_eq!(send_offer(&mut offers, offer, create_load(4000, false)), [(5, 50), (3, 300)]);
}

#[tokio::test(start_paused = true)]
async fn only_a_stopping_gateway_passes_the_hints_of_others() {
    for (is_stopping, expected) in [(false, vec![]), (true, vec![(2, 300)])] {
        let mut offers = HintOffers::default();
        add_waiting_offer(&mut offers, create_offer(1, &[(1, 4000)]));
        let offer = OfferHints { is_stopping, ..create_offer(0, &[(2, 300)]) };
        assert_eq!(send_offer(&mut offers, offer, create_load(4000, false)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn upload_is_awaited_only_if_its_hints_and_those_ahead_fit_in_the_timeout() {
    let (mut offers, writes) = (HintOffers::default(), create_load(0, false).writes);
    add_waiting_offer(&mut offers, create_offer(0, &[(1, 2000), (2, 3000)]));
    assert_eq!(await_upload(&mut offers, 2, 2 * SECOND), None);
    assert_eq!(offers.predict_awaited_backlog(writes), None);
    assert_eq!(await_upload(&mut offers, 2, 4 * SECOND), Some(3 * SECOND));
    advance(SECOND).await;
    assert_eq!(await_upload(&mut offers, 1, 4 * SECOND), None);
    assert_eq!(await_upload(&mut offers, 1, 5 * SECOND), Some(5 * SECOND));
    assert_eq!(await_upload(&mut offers, 2, Duration::ZERO), Some(3 * SECOND));
    assert_eq!(offers.predict_awaited_backlog(writes), Some(5 * SECOND));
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
    offers.start_hint(create_upload(2), HINT_BYTES, true);
    assert!(offers.expects_hint(upload, Some(1)));
}

#[tokio::test(start_paused = true)]
async fn only_a_stored_hint_prolongs_the_wait_for_an_upload() {
    for is_stored in [false, true] {
        let mut offers = HintOffers::default();
        for _ in 0..PROGRESS_TIMEOUT.as_secs() {
            send_offer(&mut offers, create_offer(0, &[(1, 1)]), create_load(0, false));
            assert!(await_upload(&mut offers, 1, Duration::MAX).is_some());
            offers.start_hint(create_upload(2), HINT_BYTES, true);
            advance(SECOND).await;
            offers.finish_hint(HINT_BYTES, is_stored);
        }
        assert_eq!(await_upload(&mut offers, 1, Duration::MAX).is_some(), is_stored);
    }
}
