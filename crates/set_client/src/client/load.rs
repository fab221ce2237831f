//! Measures the load of a set, and reserves a share of it for a new upload.

use std::cmp::Reverse;

use barrow_disk_types::DiskReport;
use barrow_protocol::load::SetLoad;
use barrow_protocol::messages::{ReadUploadLoad, ReserveUpload, UploadLoad};
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, RegisterId, SET_SIZE, WRITE_QUORUM};

use crate::client::SetClient;
use crate::health::compute_median;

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
