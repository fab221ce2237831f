//! The memory that the windows of all readers of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_types::SetId;
use parking_lot::Mutex;

const BUDGET_BYTES: usize = 768 << 20;

#[derive(Clone, Default)]
pub struct ReadBudget(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    set_bytes: BTreeMap<SetId, usize>,
}

/// What a window may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headroom {
    /// For the window that a consumer is waiting for.
    pub demand_bytes: usize,
    /// For a later one. Read-ahead leaves a quarter of the budget to demands.
    pub read_ahead_bytes: usize,
    /// For a window above the standard size: a power of two, or zero. Such windows leave space for
    /// the read-ahead of other readers, and one set has space for three of the largest.
    pub large_window_bytes: usize,
}

/// Returns its bytes to the budget when dropped.
pub struct Reservation {
    budget: ReadBudget,
    set: SetId,
    pub byte_count: usize,
}

impl ReadBudget {
    /// Reserves the bytes that `choose_size` returns, even if they exceed the headroom.
    ///
    /// A set leaves as many bytes free as it holds, so a slow one takes at most half of the budget.
    pub fn reserve_bytes(
        &self,
        set: SetId,
        choose_size: impl FnOnce(Headroom) -> Option<usize>,
    ) -> Option<Reservation> {
        let Usage { total_bytes, set_bytes } = &mut *self.0.lock();
        let set_bytes = set_bytes.entry(set).or_default();
        let get_headroom = |limit: usize| limit.saturating_sub(*total_bytes + *set_bytes) / 2;
        let byte_count = choose_size(Headroom {
            demand_bytes: get_headroom(BUDGET_BYTES),
            read_ahead_bytes: get_headroom(BUDGET_BYTES / 4 * 3),
            large_window_bytes: get_headroom(BUDGET_BYTES / 16 * 9)
                .checked_ilog2()
                .map_or(0, |exponent| 1 << exponent),
        })?;
        *total_bytes += byte_count;
        *set_bytes += byte_count;
        metrics::gauge!("barrow_read_buffered_bytes").increment(byte_count as f64);
        Some(Reservation { budget: self.clone(), set, byte_count })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.budget.0.lock();
        usage.total_bytes -= self.byte_count;
        usage.set_bytes.entry(self.set).and_modify(|bytes| *bytes -= self.byte_count);
        metrics::gauge!("barrow_read_buffered_bytes").decrement(self.byte_count as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_takes_half_of_what_the_others_leave_until_it_releases_it() {
        let budget = ReadBudget::default();
        let reserve_all =
            |set| budget.reserve_bytes(SetId(set), |headroom| Some(headroom.demand_bytes)).unwrap();
        let first = reserve_all(0);
        assert_eq!((first.byte_count, reserve_all(0).byte_count), (BUDGET_BYTES / 2, 0));
        assert_eq!(reserve_all(1).byte_count, BUDGET_BYTES / 4);
        drop(first);
        assert_eq!(reserve_all(1).byte_count, BUDGET_BYTES / 2);
    }
}
