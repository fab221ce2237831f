//! Samples of the long-lived nodes' resource usage, and whether it levels off.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_testkit::Cluster;
use tokio::time::sleep;

use super::LONG_LIVED_NODE_COUNT;
use super::load::Load;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const ROW_COUNT: usize = 10;
const RESOURCE_NAMES: [&str; 3] = ["resident MiB", "descriptors", "threads"];
/// The allowed ratio of the last quarter's median to the second quarter's.
const MAX_GROWTH: f64 = 1.15;

pub struct Sample {
    /// The means over the long-lived nodes, in the order of [`RESOURCE_NAMES`].
    usage: [f64; 3],
    /// Since the previous sample.
    verified_bytes: u64,
}

/// Never returns.
pub async fn collect_samples(cluster: &Cluster, load: &Load, samples: &mut Vec<Sample>) {
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let mut usage = [0.0; 3];
        // A node that has exited fails another check.
        for node in (0..LONG_LIVED_NODE_COUNT).flat_map(|index| cluster.get_resource_usage(index)) {
            let values = [node.resident_bytes >> 20, node.descriptor_count, node.thread_count];
            for (mean, value) in usage.iter_mut().zip(values) {
                *mean += value as f64 / LONG_LIVED_NODE_COUNT as f64;
            }
        }
        samples.push(Sample { usage, verified_bytes: load.take_verified_bytes() });
    }
}

/// Prints the medians of each tenth of the run, and compares its last quarter with its second.
pub fn check_samples(samples: &[Sample]) -> Result<()> {
    ensure!(samples.len() >= ROW_COUNT, "there are only {} samples", samples.len());
    let get_period =
        |index, count| &samples[samples.len() * index / count..samples.len() * (index + 1) / count];
    let sum_bytes = |period: &[Sample]| period.iter().map(|it| it.verified_bytes).sum::<u64>();
    println!("tenth  verified MiB  {}  (median per long-lived node)", RESOURCE_NAMES.join("  "));
    for row in 0..ROW_COUNT {
        let period = get_period(row, ROW_COUNT);
        let [memory, descriptors, threads] = compute_medians(period);
        let (number, verified) = (row + 1, sum_bytes(period) >> 20);
        println!("{number:5}  {verified:12}  {memory:12.0}  {descriptors:11.0}  {threads:7.0}");
    }
    let (second, last) = (compute_medians(get_period(1, 4)), compute_medians(get_period(3, 4)));
    let mut growing = Vec::new();
    for ((name, second), last) in RESOURCE_NAMES.into_iter().zip(second).zip(last) {
        let percent = 100.0 * (last / second - 1.0);
        println!(
            "{name}: {second:.0} in the second quarter, {last:.0} in the last ({percent:+.0}%)"
        );
        growing.extend((last > second * MAX_GROWTH).then_some(name));
    }
    ensure!(growing.is_empty(), "{growing:?} grew by a factor of more than {MAX_GROWTH}");
    ensure!(sum_bytes(get_period(3, 4)) > 0, "no object was verified in the last quarter");
    Ok(())
}

fn compute_medians(samples: &[Sample]) -> [f64; 3] {
    std::array::from_fn(|resource| {
        let mut values: Vec<_> = samples.iter().map(|sample| sample.usage[resource]).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_descriptors(get_count: impl Fn(u32) -> u32, verified_bytes: u64) -> Result<()> {
        let create_sample =
            |index| Sample { usage: [100.0, get_count(index).into(), 50.0], verified_bytes };
        check_samples(&(0..100).map(create_sample).collect::<Vec<_>>())
    }

    #[test]
    fn accepts_warm_up_and_rejects_leaks_and_idle_runs() {
        assert!(check_descriptors(|index| 100 + 10 * index.min(25), 1).is_ok());
        assert!(check_descriptors(|index| 100 + index, 1).is_err());
        assert!(check_descriptors(|_| 100, 0).is_err());
    }
}
