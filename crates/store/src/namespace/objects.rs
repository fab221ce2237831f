//! Operations on the current object of a key.

use std::collections::BTreeMap;

use barrow_types::{ObjectInfo, ObjectKey};

use super::WriteConditions;
use crate::{Store, StoreError};

impl Store {
    /// Reads only the key's own set if the object exists, so that 8 of its disks suffice.
    pub async fn get_object_info(&self, key: &ObjectKey) -> Result<ObjectInfo, StoreError> {
        match self.read_key(key).await?.into_object() {
            Some(object) => Ok(object),
            None => Err(self.explain_absence(&key.bucket, StoreError::NoSuchKey).await),
        }
    }

    /// Succeeds if the bucket exists but the object does not, whatever the `conditions`.
    pub async fn delete_object(
        &self,
        key: &ObjectKey,
        conditions: &WriteConditions,
    ) -> Result<(), StoreError> {
        self.check_bucket_known(&key.bucket).await?;
        // Even without an object this is a change, so that no earlier undecided write succeeds later.
        let deleted = self.change_key(key, |record| record.delete_object(conditions)).await??;
        if deleted.is_none() {
            self.get_bucket(&key.bucket).await?;
        }
        Ok(())
    }

    pub async fn set_object_tags(
        &self,
        key: &ObjectKey,
        tags: BTreeMap<String, String>,
    ) -> Result<(), StoreError> {
        self.get_object_info(key).await?;
        Ok(self.change_key(key, |record| record.set_tags(tags.clone())).await??)
    }
}
