//! Parts of open uploads whose shards match their block checksums, but do not give their MD5.

use anyhow::{Result, ensure};
use barrow_client::{Content, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use serde_json::json;

use crate::integrity::falsify_file;
use crate::repair::wait_for_status;
use crate::{BUCKET, KIB, start_cluster, wait_for_answer};

const KEY: &str = "master";

/// Uploads a part, and makes `wrong_count` of its 12 shards wrong.
async fn store_wrong_shards(
    cluster: &Cluster,
    content: Content,
    wrong_count: usize,
) -> Result<(Upload, Part)> {
    let client = cluster.create_client();
    let upload = client.create_upload(BUCKET, KEY).await?;
    let part = client.upload_part(&upload, 1, content).await?;
    cluster.wait_until_healthy().await?;
    for (index, disk) in cluster.list_disks()[..wrong_count].iter().enumerate() {
        disk.find_files("shard").iter().try_for_each(|path| falsify_file(path, 100 * index))?;
    }
    Ok((upload, part))
}

#[tokio::test]
async fn part_that_a_rebuild_cannot_decode_is_refused_until_it_is_sent_again() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 128 * KIB);
    let (upload, part) = store_wrong_shards(&cluster, content, 5).await?;
    cluster.kill_node(11).await?;
    cluster.list_disks()[11].wipe_files()?;
    cluster.start_node(11).await?;
    wait_until("the part is recorded", || async {
        let output = cluster.try_command(&["admin", "at-risk", "--json"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains("no shards decode to the MD5 of part 1"))
    })
    .await?;

    let parts = [part];
    let listing = wait_for_answer(async || client.list_parts(&upload).await).await??;
    let completion =
        wait_for_answer(async || client.complete_upload(&upload, &parts).await).await?;
    let code = completion.as_ref().err().map(|error| error.get_code());
    assert_eq!((listing.len(), code), (0, Some("InvalidPart")));
    assert_eq!(cluster.inspect_upload(&upload).await?["parts"][0]["holders"], json!([]));

    client.upload_part(&upload, 1, content).await?;
    assert_eq!(client.list_parts(&upload).await?.len(), 1);
    client.complete_upload(&upload, &parts).await?;
    client.verify_object(BUCKET, KEY, content).await?;
    cluster.wait_until_healthy().await?;
    wait_until("the master has 12 holders", || async {
        Ok(cluster.get_holders(BUCKET, KEY).await?.len() == 12)
    })
    .await
}

#[tokio::test]
async fn scrub_fails_until_the_undecodable_part_of_an_open_upload_is_sent_again() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 128 * KIB);
    let (upload, _) = store_wrong_shards(&cluster, content, 5).await?;
    let output = cluster.try_command(&["admin", "scrub", "--wait"]).await?;
    let errors = String::from_utf8(output.stderr)?;
    ensure!(!output.status.success(), "scrub has exited with 0");
    ensure!(errors.contains("has not verified every file"), "{errors}");
    wait_for_status(&cluster, "the upload is at risk", |it| it["at_risk_uploads"] == 1).await?;

    client.upload_part(&upload, 1, content).await?;
    client.upload_part(&upload, 2, Content::new(2, 0)).await?;
    cluster.wait_until_healthy().await?;
    cluster.run_command(&["admin", "scrub", "--wait"]).await.map(drop)
}
