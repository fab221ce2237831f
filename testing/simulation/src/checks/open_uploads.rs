//! The parts of open uploads return to 12 disks by themselves.

use anyhow::{Result, anyhow, bail, ensure};
use barrow_gateway::{ListEntry, ListRequest, ListedPart};
use barrow_protocol::StoreError;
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

/// Lists the parts of the upload `id`, after sending those again that ListParts names as unreadable.
pub async fn resume_upload(
    workload: &Workload<'_>,
    key: &Key,
    id: UploadId,
) -> Result<Vec<ListedPart>> {
    let numbers = match list_parts(workload, key, id).await.result {
        Err(StoreError::UnreadableParts { numbers }) => numbers,
        result => return Ok(result?),
    };
    let (set, mut expected) = (workload.world.find_set(&key.name, id), Vec::<ListedPart>::new());
    for number in numbers {
        ensure!(
            depends_on_bad_sector(set, UploadRef::new(&key.name, id), number),
            "ListParts calls part {number} of upload {id} unreadable, but no stripe needs a bad sector"
        );
        let (name, payload) = (key.name.clone(), workload.generate_payload());
        let reply = workload.send_once(async move |it| {
            it.upload_part(&name, (id, number), 1, it.open_body(payload, true)).await
        });
        expected.push((&reply.await.result?).into());
    }
    let parts = list_parts(workload, key, id).await.result?;
    let is_listed =
        |sent: &ListedPart| parts.iter().any(|it| (it.number, it.md5) == (sent.number, sent.md5));
    assert!(expected.iter().all(is_listed), "upload {id} lacks a part that was sent again");
    Ok(parts)
}

async fn abort_if_repaired(workload: &Workload<'_>, key: &Key, id: UploadId) -> Result<()> {
    let set = workload.world.find_set(&key.name, id);
    let upload = UploadRef::new(&key.name, id);
    for part in resume_upload(workload, key, id).await? {
        // Nothing reads the blocks of an open upload, so its damage may stay unnoticed.
        let count = count_shards(set, upload, &part, None);
        let damaged_count = set.find_damages(workload.world.start).len();
        ensure!(count + damaged_count >= READ_QUORUM, "ListParts shows a part with {count} shards");
        if (READ_QUORUM..SET_SIZE - damaged_count).contains(&count) {
            mark_rare_branch!("an open upload waits for backfill after the faults");
            return Err(anyhow!("part {} of upload {id} has {count} shards", part.number));
        }
    }
    Ok(abort_upload(workload, key, id).await.result?)
}
