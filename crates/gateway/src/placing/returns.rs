//! Returns keys that have become empty to their homes.
//!
//! Only its owner can release a key, so an empty key could not be written during any later outage
//! of a set that stores nothing of it.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{KeyRecord, Ownership, Transfer};
use barrow_set_client::SetClient;
use barrow_types::ObjectKey;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::locate::transfer_key;
use crate::located_key::LocatedKey;
use crate::state::Gateway;

/// A key stays for this long, in which a client that has aborted an upload often starts the next.
const RETURN_DELAY: Duration = Duration::from_secs(1);
const RETURN_CONCURRENCY: usize = 8;

impl Gateway {
    /// Returns the keys that this node has emptied, until the node stops.
    pub async fn run_key_returns(self: Arc<Self>) {
        let worker = self.cluster.workers.register_worker("key-returns");
        loop {
            let mut keys = Vec::new();
            for set in self.cluster.list_sets() {
                keys.extend(set.take_emptied_keys().into_iter().map(|key| (set.clone(), key)));
            }
            sleep(RETURN_DELAY).await;
            let mut returns = stream::iter(keys)
                .map(|(owner, key)| self.return_or_requeue_key(owner, key))
                .buffer_unordered(RETURN_CONCURRENCY);
            while worker.track_step(returns.next()).await.is_some() {}
            worker.record_success();
        }
    }

    /// A failure is no problem of the worker: status already reports the unavailable or full set.
    async fn return_or_requeue_key(&self, owner: SetClient, key: ObjectKey) {
        let home = self.locate_home(&key);
        // A released key cannot be used until its home has taken it back.
        let result = match home.set.check_known_quorum() {
            Ok(()) => self.return_key(&home).await,
            error => error,
        };
        if result.is_err_and(|error| error.is_transient() || error == StoreError::OutcomeUnknown) {
            owner.record_emptied_key(key);
        }
    }

    /// Makes `home` the owner of its key, if that is empty or released.
    pub(super) async fn return_key(&self, home: &LocatedKey) -> Result<(), StoreError> {
        let Ownership::Forwarded(forward) = home.read_durable_record().await?.get_ownership()
        else {
            return Ok(());
        };
        // A set that has not adopted the key yet is about to get an upload.
        let release_if_adopted = |record: &mut KeyRecord| match record.get_ownership() {
            Ownership::Owned(it) | Ownership::Released(it) if it == forward.generation => {
                record.release_key(forward)
            }
            _ => None,
        };
        let owner = self.follow_forward(home, forward).await?;
        if let Some(release) = owner.change_record(release_if_adopted).await? {
            transfer_key(home, &Transfer::FromOtherSet(release), None).await?;
            self.forget_owner(home);
            metrics::counter!("barrow_placement_returns_total").increment(1);
        }
        Ok(())
    }
}
