//! The [contested](KeyRecord::is_contested) records that release 0.4.0 may have left on a set that
//! one of its resets had overlooked. Requests ignore them, but listings show them until they are erased.

use barrow_protocol::StoreError;
use barrow_protocol::records::{KeyRecord, Ownership, RetiredVersion};
use barrow_set_client::SetClient;
use barrow_types::ObjectKey;

use crate::state::Gateway;

impl Gateway {
    /// Returns the versions that only a contested record of `key` on `set` makes available.
    pub async fn list_contested_versions(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<Vec<RetiredVersion>, StoreError> {
        let Some(record) = self.read_unused_record(key, set).await? else { return Ok(Vec::new()) };
        let claim = self.locate_home(key).with_set(set.clone());
        let versions = self.list_key_versions(&claim, &record).await?.into_iter();
        Ok(versions.map(|version| RetiredVersion::new(version, &record)).collect())
    }

    /// Deletes the contested records of `set`, with their versions and files.
    pub async fn erase_contested_keys(&self, set: &SetClient) -> Result<(), StoreError> {
        for home in self.cluster.list_sets() {
            for key in self.list_claims(set, home.id).await? {
                self.erase_contested_key(&key, set).await?;
            }
        }
        Ok(())
    }

    async fn erase_contested_key(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<(), StoreError> {
        let Some(record) = self.read_unused_record(key, set).await? else { return Ok(()) };
        let claim = self.locate_home(key).with_set(set.clone());
        for version in self.list_key_versions(&claim, &record).await? {
            set.delete_orphaned_version(key, version.label).await?;
        }
        let abandon = |record: &mut KeyRecord| {
            if record.is_contested() {
                record.abandon_key();
            }
            Ok(())
        };
        set.change_register(claim.register, abandon).await
    }

    /// Returns the record of `key` on `set`, if that is contested and the home does not forward to it.
    async fn read_unused_record(
        &self,
        key: &ObjectKey,
        set: &SetClient,
    ) -> Result<Option<KeyRecord>, StoreError> {
        let home = self.locate_home(key);
        let record = home.with_set(set.clone()).read_durable_record().await?;
        if !record.is_contested() {
            return Ok(None);
        }
        Ok(match home.read_durable_record().await?.get_ownership() {
            Ownership::Forwarded(forward) if forward.set == set.id => None,
            _ => Some(record),
        })
    }
}
