//! The fixed seeds that every test run simulates.

use barrow_simulation::{Report, run_seed};
use rayon::prelude::*;

fn check_seeds(seeds: impl IntoParallelIterator<Item = u64>) -> Vec<Report> {
    let check_seed = |seed| run_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    seeds.into_par_iter().map(check_seed).collect()
}

#[test]
fn fixed_seeds_keep_every_promise() {
    let reports = check_seeds(0..300);
    for event in [
        "uploads completed",
        "races won by Abort",
        "buckets deleted",
        "objects put",
        "reads of lost objects",
        "statuses while a recorded holder lacks files",
        "seeds with a bucket on several sets",
        "bodies refused by admission",
    ] {
        let count: u64 = reports.iter().filter_map(|report| report.statistics.get(event)).sum();
        assert!(count > 0, "no seed reached the event {event:?}");
    }
}

#[test]
fn a_seed_repeats_exactly() {
    assert_eq!(check_seeds(1000..1024), check_seeds(1000..1024));
}

#[test]
fn markers_of_a_published_put_are_deleted() {
    check_seeds([88, 182, 299]);
}

#[test]
fn temporary_files_are_deleted_after_drive_errors() {
    check_seeds([398, 2185, 2947, 3413, 3818]);
}

#[test]
fn reads_after_a_checkpoint_are_current() {
    check_seeds([43, 48, 56]);
}

#[test]
fn upload_with_future_timestamps_in_a_deleted_bucket_is_aborted() {
    check_seeds([1701, 2359]);
}

#[test]
fn status_forgets_an_object_that_a_failed_commit_deleted() {
    check_seeds([4643, 4903]);
}

#[test]
fn disk_with_undecided_markers_does_not_report_that_it_has_caught_up() {
    check_seeds([4129]);
}

#[test]
fn readable_object_with_seven_shards_is_reported() {
    check_seeds([18_494, 52_717]);
}

#[test]
fn bucket_deletion_by_a_resumed_gateway_converges() {
    check_seeds([6151]);
}
