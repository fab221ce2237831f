//! Uploads a file in concurrent parts with the AWS SDK for Rust.

use anyhow::{Result, bail};
use aws_sdk_s3::Client;
use aws_sdk_s3::primitives::{ByteStream, Length};
use aws_sdk_s3::types::{CompletedMultipartUpload, CompletedPart};
use futures::future::try_join_all;

const PART_SIZE: u64 = 16 << 20;

#[tokio::main]
async fn main() -> Result<()> {
    tracing_subscriber::fmt::init();
    let arguments: Vec<_> = std::env::args().collect();
    let [_, path, bucket, key] = &arguments[..] else { bail!("usage: upload FILE BUCKET KEY") };
    let client = Client::new(&aws_config::load_from_env().await);
    let id = client.create_multipart_upload().bucket(bucket).key(key).send().await?.upload_id;

    let upload_part = async |index: u64| {
        let number = i32::try_from(index + 1)?;
        let body = ByteStream::read_from().path(path).offset(index * PART_SIZE);
        let body = body.length(Length::UpTo(PART_SIZE)).build().await?;
        let request = client.upload_part().bucket(bucket).key(key).set_upload_id(id.clone());
        let etag = request.part_number(number).body(body).send().await?.e_tag;
        anyhow::Ok(CompletedPart::builder().part_number(number).set_e_tag(etag).build())
    };
    let part_count = std::fs::metadata(path)?.len().div_ceil(PART_SIZE);
    let parts = try_join_all((0..part_count).map(&upload_part)).await?;

    let part_list = CompletedMultipartUpload::builder().set_parts(Some(parts)).build();
    let request = client.complete_multipart_upload().bucket(bucket).key(key).set_upload_id(id);
    request.multipart_upload(part_list).send().await?;
    Ok(())
}
