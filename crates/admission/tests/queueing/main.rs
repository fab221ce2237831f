//! Whole workloads in the queueing model.

mod model;

use std::time::Duration;

use self::model::{Clients, Outcome, Scenario, run_model};

/// A set of hard disks writes a part of 64 MiB in this time.
const PART_TIME: Duration = Duration::from_millis(72);

async fn run_one_group(scenario: Scenario) -> Outcome {
    run_model(scenario).await.remove(0)
}

fn create_clients_without_quota(count: usize) -> Clients {
    Clients { retry_cost: 0, ..Clients::new(count) }
}

#[tokio::test(start_paused = true)]
async fn no_part_is_refused_or_opened_twice_while_one_attempt_covers_the_parts_in_flight() {
    for (client_count, seconds) in [(8, 9), (24, 45)] {
        let outcome = run_one_group(Scenario::new(Clients::new(client_count), seconds)).await;
        assert_eq!(outcome.parts_by_attempt, [outcome.open_count, 0, 0]);
        assert!(outcome.goodput > 0.99, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_master_fails_while_the_parts_in_flight_take_up_to_120_seconds() {
    for (client_count, seconds) in [(12, 100), (96, 100), (48, 120)] {
        let clients = create_clients_without_quota(client_count);
        let outcome = run_one_group(Scenario::new(clients, seconds)).await;
        assert!(outcome.failed_masters.is_empty() && outcome.goodput > 0.95, "{outcome:?}");
        assert_eq!(outcome.parts_by_attempt[2] > 0, seconds > 100, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stall_that_the_attempts_can_outlast_fails_no_master() {
    let scenario = Scenario::new(Clients::new(8), 100);
    let outcome = run_one_group(Scenario { stall_time: Duration::from_secs(40), ..scenario }).await;
    assert!(outcome.failed_masters.is_empty(), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn overload_fails_masters_before_they_use_the_disks() {
    let create_scenario =
        |count, seconds| Scenario::new(create_clients_without_quota(count), seconds);
    let mut small_queue = create_scenario(96, 100);
    small_queue.limits.queue_limit = 64;
    let short_masters = Clients { parts_per_master: 64, ..Clients::new(16) };
    let short_masters =
        Scenario { duration: Duration::from_mins(30), ..Scenario::new(short_masters, 250) };
    let long_masters = [(16, 250), (96, 200), (96, 600)].map(|it| create_scenario(it.0, it.1));
    for scenario in long_masters.into_iter().chain([small_queue, short_masters]) {
        let Outcome { failed_masters, goodput, .. } = run_one_group(scenario).await;
        let failed_count = failed_masters.len();
        assert!(failed_count > 0 && goodput > 0.9, "{failed_count} failed, goodput {goodput}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_of_the_permits_lets_the_oldest_uploads_finish_too() {
    let mut scenario = Scenario::new(Clients::new(48), 25);
    // The 24 permits then allow a tenth of the set's rate, so the parts in flight take 250 s.
    (scenario.limits.permits, scenario.commit_time) = (2, scenario.part_times[0] * 240);
    scenario.duration = Duration::from_mins(15);
    let outcome = run_one_group(scenario).await;
    assert!(outcome.goodput > 0.05, "{}", outcome.goodput);
}

async fn run_clients_with_quota(in_flight_seconds: u64) -> Outcome {
    let scenario = Scenario::new(Clients::new(8), in_flight_seconds);
    run_one_group(Scenario { duration: Duration::from_mins(45), ..scenario }).await
}

#[tokio::test(start_paused = true)]
async fn no_part_needs_a_third_attempt_while_two_cover_the_parts_in_flight() {
    for seconds in [80, 100] {
        let outcome = run_clients_with_quota(seconds).await;
        assert!(
            outcome.failed_masters.is_empty() && outcome.parts_by_attempt[2] == 0,
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn retry_quotas_of_the_oldest_uploads_last_if_two_attempts_do_not_cover_all() {
    let Outcome { failed_masters, goodput, .. } = run_clients_with_quota(118).await;
    let first_count = failed_masters.iter().filter(|created| created.is_zero()).count();
    assert!(first_count == 1 && goodput > 0.9, "{first_count} failed, goodput {goodput}");
}

#[tokio::test(start_paused = true)]
async fn masters_finish_while_they_arrive_faster_than_the_set_writes_them() {
    let master_time = Duration::from_millis(4096);
    for (overload_factor, expected_goodput) in [(2, 0.95), (4, 0.8)] {
        let arrival_interval = Some(master_time / overload_factor);
        let clients = Clients { parts_per_master: 300, arrival_interval, ..Clients::new(1) };
        let scenario = Scenario {
            part_times: vec![master_time / 300],
            duration: Duration::from_secs(150),
            ..Scenario::new(clients, 1)
        };
        let outcome = run_one_group(scenario).await;
        assert!(outcome.failed_masters.is_empty(), "{outcome:?}");
        assert!(outcome.late_goodput > expected_goodput, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn clients_with_short_timeouts_are_not_refused_at_peak() {
    let mut scenario = Scenario::new(Clients::new(18), 30);
    let create_client =
        |seconds| Clients { queue_timeout: Some(Duration::from_secs(seconds)), ..Clients::new(1) };
    scenario.groups.extend([5, 25].map(create_client));
    for outcome in run_model(scenario).await {
        assert!(outcome.goodput > 0.0 && outcome.parts_by_attempt[1..] == [0, 0], "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn newest_uploads_survive_although_their_clients_abandon_parts_after_30_seconds() {
    let clients = Clients { client_timeout: Duration::from_secs(30), ..Clients::new(24) };
    let outcome = run_one_group(Scenario::new(clients, 15)).await;
    assert!(outcome.failed_masters.is_empty() && outcome.parts_by_attempt[2] == 0, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_links_neither_fail_their_masters_nor_leave_the_disks_idle() {
    // A part takes 540 ms at 1 Gbit/s.
    for (node_count, links) in [
        (3, &[(3, 540), (3, 54), (2, 5)][..]),
        (3, &[(4, 1070), (4, 54)]),
        (1, &[(5, 4000), (4, 54)]),
    ] {
        let create_clients = |&(count, milliseconds)| Clients {
            transfer_time: Duration::from_millis(milliseconds),
            ..Clients::new(count)
        };
        let mut scenario = Scenario {
            node_count,
            part_times: vec![PART_TIME],
            commit_time: Duration::from_millis(500),
            groups: links.iter().map(create_clients).collect(),
            duration: Duration::from_mins(10),
            ..Scenario::new(Clients::new(1), 1)
        };
        scenario.limits.permits = 32usize.div_ceil(node_count);
        let outcomes = run_model(scenario).await;
        assert!(outcomes.iter().all(|outcome| outcome.failed_masters.is_empty()), "{outcomes:?}");
        assert!(outcomes.iter().map(|outcome| outcome.goodput).sum::<f64>() > 0.9, "{outcomes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_set_does_not_slow_another() {
    let mut scenario = Scenario {
        node_count: 2,
        part_times: vec![PART_TIME, PART_TIME * 10],
        groups: vec![Clients::new(4), Clients { set_index: 1, ..Clients::new(4) }],
        ..Scenario::new(Clients::new(1), 1)
    };
    scenario.limits.permits = 4;
    let outcomes = run_model(scenario).await;
    assert!(outcomes.iter().all(|outcome| outcome.goodput > 0.95), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn bodies_that_leave_the_queue_briefly_need_no_third_attempts() {
    for start_seconds in [40, 90] {
        let interruption = Some((Duration::from_secs(start_seconds), Duration::from_secs(2)));
        let scenario = Scenario { interruption, ..Scenario::new(Clients::new(40), 94) };
        let outcome = run_one_group(scenario).await;
        assert!(
            outcome.failed_masters.is_empty() && outcome.parts_by_attempt[2] == 0,
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn newest_uploads_survive_whatever_timeout_their_clients_have() {
    for seconds in [15, 20, 40] {
        let client_timeout = Duration::from_secs(seconds);
        let clients = Clients { client_timeout, ..Clients::new(24) };
        let outcome = run_one_group(Scenario::new(clients, seconds / 2)).await;
        assert!(outcome.failed_masters.is_empty(), "{seconds} s: {outcome:?}");
    }
}

/// The clients are like the SDK for Rust with 5 s, and like that for C++ with 25 s.
fn create_clients_with_timeout(seconds: u64, count: usize) -> Clients {
    let queue_timeout = Some(Duration::from_secs(seconds));
    Clients { queue_timeout, has_paced_refusals: seconds == 5, ..Clients::new(count) }
}

/// Returns the outcomes of older clients like `short_timeout_clients`, and of newer ones like boto3.
/// Each client adds 0.8 s of backlog.
async fn run_mixed_clients(short_timeout_clients: Clients, boto3_count: usize) -> Vec<Outcome> {
    let boto3_clients =
        Clients { start_delay: Duration::from_secs(5), ..Clients::new(boto3_count) };
    run_model(Scenario {
        part_times: vec![Duration::from_millis(50)],
        groups: vec![short_timeout_clients, boto3_clients],
        ..Scenario::new(boto3_clients, 1)
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn clients_with_short_timeouts_cause_no_refusal_of_others_and_survive_a_peak() {
    for (seconds, count, boto3_count) in [(5, 30, 25), (5, 50, 5), (25, 30, 25)] {
        let clients = create_clients_with_timeout(seconds, count);
        let outcomes = run_mixed_clients(clients, boto3_count).await;
        assert!(outcomes.iter().all(|it| it.failed_masters.is_empty()), "{outcomes:?}");
        assert_eq!(outcomes[1].parts_by_attempt[1..], [0, 0], "{outcomes:?}");
        assert!(outcomes[0].goodput + outcomes[1].goodput > 0.9, "{outcomes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn sdk_for_cpp_leaves_others_their_two_attempts_at_twice_the_peak() {
    let outcome = run_mixed_clients(create_clients_with_timeout(25, 75), 40).await.remove(1);
    assert!(outcome.failed_masters.is_empty() && outcome.parts_by_attempt[2] == 0, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "boto3 needed third attempts")]
async fn sdk_for_rust_leaves_others_their_two_attempts_at_twice_the_peak() {
    let outcome = run_mixed_clients(create_clients_with_timeout(5, 60), 50).await.remove(1);
    assert!(outcome.failed_masters.is_empty(), "{outcome:?}");
    assert_eq!(outcome.parts_by_attempt[2], 0, "boto3 needed third attempts");
}
