//! The options of `barrow admin scrub`.

use anyhow::Result;
use barrow_client::Content;
use serde_json::Value;

use crate::operations::wait_for_output;
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

#[tokio::test]
async fn scrub_of_one_disk_runs_unpaced_until_it_is_cancelled() -> Result<()> {
    // At this pace, a scheduled pass rests for 17 minutes after each shard.
    let builder = configure_cluster().with_setting("scrub.bandwidth", "1KB");
    let (cluster, client) = start_cluster_with(builder).await?;
    for index in 0..4 {
        client.put_object(BUCKET, &index.to_string(), Content::new(index, 8 * MIB)).await?;
    }
    cluster.wait_until_healthy().await?;
    let get_scrub =
        |status: &Value, index: usize| status["nodes"][index]["disks"][0]["scrub"].clone();

    wait_for_output(&cluster, "admin scrub --disk node3/disk1", 2, "node3/disk1").await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node3/disk0", "--wait"]).await?;
    let status = cluster.get_status().await?;
    for index in 0..12 {
        assert_eq!(get_scrub(&status, index)["completed_passes"], u64::from(index == 3));
    }

    // The stall keeps the pass from ending before the cancellation.
    cluster.set_fault("node4/disk0", "--stall").await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node4/disk0"]).await?;
    cluster.run_command(&["admin", "scrub", "--cancel"]).await?;
    cluster.clear_fault("node4/disk0").await?;
    wait_for_status(&cluster, "one shard is verified", |status| {
        get_scrub(status, 4)["verified_bytes"] != 0
    })
    .await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node3/disk0", "--wait"]).await?;
    let scrub = get_scrub(&cluster.get_status().await?, 4);
    assert!(scrub["is_running"] == true && scrub["completed_passes"] == 0, "{scrub}");
    Ok(())
}
