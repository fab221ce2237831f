//! `repair`, `scrub` and `verify`, which must harm nothing.

use anyhow::{Result, ensure};
use barrow_protocol::messages::ControlScrub;

use crate::model::Key;
use crate::workload::Workload;

pub async fn start_maintenance(workload: &Workload<'_>, _: &Key) -> Result<()> {
    match workload.world.random.generate_in(..4) {
        0 => control_scrub(workload, true).await,
        1 => control_scrub(workload, false).await,
        _ => {
            _ = workload.send_once(async |it| Ok(it.node.administration.start_repair().await)).await
        }
    }
    Ok(())
}

pub async fn control_scrub(workload: &Workload<'_>, is_cancellation: bool) {
    let call = ControlScrub { disk: None, is_cancellation };
    workload.send_once(async move |it| Ok(it.node.administration.control_scrub(call).await)).await;
}

pub async fn verify_object(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let name = key.name.clone();
    let reply =
        workload.send_once(async move |it| it.node.administration.verify_object(&name, None).await);
    if let Ok(verification) = reply.await.result {
        let parts = verification.undecodable_parts;
        ensure!(parts.is_empty(), "verify cannot decode the parts {parts:?}");
    }
    Ok(())
}
