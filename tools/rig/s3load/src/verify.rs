//! The read and verify phases.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;

use serde_json::Value;

use crate::client::{Client, Failure};
use crate::latencies::Latencies;
use crate::upload::Object;
use crate::{run_threads, start_phase};

#[derive(Default)]
pub struct ReadReport {
    pub verified_bytes: u64,
    pub verified_count: usize,
    pub corrupt_count: usize,
    pub unreadable_count: usize,
    pub unverified_count: usize,
    pub window_seconds: f64,
    pub window_bytes: u64,
    pub window_latencies: Value,
}

pub fn verify_objects(client: &Client, objects: &[&Object]) -> ReadReport {
    let options = &client.options;
    let start = start_phase(options, "read");
    let deadline = start + options.verify_deadline;
    let initial_bytes = client.counters.read_bytes.load(Relaxed);
    let latencies = Latencies::default();
    let next_index = AtomicUsize::new(0);
    let run_reader = |_| {
        let mut results = Vec::new();
        while let Some(&object) = objects.get(next_index.fetch_add(1, Relaxed)) {
            let request = object.build_get_request();
            let result = latencies.time_operation(|| client.send_request(&request, deadline));
            results.push((object, result.map(|response| response.corrupt)));
        }
        results
    };
    let mut report = ReadReport::default();
    let (sender, receiver) = mpsc::channel::<()>();
    let results = thread::scope(|scope| {
        let readers = scope.spawn(|| {
            let results = run_threads(options.readers.get(), run_reader);
            drop(sender);
            results
        });
        let _ = receiver.recv_timeout(options.read_window);
        report.window_seconds = start.elapsed().as_secs_f64();
        report.window_bytes = client.counters.read_bytes.load(Relaxed) - initial_bytes;
        report.window_latencies = latencies.compute_percentiles();
        start_phase(options, "verify");
        readers.join().unwrap()
    });
    for (object, corrupt) in results.into_iter().flatten() {
        match corrupt {
            Ok(false) => {
                report.verified_count += 1;
                report.verified_bytes += object.content.length;
            }
            Ok(true) => {
                eprintln!("s3load: content mismatch for key {}", object.key);
                report.corrupt_count += 1;
            }
            Err(Failure::Failed) => report.unreadable_count += 1,
            Err(Failure::Interrupted) => report.unverified_count += 1,
        }
    }
    report
}
