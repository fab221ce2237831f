//! The copies and the events of one key.

use std::collections::BTreeSet;

use super::{Promise, Report};
use crate::history::KeyDeliveries;

pub fn check_deliveries(deliveries: &KeyDeliveries, report: &mut Report) {
    let KeyDeliveries { versions, copies, events, .. } = deliveries;
    let rule = "each version is copied once, oldest first";
    report.check_rule(Promise::Replication, rule, copies == versions, deliveries);

    let mut seen = BTreeSet::new();
    let events = Vec::from_iter(events.iter().filter(|event| seen.insert(&event.sequencer)));
    let is_ordered = events.is_sorted_by_key(|event| &event.sequencer);
    report.check_rule(
        Promise::Events,
        "the events of a key first arrive in order",
        is_ordered,
        deliveries,
    );
    // The audit's keys have too few versions for their events to collapse.
    let creations = events.iter().filter(|event| event.name.starts_with("ObjectCreated:"));
    let is_complete = creations.map(|event| &event.version_id).eq(versions);
    report.check_rule(Promise::Events, "each version has one event", is_complete, deliveries);
}
