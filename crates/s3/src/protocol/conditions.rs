//! Entity tags and the `If-*` headers.

use std::cmp::Ordering;
use std::time::SystemTime;

use barrow_gateway::OpenObject;
use barrow_protocol::records::{ETagPattern, WriteConditions};
use barrow_types::{ETag, Md5Digest, PartInfo, Timestamp};
use http::HeaderMap;

use super::headers::HeaderMapExt;
use super::time::parse_date;
use super::values::split_list;
use crate::error::{ErrorCode, Result, S3Error};

pub fn format_etag(etag: ETag) -> String {
    format!("\"{etag}\"")
}

pub fn format_part_etag(part: &PartInfo) -> String {
    format_etag(ETag { md5: part.md5, part_count: None })
}

/// Removes the quotes, which S3 treats as optional.
pub fn unquote_etag(text: &str) -> &str {
    text.trim().trim_matches('"')
}

/// A weak entity tag keeps its prefix, and so matches no object.
pub fn parse_etag_pattern(text: &str) -> ETagPattern {
    collect_etags(split_list(text))
}

/// Unlike If-Match, If-None-Match also matches weak entity tags.
fn parse_weak_etag_pattern(text: &str) -> ETagPattern {
    collect_etags(split_list(text).map(|etag| etag.strip_prefix("W/").unwrap_or(etag)))
}

/// `*` also counts in quotes, which some clients put around every value. Tags that are too short to
/// match are dropped, because each would take many times its length in memory.
fn collect_etags<'a>(etags: impl Iterator<Item = &'a str>) -> ETagPattern {
    let can_match = |etag: &&str| *etag == "*" || etag.len() >= 2 * size_of::<Md5Digest>();
    let etags: Vec<_> = etags.map(unquote_etag).filter(can_match).map(str::to_owned).collect();
    if etags.iter().any(|etag| etag == "*") { ETagPattern::Any } else { ETagPattern::OneOf(etags) }
}

pub fn parse_write_conditions(headers: &HeaderMap) -> Result<WriteConditions> {
    if headers.contains_key("if-unmodified-since") {
        return Err(S3Error::from_unsupported("If-Unmodified-Since on a write"));
    }
    Ok(WriteConditions {
        if_match: headers.get_text("if-match")?.map(parse_etag_pattern),
        if_none_match: headers.get_text("if-none-match")?.map(parse_weak_etag_pattern),
        stamped_write: super::stamps::parse_stamped_write(headers)?,
        ..WriteConditions::default()
    })
}

#[derive(PartialEq, Eq)]
pub enum ReadDecision {
    Proceed,
    NotModified,
}

/// Evaluates the conditional headers whose names start with `prefix`, in the order of RFC 9110.
/// A request that selects a part counts as one for a range.
pub fn evaluate_read_conditions(
    headers: &HeaderMap,
    prefix: &str,
    opened: &OpenObject,
    selects_part: bool,
) -> Result<ReadDecision> {
    let (object, modified) = (&opened.info, truncate_to_second(opened.info.modified));
    let get_header = |name: &str| headers.get_text(&format!("{prefix}{name}"));
    let get_date = |name: &str| get_header(name).map(|text| text.and_then(parse_date));

    let is_violated = match get_header("if-match")? {
        Some(pattern) => !parse_etag_pattern(pattern).matches(&object.etag),
        None => {
            let has_range = selects_part || headers.contains_key(format!("{prefix}range"));
            get_date("if-unmodified-since")?
                .is_some_and(|date| !is_unmodified_since(opened, date, has_range))
        }
    };
    if is_violated {
        let message = format!("{prefix}if-match or {prefix}if-unmodified-since does not hold.");
        return Err(ErrorCode::PreconditionFailed.with_message(message));
    }
    let is_unchanged = match get_header("if-none-match")? {
        Some(pattern) => parse_weak_etag_pattern(pattern).matches(&object.etag),
        None => get_date("if-modified-since")?
            .is_some_and(|date| modified <= date && !is_date_ambiguous(opened, date)),
    };
    Ok(if is_unchanged { ReadDecision::NotModified } else { ReadDecision::Proceed })
}

/// Returns whether `Range` applies: `If-Range` is absent or names this version of the object.
pub fn is_range_current(headers: &HeaderMap, opened: &OpenObject) -> Result<bool> {
    let modified = truncate_to_second(opened.info.modified);
    Ok(headers.get_text("if-range")?.is_none_or(|validator| {
        unquote_etag(validator) == opened.info.etag.to_string()
            || (parse_date(validator) == Some(modified) && !is_date_ambiguous(opened, modified))
    }))
}

/// The object's own date passes, because it would otherwise fail permanently. The exception is a
/// range of an object that shares its second with another, since the client would mix the two.
fn is_unmodified_since(opened: &OpenObject, date: SystemTime, has_range: bool) -> bool {
    match truncate_to_second(opened.info.modified).cmp(&date) {
        Ordering::Less => !is_date_ambiguous(opened, date),
        Ordering::Equal => !has_range || !opened.may_share_second,
        Ordering::Greater => false,
    }
}

/// Returns whether a client can have got `date` as the `Last-Modified` of another object.
fn is_date_ambiguous(opened: &OpenObject, date: SystemTime) -> bool {
    opened.previous_date.is_some_and(|previous| date <= previous.to_system_time())
}

/// Returns `time` with the precision of an HTTP date.
fn truncate_to_second(time: Timestamp) -> SystemTime {
    Timestamp(time.0 / 1000 * 1000).to_system_time()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_retains_only_tags_that_can_match() {
        let etag = "0".repeat(32);
        let pattern = parse_etag_pattern(&format!("a,b,\"{etag}\",c"));
        assert_eq!(pattern, ETagPattern::OneOf(vec![etag]));
    }
}
