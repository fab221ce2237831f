//! Keeps the created keys through a rotation of the cluster secret.
//!
//! While a node has both secrets, it encrypts every key with the new one. `rotate-secret --finish`
//! also confirms that every set has the results, before it removes the old secret.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::AccessKeyRecord;
use barrow_types::mark_rare_branch;
use tokio::time::sleep;

use super::encryption::encrypt_secret;
use crate::state::Gateway;

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Gateway {
    /// Serves a rotation that does not use `rotate-secret`, as of a secret in an environment variable.
    /// It never returns.
    pub async fn run_key_encryption(self: Arc<Self>) {
        let worker = self.cluster.workers.register_worker("key-encryption");
        let mut secrets = self.created_keys.cluster_secrets.subscribe();
        loop {
            let is_rotating =
                secrets.borrow_and_update().as_ref().is_some_and(|secrets| secrets.next.is_some());
            if is_rotating && worker.track_run(self.add_missing_ciphertexts()).await.is_none() {
                sleep(RETRY_DELAY).await;
                continue;
            }
            worker.record_success();
            secrets.changed().await.expect("the gateway owns the sender");
        }
    }

    /// After success, this node's newest cluster secret decrypts every key on every set.
    pub async fn confirm_key_encryption(&self) -> Result<(), StoreError> {
        for mut record in self.list_created_keys().await? {
            self.add_newest_ciphertext(&mut record);
            self.commit_key_record(&record).await?;
        }
        Ok(())
    }

    /// Reads only one set for a key that another node has already encrypted.
    async fn add_missing_ciphertexts(&self) -> Result<(), StoreError> {
        for mut record in self.list_created_keys().await? {
            if self.add_newest_ciphertext(&mut record) {
                mark_rare_branch!("a created key is encrypted with the next cluster secret");
                self.commit_key_record(&record).await?;
            }
        }
        Ok(())
    }

    /// Returns whether it has changed `record`. A key that this node cannot decrypt stays as it is.
    fn add_newest_ciphertext(&self, record: &mut AccessKeyRecord) -> bool {
        let secret = self.created_keys.decrypt_record(record);
        let Some((secret, definition)) = secret.zip(record.definition.as_ref()) else {
            return false;
        };
        let cluster_secrets = self.created_keys.get_cluster_secrets();
        let [newest, _] = cluster_secrets.to_array();
        record.encrypted_secrets.insert(encrypt_secret(&secret, definition, newest))
    }

    async fn commit_key_record(&self, record: &AccessKeyRecord) -> Result<(), StoreError> {
        let definition = record.definition.as_ref().expect("a listed key has a definition");
        self.commit_record(&definition.id, record).await.map(drop)
    }
}
