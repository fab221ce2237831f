//! Since when each member has been missing shards because it is slow or has failed.
//!
//! This outlives the member's hints. Otherwise a dead disk whose hints have all been evicted would
//! look like a new fault, and displace the hints of disks that are about to return.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::SET_SIZE;
use tokio::time::Instant;

use super::Recipient;

/// An outage is recent for this long after its start, and has ended this long after its last hint.
/// A disk that keeps failing and returning thus has one long outage.
const OUTAGE_PERIOD: Duration = Duration::from_mins(1);

struct Outage {
    started_at: Instant,
    /// A hint after this time starts another outage.
    ends_at: Instant,
    /// When the member last changed from healthy to unhealthy.
    failed_at: Instant,
    has_recovered: bool,
}

/// The latest outage of each member that has had one.
#[derive(Default)]
pub struct Outages(BTreeMap<Recipient, Outage>);

impl Outages {
    /// Records that `recipient` has missed a shard while it was unhealthy.
    pub fn record_missed_shard(&mut self, recipient: Recipient) {
        let now = Instant::now();
        let current = self.0.get(&recipient).filter(|outage| now < outage.ends_at);
        let outage = Outage {
            started_at: current.map_or(now, |outage| outage.started_at),
            ends_at: now + OUTAGE_PERIOD,
            failed_at: current.filter(|it| !it.has_recovered).map_or(now, |it| it.failed_at),
            has_recovered: false,
        };
        self.0.insert(recipient, outage);
    }

    pub fn record_recovery(&mut self, recipient: Recipient) {
        self.0.entry(recipient).and_modify(|outage| outage.has_recovered = true);
    }

    pub fn find_start(&self, recipient: Recipient) -> Option<Instant> {
        Some(self.0.get(&recipient)?.started_at)
    }

    pub fn is_recent(&self, recipient: Recipient) -> bool {
        self.find_start(recipient).is_some_and(|start| start.elapsed() < OUTAGE_PERIOD)
    }

    /// Returns the time since any member in the set of `recipient` last became unhealthy.
    pub fn compute_quiet_time(&self, recipient: Recipient) -> Duration {
        let members =
            Recipient { member: 0, ..recipient }..Recipient { member: SET_SIZE, ..recipient };
        let times = self.0.range(members).map(|(_, outage)| outage.failed_at.elapsed());
        times.min().unwrap_or(Duration::MAX)
    }
}
