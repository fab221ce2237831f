//! Another program changes the files of a running node.

use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, wait_until};

use crate::operations::{run_command, wait_for_output};
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with, wait_for_answer};

/// Gets the path of a shard, and an unused path on the same file system.
type Change = fn(&Path, &Path) -> io::Result<()>;

const REMOVAL: Change = |shard, _| fs::remove_file(shard);
const CHANGES: [Change; 5] = [
    REMOVAL,
    |shard, _| fs::File::options().write(true).open(shard)?.set_len(4096),
    |shard, other| fs::rename(shard, other),
    |shard, other| fs::write(other, "").and_then(|()| fs::rename(other, shard)),
    |shard, other| fs::rename(shard.parent().unwrap(), other),
];

async fn start_cluster_without_passes() -> Result<Cluster> {
    let builder = configure_cluster().with_setting("repair.inventory_interval", "1h");
    Ok(start_cluster_with(builder).await?.0)
}

/// Stores one key per change, and applies the change to 5 shards so that repair cannot undo it.
async fn store_and_change_keys(
    cluster: &Cluster,
    changes: &[Change],
    is_completed: bool,
) -> Result<()> {
    let client = cluster.create_client();
    for index in 0..changes.len() {
        let upload = client.create_upload(BUCKET, &index.to_string()).await?;
        let part = client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
        if is_completed {
            client.complete_upload(&upload, &[part]).await?;
        }
    }
    cluster.wait_until_healthy().await?;
    // This disk finds the files at its start, and the others have written them.
    cluster.kill_node(1).await?;
    cluster.start_node(1).await?;
    cluster.wait_until_healthy().await?;
    (0..5).for_each(|node| cluster.pause_node(node));
    for (node, disk) in cluster.list_disks()[..5].iter().enumerate() {
        let mut shards = disk.find_files("shard");
        shards.sort();
        assert_eq!(shards.len(), changes.len());
        for (index, change) in changes.iter().enumerate() {
            change(&shards[index], &cluster.get_directory().join(format!("moved-{node}-{index}")))?;
        }
    }
    (0..5).for_each(|node| cluster.resume_node(node));
    Ok(())
}

#[tokio::test]
async fn first_status_counts_no_file_that_was_removed_truncated_or_moved() -> Result<()> {
    for (is_completed, field) in [(true, "at_risk_objects"), (false, "at_risk_uploads")] {
        let cluster = start_cluster_without_passes().await?;
        store_and_change_keys(&cluster, &CHANGES, is_completed).await?;
        let status = cluster.get_status().await?;
        assert_eq!(status[field], CHANGES.len(), "{field}");
        let histogram = format!("{}_by_live_holders", field.trim_start_matches("at_risk_"));
        super::wait_for_status(&cluster, "each key has 7 holders", |status| {
            status[&histogram][7] == CHANGES.len()
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn each_command_notices_missing_files_by_itself() -> Result<()> {
    let move_prefix: Change = |shard, other| fs::rename(shard.ancestors().nth(2).unwrap(), other);
    for (command, change) in [
        ("admin can-stop node11", REMOVAL),
        ("admin at-risk", REMOVAL),
        ("admin status", move_prefix),
    ] {
        let cluster = start_cluster_without_passes().await?;
        store_and_change_keys(&cluster, &[change], true).await?;
        if command.contains("can-stop") {
            // `can-stop` ignores an object that it proves lost.
            cluster.kill_node(4).await?;
        }
        let (exit_code, output) = run_command(&cluster, command).await?;
        assert!(exit_code != 0 && !output.starts_with("error"), "{command}: {output}");
    }
    Ok(())
}

#[tokio::test]
async fn truncated_label_and_database_are_restored_before_status_is_healthy() -> Result<()> {
    let cluster = start_cluster_without_passes().await?;
    let content = Content::new(1, MIB);
    cluster.create_client().put_object(BUCKET, "master", content).await?;
    for (disk, name) in
        cluster.list_disks().iter().zip(["label", "registers.redb", "registers.redb.log"])
    {
        cluster.wait_until_healthy().await?;
        fs::File::options().write(true).open(disk.path.join(name))?.set_len(8)?;
    }
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..8).await?;
    let client = cluster.create_node_client(0);
    Ok(wait_for_answer(async || client.verify_object(BUCKET, "master", content).await).await??)
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn disk_without_watches_counts_in_no_verdict_until_it_has_them() -> Result<()> {
    let mut cluster = start_cluster_without_passes().await?;
    cluster.create_client().put_object(BUCKET, "master", Content::new(1, MIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_node(0).await?;
    // The limit belongs to the node's own user namespace. It rises once `trigger` exists.
    let trigger = cluster.get_directory().join("raise-limit");
    let script = r#"limit=/proc/sys/user/max_inotify_watches; echo 1 > $limit
        (while kill -0 $$ && [ ! -e "$0" ]; do sleep 0.1; done; echo 1000 > $limit; rm "$0") &
        exec "$@""#;
    let prefix = ["unshare", "--map-root-user", "sh", "-ec", script, &trigger.to_string_lossy()];
    cluster.nodes[0].command.splice(..0, prefix.map(str::to_owned));
    cluster.start_node(0).await?;
    super::wait_for_status(&cluster, "the master has 12 holders", |status| {
        status["objects_by_live_holders"][12] == 1
    })
    .await?;

    fs::remove_file(&cluster.list_disks()[0].find_files("shard")[0])?;
    for command in ["admin status", "admin at-risk"] {
        let (exit_code, output) = run_command(&cluster, command).await?;
        assert_ne!(exit_code, 0, "{output}");
    }
    wait_for_output(&cluster, "admin can-stop node1 node2 node3", 1, "unwatched: node0").await?;

    fs::write(&trigger, "")?;
    wait_until("the limit is raised", || async { Ok(!trigger.exists()) }).await?;
    run_command(&cluster, "admin repair").await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.find_files("shard").len(), 12);
    Ok(())
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn small_objects_beyond_the_limit_give_their_watches_to_open_uploads() -> Result<()> {
    const OBJECT_COUNT: usize = 60;
    let mut cluster = start_cluster_without_passes().await?;
    cluster.kill_node(0).await?;
    // Almost every object also needs a watch for its parent directory.
    let script = r#"echo 85 > /proc/sys/user/max_inotify_watches; exec "$@""#;
    let prefix = ["unshare", "--map-root-user", "sh", "-ec", script, "sh"];
    cluster.nodes[0].command.splice(..0, prefix.map(str::to_owned));
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_client();
    let content = Content::new(1, 200_000);
    for index in 0..OBJECT_COUNT {
        client.put_object(BUCKET, &index.to_string(), content).await?;
        if index % 15 == 14 {
            // An object counts as small only after the check that status waits for.
            cluster.wait_until_healthy().await?;
        }
    }
    let disk = &cluster.list_disks()[0];
    cluster.wait_until_healthy().await?;
    let object_shards = disk.find_files("shard");
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, content).await?;
    cluster.wait_until_healthy().await?;
    wait_for_output(&cluster, "admin status", 0, "at the kernel's limit: on 1 disks").await?;

    let mut shards = disk.find_files("shard");
    shards.retain(|shard| !object_shards.contains(shard));
    fs::remove_file(&shards[0])?;
    fs::remove_dir_all(object_shards[0].parent().unwrap())?;
    cluster.wait_until_healthy().await?;
    assert_eq!(disk.find_files("shard").len(), OBJECT_COUNT + 1);
    Ok(())
}
