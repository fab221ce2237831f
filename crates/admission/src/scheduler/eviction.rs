//! Takes permits from slow bodies, for waiting requests that lack nothing else.

use std::cmp::Reverse;
use std::time::Duration;

use tokio::time::Instant;

use super::shares::{Bottleneck, PermitCounts};
use super::{Entry, Scheduler, Ticket};
use crate::BodySpeed;

/// How long a request waits before it evicts a body that is above the minimum rate.
const SLOW_BODY_EVICTION_DELAY: Duration = Duration::from_secs(3);

impl Scheduler {
    /// Evicts at most one body for each request that waits only for a permit.
    pub(crate) fn evict_slow_bodies(&self, now: Instant) {
        let remaining = self.granted.iter().filter(|(_, it)| !it.origin.progress.is_evicted());
        let mut victims = Vec::from_iter(remaining.clone().filter_map(|(ticket, request)| {
            let speed = request.origin.progress.get_speed();
            let is_evictable = speed == BodySpeed::BelowMinimum
                || speed == BodySpeed::Slow
                    && ticket.can_be_retried(request)
                    && !request
                        .origin
                        .progress
                        .ends_within(request.size, self.limits.queue_timeout / 3);
            is_evictable.then_some((speed, ticket, request))
        }));
        if victims.is_empty() {
            return;
        }
        victims.sort_by_key(|&(speed, it, _)| (speed, Reverse(it.retry_count), it.sequence));
        let mut counts =
            PermitCounts::new(self.limits.permits, remaining.map(|(_, it)| self.get_share(it)));
        for ticket in self.list_permit_waiters(now) {
            let share = self.get_share(&self.waiting[&ticket].request);
            let has_room =
                |counts: &PermitCounts| counts.has_room(share, ticket.retry_count, self.sets.len());
            if !has_room(&counts)
                && let Some(min_speed) = self.find_evictable_speed(ticket, &counts, now)
                && let Some((_, _, victim)) = victims.pop_if(|(speed, ..)| *speed >= min_speed)
            {
                victim.origin.progress.evict_body();
                counts.add_count(self.get_share(victim), -1);
            }
            if has_room(&counts) {
                counts.add_count(share, 1);
            }
        }
    }

    /// Returns how slow a body must be for `ticket` to evict it.
    fn find_evictable_speed(
        &self,
        ticket: Ticket,
        counts: &PermitCounts,
        now: Instant,
    ) -> Option<BodySpeed> {
        let Entry { request, eligible_from } = &self.waiting[&ticket];
        let wait_time = now - *eligible_from;
        let needs_permit = if self.get_share(request).0 == Bottleneck::Client {
            // A PutObject may be from a fast client that has the id of a slow one.
            request.part.is_none() || wait_time >= ticket.deadline - now
        } else if counts.is_share_exceeded() && wait_time >= SLOW_BODY_EVICTION_DELAY {
            return Some(BodySpeed::Slow);
        } else {
            counts.is_share_exceeded()
        };
        (needs_permit || counts.free_count == 0).then_some(BodySpeed::BelowMinimum)
    }
}
