//! Writes one part: open, stage, commit, acknowledge.

use crate::StoreError;
use crate::routing::Router;
use crate::{Store, StoreOptions};
use async_trait::async_trait;
use barrow_types::{Checksum, Holders, Md5Digest, MemberSet, PartInfo, PartNumber, UploadRef};
use bytes::Bytes;
use std::collections::BTreeMap;

/// The body of a part or object, which its source decodes, hashes and verifies.
#[async_trait]
pub trait Body: Send {
    /// Returns the declared length. The chunks never exceed it.
    fn get_length(&self) -> u64;

    /// Returns `None` at the end. The first call makes the client start sending.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError>;

    /// After the last chunk, verifies the length, signature and checksums.
    async fn finish(&mut self) -> Result<BodyDigests, BodyError>;
}

pub struct BodyDigests {
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
}

/// A [`Body`] failed. The body retains the cause for its owner.
#[derive(Debug)]
pub struct BodyError;

impl From<BodyError> for StoreError {
    fn from(_: BodyError) -> Self {
        Self::Body
    }
}

/// The winning attempt of one part number, and where its shards are.
pub(crate) struct ResolvedPart {
    pub info: PartInfo,
    /// Members with a committed shard of this attempt.
    pub holders: MemberSet,
    /// Members that are still writing theirs.
    pub pending: MemberSet,
}

pub(crate) struct ResolvedParts {
    /// The members whose inventory was read.
    pub respondents: Holders,
    pub parts: BTreeMap<PartNumber, ResolvedPart>,
}

impl Store {
    /// Stores `body` as a new attempt, and returns at 9 commits if no higher version with other
    /// content is committed. The caller checks the upload's state before and after.
    pub(crate) async fn write_part(
        &self,
        _upload: UploadRef,
        _number: PartNumber,
        _body: &mut dyn Body,
    ) -> Result<ResolvedPart, StoreError> {
        todo!()
    }

    /// Takes the members' inventories of `upload`, and decides the winning attempt of each part.
    pub(crate) async fn resolve_parts(
        &self,
        _upload: UploadRef,
    ) -> Result<ResolvedParts, StoreError> {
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
