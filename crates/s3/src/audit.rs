//! Collects what a request did, and emits it as an event with the target `audit`.
//!
//! A record is emitted when it is dropped, so a request that is cancelled has its line too.

use std::net::SocketAddr;

use barrow_config::{AccessKey, Right, S3Config};
use barrow_protocol::records::PublishedObject;
use barrow_types::{ObjectKey, VersionId};
use http::Method;
use http::request::Parts;
use parking_lot::{Mutex, MutexGuard};

use crate::admin_handler::AdminAccess;
use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::Operation;
use crate::protocol::query::Query;
use crate::protocol::stamps::find_replication_header;
use crate::protocol::versions::{
    DATE_HEADER, DELETE_MARKER_HEADER, LEGAL_HOLD_HEADER, MODE_HEADER, VERSION_HEADER,
};
use crate::request::Request;
use crate::request_id::RequestId;
use crate::response::Response;

// Longer text from a client is cut off. A byte can take 6 as an escape, and the whole line must
// stay below the 48 KiB at which the systemd journal splits it.
const MAX_DOCUMENT_LENGTH: usize = 4096;
/// Of a key or prefix. It suffices for the longest valid `BUCKET/KEY`.
const MAX_PATH_LENGTH: usize = 64 + 1024;
const MAX_TEXT_LENGTH: usize = 128;
/// A larger download also has a line when it starts, because it can last for hours and a crash
/// would lose the line at its end.
const MAX_SINGLE_LINE_DOWNLOAD_SIZE: u64 = 1 << 20;

pub(crate) struct AuditRecord {
    request_id: RequestId,
    client: SocketAddr,
    /// `None` if the HTTP parser has refused the request.
    method: Option<Method>,
    fields: Mutex<AuditFields>,
}

/// The outcomes of a request that get a line.
#[derive(Clone, Copy, Default)]
pub(crate) enum AuditLevel {
    Nothing,
    #[default]
    Errors,
    Everything,
}

impl AuditLevel {
    fn for_metadata_read(config: &S3Config) -> Self {
        if config.audit_reads { Self::Everything } else { Self::Errors }
    }
}

/// What a request reveals step by step.
#[derive(Clone, Default)]
pub(crate) struct AuditFields {
    pub level: AuditLevel,
    /// Set by an operation that records its own outcome.
    pub ignores_response: bool,
    omits_document: bool,
    /// Whether the operation promises that status 503 means no effect.
    fails_atomically: bool,
    operation: Option<&'static str>,
    /// Only set once the signature has been verified.
    access_key: Option<String>,
    /// Set if the signature was not accepted.
    claimed_access_key: Option<String>,
    bucket: Option<String>,
    key: Option<String>,
    /// The name of an admin call.
    call: Option<String>,
    prefix: Option<String>,
    version_id: Option<String>,
    pub upload_id: Option<String>,
    source: Option<String>,
    source_version_id: Option<String>,
    document: Option<String>,
    lock_mode: Option<String>,
    retain_until: Option<String>,
    legal_hold: Option<String>,
    /// Whether the request claims to come from another site.
    is_replication: bool,
    /// The signer of a request that asks to bypass governance. Its right depends on the object's key.
    bypassing_key: Option<AccessKey>,
    /// The bytes that a write has published, or that a response announces.
    size: Option<u64>,
    /// The bytes of a download's body that its connection has sent.
    pub sent_bytes: Option<u64>,
    /// Why this node has ended a download early.
    pub body_error: Option<S3Error>,
    etag: Option<String>,
    range: Option<String>,
    /// `None` if the request was cancelled.
    result: Option<Result<Effect>>,
}

/// What a successful operation reports about the version that it affected.
#[derive(Clone)]
pub(crate) struct Effect {
    pub version_id: Option<String>,
    pub is_delete_marker: bool,
}

impl AuditRecord {
    pub fn new(request_id: RequestId, client: SocketAddr, head: &Parts, config: &S3Config) -> Self {
        let is_read = head.method.is_safe();
        let level =
            if is_read { AuditLevel::for_metadata_read(config) } else { AuditLevel::Everything };
        let is_replication = find_replication_header(&head.headers).is_some();
        let fields = Mutex::new(AuditFields {
            level,
            fails_atomically: is_read,
            is_replication,
            ..Default::default()
        });
        Self { request_id, client, method: Some(head.method.clone()), fields }
    }

    pub fn lock_fields(&self) -> MutexGuard<'_, AuditFields> {
        self.fields.lock()
    }

    /// Returns the record for one key of a request with many, which then has no line of its own.
    pub fn split_off_key(&self, key: &str, version_id: Option<&str>) -> Self {
        let mut fields = self.lock_fields();
        fields.level = AuditLevel::Nothing;
        let (key, version_id) = (Some(truncate_path(key)), version_id.map(truncate_text));
        let fields =
            AuditFields { level: AuditLevel::Everything, key, version_id, ..fields.clone() }.into();
        Self { method: self.method.clone(), fields, ..*self }
    }

    pub fn emit_download_start(&self) {
        let fields = self.lock_fields();
        if fields.size > Some(MAX_SINGLE_LINE_DOWNLOAD_SIZE) {
            let fields = AuditFields { operation: Some("StartDownload"), ..fields.clone() }.into();
            drop(Self { method: self.method.clone(), fields, ..*self });
        }
    }

    pub fn record_outcome(&self, result: Result<Effect, &S3Error>) {
        self.lock_fields().result = Some(result.map_err(S3Error::clone));
    }

    pub fn record_response(&self, result: &Result<Response>) {
        let mut fields = self.lock_fields();
        if fields.ignores_response {
            return;
        }
        fields.result = Some(result.as_ref().map_err(S3Error::clone).map(|response| {
            let get_header = |name| response.headers().get(name)?.to_str().ok();
            if self.method == Some(Method::GET) {
                fields.size = get_header("content-length").and_then(|text| text.parse().ok());
                fields.etag = get_header("etag").map(|text| text.trim_matches('"').to_owned());
                fields.range = get_header("content-range").map(str::to_owned);
            }
            Effect {
                version_id: get_header(VERSION_HEADER).map(str::to_owned),
                is_delete_marker: get_header(DELETE_MARKER_HEADER) == Some("true"),
            }
        }));
    }
}

impl AuditFields {
    /// `admin_access` is set for a path under `/_barrow/`.
    pub fn set_target(
        &mut self,
        target: &ObjectKey,
        admin_access: Option<AdminAccess>,
        config: &S3Config,
    ) {
        if let Some(access) = admin_access {
            self.level = match access {
                AdminAccess::Monitor => AuditLevel::Errors,
                AdminAccess::Read => AuditLevel::for_metadata_read(config),
                AdminAccess::Change => AuditLevel::Everything,
            };
            self.operation = Some("Admin");
            self.call = target.key.rsplit('/').next().map(truncate_text);
        } else {
            [self.bucket, self.key] = [truncate_text(&target.bucket), truncate_path(&target.key)]
                .map(|name| (!name.is_empty()).then_some(name));
        }
    }

    pub fn set_query(&mut self, query: &Query) {
        [self.version_id, self.upload_id] =
            ["versionId", "uploadId"].map(|name| query.get_value(name).map(truncate_text));
        self.prefix = query.get_value("prefix").map(truncate_path);
    }

    pub fn set_claimed_key(&mut self, key_id: Option<&str>) {
        self.claimed_access_key = key_id.map(truncate_text);
    }

    pub fn set_authenticated_request(&mut self, request: &Request) {
        self.access_key = Some(request.access_key.id.clone());
        [self.lock_mode, self.retain_until, self.legal_hold] =
            [MODE_HEADER, DATE_HEADER, LEGAL_HOLD_HEADER]
                .map(|name| request.get_header(name).ok().flatten().map(truncate_text));
        let asks_for_bypass =
            request.parse_flag("x-amz-bypass-governance-retention").unwrap_or(false);
        self.bypassing_key = asks_for_bypass.then(|| request.access_key.clone());
    }

    /// Returns `None` unless the request asks to bypass governance for an object.
    fn is_bypass_granted(&self) -> Option<bool> {
        let (bucket, key) = (self.bucket.as_ref()?, self.key.as_ref()?);
        Some(self.bypassing_key.as_ref()?.has_right(bucket, key, Right::BypassGovernance))
    }

    pub fn set_operation(&mut self, operation: Operation) {
        use Operation::*;
        self.operation = Some(operation.get_name());
        self.fails_atomically |= matches!(
            operation,
            PutObject | CopyObject | CompleteMultipartUpload | DeleteObject | DeleteObjects
        );
        match operation {
            // A part changes no object, but its copy reads one.
            UploadPart => self.level = AuditLevel::Errors,
            GetObject => self.level = AuditLevel::Everything,
            CompleteMultipartUpload | DeleteObjects => {
                self.omits_document = true;
            }
            _ => {}
        }
    }

    pub fn set_published_object(&mut self, object: &PublishedObject) {
        (self.size, self.etag) = (Some(object.size), Some(object.etag.to_string()));
    }

    pub fn set_source(&mut self, source: &ObjectKey, version_id: Option<VersionId>) {
        self.source = Some(truncate_path(&source.to_string()));
        self.source_version_id = version_id.map(|id| id.to_string());
    }

    /// Whether `error` proves that the request changed nothing.
    fn is_refusal(&self, error: &S3Error) -> bool {
        match error.code {
            ErrorCode::InternalError => false,
            ErrorCode::ServiceUnavailable => self.fails_atomically,
            _ => true,
        }
    }

    /// Records the body that states a new setting, or the arguments of an admin call.
    pub fn set_document(&mut self, body: &[u8]) {
        if !self.omits_document && !body.is_empty() {
            self.document = Some(copy_prefix(&String::from_utf8_lossy(body), MAX_DOCUMENT_LENGTH));
        }
    }
}

impl Drop for AuditRecord {
    fn drop(&mut self) {
        let fields = self.fields.get_mut();
        match (fields.level, &fields.result) {
            (AuditLevel::Everything, _) | (AuditLevel::Errors, Some(Err(_))) => {}
            _ => return,
        }
        let (outcome, effect, error) = match &fields.result {
            Some(Ok(effect)) if fields.sent_bytes.is_some() && fields.sent_bytes != fields.size => {
                ("interrupted", Some(effect), fields.body_error.as_ref())
            }
            Some(Ok(effect)) => ("succeeded", Some(effect), None),
            Some(Err(error)) if fields.is_refusal(error) => ("refused", None, Some(error)),
            Some(Err(error)) => ("unknown", None, Some(error)),
            None => ("unknown", None, None),
        };
        let version_id = effect.and_then(|effect| effect.version_id.as_ref());
        tracing::info!(
            target: "audit",
            operation = fields.operation.unwrap_or("Unknown"),
            outcome,
            error = error.map(|error| error.code.to_string()),
            bucket = fields.bucket,
            key = fields.key,
            version_id = version_id.or(fields.version_id.as_ref()),
            delete_marker = effect.is_some_and(|effect| effect.is_delete_marker).then_some(true),
            upload_id = fields.upload_id,
            source = fields.source,
            source_version_id = fields.source_version_id,
            size = fields.size,
            sent_bytes = fields.sent_bytes,
            etag = fields.etag,
            range = fields.range,
            lock_mode = fields.lock_mode,
            retain_until = fields.retain_until,
            legal_hold = fields.legal_hold,
            bypass_governance = fields.is_bypass_granted(),
            replication = fields.is_replication.then_some(true),
            prefix = fields.prefix,
            call = fields.call,
            document = fields.document,
            access_key = fields.access_key,
            claimed_access_key = fields.claimed_access_key,
            client = %self.client.ip(),
            method = self.method.as_ref().map(Method::as_str),
            request_id = %self.request_id,
        );
    }
}

/// Emits the line of a request that hyper has refused with `error` before any handler saw it.
pub(crate) fn audit_unparsed_request(client: SocketAddr, error: &hyper::Error) {
    let code = match error.is_parse_too_large() {
        true => ErrorCode::RequestHeaderSectionTooLarge,
        false => ErrorCode::BadRequest,
    };
    let result = Some(Err(code.with_message(error.to_string())));
    let fields = Mutex::new(AuditFields { result, ..Default::default() });
    drop(AuditRecord { request_id: RequestId::generate(), client, method: None, fields });
}

fn truncate_text(text: &str) -> String {
    copy_prefix(text, MAX_TEXT_LENGTH)
}

fn truncate_path(path: &str) -> String {
    copy_prefix(path, MAX_PATH_LENGTH)
}

fn copy_prefix(text: &str, max_length: usize) -> String {
    text[..text.floor_char_boundary(max_length)].to_owned()
}
