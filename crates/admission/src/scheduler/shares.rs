//! The permits that requests must leave free.
//!
//! Fair queueing decides who gets a permit that has become free. That does not help a request that
//! arrives after others have taken all permits for minutes. So whatever may be slow has a share.

use barrow_types::SetId;

use super::senders::Sender;
use crate::BodySpeed;
use crate::counter::Counter;

/// What the shares need to know of a request.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub sender: Sender,
    /// The request's set, if the node also has requests for another.
    pub shared_set: Option<SetId>,
    /// That of the body once it has a permit, and before that of its sender.
    pub speed: BodySpeed,
    /// Whether the body may take long to arrive: it is not small, and its sender has not proved fast.
    pub may_be_slow: bool,
    pub can_be_retried: bool,
    /// Whether the request is about to time out for good, although its sender keeps the minimum rate.
    pub is_about_to_fail: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    TargetSet(SetId),
    Sender(Sender),
    /// The bodies of one sender that are still arriving, and may be slow.
    PossiblySlowOf(Sender),
    PossiblySlow,
    /// Those of the possibly slow bodies that an eviction would fail for good.
    Unevictable,
    Slow,
}

pub(super) struct PermitCounts {
    permit_count: usize,
    free_count: usize,
    counts: Counter<Share>,
}

impl PermitCounts {
    pub fn new(permit_count: usize, holders: impl Iterator<Item = Demand>) -> Self {
        let mut counts =
            Self { permit_count, free_count: permit_count, counts: Counter::default() };
        holders.for_each(|holder| counts.add_holder(holder, 1));
        counts
    }

    pub fn add_holder(&mut self, holder: Demand, change: isize) {
        self.free_count = self.free_count.strict_add_signed(-change);
        let mut add_count = |share| self.counts.add_count(share, change);
        // A slow body waits for its client, and not for its set or key.
        if holder.speed >= BodySpeed::Slow {
            add_count(Share::Slow);
        } else {
            add_count(Share::Sender(holder.sender));
            holder.shared_set.into_iter().for_each(|set| add_count(Share::TargetSet(set)));
        }
        if holder.may_be_slow {
            add_count(Share::PossiblySlow);
            add_count(Share::PossiblySlowOf(holder.sender));
            if !holder.can_be_retried {
                add_count(Share::Unevictable);
            }
        }
    }

    pub fn has_available_permit(&self, demand: Demand) -> bool {
        self.free_count > 0
            && self.is_within_bottleneck_shares(demand)
            && (!demand.may_be_slow || self.is_within_slow_shares(demand))
    }

    /// A set gets half of the permits, as a target and as a source, and a contended key a quarter.
    pub fn is_within_bottleneck_shares(&self, demand: Demand) -> bool {
        let is_below =
            |share, divisor| self.counts.get_count(share) < self.permit_count.div_ceil(divisor);
        demand.shared_set.is_none_or(|set| is_below(Share::TargetSet(set), 2))
            && match demand.sender {
                Sender::CopySource(_) => is_below(Share::Sender(demand.sender), 2),
                Sender::ContendedKey(_) => is_below(Share::Sender(demand.sender), 4),
                Sender::Upload(_) | Sender::Client(_) => true,
            }
    }

    /// Beyond the share of possibly slow bodies, a sender that is not slow gets one permit to prove
    /// its speed, and the share grows by an eighth for bodies that are about to fail. The last
    /// sixteenth goes only to bodies that can be evicted.
    fn is_within_slow_shares(&self, demand: Demand) -> bool {
        let deserves_trial = demand.speed < BodySpeed::Slow;
        let has_body = self.counts.get_count(Share::PossiblySlowOf(demand.sender)) > 0;
        let unevictable_limit = self.permit_count - self.permit_count / 16;
        let slow_limit = match demand.is_about_to_fail {
            true => self.permit_count - self.permit_count / 8,
            false => self.get_slow_limit(),
        };
        (self.counts.get_count(Share::PossiblySlow) < slow_limit || deserves_trial && !has_body)
            && (demand.can_be_retried
                || self.counts.get_count(Share::Unevictable) < unevictable_limit)
    }

    /// Returns whether bodies that have turned out to be slow hold more than their share.
    pub fn is_slow_share_exceeded(&self) -> bool {
        self.counts.get_count(Share::Slow) > self.get_slow_limit()
    }

    fn get_slow_limit(&self) -> usize {
        self.permit_count - self.permit_count / 4
    }
}
