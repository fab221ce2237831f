//! Byte ranges.

use std::ops::Range;

use http::header::CONTENT_RANGE;

use super::values::split_list;
use crate::error::{ErrorCode, Result, S3Error};

/// Resolves a `Range` header against an object of `size` bytes. Returns `None` for a header that
/// S3 ignores: a malformed one, or one with several ranges.
pub fn resolve_range(header: &str, size: u64) -> Result<Option<Range<u64>>> {
    let range = match parse_bounds(header) {
        Some((Some(first), Some(last))) if first <= last => first..last.saturating_add(1).min(size),
        Some((Some(first), None)) => first..size,
        // RFC 9110 calls this range satisfiable, but a 206 cannot describe zero bytes.
        Some((None, Some(1..))) if size == 0 => return Ok(None),
        Some((None, Some(suffix_length))) => size.saturating_sub(suffix_length)..size,
        _ => return Ok(None),
    };
    if range.is_empty() { Err(create_range_error(header, size)) } else { Ok(Some(range)) }
}

/// Resolves `x-amz-copy-source-range`, which must give both bounds and lie within the object.
pub fn resolve_copy_range(header: &str, size: u64) -> Result<Range<u64>> {
    match parse_bounds(header) {
        Some((Some(first), Some(last))) if first <= last && last < size => Ok(first..last + 1),
        Some((Some(first), Some(last))) if first <= last => Err(create_range_error(header, size)),
        _ => Err(S3Error::from_invalid_value("x-amz-copy-source-range", header)),
    }
}

/// Parses `bytes=[FIRST]-[LAST]`.
fn parse_bounds(header: &str) -> Option<(Option<u64>, Option<u64>)> {
    let parse_bound = |text: &str| {
        let bound = (!text.is_empty()).then(|| text.parse().unwrap_or(u64::MAX));
        text.bytes().all(|byte| byte.is_ascii_digit()).then_some(bound)
    };
    let (unit, ranges) = header.split_once('=')?;
    let mut ranges = split_list(ranges);
    let (first, last) = ranges.next()?.split_once('-')?;
    if !unit.trim().eq_ignore_ascii_case("bytes") || ranges.next().is_some() {
        return None;
    }
    parse_bound(first.trim()).zip(parse_bound(last.trim()))
}

fn create_range_error(header: &str, size: u64) -> S3Error {
    let message = format!("The range {header:?} is not within the object's {size} bytes.");
    let mut error = ErrorCode::InvalidRange.with_message(message);
    // The CRT client recognizes an empty object by its size here.
    error.details = vec![("RangeRequested", header.into()), ("ActualObjectSize", size.to_string())];
    error.with_header(CONTENT_RANGE, format!("bytes */{size}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_ranges_as_s3_does() {
        for (header, expected) in [
            ("bytes=0-0", Ok(Some(0..1))),
            ("bytes=2-", Ok(Some(2..10))),
            ("bytes=-3", Ok(Some(7..10))),
            ("bytes=-30", Ok(Some(0..10))),
            ("bytes=9-99999999999999999999999", Ok(Some(9..10))),
            ("Bytes=, 2-3 ,", Ok(Some(2..4))),
            ("bytes=5-4", Ok(None)),
            ("bytes=0-1,4-5", Ok(None)),
            ("bytes=-", Ok(None)),
            ("lines=0-1", Ok(None)),
            ("bytes=10-", Err(ErrorCode::InvalidRange)),
            ("bytes=-0", Err(ErrorCode::InvalidRange)),
        ] {
            assert_eq!(resolve_range(header, 10).map_err(|error| error.code), expected, "{header}");
        }
    }
}
