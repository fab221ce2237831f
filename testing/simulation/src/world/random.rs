//! The one random number generator of a run.

use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::{MemberSet, SET_SIZE};
use parking_lot::Mutex;

#[derive(Clone)]
pub struct Random(Arc<Mutex<fastrand::Rng>>);

impl Random {
    pub fn from_seed(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(fastrand::Rng::with_seed(seed).fork())))
    }

    pub fn generate_u64(&self) -> u64 {
        self.0.lock().u64(..)
    }

    pub fn generate_in(&self, range: impl RangeBounds<usize>) -> usize {
        self.0.lock().usize(range)
    }

    /// Returns true with `probability`.
    pub fn generate_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().f64() < probability
    }

    /// Returns a log-uniform duration from 1 ms to `maximum`, so that every scale occurs.
    pub fn generate_delay(&self, maximum: Duration) -> Duration {
        Duration::from_millis((maximum.as_millis() as f64).powf(self.0.lock().f64()) as u64)
    }

    /// Returns a uniform duration below `maximum`.
    pub fn generate_offset(&self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.0.lock().f64())
    }

    pub fn generate_bytes(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.lock().fork().fill(&mut bytes);
        bytes
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.generate_in(..items.len())].clone()
    }

    /// Returns `None` if all weights are 0.
    pub fn choose_weighted<T>(&self, items: impl Iterator<Item = (T, usize)> + Clone) -> Option<T> {
        let total: usize = items.clone().map(|(_, weight)| weight).sum();
        let (target, mut sum) = (self.generate_in(..total.max(1)), 0);
        items.into_iter().find_map(|(item, weight)| {
            sum += weight;
            (sum > target).then_some(item)
        })
    }

    pub fn choose_members(&self, count: usize) -> MemberSet {
        self.choose_indexes(count, SET_SIZE).into_iter().collect()
    }

    /// Returns `count` distinct indexes below `limit`.
    pub fn choose_indexes(&self, count: usize, limit: usize) -> Vec<usize> {
        self.0.lock().choose_multiple(0..limit, count)
    }
}
