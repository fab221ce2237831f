//! What clients see of a cluster. An archive includes it as the release itself reported it.

use std::collections::BTreeMap;

use anyhow::Result;
use barrow_client::{Client, Method, Part, Request, Upload};
use serde::{Deserialize, Serialize};

use crate::BUCKET;

const HEADER_PREFIXES: [&str; 7] = [
    "content-",
    "etag",
    "last-modified",
    "x-amz-checksum-",
    "x-amz-meta-",
    "x-amz-mp-parts-count",
    "x-amz-tagging-count",
];

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct VisibleState {
    buckets: BucketList,
    pub objects: BTreeMap<String, ObjectState>,
    pub uploads: Vec<UploadState>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectState {
    listed_size: u64,
    listed_etag: String,
    headers: BTreeMap<String, String>,
    tagging: String,
    /// The body as runs of equal bytes.
    runs: Vec<(u8, usize)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct UploadState {
    key: String,
    upload_id: String,
    /// Number, ETag and size.
    #[serde(default)]
    parts: Vec<(u32, String, u64)>,
}

#[derive(Deserialize)]
struct UploadList {
    #[serde(default, rename = "Upload")]
    uploads: Vec<UploadState>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BucketList {
    buckets: BTreeMap<String, Vec<ListedBucket>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedBucket {
    name: String,
}

impl UploadState {
    pub async fn read_from(client: &Client, upload: &Upload) -> Result<Self> {
        let parts = client.list_parts(upload).await?.into_iter();
        let parts = parts.map(|part| (part.number, part.etag, part.size)).collect();
        Ok(Self { key: upload.key.clone(), upload_id: upload.id.clone(), parts })
    }

    pub fn get_upload(&self) -> Upload {
        Upload { bucket: BUCKET.into(), key: self.key.clone(), id: self.upload_id.clone() }
    }

    pub fn list_parts(&self) -> Vec<Part> {
        let parts = self.parts.iter().cloned();
        parts.map(|(number, etag, _)| Part { number, etag }).collect()
    }
}

impl VisibleState {
    pub async fn read_from(client: &Client) -> Result<Self> {
        let buckets = client.send(&Request::new(Method::GET, "/")).await?.parse_xml()?;
        let mut objects = BTreeMap::new();
        for listed in client.list_objects(BUCKET, "").await? {
            let request = Request::for_object(Method::GET, BUCKET, &listed.key);
            let tagging = client.send(&request.clone().with_query("tagging", "")).await?.get_text();
            let response =
                client.send(&request.with_header("x-amz-checksum-mode", "ENABLED")).await?;
            let mut headers = BTreeMap::new();
            for (name, value) in &response.headers {
                if HEADER_PREFIXES.iter().any(|prefix| name.as_str().starts_with(prefix)) {
                    headers.insert(name.to_string(), value.to_str()?.to_owned());
                }
            }
            let (listed_size, listed_etag) = (listed.size, listed.etag);
            let runs = list_runs(&response.body);
            objects.insert(
                listed.key,
                ObjectState { listed_size, listed_etag, headers, tagging, runs },
            );
        }
        let request = Request::new(Method::GET, format!("/{BUCKET}")).with_query("uploads", "");
        let UploadList { mut uploads } = client.send(&request).await?.parse_xml()?;
        for upload in &mut uploads {
            *upload = UploadState::read_from(client, &upload.get_upload()).await?;
        }
        Ok(Self { buckets, objects, uploads })
    }
}

fn list_runs(body: &[u8]) -> Vec<(u8, usize)> {
    body.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}
