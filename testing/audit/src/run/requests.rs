//! Translates between the history's requests and replies and S3.

use barrow_client::{Client, Method, Request as HttpRequest, Result, Upload};
use barrow_types::ObjectKey;
use serde::Deserialize;

use crate::history::{Body, Condition, ListEntry, Reply, Request, create_hasher};

/// Fills `reply` as the answer arrives, so that it keeps what preceded an error or a timeout.
pub async fn send_request(
    client: &Client,
    name: &ObjectKey,
    request: &Request,
    reply: &mut Reply,
) -> Result<()> {
    let ObjectKey { bucket, key } = name;
    let id = request.get_upload_id().unwrap_or_default().to_owned();
    let upload = Upload { bucket: bucket.clone(), key: key.clone(), id };
    match request {
        Request::Put { body, condition } => {
            let request =
                HttpRequest::for_object(Method::PUT, bucket, key).with_body(body.get_content());
            let response = client.send(&add_condition(request, condition)).await?;
            reply.etag = response.get_header("etag").map(unquote_etag);
        }
        Request::Get { range } => {
            let mut request = HttpRequest::for_object(Method::GET, bucket, key);
            if let Some(range) = range {
                request = request
                    .with_header("range", format!("bytes={}-{}", range.start, range.end - 1));
            }
            read_object(client, &request, reply).await?;
        }
        Request::Head => {
            let object = client.head_object(bucket, key).await?;
            (reply.etag, reply.size) = (Some(unquote_etag(&object.etag)), Some(object.size));
        }
        Request::List => {
            let objects = client.list_objects(bucket, key).await?.into_iter();
            reply.entries = objects.map(|it| create_entry(it.key, &it.etag, it.size)).collect();
        }
        Request::ListParts { .. } => {
            let parts = client.list_parts(&upload).await?.into_iter();
            reply.entries = parts.map(|it| create_entry(it.number, &it.etag, it.size)).collect();
        }
        Request::UploadPart { number, body, .. } => {
            // Without `Expect`, a paused gateway gets the whole body before its client gives up.
            let request = upload.build_request(Method::PUT).with_query("partNumber", number);
            let response = client.send(&request.with_body(body.get_content())).await?;
            reply.etag = response.get_header("etag").map(unquote_etag);
        }
        Request::Complete { parts, condition, .. } => {
            reply.etag = Some(complete_upload(client, &upload, parts, condition).await?);
        }
        Request::CreateUpload => {
            reply.upload_id = Some(client.create_upload(bucket, key).await?.id)
        }
        Request::Abort { .. } => client.abort_upload(&upload).await?,
        Request::Delete => client.delete_object(bucket, key).await?,
        Request::CreateBucket => client.create_bucket(bucket).await?,
        Request::DeleteBucket => client.delete_bucket(bucket).await?,
    }
    Ok(())
}

async fn read_object(client: &Client, request: &HttpRequest, reply: &mut Reply) -> Result<()> {
    let mut response = client.send_once(request).await?.check_status().await?;
    reply.etag = response.headers.get("etag").and_then(|it| it.to_str().ok()).map(unquote_etag);
    let (mut hasher, mut size) = (create_hasher(), 0);
    loop {
        (reply.crc, reply.size) = (Some(hasher.finalize()), Some(size));
        let Some(chunk) = response.read_chunk().await? else { return Ok(()) };
        hasher.update(&chunk);
        size += chunk.len() as u64;
    }
}

/// The result of Complete, or the error that it sends under status 200.
#[derive(Deserialize)]
struct CompleteDocument {
    #[serde(rename = "ETag")]
    etag: Option<String>,
    #[serde(default, rename = "Code")]
    code: String,
}

async fn complete_upload(
    client: &Client,
    upload: &Upload,
    parts: &[Body],
    condition: &Option<Condition>,
) -> Result<String> {
    let format_part = |(Body { md5, .. }, number): (&Body, u32)| {
        format!("<Part><PartNumber>{number}</PartNumber><ETag>{md5}</ETag></Part>")
    };
    let elements: String = parts.iter().zip(1..).map(format_part).collect();
    let document = format!("<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>");
    let request = upload.build_request(Method::POST).with_body(document);
    let response = client.send(&add_condition(request, condition)).await?;
    let CompleteDocument { etag, code } = response.parse_xml()?;
    let (status, message) = (response.status, response.get_text());
    etag.as_deref().map(unquote_etag).ok_or(barrow_client::Error::Service { status, code, message })
}

fn add_condition(request: HttpRequest, condition: &Option<Condition>) -> HttpRequest {
    match condition {
        None => request,
        Some(Condition::IfNoneMatch) => request.with_header("if-none-match", "*"),
        Some(Condition::IfMatch(etag)) => request.with_header("if-match", format!("\"{etag}\"")),
    }
}

fn create_entry(name: impl ToString, etag: &str, size: u64) -> ListEntry {
    ListEntry { name: name.to_string(), etag: unquote_etag(etag), size }
}

fn unquote_etag(etag: &str) -> String {
    etag.trim_matches('"').to_owned()
}
