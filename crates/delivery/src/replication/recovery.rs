//! Reads the copy of a version that this cluster has lost.

use std::ops::Range;

use barrow_protocol::StoreError;
use barrow_protocol::records::{Destination, Version};
use barrow_set_client::ObjectStream;
use barrow_types::ObjectKey;

use super::lookup::CopyFinder;
use super::verification::find_content_difference;
use crate::dispatcher::Delivery;
use crate::error::DeliveryResult;

pub struct RemoteCopy {
    finder: CopyFinder,
    id: String,
}

impl RemoteCopy {
    /// The caller must verify the bytes.
    pub async fn read_range(&self, range: Range<u64>) -> Result<ObjectStream, StoreError> {
        let result = self.finder.get_client().read_range(&self.finder.key, &self.id, range).await;
        result.map_err(|error| StoreError::UnreadableRecord { reason: error.to_string() })
    }
}

impl Delivery {
    /// Searches every remote that permits the bucket, also without a rule, for a copy of `version` or
    /// for its original. Returns `None` only if all have answered.
    pub async fn find_remote_copy(
        &self,
        key: &ObjectKey,
        version: &Version,
    ) -> DeliveryResult<Option<RemoteCopy>> {
        let (Some(object), mut result) = (&version.object, Ok(None)) else { return Ok(None) };
        for (name, remote) in &self.get_targets().remotes {
            let Some(bucket) = remote.buckets.get(&key.bucket) else { continue };
            let destination = Destination { remote: name.clone(), bucket: bucket.clone() };
            let mut finder = self.create_finder(key, &destination)?;
            let copy = match finder.find_recorded(version, &destination).await {
                Ok(None) => finder.search_versions(version).await,
                recorded => recorded,
            };
            match copy {
                Ok(Some(copy)) if find_content_difference(object, &copy).is_none() => {
                    return Ok(Some(RemoteCopy { finder, id: copy.id }));
                }
                Ok(_) => {}
                Err(error) => result = Err(error.into()),
            }
        }
        result
    }
}
