//! The bytes and objects of each bucket.

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::wait_until;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use crate::operations::{run_command, wait_for_output};
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

#[tokio::test]
async fn usage_counts_current_and_noncurrent_versions_of_all_sets() -> Result<()> {
    let builder = configure_cluster().with_nodes(6).with_disks_per_node(4);
    let (cluster, client) = start_cluster_with(builder).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    for size in [MIB, 2 * MIB, 4 * MIB] {
        client.put_object(BUCKET, "replaced", Content::new(size, size)).await?;
    }
    client.put_object(BUCKET, "deleted", Content::new(1, 5)).await?;
    client.add_delete_marker(BUCKET, "deleted").await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(2, MIB)).await?;
    client.create_bucket("scratch").await?;
    for index in (0..32).chain(0..8) {
        client.put_object("scratch", &format!("a?b/{index}"), Content::new(index, 10)).await?;
    }
    client.delete_object("scratch", "a?b/0").await?;

    let expected = json!({
        BUCKET: {
            "current": {"object_count": 1, "bytes": 4 * MIB},
            "noncurrent": {"object_count": 3, "bytes": 3 * MIB + 5},
            "uploads": {"object_count": 1, "bytes": MIB},
            "quota_bytes": null,
        },
        "scratch": {
            "current": {"object_count": 31, "bytes": 310},
            "noncurrent": {"object_count": 0, "bytes": 0},
            "uploads": {"object_count": 0, "bytes": 0},
            "quota_bytes": null,
        },
    });
    wait_for_status(&cluster, "status has the usage", |it| it["buckets"] == expected).await?;
    let line = "masters: 4.2 MB in 1 objects, and 3.1 MB in 3 noncurrent versions, and 1.0 MB in 1 open uploads\n";
    wait_for_output(&cluster, "admin status", 0, line).await?;
    wait_for_output(&cluster, "admin usage", 0, &format!("{line}scratch: 310 B in 31")).await?;
    for (path, exit_code, expected) in [
        ("masters", 0, line),
        (
            "masters/rep",
            0,
            "masters/rep: 4.2 MB in 1 objects, and 3.1 MB in 2 noncurrent versions\n",
        ),
        ("masters/del", 0, "masters/del: 0 B in 0 objects, and 5 B in 1 noncurrent versions\n"),
        ("masters/open", 0, "masters/open: 0 B in 0 objects, and 1.0 MB in 1 open uploads\n"),
        ("s3://scratch/a?b/1", 0, "scratch/a?b/1: 110 B in 11 objects\n"),
        ("absent", 2, "the bucket does not exist"),
    ] {
        wait_for_output(&cluster, &format!("admin usage {path}"), exit_code, expected).await?;
    }
    let series = r#"barrow_bucket_bytes{bucket="scratch",versions="current"} 310"#;
    wait_for_output(&cluster, "admin usage --prometheus", 0, series).await?;

    wait_until("the nodes export the sum", || async {
        let metrics = cluster.get_metrics().await?;
        assert!(metrics.0.iter().all(|(it, _)| !it.contains(BUCKET) && !it.contains("scratch")));
        Ok(metrics.sum_values("barrow_stored_bytes") == (7 * MIB + 315) as f64)
    })
    .await?;

    cluster.set_fault("all", "--error-rate 1").await?;
    wait_for_output(&cluster, "admin usage", 2, "too few disks of sets [0, 1] answer").await
}

#[tokio::test]
async fn usage_fails_while_only_outdated_disks_of_a_set_answer() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await?;
    cluster.create_node_client(0).put_object(BUCKET, "object", Content::new(1, MIB)).await?;
    cluster.kill_nodes(0..9).await?;
    cluster.start_nodes(9..12).await?;
    wait_for_status(&cluster, "a disk reports", |it| it["sets"][0]["has_answered"] == true).await?;
    let (exit_code, output) = run_command(&cluster, "admin usage --prometheus").await?;
    assert!(exit_code == 2 && output.contains("barrow_bucket_unavailable_sets 1"), "{output}");
    cluster.start_nodes(0..9).await?;
    wait_for_output(&cluster, "admin usage", 0, "in 1 objects").await
}

#[tokio::test]
async fn reports_do_not_read_an_index_that_exceeds_the_cache() -> Result<()> {
    const OBJECT_COUNT: u64 = 2500;
    let builder = configure_cluster().with_setting("repair.inventory_interval", "'1h'");
    let (cluster, client) = &start_cluster_with(builder).await?;
    let put_object = async |index| {
        client.put_object(BUCKET, &format!("{index:01000}"), "content").await.map(drop)
    };
    stream::iter(0..OBJECT_COUNT).map(Ok).try_for_each_concurrent(32, put_object).await?;
    let get_read_bytes = async || {
        anyhow::Ok(cluster.get_metrics().await?.sum_values("barrow_register_read_bytes_total"))
    };
    let (_, output) = run_command(cluster, "admin usage masters/0").await?;
    assert!(output.contains(&format!("in {OBJECT_COUNT} objects")), "{output}");
    // The checks of the last writes may still be reading.
    wait_until("the reports read under half of one disk's keys", || async {
        let previous_bytes = get_read_bytes().await?;
        wait_for_status(cluster, "all objects count", |it| it["object_count"] == OBJECT_COUNT)
            .await?;
        wait_for_output(cluster, "admin at-risk", 0, "").await?;
        Ok(get_read_bytes().await? - previous_bytes < (OBJECT_COUNT * 500) as f64)
    })
    .await
}
