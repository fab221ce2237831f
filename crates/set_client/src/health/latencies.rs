//! Finds disks whose node answers late, for example because it is short of CPU time.
//!
//! Their shards wait in sockets and not at the disk, so the disk's own report shows no backlog.

use std::time::Duration;

use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_types::{MemberSet, SET_SIZE, WRITE_QUORUM};
use tokio::time::Instant;

const LATE_REPLY_LATENCY: Duration = Duration::from_millis(500);
/// A member is slow once all calls that were sent during this time got late replies.
const MIN_LATE_PERIOD: Duration = Duration::from_secs(2);

/// The latencies of the calls to one set.
#[derive(Default)]
pub struct ReplyLatencies {
    /// By member, the send times of the first and last of the late calls since one that was on time.
    late_calls: [Option<(Instant, Instant)>; SET_SIZE],
}

impl ReplyLatencies {
    pub fn record_reply(&mut self, member: usize, sent_at: Instant, now: Instant) {
        let calls = &mut self.late_calls[member];
        let first_sent_at = calls.map_or(sent_at, |(first, _)| first);
        *calls = (now - sent_at >= LATE_REPLY_LATENCY).then_some((first_sent_at, sent_at));
    }

    /// Returns none if a write quorum does not answer in time, since the cause is then common.
    pub(crate) fn find_slow_members(&self) -> MemberSet {
        if self.late_calls.iter().flatten().count() > SET_SIZE - WRITE_QUORUM {
            return MemberSet::EMPTY;
        }
        (0..SET_SIZE).filter(|&member| self.is_slow(member)).collect()
    }

    /// Returns the slow members that have recently been late for [`LATE_THRESHOLD`] without a break.
    pub(crate) fn find_lasting_slow_members(&self, now: Instant) -> MemberSet {
        let is_lasting = |(first, last): (Instant, Instant)| {
            last - first >= LATE_THRESHOLD && now - last < LATE_THRESHOLD
        };
        let slow = self.find_slow_members().iter();
        slow.filter(|&member| self.late_calls[member].is_some_and(is_lasting)).collect()
    }

    fn is_slow(&self, member: usize) -> bool {
        self.late_calls[member].is_some_and(|(first, last)| last - first >= MIN_LATE_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_is_slow_only_while_it_stays_late_and_a_quorum_is_prompt() {
        let (mut latencies, start) = (ReplyLatencies::default(), Instant::now());
        let mut record_call = |member, sent_at, latency| {
            latencies.record_reply(member, sent_at, sent_at + latency);
            Vec::from_iter(latencies.find_slow_members().iter())
        };
        let later = start + MIN_LATE_PERIOD;
        assert!(record_call(0, start, 10 * LATE_REPLY_LATENCY).is_empty());
        assert_eq!(record_call(0, later, LATE_REPLY_LATENCY), [0]);
        assert_eq!(record_call(1, later, LATE_REPLY_LATENCY), [0]);
        assert_eq!(record_call(2, later, LATE_REPLY_LATENCY), [0]);
        assert!(record_call(3, later, LATE_REPLY_LATENCY).is_empty());
        assert_eq!(record_call(3, later, Duration::ZERO), [0]);
        assert!(record_call(0, later, Duration::ZERO).is_empty());
    }
}
