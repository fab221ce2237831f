//! What a set could write in a case if it knew all faults in advance. All rates are in shards
//! per second.
//!
//! The modelled store buffers nothing:
//!
//! - In each second, a set writes parts as fast as it can give each 9 shards, and no faster than
//!   its slowest normal disk. A shard takes whole blocks of 4 KiB. Without 9 disks the rate is 0.
//! - A delay costs no bandwidth, but only as many shards as there are permits can wait at once.
//! - Each master has the 9 holders that miss the fewest of its shards. A part that one of them
//!   missed costs 8 reads and a write, first from idle bandwidth and then from ingest.

use barrow_erasure::PartLayout;
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use super::case::{Case, PARTS_PER_CLIENT, PERMIT_COUNT};
use super::faults::Condition;

const DEVICE_BLOCK_SIZE: u64 = 4096;
/// A durable shard takes a write, an fsync of the file and one of its directory.
const OPERATIONS_PER_SHARD: f64 = 3.0;
/// The share of the masters that a disk holds is optimized in this many steps.
const SHARE_STEP_COUNT: usize = 20;

/// The state of a set during one second.
struct Second {
    disk_rates: [f64; SET_SIZE],
    part_rate: f64,
}

/// Returns the bytes of masters that `set` can complete in the first `seconds` of `case`.
pub(super) fn compute_capacity(case: &Case, set: usize, seconds: f64) -> f64 {
    let timeline: Vec<_> =
        (0..seconds.ceil().max(1.0) as u32).map(|second| model_second(case, set, second)).collect();
    let clients_per_set = (case.client_count / case.set_count) as u64;
    let master_seconds = case.master_part_count.map_or(timeline.len(), |part_count| {
        ((part_count * clients_per_set) as f64 / case.get_healthy_part_rate()).ceil() as usize
    });
    let part_count: f64 = timeline.chunks(master_seconds).map(count_completed_parts).sum();
    part_count * case.part_size as f64 * seconds / timeline.len() as f64
}

fn model_second(case: &Case, set: usize, second: u32) -> Second {
    let conditions: [_; SET_SIZE] = std::array::from_fn(|node| {
        let is_up = !case.schedule.is_node_down(node, second);
        is_up.then(|| case.schedule.get_condition(set, node, second))
    });
    let get_rate = |condition| compute_disk_rate(case, condition);
    let disk_rates = conditions.map(|condition| condition.map_or(0.0, get_rate));
    // Every normal disk gets every shard, so the slowest of them limits the set.
    let normal_conditions = conditions.into_iter().flatten().filter(|state| state.is_normal());
    let part_rate = normal_conditions.map(get_rate).fold(compute_quorum_rate(disk_rates), f64::min);
    Second { disk_rates, part_rate }
}

fn compute_disk_rate(case: &Case, condition: Condition) -> f64 {
    if condition.is_stalled {
        return 0.0;
    }
    let shard_size =
        PartLayout::new(case.part_size).get_shard_length().next_multiple_of(DEVICE_BLOCK_SIZE);
    let transfer_rate = case.disk_bandwidth * condition.speed_share / shard_size as f64;
    // A delay uses no bandwidth, but the permits bound the shards that can wait at once.
    let concurrency = PERMIT_COUNT.min(case.client_count * PARTS_PER_CLIENT) / case.set_count;
    let delay = OPERATIONS_PER_SHARD * condition.latency_seconds
        + condition.straggle_rate * condition.straggle_seconds;
    let success_rate = (1.0 - condition.error_rate).powf(OPERATIONS_PER_SHARD);
    transfer_rate.min(concurrency as f64 / delay) * success_rate
}

/// Returns the highest rate at which parts get 9 shards each, with at most one on any disk.
fn compute_quorum_rate(mut disk_rates: [f64; SET_SIZE]) -> f64 {
    disk_rates.sort_by(|left, right| right.total_cmp(left));
    // The `count` fastest disks supply at most `count` shards of a part, and the others the rest.
    let compute_limit =
        |count: usize| disk_rates[count..].iter().sum::<f64>() / (WRITE_QUORUM - count) as f64;
    (0..WRITE_QUORUM).map(compute_limit).fold(f64::MAX, f64::min)
}

/// Returns the parts of masters that last for all of `timeline`, after the time for the rebuilds
/// that give each master 9 holders.
fn count_completed_parts(timeline: &[Second]) -> f64 {
    let part_count: f64 = timeline.iter().map(|second| second.part_rate).sum();
    if part_count == 0.0 {
        return 0.0;
    }
    let shares = choose_holder_shares(timeline);
    let mut rebuild_transfer_count = 0.0;
    for second in timeline {
        let misses = (0..SET_SIZE).map(|disk| second.count_missed_shards(disk, shares[disk]));
        // One read of 8 shards yields all missing shards of a part.
        rebuild_transfer_count +=
            READ_QUORUM as f64 * misses.clone().fold(0.0, f64::max) + misses.sum::<f64>();
    }
    // A rebuild first uses the bandwidth that ingest leaves idle, and then displaces parts.
    let (mut used_count, mut idle_count) = (0.0, 0.0);
    for Second { disk_rates, part_rate } in timeline {
        used_count += disk_rates.iter().map(|rate| rate.min(*part_rate)).sum::<f64>();
        idle_count += disk_rates.iter().map(|rate| (rate - part_rate).max(0.0)).sum::<f64>();
    }
    part_count * ((used_count + idle_count) / (used_count + rebuild_transfer_count)).min(1.0)
}

/// Returns the share of the masters that each disk holds. They add up to 9, and miss the fewest
/// shards. Misses are convex in each share, so a greedy choice is optimal.
fn choose_holder_shares(timeline: &[Second]) -> [f64; SET_SIZE] {
    let step = 1.0 / SHARE_STEP_COUNT as f64;
    let final_rates = timeline[timeline.len() - 1].disk_rates;
    let mut steps = Vec::new();
    for (disk, final_rate) in final_rates.into_iter().enumerate() {
        let count_misses = |index: usize| -> f64 {
            let share = index as f64 * step;
            timeline.iter().map(|second| second.count_missed_shards(disk, share)).sum()
        };
        // A disk that is unavailable at Complete cannot store the manifest.
        let penalty = if final_rate == 0.0 { f64::INFINITY } else { 0.0 };
        let costs =
            (0..SHARE_STEP_COUNT).map(|index| count_misses(index + 1) - count_misses(index));
        steps.extend(costs.map(|cost| (cost + penalty, disk)));
    }
    steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut shares = [0.0; SET_SIZE];
    for &(_, disk) in &steps[..WRITE_QUORUM * SHARE_STEP_COUNT] {
        shares[disk] += step;
    }
    shares
}

impl Second {
    fn count_missed_shards(&self, disk: usize, share: f64) -> f64 {
        (share * self.part_rate - self.disk_rates[disk]).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sweep::case::Mode;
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
            master_part_count: None,
            schedule: Schedule { faults, restarts: Vec::new() },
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
    fn a_moving_fault_forces_rebuilds_only_for_masters_that_meet_4_of_its_disks() {
        let mut case = build_case(&[]);
        case.schedule.faults.push(build_fault(0, 0.0, Pattern::Moving(5)));
        // 9 of 12 parts lack a holder's shard. Its rebuild takes 9 transfers, and the part took 11.
        assert_share(&case, 11.0 / (11.0 + 9.0 * 9.0 / 12.0));
        case.master_part_count = Some(3);
        assert_share(&case, 1.0);
    }

    #[test]
    fn the_permits_bound_the_rate_of_a_disk_with_high_latency() {
        let condition = Condition { latency_seconds: 32.0, ..Condition::default() };
        assert_eq!(compute_disk_rate(&build_case(&[]), condition), 4.0);
    }
}
