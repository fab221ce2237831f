//! Compares the holders that a register records with the files on the drives.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{ManifestHash, ObjectData, ObjectInfo, ObjectKey, UploadRef, WRITE_QUORUM};
use tokio::time::{Instant, sleep};

use crate::files::read_object_paths;
use crate::world::{Drive, DriveSet, Snapshot, StateLoss, World};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl StateLoss {
    /// Returns whether a read that began at `read_start` may still find the member recorded for the
    /// manifest `hash`. It may not if the member had recovered before any drive accepted the record,
    /// unless a drive that could not know it accepted a round that was running by then.
    fn may_follow_publication(
        &self,
        set: &DriveSet,
        hash: ManifestHash,
        read_start: Instant,
    ) -> bool {
        let Some((time, snapshots)) = &self.recovery else { return true };
        let has_record = |snapshot: &Snapshot| {
            let paths = snapshot.list_files();
            let databases = paths.iter().filter(|path| path.starts_with("/registers"));
            let mut contents = databases.filter_map(|path| snapshot.read_file(&path[1..]));
            contents.any(|bytes| bytes.windows(hash.0.len()).any(|window| window == hash.0))
        };
        *time >= read_start
            || snapshots.iter().any(has_record)
            || set.publications.was_accepted_in_round_before(hash, *time)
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

/// P3: `object`, which a read that began at `read_start` returned, has 9 recorded holders. Each has
/// synced the published manifest and its shards since it last lost state, unless that was after
/// the publication.
pub fn check_holders(
    set: &DriveSet,
    key: &ObjectKey,
    object: &ObjectInfo,
    read_start: Instant,
) -> Result<()> {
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
            own_losses.any(|loss| loss.may_follow_publication(set, *hash, read_start)),
            "P3: {key} records member {member} as a holder, but it lacks {path}"
        );
    }
    Ok(())
}
