//! The fixed seeds that every test run simulates.

use barrow_simulation::run_seed;
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_promise() {
    let check_seed = |seed| run_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let reports: Vec<_> = (0..300).into_par_iter().map(check_seed).collect();
    for event in ["uploads completed", "races won by Abort", "buckets deleted", "objects put"] {
        let count: u64 = reports.iter().filter_map(|report| report.statistics.get(event)).sum();
        assert!(count > 0, "no seed reached the event {event:?}");
    }
}

#[test]
fn a_seed_repeats_exactly() {
    (1000..1024).into_par_iter().for_each(|seed| {
        assert_eq!(run_seed(seed).unwrap(), run_seed(seed).unwrap(), "seed {seed}");
    });
}
