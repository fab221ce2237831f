//! Listings and metadata as particular clients request and read them.

use anyhow::Result;
use barrow_testkit::Cluster;

use super::start_small_cluster;
use super::wire::{RawConnection, sign_head};
use crate::BUCKET;

async fn get_response(cluster: &Cluster, target: &str, agent: &str) -> Result<String> {
    let head = sign_head(cluster, &format!("GET {target}"), &[("user-agent", agent)])?;
    RawConnection::open(cluster, &head).await?.read_response().await
}

#[tokio::test]
async fn prefix_is_encoded_for_every_client_that_decodes_it() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    for (agent, expected) in [("aws-sdk-java/1.12", "a%2Bb"), ("Boto3/1 Botocore/1", "a+b")] {
        let listing =
            get_response(&cluster, "/masters?encoding-type=url&prefix=a%2Bb", agent).await?;
        assert!(listing.contains(&format!("<Prefix>{expected}</Prefix>")), "{listing}");
    }
    Ok(())
}

#[tokio::test]
async fn listing_of_objects_without_a_bucket_is_refused() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    for target in ["/?list-type=2", "/?encoding-type=url", "/?delimiter=%2F&prefix="] {
        let response = get_response(&cluster, target, "Botocore/1").await?;
        assert!(response.contains("400 Bad") && response.contains("s3.domains"), "{response}");
    }
    assert!(get_response(&cluster, "/?max-keys=1", "WinSCP/6.5").await?.contains("<Name>masters<"));
    Ok(())
}

#[tokio::test]
async fn uploads_are_listed_after_the_markers_of_s3cmd() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let first = client.create_upload(BUCKET, "master").await?;
    let second = client.create_upload(BUCKET, "master").await?;
    let target = format!("/masters?uploads&KeyMarker=master&UploadIdMarker={}", first.id);
    let listing = get_response(&cluster, &target, "s3cmd").await?;
    assert!(listing.contains(&second.id) && listing.matches("<Upload>").count() == 1, "{listing}");
    Ok(())
}

#[tokio::test]
async fn metadata_is_encoded_except_for_clients_that_need_it_raw() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let headers = [("x-amz-meta-title", "é"), ("content-length", "0")];
    let put = sign_head(&cluster, "PUT /masters/master", &headers)?;
    RawConnection::open(&cluster, &put).await?.expect_response("200 OK").await?;
    let (raw, encoded) = ("title: é", "title: =?UTF-8?B?w6k=?=");
    for (agent, expected) in [
        ("minio-go/v7", raw),
        ("rclone/v1.73.3", raw),
        ("Botocore/1", encoded),
        ("object_store/0.14.2", encoded),
    ] {
        let response = get_response(&cluster, "/masters/master", agent).await?;
        assert!(response.contains(expected), "{response}");
    }
    Ok(())
}
