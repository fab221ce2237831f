//! Tries a destination before a rule may name it.

use barrow_protocol::records::{BucketInfo, Destination, PublishedObject};
use barrow_types::{ETag, ObjectAttributes, ObjectData, ObjectKey, Timestamp, UploadId};

use crate::dispatcher::Delivery;
use crate::error::DeliveryError;

/// No object is stored under it: its upload is aborted at once.
const PROBE_KEY: &str = "barrow-replication-probe";

impl Delivery {
    /// Fails with the cause unless this node can copy the keys of `bucket` that start with `prefix`.
    pub async fn check_destination(
        &self,
        bucket: &BucketInfo,
        destination: &Destination,
        prefix: &str,
    ) -> Result<(), DeliveryError> {
        let probe = ObjectKey::new(&bucket.name, format!("{prefix}{PROBE_KEY}"));
        let mut finder = self.create_finder(&probe, destination)?;
        finder.check_versioning(None).await?;
        finder.find_current(None).await?;
        let (client, key) = (finder.get_client(), &finder.key);
        let refuse = |defect| Err(DeliveryError::Mismatch(format!("the remote bucket {defect}")));

        let needs_lock = bucket.settings.object_lock.is_some();
        if needs_lock && !client.has_object_lock(&key.bucket).await? {
            return refuse("does not have object lock, which this bucket has");
        }
        client.list_versions(key).await?;

        let mut attributes = ObjectAttributes::default();
        attributes.lock.legal_hold = needs_lock.then_some(false);
        let etag = ETag { md5: [0; 16], part_count: Some(1) };
        let summary = PublishedObject {
            size: 0,
            etag,
            checksum: None,
            modified: Timestamp(0),
            version: None,
        };
        let no_upload = UploadId { number: 0, nonce: 0 };
        let object =
            summary.into_info(no_upload, attributes, ObjectData::Inline(Default::default()));
        let upload_id = client.create_upload(key, &object).await?;
        // Each version would count as its own copy.
        let (_, record) = self.gateway.locate_key(&probe).await?;
        let is_same_bucket = upload_id.parse().is_ok_and(|id| record.find_upload(id).is_some());
        client.abort_upload(key, &upload_id).await?;
        if is_same_bucket { refuse("is this bucket itself") } else { Ok(()) }
    }
}
