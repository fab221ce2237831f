//! Takes permits from slow bodies, for waiting requests that lack nothing else.

use std::cmp::Reverse;

use tokio::time::Instant;

use super::Scheduler;
use super::shares::PermitCounts;
use crate::BodySpeed;

impl Scheduler {
    /// A request evicts one body that is slower than its own sender, if that gives it a permit. The
    /// body must be below the minimum rate, or else beyond the share of slow bodies, far from its end
    /// and possible to retry.
    pub(crate) fn evict_slow_bodies(&self, now: Instant) {
        let holders = self.granted.values().filter(|it| !it.request.origin.progress.is_evicted());
        let mut victims = Vec::from_iter(holders.clone().filter(|holder| {
            let progress = &holder.request.origin.progress;
            match progress.get_speed() {
                BodySpeed::BelowMinimum => true,
                BodySpeed::Slow => {
                    holder.waiter.can_be_retried()
                        && !progress.ends_within(holder.waiter.size, self.limits.queue_timeout / 3)
                }
                BodySpeed::Fast | BodySpeed::Unknown => false,
            }
        }));
        if victims.is_empty() {
            return;
        }
        victims.sort_by_key(|holder| {
            let speed = holder.request.origin.progress.get_speed();
            (speed, Reverse(holder.waiter.retry_count), holder.waiter.deadline)
        });
        let demands = holders.map(|holder| self.describe_holder(holder, now));
        let mut counts = PermitCounts::new(self.limits.permits, demands);
        for ticket in self.order_ready_requests(now) {
            let demand = self.describe_waiter(&self.waiting[&ticket], now);
            if !counts.has_available_permit(demand)
                && let Some(&victim) = victims.last()
                && let released = self.describe_holder(victim, now)
                && released.speed > demand.speed
                && (released.speed == BodySpeed::BelowMinimum || counts.is_slow_share_exceeded())
            {
                counts.add_holder(released, -1);
                if counts.has_available_permit(demand) {
                    victim.request.origin.progress.evict_body();
                    victims.pop();
                } else {
                    counts.add_holder(released, 1);
                }
            }
            if counts.has_available_permit(demand) {
                counts.add_holder(demand, 1);
            }
        }
    }
}
