//! Gives an id to a new key, and stores the key on every set.

use std::pin::pin;
use std::time::Duration;

use barrow_config::{BucketRights, Secret};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AccessKeyRecord, ClockRecord, ClockTimes, DECIDING_SET, KeyDefinition,
};
use barrow_set_client::SetClient;
use barrow_types::mark_rare_branch;
use futures::future::try_join_all;

use super::encryption::encrypt_secret;
use crate::signer::commit_as_signer;
use crate::state::Gateway;

/// The caller has validated the id and the rights.
pub struct KeyRequest {
    pub id: String,
    pub secret: Secret,
    pub buckets: BucketRights,
    pub lifetime: Option<Duration>,
    pub creator: String,
}

#[derive(Debug, thiserror::Error)]
pub enum KeyCreationError {
    #[error("the id is taken; the id of a revoked or expired key cannot be used again either")]
    TakenId,
    #[error("no key was created; repeat the command once all sets accept writes: {0}")]
    Unavailable(#[from] StoreError),
    #[error("no key was created, because no set counts time yet; see `barrow admin status`")]
    NoCountedTime,
    #[error(
        "the id may now be taken by a key whose secret nobody has; use another id once all sets \
         accept writes: {0}"
    )]
    Incomplete(StoreError),
}

impl Gateway {
    /// After success, every node accepts the key, also one that is down now. Needs every set.
    pub async fn create_key(&self, request: KeyRequest) -> Result<KeyDefinition, KeyCreationError> {
        let KeyRequest { id, secret, buckets, lifetime, creator } = request;
        self.refresh_revocations(None).await?;
        // The key would expire early on a set whose counted time its creation has missed.
        self.cluster.refresh_map().await?;
        // This only reads. While a set is unavailable, the creation fails without taking the id.
        let sets = self.cluster.list_active_sets();
        let existing = self.store_on_sets(&sets, &id, &AccessKeyRecord::default()).await?;
        if existing.definition.is_some() || self.get_known_revocations().key_ids.contains(&id) {
            return Err(KeyCreationError::TakenId);
        }
        let deciding_set = self.cluster.get_set(DECIDING_SET);
        let created = self.read_clock_times(&deciding_set, &sets).await?;
        let nonce = self.environment.generate_u64();
        let definition = KeyDefinition { id, nonce, buckets, creator, created, lifetime };

        let mut record = AccessKeyRecord { definition: Some(definition.clone()), ..existing };
        self.add_ciphertexts(&mut record, &definition, &secret);
        let propose = |stored: &mut AccessKeyRecord| {
            if stored.definition.is_none() {
                stored.clone_from(&record);
            }
        };
        let decide = async { Ok(self.change_record(&deciding_set, &definition.id, propose).await) };
        let decision = commit_as_signer(deciding_set.id, pin!(decide)).await?;
        if decision.map_err(KeyCreationError::Incomplete)?.definition != record.definition {
            mark_rare_branch!("a concurrent creation takes the id of an access key");
            return Err(KeyCreationError::TakenId);
        }
        record.decided_in = Some(deciding_set.generation);
        loop {
            let stored = self.commit_record(&definition.id, &record).await;
            if stored.map_err(KeyCreationError::Incomplete)?.definition != record.definition {
                return Err(KeyCreationError::TakenId);
            }
            // A rotation that has begun meanwhile may have listed the keys without this one.
            if !self.add_ciphertexts(&mut record, &definition, &secret) {
                return Ok(definition);
            }
        }
    }

    /// Encrypts `secret` with this node's cluster secrets. Returns whether `record` lacked a result.
    fn add_ciphertexts(
        &self,
        record: &mut AccessKeyRecord,
        definition: &KeyDefinition,
        secret: &Secret,
    ) -> bool {
        let previous_count = record.encrypted_secrets.len();
        for cluster_secret in self.created_keys.get_cluster_secrets().to_array() {
            record.encrypted_secrets.insert(encrypt_secret(secret, definition, cluster_secret));
        }
        record.encrypted_secrets.len() > previous_count
    }

    /// Takes the latest counted time of `sets`, so that the key expires early on none of them. The
    /// sets of a new cluster may get their first one here.
    async fn read_clock_times(
        &self,
        clock_set: &SetClient,
        sets: &[SetClient],
    ) -> Result<ClockTimes, KeyCreationError> {
        try_join_all(sets.iter().map(|set| self.initialize_counted_time(set, sets, &[]))).await?;
        let wall = clock_set.read_clock().await?;
        let add_setback = |it: ClockRecord| Some(it.get_time()?.add_duration(it.optional.setback));
        let counted = sets.iter().map(SetClient::get_counted_time).filter_map(add_setback).max();
        Ok(ClockTimes { wall, counted: counted.ok_or(KeyCreationError::NoCountedTime)? })
    }
}
