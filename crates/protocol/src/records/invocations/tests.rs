//! Which requests count as repeats, and how long their answers last.

use barrow_types::encoding::encode_value;
use barrow_types::{ETag, Timestamp};

use super::answers::FULL_ANSWER_COUNT;
use super::{
    ANSWER_LIFETIME, Attempt, Effect, IdReuse, Invocation, InvocationLog, MAX_ANSWER_COUNT,
};
use crate::records::key::{KeyError, PublishedObject};

const START_SECOND: u64 = 1_800_000_000;

fn create_request(id: usize, (number, second): (u32, u64), nonce: u32) -> Invocation {
    let attempt = Attempt::new(Some(number), Timestamp((START_SECOND + second) * 1000), nonce);
    Invocation { attempt: Some(attempt), ..Invocation::from_identity(&id) }
}

#[test]
fn equal_id_is_a_new_call_only_if_a_forking_sdk_has_signed_its_number_again() {
    let expired_second = 6 + ANSWER_LIFETIME.as_secs();
    for (logged, request, expected_for_forking_sdk, expected_for_others) in [
        ((1, 5), (1, 5), true, true),
        ((2, 5), (2, 5), true, true),
        ((1, 5), (2, 5), true, true),
        ((1, 5), (3, 60), true, true),
        ((1, 600), (2, 5), true, true),
        ((2, 5), (1, 4), true, true),
        ((2, 5), (1, 5), true, true),
        ((2, 5), (1, 6), true, true),
        ((0, 5), (0, 9), true, true),
        ((1, 5), (2, 4), true, true),
        ((0, 5), (1, 5), true, true),
        ((1, 5), (1, 6), false, true),
        ((1, 5), (1, 4), false, true),
        ((1, 5), (2, expired_second), false, false),
    ] {
        let mut log = InvocationLog::default();
        log.add_entry(create_request(0, logged, 1), ());
        for (id_reuse, is_match) in [
            (IdReuse::AfterFork, expected_for_forking_sdk),
            (IdReuse::Never, expected_for_others),
            (IdReuse::Unknown, expected_for_others),
        ] {
            let find_ambiguity = |attempt, nonce| {
                let request = Invocation { id_reuse, ..create_request(0, attempt, nonce) };
                log.iterate_matches(request).next().map(|entry| entry.is_ambiguous)
            };
            assert_eq!(find_ambiguity(logged, 1), Some(false));
            let expected = is_match.then_some(id_reuse != IdReuse::Never);
            assert_eq!(find_ambiguity(request, 2), expected, "{id_reuse:?} {request:?} {logged:?}");
        }
    }
}

#[test]
fn answers_are_removed_after_their_lifetime() {
    let (mut log, lifetime) = (InvocationLog::default(), ANSWER_LIFETIME.as_secs());
    log.add_entry(Invocation::from_identity(&0_usize), ());
    log.add_entry(create_request(1, (1, 0), 0), ());
    log.add_entry(create_request(2, (1, lifetime), 0), ());
    assert!((0..2).all(|id| log.find_entry(create_request(id, (2, lifetime), 1)).is_some()));
    log.add_entry(create_request(3, (1, lifetime + 1), 0), ());
    assert_eq!(log.get_entry_count(), 2);
}

#[test]
fn log_of_a_hot_key_is_bounded_and_keeps_the_answers_to_retries() {
    let (etag, modified) =
        (ETag { md5: [7; 16], part_count: None }, Timestamp(START_SECOND * 1000));
    let object = PublishedObject { size: 1 << 20, etag, checksum: None, modified, version: None };
    let (mut log, answer) = (InvocationLog::default(), Ok(Effect::Published(object)));
    let last_id = 3 * MAX_ANSWER_COUNT;
    log.record_answer(create_request(0, (2, 1), 0), &answer);
    for id in 1..=last_id {
        log.record_answer(create_request(id, (1, 2), 0), &answer);
    }
    assert!(encode_value(&log).len() < 28 << 10);

    let abridged = Some(Err(KeyError::AlreadyPublished(etag.into())));
    let get_answer = |request| log.find_answer(request).map(|entry| entry.answer);
    let find_answer = |age| get_answer(create_request(last_id - age, (2, 3), 1));
    assert_eq!(find_answer(FULL_ANSWER_COUNT - 1), Some(answer));
    assert_eq!(find_answer(1000), abridged);
    assert_eq!(get_answer(create_request(0, (1, 0), 1)), abridged);
}

#[test]
fn answers_to_retries_displace_none_of_the_newest_answers() {
    let mut log = InvocationLog::default();
    let first_id = 2 * MAX_ANSWER_COUNT;
    (0..first_id).for_each(|id| log.add_entry(create_request(id, (2, 0), 0), ()));
    let mut newest_ids = first_id..first_id + MAX_ANSWER_COUNT;
    newest_ids.clone().for_each(|id| log.add_entry(create_request(id, (1, 0), 0), ()));
    assert!(newest_ids.all(|id| log.find_entry(create_request(id, (2, 1), 1)).is_some()));
    assert_eq!(log.get_entry_count(), MAX_ANSWER_COUNT * 3 / 2);
}
