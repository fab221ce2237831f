//! Operations on the versions of objects.

use http::Method;
use serde::Deserialize;

use crate::{Client, Content, Payload, Request, Result};

/// A version or a delete marker.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListedVersion {
    pub key: String,
    pub version_id: String,
    pub is_latest: bool,
    /// `None` for a delete marker.
    pub size: Option<u64>,
}

#[derive(Deserialize)]
struct VersionPage {
    #[serde(rename = "$value")]
    elements: Vec<PageElement>,
}

/// Versions and delete markers are interleaved, so a page is read in document order.
#[derive(Deserialize)]
enum PageElement {
    #[serde(alias = "DeleteMarker")]
    Version(ListedVersion),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    #[serde(other)]
    Other,
}

impl Client {
    /// Sends `document` to the sub-resource `name` of `bucket`.
    pub async fn configure_bucket(&self, bucket: &str, name: &str, document: &str) -> Result<()> {
        let request = Request::new(Method::PUT, format!("/{bucket}")).with_query(name, "");
        self.send(&request.with_body(document.to_owned())).await.map(drop)
    }

    /// `status` is `Enabled` or `Suspended`.
    pub async fn set_versioning(&self, bucket: &str, status: &str) -> Result<()> {
        let document =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        self.configure_bucket(bucket, "versioning", &document).await
    }

    /// The bucket must have versioning enabled.
    pub async fn enable_object_lock(&self, bucket: &str) -> Result<()> {
        let document = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
                        </ObjectLockConfiguration>";
        self.configure_bucket(bucket, "object-lock", document).await
    }

    /// Stores an object with one request and returns its version id.
    pub async fn put_version(
        &self,
        bucket: &str,
        key: &str,
        payload: impl Into<Payload>,
    ) -> Result<String> {
        self.send_put(bucket, key, payload.into()).await?.require_header("x-amz-version-id")
    }

    /// Returns the version id of the marker.
    pub async fn add_delete_marker(&self, bucket: &str, key: &str) -> Result<String> {
        let response = self.send(&Request::for_object(Method::DELETE, bucket, key)).await?;
        response.require_header("x-amz-version-id")
    }

    /// Reads a version and compares every byte with `expected`.
    pub async fn verify_version(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        expected: Content,
    ) -> Result<()> {
        let request = Request::for_object(Method::GET, bucket, key).with_query("versionId", id);
        self.send_and_read(&request, |response| response.verify_body(expected)).await
    }

    pub async fn delete_version(&self, bucket: &str, key: &str, id: &str) -> Result<()> {
        let request = Request::for_object(Method::DELETE, bucket, key).with_query("versionId", id);
        self.send(&request).await.map(drop)
    }

    pub async fn set_legal_hold(
        &self,
        bucket: &str,
        key: &str,
        id: &str,
        is_held: bool,
    ) -> Result<()> {
        let status = if is_held { "ON" } else { "OFF" };
        let request = Request::for_object(Method::PUT, bucket, key)
            .with_query("legal-hold", "")
            .with_query("versionId", id)
            .with_body(format!("<LegalHold><Status>{status}</Status></LegalHold>"));
        self.send(&request).await.map(drop)
    }

    /// Returns all pages of ListObjectVersions, of `page_size` entries each.
    pub async fn list_versions(
        &self,
        bucket: &str,
        page_size: usize,
    ) -> Result<Vec<ListedVersion>> {
        let first_request = Request::new(Method::GET, format!("/{bucket}"))
            .with_query("versions", "")
            .with_query("max-keys", page_size);
        let (mut next, mut versions) = (Some(first_request.clone()), Vec::new());
        while let Some(request) = next.take() {
            for element in self.send(&request).await?.parse_xml::<VersionPage>()?.elements {
                let (name, marker) = match element {
                    PageElement::NextKeyMarker(marker) => ("key-marker", marker),
                    PageElement::NextVersionIdMarker(marker) => ("version-id-marker", marker),
                    PageElement::Version(version) => {
                        versions.push(version);
                        continue;
                    }
                    PageElement::Other => continue,
                };
                next = Some(next.unwrap_or_else(|| first_request.clone()).with_query(name, marker));
            }
        }
        Ok(versions)
    }
}
