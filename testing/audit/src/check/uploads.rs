//! P2, P6 and P9 within one multipart upload: which body wins, and how the upload ends.

use std::collections::{BTreeMap, BTreeSet};

use super::Promise::{P2, P6, P9};
use super::Report;
use super::durability::{can_attempt_be_lost, has_quorum, list_state_losses};
use crate::READ_QUORUM;
use crate::history::{Call, Event, Request, Time};

/// A key remembers this many completed uploads.
const COMPLETION_LOG_LENGTH: usize = 16;

pub fn check_uploads(events: &[Event], calls: &[&Call], report: &mut Report) {
    let mut calls_by_key = BTreeMap::<_, Vec<_>>::new();
    let mut calls_by_upload = BTreeMap::<_, Vec<_>>::new();
    let mut seen_etags = BTreeSet::new();
    for &call in calls {
        calls_by_key.entry(&call.key).or_default().push(call);
        if let Some(id) = call.request.get_upload_id() {
            calls_by_upload.entry((&call.key, id)).or_default().push(call);
        }
        seen_etags
            .extend(call.reply.entries.iter().map(|entry| &entry.etag).chain(&call.reply.etag));
    }
    for ((key, _), calls) in &calls_by_upload {
        let upload = Upload { events, calls, key_calls: &calls_by_key[key] };
        report.check_rule(
            P6,
            "an upload ends in one way",
            upload.count_endings(&seen_etags) <= 1,
            calls,
        );
        for call in calls {
            upload.check_call(call, report);
            upload.compare_with_listings(call, report);
        }
    }
}

struct Upload<'a> {
    events: &'a [Event],
    calls: &'a [&'a Call],
    key_calls: &'a [&'a Call],
}

impl Upload<'_> {
    fn check_call(&self, call: &Call, report: &mut Report) {
        let evidence = (call, "in", self.calls);
        match (&call.request, call.get_code()) {
            (Request::UploadPart { body, .. }, "OK") => {
                let is_valid = call.reply.etag.as_ref() == Some(&body.md5);
                report.check_rule(P2, "UploadPart returns its body's ETag", is_valid, call);
                report.check_rule(
                    P6,
                    "an ended upload stays ended",
                    !self.has_ended(call.start),
                    evidence,
                );
            }
            (Request::ListParts { .. }, "OK") => {
                report.check_rule(
                    P2,
                    "ListParts shows the last acknowledged bodies",
                    self.is_listing_current(call),
                    evidence,
                );
                report.check_rule(
                    P6,
                    "an ended upload stays ended",
                    !self.has_ended(call.start),
                    evidence,
                );
            }
            (Request::Complete { parts, .. }, "OK") => {
                // No part is acknowledged after the upload ends, so all acknowledgements count.
                let is_current = parts
                    .iter()
                    .zip(1..)
                    .all(|(part, number)| self.can_win(number, &part.md5, Time::MAX));
                report.check_rule(
                    P2,
                    "Complete publishes the last acknowledged bodies",
                    is_current,
                    evidence,
                );
            }
            (_, "InvalidPart") => {
                report.check_rule(
                    P9,
                    "InvalidPart means a replaced or lost part",
                    self.has_invalid_part(call),
                    evidence,
                );
            }
            (_, "NoSuchUpload") => {
                report.check_rule(
                    P9,
                    "NoSuchUpload means an ended upload",
                    self.can_be_absent(call),
                    evidence,
                );
            }
            _ => {}
        }
    }

    /// Unless a part or a disk has changed since, Complete accepts exactly what ListParts has shown.
    fn compare_with_listings(&self, complete: &Call, report: &mut Report) {
        let (Request::Complete { parts, .. }, "OK" | "InvalidPart") =
            (&complete.request, complete.get_code())
        else {
            return;
        };
        let is_current = |listing: &&&Call| {
            let mut attempts = (1..=parts.len() as u32).flat_map(|it| self.list_attempts(it));
            matches!(listing.request, Request::ListParts { .. })
                && listing.is_success()
                && listing.end < complete.start
                && attempts.all(|(it, _)| !it.is_outcome_unknown() && it.end < listing.start)
                && list_state_losses(self.events, &(listing.start..complete.end)).is_empty()
        };
        for listing in self.calls.iter().filter(is_current) {
            let is_listed = parts.iter().zip(1..).all(|(part, number)| {
                let mut entries = listing.reply.entries.iter();
                entries.any(|entry| entry.name == number.to_string() && entry.etag == part.md5)
            });
            report.check_rule(
                P9,
                "Complete accepts exactly the parts that ListParts shows",
                is_listed == complete.is_success(),
                (listing, complete),
            );
        }
    }

    /// Counts the distinct objects of this upload that any reply shows, and a successful Abort.
    fn count_endings(&self, seen_etags: &BTreeSet<&String>) -> usize {
        let etags = self.calls.iter().filter_map(|call| call.request.compute_object_etag());
        let published: BTreeSet<_> = etags.filter(|etag| seen_etags.contains(etag)).collect();
        let is_aborted = self
            .calls
            .iter()
            .any(|it| it.is_success() && matches!(it.request, Request::Abort { .. }));
        published.len() + usize::from(is_aborted)
    }

    fn has_ended(&self, time: Time) -> bool {
        self.calls.iter().any(|call| is_ending(call) && call.is_success() && call.end < time)
    }

    /// Returns the attempts that may have written the part `number`, each with the MD5 of its body.
    /// One that got 503 has not.
    fn list_attempts(&self, number: u32) -> impl Iterator<Item = (&Call, &str)> {
        self.calls.iter().filter_map(move |&call| match &call.request {
            Request::UploadPart { number: other, body, .. }
                if *other == number && self.may_have_written_part(call) =>
            {
                Some((call, body.md5.as_str()))
            }
            _ => None,
        })
    }

    /// Returns whether an attempt sent `md5`, and no other body was sent after that attempt had
    /// ended and acknowledged before `time`. The attempt itself may have got 500.
    fn can_win(&self, number: u32, md5: &str, time: Time) -> bool {
        let is_superseded = |attempt: &Call| {
            self.list_attempts(number).any(|(other, other_md5)| {
                other_md5 != md5
                    && other.is_success()
                    && attempt.end < other.start
                    && other.end < time
            })
        };
        self.list_attempts(number)
            .any(|(attempt, sent_md5)| sent_md5 == md5 && !is_superseded(attempt))
    }

    fn is_listing_current(&self, listing: &Call) -> bool {
        let entries = &listing.reply.entries;
        let is_missing = |call: &&Call| match call.request {
            Request::UploadPart { number, .. } if call.is_success() && call.end < listing.start => {
                entries.iter().all(|entry| entry.name != number.to_string())
                    && !self.can_be_lost(number, listing)
            }
            _ => false,
        };
        !self.calls.iter().any(is_missing)
            && entries.iter().all(|entry| {
                entry
                    .name
                    .parse()
                    .is_ok_and(|number| self.can_win(number, &entry.etag, listing.start))
            })
    }

    fn can_be_lost(&self, number: u32, listing: &Call) -> bool {
        self.list_attempts(number).any(|(attempt, md5)| {
            attempt.start < listing.end
                && self.can_win(number, md5, listing.start)
                && can_attempt_be_lost(self.events, self.calls, attempt, listing.end)
        })
    }

    fn has_invalid_part(&self, complete: &Call) -> bool {
        complete.request.get_parts().iter().zip(1..).any(|(part, number)| {
            let acknowledged = self.list_attempts(number).filter(|&(attempt, md5)| {
                md5 == part.md5 && attempt.is_success() && attempt.end < complete.start
            });
            let Some(start) = acknowledged.map(|(attempt, _)| attempt.start).max() else {
                return true;
            };
            let is_replaced = self.list_attempts(number).any(|(other, md5)| {
                md5 != part.md5 && start < other.end && other.start < complete.end
            });
            // A part on 9 disks does not survive the loss of 2 of them.
            let is_lost = complete.files.as_ref().is_some_and(|files| {
                files.part_holders.get(number as usize - 1).is_some_and(|holders| {
                    holders.len() < READ_QUORUM
                        && has_quorum(self.events, holders, start..files.end)
                })
            });
            is_replaced || is_lost
        })
    }

    fn can_be_absent(&self, call: &Call) -> bool {
        let earlier = self
            .key_calls
            .iter()
            .filter(|other| other.start < call.end && other.get_effect_deadline().is_some());
        let is_complete = |call: &Call| matches!(call.request, Request::Complete { .. });
        let can_be_forgotten =
            earlier.clone().filter(|other| is_complete(other)).count() > COMPLETION_LOG_LENGTH;
        earlier.clone().any(|other| {
            // A Complete that repeats the one that ended the upload gets the same answer.
            let is_repeated =
                is_complete(call) && other.request == call.request && !can_be_forgotten;
            let is_same_upload = other.request.get_upload_id() == call.request.get_upload_id();
            other.request == Request::DeleteBucket
                || is_same_upload && is_ending(other) && !is_repeated
        })
    }

    /// A part may learn only after its commits that its upload has ended, or its bucket was deleted.
    fn may_have_written_part(&self, part: &Call) -> bool {
        part.get_effect_deadline().is_some()
            || matches!(part.get_code(), "NoSuchUpload" | "NoSuchBucket")
                && !self.was_bucket_deleted(part.start)
    }

    /// A deletion that precedes every call of the upload may be that of an earlier bucket.
    fn was_bucket_deleted(&self, time: Time) -> bool {
        self.key_calls.iter().any(|deletion| {
            deletion.request == Request::DeleteBucket
                && deletion.is_success()
                && deletion.end < time
                && self.calls.iter().any(|call| call.start < deletion.start)
        })
    }
}

fn is_ending(call: &Call) -> bool {
    matches!(call.request, Request::Complete { .. } | Request::Abort { .. })
}
