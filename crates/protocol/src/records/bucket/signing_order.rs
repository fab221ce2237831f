//! Applies the [order of requests](SigningOrder) to the creation, deletion and settings of a bucket.

use super::BucketRecord;
use crate::records::invocations::InvocationId;
use crate::records::order::{SignedRequest, SigningOrder, StaleRequest};

/// A client's request for a change of a bucket.
#[derive(Clone, Debug)]
pub struct BucketSignature {
    pub request: SignedRequest,
    /// Is equal in the request's retries.
    pub change_digest: InvocationId,
}

impl BucketRecord {
    pub fn get_signing_order(&self) -> Option<&SigningOrder> {
        self.optional.signing_order.as_ref()
    }

    /// Applies `change`, unless its request is stale. A `change` that keeps the revision has no effect
    /// on clients, and is not ordered. `initial_order` applies if the record has no order yet.
    ///
    /// The record must be committed after a refusal too, so that it accepts the retry.
    pub fn apply_in_order(
        &mut self,
        signature: &BucketSignature,
        initial_order: &SigningOrder,
        change: impl FnOnce(&mut Self),
    ) -> Result<(), StaleRequest> {
        let mut changed = self.clone();
        change(&mut changed);
        if changed.revision == self.revision {
            *self = changed;
            return Ok(());
        }
        let mut order = self.get_signing_order().unwrap_or(initial_order).clone();
        let result = order.check_request(&signature.request, &signature.change_digest);
        if result.is_ok() {
            order.record_change(&signature.request);
            *self = changed;
        } else {
            // Two values with one revision must be equal.
            self.revision += 1;
        }
        self.optional.signing_order = Some(order);
        result.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::Timestamp;
    use barrow_types::encoding::Versioned;

    use super::*;
    use crate::records::{BucketChange, BucketCopy, Invocation};

    fn sign_request(signed_ms: u64, arrival_ms: u64, change: &str) -> BucketSignature {
        BucketSignature {
            request: SignedRequest::for_test(signed_ms, arrival_ms),
            change_digest: InvocationId::from_identity(&change),
        }
    }

    fn create_bucket(record: &mut BucketRecord) {
        record.create_bucket("masters", "owner", Timestamp(1), &Default::default());
    }

    fn delete_bucket(record: &mut BucketRecord) {
        let decision = Ok(BucketChange::ProposedDeletion);
        record.begin_change("masters", record.revision, Invocation::from_identity(&0), decision);
        while record.get_pending_change().is_some() {
            record.advance_change(record.revision);
        }
    }

    #[test]
    fn order_outlives_the_bucket_and_is_in_its_copies() {
        let (mut record, no_order) = (BucketRecord::default(), &SigningOrder::default());
        record.apply_in_order(&sign_request(0, 0, "create"), no_order, create_bucket).unwrap();
        let deletion = sign_request(9_000, 9_000, "delete");
        record.apply_in_order(&deletion, no_order, delete_bucket).unwrap();
        let stored_copy = BucketCopy::from(record).to_bytes();
        let mut record = BucketRecord::from(BucketCopy::from_bytes(&stored_copy).unwrap());

        let mut other_set = record.clone();
        let delayed = sign_request(1_000, 10_000, "create");
        assert_eq!(record.apply_in_order(&delayed, no_order, create_bucket), Err(StaleRequest));
        assert_eq!(record.get_bucket(), None);
        other_set.merge_record(&record);
        assert_eq!(other_set, record);

        let retry = sign_request(2_000, 11_000, "create");
        record.apply_in_order(&retry, no_order, create_bucket).unwrap();
        assert!(record.get_bucket().is_some());
    }

    #[test]
    fn request_without_effect_leaves_the_record_unchanged() {
        let (mut record, no_order) = (BucketRecord::default(), &SigningOrder::default());
        let creation = sign_request(9_000, 9_000, "create");
        record.apply_in_order(&creation, no_order, create_bucket).unwrap();
        let expected = record.clone();
        let delayed = sign_request(0, 10_000, "create");
        record.apply_in_order(&delayed, no_order, create_bucket).unwrap();
        assert_eq!(record, expected);
    }
}
