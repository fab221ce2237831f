//! Multipart uploads.

use futures::{StreamExt, TryStreamExt, stream};
use http::Method;
use quick_xml::escape::escape;
use serde::Deserialize;

use crate::{Client, Content, Error, Payload, Request, Result, StreamingResponse};

const MAX_PART_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upload {
    pub bucket: String,
    pub key: String,
    pub id: String,
}

impl Upload {
    /// Returns a request for the upload's key with its `uploadId`.
    pub fn build_request(&self, method: Method) -> Request {
        Request::for_object(method, &self.bucket, &self.key).with_query("uploadId", &self.id)
    }
}

/// An acknowledged part, as Complete lists it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub number: u32,
    pub etag: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ListedPart {
    #[serde(rename = "PartNumber")]
    pub number: u32,
    #[serde(rename = "ETag")]
    pub etag: String,
    #[serde(rename = "Size")]
    pub size: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct PartPage {
    #[serde(default, rename = "Part")]
    parts: Vec<ListedPart>,
    is_truncated: bool,
}

#[derive(Deserialize)]
struct CreateResult {
    #[serde(rename = "UploadId")]
    id: String,
}

#[derive(Deserialize)]
struct CompleteResult {
    #[serde(rename = "ETag")]
    etag: String,
}

impl Client {
    pub async fn create_upload(&self, bucket: &str, key: &str) -> Result<Upload> {
        let request = Request::for_object(Method::POST, bucket, key).with_query("uploads", "");
        let CreateResult { id } = self.send(&request).await?.parse_xml()?;
        Ok(Upload { bucket: bucket.to_owned(), key: key.to_owned(), id })
    }

    /// Returns the request that [`Self::upload_part`] sends, for callers that alter it.
    pub fn build_part_request(
        &self,
        upload: &Upload,
        number: u32,
        payload: impl Into<Payload>,
    ) -> Request {
        self.attach_data(
            upload.build_request(Method::PUT).with_query("partNumber", number),
            payload,
        )
    }

    pub async fn upload_part(
        &self,
        upload: &Upload,
        number: u32,
        payload: impl Into<Payload>,
    ) -> Result<Part> {
        let response = self.send(&self.build_part_request(upload, number, payload)).await?;
        Ok(Part { number, etag: response.require_header("etag")? })
    }

    /// Uploads `content` as parts 1, 2, ... and returns them in that order.
    pub async fn upload_parts(
        &self,
        upload: &Upload,
        content: Content,
        part_size: u64,
        parts_in_flight: usize,
    ) -> Result<Vec<Part>> {
        let mut parts: Vec<Part> = stream::iter(content.split_parts(part_size).zip(1..))
            .map(|(content, number)| self.upload_part(upload, number, content))
            .buffer_unordered(parts_in_flight)
            .try_collect()
            .await?;
        parts.sort();
        Ok(parts)
    }

    /// Publishes the object and returns its ETag.
    pub async fn complete_upload(&self, upload: &Upload, parts: &[Part]) -> Result<String> {
        let format_part = |Part { number, etag }: &Part| {
            format!("<Part><PartNumber>{number}</PartNumber><ETag>{}</ETag></Part>", escape(etag))
        };
        let elements: String = parts.iter().map(format_part).collect();
        let request = upload
            .build_request(Method::POST)
            .with_body(format!("<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>"));
        self.send_and_read(&request, read_complete_result).await
    }

    pub async fn abort_upload(&self, upload: &Upload) -> Result<()> {
        self.send(&upload.build_request(Method::DELETE)).await.map(drop)
    }

    /// Returns all pages of ListParts.
    pub async fn list_parts(&self, upload: &Upload) -> Result<Vec<ListedPart>> {
        let mut parts: Vec<ListedPart> = Vec::new();
        loop {
            let marker = parts.last().map_or(0, |part| part.number);
            let request =
                upload.build_request(Method::GET).with_query("part-number-marker", marker);
            let page: PartPage = self.send(&request).await?.parse_xml()?;
            parts.extend(page.parts);
            if !page.is_truncated {
                return Ok(parts);
            }
            if parts.last().is_none_or(|part| part.number <= marker) || parts.len() > MAX_PART_COUNT
            {
                let reason =
                    format!("the parts do not end, or do not continue after part {marker}");
                return Err(Error::InvalidResponse(reason));
            }
        }
    }

    /// Runs a whole multipart upload with 16 parts in flight, and returns the object's ETag.
    pub async fn upload_object(
        &self,
        bucket: &str,
        key: &str,
        content: Content,
        part_size: u64,
    ) -> Result<String> {
        let upload = self.create_upload(bucket, key).await?;
        let parts = self.upload_parts(&upload, content, part_size, 16).await?;
        self.complete_upload(&upload, &parts).await
    }
}

async fn read_complete_result(response: StreamingResponse) -> Result<String> {
    let response = response.read_to_end().await?;
    match response.parse_error() {
        Some(error) => Err(error),
        None => Ok(response.parse_xml::<CompleteResult>()?.etag),
    }
}
