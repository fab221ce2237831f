//! The multipart uploads in progress, over all buckets.

use barrow_gateway::{ListEntry, ListRequest};
use barrow_node::Node;
use barrow_protocol::StoreError;
use barrow_protocol::records::UploadSummary;
use barrow_protocol::reports::Inspection;
use barrow_types::ObjectKey;
use futures::{StreamExt, stream};

use crate::calls::{UploadList, UploadProgress};

const MAX_UPLOADS_PER_BUCKET: usize = 100_000;
const INSPECTION_CONCURRENCY: usize = 8;

pub(crate) async fn list_uploads(node: &Node, limit: usize) -> Result<UploadList, StoreError> {
    let mut uploads = Vec::new();
    for bucket in node.gateway.list_buckets().await? {
        let request = ListRequest {
            bucket: bucket.name,
            limit: MAX_UPLOADS_PER_BUCKET,
            ..Default::default()
        };
        let entries = match node.gateway.list_uploads(&request, None).await {
            Err(StoreError::NoSuchBucket) => continue,
            result => result?.entries,
        };
        for entry in entries {
            if let ListEntry::Key(key, upload) = entry {
                uploads.push((ObjectKey::new(&request.bucket, key), upload));
            }
        }
    }
    let upload_count = uploads.len();
    uploads.sort_by_key(|(_, upload)| upload.initiated.0);
    uploads.truncate(limit);
    let inspections = stream::iter(uploads).map(|(key, upload)| get_progress(node, key, upload));
    let uploads: Vec<_> = inspections.buffered(INSPECTION_CONCURRENCY).collect().await;
    Ok(UploadList { upload_count, uploads: uploads.into_iter().flatten().collect() })
}

/// Returns `None` if the upload has ended since it was listed.
async fn get_progress(
    node: &Node,
    key: ObjectKey,
    upload: UploadSummary,
) -> Option<UploadProgress> {
    let inspection = match node.administration.inspect_upload(&key, upload.id).await {
        Err(StoreError::NoSuchUpload) => return None,
        result => result.ok(),
    };
    Some(UploadProgress {
        name: format!("{}/{}", key.bucket, key.key),
        upload_id: upload.id.to_string(),
        initiated_unix_ms: upload.initiated.0,
        part_count: inspection.as_ref().map_or(0, |inspection| inspection.parts.len()),
        size: inspection.as_ref().map_or(0, |inspection| inspection.size),
        common_holder_count: inspection.as_ref().map(count_common_holders),
    })
}

/// A part is acknowledged at 9 shards, so the newest parts always have shards in flight.
fn count_common_holders(inspection: &Inspection) -> usize {
    let has_every_part = |disk: &&String| {
        inspection
            .parts
            .iter()
            .all(|part| part.holders.contains(disk) || part.writers.contains(disk))
    };
    inspection.disks.iter().filter(has_every_part).count()
}
