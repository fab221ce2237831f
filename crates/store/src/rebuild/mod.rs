//! Rebuilds shards from 8 others.

use crate::StoreError;
use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_types::{MemberSet, PartInfo, UploadRef};

impl Store {
    /// Decodes `part` from 8 of `sources`, and stages and commits its shards on `targets`.
    /// Returns the targets that committed.
    pub(crate) async fn rebuild_part(
        &self,
        _upload: UploadRef,
        _part: &PartInfo,
        _sources: MemberSet,
        _targets: MemberSet,
        _class: barrow_disk::IoClass,
    ) -> Result<MemberSet, StoreError> {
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
