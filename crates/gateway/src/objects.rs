//! Operations on the current object of a key.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    InvocationId, KeyError, KeyRecord, PublishedObject, WriteConditions,
};
use barrow_set_client::ObjectStream;
use barrow_types::{Manifest, ObjectData, ObjectInfo, ObjectKey};

use crate::located_key::LocatedKey;
use crate::state::Gateway;

impl Gateway {
    /// Reads only the key's own set if the object exists, so that 8 of its disks suffice.
    pub async fn get_object_info(&self, key: &ObjectKey) -> Result<ObjectInfo, StoreError> {
        Ok(self.open_object(key).await?.info)
    }

    /// Like [`Self::get_object_info`], for a caller that also reads the object's bytes or parts.
    pub async fn open_object(&self, key: &ObjectKey) -> Result<OpenObject, StoreError> {
        let (key, record) = self.locate_key(key).await?;
        match record.into_object() {
            Some(info) => Ok(OpenObject { key, info }),
            None => Err(self.explain_absence(&key.name.bucket, StoreError::NoSuchKey).await),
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
        let (key, had_object) = self.change_key(key, delete).await?;
        if !had_object? {
            self.get_bucket(&key.name.bucket).await?;
        }
        Ok(())
    }

    /// Returns the object that an attempt of `invocation` has published, if the key remembers one.
    pub async fn find_published_object(
        &self,
        key: &ObjectKey,
        invocation: InvocationId,
    ) -> Result<Option<PublishedObject>, StoreError> {
        let (located, record) = self.locate_key(key).await?;
        // The answer acknowledges the publication, so 9 disks must have it.
        let answer = if located.is_owner(&record) {
            located.read_durable_record().await?.find_answer(Some(invocation))
        } else {
            self.change_key(key, |record| record.find_answer(Some(invocation))).await?.1
        };
        Ok(answer.and_then(Result::ok).flatten())
    }

    pub async fn set_object_tags(
        &self,
        key: &ObjectKey,
        tags: BTreeMap<String, String>,
    ) -> Result<(), StoreError> {
        let key = self.open_object(key).await?.key;
        Ok(key.change_record(|record| record.set_tags(tags.clone())).await??)
    }
}

/// An object that was current when a request looked it up.
pub struct OpenObject {
    pub key: LocatedKey,
    pub info: ObjectInfo,
}

impl OpenObject {
    /// Reads `range`, which lies within the object.
    pub async fn read_range(&self, range: Range<u64>) -> Result<ObjectStream, StoreError> {
        self.key.set.read_object(self.key.register, &self.info, range).await
    }

    /// Returns `None` for an object that is stored in its register.
    pub async fn load_manifest(&self) -> Result<Option<Arc<Manifest>>, StoreError> {
        let ObjectData::Sharded { manifest, .. } = self.info.data else { return Ok(None) };
        let upload = self.key.get_upload_ref(self.info.upload_id);
        self.key.set.load_manifest(upload, manifest).await.map(Some)
    }
}
