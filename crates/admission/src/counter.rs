//! Counts permits or requests by their owner.

use std::collections::BTreeMap;

/// Stores no zeros, so it does not grow with the clients that have left.
pub(crate) struct Counter<K>(BTreeMap<K, usize>);

impl<K> Default for Counter<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Counter<K> {
    pub fn get_count(&self, key: K) -> usize {
        self.0.get(&key).copied().unwrap_or(0)
    }

    pub fn add_count(&mut self, key: K, change: isize) {
        match self.get_count(key).strict_add_signed(change) {
            0 => self.0.remove(&key),
            count => self.0.insert(key, count),
        };
    }
}
