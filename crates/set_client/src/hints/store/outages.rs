//! Since when each member has been missing shards.
//!
//! This outlives the member's hints. Otherwise a dead disk whose hints have all been evicted would
//! look like a new fault, and displace the hints of disks that are about to return.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::SET_SIZE;
use tokio::time::Instant;

use super::Recipient;

/// An outage is recent for this long after its start, and has ended this long after its last hint.
/// The few shards that a disk misses just after its return are thus no new fault.
const OUTAGE_PERIOD: Duration = Duration::from_mins(1);

struct Outage {
    started_at: Instant,
    /// A hint after this time starts another outage.
    ends_at: Instant,
}

/// The latest outage of each member that has had a hint.
#[derive(Default)]
pub struct Outages(BTreeMap<Recipient, Outage>);

impl Outages {
    pub fn record_hint(&mut self, recipient: Recipient) {
        let now = Instant::now();
        let current = self.0.get(&recipient).filter(|outage| now < outage.ends_at);
        let started_at = current.map_or(now, |outage| outage.started_at);
        self.0.insert(recipient, Outage { started_at, ends_at: now + OUTAGE_PERIOD });
    }

    /// Panics unless `recipient` has had a hint, as do the other queries.
    pub fn get_start(&self, recipient: Recipient) -> Instant {
        self.0[&recipient].started_at
    }

    pub fn is_recent(&self, recipient: Recipient) -> bool {
        self.get_start(recipient).elapsed() < OUTAGE_PERIOD
    }

    /// Returns when any member in the set of `recipient` last began to miss shards.
    pub fn find_latest_start_in_set(&self, recipient: Recipient) -> Instant {
        let members =
            Recipient { member: 0, ..recipient }..Recipient { member: SET_SIZE, ..recipient };
        let starts = self.0.range(members).map(|(_, outage)| outage.started_at);
        starts.fold(self.get_start(recipient), Instant::max)
    }
}
