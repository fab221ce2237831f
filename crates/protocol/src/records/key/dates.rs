//! The `LastModified` of a key's versions.
//!
//! An object is dated at the start of its upload, so that a file which changed during the upload
//! is newer. Clients compare whole seconds, so a replacement must also get a later second than its
//! predecessor. On a key that is overwritten many times a second, that rule alone would advance the
//! date without limit, and a sync tool would skip every file that is older than that date.
//!
//! A date therefore leads the clock by at most [`MAX_LEAD_SECONDS`]. Objects that reach this limit
//! share a second. Clients see that second only once the limit has advanced beyond it, and until
//! then the one before. Every date that a client has seen is thus earlier than the stored date of
//! any later replacement.

use barrow_types::Timestamp;

const MAX_LEAD_SECONDS: u64 = 5;
/// A date that exceeds the limit by more than two readings of a set's clock can differ is wrong.
const CLOCK_TOLERANCE_MS: u64 = 10_000;

/// Returns the date of a version that is published at `now`, after a version dated `previous`.
/// `initiated` is the start of its upload, and `None` for a delete marker.
pub(super) fn compute_date(
    initiated: Option<Timestamp>,
    previous: Option<Timestamp>,
    now: Timestamp,
) -> Timestamp {
    let (start, limit) = (initiated.map_or(now, |it| it.min(now)), compute_limit(now));
    let previous = previous.filter(|it| it.0.saturating_sub(limit.0) < CLOCK_TOLERANCE_MS);
    let Some(previous) = previous else { return start };
    // rclone tells the versions of a key apart by their milliseconds.
    let date = start.max(Timestamp(previous.0 + 1));
    if initiated.is_some() { date.max(add_whole_seconds(previous, 1).min(limit)) } else { date }
}

/// Returns what clients see at `now` as the `LastModified` of a current object dated `modified`.
/// Conditions compare with `modified` itself. A wrong `now` changes the result by at most 1 s.
pub fn compute_visible_date(modified: Timestamp, now: Timestamp) -> Timestamp {
    if modified < compute_limit(now) { modified } else { Timestamp(modified.0 - 1000) }
}

fn compute_limit(now: Timestamp) -> Timestamp {
    add_whole_seconds(now, MAX_LEAD_SECONDS)
}

/// Returns the start of the second that follows that of `time` by `second_count`.
fn add_whole_seconds(time: Timestamp, second_count: u64) -> Timestamp {
    Timestamp((time.0 / 1000 + second_count).saturating_mul(1000))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_500);

    #[test]
    fn replacement_is_later_than_every_visible_date_at_any_write_rate() {
        for interval_ms in [2, 70, 400, 999, 1700] {
            let (mut previous, mut visible) = (None, Timestamp(0));
            for index in 0..5000 {
                let now = Timestamp(NOW.0 + index * interval_ms);
                visible = previous.map_or(visible, |it| compute_visible_date(it, now).max(visible));
                let date = compute_date(Some(now), previous, now);
                assert!(date.0 / 1000 > visible.0 / 1000 && Some(date) > previous);
                assert!(date.0 / 1000 <= now.0 / 1000 + MAX_LEAD_SECONDS);
                assert_eq!(compute_visible_date(date, Timestamp(now.0 + 1000)), date);
                previous = Some(date);
            }
        }
    }

    #[test]
    fn date_in_the_future_is_not_inherited() {
        let wrong = Some(Timestamp(NOW.0 + 60_000));
        assert_eq!(compute_date(Some(NOW), wrong, NOW), NOW);
        assert_eq!(compute_date(None, wrong, NOW), NOW);
        assert_eq!(compute_date(wrong, None, NOW), NOW);
    }
}
