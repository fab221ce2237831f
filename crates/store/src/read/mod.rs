//! Reads objects from any 8 holders.

use crate::StoreError;
use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_types::{Manifest, ManifestHash, ObjectInfo, ObjectKey, UploadRef};
use bytes::Bytes;
use futures::stream::BoxStream;
use std::ops::Range;
use std::sync::Arc;

/// Verified bytes of an object. After an error the consumer must break its connection.
pub type ObjectStream = BoxStream<'static, Result<Bytes, StoreError>>;

impl Store {
    /// Reads `range`, which lies within `object`. Returns once the first bytes are decoded, so
    /// that an unreadable object fails before the response starts.
    pub async fn read_object(
        &self,
        _key: &ObjectKey,
        _object: &ObjectInfo,
        _range: Range<u64>,
    ) -> Result<ObjectStream, StoreError> {
        todo!()
    }

    pub async fn load_manifest(
        &self,
        _upload: UploadRef,
        _hash: ManifestHash,
    ) -> Result<Arc<Manifest>, StoreError> {
        todo!()
    }
}

pub(crate) struct State {}

impl State {
    pub(crate) fn new(_options: &StoreOptions) -> Self {
        Self {}
    }
}

pub(crate) fn add_routes(_router: &mut Router) {}
