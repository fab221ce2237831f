//! Clients that crash during an upload.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{DiskId, UploadId, UploadRef, WRITE_QUORUM, mark_rare_branch};
use tokio::time::{Instant, sleep, timeout};

use super::{Upload, build_part_list, list_parts};
use crate::checks::files::find_durable_holders;
use crate::model::Key;
use crate::workload::Workload;
use crate::world::World;

/// About as long as the parts take without faults.
const MAX_CRASH_DELAY: Duration = Duration::from_millis(150);
const MAX_CRASH_COUNT: usize = 3;
/// Without faults, the disks have every stream of a client that has crashed after this time.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// Without faults, those streams end within this time, also behind slow fsyncs.
const STREAM_END_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Waits until no member of the upload's set is receiving or committing a client's shard of it.
async fn wait_until_streams_ended(world: &World, upload: &Upload<'_>) -> Result<()> {
    let has_stream = |disk: &DiskId| {
        let opening =
            world.get_endpoint(disk.node).node.slots[usize::from(disk.index)].get_opening();
        opening.is_some_and(|it| {
            it.incoming_shards.lock().values().any(|it| it.upload.id == upload.id)
        })
    };
    let deadline = Instant::now() + STREAM_END_TIMEOUT;
    while !world.has_had_faults.get() && upload.set.disks.iter().any(has_stream) {
        ensure!(Instant::now() < deadline, "a shard stream outlasts the crash of its client");
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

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
        if is_settled {
            wait_until_streams_ended(world, &upload).await?;
        }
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
