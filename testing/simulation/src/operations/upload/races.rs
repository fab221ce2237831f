//! Complete races with Abort (P6), another Complete, a new part (P2) or status, and Create with Abort.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::StoreManifest;
use barrow_protocol::reports::Health;
use barrow_types::mark_rare_branch;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::{Upload, abort_upload};
use crate::model::Key;
use crate::operations::delete::delete_object;
use crate::operations::get::read_version;
use crate::operations::status::check_status;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions};

const MANIFEST_DELAY: Duration = Duration::from_secs(4);
const MOVING_CLIENT_COUNT: usize = 3;
const STATUS_COMMAND_COUNT: usize = 3;

pub async fn race_with_completion(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let Some((upload, parts)) = &Upload::create_with_parts(workload, key).await? else {
        return Ok(());
    };
    let random = &workload.world.random;
    if random.generate_bool(0.4) {
        upload.pause_and_check_parts(parts).await?;
    }
    // The concurrent request then ends the epoch of a Complete that takes too long.
    let is_slow = workload.world.has_had_faults.get() && random.generate_bool(0.15);
    let delay = Disruptions { reply: Disruption::Delay(MANIFEST_DELAY), ..Default::default() };
    let deadline = Instant::now() + MANIFEST_DELAY / 4;
    let rule = workload.world.network.rules.add_rule(move |message| {
        let is_active = is_slow && Instant::now() < deadline;
        (is_active && message.get_envelope().method == StoreManifest::METHOD).then_some(delay)
    });
    let concurrent_request = match random.generate_in(..5) {
        0 | 1 => Some(("Abort", upload.abort().boxed_local())),
        2 if parts.len() > 1 => {
            Some(("another Complete", upload.complete(&parts[..1], true).boxed_local()))
        }
        3 => Some(("UploadPart", upload.replace_first_part().map(Ok).boxed_local())),
        _ => None,
    };
    if let Some((name, concurrent_request)) = concurrent_request {
        let outcomes = futures::try_join!(upload.complete(parts, true), concurrent_request)?;
        ensure!(outcomes != (true, true), "Complete and {name} of {} both succeeded", upload.id);
    } else {
        futures::try_join!(upload.complete(parts, false), upload.complete(parts, false))?;
    }
    workload.world.network.rules.remove_rule(rule);
    read_version(workload, key, None, true).await.map(drop)
}

/// While status waits for the parts, a client repeats some, and then completes only the first.
pub async fn race_with_status(workload: &Workload<'_>, key: &Key) -> Result<()> {
    race_with_status_and_fault(workload, key, async {}).await.map(drop)
}

/// Starts `fault` once the parts are acknowledged, and returns the worst health of the commands.
pub async fn race_with_status_and_fault(
    workload: &Workload<'_>,
    key: &Key,
    fault: impl Future<Output = ()>,
) -> Result<Option<Health>> {
    let Some((upload, mut parts)) = Upload::create_with_parts(workload, key).await? else {
        return Ok(None);
    };
    let random = &workload.world.random;
    if random.generate_bool(0.5) {
        // The dashboard has seen all parts but the last.
        workload
            .send_once(async |it| Ok(it.node.administration.sample_cluster_status().await))
            .await;
        parts.push(workload.generate_payload());
        if !upload.store_parts((1..).zip(&parts).skip(parts.len() - 1)).await? {
            return Ok(None);
        }
    }
    let parts = &parts;
    let changes = async {
        if random.generate_bool(0.5) {
            workload.wait_for_race().await;
            upload.store_parts((1..).zip(parts)).await?;
            upload.pause_and_check_parts(parts).await?;
        }
        upload.complete(&parts[..1], false).await
    };
    let commands = (0..STATUS_COMMAND_COUNT).map(async |_| {
        workload.wait_for_race().await;
        check_status(workload, key).await
    });
    let ((), statuses, _) = futures::try_join!(fault.map(Ok), try_join_all(commands), changes)?;
    Ok(statuses.into_iter().flatten().map(|status| status.health).max())
}

/// Clients create and abort uploads, so that the empty key changes its set while others write it.
pub async fn move_empty_key(workload: &Workload<'_>, key: &Key) -> Result<()> {
    delete_object(workload, key).await?;
    let clients = (0..MOVING_CLIENT_COUNT).map(async |_| {
        for _ in 0..2 {
            workload.wait_for_race().await;
            if let Some(upload) = Upload::create(workload, key).await? {
                abort_upload(workload, key, upload.id).await;
            }
        }
        delete_object(workload, key).await
    });
    try_join_all(clients).await.map(drop)
}

impl Upload<'_> {
    async fn abort(&self) -> Result<bool> {
        self.workload.wait_for_race().await;
        match abort_upload(self.workload, self.key, self.id).await.result {
            Ok(()) => {
                mark_rare_branch!("Abort wins against Complete");
                Ok(true)
            }
            Err(StoreError::NoSuchUpload) => Ok(false),
            result => self.accept_result(result).map(|_| false),
        }
    }

    async fn replace_first_part(&self) -> bool {
        self.workload.wait_for_race().await;
        self.send_part(self.sign_part(1, &self.workload.generate_payload())).await.is_ok()
    }
}
