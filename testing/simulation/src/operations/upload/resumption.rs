//! Clients that crash during an upload.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{UploadId, UploadRef, WRITE_QUORUM, mark_rare_branch};
use tokio::time::{sleep, timeout};

use super::{Upload, build_part_list, list_parts};
use crate::checks::files::find_durable_holders;
use crate::model::Key;
use crate::workload::Workload;

/// About as long as the parts take without faults.
const MAX_CRASH_DELAY: Duration = Duration::from_millis(150);
const MAX_CRASH_COUNT: usize = 3;
/// Without faults, a commit that its client has left has ended after this time.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// Leaves an upload open, so that its parts must get 12 shards without a Complete.
pub async fn abandon_upload(workload: &Workload<'_>, key: &Key) -> Result<Option<UploadId>> {
    Ok(Upload::create_with_parts(workload, key).await?.map(|(upload, _)| upload.id))
}

/// The client crashes with parts in flight. Its successor sends only those that ListParts omits.
pub async fn resume_after_crash(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(false) };
    let (world, random) = (workload.world, &workload.world.random);
    let parts = [upload.generate_parts(), upload.generate_parts()].concat();
    let (sent, mut listed) = (build_part_list(&parts), Vec::new());
    upload.unacknowledged_parts.borrow_mut().extend(sent.iter().map(|part| part.number));
    for remaining_count in (0..=random.generate_in(1..=MAX_CRASH_COUNT)).rev() {
        let missing = (1..).zip(&parts).zip(&sent).filter(|(_, part)| !listed.contains(*part));
        let client = upload.store_parts(missing.map(|(part, _)| part));
        if remaining_count == 0 {
            return Ok(client.await? && upload.complete(&parts, false).await?);
        }
        match timeout(random.generate_offset(MAX_CRASH_DELAY), client).await {
            Ok(result) => _ = result?,
            Err(_) => mark_rare_branch!("a client crashes with parts in flight"),
        }
        let is_settled = random.generate_bool(0.7);
        sleep(if is_settled { SETTLING_TIME } else { random.generate_delay(SETTLING_TIME) }).await;
        for part in sent.iter().filter(|_| is_settled && !world.has_had_faults.get()) {
            let count = find_durable_holders(
                upload.set,
                UploadRef::new(&key.name, upload.id),
                std::slice::from_ref(part),
                upload.start,
            )
            .len();
            ensure!(
                count == 0 || count >= WRITE_QUORUM,
                "a client's crash has left {count} shards of a part"
            );
        }
        let reply = list_parts(workload, key, upload.id).await;
        let Some(parts) = upload.accept_result(reply.result)? else { break };
        ensure!(parts.iter().all(|part| sent.contains(part)), "a listed part was not sent");
        listed = parts;
    }
    Ok(false)
}
