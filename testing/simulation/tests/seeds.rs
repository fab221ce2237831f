//! The seeds that every test run simulates.

use barrow_simulation::{Batch, list_branches_by_hit_count, run_seed};
use rayon::prelude::*;

const SEED_COUNT: u64 = 200;
/// Each change of the code reshuffles what the seeds do, so a branch may need more of them.
const MAX_SEED_COUNT: u64 = 2000;
const ADDED_SEED_COUNT: u64 = 50;

#[test]
fn seeds_keep_every_promise_and_reach_every_rare_branch() {
    let mut seeds = 0..SEED_COUNT;
    loop {
        let end = seeds.end;
        let batch = Batch { seeds, thread_count: None, time_limit: None, stops_at_failure: true };
        let result = batch.run_seeds(|seed, error| eprintln!("seed {seed} failed: {error:#}"));
        assert!(result.failed_seeds.is_empty(), "the seeds {:?} have failed", result.failed_seeds);
        let unreached =
            list_branches_by_hit_count().into_iter().filter(|it| it.get_hit_count() == 0);
        let unreached: Vec<_> = unreached.map(|it| (it.location, it.description)).collect();
        if unreached.is_empty() {
            return;
        }
        assert!(end < MAX_SEED_COUNT, "none of {end} seeds has reached {unreached:#?}");
        seeds = end..end + ADDED_SEED_COUNT;
    }
}

#[test]
fn seed_repeats_exactly() {
    let run_seeds = || -> Vec<_> {
        (1000..1024).into_par_iter().map(|seed| run_seed(seed).expect("the seed failed")).collect()
    };
    assert_eq!(run_seeds(), run_seeds());
}
