//! `set-quota`, which races with the other changes of a bucket's record.

use anyhow::Result;

use crate::model::Key;
use crate::workload::Workload;

/// The S3 layer enforces quotas, so the other operations proceed. The checks of the bucket's settings
/// and existence find any damage that this change does to them.
pub async fn set_quota(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let quota_bytes = workload.world.random.choose_item(&[None, Some(0), Some(1 << 40)]);
    let bucket = key.name.bucket.clone();
    let reply = workload.send_once(async move |connection| {
        connection.node.gateway.set_bucket_quota(&bucket, quota_bytes).await
    });
    workload.accept_reply(&key.bucket, reply.await).map(drop)
}
