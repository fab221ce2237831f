//! The seeds that every test run simulates.

use barrow_simulation::{Batch, list_branches_by_hit_count, run_seed};
use rayon::prelude::*;

#[test]
fn seeds_keep_every_promise_and_reach_every_rare_branch() {
    let batch =
        Batch { seeds: 0..300, thread_count: None, time_limit: None, stops_at_failure: true };
    let result = batch.run_seeds(|seed, error| eprintln!("seed {seed} failed: {error:#}"));
    assert_eq!(result.failed_seeds, [0; 0]);
    let unreached = list_branches_by_hit_count().into_iter().filter(|it| it.get_hit_count() == 0);
    let unreached: Vec<_> = unreached.map(|branch| (branch.location, branch.description)).collect();
    assert!(unreached.is_empty(), "no seed has reached {unreached:#?}");
}

#[test]
fn seed_repeats_exactly() {
    let run_seeds = || -> Vec<_> {
        (1000..1024).into_par_iter().map(|seed| run_seed(seed).expect("the seed failed")).collect()
    };
    assert_eq!(run_seeds(), run_seeds());
}
