use super::*;

const TIMEOUT: Duration = Duration::from_secs(50);

struct Fixture {
    scheduler: Scheduler,
    now: Instant,
    decisions: BTreeMap<Ticket, Result<(), Refusal>>,
}

impl Fixture {
    fn new(permits: usize, queue_limit: usize) -> Self {
        let limits = Limits { permits, queue_limit, queue_timeout: TIMEOUT };
        let scheduler = Scheduler::new(limits, QueueOrder::Fair);
        Self { scheduler, now: Instant::now(), decisions: BTreeMap::new() }
    }

    fn submit_attempt(&mut self, set: u32, upload: u64, part: PartNumber, attempt: u32) -> Ticket {
        let part = Some((UploadId { number: 1, nonce: upload }, part));
        let request = Request { set: SetId(set), part, attempt, timeout: None };
        self.scheduler.submit_request(request, self.now).0
    }

    fn submit_parts<const N: usize>(&mut self, set: u32, upload: u64) -> [Ticket; N] {
        std::array::from_fn(|index| self.submit_attempt(set, upload, index as PartNumber + 1, 1))
    }

    fn remove_request(&mut self, ticket: Ticket) {
        self.scheduler.remove_request(ticket, self.now);
    }

    fn get_decision(&mut self, ticket: Ticket) -> Option<Result<(), Refusal>> {
        self.decisions.extend(self.scheduler.drain_decisions());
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
fn upload_with_fewer_permits_goes_first_until_another_request_is_urgent() {
    let mut fixture = Fixture::new(3, 8);
    let [first, _, _, waiting] = fixture.submit_parts(0, 1);
    let [other_first, other_second] = fixture.submit_parts(0, 2);
    fixture.remove_request(first);
    assert_eq!(fixture.get_decision(other_first), Some(Ok(())));
    fixture.now += TIMEOUT / 2;
    fixture.remove_request(other_first);
    assert_eq!(fixture.get_decision(waiting), Some(Ok(())));
    assert_eq!(fixture.get_decision(other_second), None);
}

#[test]
fn underloaded_set_goes_first_unless_another_request_is_about_to_time_out() {
    for (wait, is_underloaded_set_first) in [(TIMEOUT / 2, true), (TIMEOUT * 9 / 10, false)] {
        let mut fixture = Fixture::new(1, 8);
        for (set, hold_time) in [(0, Duration::from_secs(20)), (1, Duration::from_millis(10))] {
            let [ticket] = fixture.submit_parts(set, set.into());
            fixture.now += hold_time;
            fixture.remove_request(ticket);
        }
        let [[holder], _, [underloaded]] =
            [2, 0, 1].map(|set| fixture.submit_parts(set, set.into()));
        fixture.now += wait;
        fixture.remove_request(holder);
        assert_eq!(fixture.get_decision(underloaded).is_some(), is_underloaded_set_first);
    }
}

#[test]
fn slow_set_leaves_permits_to_a_recently_active_set() {
    let mut fixture = Fixture::new(8, 64);
    let [fast] = fixture.submit_parts(0, 1);
    fixture.remove_request(fast);
    let slow: [Ticket; 20] = fixture.submit_parts(1, 2);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 4);
    for part in 30..40 {
        fixture.submit_attempt(1, 2, part, 2);
    }
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 6);
    fixture.now += SHARE_RETENTION;
    fixture.remove_request(slow[0]);
    assert_eq!(fixture.scheduler.get_status().permits_in_use, 8);
}

#[test]
fn new_uploads_are_refused_only_on_a_set_whose_retries_wait_long() {
    let mut fixture = Fixture::new(1, 8);
    fixture.submit_parts::<12>(0, 1);
    fixture.now += TIMEOUT / 2;
    fixture.submit_attempt(0, 1, 20, 2);
    assert!(fixture.scheduler.accepts_new_upload(SetId(0), fixture.now));
    fixture.now += TIMEOUT / 2;
    assert!(!fixture.scheduler.accepts_new_upload(SetId(0), fixture.now));
    assert!(fixture.scheduler.accepts_new_upload(SetId(1), fixture.now));
}

#[test]
fn waiting_retries_of_a_slow_upload_do_not_block_new_uploads() {
    let mut fixture = Fixture::new(1, 8);
    fixture.submit_parts::<1>(0, 1);
    fixture.scheduler.record_slow_upload(UploadId { number: 1, nonce: 1 }, fixture.now);
    fixture.submit_attempt(0, 1, 20, 2);
    fixture.now += TIMEOUT / 2;
    assert!(fixture.scheduler.accepts_new_upload(SetId(0), fixture.now));
}

#[test]
fn retries_of_a_slow_upload_get_a_quarter_of_the_permits() {
    let mut fixture = Fixture::new(8, 64);
    let others: [Ticket; 16] = fixture.submit_parts(0, 1);
    fixture.scheduler.record_slow_upload(UploadId { number: 1, nonce: 2 }, fixture.now);
    let retries: Vec<_> = (1..=8).map(|part| fixture.submit_attempt(0, 2, part, 2)).collect();
    others[..8].iter().for_each(|&ticket| fixture.remove_request(ticket));
    assert_eq!(retries.into_iter().filter_map(|ticket| fixture.get_decision(ticket)).count(), 2);
}

#[test]
fn queue_full_of_retries_sheds_the_newest_upload_and_serves_the_oldest() {
    let mut fixture = Fixture::new(1, 3);
    let [holder] = fixture.submit_parts(0, 1);
    let [newest, _, oldest] = [9, 5, 2].map(|upload| fixture.submit_attempt(0, upload, 1, 2));
    let [first_attempt] = fixture.submit_parts(0, 3);
    assert_eq!(fixture.get_decision(newest), Some(Err(Refusal::QueueFull)));
    fixture.remove_request(holder);
    assert_eq!(fixture.get_decision(oldest), Some(Ok(())));
    assert_eq!(fixture.get_decision(first_attempt), None);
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
fn oldest_upload_goes_first_only_if_most_requests_will_time_out() {
    for (hold_time, is_oldest_first) in [(TIMEOUT / 50, false), (TIMEOUT, true)] {
        let mut fixture = Fixture::new(1, 128);
        let [holder] = fixture.submit_parts(0, 5);
        fixture.now += hold_time;
        fixture.submit_parts::<100>(0, 9);
        let [oldest] = fixture.submit_parts(0, 1);
        fixture.remove_request(holder);
        assert_eq!(fixture.get_decision(oldest).is_some(), is_oldest_first);
    }
}
