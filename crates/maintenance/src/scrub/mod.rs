//! Re-reads every shard and manifest, the label and the registers from the device, to find silent damage.
//!
//! A pass visits uploads in the order of their names and stores its position, so that a disk that
//! restarts more often than a pass takes is still covered.

mod comparison;
mod open_uploads;
mod pace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, IoClass, ScrubProgress};
use barrow_erasure::PartLayout;
use barrow_protocol::reports::SCRUB_WORKER;
use barrow_replica::RepairListener;
use barrow_set_client::Worker;
use barrow_types::{Limit, Timestamp, UploadRef};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::maintained::MaintainedReplica;

const CHECKPOINT_INTERVAL: Duration = Duration::from_mins(1);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const LISTING_ATTEMPT_COUNT: usize = 3;
const PAGE_SIZE: Limit<usize> = Limit::new(4096, 2);
/// With 3% of a busy disk, the shard of a larger part can take minutes without being stuck.
const MAX_TRACKED_PART_SIZE: u64 = 256 << 20;

/// Runs while the disk is open.
pub async fn run_scrub(replica: Arc<MaintainedReplica>) {
    let worker = replica.workers.register_worker(SCRUB_WORKER);
    let stored = replica.disk.read_scrub_progress().await.ok().flatten();
    // A new disk may be filled at once, and its first pass can take most of an interval.
    let config = &replica.config.scrub;
    let age = config.bandwidth.map_or(get_interval(&replica) / 2, |_| Duration::ZERO);
    let progress = stored.unwrap_or(ScrubProgress::IdleSince(get_past_timestamp(&replica, age)));
    let mut scrub = Scrub {
        replica: replica.clone(),
        worker: worker.clone(),
        progress,
        stored,
        checkpoint_at: Instant::now(),
        pass: Pass::default(),
        undecodable_uploads: BTreeSet::new(),
    };
    loop {
        let result = scrub.run_step().await;
        // Status reports a disk that does not serve by its state.
        if matches!(result, Err(DiskError::NotServing(_))) || worker.record_run(result).is_none() {
            sleep(RETRY_DELAY).await;
        }
    }
}

fn get_interval(replica: &MaintainedReplica) -> Duration {
    replica.config.scrub.get_interval(replica.disk.get_report().space.total_bytes)
}

fn get_past_timestamp(replica: &MaintainedReplica, age: Duration) -> Timestamp {
    Timestamp(replica.environment.get_timestamp().0.saturating_sub(age.as_millis() as u64))
}

struct Scrub {
    replica: Arc<MaintainedReplica>,
    worker: Worker,
    progress: ScrubProgress,
    stored: Option<ScrubProgress>,
    checkpoint_at: Instant,
    pass: Pass,
    /// Their shards disagree, so every pass compares them again.
    undecodable_uploads: BTreeSet<UploadRef>,
}

/// The state of the current pass that is not stored.
#[derive(Default)]
struct Pass {
    /// For a pass that a restart has interrupted, it is an estimate.
    started_at: Option<Timestamp>,
    /// `None` before the first attempt.
    has_verified_root_files: Option<bool>,
    has_skipped_files: bool,
    failed_listing_count: usize,
}

impl Scrub {
    /// Waits for a pass to become due, or continues the current one.
    async fn run_step(&mut self) -> DiskResult<()> {
        let is_requested = match self.progress {
            ScrubProgress::RunningAfter(after) => self.continue_pass(after).await?,
            ScrubProgress::IdleSince(time) => {
                // After the clock is set back, the interval counts from now.
                let now = self.replica.environment.get_timestamp();
                self.progress = ScrubProgress::IdleSince(time.min(now));
                let interval = get_interval(&self.replica);
                let delay = interval.saturating_sub(now.duration_since(time));
                if delay.is_zero() {
                    self.start_pass();
                }
                let requested = self.replica.scrubber.requested.notified();
                timeout(delay.min(CHECKPOINT_INTERVAL), requested).await.is_ok()
            }
        };
        if is_requested {
            self.start_pass();
            *self.replica.scrubber.due_at.lock() = None;
        }
        self.store_checkpoint().await;
        Ok(())
    }

    fn start_pass(&mut self) {
        (self.progress, self.pass) = (ScrubProgress::RunningAfter(None), Pass::default());
        let id = self.replica.environment.generate_u64();
        self.replica.scrubber.status.lock().started_pass = Some(id);
    }

    /// Returns whether an operator has requested a new pass.
    async fn continue_pass(&mut self, mut after: Option<UploadRef>) -> DiskResult<bool> {
        self.replica.scrubber.start_schedule();
        self.replica.disk.check_serving()?;
        self.replica.scrubber.status.lock().is_running = true;
        if after.is_none() && self.pass.has_verified_root_files.is_none() {
            // After a failure, they are tried again once the uploads are verified.
            let result = self.replica.disk.scrub_root_files().await;
            self.pass.has_verified_root_files = Some(result.is_ok());
            self.replica.repair_queue.request_inventory();
        }
        let (mut verified_count, upload_count) = self.count_uploads(after).await?;
        let config = self.replica.config.scrub.clone();
        let share = pace::PLANNED_SHARE * verified_count as f64 / upload_count.max(1) as f64;
        let estimated_start =
            get_past_timestamp(&self.replica, get_interval(&self.replica).mul_f64(share));
        let started_at = *self.pass.started_at.get_or_insert(estimated_start);
        loop {
            let uploads = self.list_readable_uploads(after).await?;
            if uploads.is_empty() {
                if self.pass.has_verified_root_files != Some(true) {
                    self.replica.disk.scrub_root_files().await?;
                }
                let now = self.replica.environment.get_timestamp();
                self.progress =
                    ScrubProgress::IdleSince(config.bandwidth.map_or(started_at, |_| now));
                metrics::counter!("barrow_scrub_passes_total").increment(1);
                return Ok(self.replica.scrubber.finish_pass(self.pass.has_skipped_files));
            }
            for upload in uploads {
                match self.scrub_upload(upload).await {
                    Ok(false) => {}
                    Ok(true) => return Ok(true),
                    Err(error) => self.skip_file(upload, error).await?,
                }
                after = Some(upload);
                verified_count += 1;
                let fraction = verified_count as f64 / upload_count.max(verified_count) as f64;
                self.replica.scrubber.status.lock().completed_fraction = fraction;
                self.progress = ScrubProgress::RunningAfter(after);
                self.store_checkpoint().await;
            }
        }
    }

    /// Omits the uploads of a directory that keeps failing on a working device.
    async fn list_readable_uploads(
        &mut self,
        after: Option<UploadRef>,
    ) -> DiskResult<Vec<UploadRef>> {
        let (uploads, result) = self.replica.disk.list_uploads(after, PAGE_SIZE.get()).await?;
        if let Err(error) = result {
            self.replica.disk.check_device().await?;
            self.pass.failed_listing_count += 1;
            if self.pass.failed_listing_count < LISTING_ATTEMPT_COUNT {
                return Err(error);
            }
            self.pass.has_skipped_files = true;
        }
        self.pass.failed_listing_count = 0;
        Ok(uploads)
    }

    /// One damaged file or directory must not stop the pass. Fails if `error` is the whole disk's.
    async fn skip_file(&mut self, upload: UploadRef, error: DiskError) -> DiskResult<()> {
        if matches!(error, DiskError::NotServing(_) | DiskError::Stalled | DiskError::Overloaded) {
            return Err(error);
        }
        self.replica.disk.check_device().await?;
        self.replica.report_damage(upload);
        self.pass.has_skipped_files = true;
        Ok(())
    }

    /// Returns the number of uploads up to `last_verified`, and of all uploads.
    async fn count_uploads(&self, last_verified: Option<UploadRef>) -> DiskResult<(usize, usize)> {
        let (mut verified_count, mut upload_count, mut after) = (0, 0, None);
        loop {
            let (uploads, _) = self.replica.disk.list_uploads(after, PAGE_SIZE.get()).await?;
            verified_count += uploads.partition_point(|&upload| Some(upload) <= last_verified);
            upload_count += uploads.len();
            if uploads.len() < PAGE_SIZE.get() {
                return Ok((verified_count, upload_count));
            }
            after = uploads.last().copied();
        }
    }

    /// Returns whether a request for a new pass has interrupted it.
    async fn scrub_upload(&mut self, upload: UploadRef) -> DiskResult<bool> {
        let scrubber = &self.replica.clone().scrubber;
        let inventory = self.replica.disk.get_unsynced_inventory(upload).await?;
        for &hash in &inventory.manifests {
            if self.replica.disk.scrub_manifest(upload, hash, IoClass::Scrub).await.is_err() {
                self.replica.report_damage(upload);
            }
        }
        let mut shards = BTreeMap::new();
        let open_parts = self.replica.select_parts_to_decode(upload).await;
        for part in inventory.committed {
            let started_at = Instant::now();
            let check = self.replica.scrub_shard(upload, &part, IoClass::Scrub);
            let result = if part.size <= MAX_TRACKED_PART_SIZE {
                self.worker.track_step(check).await
            } else {
                check.await
            };
            let length = PartLayout::new(part.size).get_shard_length();
            match result {
                Ok(fingerprint) => shards.extend(fingerprint.map(|it| (part.clone(), it))),
                Err(error) => self.skip_file(upload, error).await?,
            }
            if open_parts.contains(&part) && !self.replica.decode_open_part(upload, &part).await {
                self.pass.has_skipped_files = true;
            }
            self.worker.record_success();
            scrubber.status.lock().verified_bytes += length;
            metrics::counter!("barrow_scrub_verified_bytes_total").increment(length);

            let space = self.replica.disk.get_report().space;
            let next_start = scrubber.due_at.lock().as_mut().map(|due_at| {
                let config = &self.replica.config.scrub;
                pace::advance_schedule(config, space, length, started_at, due_at)
            });
            let requested = scrubber.requested.notified();
            let is_requested = if let Some(next_start) = next_start {
                timeout_at(next_start, requested).await.is_ok()
            } else {
                requested.now_or_never().is_some()
            };
            if is_requested {
                return Ok(true);
            }
        }
        for hash in inventory.manifests {
            let has_conflict = self.undecodable_uploads.remove(&upload);
            let comparison = self.replica.compare_fingerprints(upload, hash, &shards, has_conflict);
            // The disk checks a manifest whose read has failed.
            if comparison.await == Ok(false) {
                self.undecodable_uploads.insert(upload);
                self.pass.has_skipped_files = true;
            }
        }
        Ok(false)
    }

    /// A failure only means that a restart repeats more of the pass.
    async fn store_checkpoint(&mut self) {
        if self.stored != Some(self.progress) && self.checkpoint_at.elapsed() >= CHECKPOINT_INTERVAL
        {
            self.checkpoint_at = Instant::now();
            self.stored = self
                .replica
                .disk
                .store_scrub_progress(self.progress)
                .await
                .ok()
                .map(|()| self.progress);
        }
    }
}
