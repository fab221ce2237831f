//! The parts of open uploads return to 12 disks by themselves.

use anyhow::{Result, anyhow, bail, ensure};
use barrow_gateway::{ListEntry, ListRequest};
use barrow_types::{ObjectKey, READ_QUORUM, SET_SIZE, UploadId, UploadRef, mark_rare_branch};

use super::files::{count_shards, depends_on_bad_sector};
use crate::model::{Bucket, Key};
use crate::operations::upload::{abort_upload, list_parts};
use crate::workload::Workload;

/// Aborts each open upload of `bucket` once its parts have 12 shards. The inner result is a success
/// if there was no upload.
pub async fn abort_repaired_uploads(
    workload: &Workload<'_>,
    bucket: &Bucket,
) -> Result<Result<()>> {
    let request =
        ListRequest { bucket: bucket.name.clone(), limit: 1000, ..ListRequest::default() };
    let reply =
        workload.send_once(async move |it| it.node.gateway.list_uploads(&request, None).await);
    let entries = match reply.await.result {
        Ok(page) => page.entries,
        Err(error) => return Ok(Err(error.into())),
    };
    let mut result = Ok(());
    for entry in entries {
        let ListEntry::Key(name, upload) = entry else { bail!("a common prefix was listed") };
        let key = workload.find_key(&ObjectKey::new(&bucket.name, name))?;
        result = result.and(abort_if_repaired(workload, key, upload.id).await);
    }
    Ok(result)
}

async fn abort_if_repaired(workload: &Workload<'_>, key: &Key, id: UploadId) -> Result<()> {
    let set = workload.world.find_set(&key.name, id);
    let upload = UploadRef::new(&key.name, id);
    let parts = match list_parts(workload, key, id).await.result {
        Err(error) if error.is_transient() && depends_on_bad_sector(set, upload) => Vec::new(),
        result => result?,
    };
    for part in parts {
        // Nothing reads the blocks of an open upload, so its damage may stay unnoticed.
        let count = count_shards(set, upload, &part);
        let damaged_count = set.find_damages(workload.world.start).len();
        ensure!(count + damaged_count >= READ_QUORUM, "ListParts shows a part with {count} shards");
        if (READ_QUORUM..SET_SIZE - damaged_count).contains(&count) {
            mark_rare_branch!("an open upload waits for backfill after the faults");
            return Err(anyhow!("part {} of upload {id} has {count} shards", part.number));
        }
    }
    Ok(abort_upload(workload, key, id).await.result?)
}
