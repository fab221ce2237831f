use std::sync::Arc;

use barrow_types::PartNumber;
use parking_lot::Mutex;

use super::set_state::SHARE_RETENTION;
use super::*;

const TIMEOUT: Duration = Duration::from_secs(50);

struct Fixture {
    scheduler: Scheduler,
    now: Instant,
    decisions: BTreeMap<Ticket, Result<(), Refusal>>,
    /// The delay of set 0, to which each granted body adds 1 s. Other sets have none.
    delay: Arc<Mutex<Option<Duration>>>,
}

impl Fixture {
    fn new(permits: usize, queue_limit: usize) -> Self {
        let limits = Limits { permits, queue_limit, queue_timeout: TIMEOUT };
        let scheduler = Scheduler::new(limits);
        Self { scheduler, now: Instant::now(), decisions: BTreeMap::new(), delay: Arc::default() }
    }

    fn submit_attempt(&mut self, set: u32, upload: u64, part: PartNumber, attempt: u32) -> Ticket {
        let request = self.create_request(set, upload, part, attempt);
        self.scheduler.submit_request(request, self.now)
    }

    /// Submits `count` requests for `set`, each as `change` leaves it.
    fn submit_requests(
        &mut self,
        count: u16,
        set: u32,
        change: impl Fn(&mut Request),
    ) -> Vec<Ticket> {
        let submit_request = |upload: u16| {
            let mut request = self.create_request(set, upload.into(), 1, 1);
            change(&mut request);
            self.scheduler.submit_request(request, self.now)
        };
        (100..100 + count).map(submit_request).collect()
    }

    /// Sets the speed of all bodies that have a permit.
    fn set_speeds(&self, speed: BodySpeed) {
        self.scheduler.granted.values().for_each(|it| it.origin.progress.set_speed(speed));
    }

    /// Polls after `seconds`, removes the evicted bodies, and returns their number.
    fn remove_evicted_after(&mut self, seconds: u64) -> usize {
        self.now += Duration::from_secs(seconds);
        self.scheduler.grant_permits(self.now);
        self.scheduler.evict_slow_bodies(self.now);
        let evicted = self.scheduler.granted.iter().filter(|it| it.1.origin.progress.is_evicted());
        let tickets = Vec::from_iter(evicted.map(|(&ticket, _)| ticket));
        tickets.iter().for_each(|&ticket| self.remove_request(ticket));
        tickets.len()
    }

    fn count_granted(&mut self, tickets: &[Ticket]) -> usize {
        tickets.iter().filter(|&&ticket| self.get_decision(ticket) == Some(Ok(()))).count()
    }

    fn create_request(&self, set: u32, upload: u64, part: PartNumber, attempt: u32) -> Request {
        let part = Some((UploadId { number: 1, nonce: upload }, part));
        let delay = self.delay.clone();
        let predict_delay = Arc::new(move |body_count| match *delay.lock() {
            Some(delay) if set == 0 => delay + Duration::from_secs(body_count),
            _ => Duration::ZERO,
        });
        let (set, origin) = (SetId(set), Default::default());
        Request { set, part, attempt, timeout: None, size: 1, node_count: 1, predict_delay, origin }
    }

    /// The delay includes every part that has a permit.
    fn poll_with_delay(&mut self, seconds: u64) {
        for ticket in Vec::from_iter(self.scheduler.granted.keys().copied()) {
            self.scheduler.record_announcement(ticket, self.now);
        }
        *self.delay.lock() = Some(Duration::from_secs(seconds));
        self.now += REQUEUE_BACKOFF;
        self.scheduler.grant_permits(self.now);
    }

    fn submit_parts<const N: usize>(&mut self, set: u32, upload: u64) -> [Ticket; N] {
        std::array::from_fn(|index| self.submit_attempt(set, upload, index as PartNumber + 1, 1))
    }

    fn remove_request(&mut self, ticket: Ticket) {
        self.scheduler.remove_request(ticket, self.now);
    }

    fn get_decision(&mut self, ticket: Ticket) -> Option<Result<(), Refusal>> {
        self.decisions.extend(self.scheduler.drain_decisions().map(|(it, d)| (it, d.map(drop))));
        self.decisions.get(&ticket).copied()
    }
}

#[test]
fn refused_part_goes_first_without_an_attempt_header() {
    let mut fixture = Fixture::new(1, 8);
    let [holder, refused, older] = fixture.submit_parts(0, 1);
    fixture.scheduler.expire_request(refused, fixture.now);
    assert_eq!(fixture.get_decision(refused), Some(Err(Refusal::Timeout)));
    let retry = fixture.submit_attempt(0, 1, 2, 1);
    fixture.remove_request(holder);
    assert_eq!(fixture.get_decision(retry), Some(Ok(())));
    assert_eq!(fixture.get_decision(older), None);
}

#[test]
fn retry_displaces_the_newest_first_attempt_from_a_full_queue() {
    let mut fixture = Fixture::new(1, 2);
    let [_, older, newer] = fixture.submit_parts(0, 1);
    let retry = fixture.submit_attempt(0, 1, 9, 2);
    assert_eq!(fixture.get_decision(newer), Some(Err(Refusal::QueueFull)));
    assert_eq!([older, retry].map(|ticket| fixture.get_decision(ticket)), [None, None]);
}

#[test]
fn requests_for_a_busy_set_hold_no_permit_and_start_as_its_delay_allows() {
    let mut fixture = Fixture::new(16, 64);
    fixture.poll_with_delay(7);
    let first_attempts: [Ticket; 8] = fixture.submit_parts(0, 1);
    let [second_attempt, third_attempt] = [2, 3].map(|it| fixture.submit_attempt(0, 2, 1, it));
    let [other_set] = fixture.submit_parts(1, 3);
    let decisions = [second_attempt, third_attempt, other_set].map(|it| fixture.get_decision(it));
    assert_eq!(decisions, [None, Some(Ok(())), Some(Ok(()))]);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 2);

    fixture.poll_with_delay(1);
    assert_eq!(fixture.get_decision(second_attempt), Some(Ok(())));
    let is_granted = first_attempts.map(|ticket| fixture.get_decision(ticket).is_some());
    assert_eq!(is_granted, [true, true, true, false, false, false, false, false]);
}

#[test]
fn parts_count_in_the_delay_however_late_their_disks_learn_of_them() {
    let mut fixture = Fixture::new(16, 64);
    fixture.poll_with_delay(0);
    let _: [Ticket; 12] = fixture.submit_parts(0, 1);
    fixture.scheduler.grant_permits(fixture.now + 10 * POLL_INTERVAL);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 5);
}

#[test]
fn requeued_request_frees_its_permit_and_keeps_its_rank() {
    let mut fixture = Fixture::new(1, 8);
    let [first, second, third] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.get_decision(first), Some(Ok(())));
    fixture.decisions.clear();
    fixture.scheduler.requeue_request(first, fixture.now);
    assert_eq!([first, second].map(|ticket| fixture.get_decision(ticket)), [None, Some(Ok(()))]);
    fixture.now += REQUEUE_BACKOFF;
    fixture.remove_request(second);
    assert_eq!([first, third].map(|ticket| fixture.get_decision(ticket)), [Some(Ok(())), None]);
}

#[test]
fn slow_set_leaves_permits_to_a_recently_active_set() {
    let mut fixture = Fixture::new(8, 64);
    let [fast] = fixture.submit_parts(0, 1);
    fixture.remove_request(fast);
    let slow: [Ticket; 20] = fixture.submit_parts(1, 2);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 4);
    fixture.now += SHARE_RETENTION;
    fixture.remove_request(slow[0]);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 8);
}

#[test]
fn retries_of_a_slow_upload_get_a_quarter_of_the_permits() {
    let mut fixture = Fixture::new(8, 64);
    let [slow] = fixture.submit_parts(0, 2);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    fixture.remove_request(slow);
    let others: [Ticket; 16] = fixture.submit_parts(0, 1);
    let retries: Vec<_> = (1..=8).map(|part| fixture.submit_attempt(0, 2, part, 2)).collect();
    others[..8].iter().for_each(|&ticket| fixture.remove_request(ticket));
    assert_eq!(retries.into_iter().filter_map(|ticket| fixture.get_decision(ticket)).count(), 2);
}

#[test]
fn set_that_got_no_permit_recently_keeps_its_rank_among_other_sets() {
    let mut fixture = Fixture::new(1, 8);
    let [holder] = fixture.submit_parts(0, 1);
    let [earlier] = fixture.submit_parts(1, 2);
    fixture.poll_with_delay(0);
    let [later] = fixture.submit_parts(0, 1);
    fixture.remove_request(holder);
    assert_eq!([earlier, later].map(|ticket| fixture.get_decision(ticket)), [Some(Ok(())), None]);
}

#[test]
fn retry_of_an_older_upload_has_a_higher_delay_limit_in_overload() {
    let mut fixture = Fixture::new(8, 64);
    fixture.poll_with_delay(9);
    let tickets = [4, 3, 2, 1].map(|upload| {
        let request = Request { node_count: 100, ..fixture.create_request(0, upload, 1, 2) };
        fixture.scheduler.submit_request(request, fixture.now)
    });
    // Once the older uploads are served, the others still wait for those on other nodes.
    (0..4).for_each(|_| fixture.poll_with_delay(7));
    let is_granted = tickets.map(|ticket| fixture.get_decision(ticket).is_some());
    assert_eq!(is_granted, [false, false, false, true]);
}

#[test]
fn isolated_node_refuses_first_attempts_and_queues_retries() {
    let mut fixture = Fixture::new(1, 8);
    let [holder, waiting] = fixture.submit_parts(0, 1);
    fixture.scheduler.set_isolated(true, fixture.now);
    assert_eq!(fixture.get_decision(waiting), Some(Err(Refusal::Isolated)));
    fixture.remove_request(holder);
    let [new] = fixture.submit_parts(0, 2);
    assert_eq!(fixture.get_decision(new), Some(Err(Refusal::Isolated)));
    let [retry_without_header] = fixture.submit_parts(0, 2);
    assert_eq!(fixture.get_decision(retry_without_header), None);
    fixture.scheduler.set_isolated(false, fixture.now);
    assert_eq!(fixture.get_decision(retry_without_header), Some(Ok(())));
}

#[test]
fn request_that_waits_for_its_set_evicts_no_body_and_is_no_permit_waiter() {
    for permit_count in [2, 32] {
        let mut fixture = Fixture::new(permit_count, 64);
        let _: [Ticket; 2] = fixture.submit_parts(0, 1);
        fixture.set_speeds(BodySpeed::BelowMinimum);
        fixture.poll_with_delay(9);
        let [_] = fixture.submit_parts(0, 2);
        assert_eq!(fixture.remove_evicted_after(30), 0);
        assert_eq!(fixture.scheduler.count_permit_waiters(fixture.now), 0);

        fixture.poll_with_delay(0);
        let expected_count = usize::from(permit_count == 2);
        assert_eq!(fixture.scheduler.count_permit_waiters(fixture.now), expected_count);
        assert_eq!(fixture.remove_evicted_after(0), expected_count);
        assert_eq!(fixture.scheduler.get_status().queue_depth, 0);
    }
}

#[test]
fn retries_of_slow_put_objects_leave_permits_to_another_client() {
    let mut fixture = Fixture::new(32, 256);
    let first_attempts = fixture.submit_requests(32, 0, |it| it.part = None);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let retries = fixture.submit_requests(96, 0, |it| (it.part, it.attempt) = (None, 3));
    first_attempts.into_iter().for_each(|ticket| fixture.remove_request(ticket));
    let others = fixture.submit_requests(8, 0, |it| (it.part, it.origin.client_id) = (None, 1));
    assert_eq!([retries, others].map(|it| fixture.count_granted(&it)), [24, 8]);
}

#[test]
fn bodies_above_the_minimum_rate_lose_only_permits_beyond_their_share_and_no_last_attempt() {
    for (attempt, expected_count) in [(1, 8), (3, 0)] {
        let mut fixture = Fixture::new(32, 64);
        fixture.submit_requests(40, 0, |it| {
            it.part = it
                .part
                .map(|(id, _)| (UploadId { nonce: 100 + id.nonce % 4, ..id }, id.nonce as u16));
            it.attempt = attempt;
        });
        fixture.set_speeds(BodySpeed::Slow);
        assert_eq!(fixture.remove_evicted_after(30), 0);
        let others: [Ticket; 16] = fixture.submit_parts(0, 1);
        assert_eq!([1, 2, 10].map(|it| fixture.remove_evicted_after(it)), [0, expected_count, 0]);
        assert_eq!(fixture.count_granted(&others), expected_count);
    }
}

#[test]
fn last_attempts_are_evicted_after_first_attempts() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(8, 0, |_| {});
    let last_attempts = fixture.submit_requests(24, 0, |it| it.attempt = 3);
    fixture.set_speeds(BodySpeed::Slow);
    let _: [Ticket; 16] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.remove_evicted_after(3), 8);
    assert!(last_attempts.iter().all(|ticket| fixture.scheduler.granted.contains_key(ticket)));
}

#[test]
fn stream_or_body_that_ends_soon_is_not_evicted_above_the_minimum_rate() {
    for (may_be_stream, size, expected_count) in [(false, 100, 1), (true, 100, 0), (false, 20, 0)] {
        let mut fixture = Fixture::new(32, 64);
        fixture.submit_requests(32, 0, |it| {
            it.origin.client_id = it.get_upload().unwrap().nonce;
            (it.part, it.size, it.origin.may_be_stream) = (None, size, may_be_stream);
            it.origin.progress.record_wait(Duration::from_secs(10), 10);
        });
        fixture.set_speeds(BodySpeed::Slow);
        let [_] = fixture.submit_parts(0, 1);
        assert_eq!(fixture.remove_evicted_after(3), expected_count);
    }
}

#[test]
fn unevictable_bodies_leave_an_eighth_to_other_senders_and_small_bodies() {
    for (may_be_stream, attempt, client_count) in [(true, 1, 1), (true, 1, 2), (false, 3, 1)] {
        let mut fixture = Fixture::new(32, 64);
        let mut submit_puts = |count, client_id, size| {
            let tickets = fixture.submit_requests(count, 0, |it| {
                (it.part, it.attempt, it.size) = (None, attempt, size);
                (it.origin.client_id, it.origin.may_be_stream) = (client_id, may_be_stream);
            });
            fixture.count_granted(&tickets)
        };
        assert_eq!(
            (0..client_count)
                .map(|id| submit_puts(40 / client_count, id.into(), 20 << 20))
                .sum::<usize>(),
            28
        );
        assert_eq!([submit_puts(1, 0, 5), submit_puts(2, 9, 20 << 20)], [1, 1]);
        fixture.set_speeds(BodySpeed::Slow);
        let others: [Ticket; 8] = fixture.submit_parts(0, 1);
        assert_eq!(fixture.count_granted(&others), 2);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn slow_streams_of_many_clients_leave_a_permit() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(32, 0, |it| {
        it.origin.client_id = it.get_upload().unwrap().nonce;
        (it.part, it.size, it.origin.may_be_stream) = (None, 20 << 20, true);
    });
    fixture.set_speeds(BodySpeed::Slow);
    let part: [Ticket; 1] = fixture.submit_parts(0, 1);
    fixture.remove_evicted_after(10);
    assert!(fixture.count_granted(&part) == 1, "known issue");
}

fn write_contended_key(request: &mut Request) {
    (request.part, request.origin.contended_key) = (None, Some(barrow_types::RegisterId([1; 32])));
}

#[test]
fn waiters_for_the_share_of_a_key_evict_no_body() {
    let mut fixture = Fixture::new(32, 64);
    let [_] = fixture.submit_parts(0, 1);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    fixture.submit_requests(50, 0, write_contended_key);
    assert_eq!(fixture.remove_evicted_after(10), 0);
}

#[test]
fn slow_bodies_do_not_use_the_share_of_their_key() {
    let mut fixture = Fixture::new(32, 64);
    fixture.submit_requests(8, 0, write_contended_key);
    fixture.set_speeds(BodySpeed::BelowMinimum);
    let waiter = fixture.submit_requests(1, 0, write_contended_key);
    assert_eq!(fixture.count_granted(&waiter), 1);
}

#[test]
fn waiters_for_the_share_of_a_key_reserve_no_permit_from_slow_clients() {
    let mut fixture = Fixture::new(32, 64);
    let change = |it: &mut Request| (it.part, it.origin.client_id) = (None, 1);
    fixture.submit_requests(24, 0, change);
    fixture.set_speeds(BodySpeed::Slow);
    let waiter = fixture.submit_requests(1, 0, change);
    fixture.submit_requests(6, 0, write_contended_key);
    assert_eq!(fixture.remove_evicted_after(10), 0);
    assert_eq!(fixture.count_granted(&waiter), 1);
}

#[test]
fn slow_client_gets_free_permits_beyond_its_share_until_another_client_waits() {
    for (may_be_stream, expected_count) in [(false, 7), (true, 4)] {
        let mut fixture = Fixture::new(32, 64);
        let change = |it: &mut Request| (it.part, it.origin.may_be_stream) = (None, may_be_stream);
        let holders = fixture.submit_requests(24, 0, change);
        fixture.set_speeds(BodySpeed::Slow);
        let waiters = fixture.submit_requests(16, 0, change);
        assert_eq!(fixture.count_granted(&waiters), 0);
        assert_eq!(fixture.remove_evicted_after(10), 0);
        assert_eq!(fixture.count_granted(&waiters), expected_count);

        let others: [Ticket; 8] = fixture.submit_parts(0, 1);
        holders[..expected_count].iter().for_each(|&ticket| fixture.remove_request(ticket));
        assert_eq!(fixture.count_granted(&others), 8);
    }
}

#[test]
fn copies_leave_permits_to_other_sources_and_to_the_parts_of_their_target() {
    let mut fixture = Fixture::new(32, 1024);
    let [part_of_other_set] = fixture.submit_parts(1, 2);
    fixture.remove_request(part_of_other_set);
    let granted_counts = [1, 2, 3].map(|set| {
        let copies = fixture.submit_requests(40, 0, |it| it.origin.source_set = Some(SetId(set)));
        fixture.count_granted(&copies)
    });
    assert_eq!(granted_counts, [16, 8, 0]);
    let parts: [Ticket; 4] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.count_granted(&parts), 4);
}

#[test]
fn requests_that_another_set_has_failed_leave_permits_to_their_own() {
    let mut fixture = Fixture::new(32, 64);
    for ticket in fixture.submit_requests(32, 0, |it| it.part = None) {
        fixture.scheduler.record_failed_set(ticket, SetId(1));
        fixture.scheduler.requeue_request(ticket, fixture.now);
    }
    fixture.scheduler.grant_permits(fixture.now + REQUEUE_BACKOFF);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 16);
}
