//! The reports on one set. Any member can make them.
//!
//! It first merges the registers of 3 peers, so that its index has every acknowledged change, and
//! then combines that index with the inventories and repair queues of all members.

pub(crate) mod gauges;
mod index_excerpt;
mod objects;
mod progress;
pub(crate) mod risks;
mod stop_impact;
pub(crate) mod uploads;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use barrow_delivery::read_backlogs;
use barrow_disk::{DiskResult, Space};
use barrow_protocol::load::SetLoad;
use barrow_protocol::messages::{SetSummary, SummarizeSet};
use barrow_protocol::reports::{Health, JsonReport, LoadStatus, SetStatus};
use barrow_replica::DiskHandler;
use barrow_set_client::SetClient;
use barrow_types::{Limit, MemberSet, READ_QUORUM, SET_SIZE, mark_rare_branch};
use tokio::time::Instant;

use self::objects::{Tally, compute_health};
use self::uploads::summarize_uploads;
use crate::confirmation::get_past_instant;
use crate::maintained::MaintainedReplica;
use crate::upload_tracker::UploadRedundancy;

pub(crate) const MAX_NAMED_OBJECTS: usize = 100;
/// The pause between the scans of a report that waits for work in progress.
pub(crate) const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// With more uploads in progress than this, a command waits for later ones too.
const MAX_AWAITED_UPLOADS: Limit<usize> = Limit::new(65_536, 1);
/// A set is full without space for a part of this size, unless that is over 5% of its capacity.
const USUAL_PART_SIZE: u64 = 64 << 20;

impl MaintainedReplica {
    pub(crate) async fn summarize_set(&self, call: SummarizeSet) -> DiskResult<SetSummary> {
        let started_at = Instant::now();
        let barrier = call.barrier.as_ref().map(|barrier| get_past_instant(barrier.age));
        let mut suspects = self.fetch_suspects(call.members).await;
        if barrier.is_none() {
            suspects.ignore_queued_file_checks();
        }
        let describe_uploads = |live| {
            let tracker = self.backfill.tracker.lock();
            let lists = [(barrier, &suspects), (None, &suspects.select_undecodable())]
                .map(|(barrier, suspects)| tracker.list_redundancies(live, barrier, suspects));
            (lists, tracker.has_uploads_before(started_at))
        };
        let (scan, load) = tokio::join!(
            biased;
            self.scan_uploads_and_objects(suspects.respondents, barrier, describe_uploads),
            self.set.measure_load(),
        );
        let (([uploads, overdue_uploads], is_index_current), mut scan) = scan?;
        let has_all_keys = is_index_current && scan.has_recent_objects(self.member);
        let is_complete = has_all_keys && scan.unconfirmed.is_empty();

        let previous = call.barrier.and_then(|barrier| barrier.awaited_uploads);
        let recent = barrier.map(|_| scan.list_recent_uploads(previous.as_ref()));
        let mut awaited = recent.unwrap_or_default();
        // Such an upload may be published before its shards are durable.
        let unfinished = uploads.iter().filter(|upload| upload.live_holders < SET_SIZE);
        awaited.extend(unfinished.map(|upload| upload.upload.id));

        self.exclude_undecodable_objects(&mut scan, &suspects).await?;
        let expected_health = compute_health(&scan, |missing| !scan.is_in_progress(missing));
        self.exclude_suspects(&mut scan, &suspects).await?;
        let status = SetStatus {
            has_answered: true,
            delivery_backlogs: read_backlogs(self).await?,
            may_omit_keys: !is_index_current,
            has_pending_checks: scan.audited - scan.checking - scan.unconfirmed != scan.live,
            load: describe_load(load, scan.least_space),
            ..create_set_status(&self.set)
        };
        let mut status = self.count_objects(Tally::new(status, scan, awaited.clone())).await?;
        status.health = add_upload_health(status.health, &uploads);
        if barrier.is_some() && !is_complete {
            mark_rare_branch!("status lacks the evidence of a live member");
            let least = if has_all_keys { Health::Degraded } else { Health::Unknown };
            (status.health, status.has_pending_checks) = (status.health.max(least), true);
        }
        status.uploads = summarize_uploads(uploads);
        status.may_omit_parts = self.add_upload_usage(&mut status.buckets);
        let is_listed = is_complete && awaited.len() <= MAX_AWAITED_UPLOADS.get();
        Ok(SetSummary {
            status,
            expected_health: add_upload_health(expected_health, &overdue_uploads),
            awaited_uploads: if is_listed && barrier.is_some() { Some(awaited) } else { previous },
            is_view_complete: if barrier.is_some() { has_all_keys } else { is_index_current },
        })
    }
}

fn add_upload_health(health: Health, uploads: &[UploadRedundancy]) -> Health {
    uploads.iter().map(UploadRedundancy::get_health).fold(health, Health::max)
}

fn describe_load(load: SetLoad, least_space: Option<Space>) -> LoadStatus {
    let SetLoad { uploads, bytes_per_second, free_bytes, capacity_bytes, .. } = load;
    LoadStatus {
        active_uploads: uploads.active_count,
        bytes_per_second,
        free_bytes,
        capacity_bytes,
        redundant_space: least_space.map(|space| Space {
            total_bytes: space.total_bytes.saturating_mul(READ_QUORUM as u64),
            available_bytes: space.available_bytes.saturating_mul(READ_QUORUM as u64),
        }),
        is_full: free_bytes < USUAL_PART_SIZE.min(capacity_bytes / 20),
    }
}

impl DiskHandler<SummarizeSet> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: SummarizeSet,
    ) -> DiskResult<JsonReport<SetSummary>> {
        Ok(JsonReport::new(&self.summarize_set(call).await?))
    }
}

pub(crate) fn create_set_status(set: &SetClient) -> SetStatus {
    SetStatus {
        set: set.id.0,
        disks: set.list_member_names(MemberSet::ALL),
        ..SetStatus::default()
    }
}
