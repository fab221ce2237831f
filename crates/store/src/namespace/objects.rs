//! Operations on the current object of a key.

use std::collections::BTreeMap;

use barrow_types::{ObjectInfo, ObjectKey, RegisterId};

use super::{InvocationId, KeyError, KeyRecord, PublishedObject, WriteConditions};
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
        invocation: Option<InvocationId>,
    ) -> Result<(), StoreError> {
        self.check_bucket_known(&key.bucket).await?;
        // Even without an object this is a change, so that no earlier undecided write succeeds later.
        let delete = |record: &mut KeyRecord| {
            let had_object = record.get_object().is_some();
            record
                .apply_once(invocation, |record| record.delete_object(conditions).map(|_| None))?;
            Ok::<_, KeyError>(had_object)
        };
        if !self.change_key(key, delete).await?? {
            self.get_bucket(&key.bucket).await?;
        }
        Ok(())
    }

    /// Returns the object that an attempt of `invocation` has published, if the key remembers one.
    pub async fn find_published_object(
        &self,
        key: &ObjectKey,
        invocation: InvocationId,
    ) -> Result<Option<PublishedObject>, StoreError> {
        // The answer acknowledges the publication, so 9 disks must have it.
        let record: KeyRecord = self.read_durable_register(RegisterId::for_key(key)).await?;
        Ok(record.find_answer(Some(invocation)).and_then(Result::ok).flatten())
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
