use super::*;

const TIMEOUT: Duration = Duration::from_secs(50);

struct Fixture {
    scheduler: Scheduler,
    now: Instant,
    decisions: BTreeMap<Ticket, Result<(), Refusal>>,
    /// Whether new requests have a grant of their set.
    is_ready: bool,
}

fn create_request(set: u32, upload: u64, part: PartNumber, attempt: u32) -> Request {
    Request {
        set: SetId(set),
        part: Some((UploadId { number: 1, nonce: upload }, part)),
        attempt,
        timeout: None,
        size: 20 << 20,
        origin: Default::default(),
    }
}

fn make_put_of_own_client(request: &mut Request) {
    request.origin.client_id = request.get_upload().unwrap().nonce;
    request.part = None;
}

fn write_contended_key(request: &mut Request) {
    (request.part, request.origin.contended_key) = (None, Some(barrow_types::RegisterId([1; 32])));
}

impl Fixture {
    fn new(permits: usize, queue_limit: usize) -> Self {
        let (limits, now) =
            (Limits { permits, queue_limit, queue_timeout: TIMEOUT }, Instant::now());
        Self {
            scheduler: Scheduler::new(limits, now),
            now,
            decisions: BTreeMap::new(),
            is_ready: true,
        }
    }

    fn submit_request(&mut self, request: Request) -> Ticket {
        let (ticket, entry) = self.scheduler.create_entry(request, self.now);
        self.scheduler.add_waiter(ticket, entry, self.is_ready, self.now);
        ticket
    }

    fn submit_attempt(&mut self, set: u32, upload: u64, part: PartNumber, attempt: u32) -> Ticket {
        self.submit_request(create_request(set, upload, part, attempt))
    }

    fn submit_parts<const N: usize>(&mut self, set: u32, upload: u64) -> [Ticket; N] {
        std::array::from_fn(|index| self.submit_attempt(set, upload, index as PartNumber + 1, 1))
    }

    /// Submits parts of `count` uploads for set 0, each as `change` leaves it.
    fn submit_requests(&mut self, count: u64, change: impl Fn(&mut Request)) -> Vec<Ticket> {
        let submit_request = |upload| {
            let mut request = create_request(0, upload, 1, 1);
            change(&mut request);
            self.submit_request(request)
        };
        (100..100 + count).map(submit_request).collect()
    }

    /// Sets the speed of all bodies that have a permit, and lets the scheduler see it.
    fn set_speeds(&mut self, speed: BodySpeed) {
        self.scheduler.granted.values().for_each(|it| it.request.origin.progress.set_speed(speed));
        self.advance_time(PLAN_INTERVAL);
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.scheduler.grant_permits(self.now);
    }

    /// Removes the bodies that the scheduler evicts now, and returns their number.
    fn remove_evicted_bodies(&mut self) -> usize {
        self.scheduler.evict_slow_bodies(self.now);
        let holders = self.scheduler.granted.iter();
        let evicted = holders.filter(|(_, holder)| holder.request.origin.progress.is_evicted());
        let tickets = Vec::from_iter(evicted.map(|(&ticket, _)| ticket));
        tickets.iter().for_each(|&ticket| self.remove_request(ticket));
        tickets.len()
    }

    fn remove_request(&mut self, ticket: Ticket) {
        self.scheduler.remove_request(ticket, self.now);
    }

    fn get_decision(&mut self, ticket: Ticket) -> Option<Result<(), Refusal>> {
        self.decisions.extend(self.scheduler.drain_decisions());
        self.decisions.get(&ticket).copied()
    }

    fn count_granted(&mut self, tickets: &[Ticket]) -> usize {
        tickets.iter().filter(|&&ticket| self.get_decision(ticket) == Some(Ok(()))).count()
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
    assert_eq!([retry, older].map(|ticket| fixture.get_decision(ticket)), [Some(Ok(())), None]);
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
fn sender_that_has_held_permits_longest_goes_last_until_its_retry_is_about_to_time_out() {
    for (wait_seconds, expected) in [(10, [None, Some(Ok(()))]), (45, [Some(Ok(())), None])] {
        let mut fixture = Fixture::new(1, 8);
        let [holder] = fixture.submit_parts(0, 1);
        let retry = fixture.submit_attempt(0, 1, 2, 2);
        fixture.advance_time(Duration::from_secs(wait_seconds));
        let [other] = fixture.submit_parts(0, 2);
        fixture.remove_request(holder);
        assert_eq!([retry, other].map(|ticket| fixture.get_decision(ticket)), expected);
    }
}

#[test]
fn small_body_precedes_large_ones() {
    let mut fixture = Fixture::new(1, 8);
    let parts = fixture.submit_requests(4, |_| {});
    fixture.advance_time(Duration::from_secs(3));
    let small = fixture.submit_requests(1, |it| (it.part, it.size) = (None, 1000));
    fixture.remove_request(parts[0]);
    assert_eq!(fixture.count_granted(&small), 1);
}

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
        assert_eq!(fixture.count_granted(&large), 28);

        let others = [(1, 0, 5), (2, 9, 20 << 20)]
            .map(|(count, client_id, size)| submit_puts(&mut fixture, count, client_id, size));
        assert_eq!(others.map(|tickets| fixture.count_granted(&tickets)), [1, 1]);
        fixture.set_speeds(BodySpeed::Slow);
        assert_eq!(count_granted_parts(&mut fixture), 2);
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
fn requeued_request_frees_its_permit_and_keeps_its_rank() {
    let mut fixture = Fixture::new(1, 8);
    let [first, second, third] = fixture.submit_parts(0, 1);
    assert_eq!(fixture.get_decision(first), Some(Ok(())));
    fixture.decisions.clear();
    let entry = fixture.scheduler.remove_request(first, fixture.now).unwrap();
    fixture.scheduler.add_waiter(first, entry, false, fixture.now);
    assert_eq!([first, second].map(|ticket| fixture.get_decision(ticket)), [None, Some(Ok(()))]);
    fixture.advance_time(Duration::from_millis(500));
    fixture.scheduler.record_set_grant(first, fixture.now);
    fixture.remove_request(second);
    assert_eq!([first, third].map(|ticket| fixture.get_decision(ticket)), [Some(Ok(())), None]);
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
    assert_eq!(attempts.map(|ticket| fixture.get_decision(ticket)), [None, None, Some(Ok(()))]);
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
