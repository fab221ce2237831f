//! Errors and log lines about a disk name its directory.

use std::fs;

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, wait_until};

use crate::operations::wait_for_output;
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

/// Waits for a line of node1 that has `message` and the directory of its disk `index`.
async fn wait_for_log_line(cluster: &Cluster, message: &str, index: usize) -> Result<()> {
    let directory = format!("directory={:?}", cluster.nodes[1].disks[index].path);
    wait_until(&format!("the log has {message:?} and {directory}"), || async {
        let log = cluster.nodes[1].read_log()?;
        Ok(log.lines().any(|line| line.contains(message) && line.contains(&directory)))
    })
    .await
}

#[tokio::test]
async fn messages_name_the_directory_of_a_damaged_failed_or_swapped_disk() -> Result<()> {
    let builder = configure_cluster().with_nodes(4).with_disks_per_node(3);
    let (cluster, client) = start_cluster_with(builder).await?;
    let [first, second] = [0, 1].map(|index| &cluster.nodes[1].disks[index].path);
    client.put_object(BUCKET, "reel", Content::new(1, MIB)).await?;
    wait_for_output(&cluster, "admin status", 0, "1 with 12 live holders").await?;

    let mut files = cluster.nodes[1].disks[1].list_files().into_iter();
    let (shard, size) = files.find(|(path, _)| path.extension() == Some("shard".as_ref())).unwrap();
    crate::corruption::overwrite_file(&shard, &vec![7; size as usize])?;
    cluster.run_command(&["admin", "scrub"]).await?;
    wait_for_log_line(&cluster, "discarding a corrupt shard", 1).await?;

    cluster.set_fault("node1/disk0", "--error-rate 1").await?;
    wait_for_log_line(&cluster, "a disk is out of service", 0).await?;
    let description = format!("node1/disk0 at {}", first.display());
    wait_for_output(&cluster, "admin can-stop node0", 1, &description).await?;
    wait_for_output(&cluster, "admin verify masters/reel", 1, &description).await?;

    cluster.kill_node(1).await?;
    let temporary = first.with_extension("moved");
    for (from, to) in [(first, &temporary), (second, first), (&temporary, second)] {
        fs::rename(from, to)?;
    }
    cluster.start_node(1).await?;
    let message = format!("labelled as node1/disk0, which belongs at {}", first.display());
    wait_for_log_line(&cluster, &message, 1).await
}
