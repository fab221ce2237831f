//! Which requests may change the parts of an upload.

use anyhow::Result;
use barrow_client::Method;
use barrow_testkit::wait_until;
use futures::{StreamExt, TryStreamExt, stream};

use super::access::add_key_with_rights;
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, start_cluster};

#[tokio::test]
async fn key_without_the_overwrite_right_changes_only_its_own_uploads() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_key_with_rights(&cluster, &["write", "read"]).await?;
    admin.put_object(BUCKET, "source", "copied").await?;
    for (creator, writer, expected) in
        [(&render, &render, "OK"), (&render, &admin, "OK"), (&admin, &render, "AccessDenied")]
    {
        let upload = creator.create_upload(BUCKET, "master").await?;
        creator.upload_part(&upload, 1, "original").await?;
        let parts = creator.list_parts(&upload).await?;
        let build_part =
            |number| upload.build_request(Method::PUT).with_query("partNumber", number);
        for request in [
            build_part(1).with_body("other"),
            build_part(2).with_body("other"),
            build_part(1).with_header("x-amz-copy-source", "masters/source"),
            upload.build_request(Method::DELETE),
        ] {
            assert_eq!(get_code(writer.send(&request).await), expected, "{request:?}");
        }
        if expected != "OK" {
            assert_eq!(creator.list_parts(&upload).await?, parts);
        }
    }
    Ok(())
}

#[tokio::test]
async fn upload_that_the_deletion_of_its_bucket_did_not_abort_takes_no_part() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let keys = Vec::from_iter((0..500).map(|index| format!("master-{index}")));
    let creations = stream::iter(&keys).map(|key| client.create_upload(BUCKET, key));
    let uploads: Vec<_> = creations.buffered(8).try_collect().await?;
    // The aborts follow the deletion, and now take seconds.
    cluster.set_fault("all", "--sync-time 100ms").await?;
    let (gateway, client) = (cluster.create_node_client(0), cluster.create_node_client(1));
    let deletion = build_request(Method::DELETE, "");
    let kill_gateway = async {
        let request = build_request(Method::GET, "").with_query("location", "");
        let is_deleted = || async { Ok(get_code(client.send(&request).await) == "NoSuchBucket") };
        wait_until("the bucket is deleted", is_deleted).await?;
        cluster.kill_node(0).await
    };
    tokio::join!(gateway.send_once(&deletion), kill_gateway).1?;

    for upload in uploads.iter().step_by(25) {
        assert_eq!(get_code(client.upload_part(upload, 1, "part").await), "NoSuchBucket");
    }
    Ok(())
}
