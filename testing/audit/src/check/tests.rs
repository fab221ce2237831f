//! Each rule must reject a history that differs from a valid one in a single wrong answer.

use super::check_events;
use super::keys::compute_crc;
use crate::history::*;

const UPLOAD_ID: &str = "1";

/// Builds a history of sequential calls on one key.
#[derive(Clone, Default)]
struct HistoryBuilder(Vec<Event>);

impl HistoryBuilder {
    fn get_time(&self) -> Time {
        10 * self.0.len() as Time
    }

    fn with_event(&self, event: Event) -> Self {
        Self([&self.0[..], &[event]].concat())
    }

    /// Adds a call that succeeds with the right ETag, unless `change` alters it.
    fn with_changed_call(&self, request: Request, change: impl FnOnce(&mut Call)) -> Self {
        let part_etag = request.get_parts().first().map(|part| part.md5.clone());
        let reply = Reply { etag: request.compute_object_etag().or(part_etag), ..Reply::default() };
        let (start, key) = (self.get_time(), get_key());
        let mut call = Call {
            start,
            end: start + 1,
            node: 0,
            key,
            request,
            reply,
            needs_answer: false,
            files: None,
        };
        change(&mut call);
        self.with_event(Event::Call(call.into()))
    }

    fn with_call(&self, request: Request) -> Self {
        self.with_changed_call(request, |_| {})
    }

    fn with_reply(&self, request: Request, reply: Reply) -> Self {
        self.with_changed_call(request, |call| call.reply = reply)
    }

    fn with_error(&self, request: Request, code: &str) -> Self {
        self.with_reply(request, build_error(code))
    }

    fn with_files(&self, request: Request, holder_count: usize) -> Self {
        self.with_changed_call(request, |call| {
            call.files = Some(build_files(call.end, holder_count))
        })
    }

    fn with_state_loss(&self, nodes: impl IntoIterator<Item = usize>) -> Self {
        let period = self.get_time()..self.get_time() + 1;
        self.with_event(Event::StateLoss { period, nodes: nodes.into_iter().collect() })
    }

    #[track_caller]
    fn assert_valid(&self) {
        assert_eq!(check_events(&self.0).list_violated_rules(), []);
    }

    #[track_caller]
    fn assert_violation(&self, expected_rule: &str) {
        let rules = check_events(&self.0).list_violated_rules();
        assert!(rules.iter().any(|(_, rule)| rule.contains(expected_rule)), "violated: {rules:?}");
    }
}

fn get_key() -> barrow_types::ObjectKey {
    barrow_types::ObjectKey::new(BUCKET, "key")
}

fn build_body(seed: u64) -> Body {
    Body::new(seed, 100)
}

fn build_put(seed: u64, condition: Option<Condition>) -> Request {
    Request::Put { body: build_body(seed), condition }
}

fn build_part(seed: u64) -> Request {
    Request::UploadPart { upload_id: UPLOAD_ID.into(), number: 1, body: build_body(seed) }
}

fn build_complete(seed: u64) -> Request {
    Request::Complete {
        upload_id: UPLOAD_ID.into(),
        parts: vec![build_body(seed)],
        condition: None,
    }
}

fn build_abort() -> Request {
    Request::Abort { upload_id: UPLOAD_ID.into() }
}

fn build_error(code: &str) -> Reply {
    Reply { error: Some(Failure { code: code.into(), message: String::new() }), ..Reply::default() }
}

fn build_object_reply(seed: u64) -> Reply {
    let crc = Some(compute_crc(&[build_body(seed)], 0, 100));
    Reply { etag: Some(build_body(seed).md5), size: Some(100), crc, ..Reply::default() }
}

fn build_listing(name: &str, seed: u64) -> Reply {
    let entry = ListEntry { name: name.into(), etag: build_body(seed).md5, size: 100 };
    Reply { entries: vec![entry], ..Reply::default() }
}

fn build_files(end: Time, holder_count: usize) -> Files {
    let holders: Nodes = (0..holder_count).collect();
    Files { end, part_holders: vec![holders.clone()], object_holders: holders }
}

#[test]
fn acknowledgement_needs_9_holders() {
    let history = HistoryBuilder::default();
    history.with_files(build_part(1), 8).assert_violation("acknowledged part");
    let history = history.with_files(build_part(1), 9);
    history.with_files(build_complete(1), 9).assert_valid();
    history.with_files(build_complete(1), 8).assert_violation("manifest");
    // A loss before the request explains nothing.
    history.with_state_loss([8]).with_files(build_complete(1), 8).assert_violation("manifest");
}

#[test]
fn earlier_body_never_wins() {
    let list_parts = || Request::ListParts { upload_id: UPLOAD_ID.into() };
    let empty = HistoryBuilder::default();
    for first in [empty.with_call(build_part(1)), empty.with_error(build_part(1), "Timeout")] {
        let history = first.with_call(build_part(2));
        history
            .with_reply(list_parts(), build_listing("1", 2))
            .with_call(build_complete(2))
            .assert_valid();
        history.with_reply(list_parts(), build_listing("1", 1)).assert_violation("ListParts");
        history.with_call(list_parts()).assert_violation("ListParts");
        history.with_call(build_complete(1)).assert_violation("Complete publishes");
        history.with_error(build_complete(1), "InvalidPart").assert_valid();
        history.with_error(build_complete(2), "InvalidPart").assert_violation("InvalidPart");
    }
    empty.with_reply(build_part(1), build_object_reply(2)).assert_violation("body's ETag");
}

#[test]
fn listing_omits_exactly_the_lost_parts() {
    let list_parts = || Request::ListParts { upload_id: UPLOAD_ID.into() };
    let empty = HistoryBuilder::default();
    let with_part = |holder_count| empty.with_files(build_part(1), holder_count);
    let recovery = Event::Recovery { period: 10..11, is_healthy: true };
    for intact in [
        with_part(9),
        with_part(10).with_state_loss([7, 8]),
        with_part(9).with_state_loss([8, 9, 10, 11]),
        with_part(9).with_event(recovery).with_state_loss([7, 8]),
        with_part(9).with_files(build_part(2), 12).with_state_loss([7, 8]),
        empty.with_state_loss([7, 8]).with_files(build_part(1), 9),
    ] {
        intact.with_call(list_parts()).assert_violation("last acknowledged bodies");
    }
    let lost = with_part(9).with_state_loss([7, 8]);
    let refuse_call = |call: &mut Call| {
        (call.reply, call.files) = (build_error("InvalidPart"), Some(build_files(call.end, 7)))
    };
    let omitted = lost.with_call(list_parts());
    omitted.with_changed_call(build_complete(1), refuse_call).assert_valid();
    omitted.with_call(build_complete(1)).assert_violation("accepts exactly");
    lost.with_reply(list_parts(), build_listing("1", 1))
        .with_changed_call(build_complete(1), refuse_call)
        .assert_violation("accepts exactly");
}

#[test]
fn upload_ends_once() {
    let open = HistoryBuilder::default().with_call(build_part(1));
    open.with_error(build_abort(), "NoSuchUpload").assert_violation("NoSuchUpload");
    let completed = open.with_call(build_complete(1));
    completed.with_call(build_complete(1)).with_error(build_abort(), "NoSuchUpload").assert_valid();
    completed.with_error(build_complete(1), "NoSuchUpload").assert_violation("NoSuchUpload");
    completed.with_call(build_abort()).assert_violation("one way");
    completed.with_call(build_complete(2)).assert_violation("one way");
    open.with_call(build_abort()).with_call(build_part(2)).assert_violation("stays ended");
}

#[test]
fn read_returns_one_whole_object() {
    let history = HistoryBuilder::default().with_call(build_put(1, None));
    let (right, other) = (build_object_reply(1), build_object_reply(2));
    let prefix =
        Reply { size: Some(40), crc: Some(compute_crc(&[build_body(1)], 0, 40)), ..right.clone() };
    let with_get = |reply| history.with_reply(Request::GET_WHOLE, reply);
    with_get(Reply { crc: other.crc, ..right.clone() }).assert_violation("GET");
    with_get(right).assert_valid();
    with_get(prefix.clone()).assert_violation("GET");
    let broken = Reply { error: build_error("Transport").error, ..prefix.clone() };
    with_get(broken.clone()).assert_valid();
    with_get(Reply { crc: other.crc, ..broken }).assert_violation("GET");
    history.with_reply(Request::Head, prefix).assert_violation("HEAD");
    history.with_reply(Request::List, build_listing("key2", 1)).assert_violation("listing");
    history.with_reply(build_put(3, None), other).assert_violation("object's ETag");
}

#[test]
fn stale_answer_is_not_linearizable() {
    let history =
        HistoryBuilder::default().with_call(build_put(1, None)).with_call(build_put(2, None));
    let put_if_match = |seed| build_put(3, Some(Condition::IfMatch(build_body(seed).md5)));
    history
        .with_reply(Request::List, build_listing("key", 2))
        .with_call(put_if_match(2))
        .assert_valid();
    let with_failed_put = |code| {
        history
            .with_error(build_put(3, None), code)
            .with_reply(Request::Head, build_object_reply(3))
    };
    with_failed_put("InternalError").assert_valid();
    for invalid_history in [
        with_failed_put("ServiceUnavailable"),
        history.with_reply(Request::GET_WHOLE, build_object_reply(1)),
        history.with_error(Request::GET_WHOLE, "NoSuchKey"),
        history.with_error(Request::Head, "NotFound"),
        history.with_call(Request::List),
        history.with_call(put_if_match(1)),
        history.with_error(put_if_match(2), "PreconditionFailed"),
        history.with_call(build_put(3, Some(Condition::IfNoneMatch))),
        history.with_call(Request::DeleteBucket),
        history.with_call(Request::Delete).with_error(Request::DeleteBucket, "BucketNotEmpty"),
    ] {
        invalid_history.assert_violation("linearizable");
    }
}

#[test]
fn object_survives_with_8_holders() {
    let with_object_loss = |history: HistoryBuilder| {
        let history = history.with_state_loss([7, 8]);
        let files = build_files(history.get_time(), 7);
        history.with_event(Event::ObjectLoss(ObjectFiles {
            key: get_key(),
            etag: build_body(1).md5,
            files,
        }))
    };
    let with_put =
        |holder_count| HistoryBuilder::default().with_files(build_put(1, None), holder_count);
    with_object_loss(with_put(9)).assert_valid();
    with_object_loss(with_put(10)).assert_violation("lost only");
    let recovery = Event::Recovery { period: 10..11, is_healthy: true };
    with_object_loss(with_put(9).with_event(recovery)).assert_violation("lost only");
}

#[test]
fn recorded_holder_is_excused_only_by_its_own_later_state_loss() {
    let with_sample = |history: HistoryBuilder| {
        let files = build_files(history.get_time(), 11);
        let object = ObjectFiles { key: get_key(), etag: build_body(1).md5, files };
        history.with_event(Event::SampledHolders { object, recorded: (0..12).collect() })
    };
    let (rule, put) = ("a recorded holder has", build_put(1, None));
    let history = HistoryBuilder::default().with_call(put.clone());
    with_sample(history.with_state_loss([11])).assert_valid();
    with_sample(history.with_state_loss([10])).assert_violation(rule);
    let recovery = Event::Recovery { period: 20..21, is_healthy: true };
    with_sample(history.with_state_loss([11]).with_event(recovery)).assert_violation(rule);
    with_sample(HistoryBuilder::default().with_state_loss([11]).with_call(put))
        .assert_violation(rule);
}

#[test]
fn cluster_answers_and_recovers() {
    let history = HistoryBuilder::default();
    history.with_error(Request::GET_WHOLE, "ServiceUnavailable").assert_valid();
    let refuse_call = |call: &mut Call| {
        (call.reply, call.needs_answer) = (build_error("ServiceUnavailable"), true)
    };
    history.with_changed_call(Request::GET_WHOLE, refuse_call).assert_violation("8 holders");
    history.with_error(Request::GET_WHOLE, "AccessDenied").assert_violation("error code");
    history
        .with_event(Event::Recovery { period: 0..1, is_healthy: false })
        .assert_violation("12 holders");
    history
        .with_event(Event::Crash { node: 0, message: String::new() })
        .assert_violation("crashes");
}

#[test]
fn status_never_hides_lost_redundancy() {
    let with_status = |status| HistoryBuilder::default().with_event(Event::Status(status));
    let degraded = || Status {
        exit_code: 1,
        degraded_objects: 1,
        incomplete_keys: vec!["key".into()],
        ..Status::default()
    };
    with_status(degraded()).assert_valid();
    with_status(Status { degraded_objects: 0, ..degraded() }).assert_violation("counted");
    for invalid_history in [
        Status { exit_code: 0, ..degraded() },
        Status { has_lost_object: true, ..degraded() },
        Status { stopped_node_count: 4, ..degraded() },
        Status { stopped_node_count: 1, ..Status::default() },
    ] {
        with_status(invalid_history).assert_violation("exit status");
    }
}

#[test]
fn overloaded_node_keeps_its_bounds() {
    let with_overload = |change: fn(&mut Overload)| {
        let attempts = [(Some(1..3), "OK"), (Some(4..6), "OK"), (None, "SlowDown")].map(
            |(body_period, code)| OverloadAttempt { period: 0..9, body_period, code: code.into() },
        );
        let mut overload = Overload {
            permits: 1,
            peak_permits: 1,
            attempts: attempts.into(),
            ..Overload::default()
        };
        change(&mut overload);
        HistoryBuilder::default().with_event(Event::Overload(overload))
    };
    with_overload(|_| {}).assert_valid();
    with_overload(|it| it.attempts[2].body_period = Some(7..8)).assert_violation("SlowDown");
    with_overload(|it| it.attempts[2].code = "Transport".into()).assert_violation("SlowDown");
    with_overload(|it| it.attempts[2].period.end = 30 * SECOND).assert_violation("timeout");
    with_overload(|it| it.attempts[1].body_period = Some(2..6)).assert_violation("permits");
    with_overload(|it| it.peak_queue_depth = 1).assert_violation("peak");
}

#[test]
fn history_without_the_required_cases_fails() {
    assert!(check_events(&[]).require_success().is_err());
}

#[test]
fn open_upload_may_lose_a_part_only_with_its_holders() {
    let add_loss = |history: HistoryBuilder| {
        history
            .with_event(Event::UploadLoss { time: history.get_time(), upload_id: UPLOAD_ID.into() })
    };
    let history = HistoryBuilder::default().with_files(build_part(1), 11);
    add_loss(history.with_state_loss(0..4)).assert_valid();
    add_loss(history.with_state_loss(0..3)).assert_violation("a part is lost only");
    let replaced = history.with_error(build_part(2), "InternalError");
    add_loss(replaced.with_state_loss(0..2)).assert_valid();
    add_loss(replaced.with_state_loss(0..1)).assert_violation("a part is lost only");
    let fail_first_attempt = |code| HistoryBuilder::default().with_error(build_part(1), code);
    add_loss(fail_first_attempt("InternalError")).assert_valid();
    add_loss(fail_first_attempt("SlowDown")).assert_violation("a part is lost only");
}

#[test]
fn each_version_needs_one_copy_and_one_event_in_order() {
    let build_history = |copies: &str, events: &str| {
        let list_ids = |text: &str| Vec::from_iter(text.chars().map(String::from));
        let build_event = |id: String| ReceivedEvent {
            name: "ObjectCreated:Put".into(),
            sequencer: id.clone(),
            version_id: id,
        };
        HistoryBuilder::default().with_event(Event::Deliveries(KeyDeliveries {
            key: "master".into(),
            versions: list_ids("123"),
            copies: list_ids(copies),
            events: list_ids(events).into_iter().map(build_event).collect(),
        }))
    };
    build_history("123", "12123").assert_valid();
    for copies in ["13", "1223", "132"] {
        build_history(copies, "123").assert_violation("copied once");
    }
    build_history("123", "13").assert_violation("one event");
    build_history("123", "132").assert_violation("in order");
}
