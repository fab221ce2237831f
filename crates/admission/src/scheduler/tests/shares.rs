//! The permits that slow sets and senders leave free, or lose by eviction.

use super::*;

#[test]
fn slow_set_leaves_permits_to_a_recently_active_set() {
    let mut fixture = Fixture::new(8, 64);
    let [fast] = fixture.submit_parts(0, 1);
    fixture.remove_request(fast);
    fixture.submit_requests(20, |it| it.set = SetId(1));
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 4);
    fixture.advance_time(SET_SHARE_RETENTION);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 8);
}

#[test]
fn sender_gets_the_last_quarter_once_it_has_proved_fast() {
    let mut fixture = Fixture::new(8, 64);
    let parts: [Ticket; 16] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.count_granted(&parts), 6);
    fixture.set_speeds(BodySpeed::Fast);
    assert_eq!(fixture.count_granted(&parts), 8);
}

#[test]
fn earlier_bodies_prove_a_client_fast_only_if_they_are_recent_and_none_was_slow() {
    use BodySpeed::{Fast, Slow};
    // Each earlier body has a speed, and the minutes that pass after it.
    for (bodies, may_be_stream, expected_count) in [
        (&[(Fast, 1)][..], false, 8),
        (&[(Fast, 1)], true, 6),
        (&[(Fast, 3)], false, 6),
        (&[(Slow, 0), (Fast, 1)], false, 6),
        (&[(Slow, 3), (Fast, 1)], false, 8),
    ] {
        let mut fixture = Fixture::new(8, 64);
        for &(speed, minutes) in bodies {
            let tickets = fixture.submit_requests(1, |it| it.part = None);
            fixture.set_speeds(speed);
            fixture.remove_request(tickets[0]);
            fixture.advance_time(Duration::from_mins(minutes));
        }
        let tickets = fixture
            .submit_requests(8, |it| (it.part, it.origin.may_be_stream) = (None, may_be_stream));
        assert_eq!(fixture.count_granted(&tickets), expected_count, "{bodies:?}");
    }
}

#[test]
fn request_that_waits_for_its_set_evicts_no_body_and_is_no_permit_waiter() {
    for permit_count in [2, 32] {
        let mut fixture = Fixture::new(permit_count, 64);
        let _: [Ticket; 2] = fixture.submit_parts(0, 1);
        fixture.set_speeds(BodySpeed::BelowMinimum);
        fixture.is_ready = false;
        let [waiter] = fixture.submit_parts(0, 2);
        assert_eq!(fixture.remove_evicted_bodies(), 0);
        assert_eq!(fixture.scheduler.count_permit_waiters(fixture.now), 0);
        assert_eq!(fixture.get_decision(waiter), None);

        fixture.scheduler.record_set_grant(waiter, fixture.now);
        let expected_count = usize::from(permit_count == 2);
        assert_eq!(fixture.scheduler.count_permit_waiters(fixture.now), expected_count);
        assert_eq!(fixture.remove_evicted_bodies(), expected_count);
        assert_eq!(fixture.get_decision(waiter), Some(Ok(())));
    }
}

#[test]
fn retries_of_slow_put_objects_leave_permits_to_another_client() {
    let mut fixture = Fixture::new(32, 256);
    let first_attempts = fixture.submit_requests(24, |it| it.part = None);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let retries = fixture.submit_requests(96, |it| (it.part, it.attempt) = (None, 3));
    first_attempts.into_iter().for_each(|ticket| fixture.remove_request(ticket));
    let others = fixture.submit_requests(8, make_put_of_own_client);
    assert_eq!([retries, others].map(|it| fixture.count_granted(&it)), [24, 8]);
}

#[test]
fn bodies_above_the_minimum_rate_lose_only_permits_beyond_their_share_and_no_last_attempt() {
    for (attempt, expected_count) in [(1, 8), (3, 0)] {
        let mut fixture = Fixture::new(32, 64);
        fixture.submit_requests(32, |it| it.attempt = attempt);
        fixture.set_speeds(BodySpeed::Slow);
        assert_eq!(fixture.remove_evicted_bodies(), 0);
        let others = Vec::from_iter((0..16).map(|upload| fixture.submit_attempt(0, upload, 1, 1)));
        assert_eq!([(); 2].map(|()| fixture.remove_evicted_bodies()), [expected_count, 0]);
        assert_eq!(fixture.count_granted(&others), expected_count.max(2));
    }
}

#[test]
fn retries_are_evicted_after_first_attempts() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(8, |_| {});
    let retries = Vec::from_iter((0..24).map(|upload| fixture.submit_attempt(0, upload, 1, 2)));
    fixture.set_speeds(BodySpeed::Slow);
    (50..66).for_each(|upload| _ = fixture.submit_attempt(0, upload, 1, 1));
    assert_eq!(fixture.remove_evicted_bodies(), 8);
    assert!(retries.iter().all(|ticket| fixture.scheduler.granted.contains_key(ticket)));
}

#[test]
fn stream_or_body_that_ends_soon_is_not_evicted_above_the_minimum_rate() {
    for (may_be_stream, mib, expected_count) in [(false, 100, 1), (true, 100, 0), (false, 20, 0)] {
        let mut fixture = Fixture::new(8, 64);
        fixture.submit_requests(8, |it| {
            make_put_of_own_client(it);
            (it.size, it.origin.may_be_stream) = (mib << 20, may_be_stream);
            it.origin.progress.record_wait(Duration::from_secs(10), 10 << 20);
        });
        fixture.set_speeds(BodySpeed::Slow);
        let [_] = fixture.submit_parts(0, 1);
        assert_eq!(fixture.remove_evicted_bodies(), expected_count);
    }
}

#[test]
fn slow_sender_evicts_only_bodies_below_the_minimum_rate() {
    for (speed, expected_count) in [(BodySpeed::Slow, 0), (BodySpeed::BelowMinimum, 1)] {
        let mut fixture = Fixture::new(1, 8);
        let [first] = fixture.submit_parts(0, 1);
        fixture.set_speeds(BodySpeed::Slow);
        fixture.remove_request(first);
        let [_] = fixture.submit_parts(0, 2);
        fixture.set_speeds(speed);
        let [_] = fixture.submit_parts(0, 1);
        assert_eq!(fixture.remove_evicted_bodies(), expected_count);
    }
}

#[test]
fn sender_below_the_minimum_rate_evicts_its_own_body_only_if_it_may_be_several_programs() {
    for (is_put_object, expected_count) in [(false, 0), (true, 1)] {
        let mut fixture = Fixture::new(1, 8);
        let change = |it: &mut Request| it.part = it.part.filter(|_| !is_put_object);
        fixture.submit_requests(1, change);
        fixture.set_speeds(BodySpeed::BelowMinimum);
        fixture.submit_requests(1, change);
        assert_eq!(fixture.remove_evicted_bodies(), expected_count);
    }
}

#[test]
fn evicted_part_is_a_retry_without_an_attempt_header() {
    let mut fixture = Fixture::new(1, 8);
    let [_] = fixture.submit_parts(0, 1);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let [_] = fixture.submit_parts(0, 2);
    assert_eq!(fixture.remove_evicted_bodies(), 1);
    let [retry] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.scheduler.waiting[&retry].waiter.retry_count, 1);
}

#[test]
fn unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies() {
    for (may_be_stream, attempt, client_count) in
        [(true, 1, 1), (true, 1, 2), (false, 3, 1), (false, 1, 1)]
    {
        let mut fixture = Fixture::new(32, 64);
        let submit_puts = |fixture: &mut Fixture, count, client_id, size| {
            fixture.submit_requests(count, |it| {
                (it.part, it.attempt, it.size) = (None, attempt, size);
                (it.origin.client_id, it.origin.may_be_stream) = (client_id, may_be_stream);
            })
        };
        let submit_large = |id| submit_puts(&mut fixture, 40 / client_count, id, 20 << 20);
        let large = Vec::from_iter((0..client_count).flat_map(submit_large));
        assert_eq!(fixture.count_granted(&large), 24);
        fixture.advance_time(TIMEOUT - Duration::from_secs(5));
        // A first attempt that can be sent again gets no further eighth.
        let large_count = if may_be_stream || attempt > 1 { 28 } else { 24 };
        assert_eq!(fixture.count_granted(&large), large_count);

        let others = [(1, 0, 5), (2, 9, 20 << 20)]
            .map(|(count, client_id, size)| submit_puts(&mut fixture, count, client_id, size));
        assert_eq!(others.map(|tickets| fixture.count_granted(&tickets)), [1, 1]);
        fixture.set_speeds(BodySpeed::Slow);
        assert_eq!(count_granted_parts(&mut fixture), 30 - large_count);
    }
}

/// Submits 8 parts of an upload whose bodies arrive at once, and returns how many get a permit.
fn count_granted_parts(fixture: &mut Fixture) -> usize {
    let parts: [Ticket; 8] = fixture.submit_parts(0, 1);
    fixture.scheduler.granted[&parts[0]].request.origin.progress.set_speed(BodySpeed::Fast);
    fixture.advance_time(PLAN_INTERVAL);
    fixture.count_granted(&parts)
}

#[test]
fn slow_streams_of_many_clients_leave_a_permit() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(32, |it| {
        make_put_of_own_client(it);
        it.origin.may_be_stream = true;
    });
    fixture.set_speeds(BodySpeed::Slow);
    let part: [Ticket; 1] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.count_granted(&part), 1);
}

#[test]
fn slow_upload_exceeds_its_share_only_with_a_last_attempt() {
    let mut fixture = Fixture::new(8, 64);
    let [first] = fixture.submit_parts(0, 1);
    let _: [Ticket; 6] = fixture.submit_parts(0, 2);
    fixture.set_speeds(BodySpeed::Slow);
    fixture.remove_request(first);
    let attempts = [1, 2, 3].map(|attempt| fixture.submit_attempt(0, 1, attempt as u16, attempt));
    assert_eq!(fixture.count_granted(&attempts), 0);
    fixture.advance_time(TIMEOUT - Duration::from_secs(5));
    assert_eq!(attempts.map(|ticket| fixture.get_decision(ticket)), [None, None, Some(Ok(()))]);
}

#[test]
fn slow_share_grows_for_no_retryable_body_and_no_sender_below_the_minimum_rate() {
    for (speed, attempt) in [(BodySpeed::Slow, 2), (BodySpeed::BelowMinimum, 3)] {
        let mut fixture = Fixture::new(8, 64);
        let _: [Ticket; 6] = fixture.submit_parts(0, 1);
        fixture.set_speeds(speed);
        let retry = fixture.submit_attempt(0, 1, 7, attempt);
        fixture.advance_time(TIMEOUT - Duration::from_secs(5));
        assert_eq!(fixture.get_decision(retry), None);
    }
}

#[test]
fn waiters_for_the_share_of_a_key_evict_no_body() {
    let mut fixture = Fixture::new(32, 64);
    let [_] = fixture.submit_parts(0, 1);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let writers = fixture.submit_requests(50, write_contended_key);
    assert_eq!((fixture.count_granted(&writers), fixture.remove_evicted_bodies()), (8, 0));
}

#[test]
fn slow_bodies_do_not_use_the_share_of_their_key() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(8, write_contended_key);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let waiter = fixture.submit_requests(1, write_contended_key);
    assert_eq!(fixture.count_granted(&waiter), 1);
}

#[test]
fn copies_leave_permits_to_other_sources_and_to_the_parts_of_their_target() {
    let mut fixture = Fixture::new(32, 1024);
    let granted_counts = [1, 2, 3].map(|set| {
        let copies = fixture.submit_requests(40, |it| it.origin.source_set = Some(SetId(set)));
        fixture.count_granted(&copies)
    });
    assert_eq!(granted_counts, [16, 8, 1]);
    let parts = fixture.submit_requests(7, |_| {});
    assert_eq!(fixture.count_granted(&parts), 7);
}

#[test]
fn requests_that_another_set_has_failed_leave_permits_to_their_own() {
    let mut fixture = Fixture::new(32, 64);
    let tickets = fixture.submit_requests(32, make_put_of_own_client);
    let remove_request = |&ticket: &Ticket| {
        fixture.scheduler.record_failed_set(ticket, SetId(1));
        (ticket, fixture.scheduler.remove_request(ticket, fixture.now).unwrap())
    };
    for (ticket, entry) in Vec::from_iter(tickets.iter().map(remove_request)) {
        fixture.scheduler.add_waiter(ticket, entry, true, fixture.now);
    }
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 16);
}
