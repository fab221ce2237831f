//! What clients see of a cluster. An archive includes it as the release itself reported it.

use std::collections::BTreeMap;

use anyhow::Result;
use barrow_client::{Client, Method, Part, Request, Upload};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use super::HISTORY_BUCKET;
use crate::BUCKET;

const CRC64_HEADER: &str = "x-amz-checksum-crc64nvme";
const HEADER_PREFIXES: [&str; 8] = [
    "content-",
    "etag",
    "last-modified",
    "x-amz-checksum-",
    "x-amz-meta-",
    "x-amz-mp-parts-count",
    "x-amz-object-lock-",
    "x-amz-tagging-count",
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VisibleState {
    buckets: BucketList,
    pub objects: BTreeMap<String, ObjectState>,
    pub uploads: Vec<UploadState>,
    history: Option<HistoryState>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct HistoryState {
    settings: BTreeMap<String, String>,
    /// The key and id of each version in the listing's order, and its content unless it is a marker.
    versions: Vec<(String, String, Option<ContentState>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectState {
    listed_size: u64,
    listed_etag: String,
    tagging: String,
    #[serde(flatten)]
    content: ContentState,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ContentState {
    headers: BTreeMap<String, String>,
    /// The body as runs of equal bytes.
    runs: Vec<(u8, usize)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BucketList {
    buckets: BTreeMap<String, Vec<ListedBucket>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

impl ContentState {
    async fn read_from(client: &Client, request: Request) -> Result<Self> {
        let response = client.send(&request.with_header("x-amz-checksum-mode", "ENABLED")).await?;
        let mut headers = BTreeMap::new();
        for (name, value) in &response.headers {
            if HEADER_PREFIXES.iter().any(|prefix| name.as_str().starts_with(prefix)) {
                headers.insert(name.to_string(), value.to_str()?.to_owned());
            }
        }
        if let Some(actual) = headers.get(CRC64_HEADER) {
            let expected = crc_fast::crc64_nvme(&response.body).to_be_bytes();
            assert_eq!(*actual, BASE64_STANDARD.encode(expected));
        }
        Ok(Self { headers, runs: list_runs(&response.body) })
    }
}

impl HistoryState {
    async fn read_from(client: &Client) -> Result<Self> {
        let mut state = Self::default();
        for name in ["versioning", "object-lock", "lifecycle", "cors", "tagging"] {
            let request = Request::new(Method::GET, format!("/{HISTORY_BUCKET}"));
            let document = client.send(&request.with_query(name, "")).await?.get_text();
            state.settings.insert(name.to_owned(), document);
        }
        for version in client.list_versions(HISTORY_BUCKET, 1000).await? {
            let request = Request::for_object(Method::GET, HISTORY_BUCKET, &version.key)
                .with_query("versionId", &version.version_id);
            let content = match version.size {
                Some(_) => Some(ContentState::read_from(client, request).await?),
                None => None,
            };
            state.versions.push((version.key, version.version_id, content));
        }
        Ok(state)
    }
}

impl VisibleState {
    /// Fails unless `client` sees this state. An object may have gained a CRC64NVME, which releases
    /// before 0.5.0 did not return beside the client's checksum.
    pub async fn assert_visible(&self, client: &Client) -> Result<()> {
        let mut actual = Self::read_from(client).await?;
        for (actual, expected) in actual.list_contents().zip(self.clone().list_contents()) {
            if expected.headers.contains_key("x-amz-checksum-crc32")
                && !expected.headers.contains_key(CRC64_HEADER)
            {
                actual.headers.remove(CRC64_HEADER);
            }
        }
        assert_eq!(&actual, self);
        Ok(())
    }

    fn list_contents(&mut self) -> impl Iterator<Item = &mut ContentState> {
        let versions = self.history.iter_mut().flat_map(|history| &mut history.versions);
        let objects = self.objects.values_mut().map(|object| &mut object.content);
        objects.chain(versions.filter_map(|(_, _, content)| content.as_mut()))
    }

    pub async fn read_from(client: &Client) -> Result<Self> {
        let buckets: BucketList =
            client.send(&Request::new(Method::GET, "/")).await?.parse_xml()?;
        let mut objects = BTreeMap::new();
        for listed in client.list_objects(BUCKET, "").await? {
            let request = Request::for_object(Method::GET, BUCKET, &listed.key);
            let tagging = client.send(&request.clone().with_query("tagging", "")).await?.get_text();
            let content = ContentState::read_from(client, request).await?;
            let (listed_size, listed_etag) = (listed.size, listed.etag);
            objects.insert(listed.key, ObjectState { listed_size, listed_etag, tagging, content });
        }
        let request = Request::new(Method::GET, format!("/{BUCKET}")).with_query("uploads", "");
        let UploadList { mut uploads } = client.send(&request).await?.parse_xml()?;
        for upload in &mut uploads {
            *upload = UploadState::read_from(client, &upload.get_upload()).await?;
        }
        let has_history = buckets.buckets.values().flatten().any(|it| it.name == HISTORY_BUCKET);
        let history = if has_history { Some(HistoryState::read_from(client).await?) } else { None };
        Ok(Self { buckets, objects, uploads, history })
    }
}

fn list_runs(body: &[u8]) -> Vec<(u8, usize)> {
    body.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}
