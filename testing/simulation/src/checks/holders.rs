//! Compares the holders that a register records with the files on the drives.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{ManifestHash, ObjectData, ObjectInfo, ObjectKey, UploadRef, WRITE_QUORUM};
use tokio::time::{Instant, sleep};

use super::files::read_object_paths;
use crate::world::{Drive, DriveSet, Snapshot, StateLoss, World};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl StateLoss {
    /// Returns whether the member may be recorded for the manifest `hash` although it has had this
    /// loss. Nobody can observe a loss before the member recovers, so the round that recorded it
    /// must have begun by then. And a drive must have accepted the record by then, or without
    /// knowing of the recovery.
    fn may_follow_publication(&self, set: &DriveSet, hash: ManifestHash) -> bool {
        let Some((time, snapshots)) = &self.recovery else { return true };
        let has_record = |snapshot: &Snapshot| snapshot.has_in_registers(&hash.0);
        let proposal = set.publications.find_proposal_before(hash, self.member, *time);
        proposal.is_some_and(|is_accepted| is_accepted || snapshots.iter().any(has_record))
    }
}

/// Fills in [`StateLoss::recovery`].
pub async fn observe_recoveries(world: &World) -> ! {
    loop {
        sleep(POLL_INTERVAL).await;
        for set in &world.sets {
            for loss in set.state_losses.lock().iter_mut().filter(|loss| loss.recovery.is_none()) {
                // A disk that is emptied while it runs serves until it notices.
                if world.is_serving(set.disks[loss.member])
                    && set.drives[loss.member].has_file("label")
                {
                    let snapshots = set.drives.iter().map(Drive::copy_files).collect();
                    loss.recovery = Some((Instant::now(), snapshots));
                }
            }
        }
    }
}

/// P3: `object` has 9 recorded holders. Each has synced the published manifest and its shards, or
/// had them all when it lost state, which nobody could observe before the publishing round.
pub fn check_holders(set: &DriveSet, key: &ObjectKey, object: &ObjectInfo) -> Result<()> {
    let ObjectData::Sharded { manifest: hash, holders, .. } = &object.data else { return Ok(()) };
    let (upload, members) = (UploadRef::new(key, object.upload_id), holders.get_members());
    ensure!(members.len() >= WRITE_QUORUM, "P3: {key} records only the holders {members:?}");

    // If the object has been replaced and deleted since, only the manifest's path is known.
    let paths = read_object_paths(set, upload, *hash)?;
    let losses = set.state_losses.lock();
    for member in members.iter() {
        let drive = &set.drives[member];
        let Some(path) = paths.iter().find(|path| !drive.has_synced_since_state_loss(path)) else {
            continue;
        };
        let mut own_losses = losses.iter().filter(|loss| loss.member == member);
        ensure!(
            own_losses.any(|loss| {
                drive.had_synced_before_loss(loss.time, &paths)
                    && loss.may_follow_publication(set, *hash)
            }),
            "P3: {key} records member {member} as a holder, but it lacks {path}"
        );
    }
    Ok(())
}
