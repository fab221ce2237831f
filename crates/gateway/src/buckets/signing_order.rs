//! Refuses a delayed or unauthorized change of a bucket in the swap that would begin it.
//!
//! Release 0.4.0 kept a bucket's [`SigningOrder`] in the record of the bucket's empty key, which no
//! object can have. The next change of such a bucket copies the order into the bucket's own record.

use std::pin::pin;

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketRecord, BucketSignature, Invocation, SigningOrder};
use barrow_types::{ObjectKey, RegisterId};

use super::LocatedBucket;
use crate::signer::{check_signer, commit_as_signer};

/// Identifies the request for a change of a bucket.
#[derive(Clone)]
pub struct BucketCall {
    pub invocation: Option<Invocation>,
    /// `None` if no client has sent it.
    pub signature: Option<BucketSignature>,
}

impl From<Option<Invocation>> for BucketCall {
    fn from(invocation: Option<Invocation>) -> Self {
        Self { invocation, signature: None }
    }
}

impl LocatedBucket<'_> {
    /// Applies `change` to the home's record, and returns the result. It fails if the request with
    /// `signature` is stale or its key is revoked. It has no effect if the home has advanced beyond
    /// `record`, or if the key is revoked while it waits.
    pub(super) async fn change_home_in_order(
        &self,
        record: &BucketRecord,
        signature: Option<&BucketSignature>,
        change: impl Fn(&mut BucketRecord) + Send + Sync,
    ) -> Result<BucketRecord, StoreError> {
        let change_if_current = |stored: &mut BucketRecord| {
            if stored.get_revision() == record.get_revision() && check_signer().is_ok() {
                change(stored);
            }
        };
        let Some(signature) = signature else {
            return commit_as_signer(self.home.id, pin!(self.change_home(change_if_current))).await;
        };
        let initial_order = match record.get_signing_order() {
            Some(order) => order.clone(),
            None => self.read_order_of_empty_key(record).await?,
        };
        let apply = |stored: &mut BucketRecord| {
            let result = stored.apply_in_order(signature, &initial_order, change_if_current);
            Ok(result.map(|()| stored.clone()))
        };
        let commit = pin!(self.home.change_register(RegisterId::for_bucket(&self.name), apply));
        commit_as_signer(self.home.id, commit).await?.or(Err(StoreError::StaleRequest))
    }

    async fn read_order_of_empty_key(
        &self,
        record: &BucketRecord,
    ) -> Result<SigningOrder, StoreError> {
        if *record == BucketRecord::default() {
            return Ok(SigningOrder::default());
        }
        let (_, key_record) = self.gateway.locate_key(&ObjectKey::new(&self.name, "")).await?;
        Ok(key_record.get_signing_order().clone())
    }
}
