//! The fixed seeds of a bucket with versioning, object lock and lifecycle rules.

use barrow_simulation::run_version_seed;
use rayon::prelude::*;

#[test]
fn retained_versions_survive_faults_and_expired_ones_leave_no_files() {
    let check_seed =
        |seed| run_version_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let reports: Vec<_> = (0..60).into_par_iter().map(check_seed).collect();
    for event in [
        "versions deleted",
        "deletions refused by a lock",
        "held versions that outlived a rule",
        "expiries without a correction of the wrong clocks",
    ] {
        let count: u64 = reports.iter().filter_map(|report| report.statistics.get(event)).sum();
        assert!(count > 0, "no seed reached the event {event:?}");
    }
}
