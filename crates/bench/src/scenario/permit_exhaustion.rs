//! Permit exhaustion: requests that make no progress take the permits of those that could.

use std::sync::Arc;

use anyhow::Result;
use barrow_client::{BodyFault, Client, Content, Upload};
use tokio_util::sync::CancellationToken;

use super::ScenarioArguments;
use super::findings::Findings;
use super::harness::{ALL_NODES, Harness, SLOW_DISK_FAULT, WINDOW_SECONDS};
use crate::recording::Master;

/// With 16 parts each, they could hold every permit of the cluster and a third more.
const FAULTY_CLIENT_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub(super) enum ClientFault {
    Trickle,
    Idle,
    Disconnect,
}

pub(super) async fn run_slow_set(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 3).await?;
    let load = harness.start_load(ALL_NODES, harness.build_peak_workload()).await?;
    // Three sets drain the queues three times faster than one, so shorter windows suffice.
    load.run_window(WINDOW_SECONDS / 3).await;
    let before = load.run_window(WINDOW_SECONDS / 2).await;
    for disk_id in &harness.list_set_disks(0)[..4] {
        harness.cluster.set_fault(disk_id, SLOW_DISK_FAULT).await?;
    }
    let during = load.run_window(3 * WINDOW_SECONDS).await;
    let recording = harness.stop_and_verify(&load).await?;

    let is_on_slow_set = |master: &Master| master.set == Some(0);
    let [rate_before, rate_during] = [&before, &during]
        .map(|window| recording.compute_goodput_where(window, |master| !is_on_slow_set(master)));
    let mut findings = Findings::new(&recording);
    findings.check_share("Goodput of the other sets, % of before", rate_during, rate_before, 90.0);
    let slow_set_rate = recording.compute_goodput_where(&during, is_on_slow_set);
    findings.add_figure("Goodput of the slow set, MB/s", slow_set_rate);
    Ok(findings)
}

pub(super) async fn run_clients(
    arguments: &ScenarioArguments,
    fault: ClientFault,
) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let (load, before) = harness.start_peak(ALL_NODES).await?;
    let workload = &load.state.workload;
    let offset = workload.part_size / 4;
    let fault = match fault {
        ClientFault::Trickle => BodyFault::Trickle { bytes_per_second: 1000 },
        ClientFault::Idle => BodyFault::Pause { offset, resume: CancellationToken::new() },
        ClientFault::Disconnect => BodyFault::Disconnect { offset },
    };
    let client = load.state.client.with_new_statistics();
    for index in 0..FAULTY_CLIENT_COUNT {
        let upload =
            Arc::new(client.create_upload(&workload.bucket, &format!("faulty-{index}")).await?);
        for number in 1..=workload.parts_in_flight as u32 {
            let (client, upload, fault) = (client.clone(), upload.clone(), fault.clone());
            load.spawn_background_task(|_| {
                repeat_part(client, upload, number, workload.part_size, fault)
            });
        }
    }
    let during = load.run_window(3 * WINDOW_SECONDS).await;
    let recording = harness.stop_and_verify(&load).await?;

    let [rate_before, rate_during] =
        [before, during].map(|window| recording.compute_goodput(&window));
    let mut findings = Findings::new(&recording);
    findings.check_share(
        "Goodput of the other clients, % of before",
        rate_during,
        rate_before,
        90.0,
    );
    for (code, count) in client.get_statistics().error_counts {
        findings.add_figure(&format!("Faulty attempts that ended with {code}"), count as f64);
    }
    Ok(findings)
}

/// Sends one part with `fault` again and again.
async fn repeat_part(
    client: Client,
    upload: Arc<Upload>,
    number: u32,
    size: u64,
    fault: BodyFault,
) {
    let request = client.build_part_request(&upload, number, Content::new(0, size));
    let request = request.with_body_fault(fault);
    while client.send(&request).await.is_err() {}
}
