//! Reads what the publication of a PutObject needs besides its key's record.

use barrow_protocol::StoreError;
use barrow_set_client::PartCheck;
use barrow_types::ObjectInfo;
use futures::TryStreamExt;
use sha2::{Digest, Sha256};

use crate::located_key::LocatedKey;
use crate::put_rules::PutView;
use crate::requests::PutRequest;

impl PutView {
    /// `object` is the body of `request`, which is stored but not published.
    pub async fn read_view(
        key: &LocatedKey,
        request: &PutRequest,
        object: &ObjectInfo,
    ) -> Result<Self, StoreError> {
        let (mut record, mut view) = (key.read_record().await?, Self::default());
        if let Some(source) = request.source {
            view.archive = key.set.read_archive(key.register, &mut record, source.id).await?;
        }
        if let Some(current) = request.find_equal_digests(&record, &object.into()) {
            let is_equal = match compute_digest(key, current).await {
                Err(StoreError::ObjectLost { .. }) => false,
                digest => digest? == compute_digest(key, object).await?,
            };
            view.comparison = Some((record.find_first_identical(current.upload_id), is_equal));
        }
        Ok(view)
    }
}

async fn compute_digest(key: &LocatedKey, object: &ObjectInfo) -> Result<[u8; 32], StoreError> {
    let mut chunks =
        key.set.read_object(key.register, object, 0..object.size, PartCheck::CrcOnly).await?;
    let mut hasher = Sha256::new();
    while let Some(chunk) = chunks.try_next().await? {
        hasher.update(chunk);
    }
    Ok(hasher.finalize().into())
}
