//! Operations on buckets and whole objects.

use std::ops::Range;

use bytes::Bytes;
use http::Method;
use serde::Deserialize;

use crate::{Client, Content, Error, Payload, Request, Response, Result};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ObjectSummary {
    pub key: String,
    pub size: u64,
    /// With its double quotes, as every ETag in this crate.
    #[serde(rename = "ETag")]
    pub etag: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectPage {
    #[serde(default)]
    contents: Vec<ObjectSummary>,
    next_continuation_token: Option<String>,
}

impl Client {
    pub async fn create_bucket(&self, bucket: &str) -> Result<()> {
        self.send(&Request::new(Method::PUT, format!("/{bucket}"))).await.map(drop)
    }

    pub async fn delete_bucket(&self, bucket: &str) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("/{bucket}"))).await.map(drop)
    }

    /// Stores an object with one request and returns its ETag.
    pub async fn put_object(
        &self,
        bucket: &str,
        key: &str,
        payload: impl Into<Payload>,
    ) -> Result<String> {
        self.send_put(bucket, key, payload.into()).await?.require_header("etag")
    }

    pub(crate) async fn send_put(
        &self,
        bucket: &str,
        key: &str,
        payload: Payload,
    ) -> Result<Response> {
        self.send(&self.attach_data(Request::for_object(Method::PUT, bucket, key), payload)).await
    }

    pub async fn get_object(&self, bucket: &str, key: &str) -> Result<Bytes> {
        Ok(self.send(&Request::for_object(Method::GET, bucket, key)).await?.body)
    }

    /// Reads an object and compares every byte with `expected`, in constant memory.
    pub async fn verify_object(&self, bucket: &str, key: &str, expected: Content) -> Result<()> {
        let request = Request::for_object(Method::GET, bucket, key);
        self.send_and_read(&request, |response| response.verify_body(expected)).await
    }

    /// Reads the non-empty `range` of an object whose whole content is `object`, and verifies it.
    pub async fn verify_range(
        &self,
        bucket: &str,
        key: &str,
        object: Content,
        range: Range<u64>,
    ) -> Result<()> {
        let request = Request::for_object(Method::GET, bucket, key)
            .with_header("range", format!("bytes={}-{}", range.start, range.end - 1));
        let expected = object.slice(range);
        self.send_and_read(&request, |response| response.verify_body(expected)).await
    }

    pub async fn head_object(&self, bucket: &str, key: &str) -> Result<ObjectSummary> {
        let response = self.send(&Request::for_object(Method::HEAD, bucket, key)).await?;
        let length = response.require_header("content-length")?;
        let size = length.parse().map_err(|_| {
            Error::InvalidResponse(format!("content-length {length:?} is not a number"))
        })?;
        Ok(ObjectSummary { key: key.to_owned(), size, etag: response.require_header("etag")? })
    }

    pub async fn delete_object(&self, bucket: &str, key: &str) -> Result<()> {
        self.send(&Request::for_object(Method::DELETE, bucket, key)).await.map(drop)
    }

    /// Returns all pages of ListObjectsV2.
    pub async fn list_objects(&self, bucket: &str, prefix: &str) -> Result<Vec<ObjectSummary>> {
        let first_request = Request::new(Method::GET, format!("/{bucket}"))
            .with_query("list-type", 2)
            .with_query("prefix", prefix);
        let mut request = first_request.clone();
        let mut objects = Vec::new();
        loop {
            let page: ObjectPage = self.send(&request).await?.parse_xml()?;
            objects.extend(page.contents);
            let Some(token) = page.next_continuation_token else { return Ok(objects) };
            request = first_request.clone().with_query("continuation-token", token);
        }
    }

    /// Adds object data to `request` in the configured payload mode.
    pub(crate) fn attach_data(&self, request: Request, payload: impl Into<Payload>) -> Request {
        let request = request.with_body(payload).with_payload_mode(self.options.payload_mode);
        if request.payload.is_empty() { request } else { request.with_expect_continue() }
    }
}
