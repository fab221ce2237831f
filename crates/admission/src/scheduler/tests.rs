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
        let part = Some((UploadId { number: 1, nonce: upload }, part));
        let delay = self.delay.clone();
        let predict_delay = Arc::new(move |body_count| match *delay.lock() {
            Some(delay) if set == 0 => delay + Duration::from_secs(body_count),
            _ => Duration::ZERO,
        });
        let set = SetId(set);
        let request =
            Request { set, part, attempt, timeout: None, size: 1, node_count: 1, predict_delay };
        self.scheduler.submit_request(request, self.now)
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
    let others: [Ticket; 16] = fixture.submit_parts(0, 1);
    fixture.scheduler.record_slow_upload(UploadId { number: 1, nonce: 2 }, fixture.now);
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
fn retry_of_an_older_upload_has_a_higher_delay_limit() {
    let mut fixture = Fixture::new(8, 64);
    fixture.poll_with_delay(9);
    let tickets = [4, 3, 2, 1].map(|upload| fixture.submit_attempt(0, upload, 1, 2));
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
