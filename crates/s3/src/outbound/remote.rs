//! The requests of replication to any S3 endpoint, in path style.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use barrow_client::{
    Client, Clock, Credentials, Error, Method, Request, Response, StatusCode, StreamingResponse,
    Upload,
};
use barrow_config::{RemoteConfig, Secret};
use barrow_delivery::{
    ListedObject, Remote, RemoteEntry, RemoteKey, RemoteObject, RemoteWrite, TargetError,
    TargetResult, WRITE_LIFETIME,
};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AttributeChange, REPLICATION_REQUEST_HEADER, RetentionStamps, SOURCE_ORDER_HEADER,
    SOURCE_VERSION_HEADER, Stamps,
};
use barrow_set_client::ObjectStream;
use barrow_signature::{decode_query, encode_component};
use barrow_types::{
    Checksum, ChecksumType, Md5Digest, ObjectAttributes, ObjectInfo, ObjectKey, ObjectLock,
    PartInfo, PartNumber, Retention, Timestamp,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{convert_status, create_client};
use crate::error::S3Error;
use crate::operations::object_lock::{HOLD_STATES, MODES, format_legal_hold, format_retention};
use crate::protocol::attributes::{METADATA_PREFIX, encode_metadata_value};
use crate::protocol::checksum::{
    ALGORITHM_HEADER, ALGORITHMS, ChecksumFields, TYPE_HEADER, get_names, get_type_name,
    parse_checksum,
};
use crate::protocol::conditions::format_part_etag;
use crate::protocol::document::{Element, get_choice_name, parse_choice, parse_document};
use crate::protocol::stamps::{
    SITE_HEADER, STAMPS_HEADER, UNIQUE_ID_HEADER, format_json, parse_stamps,
};
use crate::protocol::tags::{format_tagging, parse_tagging};
use crate::protocol::time::{format_precise_date, parse_deadline};
use crate::protocol::versions::{
    DATE_HEADER, DELETE_MARKER_HEADER, LEGAL_HOLD_HEADER, MODE_HEADER, VERSION_HEADER,
};
use crate::protocol::xml::XmlWriter;

/// A busy remote may queue a part for this long before it reads the body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A smaller body is sent without waiting a round trip for `100 Continue`.
const MIN_ANNOUNCED_SIZE: u64 = 1 << 20;
/// The first page of a key's versions is short, because other keys with its prefix follow them.
const PAGE_LENGTHS: [usize; 2] = [16, 1000];

pub struct HttpRemote {
    client: Client,
    /// The `Date` header of a recent response, and when that arrived.
    last_date: Mutex<Option<(SystemTime, Instant)>>,
}

impl HttpRemote {
    pub fn new(config: &RemoteConfig, secret: &Secret) -> Result<Self, Error> {
        let credentials = Credentials {
            access_key: config.access_key.clone(),
            secret_key: secret.expose_value().to_owned(),
            region: config.region.clone(),
        };
        let certificate = config.ca_certificate.clone();
        let client = create_client(&config.endpoint, credentials, certificate, IDLE_TIMEOUT)?;
        Ok(Self { client, last_date: Mutex::default() })
    }

    async fn send_and_record_date(&self, request: &Request) -> Result<Response, Error> {
        self.client.send(request).await.inspect(|response| self.record_date(response))
    }

    fn record_date(&self, response: &Response) {
        if let Some(Ok(date)) = response.get_header("date").map(httpdate::parse_http_date) {
            *self.last_date.lock() = Some((date, Instant::now()));
        }
    }

    /// Sends HeadObject for the version `id`, or the current one. Unless the response has a status of
    /// success, that version is absent or a delete marker.
    async fn head_object(&self, key: &ObjectKey, id: Option<&str>) -> TargetResult<Response> {
        let create_request = |method| {
            let request = create_request(method, key).with_header("x-amz-checksum-mode", "ENABLED");
            id.into_iter().fold(request, |request, id| request.with_query("versionId", id))
        };
        let request = create_request(Method::HEAD);
        let response =
            self.client.send_once(&request).and_then(StreamingResponse::read_to_end).await;
        let response = response.map_err(|error| convert_error("HeadObject", error))?;
        let status = response.status;
        // The id may be that of a delete marker, or not in the remote's format.
        let is_other_id = id.is_some()
            && matches!(status, StatusCode::METHOD_NOT_ALLOWED | StatusCode::BAD_REQUEST);
        let is_absent = status == StatusCode::NOT_FOUND || is_other_id;
        // A proxy without a route answers 404 too, but has no request id.
        if status.is_success() || (is_absent && response.get_header("x-amz-request-id").is_some()) {
            self.record_date(&response);
            return Ok(response);
        }
        // The response to a HEAD has no body that could name the cause.
        let request = create_request(Method::GET).with_header("range", "bytes=0-0");
        if status.is_client_error()
            && let Err(error) = self.client.send(&request).await
        {
            let is_confirmed =
                is_other_id || matches!(error.get_code(), "NoSuchKey" | "NoSuchVersion");
            if is_absent && is_confirmed {
                self.record_date(&response);
                return Ok(response);
            }
            return Err(convert_error("HeadObject", error));
        }
        Err(convert_status(status, format!("HeadObject: HTTP {status}")))
    }

    /// Makes the remote refuse `request` after `deadline`. That is converted with the remote's own
    /// clock, so the two sites need not agree on the time. Every error of the conversion, such as
    /// rounding or the delay of a response, makes the request expire earlier.
    fn add_deadline(&self, request: Request, deadline: Instant) -> TargetResult<Request> {
        let (date, received_at) = self.last_date.lock().ok_or_else(|| {
            TargetError::Failed("the responses of the remote have no Date header".into())
        })?;
        let expiry = date + deadline.saturating_duration_since(received_at);
        Ok(request.with_signing_time(expiry - WRITE_LIFETIME).with_lifetime(WRITE_LIFETIME))
    }

    async fn send_request(&self, operation: &str, request: &Request) -> TargetResult<Response> {
        self.send_and_record_date(request).await.map_err(|error| convert_error(operation, error))
    }

    /// Returns the root of the response, which may be an error document under status 200.
    async fn fetch_document(&self, operation: &str, request: &Request) -> TargetResult<Element> {
        let response = self.send_request(operation, request).await?;
        match response.parse_error() {
            Some(error) => Err(convert_error(operation, error)),
            None => parse_document(&response.body).map_err(convert_parse_error),
        }
    }

    async fn send_body(
        &self,
        operation: &str,
        request: Request,
        (size, md5, checksum): (u64, Md5Digest, Option<&Checksum>),
        body: ObjectStream,
    ) -> TargetResult<()> {
        let request =
            add_checksum(request.with_header("content-md5", BASE64_STANDARD.encode(md5)), checksum);
        let request =
            if size >= MIN_ANNOUNCED_SIZE { request.with_expect_continue() } else { request };
        let response =
            self.client.send_stream(request, size, body.map_err(io::Error::other).boxed()).await;
        response.map(drop).map_err(|error| convert_error(operation, error))
    }
}

#[async_trait]
impl Remote for HttpRemote {
    fn set_clock(&self, clock: Clock) {
        self.client.set_clock(clock);
    }

    async fn has_versioning(&self, bucket: &str) -> TargetResult<bool> {
        let request = Request::new(Method::GET, format!("/{bucket}")).with_query("versioning", "");
        let root = self.fetch_document("GetBucketVersioning", &request).await?;
        Ok(find_text(&root, "Status") == Some("Enabled"))
    }

    async fn has_object_lock(&self, bucket: &str) -> TargetResult<bool> {
        let request = Request::new(Method::GET, format!("/{bucket}")).with_query("object-lock", "");
        match self.client.send(&request).await {
            Ok(response) => {
                let root = parse_document(&response.body).map_err(convert_parse_error)?;
                Ok(find_text(&root, "ObjectLockEnabled") == Some("Enabled"))
            }
            Err(error) if error.get_status().is_some() && !error.is_retryable() => Ok(false),
            Err(error) => Err(convert_error("GetObjectLockConfiguration", error)),
        }
    }

    async fn find_current(&self, key: &ObjectKey) -> TargetResult<RemoteKey> {
        let response = self.head_object(key, None).await?;
        let get_header = |name| response.get_header(name);
        let current = if response.status.is_success() {
            Some(RemoteEntry::Object(parse_object(&response)?))
        } else if get_header(DELETE_MARKER_HEADER) == Some("true") {
            let stamps = parse_stamps(&response.headers).map_err(convert_parse_error)?;
            let id = get_header(VERSION_HEADER).unwrap_or("null").to_owned();
            Some(RemoteEntry::Marker { id, stamps: stamps.unwrap_or_default() })
        } else {
            None
        };
        let unique_id = get_header(UNIQUE_ID_HEADER).and_then(|id| id.parse().ok());
        let site = get_header(SITE_HEADER).and_then(|text| serde_json::from_str(text).ok());
        Ok(RemoteKey { site, current, unique_id })
    }

    async fn find_object(&self, key: &ObjectKey, id: &str) -> TargetResult<Option<RemoteObject>> {
        let response = self.head_object(key, Some(id)).await?;
        response.status.is_success().then(|| parse_object(&response)).transpose()
    }

    async fn list_versions(&self, key: &ObjectKey) -> TargetResult<Vec<ListedObject>> {
        let (mut versions, mut marker) = (Vec::new(), None::<String>);
        let mut used_markers = BTreeSet::new();
        let is_key = |text: Option<&str>| {
            let parameter = format!("key={}", text.unwrap_or_default());
            decode_query(&parameter).next().is_some_and(|(_, value)| value == key.key.as_bytes())
        };
        loop {
            let mut request = Request::new(Method::GET, format!("/{}", key.bucket))
                .with_query("versions", "")
                .with_query("encoding-type", "url")
                .with_query("prefix", &key.key)
                .with_query("max-keys", PAGE_LENGTHS[usize::from(marker.is_some())]);
            if let Some(id) = marker {
                if !used_markers.insert(id.clone()) {
                    let reason = format!("ListObjectVersions: the page after version {id} repeats");
                    return Err(TargetError::Failed(reason));
                }
                request =
                    request.with_query("key-marker", &key.key).with_query("version-id-marker", id);
            }
            let page = self.fetch_document("ListObjectVersions", &request).await?;
            let entries =
                page.children.iter().filter(|it| matches!(&*it.name, "Version" | "DeleteMarker"));
            marker = None;
            for entry in entries {
                // The key sorts before all others that start with it.
                if !is_key(find_text(entry, "Key")) {
                    return Ok(versions);
                }
                let id = get_text(entry, "VersionId")?.to_owned();
                let size = find_text(entry, "Size").filter(|_| entry.name == "Version");
                if let Some(Ok(size)) = size.map(str::parse) {
                    let etag = get_text(entry, "ETag")?.trim_matches('"').to_owned();
                    versions.push(ListedObject { id: id.clone(), size, etag });
                }
                marker = Some(id);
            }
            if marker.is_none() || find_text(&page, "IsTruncated") != Some("true") {
                return Ok(versions);
            }
        }
    }

    async fn read_range(
        &self,
        key: &ObjectKey,
        id: &str,
        range: Range<u64>,
    ) -> TargetResult<ObjectStream> {
        let request = create_request(Method::GET, key)
            .with_query("versionId", id)
            .with_header("range", format!("bytes={}-{}", range.start, range.end - 1));
        let response =
            self.client.send_once(&request).and_then(StreamingResponse::check_status).await;
        let read_chunk = |mut response: StreamingResponse| async move {
            match response.read_chunk().await {
                Ok(chunk) => Ok(chunk.map(|chunk| (chunk, response))),
                Err(error) => {
                    Err(StoreError::UnreadableRecord { reason: format!("GetObject: {error}") })
                }
            }
        };
        let response = response.map_err(|error| convert_error("GetObject", error))?;
        Ok(stream::try_unfold(response, read_chunk).boxed())
    }

    async fn read_tags(&self, key: &ObjectKey, id: &str) -> TargetResult<BTreeMap<String, String>> {
        let request =
            create_request(Method::GET, key).with_query("tagging", "").with_query("versionId", id);
        let response = self.send_request("GetObjectTagging", &request).await?;
        parse_tagging(&response.body, usize::MAX).map_err(convert_parse_error)
    }

    async fn change_attributes(
        &self,
        key: &ObjectKey,
        id: &str,
        change: &AttributeChange,
        deadline: Instant,
    ) -> TargetResult<()> {
        let (operation, subresource, xml) = match *change {
            AttributeChange::Tags(ref tags) | AttributeChange::StampedTags { ref tags, .. } => {
                ("PutObjectTagging", "tagging", format_tagging(tags))
            }
            AttributeChange::Retention { retention, .. }
            | AttributeChange::StampedRetention { retention, .. } => {
                ("PutObjectRetention", "retention", format_retention(retention))
            }
            AttributeChange::LegalHold(is_held) => {
                ("PutObjectLegalHold", "legal-hold", format_legal_hold(is_held))
            }
            AttributeChange::StampedHold(ref hold) => {
                ("PutObjectLegalHold", "legal-hold", format_legal_hold(hold.is_held()))
            }
        };
        let mut request = create_request(Method::PUT, key)
            .with_query(subresource, "")
            .with_query("versionId", id);
        let add_stamps =
            |request: Request, stamps| request.with_header(STAMPS_HEADER, format_json(&stamps));
        if let AttributeChange::Retention { bypasses_governance: true, .. }
        | AttributeChange::StampedRetention { bypasses_governance: true, .. } = change
        {
            request = request.with_header("x-amz-bypass-governance-retention", "true");
        }
        request = match change {
            AttributeChange::StampedRetention { changes, .. } => {
                let retention = RetentionStamps { changes: changes.clone(), ..Default::default() };
                add_stamps(request, Stamps { retention, ..Stamps::default() })
            }
            &AttributeChange::StampedTags { stamp, .. } => {
                add_stamps(request, Stamps { tags: stamp, ..Stamps::default() })
            }
            AttributeChange::StampedHold(hold) => {
                add_stamps(request, Stamps { hold: hold.clone(), ..Stamps::default() })
            }
            _ => request,
        };
        let document = xml.finish();
        let request =
            request.with_header("content-md5", BASE64_STANDARD.encode(Md5::digest(&document)));
        let request = self.add_deadline(request.with_body(document), deadline)?;
        self.send_request(operation, &request).await.map(drop)
    }

    async fn put_object(
        &self,
        key: &ObjectKey,
        object: &ObjectInfo,
        write: RemoteWrite<'_>,
        body: ObjectStream,
        deadline: Instant,
    ) -> TargetResult<()> {
        let request = add_attributes(create_request(Method::PUT, key), &object.attributes);
        let request = self.add_deadline(add_condition(request, write), deadline)?;
        let checksum = object.checksum.as_ref().map(|(_, checksum)| checksum);
        self.send_body("PutObject", request, (object.size, object.etag.md5, checksum), body).await
    }

    async fn add_delete_marker(
        &self,
        key: &ObjectKey,
        write: RemoteWrite<'_>,
        deadline: Instant,
    ) -> TargetResult<()> {
        let request = add_condition(create_request(Method::DELETE, key), write);
        self.send_request("DeleteObject", &self.add_deadline(request, deadline)?).await.map(drop)
    }

    async fn create_upload(&self, key: &ObjectKey, object: &ObjectInfo) -> TargetResult<String> {
        let mut request = add_attributes(create_request(Method::POST, key), &object.attributes);
        if let Some((checksum_type, checksum)) = &object.checksum {
            request = request
                .with_header(ALGORITHM_HEADER, get_names(checksum.algorithm).value)
                .with_header(TYPE_HEADER, get_type_name(*checksum_type));
        }
        let root = self
            .fetch_document("CreateMultipartUpload", &request.with_query("uploads", ""))
            .await?;
        get_text(&root, "UploadId").map(str::to_owned)
    }

    async fn list_parts(
        &self,
        key: &ObjectKey,
        upload_id: &str,
    ) -> TargetResult<BTreeMap<PartNumber, Md5Digest>> {
        let upload =
            Upload { bucket: key.bucket.clone(), key: key.key.clone(), id: upload_id.into() };
        let parts =
            self.client.list_parts(&upload).await.map_err(|it| convert_error("ListParts", it))?;
        let parse_part = |part: barrow_client::ListedPart| {
            let md5 = hex::FromHex::from_hex(part.etag.trim_matches('"')).ok()?;
            Some((part.number.try_into().ok()?, md5))
        };
        Ok(parts.into_iter().filter_map(parse_part).collect())
    }

    async fn upload_part(
        &self,
        key: &ObjectKey,
        upload_id: &str,
        part: &PartInfo,
        body: ObjectStream,
    ) -> TargetResult<()> {
        let request = create_request(Method::PUT, key).with_query("uploadId", upload_id);
        let request = request.with_query("partNumber", part.number);
        self.send_body("UploadPart", request, (part.size, part.md5, part.checksum.as_ref()), body)
            .await
    }

    async fn complete_upload(
        &self,
        key: &ObjectKey,
        upload_id: &str,
        object: &ObjectInfo,
        parts: &[PartInfo],
        write: RemoteWrite<'_>,
    ) -> TargetResult<()> {
        let mut xml = XmlWriter::new("CompleteMultipartUpload");
        for part in parts {
            xml.add_parent("Part", |xml| {
                xml.add_element("PartNumber", part.number);
                xml.add_element("ETag", format_part_etag(part));
                ChecksumFields::from_part(part.checksum.as_ref()).add_elements(xml);
            });
        }
        let request = create_request(Method::POST, key).with_query("uploadId", upload_id);
        let mut request = add_condition(request, write);
        // MinIO computes no checksum of empty parts, and would refuse any.
        if let Some((checksum_type @ ChecksumType::FullObject, checksum)) = &object.checksum
            && object.size > 0
        {
            request = add_checksum(request, Some(checksum))
                .with_header(TYPE_HEADER, get_type_name(*checksum_type));
        }
        self.fetch_document("CompleteMultipartUpload", &request.with_body(xml.finish()))
            .await
            .map(drop)
    }

    async fn abort_upload(&self, key: &ObjectKey, upload_id: &str) -> TargetResult<()> {
        let request = create_request(Method::DELETE, key).with_query("uploadId", upload_id);
        match self.send_request("AbortMultipartUpload", &request).await {
            Err(TargetError::NoSuchUpload) => Ok(()),
            result => result.map(drop),
        }
    }
}

fn create_request(method: Method, key: &ObjectKey) -> Request {
    Request::for_object(method, &key.bucket, &key.key)
        .with_header(REPLICATION_REQUEST_HEADER, "true")
}

fn add_condition(request: Request, RemoteWrite { observed, stamps }: RemoteWrite) -> Request {
    match (observed.site, observed.find_object()) {
        (Some(_), _) => {
            let request = request.with_header(STAMPS_HEADER, format_json(stamps));
            observed
                .unique_id
                .into_iter()
                .fold(request, |it, id| it.with_header(UNIQUE_ID_HEADER, id))
        }
        (None, Some(current)) => request.with_header("if-match", format!("\"{}\"", current.etag)),
        (None, None) => request.with_header("if-none-match", "*"),
    }
}

fn add_checksum(request: Request, checksum: Option<&Checksum>) -> Request {
    match ChecksumFields::from_part(checksum).value {
        Some((algorithm, text)) => request.with_header(get_names(algorithm).header, text),
        None => request,
    }
}

fn add_attributes(mut request: Request, attributes: &ObjectAttributes) -> Request {
    for (name, value) in &attributes.headers {
        let encoded = encode_metadata_value(value).filter(|_| name.starts_with(METADATA_PREFIX));
        request = request.with_raw_header(name, encoded.as_deref().unwrap_or(value));
    }
    if !attributes.tags.is_empty() {
        let format_tag =
            |(name, value)| format!("{}={}", encode_component(name), encode_component(value));
        request = request.with_header(
            "x-amz-tagging",
            Vec::from_iter(attributes.tags.iter().map(format_tag)).join("&"),
        );
    }
    if let Some(Retention { mode, until }) = attributes.lock.retention {
        request = request
            .with_header(MODE_HEADER, get_choice_name(MODES, mode))
            .with_header(DATE_HEADER, format_precise_date(until));
    }
    match attributes.lock.legal_hold {
        Some(is_held) => {
            request.with_header(LEGAL_HOLD_HEADER, get_choice_name(HOLD_STATES, is_held))
        }
        None => request,
    }
}

/// `response` is that to a HeadObject.
fn parse_object(response: &Response) -> TargetResult<RemoteObject> {
    let get_header = |name| response.get_header(name);
    let content =
        get_header("content-length").and_then(|it| it.parse().ok()).zip(get_header("etag"));
    let (size, etag) = content.ok_or_else(|| {
        TargetError::Failed("HeadObject: the response has no size or ETag".into())
    })?;
    // A composite checksum ends in the number of parts, which the ETag has too.
    let checksums = ALGORITHMS.into_iter().filter_map(|algorithm| {
        parse_checksum(algorithm, get_header(get_names(algorithm).header)?.split('-').next()?).ok()
    });
    let mode = get_header(MODE_HEADER).and_then(|text| parse_choice(MODE_HEADER, text, MODES).ok());
    let retention = mode.zip(get_header(DATE_HEADER).and_then(parse_deadline));
    let source_id = get_header(SOURCE_VERSION_HEADER).map(str::to_owned);
    // The copies of a `null` version name it by its unique id.
    let id = get_header(UNIQUE_ID_HEADER).filter(|_| source_id.is_none());
    let order = get_header(SOURCE_ORDER_HEADER).filter(|_| source_id.is_some());
    let stamps =
        Stamps { order: order.and_then(|it| it.parse().ok()).unwrap_or(0), ..Stamps::default() };
    let stamps = parse_stamps(&response.headers).map_err(convert_parse_error)?.unwrap_or(stamps);
    let modified = get_header("last-modified").and_then(|it| httpdate::parse_http_date(it).ok());
    Ok(RemoteObject {
        id: id.or(get_header(VERSION_HEADER)).unwrap_or("null").to_owned(),
        stamps: Some(stamps).filter(Stamps::is_plausible).unwrap_or_default(),
        modified: modified.map(Timestamp::from_system_time).unwrap_or_default(),
        size,
        etag: etag.trim_matches('"').to_owned(),
        checksums: checksums.collect(),
        source_id,
        has_tags: get_header("x-amz-tagging-count").is_some_and(|count| count != "0"),
        lock: ObjectLock {
            retention: retention.map(|(mode, until)| Retention { mode, until }),
            legal_hold: get_header(LEGAL_HOLD_HEADER).map(|text| text == "ON"),
        },
    })
}

fn find_text<'a>(element: &'a Element, name: &'static str) -> Option<&'a str> {
    element.select_field(name).find_text().ok().flatten()
}

fn get_text<'a>(element: &'a Element, name: &'static str) -> TargetResult<&'a str> {
    element.select_field(name).get_text().map_err(convert_parse_error)
}

fn convert_parse_error(error: S3Error) -> TargetError {
    TargetError::Failed(format!("the response is not that of an S3 server: {}", error.message))
}

fn convert_error(operation: &str, error: Error) -> TargetError {
    let message = format!("{operation}: {error}");
    match (error.get_code(), error.get_status()) {
        ("NoSuchUpload", _) => TargetError::NoSuchUpload,
        // An absent object fails `If-Match` with this code.
        ("PreconditionFailed" | "NoSuchKey", _) => TargetError::Outdated(message),
        // A remote gives this to a body that arrives too slowly.
        ("RequestTimeout", _) => TargetError::Throttled(message),
        (code, _) if code.starts_with("SlowDown") => TargetError::Throttled(message),
        (_, Some(status)) => convert_status(status, message),
        (_, None) => TargetError::Failed(message),
    }
}
