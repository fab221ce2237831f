//! An upper bound on what a set can write in a case. All counts and rates are in shards.
//!
//! The modelled store knows all faults in advance, and keeps any number of shards in memory until
//! their disk can take them. It therefore never rebuilds, and only each disk's total matters:
//!
//! - Each part needs 9 shards on different disks. A shard takes whole blocks of 4 KiB.
//! - A disk that is always normal gets every shard, and no set is faster than a healthy one.
//! - Latency costs no bandwidth, but only as many shards as there are permits can wait at once.
//! - A late or failed write costs nothing, because it can be sent again. A failed fsync loses its
//!   shard.

use barrow_erasure::PartLayout;
use barrow_types::{SET_SIZE, WRITE_QUORUM};

use super::case::{Case, PARTS_PER_CLIENT, PERMIT_COUNT};
use super::faults::Condition;

const DEVICE_BLOCK_SIZE: u64 = 4096;
/// A durable shard takes a write, an fsync of the file and one of its directory.
const OPERATIONS_PER_SHARD: f64 = 3.0;

/// Returns the bytes of masters that `set` can complete in the first `seconds` of `case`.
pub(super) fn compute_capacity(case: &Case, set: usize, seconds: f64) -> f64 {
    let second_count = seconds.ceil().max(1.0) as u32;
    let mean_rates = std::array::from_fn(|node| {
        let up_seconds =
            (0..second_count).filter(|&second| !case.schedule.is_node_down(node, second));
        let conditions = up_seconds.map(|second| case.schedule.get_condition(set, node, second));
        conditions.map(|condition| compute_disk_rate(case, condition)).sum::<f64>()
            / f64::from(second_count)
    });
    let normal_nodes =
        (0..SET_SIZE).filter(|&node| case.schedule.is_always_normal(set, node, second_count));
    let limit = compute_quorum_rate(mean_rates).min(compute_disk_rate(case, Condition::default()));
    let part_rate = normal_nodes.map(|node| mean_rates[node]).fold(limit, f64::min);
    part_rate * case.part_size as f64 * seconds
}

/// Returns the bytes that a disk writes for one part of `case`.
pub(super) fn compute_shard_size(case: &Case) -> u64 {
    PartLayout::new(case.part_size).get_shard_length().next_multiple_of(DEVICE_BLOCK_SIZE)
}

fn compute_disk_rate(case: &Case, condition: Condition) -> f64 {
    if condition.is_stalled {
        return 0.0;
    }
    let transfer_rate =
        case.disk_bandwidth * condition.speed_share / compute_shard_size(case) as f64;
    let concurrency = PERMIT_COUNT.min(case.client_count * PARTS_PER_CLIENT) / case.set_count;
    let delay = OPERATIONS_PER_SHARD * condition.latency_seconds;
    transfer_rate.min(concurrency as f64 / delay) * (1.0 - condition.error_rate)
}

/// Returns the highest rate at which parts get 9 shards each, with at most one on any disk.
fn compute_quorum_rate(mut disk_rates: [f64; SET_SIZE]) -> f64 {
    disk_rates.sort_by(|left, right| right.total_cmp(left));
    // The `count` fastest disks supply at most `count` shards of a part, and the others the rest.
    let compute_limit =
        |count: usize| disk_rates[count..].iter().sum::<f64>() / (WRITE_QUORUM - count) as f64;
    (0..WRITE_QUORUM).map(compute_limit).fold(f64::MAX, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sweep::case::{MasterLength, Mode};
    use crate::sweep::faults::{Fault, Pattern, Restart, Schedule};

    const SECONDS: f64 = 60.0;

    fn build_fault(first_node: usize, speed_share: f64, pattern: Pattern) -> Fault {
        let condition = Condition { speed_share, ..Condition::default() };
        Fault { set: 0, first_node, start_second: 0, pattern, condition }
    }

    /// Returns a case whose first disks have `speed_shares`.
    fn build_case(speed_shares: &[f64]) -> Case {
        let build = |(node, &share)| build_fault(node, share, Pattern::Constant);
        let faults = speed_shares.iter().enumerate().map(build).collect();
        Case {
            seed: 0,
            mode: Mode::Standard,
            set_count: 1,
            disk_bandwidth: 1e6,
            client_count: 24,
            part_size: 1 << 20,
            master_length: MasterLength::Unlimited,
            schedule: Schedule { faults, ..Schedule::default() },
        }
    }

    #[track_caller]
    fn assert_share(case: &Case, expected: f64) {
        let share =
            compute_capacity(case, 0, SECONDS) / compute_capacity(&build_case(&[]), 0, SECONDS);
        assert!((share - expected).abs() < 0.005, "the share is {share}, not {expected}");
    }

    #[test]
    fn a_healthy_set_writes_at_8_disks_less_the_block_padding() {
        let expected = SECONDS * 8e6 * 128.0 / 132.0;
        assert!((compute_capacity(&build_case(&[]), 0, SECONDS) - expected).abs() < 1.0);
    }

    #[test]
    fn three_bad_disks_cost_nothing_and_a_nearly_normal_one_limits_the_set() {
        assert_share(&build_case(&[0.0, 0.01, 0.65]), 1.0);
        assert_share(&build_case(&[0.92]), 0.92);
    }

    #[test]
    fn slow_disks_that_the_quorum_needs_add_their_bandwidth() {
        assert_share(&build_case(&[0.0, 0.0, 0.0, 0.1]), 0.1);
        assert_share(&build_case(&[0.0, 0.0, 0.1, 0.2]), 0.3);
        assert_share(&build_case(&[0.3; 4]), 1.0);
        assert_share(&build_case(&[0.2; 5]), 0.5);
        assert_share(&build_case(&[0.0; 4]), 0.0);
    }

    #[test]
    fn a_gap_in_the_quorum_costs_its_duration() {
        let mut case = build_case(&[0.0; 3]);
        case.schedule.restarts.push(Restart { node: 5, seconds: 10..16 });
        assert_share(&case, 0.9);
        case.schedule.faults.pop();
        assert_share(&case, 1.0);
    }

    #[test]
    fn moving_faults_cost_only_the_bandwidth_that_the_quorum_lacks() {
        let mut case = build_case(&[]);
        for (first_node, expected) in [(0, 1.0), (1, 1.0), (2, 1.0), (3, 8.0 / 9.0)] {
            case.schedule.faults.push(build_fault(first_node, 0.0, Pattern::Moving(5)));
            assert_share(&case, expected);
        }
    }

    #[test]
    fn disks_that_are_absent_in_turn_make_up_a_quorum() {
        let mut case = build_case(&[0.0; 2]);
        // Only 8 disks run in the first half, but they can write ahead of the other two.
        case.schedule.restarts.extend([5, 6].map(|node| Restart { node, seconds: 0..30 }));
        assert_share(&case, 1.0);
    }

    #[test]
    fn the_permits_bound_the_rate_of_a_disk_with_high_latency() {
        let condition = Condition { latency_seconds: 32.0, ..Condition::default() };
        assert_eq!(compute_disk_rate(&build_case(&[]), condition), 4.0);
    }
}
