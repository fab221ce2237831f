//! The optional fields of the bucket record.

use std::sync::Arc;

use barrow_types::encoding::DecodeError;
use barrow_types::optional_fields::{OptionalFields, TaggedValues};
use serde::Deserialize;

use super::{BucketChange, BucketRecord, PendingChange};
use crate::records::delivery::{DeliveryRules, Epochs};
use crate::records::order::SigningOrder;

barrow_types::optional_fields! {
    /// The fields that the bucket record has gained since its last format version.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
    pub struct BucketFields {
        /// Of the bucket's settings. It is `None` in memory, where the settings have it.
        10 => delivery: Option<Arc<DeliveryRules>>,
        /// The same for the settings of the pending change.
        11 => pending_delivery: Option<Arc<DeliveryRules>>,
        /// Of `delivery`, which has them in memory.
        12 => epochs: Epochs,
        13 => pending_epochs: Epochs,
        /// It outlives the bucket. `None` until the first ordered change in cluster version 5.
        20 => pub(super) signing_order: Option<SigningOrder>,
        /// It ends with its bucket.
        60 => pub(super) quota_bytes: Option<u64>,
    }
}

impl OptionalFields for BucketRecord {
    fn to_tagged_values(&self) -> TaggedValues {
        let delivery = self.bucket.as_ref().and_then(|bucket| bucket.settings.delivery.clone());
        let pending_delivery = match self.get_pending_change() {
            Some(BucketChange::Settings(settings)) => settings.delivery.clone(),
            _ => None,
        };
        let [epochs, pending_epochs] = [&delivery, &pending_delivery]
            .map(|rules| rules.as_ref().map(|it| it.epochs.clone()).unwrap_or_default());
        BucketFields { delivery, pending_delivery, epochs, pending_epochs, ..self.optional.clone() }
            .to_tagged_values()
    }

    fn set_tagged_values(
        &mut self,
        format: &'static str,
        values: &TaggedValues,
    ) -> Result<(), DecodeError> {
        self.optional.set_tagged_values(format, values)?;
        let BucketFields { delivery, pending_delivery, epochs, pending_epochs, .. } =
            &mut self.optional;
        for (rules, epochs) in [(delivery, epochs), (pending_delivery, pending_epochs)] {
            if let Some(rules) = rules {
                Arc::make_mut(rules).epochs = std::mem::take(epochs);
            }
        }
        if let Some(bucket) = &mut self.bucket {
            bucket.settings.delivery = self.optional.delivery.take();
        }
        if let Some(PendingChange { change: BucketChange::Settings(it), .. }) = &mut self.pending {
            it.delivery = self.optional.pending_delivery.take();
        }
        Ok(())
    }
}
