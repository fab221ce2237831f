//! The seeds that every test run simulates.

use std::ops::Range;
use std::sync::Once;

use barrow_simulation::{
    Batch, FIRST_INTERRUPTED_DRAIN_SEED, FIRST_SLOW_REFILL_SEED, SURVIVOR_SEEDS,
    get_undecided_search_count, list_branches_by_hit_count, run_seed,
};
use rayon::prelude::*;

const SEED_COUNT: u64 = 200;
/// Each change of the code reshuffles what the seeds do, so a branch may need more of them.
const MAX_SEED_COUNT: u64 = 2000;
const SLOW_REFILL_SEED_COUNT: u64 = 24;
const INTERRUPTED_DRAIN_SEED_COUNT: u64 = 10;
const ADDED_SEED_COUNT: u64 = 50;
/// 1% of the 500 seeds that the tests of this file run at least.
const MAX_UNDECIDED_SEARCH_COUNT: u64 = 5;

fn check_seeds(seeds: Range<u64>) {
    let batch = Batch { seeds, thread_count: None, time_limit: None, stops_at_failure: true };
    let result = batch.run_seeds(|seed, error| eprintln!("seed {seed} failed: {error:#}"));
    assert!(result.failed_seeds.is_empty(), "the seeds {:?} have failed", result.failed_seeds);
    let count = get_undecided_search_count();
    println!("{} seeds passed, and {count} keys are undecided so far", result.passed_count);
    assert!(
        count <= MAX_UNDECIDED_SEARCH_COUNT,
        "the search for a linearization exceeded its step limit for {count} keys"
    );
}

fn check_survivor_seeds_once() {
    static RUN: Once = Once::new();
    RUN.call_once(|| check_seeds(SURVIVOR_SEEDS));
}

fn check_repetition_once() {
    static RUN: Once = Once::new();
    let run_seeds = || -> Vec<_> {
        (1000..1024).into_par_iter().map(|seed| run_seed(seed).expect("the seed failed")).collect()
    };
    RUN.call_once(|| assert_eq!(run_seeds(), run_seeds()));
}

#[test]
fn eight_survivors_serve_every_object() {
    check_survivor_seeds_once();
}

#[test]
fn moves_hide_no_shard_while_refills_are_slow() {
    check_seeds(FIRST_SLOW_REFILL_SEED..FIRST_SLOW_REFILL_SEED + SLOW_REFILL_SEED_COUNT);
}

#[test]
fn drains_lose_nothing_beside_full_drives_and_resets() {
    let first_seed = FIRST_INTERRUPTED_DRAIN_SEED;
    check_seeds(first_seed..first_seed + INTERRUPTED_DRAIN_SEED_COUNT);
}

#[test]
fn seeds_keep_every_promise_and_reach_every_rare_branch() {
    let mut seeds = 0..SEED_COUNT;
    loop {
        let end = seeds.end;
        check_seeds(seeds);
        // The other tests reach branches too. Their timing must not decide which seeds are added.
        check_survivor_seeds_once();
        check_repetition_once();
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
    check_repetition_once();
}
