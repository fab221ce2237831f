//! Linearizable reads and changes of the registers on a set's disks.

use crate::StoreError;
use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The typed value of a register. `Default` is the value of a register that was never written.
pub trait Record: Versioned + Clone + Default + PartialEq + Send + Sync + 'static {
    /// Returns the (key, summary) pairs that this value contributes to the listing index.
    fn list_index_entries(&self) -> Vec<(Bytes, Bytes)>;
}

impl Store {
    /// Returns a committed value that is at least as new as every change acknowledged before.
    pub(crate) async fn read_register<R: Record>(&self, _id: RegisterId) -> Result<R, StoreError> {
        todo!()
    }

    /// Applies `change` exactly once and returns its outcome, which may itself be a refusal.
    /// `change` may run several times, on different values. If it leaves the value as it was, the
    /// call is a linearizable read. Every error but `OutcomeUnknown` means that it was not applied.
    pub(crate) async fn change_register<R, T>(
        &self,
        _id: RegisterId,
        _change: impl Fn(&mut R) -> T + Send + Sync,
    ) -> Result<T, StoreError>
    where
        R: Record,
        T: Serialize + DeserializeOwned + Send,
    {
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
