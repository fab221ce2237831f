//! One simulated render machine.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, Content, Part, Upload};
use barrow_types::{ObjectKey, RegisterId, UploadId};
use tokio::task::JoinSet;

use super::LoadState;
use crate::histogram::add_counts;
use crate::recording::{Master, Operation, Outcome};

/// Keeps a client whose requests are refused outright from spinning.
const DELAY_AFTER_FAILURE: Duration = Duration::from_secs(1);

impl LoadState {
    pub(super) async fn run_uploader(self: Arc<Self>, client_index: usize) {
        let client = match self.workload.link_speeds.iter().cycle().nth(client_index) {
            Some(&speed) => self.upload_client.with_link_speed(speed),
            None => self.upload_client.clone(),
        };
        for master_index in 0..self.workload.get_masters_per_client() {
            if self.stop.is_cancelled() {
                break;
            }
            let key = self.choose_key(client_index, master_index);
            let mut master = Master {
                set: self.find_set(&key),
                key,
                seed: fastrand::u64(..),
                start_seconds: self.start.elapsed().as_secs_f64(),
                ..Master::default()
            };
            let result = self.upload_master(&client, &mut master).await;
            master.end_seconds = self.start.elapsed().as_secs_f64();
            master.outcome = if result.is_ok() { Outcome::Completed } else { Outcome::Failed };
            master.error = result.as_ref().err().map(|error| format!("{error:#}"));
            self.recording.lock().masters.push(master);
            if result.is_err() {
                tokio::time::sleep(DELAY_AFTER_FAILURE).await;
            }
        }
    }

    /// Returns a new key. With `balance_sets`, it belongs to set `client_index % set_count`.
    fn choose_key(&self, client_index: usize, master_index: usize) -> String {
        let key = format!("{}client-{client_index}/master-{master_index}", self.key_prefix);
        let Some(map) = self.map.as_ref().filter(|_| self.workload.balance_sets) else {
            return key;
        };
        let set = (client_index % map.list_sets().len()) as u32;
        (0..u64::MAX)
            .map(|suffix| format!("{key}.{suffix}"))
            .find(|key| self.find_set(key) == Some(set))
            .expect("every set has a slot")
    }

    fn find_set(&self, key: &str) -> Option<u32> {
        let register = RegisterId::for_key(&ObjectKey::new(&self.workload.bucket, key));
        Some(self.map.as_ref()?.get_set(register).0)
    }

    async fn upload_master(self: &Arc<Self>, client: &Client, master: &mut Master) -> Result<()> {
        // Each master stands for one run of a stock client.
        let (client, workload) = (&client.with_new_retry_quota(), &self.workload);
        let part_count = fastrand::u64(workload.parts.clone());
        let content = Content::new(master.seed, part_count * workload.part_size);
        if part_count == 1 {
            return self.put_master(client, master, content).await;
        }
        let create = client.create_upload(&workload.bucket, &master.key);
        let upload = Arc::new(self.time_request(Operation::Create, create).await?);
        let owner = upload.id.parse::<UploadId>().ok().and_then(|id| id.get_set());
        master.set = master.set.map(|home| owner.map_or(home, |set| set.0));
        let result = async {
            let parts = self.upload_parts(client, &upload, master, content).await?;
            master.is_truncated = (parts.len() as u64) < part_count;
            self.time_request(Operation::Complete, client.complete_upload(&upload, &parts)).await
        }
        .await;
        if result.is_err() {
            // The recording counts a failed Abort. The master keeps the error that caused it.
            let _ = self.time_request(Operation::Abort, client.abort_upload(&upload)).await;
        }
        result.map(drop)
    }

    async fn put_master(
        &self,
        client: &Client,
        master: &mut Master,
        content: Content,
    ) -> Result<()> {
        let client = client.with_new_statistics();
        let put = client.put_object(&self.workload.bucket, &master.key, content);
        let result = self.time_request(Operation::Put, put).await;
        self.record_attempts(&client);
        result.map(|_| self.record_acknowledgement(master))
    }

    /// Returns at the first part that fails, and cancels the others, as stock clients do.
    async fn upload_parts(
        self: &Arc<Self>,
        client: &Client,
        upload: &Arc<Upload>,
        master: &mut Master,
        content: Content,
    ) -> Result<Vec<Part>> {
        let mut remaining = content
            .split_parts(self.workload.part_size)
            .zip(1..)
            .take_while(|&(_, number)| number == 1 || !self.stop.is_cancelled());
        let mut tasks = JoinSet::new();
        let mut parts = Vec::new();
        loop {
            for (content, number) in
                remaining.by_ref().take(self.workload.parts_in_flight - tasks.len())
            {
                tasks.spawn(self.clone().upload_part(
                    client.with_new_statistics(),
                    upload.clone(),
                    number,
                    content,
                ));
            }
            let Some(result) = tasks.join_next().await else { break };
            parts.push(result??);
            self.record_acknowledgement(master);
        }
        parts.sort();
        Ok(parts)
    }

    async fn upload_part(
        self: Arc<Self>,
        client: Client,
        upload: Arc<Upload>,
        number: u32,
        content: Content,
    ) -> Result<Part> {
        let request = client.upload_part(&upload, number, content);
        let result = self.time_request(Operation::Part, request).await;
        self.record_attempts(&client);
        result
    }

    /// Records the attempts of `client`, which has sent exactly one part.
    fn record_attempts(&self, client: &Client) {
        let statistics = client.get_statistics();
        let mut recording = self.recording.lock();
        recording.part_count += 1;
        recording.part_attempt_count += statistics.attempt_count;
        add_counts(&mut recording.failed_attempts, &statistics.error_counts);
    }

    fn record_acknowledgement(&self, master: &mut Master) {
        *master.acknowledged_bytes.entry(self.get_second()).or_default() += self.workload.part_size;
        self.acknowledged_bytes.fetch_add(self.workload.part_size, Ordering::Relaxed);
    }
}
