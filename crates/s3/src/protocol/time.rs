//! Dates in headers and documents.

use std::fmt::Display;
use std::time::SystemTime;

use barrow_signature::{convert_to_system_time, convert_to_utc};
use barrow_types::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::rfc2822::DateTimeParser;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use super::client::ClientProfile;

/// Formats `time` as `Fri, 08 Jan 2027 02:13:23 GMT`.
pub fn format_http_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%a, %d %b %Y %H:%M:%S GMT")
}

/// Formats `time` as `2027-01-08T02:13:23.000Z`, in whole seconds.
pub fn format_iso_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%Y-%m-%dT%H:%M:%S.000Z")
}

/// Like [`format_iso_date`], with milliseconds.
pub fn format_precise_date(time: Timestamp) -> impl Display {
    convert_timestamp(time).strftime("%Y-%m-%dT%H:%M:%S%.3fZ")
}

/// Formats the date of an object for a document. It has the whole seconds of `Last-Modified`, as on
/// Amazon S3, because sync tools copy an object again if the two differ.
pub fn format_object_date(time: Timestamp, profile: &ClientProfile) -> String {
    match profile.compares_milliseconds {
        true => format_precise_date(time).to_string(),
        false => format_iso_date(time).to_string(),
    }
}

/// Rounds up to a millisecond, so that no deadline comes early.
pub fn parse_deadline(text: &str) -> Option<Timestamp> {
    let nanoseconds = parse_date(text)?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos();
    Some(Timestamp(nanoseconds.div_ceil(1_000_000) as u64))
}

/// Accepts the three formats of RFC 9110, RFC 2822 and ISO 8601. Without an offset, it assumes UTC.
pub fn parse_date(text: &str) -> Option<SystemTime> {
    httpdate::parse_http_date(text).ok().or_else(|| {
        if let Ok(time) = DateTimeParser::new().relaxed_weekday(true).parse_timestamp(text) {
            return time.try_into().ok();
        }
        let pieces = Pieces::parse(text).ok()?;
        let date_time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
        convert_to_system_time(date_time, pieces.to_numeric_offset().unwrap_or(Offset::UTC))
    })
}

fn convert_timestamp(time: Timestamp) -> DateTime {
    convert_to_utc(time.to_system_time())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_format_gives_the_same_time() {
        for text in [
            "Fri, 08 Jan 2027 02:13:23 GMT",
            "Friday, 08-Jan-27 02:13:23 GMT",
            "Fri Jan  8 02:13:23 2027",
            "Fri, 8 Jan 2027 03:13:23 +0100",
            "Fri, 08 Jan 2027 02:13:23 UTC",
            "2027-01-08T02:13:23.000Z",
            "2027-01-08T03:13:23+01:00",
            "2027-01-08T02:13:23",
            "20270108T021323Z",
        ] {
            assert_eq!(parse_deadline(text), Some(Timestamp(1_799_374_403_000)), "{text}");
        }
        assert_eq!(parse_date("yesterday"), None);
    }
}
