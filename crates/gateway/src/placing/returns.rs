//! Returns keys that have become empty to their homes.
//!
//! Only its owner can release a key, so an empty key could not be written during any later outage
//! of a set that stores nothing of it.

use std::sync::Arc;

use barrow_protocol::StoreError;
use barrow_protocol::records::{KeyRecord, Ownership, Transfer};
use barrow_types::ObjectKey;
use futures::{StreamExt, stream};

use crate::locate::transfer_key;
use crate::located_key::LocatedKey;
use crate::state::Gateway;

/// A return takes three times as long as a deletion, of which each DeleteObjects runs 32 at a time.
const RETURN_CONCURRENCY: usize = 256;

impl Gateway {
    /// Returns the keys that this node has emptied, until the node stops.
    pub async fn run_key_returns(self: Arc<Self>) {
        let (gateway, worker) = (&self, &self.cluster.workers.register_worker("key-returns"));
        let keys = stream::repeat(()).then(|()| self.cluster.get_emptied_keys().pop_key());
        let return_key = |key| async move {
            if let Some(key) = key {
                worker.track_step(Box::pin(gateway.return_or_requeue_key(key))).await;
            }
            worker.record_success();
        };
        keys.for_each_concurrent(RETURN_CONCURRENCY, return_key).await;
    }

    /// A failure is no problem of the worker: status already reports the unavailable or full set.
    async fn return_or_requeue_key(&self, key: ObjectKey) {
        let home = self.locate_home(&key);
        // A released key cannot be used until its home has taken it back.
        let result = match home.set.check_known_quorum() {
            Ok(()) => self.return_key(&home).await,
            error => error,
        };
        if result.is_err_and(|error| error.is_transient() || error == StoreError::OutcomeUnknown) {
            self.cluster.get_emptied_keys().push_key(key);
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
