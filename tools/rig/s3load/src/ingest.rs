//! The ingest phase: uploading clients, and the readers and probers that run beside them.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use crate::client::{Client, Failure, Request, Response};
use crate::content::{Content, derive_seed};
use crate::latencies::Latencies;
use crate::rate_limit::RateLimit;
use crate::upload::{Object, UploadLatencies, upload_object};
use crate::{POLL_INTERVAL, run_threads};

const PROBE_PART_SIZE: u64 = 1 << 20;
const PROBE_RANGE_SIZE: u64 = 2 << 20;
/// A prober waits for a random time below this between probes, so that it does not synchronize with
/// the server's fsyncs.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);

pub type UploadResult<'a> = (&'a Object, Result<(), Failure>);

pub struct Ingest<'a> {
    client: &'a Client,
    latencies: &'a UploadLatencies,
    deadline: Instant,
    rate_limit: Option<RateLimit>,
    completed_objects: Mutex<Vec<&'a Object>>,
    /// The index in `completed_objects` that the next concurrent reader takes.
    next_read_index: AtomicUsize,
    have_clients_finished: AtomicBool,
    pub deleted_count: AtomicUsize,
    /// Requests of readers and probers that failed or returned wrong bytes.
    pub concurrent_failure_count: AtomicUsize,
    pub probe_latencies: UploadLatencies,
    pub first_byte_latencies: Latencies,
}

impl<'a> Ingest<'a> {
    pub fn new(client: &'a Client, latencies: &'a UploadLatencies, start: Instant) -> Self {
        let options = &client.options;
        let rate_limit = options.rate_limit.map(|rate| {
            let part_interval = Duration::from_secs_f64(options.part_size as f64 / rate as f64);
            RateLimit::new(start + options.rate_limit_delay, part_interval)
        });
        Self {
            client,
            latencies,
            deadline: start + options.deadline,
            rate_limit,
            completed_objects: Mutex::default(),
            next_read_index: AtomicUsize::new(0),
            have_clients_finished: AtomicBool::new(false),
            deleted_count: AtomicUsize::new(0),
            concurrent_failure_count: AtomicUsize::new(0),
            probe_latencies: UploadLatencies::default(),
            first_byte_latencies: Latencies::default(),
        }
    }

    /// Runs one client for each of `plans`. Returns the results of the objects that were not deleted.
    pub fn run_clients(&self, plans: &'a [Vec<Object>]) -> Vec<UploadResult<'a>> {
        let options = &self.client.options;
        thread::scope(|scope| {
            scope.spawn(|| run_threads(options.concurrent_readers, |_| self.run_reader()));
            scope.spawn(|| run_threads(options.probers, |index| self.run_prober(index)));
            let results = run_threads(plans.len(), |index| self.run_client(&plans[index]));
            self.have_clients_finished.store(true, Relaxed);
            results.concat()
        })
    }

    fn is_running(&self) -> bool {
        Instant::now() < self.deadline && !self.have_clients_finished.load(Relaxed)
    }

    fn run_client(&self, objects: &'a [Object]) -> Vec<UploadResult<'a>> {
        let Self { client, latencies, deadline, .. } = *self;
        let mut results: Vec<UploadResult> = Vec::new();
        for object in objects.iter().take_while(|_| self.is_running()) {
            let rate_limit = self.rate_limit.as_ref();
            let upload = || upload_object(client, object, latencies, rate_limit, deadline);
            let result = latencies.object.time_operation(upload);
            if result.is_ok() {
                self.completed_objects.lock().unwrap().push(object);
                if client.options.delete_previous
                    && let Some((previous, _)) = results.pop_if(|(_, result)| result.is_ok())
                {
                    let request =
                        Request { method: "DELETE", key: &previous.key, ..Request::default() };
                    let is_deleted = client.send_request(&request, deadline).is_ok();
                    self.deleted_count.fetch_add(usize::from(is_deleted), Relaxed);
                }
            }
            results.push((object, result));
        }
        results
    }

    fn run_reader(&self) {
        let mut index = self.next_read_index.fetch_add(1, Relaxed);
        while self.is_running() {
            let Some(object) = self.completed_objects.lock().unwrap().get(index).copied() else {
                thread::sleep(POLL_INTERVAL);
                continue;
            };
            self.send_read(&object.build_get_request());
            index = self.next_read_index.fetch_add(1, Relaxed);
        }
    }

    /// Returns the response to `request` if it has the expected content, and counts a failure.
    fn send_read(&self, request: &Request) -> Option<Response> {
        match self.client.send_request(request, self.deadline) {
            Ok(response) if !response.corrupt => return Some(response),
            Err(Failure::Interrupted) => return None,
            Ok(_) => eprintln!("s3load: content mismatch for key {}", request.key),
            Err(Failure::Failed) => {}
        }
        self.concurrent_failure_count.fetch_add(1, Relaxed);
        None
    }

    fn run_prober(&self, prober_index: usize) {
        let options = &self.client.options;
        let mut rng = fastrand::Rng::with_seed(derive_seed(!options.seed, prober_index as u64));
        for index in (0..).take_while(|_| self.is_running()) {
            thread::sleep(MAX_PROBE_DELAY.mul_f64(rng.f64()));
            let key = format!("seed{}/prober{prober_index}/object{index}", options.seed);
            let object = Object::new(options, key, rng.u64(..), PROBE_PART_SIZE, 1);
            let result =
                upload_object(self.client, &object, &self.probe_latencies, None, self.deadline);
            if result == Err(Failure::Failed) {
                self.concurrent_failure_count.fetch_add(1, Relaxed);
            }
            thread::sleep(MAX_PROBE_DELAY.mul_f64(rng.f64()));
            self.probe_range(&mut rng);
        }
    }

    fn probe_range(&self, rng: &mut fastrand::Rng) {
        let Some(&object) = rng.choice(self.completed_objects.lock().unwrap().iter()) else {
            return;
        };
        let length = PROBE_RANGE_SIZE.min(object.content.length);
        let offset = rng.u64(..=object.content.length - length);
        let expected = Some(Content { offset, length, ..object.content });
        let request = Request { expected, is_range: true, ..object.build_get_request() };
        let start = Instant::now();
        if let Some(Response { first_byte_time: Some(time), .. }) = self.send_read(&request) {
            self.first_byte_latencies.add_sample(time - start);
        }
    }
}
