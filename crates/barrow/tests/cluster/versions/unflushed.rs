//! Noncurrent versions on a set that has no space for their registers.

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::wait_until;

use super::{KEY, put_versions, start_versioned_cluster, verify_versions};
use crate::full_disks::limit_capacity;
use crate::garbage::wait_for_file_count;
use crate::repair::wait_for_status;
use crate::{BUCKET, KIB};

/// The versions of these inline objects stay unflushed too.
const FILLER_COUNT: u64 = 22;

#[tokio::test]
async fn version_whose_flush_fails_is_counted_listed_repaired_and_expired() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    let ids = put_versions(&client, 1).await?;
    for index in 0..FILLER_COUNT {
        client.put_object(BUCKET, &format!("filler{index}"), Content::new(index, 12_000)).await?;
    }
    cluster.wait_until_healthy().await?;
    limit_capacity(&cluster, 4, KIB).await?;
    for index in 0..FILLER_COUNT {
        client.add_delete_marker(BUCKET, &format!("filler{index}")).await?;
    }
    client.add_delete_marker(BUCKET, KEY).await?;

    cluster.kill_nodes(8..12).await?;
    wait_until("at-risk names the version once", || async {
        let listing = String::from_utf8(cluster.try_command(&["admin", "at-risk"]).await?.stdout)?;
        Ok(listing.matches(&format!("masters/master (version {})", ids[0])).count() == 1)
    })
    .await?;
    cluster.list_disks()[11].wipe_files()?;
    cluster.start_nodes(8..12).await?;
    wait_for_file_count(&cluster, 2).await?;
    wait_for_status(&cluster, "the version has 12 holders and its flush fails", |status| {
        let mut workers =
            status["nodes"][0]["disks"][0]["workers"].as_array().into_iter().flatten();
        workers.any(|worker| {
            worker["name"] == "flush"
                && worker["last_error"].as_str().is_some_and(|it| it.contains("full"))
        }) && status["sets"][0]["object_count"] == FILLER_COUNT + 1
            && status["degraded_objects"] == 0
    })
    .await?;
    verify_versions(&client, &ids).await?;

    let rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>\
        <NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>\
        </Rule></LifecycleConfiguration>";
    client.configure_bucket(BUCKET, "lifecycle", rule).await?;
    wait_for_file_count(&cluster, 0).await
}
