//! The queue of a set, when its host fails.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_admission::Limits;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::AwaitGrant;
use tokio::time::{Instant, sleep};

use super::parts::{create_upload, upload_part};
use super::{ONE_SET, run_test_with_parameters};
use crate::world::{Disruption, Disruptions, Parameters, World};

/// `fail_host` runs while a part's call to the host is on its way.
fn check_host_failure(fail_host: fn(&World)) -> Result<()> {
    // With all limits shrunk, no body bypasses the queue.
    let set_parameters = |parameters: &mut Parameters| {
        parameters.limit_mask = u64::MAX;
        parameters.admission_limits =
            Limits { permits: 8, queue_limit: 8, queue_timeout: Duration::from_secs(50) };
    };
    run_test_with_parameters(1, ONE_SET, set_parameters, async |workload| {
        let (world, id) = (workload.world, create_upload(workload).await?);
        let (host, delay) = (world.nodes[0], Duration::from_millis(100));
        world.network.rules.add_rule(move |message| {
            let is_late =
                message.receiver == host && message.get_envelope().method == AwaitGrant::METHOD;
            is_late
                .then_some(Disruptions { request: Disruption::Delay(delay), ..Default::default() })
        });
        let gateway = world.get_endpoint(world.nodes[1]);
        let start = Instant::now();
        let check_wait = async {
            sleep(delay / 2).await;
            ensure!(gateway.admission.get_status().queue_depth == 1, "the part does not wait");
            fail_host(world);
            while gateway.admission.get_status().queue_depth > 0 {
                sleep(Duration::from_millis(10)).await;
            }
            ensure!(start.elapsed() < Duration::from_secs(1), "it waited {:?}", start.elapsed());
            Ok(())
        };
        futures::try_join!(upload_part(workload, id, 1), check_wait).map(drop)
    })
}

#[test]
fn part_waits_under_a_second_for_a_paused_host() -> Result<()> {
    check_host_failure(|world| world.get_endpoint(world.nodes[0]).process.pause())
}

#[test]
fn part_waits_under_a_second_for_a_host_without_power() -> Result<()> {
    check_host_failure(|world| world.cut_power(world.nodes[0]))
}
