//! `barrow cluster expand`, and the layouts that `barrow cluster check` refuses.

use std::fs;
use std::path::Path;
use std::process::Output;

use anyhow::Result;
use barrow_testkit::ClusterBuilder;
use tokio::process::Command;

use crate::{configure_cluster, start_cluster_with};

/// One set, which stays writable without any one node.
fn configure_one_set() -> ClusterBuilder {
    configure_cluster().with_nodes(4).with_disks_per_node(3)
}

async fn run_with_config(config_path: &Path, arguments: &str) -> Result<Output> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_barrow"));
    command.args(arguments.split(' ')).arg("--config").arg(config_path).kill_on_drop(true);
    Ok(command.output().await?)
}

async fn assert_refused(config_path: &Path, arguments: &str, expected: &str) -> Result<()> {
    let output = run_with_config(config_path, arguments).await?;
    let is_explained = String::from_utf8_lossy(&output.stderr).contains(expected);
    assert!(output.status.code() == Some(2) && is_explained, "{arguments}: {output:?}");
    Ok(())
}

#[tokio::test]
async fn node_of_a_competing_expansion_exits() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    // The other operator's nodes have the same ids, and other names.
    let rename_node = |text: String, id| text.replace(&format!("node{id}"), &format!("other{id}"));
    let text = (4..8).fold(fs::read_to_string(&cluster.config_path)?, rename_node);
    let other_path = cluster.config_path.with_file_name("other.toml");
    fs::write(&other_path, text)?;
    let expected = "has other4 with 3 disks, but the stored map has node4";
    assert_refused(&other_path, "cluster check", expected).await?;
    cluster.kill_node(4).await?;
    assert_refused(&other_path, "server --node other4", expected).await?;
    cluster.start_node(4).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn check_refuses_a_layout_that_is_no_extension() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    for (arguments, expected) in [
        ("--hosts other{1..4} --disks d{1..2}", "not a multiple of the set size 12"),
        ("--hosts node{3..6} --disks d{1..3}", "duplicates nodes[3].name"),
    ] {
        assert_refused(&cluster.config_path, &format!("cluster expand {arguments}"), expected)
            .await?;
    }
    cluster.expand_cluster(4).await?;
    let (text, path) = (fs::read_to_string(&cluster.config_path)?, &cluster.config_path);
    let edited_path = path.with_file_name("edited.toml");
    for (old, new, expected) in [
        ("expansion = 1\n", "", "has 8 nodes, but the stored map has 4 nodes"),
        ("expansion = 1\n", "expansion = 2\n", "nodes[4].expansion = 2"),
        ("name = \"node1\"", "name = \"store1\"", "has store1 with 3 disks"),
        ("name = \"node5\"", "name = \"node5\"\nrack = \"b\"", "node5 with 3 disks in rack b"),
    ] {
        let edited = text.replace(old, new);
        fs::write(&edited_path, &edited)?;
        assert_refused(&edited_path, "cluster check --offline", expected).await?;
        // A workstation has none of the disks.
        fs::write(&edited_path, edited.replace("/disk", "/absent"))?;
        assert_refused(&edited_path, "cluster check", expected).await?;
    }
    Ok(())
}
