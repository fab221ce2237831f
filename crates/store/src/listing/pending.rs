//! Signatures of the register layer that this module is written against, until that layer exists.
use crate::{Store, StoreError};
use barrow_consensus::{Ballot, IndexEntry};
use barrow_types::RegisterId;
use bytes::Bytes;
pub(crate) trait RegisterRecord: Send + Sync + 'static {
    fn get_index_entries(&self) -> Vec<IndexEntry>;
}
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct IndexRow {
    pub key: Bytes,
    pub summary: Bytes,
    pub register: RegisterId,
    pub vote: Option<Ballot>,
}
pub(crate) enum ScanStep {
    Next,
    Seek(Bytes),
    Stop,
}
pub(crate) struct Registers;
impl Registers {
    pub(crate) async fn scan_index<S>(
        &self,
        _: Bytes,
        _: S,
        _: impl FnMut(&mut S, IndexRow) -> ScanStep,
    ) -> barrow_disk::DiskResult<S> {
        todo!()
    }
}
impl Store {
    pub(crate) async fn read_register_pending<R>(&self, _: RegisterId) -> Result<R, StoreError> {
        todo!()
    }
    pub(crate) async fn change_register_pending<R, T>(
        &self,
        _: RegisterId,
        _: impl FnMut(&mut R) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        todo!()
    }
}
