//! One directory with a bad sector must not affect the other files of its drive.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_disk::DiskState;
use barrow_types::RegisterId;
use tokio::time::sleep;

use super::status::Upload;
use super::{ONE_SET, run_test, run_test_with_parameters};
use crate::world::Parameters;

#[test]
fn drive_with_an_unreadable_temporary_directory_serves_after_a_restart() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        set.drives[3].change_faults(|it| it.unreadable_directory = Some("tmp".into()));
        world.restart_node(set.get_node(3));
        sleep(Duration::from_mins(1)).await;
        let status = workload.get_status().await?;
        let disk = &status.nodes[set.get_node(3).0 as usize].disks[0];
        ensure!(disk.state == DiskState::Serving && disk.error.is_some(), "{disk:?}");
        Ok(())
    })
}

#[test]
fn scrub_passes_an_unreadable_directory_without_calling_it_verified() -> Result<()> {
    const INTERVAL: Duration = Duration::from_mins(1);
    let set_interval = |it: &mut Parameters| it.config.scrub.interval = Some(INTERVAL);
    run_test_with_parameters(1, ONE_SET, set_interval, async |workload| {
        let (set, upload) = (&workload.world.sets[0], Upload::create(workload).await?);
        upload.complete(upload.send_part(1, workload.generate_payload()).await?).await?;
        let path = format!("uploads/{:02x}", RegisterId::for_key(&workload.keys[0].name).0[0]);
        set.drives[3].change_faults(|it| it.unreadable_directory = Some(path));
        let get_later_scrub_status = async || {
            sleep(3 * INTERVAL).await;
            let status = workload.get_status().await?;
            anyhow::Ok(status.nodes[set.get_node(3).0 as usize].disks[0].scrub)
        };
        let (first, second) = (get_later_scrub_status().await?, get_later_scrub_status().await?);
        ensure!(second.completed_passes > first.completed_passes, "{second:?}");
        ensure!(second.verified_pass == first.verified_pass, "{second:?}");
        Ok(())
    })
}
