//! An object is readable while each stripe has 8 intact blocks, however few whole shards remain.

use anyhow::Result;
use barrow_disk::UploadFile;
use barrow_erasure::{STORED_BLOCK_SIZE, STRIPE_SIZE};
use barrow_types::{READ_QUORUM, SET_SIZE, mark_rare_branch};

use super::convergence::{check_convergence, wait_until_readable};
use crate::operations::put::put_object;
use crate::workload::Workload;
use crate::world::DamageKind;

pub async fn check_damaged_stripes(workload: &Workload<'_>) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    let kind = random.choose_item(&[DamageKind::FlippedBit, DamageKind::BadSector]);
    let rotation = random.generate_in(..SET_SIZE);
    // Few bodies of a round have several stripes.
    let large_key = &workload.keys[3];
    workload.fixed_payload_size.set(random.generate_in(STRIPE_SIZE..3 * STRIPE_SIZE));
    put_object(workload, large_key).await?;
    let objects = check_convergence(workload).await?;
    world.has_had_faults.set(true);
    for (member, drive) in world.sets.iter().flat_map(|set| set.drives.iter().enumerate()) {
        let stripe = (member + rotation) % SET_SIZE / (SET_SIZE - READ_QUORUM);
        for path in drive.list_files().into_keys() {
            let name = path.rsplit('/').next().and_then(UploadFile::parse_name);
            if matches!(name, Some(UploadFile::Shard(it)) if it.size as usize > stripe * STRIPE_SIZE)
            {
                drive.damage_byte(&path, kind, |_| stripe * STORED_BLOCK_SIZE);
                if stripe > 0 {
                    mark_rare_branch!("a part has over 4 damaged shards but no lost stripe");
                }
            }
        }
    }
    for object in objects {
        wait_until_readable(workload, object.key, Some(object.id)).await?;
    }
    Ok(())
}
