//! Wall clocks that are wrong on all nodes at once, which the random faults do not cause.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::{DAY_MS, ONE_SET, run_test};
use crate::client::{Payload, retry_request, send_request};

/// Longer than two sweep intervals, and far shorter than `garbage.upload_expiry`.
const PART_INTERVAL: Duration = Duration::from_mins(3);

#[test]
fn wrong_clocks_on_all_nodes_abort_no_active_upload() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let key = &workload.keys[0].name;
        let id = super::create_upload_on(&gateway, key).await?;

        for (number, offset_days) in (1..).zip([8, -8, 3650, 0]) {
            let payload = Payload::generate(&world.random);
            let send_part = async |attempt| {
                let (key, payload) = (key.clone(), payload.clone());
                send_request(world, async move |connection| {
                    let body = connection.open_body(payload, true);
                    connection.upload_part(&key, (id, number), attempt, body).await
                })
                .await
            };
            retry_request(send_part).await?;
            for &node in &world.nodes {
                world.get_endpoint(node).process.set_clock_offset(offset_days * DAY_MS);
            }
            sleep(PART_INTERVAL).await;
        }
        assert_eq!(gateway.list_parts(key, id).await?.parts.len(), 4);
        Ok(())
    })
}
