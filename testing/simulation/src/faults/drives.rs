//! Drives that are slow, failing, full or unmounted, but lose nothing that they have synced.

use std::time::Duration;

use barrow_types::SET_SIZE;
use tokio::time::{Instant, sleep};

use super::Incident;
use super::damage::choose_upload_directory;
use crate::world::{CAPACITY_BYTES, DriveFaults, FULL_DRIVE_FREE_BYTES, Snapshot};

const ERROR_RATES: [f64; 4] = [0.02, 0.1, 0.3, 1.0];

impl Incident<'_> {
    /// Sets `field` to `value` for the duration, on the drive and sometimes on others of its set.
    async fn impair_drives<T: Clone + Default>(
        &self,
        field: fn(&mut DriveFaults) -> &mut T,
        value: T,
    ) {
        let other_count = self.world.random.choose_item(&[0, 0, 0, 0, 0, 2, 3, SET_SIZE]);
        let mut members = self.world.random.choose_members(other_count);
        members.insert(self.member);
        tracing::info!(set = self.set.id.0, ?members, "drives are impaired");
        // The members may move meanwhile.
        let drives: Vec<_> = members.iter().map(|member| &self.set.drives[member]).collect();
        let set_field = |value: T| {
            for drive in &drives {
                drive.change_faults(|faults| *field(faults) = value.clone());
            }
        };
        set_field(value);
        sleep(self.duration).await;
        set_field(T::default());
    }
}

pub async fn slow_down_drives(incident: &Incident<'_>) {
    incident.impair_drives::<Duration>(|it| &mut it.latency, incident.duration / 4).await;
}

pub async fn stall_drives(incident: &Incident<'_>) {
    let end = Instant::now() + incident.duration;
    incident.impair_drives(|it| &mut it.stalled_until, Some(end)).await;
}

pub async fn fail_operations(incident: &Incident<'_>) {
    let rate = incident.world.random.choose_item(&ERROR_RATES);
    incident.impair_drives(|it| &mut it.error_rate, rate).await;
}

pub async fn fail_syncs(incident: &Incident<'_>) {
    let random = &incident.world.random;
    let drops_cache = random.generate_bool(0.5);
    incident
        .set
        .drives
        .iter()
        .for_each(|it| it.change_faults(|faults| faults.drops_cache = drops_cache));
    incident.impair_drives(|it| &mut it.sync_error_rate, random.choose_item(&ERROR_RATES)).await;
}

/// Some jobs block in the middle, while the others continue.
pub async fn hang_jobs(incident: &Incident<'_>) {
    let rate = incident.world.random.choose_item(&[0.005, 0.02, 0.1]);
    let end = Instant::now() + incident.duration;
    incident.impair_drives(|it| &mut it.hang, Some((rate, end))).await;
}

pub async fn fill_drives(incident: &Incident<'_>) {
    let free_bytes = incident.world.random.choose_item(&FULL_DRIVE_FREE_BYTES);
    incident.impair_drives(|it| &mut it.used_bytes, CAPACITY_BYTES - free_bytes).await;
}

pub async fn make_drives_read_only(incident: &Incident<'_>) {
    incident.impair_drives(|it| &mut it.is_read_only, true).await;
}

pub async fn make_directory_unreadable(incident: &Incident<'_>) {
    let directory = choose_upload_directory(incident);
    incident.impair_drives(|it| &mut it.unreadable_directory, directory).await;
}

/// The drive's path leads to the bare mount point or to another disk, which a node must not change.
pub async fn unmount_drive(incident: &Incident<'_>) {
    let other = &incident.set.drives[(incident.member + 1) % SET_SIZE];
    let is_foreign = incident.world.random.generate_bool(0.5) && other.has_intact_file("label");
    let files = if is_foreign { other.copy_files() } else { Snapshot::new_empty() };
    incident.get_drive().replace_mount(Some(files));
    sleep(incident.duration).await;
    incident.get_drive().replace_mount(None);
}
