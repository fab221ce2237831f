//! P5 and P9: every read returns the bytes of one write, and every key is linearizable.

use std::collections::{BTreeMap, BTreeSet};

use barrow_linearizability::{ContentId, Effect, History, KeyState};
use barrow_types::ObjectKey;

use super::Promise::{P5, P9};
use super::Report;
use crate::history::{BUCKET, Body, Call, Condition, Request, create_hasher};

/// The objects that clients tried to publish, by key and ETag.
struct Objects<'a>(BTreeMap<(&'a ObjectKey, String), (ContentId, &'a [Body])>);

/// Stands for every ETag that no client wrote.
const FOREIGN_CONTENT: ContentId = 0;

impl<'a> Objects<'a> {
    fn new(calls: &[&'a Call]) -> Self {
        let describe_write = |(call, id): (&&'a Call, _)| {
            Some(((&call.key, call.request.compute_object_etag()?), (id, call.request.get_parts())))
        };
        Self(calls.iter().zip(FOREIGN_CONTENT + 1..).filter_map(describe_write).collect())
    }

    fn find_object(&self, key: &'a ObjectKey, etag: &str) -> (ContentId, &'a [Body]) {
        self.0.get(&(key, etag.to_owned())).copied().unwrap_or((FOREIGN_CONTENT, &[]))
    }

    fn has_size(&self, key: &ObjectKey, etag: &str, size: Option<u64>) -> bool {
        let (id, parts) = self.find_object(key, etag);
        id != FOREIGN_CONTENT && size == Some(parts.iter().map(|part| part.size).sum())
    }
}

pub fn check_keys(calls: &[&Call], report: &mut Report) {
    let objects = Objects::new(calls);
    let keys: BTreeSet<_> =
        calls.iter().filter(|it| it.request != Request::List).map(|it| &it.key).collect();
    let mut histories: BTreeMap<_, _> =
        keys.into_iter().map(|key| (key, create_history(key))).collect();
    for call in calls {
        check_content(call, &objects, report);
        report.check_rule(P9, "the error code fits the request", has_valid_code(call), call);
        if call.request == Request::List {
            record_listing(call, &objects, &mut histories);
        } else if let Some(effect) = get_effect(call, &objects)
            && let Some(history) = histories.get_mut(&call.key)
        {
            let end = call.get_effect_deadline().unwrap_or(call.end);
            history.record_effect(&call.key, effect, call.start, end);
        }
    }
    for history in histories.values() {
        let result = history.check_linearizability();
        report.check_rule(P9, "the history of a key is linearizable", result.is_ok(), result);
    }
}

fn create_history(key: &ObjectKey) -> History {
    let mut history = History::default();
    if key.bucket != BUCKET {
        history.record_effect(key, Effect::DeleteBucket, -2, -1);
    }
    history
}

/// A listing reads every key under its prefix, also those that it omits.
fn record_listing(call: &Call, objects: &Objects, histories: &mut BTreeMap<&ObjectKey, History>) {
    if !call.is_success() {
        return;
    }
    let etags: BTreeMap<_, _> = call.reply.entries.iter().map(|it| (&it.name, &it.etag)).collect();
    for (key, history) in histories.range_mut::<ObjectKey, _>(&call.key..) {
        if key.bucket != call.key.bucket || !key.key.starts_with(&call.key.key) {
            break;
        }
        let content = etags.get(&key.key).map(|etag| objects.find_object(key, etag).0);
        history.record_effect(key, Effect::Read(content), call.start, call.end);
    }
}

/// Returns what `call` did to its key or learned of it.
fn get_effect(call: &Call, objects: &Objects) -> Option<Effect> {
    let get_id = |etag: &str| objects.find_object(&call.key, etag).0;
    let may_take_effect = call.get_effect_deadline().is_some();
    match (&call.request, call.get_code()) {
        (_, "NoSuchBucket") => Some(Effect::Confirm(KeyState::NoBucket)),
        (_, "NoSuchKey" | "NotFound") => Some(Effect::Read(None)),
        (_, "BucketNotEmpty") => Some(Effect::Exclude(KeyState::NoObject)),
        (Request::Get { .. } | Request::Head, _) => {
            Some(Effect::Read(Some(get_id(call.reply.etag.as_ref()?))))
        }
        (Request::Put { condition, .. } | Request::Complete { condition, .. }, code) => {
            let required = condition.as_ref().map(|condition| match condition {
                Condition::IfNoneMatch => KeyState::NoObject,
                Condition::IfMatch(etag) => KeyState::Object(get_id(etag)),
            });
            if code == "PreconditionFailed" {
                return required.map(Effect::Exclude);
            }
            let content = get_id(&call.request.compute_object_etag()?);
            may_take_effect.then_some(Effect::Write { content, required })
        }
        (Request::Delete, _) => may_take_effect.then_some(Effect::Delete),
        (Request::CreateBucket, _) => may_take_effect.then_some(Effect::CreateBucket),
        (Request::DeleteBucket, _) => may_take_effect.then_some(Effect::DeleteBucket),
        _ => None,
    }
}

fn has_valid_code(call: &Call) -> bool {
    use Request::{Complete, DeleteBucket, Get, Head, Put};
    match (call.get_code(), &call.request) {
        ("OK", _)
        | ("NoSuchKey", Get { .. })
        | ("InvalidRange", Get { range: Some(_) })
        | ("NotFound", Head)
        | ("InvalidPart", Complete { .. })
        | ("BucketNotEmpty", DeleteBucket) => true,
        (
            "PreconditionFailed" | "NoSuchKey",
            Put { condition, .. } | Complete { condition, .. },
        ) => condition.is_some(),
        ("NoSuchBucket", _) => call.key.bucket != BUCKET,
        ("NoSuchUpload", request) => request.get_upload_id().is_some(),
        _ => call.is_retryable(),
    }
}

fn check_content(call: &Call, objects: &Objects, report: &mut Report) {
    let Call { key, request, reply, .. } = call;
    match (request, &reply.etag) {
        (Request::Get { range }, etag) if etag.is_some() || call.is_success() => {
            let (id, parts) = objects.find_object(key, etag.as_deref().unwrap_or_default());
            let object_size = parts.iter().map(|part| part.size).sum();
            let range = range.clone().unwrap_or(0..object_size);
            let (end, expected_end) =
                (range.start + reply.size.unwrap_or(0), range.end.min(object_size));
            // A response that breaks off must be a prefix of the right one.
            let is_exact = id != FOREIGN_CONTENT
                && (end == expected_end || end < expected_end && !call.is_success())
                && reply.crc == Some(compute_crc(parts, range.start, end));
            report.check_rule(P5, "GET returns the bytes of one object", is_exact, call);
        }
        (Request::Head, Some(etag)) => {
            report.check_rule(
                P5,
                "HEAD describes one object",
                objects.has_size(key, etag, reply.size),
                call,
            );
        }
        (Request::List, _) if call.is_success() => {
            let is_valid = reply.entries.is_sorted_by(|left, right| left.name < right.name)
                && reply.entries.iter().all(|entry| {
                    let listed_key = ObjectKey::new(&key.bucket, &entry.name);
                    entry.name.starts_with(&key.key)
                        && objects.has_size(&listed_key, &entry.etag, Some(entry.size))
                });
            report.check_rule(P5, "a listing describes objects in order", is_valid, call);
        }
        (Request::Put { .. } | Request::Complete { .. }, etag) if call.is_success() => {
            report.check_rule(
                P5,
                "a write returns its object's ETag",
                *etag == request.compute_object_etag(),
                call,
            );
        }
        _ => {}
    }
}

/// Hashes the bytes `start..end` of the object that consists of `parts`.
pub(super) fn compute_crc(parts: &[Body], start: u64, end: u64) -> u64 {
    let (mut hasher, mut offset) = (create_hasher(), 0);
    for part in parts {
        let [start, end] = [start, end].map(|bound| bound.saturating_sub(offset).min(part.size));
        hasher.update(&part.get_content().slice(start..end).to_bytes());
        offset += part.size;
    }
    hasher.finalize()
}
