//! The order in which requests get a permit, or leave a full queue.

mod shares;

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
        has_waited: false,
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
fn full_queue_refuses_the_newest_upload_of_the_busiest_set_among_retries() {
    let mut fixture = Fixture::new(1, 3);
    let [_] = fixture.submit_parts(0, 1);
    let tickets = [(1, 9, 1), (0, 1, 2), (0, 2, 3), (0, 1, 2)]
        .map(|(set, upload, attempt)| fixture.submit_attempt(set, upload, 2, attempt));
    let expected = [None, None, Some(Err(Refusal::QueueFull)), None];
    assert_eq!(tickets.map(|ticket| fixture.get_decision(ticket)), expected);
}

#[test]
fn last_attempt_precedes_a_second_one_with_an_earlier_deadline() {
    let mut fixture = Fixture::new(1, 8);
    let [holder] = fixture.submit_parts(0, 1);
    let second = fixture.submit_attempt(0, 1, 2, 2);
    fixture.advance_time(Duration::from_secs(1));
    let last = fixture.submit_attempt(0, 1, 3, 3);
    fixture.advance_time(Duration::from_secs(45));
    fixture.remove_request(holder);
    assert_eq!([second, last].map(|ticket| fixture.get_decision(ticket)), [None, Some(Ok(()))]);
}

#[test]
fn old_permit_time_counts_less_than_recent() {
    let mut fixture = Fixture::new(1, 8);
    for (upload, held_seconds, idle_seconds) in [(1, 20, 300), (2, 10, 0)] {
        let [ticket] = fixture.submit_parts(0, upload);
        fixture.advance_time(Duration::from_secs(held_seconds));
        fixture.remove_request(ticket);
        fixture.advance_time(Duration::from_secs(idle_seconds));
    }
    let [holder, recent, old] = [3, 2, 1].map(|upload| fixture.submit_attempt(0, upload, 2, 1));
    fixture.remove_request(holder);
    assert_eq!([recent, old].map(|ticket| fixture.get_decision(ticket)), [None, Some(Ok(()))]);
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
