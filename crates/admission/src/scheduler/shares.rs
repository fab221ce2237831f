//! Keeps a slow set, slow clients and the sources of copies from collecting all permits.

use barrow_types::SetId;

use super::STOCK_RETRY_COUNT;
use crate::counter::Counter;

/// What determines how long a request keeps its permit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Bottleneck {
    TargetSet,
    SourceSet,
    Client,
}

/// The share that a permit counts for. The set is the source of a copy, and otherwise the target.
pub(super) type Share = (Bottleneck, SetId);

pub(super) struct PermitCounts {
    permit_count: usize,
    pub free_count: usize,
    by_bottleneck: Counter<Bottleneck>,
    by_share: Counter<Share>,
}

impl PermitCounts {
    pub fn new(permit_count: usize, held: impl Iterator<Item = Share>) -> Self {
        let (by_bottleneck, by_share) = Default::default();
        let mut counts = Self { permit_count, free_count: permit_count, by_bottleneck, by_share };
        held.for_each(|share| counts.add_count(share, 1));
        counts
    }

    pub fn add_count(&mut self, share: Share, change: isize) {
        self.free_count = self.free_count.strict_add_signed(-change);
        self.by_bottleneck.add_count(share.0, change);
        self.by_share.add_count(share, change);
    }

    /// Returns the permits that neither slow clients nor copies hold.
    fn count_ordinary_permits(&self) -> usize {
        self.by_bottleneck.get_count(Bottleneck::TargetSet) + self.free_count
    }

    /// Returns whether slow clients and copies hold over three quarters of the permits.
    pub fn is_share_exceeded(&self) -> bool {
        self.count_ordinary_permits() < self.permit_count / 4
    }

    /// Returns whether a slow client may have a permit beyond its share. It leaves one to other
    /// clients, or an eighth if they cannot evict its body.
    pub fn can_exceed_share(&self, is_evictable: bool) -> bool {
        let reserved_count = if is_evictable { 1 } else { self.permit_count.div_ceil(8) };
        self.free_count > reserved_count
    }

    /// Each of `set_count` sets may always have an equal share, and each source of copies an eighth.
    /// Either may have more while it leaves as many free as it holds.
    ///
    /// Slow clients may always have a quarter, or half for last attempts, and so may copies. Beyond
    /// that, both together leave a third as many free as they hold.
    pub fn has_room(&self, share: Share, retry_count: u32, set_count: usize) -> bool {
        let Self { permit_count, free_count, .. } = *self;
        let (bottleneck, held_count) = (share.0, self.by_share.get_count(share));
        let guaranteed_count = match bottleneck {
            Bottleneck::TargetSet => self.count_ordinary_permits().div_ceil(set_count),
            Bottleneck::SourceSet => permit_count.div_ceil(8),
            Bottleneck::Client => permit_count.div_ceil(set_count),
        };
        let divisor = if retry_count < STOCK_RETRY_COUNT { 4 } else { 2 };
        free_count > 0
            && held_count < guaranteed_count.max(free_count)
            && (bottleneck == Bottleneck::TargetSet
                || self.by_bottleneck.get_count(bottleneck) * divisor < permit_count
                || permit_count - self.count_ordinary_permits() < 3 * (free_count - 1))
    }
}
