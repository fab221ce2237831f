//! Queues the versions that a bucket had before its rules. The coordinator of each set scans its keys.
//!
//! Each key's record remembers the rules that it has been scanned for, so the scan needs no stored
//! position, and a repetition only reads the local disk.

use std::time::Duration;

use barrow_disk::registers::IndexRow;
use barrow_protocol::records::{
    DeliveryRules, ExistingSelection, format_history_scope, format_object_scope, parse_indexed_key,
};
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::{Replica, scan_names};
use barrow_types::{Limit, ObjectKey};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::dispatcher::Delivery;

const PAGE_LENGTH: Limit<usize> = Limit::new(256, 2);
const KEY_CONCURRENCY: usize = 8;
/// The pause after a failed scan, and between the checks of a member that is not the coordinator.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Later scans find the versions that a paused gateway has published with the previous rules. The
/// pause grows by this factor each time.
const INTERVAL_FACTOR: u32 = 6;
const MAX_INTERVAL: Duration = Duration::from_hours(24);

type ScanResult = Result<(), Box<dyn std::error::Error + Send + Sync>>;

impl Delivery {
    /// Runs until the bucket's settings change.
    pub(crate) async fn run_existing_scans(&self, replica: &Replica, bucket: &str) {
        let worker = replica.workers.register_worker("existing-versions");
        let mut interval = RETRY_INTERVAL;
        loop {
            if replica.set.is_coordinator(replica.member, &worker).await
                && worker.record_run(self.scan_bucket(replica, bucket).await).is_some()
            {
                sleep(interval).await;
                interval = MAX_INTERVAL.min(interval * INTERVAL_FACTOR);
            } else {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// A key that fails does not stop the others.
    async fn scan_bucket(&self, replica: &Replica, bucket: &str) -> ScanResult {
        let settings = self.gateway.get_bucket_settings(bucket).await?;
        let (rules, mut result) = (settings.delivery.as_deref(), Ok(()));
        // A key can only go from the first scope to the second.
        for scope in [format_object_scope(bucket), format_history_scope(bucket)] {
            let selection = Selection::new(scope, "");
            let mut position = Position::At(selection.prefix.clone());
            while let Position::At(start) = position {
                let registers = replica.disk.get_registers();
                let page = scan_names(registers, &selection, start, PAGE_LENGTH.get()).await?;
                let scan_row = |row: IndexRow| {
                    let name = parse_indexed_key(&row.key[selection.prefix.len()..]);
                    self.scan_key(replica, ObjectKey::new(bucket, name), rules)
                };
                let scans = Vec::from_iter(page.rows.into_iter().map(scan_row));
                let mut results = stream::iter(scans).buffer_unordered(KEY_CONCURRENCY);
                while let Some(key_result) = results.next().await {
                    result = result.and(key_result);
                }
                position = page.end;
            }
        }
        result
    }

    async fn scan_key(
        &self,
        replica: &Replica,
        name: ObjectKey,
        rules: Option<&DeliveryRules>,
    ) -> ScanResult {
        for selection in ExistingSelection::list_selections(rules, &name.key) {
            let key = self.locate_on_set(&name, replica.set.clone());
            if replica.read_local_record(key.register).await?.needs_existing_scan(&selection) {
                self.gateway.queue_existing_versions(&key, &selection).await?;
            }
        }
        Ok(())
    }
}
