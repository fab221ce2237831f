//! Dates in headers and documents.

use std::fmt::Display;
use std::time::SystemTime;

use barrow_types::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;

/// Formats `time` as `Fri, 08 Jan 2027 02:13:23 GMT`.
pub fn format_http_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%a, %d %b %Y %H:%M:%S GMT")
}

/// Formats `time` as `2027-01-08T02:13:23.000Z`, in whole seconds so that it equals the HTTP date.
pub fn format_iso_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%Y-%m-%dT%H:%M:%S.000Z")
}

/// Like [`format_iso_date`], with milliseconds.
pub fn format_precise_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%Y-%m-%dT%H:%M:%S%.3fZ")
}

/// Rounds up to a millisecond, so that no deadline comes early.
pub fn parse_iso_date(text: &str) -> Option<Timestamp> {
    let time = text.trim().parse::<jiff::Timestamp>().ok().filter(|_| text.contains('-'))?;
    let nanoseconds = u128::try_from(time.as_nanosecond()).ok()?;
    Some(Timestamp(nanoseconds.div_ceil(1_000_000) as u64))
}

pub fn parse_http_date(text: &str) -> Option<SystemTime> {
    DateTimeParser::new().parse_timestamp(text).ok()?.try_into().ok()
}

fn convert_timestamp(time: Timestamp) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(time.0 as i64).unwrap_or(jiff::Timestamp::MAX)
}
