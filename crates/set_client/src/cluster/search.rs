//! Asks the other sets when the one that should answer does not.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_types::SetId;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tokio::time::{Instant, timeout_at};

use super::Cluster;
use crate::client::SetClient;

/// For each set of a round that has ended without an answer, the next round asks this many.
const ROUND_GROWTH: usize = 8;
/// The timeout of a round when every set has the answer.
pub(super) const ANY_SET_TIMEOUT: Duration = Duration::from_millis(100);

impl Cluster {
    /// Returns the first success of `read_set` on an active set. It starts with a set of this node.
    pub async fn read_any_set<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        read_set: impl Fn(SetClient) -> F,
    ) -> Result<T, StoreError> {
        let first = self.find_active_set(self.get_local_set().id);
        let first = first.unwrap_or_else(|| self.get_set(SetId(0)));
        let ask_set = |set| read_set(set).map_ok(Some);
        self.search_sets(&first, Self::list_active_sets, ANY_SET_TIMEOUT, ask_set).await
    }

    /// Returns the first answer that `ask_set` gives. It asks `first`, and starts a round with more
    /// sets whenever all others have ended without an answer or `round_timeout` has passed. A
    /// timeout alone adds only one set, so that late sets do not multiply the load. If no set
    /// answers, it returns the error of `first`, which must not return `None`.
    pub async fn search_sets<T, F: Future<Output = Result<Option<T>, StoreError>>>(
        &self,
        first: &SetClient,
        list_candidates: fn(&Self) -> Vec<SetClient>,
        round_timeout: Duration,
        ask_set: impl Fn(SetClient) -> F,
    ) -> Result<T, StoreError> {
        let ask_set = |set: SetClient| {
            let (is_first, answer) = (set.id == first.id, ask_set(set));
            async move { (is_first, answer.await) }
        };
        let mut pending = FuturesUnordered::from_iter([ask_set(first.clone())]);
        let mut unasked = None;
        let mut error = StoreError::Contended;
        while !pending.is_empty() {
            let deadline = Instant::now() + round_timeout;
            let mut ended_count = 0;
            while let Ok(Some(reply)) = timeout_at(deadline, pending.next()).await {
                match reply {
                    (_, Ok(Some(answer))) => return Ok(answer),
                    (true, Err(first_error)) => error = first_error,
                    _ => ended_count += 1,
                }
            }
            let unasked = unasked.get_or_insert_with(|| {
                let mut sets = list_candidates(self);
                sets.retain(|set| set.id != first.id);
                sets
            });
            let round_size = (ROUND_GROWTH * ended_count).max(1);
            pending.extend(self.draw_sets(unasked, round_size).into_iter().map(ask_set));
        }
        Err(error)
    }

    /// Removes up to `count` random sets from `sets`, and returns them.
    pub fn draw_sets(&self, sets: &mut Vec<SetClient>, count: usize) -> Vec<SetClient> {
        let draw_count = count.min(sets.len());
        let draw_set = |_| {
            let index = self.environment.generate_u64() % sets.len() as u64;
            sets.swap_remove(index as usize)
        };
        (0..draw_count).map(draw_set).collect()
    }
}
