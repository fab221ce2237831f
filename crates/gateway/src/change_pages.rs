//! Stores and reads the pages of a key's change log.

use barrow_protocol::StoreError;
use barrow_protocol::records::{ChangePage, KeyRecord, RetiredVersion};
use barrow_types::RegisterId;
use tokio::time::timeout;

use crate::locate::SILENCE_TIMEOUT;
use crate::located_key::LocatedKey;
use crate::state::Gateway;

impl Gateway {
    /// Shortens the log of `key` if that of `record` is too long. A failure only leaves it longer.
    pub(crate) async fn archive_changes(&self, key: &LocatedKey, record: &KeyRecord) {
        if record.create_change_page().is_none() {
            return;
        }
        let archive = async {
            let Some(page) = key.read_durable_record().await?.create_change_page() else {
                return Ok(());
            };
            self.store_change_page(&page).await?;
            key.change_record(|record| record.evict_change_page(&page)).await
        };
        if let Ok(Err(error)) = timeout(2 * SILENCE_TIMEOUT, Box::pin(archive)).await {
            tracing::debug!(%error, "archiving the change log of a key failed");
        }
    }

    pub async fn store_change_page(&self, page: &ChangePage) -> Result<(), StoreError> {
        let merge = |stored: &mut ChangePage| {
            stored.merge_page(page);
            Ok(())
        };
        self.locate_home(page.get_key()).set.change_register(page.get_register_id(), merge).await
    }

    /// Returns `retired` with the pages that it or `record` counts.
    pub(crate) async fn read_change_pages(
        &self,
        record: &KeyRecord,
        retired: &RetiredVersion,
    ) -> Result<RetiredVersion, StoreError> {
        let (home, mut retired) = (self.locate_home(&retired.key).set, retired.clone());
        for index in 0..retired.count_change_pages(record) {
            let id = RegisterId::for_change_page(&retired.key, index);
            retired.add_change_page(&home.read_register(id).await?);
        }
        Ok(retired)
    }
}
