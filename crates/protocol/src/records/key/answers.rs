//! Applies each call of an SDK to a key at most once, by the key's [invocation log].
//!
//! [invocation log]: crate::records::invocations

use barrow_types::{VersionId, mark_rare_branch};

use super::{Deletion, KeyError, KeyRecord};
use crate::records::invocations::{Answer, Effect, Invocation, LogMatch};

/// Every read transfers the record. The answer to an older copy names no source version.
const MAX_COPY_SOURCE_COUNT: usize = 16;

impl KeyRecord {
    /// Records that the copy which `invocation` has just published is one of the version `source`.
    pub fn record_copy_source(&mut self, invocation: Invocation, source: Option<VersionId>) {
        let sources = &mut self.optional.copy_sources;
        sources.retain(|(id, _)| *id != invocation.id);
        sources.extend(source.map(|source| (invocation.id, source.to_string())));
        sources.drain(..sources.len().saturating_sub(MAX_COPY_SOURCE_COUNT));
    }

    pub fn find_copy_source(&self, invocation: Invocation) -> Option<VersionId> {
        let mut sources = self.optional.copy_sources.iter();
        sources.find(|(id, _)| *id == invocation.id)?.1.parse().ok()
    }

    /// Returns the answer that `invocation` got, if the log retains it.
    ///
    /// An ambiguous request gets that answer only while the key is unchanged. Afterwards, neither
    /// repeating the answer nor applying the request is safe.
    pub fn find_answer(&self, invocation: Option<Invocation>) -> Option<Answer> {
        let entry = self.invocations.find_answer(invocation?)?;
        let is_valid = !entry.is_ambiguous || self.is_unchanged_since(&entry);
        Some(if is_valid { entry.answer } else { Err(KeyError::OutcomeForgotten) })
    }

    /// Returns whether the log has an answer to `invocation`, but the request may also be a new call.
    pub fn is_ambiguous(&self, invocation: Option<Invocation>) -> bool {
        let entry = invocation.and_then(|invocation| self.invocations.find_answer(invocation));
        entry.is_some_and(|entry| entry.is_ambiguous)
    }

    /// Applies `change` and remembers its answer, even a refusal, unless `invocation` has one.
    pub fn apply_once(
        &mut self,
        invocation: Option<Invocation>,
        change: impl FnOnce(&mut Self) -> Answer,
    ) -> Answer {
        self.apply_and_record(invocation, false, change)
    }

    /// Like [`Self::apply_once`]. With `is_unconditional`, a repeatable answer may not be remembered.
    pub fn apply_and_record(
        &mut self,
        invocation: Option<Invocation>,
        is_unconditional: bool,
        change: impl FnOnce(&mut Self) -> Answer,
    ) -> Answer {
        if let Some(entry) = invocation.and_then(|request| self.invocations.find_answer(request)) {
            mark_rare_branch!("a repeated invocation gets its logged answer");
            return if entry.is_ambiguous {
                self.answer_ambiguous(entry, change)
            } else {
                entry.answer
            };
        }
        let answer = change(self);
        let is_repeatable = is_unconditional && self.is_repeatable(&answer);
        if let Some(invocation) = invocation
            && (self.invocations.has_spare_capacity() || !is_repeatable)
            && self.invocations.record_answer(invocation, &answer)
            && let Some(count) = &mut self.extension.current_answer_count
        {
            *count = count.saturating_add(1);
        }
        answer
    }

    /// Returns the logged answer if it is right both for a repeated request and for a new call.
    /// It finds the answer of a new call by applying `change` to a copy of the record.
    fn answer_ambiguous(
        &mut self,
        entry: LogMatch<Answer>,
        change: impl FnOnce(&mut Self) -> Answer,
    ) -> Answer {
        use KeyError::{AlreadyPublished, BucketUnconfirmed, EpochEnded, ViewOutdated};
        let has_succeeded = matches!(entry.answer, Ok(_) | Err(AlreadyPublished(_)));
        let is_outdated = has_succeeded && !self.is_unchanged_since(&entry);
        if is_outdated && !self.has_published_content(&entry.answer) {
            mark_rare_branch!("an ambiguous request finds its key changed");
            return Err(KeyError::OutcomeForgotten);
        }
        let mut copy = self.clone();
        match change(&mut copy) {
            // The caller resolves these errors, and then applies the change again.
            Err(error @ (BucketUnconfirmed | EpochEnded | ViewOutdated)) => Err(error),
            Ok(_) if has_succeeded && (!is_outdated || self.has_equal_object(&copy)) => {
                // If this is a new call, no delayed request with an earlier signature may undo it.
                self.extension.signing_order = copy.extension.signing_order;
                entry.answer
            }
            refusal if refusal == entry.answer => refusal,
            // For example, two forked processes must not both succeed with `If-None-Match: *`.
            _ => Err(KeyError::OutcomeForgotten),
        }
    }

    /// Returns whether `answer` reports a publication with the ETag of the current object.
    fn has_published_content(&self, answer: &Answer) -> bool {
        self.get_object().is_some_and(|object| match answer {
            Ok(Effect::Published(published)) => published.etag == object.etag,
            Err(KeyError::AlreadyPublished(content)) => *content == object.etag.into(),
            _ => false,
        })
    }

    /// Returns whether only a date distinguishes the object of `changed` from that of `self`. With a
    /// history that is never so, because each publication has its own version id.
    fn has_equal_object(&self, changed: &Self) -> bool {
        let [current, new] = [self, changed].map(|record| {
            let object = record.get_object()?;
            Some((object.size, object.etag, &object.checksum, &object.attributes))
        });
        !changed.has_history() && current == new
    }

    fn is_unchanged_since(&self, entry: &LogMatch<Answer>) -> bool {
        self.extension.current_answer_count.is_none_or(|count| entry.age < count)
    }

    /// Returns whether `answer` reports the deletion of a version by its unique id. Repeating that
    /// changes nothing, so one DeleteObjects need not displace the answers of 1,000 other calls.
    fn is_repeatable(&self, answer: &Answer) -> bool {
        let Ok(Effect::Deleted(Deletion { version: Some(id), .. })) = *answer else { return false };
        id != VersionId::Null && self.current.is_none_or(|label| label.get_unique_id() != id)
    }
}
