//! How a [`KeyRecord`] stores and clears events, and which queues its outbox has. `copies` has the
//! queues of replication.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use barrow_types::{NodeId, SetGeneration, Timestamp};
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::delivery::{
    CopyQueue, DeliveryTarget, Destination, Event, EventKind, EventQueue, IndexedQueue,
    QueueSummary,
};
use crate::records::version::{Version, WritePolicy};

/// Outbox numbers start from the time, so that they keep rising after the reset of a set.
const NUMBERS_PER_MILLISECOND: u64 = 1000;

/// A queue of an outbox, with its target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutboxQueue {
    Events(String, EventQueue),
    Copies(Destination, CopyQueue),
}

impl OutboxQueue {
    pub fn get_target(&self) -> DeliveryTarget {
        match self {
            Self::Events(webhook, _) => DeliveryTarget::Webhook(webhook.clone()),
            Self::Copies(destination, _) => DeliveryTarget::Remote(destination.clone()),
        }
    }

    /// Returns the node that may be delivering this queue.
    pub fn find_node(&self) -> Option<NodeId> {
        match self {
            Self::Events(_, queue) => queue.node,
            Self::Copies(_, queue) => queue.claim.map(|claim| claim.node),
        }
    }
}

impl KeyRecord {
    pub fn is_outbox_empty(&self) -> bool {
        self.optional.event_queues.is_empty() && self.optional.copy_queues.is_empty()
    }

    pub fn list_queues(&self) -> impl Iterator<Item = OutboxQueue> {
        let events = self.optional.event_queues.iter();
        let events = events.map(|(name, queue)| OutboxQueue::Events(name.clone(), queue.clone()));
        let copies = self.optional.copy_queues.iter();
        events.chain(copies.map(|(it, queue)| OutboxQueue::Copies(it.clone(), queue.clone())))
    }

    /// Returns the events that `webhook` has not acknowledged, oldest first.
    pub fn get_pending_events(&self, webhook: &str) -> &[Event] {
        self.optional.event_queues.get(webhook).map_or(&[], |queue| &queue.events)
    }

    /// Removes the events of `webhook` up to `sequencer`.
    pub fn acknowledge_events(&mut self, webhook: &str, sequencer: u64) {
        let Some(queue) = self.optional.event_queues.get_mut(webhook) else { return };
        queue.events.retain(|event| event.sequencer > sequencer);
        self.optional.event_queues.retain(|_, queue| !queue.events.is_empty());
    }

    /// Takes the waiting events of `retired`, which is this key's record on the predecessor of a set with
    /// `generation`. Like every step of a reset, it leaves a record alone that has changed since.
    pub fn import_events(&mut self, retired: &Self, generation: SetGeneration) {
        if self.has_changed_in(generation) || self.has_pending_events() {
            return;
        }
        self.key.clone_from(&retired.key);
        for (webhook, EventQueue { events, .. }) in &retired.optional.event_queues {
            let queue = EventQueue { node: None, events: events.clone() };
            self.optional.event_queues.insert(webhook.clone(), queue);
        }
        let last_number = &mut self.optional.last_outbox_number;
        *last_number = retired.optional.last_outbox_number.max(*last_number);
    }

    pub fn has_pending_events(&self) -> bool {
        !self.optional.event_queues.is_empty()
    }

    /// Returns whether this record has queued the event of a deletion that `previous` lacks.
    pub(in crate::records) fn has_deletion_event_since(&self, previous: &Self) -> bool {
        let mut events = self.optional.event_queues.values().flat_map(|queue| &queue.events);
        events
            .any(|it| it.sequencer > previous.optional.last_outbox_number && it.kind.is_deletion())
    }

    /// Queues one event about `version` for each webhook whose rules select it.
    pub(super) fn add_event(&mut self, kind: EventKind, version: &Version, policy: &WritePolicy) {
        let Some(rules) = &policy.delivery.rules else { return };
        // The first rule of a webhook names the event.
        let rules = rules.notifications.iter().rev();
        let selecting = rules.filter(|rule| rule.selects_event(&self.key.key, kind));
        let rule_ids = BTreeMap::from_iter(selecting.map(|rule| (&rule.webhook, &rule.id)));
        if rule_ids.is_empty() {
            return;
        }
        let sequencer = self.issue_outbox_number(policy.now);
        let object =
            version.object.as_ref().filter(|_| !kind.is_deletion()).map(|it| (it.size, it.etag));
        let version = self.has_history().then(|| version.label.get_version_id());
        for (webhook, rule_id) in rule_ids {
            let (time, rule_id) = (policy.now, rule_id.clone());
            let empty = EventQueue { node: policy.delivery.node, events: Vec::new() };
            let queue = self.optional.event_queues.entry(webhook.clone()).or_insert(empty);
            queue.push_event(Event { sequencer, kind, time, rule_id, version, object });
        }
    }

    /// Returns a number above all that this key has issued.
    pub(super) fn issue_outbox_number(&mut self, now: Timestamp) -> u64 {
        let last = &mut self.optional.last_outbox_number;
        *last = (*last + 1).max(now.0.saturating_mul(NUMBERS_PER_MILLISECOND));
        *last
    }

    pub(super) fn clear_outbox(&mut self) {
        self.optional.event_queues.clear();
        self.optional.copy_queues.clear();
    }

    pub fn list_indexed_queues(&self) -> impl Iterator<Item = IndexedQueue> {
        self.list_queues().map(|queue| {
            let (since, size) = match &queue {
                OutboxQueue::Events(_, EventQueue { events, .. }) => {
                    (events.first().map(|it| it.time).unwrap_or_default(), events.len() as u64)
                }
                OutboxQueue::Copies(_, queue) => (queue.since, queue.bytes),
            };
            let summary = QueueSummary { node: queue.find_node(), size };
            IndexedQueue { target: queue.get_target(), key: self.key.clone(), since, summary }
        })
    }
}
