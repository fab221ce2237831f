//! Measures the load of a set, and reserves a share of it for a new upload.

use std::cmp::Reverse;
use std::time::Duration;

use barrow_disk_types::DiskReport;
use barrow_protocol::load::SetLoad;
use barrow_protocol::messages::{ProbeWriteSpeed, ReadUploadLoad, ReserveUpload, UploadLoad};
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId, SET_SIZE, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::client::SetClient;
use crate::health::compute_median;

/// How long a probe waits for half of the members, and then for a write quorum.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The probes of equal disks can differ by less than this factor.
const MIN_PROBED_SLOWDOWN: u64 = 4;

fn combine_replies(
    mut members: Vec<(MemberIndex, UploadLoad, DiskReport)>,
    slow: MemberSet,
) -> SetLoad {
    members.retain(|(_, _, report)| !report.load.is_stalled());
    let candidates = members.iter().map(|&(member, ..)| member);
    let Some(counting_member) = candidates.min_by_key(|&member| (slow.contains(member), member))
    else {
        return SetLoad::default();
    };
    // A member that has restarted counts too few, and one that has missed an upload's end too many.
    let uploads =
        compute_median(members.iter().map(|(_, load, _)| load.uploads)).unwrap_or_default();
    let backlogs = members.iter().map(|(.., report)| report.writes.delay);
    let mut spaces: Vec<_> = members.iter().map(|(.., it)| it.get_usable_space()).collect();
    spaces.sort_by_key(|space| space.available_bytes);
    let space = spaces[MAX_FULL_DISKS.min(spaces.len() - 1)];
    let has_one_full_disk = spaces[0].available_bytes == 0 && space.available_bytes > 0;
    SetLoad {
        live_disk_count: members.iter().filter(|(member, ..)| !slow.contains(*member)).count(),
        writable_disk_count: members.len() - usize::from(has_one_full_disk),
        uploads,
        counting_member,
        bytes_per_second: compute_set_rate(members.iter().map(|(_, load, _)| load.write_rate)),
        probed_slowdown: None,
        is_rate_recent: members.iter().any(|(_, load, _)| load.is_rate_recent),
        backlog: compute_median(backlogs).unwrap_or_default(),
        free_bytes: space.available_bytes.saturating_mul(READ_QUORUM as u64),
        capacity_bytes: space.total_bytes.saturating_mul(READ_QUORUM as u64),
    }
}

/// A part is acknowledged at the pace of the ninth fastest disk.
fn compute_set_rate(disk_rates: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    let mut rates: Vec<_> = disk_rates.flatten().collect();
    rates.sort_by_key(|&rate| Reverse(rate));
    let rate = rates.get(WRITE_QUORUM - 1).or(rates.last())?;
    Some(rate.saturating_mul(READ_QUORUM as u64))
}

impl SetClient {
    /// Asks every member, and waits briefly for those that are not known to have failed.
    pub async fn measure_load(&self) -> SetLoad {
        let replies = self.poll_members(&ReadUploadLoad, |_| false).await;
        let members = replies.into_iter().map(|(member, it)| (member, it.value, it.report));
        combine_replies(members.collect(), self.get_health().slow)
    }

    /// Lets the members of an idle set measure their speed. Returns how many times slower the ninth
    /// fastest is than the fastest, or `None` if that difference is small or unknown.
    pub async fn probe_slowdown(&self) -> Option<u64> {
        let mut replies = self.call_members(MemberSet::ALL, &ProbeWriteSpeed);
        let (mut rates, mut deadline) = (Vec::new(), Instant::now() + PROBE_TIMEOUT);
        let mut slowdown = u64::MAX;
        while slowdown >= MIN_PROBED_SLOWDOWN
            && let Ok(Some((_, reply))) = timeout_at(deadline, replies.next()).await
        {
            let Ok(reply) = reply else { continue };
            // A set that is writing has a measured rate.
            rates.push(reply.value?.max(1));
            rates.sort_by_key(|&rate| Reverse(rate));
            if rates.len() == SET_SIZE / 2 {
                deadline = Instant::now() + PROBE_TIMEOUT;
            }
            slowdown = rates.get(WRITE_QUORUM - 1).map_or(u64::MAX, |ninth| rates[0] / ninth);
        }
        (rates.len() >= SET_SIZE / 2 && slowdown >= MIN_PROBED_SLOWDOWN).then_some(slowdown)
    }

    /// Counts an upload of `register` as active, unless the set has over `max_active_count` by
    /// now. In that case, updates `load` and returns false.
    pub async fn reserve_upload(
        &self,
        load: &mut SetLoad,
        register: RegisterId,
        max_active_count: u32,
    ) -> bool {
        let call = ReserveUpload { register, max_active_count };
        // After an error, the set takes the upload without that member.
        if let Ok(reply) = self.call_member(load.counting_member, &call).await
            && reply.value.active_count > max_active_count
        {
            load.uploads = reply.value;
            return false;
        }
        // The next gateway asks another member if that one is late.
        let others = !MemberSet::from_iter([load.counting_member]);
        drop(self.call_members(others, &ReserveUpload { register, max_active_count: u32::MAX }));
        true
    }
}

/// Full disks never leave a new object with fewer holders than this.
pub(crate) const MIN_NEW_HOLDERS: usize = 11;

pub(crate) const MAX_FULL_DISKS: usize = SET_SIZE - MIN_NEW_HOLDERS;
