//! ListObjects, ListObjectsV2, ListObjectVersions and ListMultipartUploads.

use barrow_gateway::{ListEntry, ListPage, ListRequest, ListedVersion};
use barrow_protocol::StoreError;
use barrow_protocol::records::ObjectSummary;
use barrow_signature::encode_path;
use barrow_types::UploadId;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use super::multipart::add_upload_elements;
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::conditions::format_etag;
use crate::protocol::query::parse_page_size;
use crate::protocol::time::{format_iso_date, format_object_date, format_precise_date};
use crate::protocol::values::{parse_flag, parse_keyword};
use crate::protocol::versions::parse_version_id;
use crate::protocol::xml::{XmlWriter, is_representable};
use crate::request::Request;
use crate::response::{Response, respond_with_xml};

/// Waits through a short outage, during which the request's key may be revoked.
async fn read_page<T, F: Future<Output = Result<T, StoreError>>>(
    request: &Request,
    read: impl Fn() -> F,
) -> Result<T> {
    let mut key_check = request.record_key_check();
    let page = request.wait_for_listing(read).await?;
    key_check.repeat_before_read().await?;
    Ok(page)
}

pub async fn list_objects(request: &Request) -> Result<Response> {
    let listing = Listing::parse(request, "marker", "max-keys")?;
    let page = read_page(request, || request.get_gateway().list_objects(&listing.request)).await?;
    let ListRequest { bucket, prefix, start_after, limit, .. } = &listing.request;

    let mut xml = XmlWriter::new("ListBucketResult");
    xml.add_element("Name", bucket);
    if !request.profile.decodes_listed_prefix && is_representable(prefix) {
        xml.add_element("Prefix", prefix);
    } else {
        listing.add_name(&mut xml, "Prefix", prefix);
    }
    listing.add_name(&mut xml, "Marker", start_after);
    xml.add_element("MaxKeys", limit);
    if let Some(entry) = get_continuation_entry(&page) {
        listing.add_name(&mut xml, "NextMarker", entry.get_name());
    }
    listing.add_page(
        &mut xml,
        &page,
        |_| "Contents",
        |xml, object| {
            add_object_elements(request, xml, object);
            xml.add_account("Owner");
        },
    );
    Ok(respond_with_xml(xml))
}

pub async fn list_objects_v2(request: &Request) -> Result<Response> {
    let mut listing = Listing::parse(request, "start-after", "max-keys")?;
    let includes_owner = parse_flag("fetch-owner", request.query.get_value("fetch-owner"))?;
    let token = request.query.get_value("continuation-token");
    if let Some(token) = token.filter(|token| !token.is_empty()) {
        let name = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|name| name.try_into().ok());
        listing.request.start_after =
            name.ok_or_else(|| S3Error::from_invalid_value("continuation-token", token))?;
    }
    let page = read_page(request, || request.get_gateway().list_objects(&listing.request)).await?;

    let mut xml = XmlWriter::new("ListBucketResult");
    xml.add_element("Name", &listing.request.bucket);
    listing.add_name(&mut xml, "Prefix", &listing.request.prefix);
    if let Some(start_after) = request.query.get_value("start-after") {
        listing.add_name(&mut xml, "StartAfter", start_after);
    }
    xml.add_optional("ContinuationToken", token);
    if let Some(entry) = get_continuation_entry(&page) {
        xml.add_element("NextContinuationToken", BASE64_URL_SAFE_NO_PAD.encode(entry.get_name()));
    }
    xml.add_element("KeyCount", page.entries.len());
    xml.add_element("MaxKeys", listing.request.limit);
    listing.add_page(
        &mut xml,
        &page,
        |_| "Contents",
        |xml, object| {
            add_object_elements(request, xml, object);
            if includes_owner {
                xml.add_account("Owner");
            }
        },
    );
    Ok(respond_with_xml(xml))
}

pub async fn list_object_versions(request: &Request) -> Result<Response> {
    let listing = Listing::parse(request, "key-marker", "max-keys")?;
    let marker_text = request.query.get_value("version-id-marker").filter(|text| !text.is_empty());
    let marker = parse_version_id("version-id-marker", marker_text)?;
    if marker.is_some() && listing.request.start_after.is_empty() {
        let message = "version-id-marker needs a key-marker.";
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    let page = read_page(request, || request.get_gateway().list_versions(&listing.request, marker))
        .await?;

    let mut xml = XmlWriter::new("ListVersionsResult");
    xml.add_element("Name", &listing.request.bucket);
    listing.add_name(&mut xml, "Prefix", &listing.request.prefix);
    listing.add_name(&mut xml, "KeyMarker", &listing.request.start_after);
    xml.add_element("VersionIdMarker", marker_text.unwrap_or_default());
    if let Some(entry) = get_continuation_entry(&page) {
        listing.add_name(&mut xml, "NextKeyMarker", entry.get_name());
        if let ListEntry::Key(_, version) = entry {
            xml.add_element("NextVersionIdMarker", version.marker);
        }
    }
    xml.add_element("MaxKeys", listing.request.limit);
    let get_element =
        |version: &ListedVersion| if version.object.is_some() { "Version" } else { "DeleteMarker" };
    listing.add_page(&mut xml, &page, get_element, |xml, version| {
        xml.add_element("VersionId", version.id);
        xml.add_element("IsLatest", version.is_latest);
        // Tools merge versions and delete markers by their dates, and rclone names versions by them.
        xml.add_element("LastModified", format_precise_date(version.modified));
        if let Some(object) = &version.object {
            add_content_elements(xml, object);
        }
        xml.add_account("Owner");
    });
    Ok(respond_with_xml(xml))
}

pub async fn list_uploads(request: &Request) -> Result<Response> {
    // s3cmd spells the markers like the elements of the response.
    let (key_name, id_name) = match request.query.contains("KeyMarker") {
        true => ("KeyMarker", "UploadIdMarker"),
        false => ("key-marker", "upload-id-marker"),
    };
    let listing = Listing::parse(request, key_name, "max-uploads")?;
    let id_text = request.query.get_value(id_name).unwrap_or_default();
    let id_marker = (!id_text.is_empty()).then(|| id_text.parse::<UploadId>()).transpose();
    let id_marker = id_marker.map_err(|_| S3Error::from_invalid_value(id_name, id_text))?;
    let page =
        read_page(request, || request.get_gateway().list_uploads(&listing.request, id_marker))
            .await?;

    let mut xml = XmlWriter::new("ListMultipartUploadsResult");
    xml.add_element("Bucket", &listing.request.bucket);
    listing.add_name(&mut xml, "Prefix", &listing.request.prefix);
    listing.add_name(&mut xml, "KeyMarker", &listing.request.start_after);
    xml.add_element("UploadIdMarker", id_text);
    if let Some(entry) = get_continuation_entry(&page) {
        listing.add_name(&mut xml, "NextKeyMarker", entry.get_name());
        if let ListEntry::Key(_, upload) = entry {
            xml.add_element("NextUploadIdMarker", upload.id);
        }
    }
    xml.add_element("MaxUploads", listing.request.limit);
    listing.add_page(
        &mut xml,
        &page,
        |_| "Upload",
        |xml, upload| {
            xml.add_element("UploadId", upload.id);
            xml.add_element("Initiated", format_iso_date(upload.initiated));
            add_upload_elements(xml, upload.checksum);
        },
    );
    Ok(respond_with_xml(xml))
}

/// The arguments that all listings share.
struct Listing {
    request: ListRequest,
    /// Whether the client asked for `encoding-type=url`.
    encodes_names: bool,
}

impl Listing {
    fn parse(request: &Request, marker_name: &str, limit_name: &str) -> Result<Self> {
        let query = &request.query;
        let get_text = |name| query.get_value(name).unwrap_or_default().to_owned();
        let encoding = query.get_value("encoding-type");
        let encodes_names = parse_keyword("encoding-type", encoding, &[("url", ())])?.is_some();
        let request = ListRequest {
            bucket: request.target.bucket.clone(),
            prefix: get_text("prefix"),
            delimiter: get_text("delimiter"),
            start_after: get_text(marker_name),
            limit: parse_page_size(limit_name, query.get_value(limit_name))?,
        };
        Ok(Self { request, encodes_names })
    }

    /// Adds an element that holds a key or a part of one.
    fn add_name(&self, xml: &mut XmlWriter, element: &'static str, name: &str) {
        if self.encodes_names {
            xml.add_element(element, encode_path(name));
        } else {
            xml.add_element(element, name);
        }
    }

    /// Adds one element for each key of `page`, and then the common prefixes.
    fn add_page<T>(
        &self,
        xml: &mut XmlWriter,
        page: &ListPage<T>,
        get_element: fn(&T) -> &'static str,
        add_details: impl Fn(&mut XmlWriter, &T),
    ) {
        if !self.request.delimiter.is_empty() {
            self.add_name(xml, "Delimiter", &self.request.delimiter);
        }
        xml.add_optional("EncodingType", self.encodes_names.then_some("url"));
        xml.add_element("IsTruncated", page.is_truncated);
        let mut prefixes = Vec::new();
        for entry in &page.entries {
            match entry {
                ListEntry::Key(key, summary) => xml.add_parent(get_element(summary), |xml| {
                    self.add_name(xml, "Key", key);
                    add_details(xml, summary);
                }),
                ListEntry::CommonPrefix(prefix) => prefixes.push(prefix),
            }
        }
        for prefix in prefixes {
            xml.add_parent("CommonPrefixes", |xml| self.add_name(xml, "Prefix", prefix));
        }
    }
}

/// Returns the entry after which the next page starts, if there is a next page.
fn get_continuation_entry<T>(page: &ListPage<T>) -> Option<&ListEntry<T>> {
    page.entries.last().filter(|_| page.is_truncated)
}

fn add_object_elements(request: &Request, xml: &mut XmlWriter, object: &ObjectSummary) {
    xml.add_element("LastModified", format_object_date(object.modified, request.profile));
    add_content_elements(xml, object);
}

fn add_content_elements(xml: &mut XmlWriter, object: &ObjectSummary) {
    xml.add_element("ETag", format_etag(object.etag));
    xml.add_element("Size", object.size);
    xml.add_storage_class();
    xml.add_checksum_kind(object.checksum);
}
