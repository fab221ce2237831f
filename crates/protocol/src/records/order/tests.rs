use std::sync::Arc;
use std::time::Duration;

use barrow_types::Timestamp;

use super::*;

const START_MS: u64 = 1_800_000_000_000;

impl SignedRequest {
    /// Returns a request that is decided at its arrival. Times count from an arbitrary start.
    pub(in crate::records) fn for_test(signed_ms: u64, arrival_ms: u64) -> Self {
        create_request((signed_ms, arrival_ms), None, Delivery::default())
    }
}

fn create_request(
    (signed_ms, arrival_ms): (u64, u64),
    call: Option<u32>,
    delivery: Delivery,
) -> SignedRequest {
    let times = RequestTimes::new(
        Timestamp(START_MS + signed_ms),
        Timestamp(START_MS + arrival_ms),
        call.map(|call| InvocationId::from_identity(&call)),
    );
    SignedRequest::new(times, Arc::new(delivery))
}

/// Returns whether `request` is applied.
fn apply_request(order: &mut SigningOrder, request: &SignedRequest, change: &str) -> bool {
    order.check_request(request, &change).inspect(|_| order.record_change(request)).is_ok()
}

/// Like [`apply_request`], for a request that is decided at its arrival.
fn send_request(
    order: &mut SigningOrder,
    times_ms: (u64, u64),
    change: &str,
    call: Option<u32>,
) -> bool {
    apply_request(order, &create_request(times_ms, call, Delivery::default()), change)
}

/// Like [`apply_request`], for a deletion that is decided `age_ms` after its arrival.
fn send_slow_deletion(
    order: &mut SigningOrder,
    times_ms: (u64, u64),
    age_ms: u64,
    client: ClientState,
) -> bool {
    let delivery = Delivery { age: Duration::from_millis(age_ms), client };
    apply_request(order, &create_request(times_ms, None, delivery), "delete")
}

#[test]
fn earlier_signature_is_stale_unless_it_arrives_on_time() {
    for (last_change, request, expected) in [
        ((10_000, 10_000), (9_999, 10_400), true),
        ((10_000, 10_000), (9_000, 10_500), false),
        ((10_000, 10_000), (10_000, 99_000), true),
        // The clock of the last writer is ahead.
        ((600_000, 10_000), (11_000, 11_000), true),
        ((600_000, 10_000), (597_000, 11_000), false),
    ] {
        let order = &mut SigningOrder::default();
        assert!(send_request(order, last_change, "put", None));
        assert_eq!(send_request(order, request, "delete", None), expected, "{request:?}");
    }
}

#[test]
fn only_a_retry_that_follows_the_refusal_is_accepted() {
    for (retry, change, expected) in [
        ((1_000, 61_000), "delete", true),
        ((20_000, 81_500), "delete", true),
        ((1_000, 61_000), "other", false),
        ((0, 61_000), "delete", false),
        ((1_000, 60_010), "delete", false),
        ((30_000, 61_000), "delete", false),
    ] {
        let order = &mut SigningOrder::default();
        assert!(send_request(order, (59_000, 59_000), "put", None));
        assert!(!send_request(order, (0, 60_000), "delete", None));
        assert!(send_request(order, (60_005, 60_005), "put", None));
        assert_eq!(send_request(order, retry, change, None), expected, "{retry:?} {change}");
    }
}

#[test]
fn retry_needs_its_invocation_id_after_a_timely_request_for_the_same_change() {
    for (call, expected) in [(None, false), (Some(1), true)] {
        let order = &mut SigningOrder::default();
        assert!(send_request(order, (4_000, 4_000), "put", None));
        assert!(!send_request(order, (0, 5_000), "delete", call));
        assert!(send_request(order, (8_000, 8_000), "delete", None));
        assert_eq!(send_request(order, (6_000, 11_000), "delete", call), expected);
    }
}

#[test]
fn overtaken_request_is_applied_only_while_its_client_is_waiting() {
    for (client, expected) in [
        (ClientState::Waiting, true),
        (ClientState::MayHaveTimedOut, false),
        (ClientState::Unknown, false),
    ] {
        let order = &mut SigningOrder::default();
        assert!(send_slow_deletion(order, (0, 0), 6_000, client), "nothing has overtaken it");
        assert!(send_request(order, (6_000, 6_000), "put", None));
        assert_eq!(send_slow_deletion(order, (0, 0), 6_000, client), expected, "{client:?}");
    }
}

#[test]
fn slow_request_is_stale_unless_it_was_signed_after_a_refusal() {
    let order = &mut SigningOrder::default();
    assert!(send_request(order, (40_000, 40_000), "put", None));
    for (time, expected) in [(0, false), (5_000, false), (35_000, true)] {
        let is_applied =
            send_slow_deletion(order, (time, time), 25_000, ClientState::MayHaveTimedOut);
        assert_eq!(is_applied, expected, "{time}");
    }
}

#[test]
fn retry_is_stale_after_an_interruption_of_its_gateway() {
    let order = &mut SigningOrder::default();
    assert!(send_request(order, (59_000, 59_000), "put", None));
    assert!(!send_request(order, (0, 60_000), "delete", None));
    assert!(!send_slow_deletion(order, (1_000, 61_000), 3_000, ClientState::Unknown));
    assert!(send_request(order, (4_000, 64_000), "delete", None));
}

#[test]
fn known_retry_is_concurrent_only_while_its_client_is_waiting() {
    for (client, expected) in [
        (ClientState::Waiting, true),
        (ClientState::MayHaveTimedOut, false),
        (ClientState::Unknown, false),
    ] {
        let order = &mut SigningOrder::default();
        assert!(send_request(order, (59_000, 59_000), "put", None));
        let request = create_request((0, 60_000), None, Delivery { client, ..Default::default() });
        assert_eq!(apply_request(order, &request.into_known_retry(), "delete"), expected);
    }
}

#[test]
fn retry_of_each_of_many_refused_writers_is_accepted() {
    let order = &mut SigningOrder::default();
    assert!(send_request(order, (9_000, 9_000), "put", None));
    for (times, expected) in [((7_000, 9_100), false), ((8_000, 10_100), true)] {
        for call in 0..800 {
            assert_eq!(send_request(order, times, &call.to_string(), Some(call)), expected);
        }
    }
}

#[test]
fn timely_requests_for_the_same_change_do_not_starve_a_retry() {
    let order = &mut SigningOrder::default();
    let results = [0, 1_000, 2_000, 3_000].map(|time| {
        assert!(send_request(order, (time + 9_000, time + 9_000), "delete", None));
        send_request(order, (time, time + 9_100), "delete", None)
    });
    assert_eq!(results, [false, false, false, true]);
}
