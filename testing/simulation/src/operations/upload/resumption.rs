//! Clients that crash during an upload.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{UploadId, mark_rare_branch};
use tokio::time::{sleep, timeout};

use super::{MAX_IDLE_TIME, Upload, build_part_list, list_parts};
use crate::model::Key;
use crate::workload::Workload;

/// About as long as the parts take without faults.
const MAX_CRASH_DELAY: Duration = Duration::from_millis(200);

/// Leaves an upload open, so that its parts must get 12 shards without a Complete.
pub async fn abandon_upload(workload: &Workload<'_>, key: &Key) -> Result<Option<UploadId>> {
    Ok(Upload::create_with_parts(workload, key).await?.map(|(upload, _)| upload.id))
}

/// The client crashes with parts in flight. Its successor sends only those that ListParts omits.
pub async fn resume_after_crash(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(false) };
    let (random, parts) = (&workload.world.random, upload.generate_parts());
    let first_client = upload.store_parts((1..).zip(&parts));
    match timeout(random.generate_offset(MAX_CRASH_DELAY), first_client).await {
        Ok(result) => _ = result?,
        Err(_) => mark_rare_branch!("a client crashes with parts in flight"),
    }
    sleep(random.generate_delay(MAX_IDLE_TIME)).await;

    let reply = list_parts(workload, key, upload.id).await;
    let Some(listed) = upload.accept_result(reply.result)? else { return Ok(false) };
    let sent = build_part_list(&parts);
    ensure!(
        listed.iter().all(|part| sent.contains(part)),
        "ListParts shows a part that was not sent"
    );
    let missing =
        (1..).zip(&parts).filter(|(number, _)| listed.iter().all(|it| it.number != *number));
    Ok(upload.store_parts(missing).await? && upload.complete(&parts, false).await?)
}
