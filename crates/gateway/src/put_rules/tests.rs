//! Interleavings of the attempts of PutObjects and deletions on one record.

use barrow_protocol::records::{
    Attempt, CompletionEpoch, ETagPattern, Invocation, KeyError, KeyRecord, MAX_ANSWER_COUNT,
    PublishedObject, WriteConditions, WritePolicy,
};
use barrow_types::{ETag, NodeId, ObjectData, ObjectKey, Timestamp, UploadId};

use super::{PutAttempt, PutView};
use crate::requests::PutRequest;

fn create_request(invocation: Option<u64>) -> PutRequest {
    PutRequest {
        invocation: invocation.map(|id| Invocation {
            attempt: Some(Attempt::new(None, Timestamp(0), 0)),
            ..Invocation::from_identity(&id)
        }),
        ..PutRequest::new(ObjectKey::new("bucket", "key"))
    }
}

fn require_absence(mut request: PutRequest) -> PutRequest {
    request.conditions.if_none_match = Some(ETagPattern::Any);
    request
}

/// An attempt between its two swaps.
#[derive(Clone)]
struct StartedPut {
    request: PutRequest,
    body: PublishedObject,
    upload: Option<(UploadId, CompletionEpoch)>,
}

/// `time` must be unique, since it is the nonce too.
fn begin_put(
    record: &mut KeyRecord,
    request: &PutRequest,
    content: u8,
    time: u64,
) -> Result<StartedPut, KeyError> {
    let initiated = Timestamp(time);
    let attempt = PutAttempt { nonce: time, initiated, gateway: NodeId(0), size: 1 };
    let etag = ETag { md5: [content; 16], part_count: None };
    let body =
        PublishedObject { size: 1, etag, checksum: None, modified: initiated, version: None };
    Ok(StartedPut {
        upload: request.begin_attempt(record, attempt)?,
        request: request.clone(),
        body,
    })
}

fn finish_put(record: &mut KeyRecord, put: StartedPut) -> Result<PublishedObject, KeyError> {
    finish_put_with_view(record, put, &PutView::default())
}

fn finish_put_with_view(
    record: &mut KeyRecord,
    put: StartedPut,
    view: &PutView,
) -> Result<PublishedObject, KeyError> {
    let StartedPut { request, body, upload } = put;
    let Some((id, epoch)) = upload else { return request.confirm_repeat(record, &body) };
    let data = ObjectData::Inline(Default::default());
    let object = body.into_info(id, request.attributes.clone(), data);
    let policy = &WritePolicy { now: Timestamp(60_000), ..Default::default() };
    request.publish_attempt(record, epoch, object, policy, view)
}

fn run_put(
    record: &mut KeyRecord,
    request: &PutRequest,
    content: u8,
    time: u64,
) -> Result<PublishedObject, KeyError> {
    let put = begin_put(record, request, content, time)?;
    finish_put(record, put)
}

fn get_content(record: &KeyRecord) -> Option<u8> {
    record.get_object().map(|object| object.etag.md5[0])
}

#[test]
fn attempt_that_began_before_its_retry_does_not_replace_a_later_write() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &create_request(Some(1)));
    let delayed = begin_put(record, request, 1, 10)?;
    let answer = run_put(record, request, 1, 11)?;
    run_put(record, &create_request(None), 2, 12)?;

    assert_eq!(finish_put(record, delayed), Ok(answer));
    assert_eq!(get_content(record), Some(2));
    Ok(())
}

#[test]
fn key_remembers_its_last_invocations() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &create_request(Some(0)));
    let answer = run_put(record, request, 1, 0)?;
    for index in 1..MAX_ANSWER_COUNT as u64 {
        run_put(record, &create_request(Some(index)), 2, index)?;
        assert_eq!(run_put(record, request, 1, 0).as_ref(), Ok(&answer));
    }
    assert_eq!(run_put(record, request, 3, 0), Err(KeyError::InvocationReused));
    assert_eq!(get_content(record), Some(2));

    run_put(record, &create_request(Some(5000)), 2, 5000)?;
    assert_eq!(record.find_answer(request.invocation), None);
    Ok(())
}

#[test]
fn refused_invocation_stays_refused() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &require_absence(create_request(Some(1))));
    let delayed = begin_put(record, request, 1, 10)?;
    run_put(record, &create_request(None), 2, 11)?;
    assert_eq!(run_put(record, request, 1, 12), Err(KeyError::PreconditionFailed));
    record.delete_object(&WriteConditions::default())?;

    assert_eq!(finish_put(record, delayed), Err(KeyError::PreconditionFailed));
    assert_eq!(run_put(record, request, 1, 13), Err(KeyError::PreconditionFailed));
    assert_eq!(get_content(record), None);
    Ok(())
}

#[test]
fn other_content_under_a_used_id_is_neither_stored_nor_acknowledged() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &create_request(Some(1)));
    run_put(record, request, 1, 10)?;
    assert_eq!(run_put(record, request, 2, 11), Err(KeyError::InvocationReused));
    assert_eq!(get_content(record), Some(1));
    Ok(())
}

#[test]
fn object_is_replaced_as_identical_only_after_a_comparison_with_its_bytes() -> Result<(), KeyError>
{
    let record = &mut KeyRecord::default();
    let request =
        &PutRequest { replaces_identical_object: true, ..require_absence(create_request(None)) };
    let concurrent = begin_put(record, request, 1, 10)?;
    let first = run_put(record, request, 1, 11)?;
    assert_eq!(run_put(record, request, 2, 12), Err(KeyError::PreconditionFailed));
    assert_eq!(finish_put(record, concurrent.clone()), Err(KeyError::ViewOutdated));

    let compared = record.get_object().unwrap().upload_id;
    let [different, equal] = [false, true]
        .map(|is_equal| PutView { comparison: Some((compared, is_equal)), ..Default::default() });
    let repeat = begin_put(record, request, 1, 13)?;
    let result = finish_put_with_view(record, concurrent.clone(), &different);
    assert_eq!(result, Err(KeyError::PreconditionFailed));
    assert!(finish_put_with_view(record, concurrent, &equal)?.modified > first.modified);
    finish_put_with_view(record, repeat, &equal)?;

    // A key with the `overwrite` right may have stored other bytes with the same MD5.
    let overtaken = begin_put(record, request, 1, 14)?;
    run_put(record, &create_request(None), 1, 15)?;
    assert_eq!(finish_put_with_view(record, overtaken, &equal), Err(KeyError::ViewOutdated));
    Ok(())
}

#[test]
fn modification_time_is_the_initiation_or_the_next_second() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &create_request(None));
    let early = begin_put(record, request, 1, 10)?;
    assert_eq!(run_put(record, request, 2, 20)?.modified, Timestamp(20));
    assert_eq!(finish_put(record, early)?.modified, Timestamp(1000));
    assert_eq!(get_content(record), Some(1));
    Ok(())
}

#[test]
fn object_is_later_than_a_deleted_predecessor() -> Result<(), KeyError> {
    let (record, request) = (&mut KeyRecord::default(), &create_request(None));
    let early = begin_put(record, request, 1, 10)?;
    run_put(record, request, 2, 3500)?;
    record.delete_object(&WriteConditions::default())?;
    assert_eq!(finish_put(record, early)?.modified, Timestamp(4000));
    Ok(())
}
