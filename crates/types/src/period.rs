//! Keeps a retention or lifecycle period at its full length, even if it began at too early a time.
//!
//! After an outage of a whole set, its counted time is behind by an unknown amount. If the wall clocks
//! are behind too, a new period gets too early a start. That shortens it only when an operator
//! advances the counted time, which therefore also records a [`StartCorrection`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

impl Timestamp {
    /// Returns the start of a period that begins at this time. It is rounded up to an odd number of
    /// milliseconds if it `follows_outage`, and otherwise to an even one. The time alone cannot show
    /// that, because a set counts the last minute before an outage a second time.
    pub fn to_period_start(self, follows_outage: bool) -> Self {
        Self(self.0.saturating_add(u64::from(self.is_start_after_outage() != follows_outage)))
    }

    fn is_start_after_outage(self) -> bool {
        self.0 % 2 == 1
    }
}

/// A period that began after an outage, with a start from `first_start` to `last_start`, may really
/// have begun up to `delay` later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartCorrection {
    pub first_start: Timestamp,
    pub last_start: Timestamp,
    pub delay: Duration,
}

/// The corrections of one set, from the oldest to the newest. Unused entries have no delay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartCorrections([StartCorrection; 4]);

impl StartCorrections {
    /// Returns how much later than `start` its period may have begun.
    pub fn find_delay(&self, start: Timestamp) -> Duration {
        let matches = self.0.iter().filter(|it| (it.first_start..=it.last_start).contains(&start));
        let delay = matches.map(|correction| correction.delay).max();
        delay.filter(|_| start.is_start_after_outage()).unwrap_or_default()
    }

    /// If all entries are in use, the two oldest become one that covers both.
    pub fn add_correction(&mut self, correction: StartCorrection) {
        if correction.delay.is_zero() || self.0.contains(&correction) {
            return;
        }
        let [oldest, next, ..] = &mut self.0;
        if !oldest.delay.is_zero() {
            next.first_start = next.first_start.min(oldest.first_start);
            next.last_start = next.last_start.max(oldest.last_start);
            next.delay = next.delay.max(oldest.delay);
        }
        *oldest = correction;
        self.0.rotate_left(1);
    }

    pub fn merge_corrections(&mut self, other: &Self) {
        other.0.into_iter().for_each(|correction| self.add_correction(correction));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_corrections_reduces_a_delay() {
        let mut corrections = StartCorrections::default();
        let get_delay = |index: u64| Duration::from_secs(index % 3 + 1);
        for count in 1..10 {
            let (first_start, last_start) = (Timestamp(count * 100), Timestamp(count * 100 + 50));
            let delay = get_delay(count);
            corrections.add_correction(StartCorrection { first_start, last_start, delay });
            for index in 1..=count {
                let find_delay = |follows_outage| {
                    corrections.find_delay(Timestamp(index * 100).to_period_start(follows_outage))
                };
                assert!(find_delay(true) >= get_delay(index), "{corrections:?}");
                assert_eq!(find_delay(false), Duration::ZERO);
            }
            assert_eq!(corrections.find_delay(Timestamp(count * 100 + 51)), Duration::ZERO);
        }
    }
}
