//! A shard whose blocks match their checksums but not the part is never served, and scrub replaces it.

use anyhow::Result;
use barrow_disk::UploadFile;
use barrow_erasure::{BLOCK_SIZE, DATA_SHARD_COUNT, STRIPE_SIZE};
use barrow_protocol::StoreError;
use barrow_types::{READ_QUORUM, SET_SIZE, mark_rare_branch};
use tokio::time::Instant;

use super::convergence::check_convergence;
use crate::operations::get::read_version;
use crate::operations::put::put_object;
use crate::operations::upload::old_formats::{Release, upload_old_master};
use crate::workload::Workload;
use crate::world::{CRC_POLYNOMIAL, DamageKind};

const READS_ARE_WHOLE: [bool; 5] = [false, false, false, false, true];

pub async fn check_wrong_shards(workload: &Workload<'_>) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    // Only a part of several stripes has a range that needs no whole part.
    workload.fixed_payload_size.set(2 * STRIPE_SIZE);
    put_object(workload, &workload.keys[0]).await?;
    // Without cross-checksums, a range from fewer than 11 shards is checked by its whole part.
    upload_old_master(workload, &workload.keys[1], Release::V0_2).await?;
    let objects = &check_convergence(workload).await?;
    let wrong_member = random.generate_in(..SET_SIZE);
    for set in &world.sets {
        set.damages.lock().push((Instant::now(), wrong_member));
        let drive = &set.drives[wrong_member];
        for path in drive.list_files().into_keys() {
            let name = path.rsplit('/').next().and_then(UploadFile::parse_name);
            let Some(UploadFile::Shard(part)) = name else { continue };
            // The end of the last data block may be padding.
            let block_size = (part.size as usize / DATA_SHARD_COUNT).min(BLOCK_SIZE);
            if let Some(max_offset) =
                block_size.checked_sub(CRC_POLYNOMIAL.len() + DATA_SHARD_COUNT)
            {
                mark_rare_branch!("a shard is wrong but has valid checksums");
                drive.damage_file(&path, DamageKind::WrongBlock, max_offset);
            }
        }
    }
    let failing = random.choose_members(random.choose_item(&[
        0,
        3,
        SET_SIZE - READ_QUORUM,
        SET_SIZE - READ_QUORUM,
    ]));
    world.fail_drives(|_, member| failing.contains(member));
    // Few random ranges lie within the wrong stripe, so each object gets several.
    let reads =
        objects.iter().flat_map(|object| READS_ARE_WHOLE.map(|is_whole| (object, is_whole)));
    for (object, is_whole) in reads {
        match read_version(workload, object.key, Some(object.id), is_whole).await {
            // Of 8 shards, the wrong one cannot be identified.
            Err(error)
                if !failing.is_empty()
                    && matches!(
                        error.downcast_ref(),
                        Some(StoreError::UnreadableRecord { .. })
                    ) => {}
            result => _ = result?,
        }
    }
    world.fail_drives(|_, _| false);
    check_convergence(workload).await.map(drop)
}
