//! Keeps the manifest of a PutObject on 9 members until it is published. The client's body is gone by
//! then, so a failure would cost the whole transfer.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_set_client::Retry;
use barrow_types::{Manifest, MemberSet};

use crate::completion::holders::replace_lost_holder;
use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey};
use crate::manifests::StoredManifest;

pub(crate) struct PutManifest {
    key: LocatedKey,
    content: Manifest,
    /// The members that have the shard, or are writing it.
    members: MemberSet,
    pub stored: StoredManifest,
}

impl PutManifest {
    pub fn send_manifest(key: &LocatedKey, content: Manifest, members: MemberSet) -> Self {
        let stored = StoredManifest::send_manifest(key, &content, members);
        Self { key: key.clone(), content, members, stored }
    }

    /// Waits for 9 valid receipts, and rebuilds a shard if only 8 members can give one.
    pub async fn wait_for_quorum(&mut self) -> Result<(), StoreError> {
        let mut retry =
            Retry::new(&self.key.set.environment, "storing the manifest", CONTENTION_TIMEOUT);
        while let Err(error) = self.stored.wait_for_quorum().await {
            let replacement =
                replace_lost_holder(&self.key, &self.content, self.stored.get_members());
            if let Some(stored) = Box::pin(replacement).await {
                (self.members, self.stored) = (self.members | stored.get_members(), stored);
            } else if self.stored.has_outdated_receipts() {
                retry.wait_for_next_attempt(error).await?;
                self.resend_manifest();
            } else {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Gets new receipts, after the start of a member has left fewer than 9 valid ones.
    pub async fn renew_receipts(&mut self) -> Result<(), StoreError> {
        self.resend_manifest();
        self.wait_for_quorum().await?;
        self.stored.wait_for_stragglers(Duration::ZERO).await;
        Ok(())
    }

    fn resend_manifest(&mut self) {
        self.stored = StoredManifest::send_manifest(&self.key, &self.content, self.members);
    }
}
