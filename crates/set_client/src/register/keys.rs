//! Changes of a key's record, which can make files garbage.

use barrow_consensus::StartVector;
use barrow_protocol::StoreError;
use barrow_protocol::messages::ReleaseFiles;
use barrow_protocol::records::{
    KeyError, KeyRecord, ManifestReceipts, list_file_owners, list_releases,
};
use barrow_types::{MemberSet, RegisterId, UploadRef};

use crate::client::SetClient;

impl SetClient {
    /// Commits `change`, and then tells the members which files it has made garbage. It does not
    /// wait for them, because the sweep makes up for lost messages.
    pub async fn change_key_record<T: Send>(
        &self,
        register: RegisterId,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.change_key_record_with_fence(register, None, |record, _| change(record)).await
    }

    /// Like [`Self::change_key_record`], for a change that records holders.
    /// [`Self::change_register_with_fence`] describes `fence`.
    pub async fn change_key_record_with_fence<T: Send>(
        &self,
        register: RegisterId,
        fence: Option<&StartVector>,
        change: impl Fn(&mut KeyRecord, &StartVector) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        let change_and_list_releases = |record: &mut KeyRecord, starts: &StartVector| {
            let owners = list_file_owners(record);
            let result = change(record, starts);
            Ok((result, list_releases(owners, record)))
        };
        let (result, releases) = self
            .change_register_with_fence(register, fence.cloned(), change_and_list_releases)
            .await?;
        if !releases.is_empty() {
            drop(self.call_members(MemberSet::ALL, &ReleaseFiles { register, releases }));
        }
        Ok(result)
    }

    /// Commits [`ManifestReceipts::add_holders`] on the register of `upload`.
    pub async fn record_holders(
        &self,
        upload: UploadRef,
        receipts: &ManifestReceipts,
    ) -> Result<Result<(), KeyError>, StoreError> {
        let add_holders = |record: &mut KeyRecord, starts: &StartVector| {
            receipts.add_holders(record, upload.id, starts)
        };
        self.change_key_record_with_fence(upload.register, Some(receipts.get_fence()), add_holders)
            .await
    }
}
