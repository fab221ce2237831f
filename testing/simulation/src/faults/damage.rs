//! Damage to single files.

use tokio::time::Instant;

use super::Incident;
use crate::world::{DamageKind, World};

/// Most of the register database is unused, so damage prefers its header and first pages.
const MAX_ROOT_FILE_OFFSETS: [usize; 3] = [256, 32 << 10, usize::MAX];
pub const PROGRESS_FILES: [&str; 4] = ["activity", "damage", "findings", "scrub"];
pub const LATENT_DAMAGES: [DamageKind; 2] = [DamageKind::FlippedBit, DamageKind::BadSector];

impl Incident<'_> {
    /// Returns a random share of the drive's shards and manifests.
    fn choose_upload_files(&self) -> Vec<String> {
        let random = &self.world.random;
        let probability = random.choose_item(&[0.2, 1.0]);
        let paths = self.get_drive().list_files().into_keys();
        paths
            .filter(|path| path.ends_with(".shard") || path.ends_with(".manifest"))
            .filter(|_| random.generate_bool(probability))
            .collect()
    }

    fn record_damage(&self) {
        self.set.damages.lock().push((Instant::now(), self.member));
    }
}

pub(super) fn choose_upload_directory(incident: &Incident<'_>) -> Option<String> {
    let paths = incident.choose_upload_files();
    let path = incident.world.random.choose_weighted(paths.iter().map(|path| (path, 1)))?;
    Some(path.rsplit_once('/')?.0.to_owned())
}

/// Only a read of the damaged byte can notice this.
pub async fn damage_upload_files(incident: &Incident<'_>) {
    let kind = incident.world.random.choose_item(&LATENT_DAMAGES);
    incident.record_damage();
    for path in incident.choose_upload_files() {
        incident.get_drive().damage_file(&path, kind, usize::MAX);
    }
}

/// Damages the label, the registers or the workers' progress files, and restarts the node.
pub async fn damage_root_file(incident: &Incident<'_>) {
    let (random, drive) = (&incident.world.random, incident.get_drive());
    // An operator must replace a disk whose label or registers cannot be read.
    let (paths, kind): (&[&str], _) = match random.generate_in(..6) {
        0 => (&["label"], DamageKind::FlippedBit),
        1 => (&["registers.redb.log"], DamageKind::FlippedBit),
        2 => (&["registers.redb"], DamageKind::FlippedBit),
        3 => (&["registers.redb"], DamageKind::LostWrite),
        _ => (&PROGRESS_FILES, random.choose_item(&LATENT_DAMAGES)),
    };
    incident.record_damage();
    tracing::info!(?paths, ?kind, "root files are damaged");
    for path in paths.iter().filter(|path| drive.has_file(path)) {
        drive.damage_file(path, kind, random.choose_item(&MAX_ROOT_FILE_OFFSETS));
    }
    incident.stop_nodes(&[incident.get_drive_node()], World::kill_node).await;
}

/// Files are missing or truncated at the next start, as after fsck.
pub async fn lose_files_while_down(incident: &Incident<'_>) {
    let (drive, paths) = (incident.get_drive(), incident.choose_upload_files());
    incident.record_damage();
    match incident.world.random.generate_in(..3) {
        0 => paths
            .iter()
            .for_each(|path| drive.damage_file(path, DamageKind::Truncation, usize::MAX)),
        1 => paths.iter().for_each(|path| drive.remove_path(path)),
        _ => choose_upload_directory(incident).iter().for_each(|path| drive.remove_path(path)),
    }
    incident.stop_nodes(&[incident.get_drive_node()], World::kill_node).await;
}
