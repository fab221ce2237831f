//! Asks the other sets for a key when its home does not answer.

use barrow_protocol::StoreError;
use barrow_set_client::{Cluster, SetClient};

use crate::locate::SILENCE_TIMEOUT;
use crate::state::Gateway;

impl Gateway {
    /// Runs [`Cluster::search_sets`] over every set that may own a key.
    pub(crate) async fn search_owners<T, F: Future<Output = Result<Option<T>, StoreError>>>(
        &self,
        home: &SetClient,
        ask_set: impl Fn(SetClient) -> F,
    ) -> Result<T, StoreError> {
        self.cluster.search_sets(home, Cluster::list_sets, SILENCE_TIMEOUT, ask_set).await
    }
}
