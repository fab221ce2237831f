//! Copies a version that its key lacks to the export bucket, with ordinary uploads.
//!
//! The copy is named `objects/UPLOAD_ID`, because a key can already have the maximum length. The
//! entry `index/UPLOAD_ID.json` says what it was. The entry is written last, so it marks a finished
//! export. The copy has the same parts, and therefore the same ETag and checksum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_admission::{Admission, BodyOrigin};
use barrow_config::EXPORT_BUCKET;
use barrow_gateway::{
    BodyRequest, BodySource, CompleteRequest, Gateway, ListedPart, OutageDeadlines, PutRequest,
    UploadChecksum, WriteError,
};
use barrow_hashing::derive_empty_part;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AttributeChange, BucketSettings, ETagPattern, Version, WriteConditions,
};
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::{Body, BodyError, DecodedBody, PartRequest};
use barrow_types::{
    ObjectAttributes, ObjectData, ObjectInfo, ObjectKey, PartInfo, RegisterId, Retention,
    RetentionMode, UploadId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::files::{FileSearch, ObjectFiles, copy_parts_until};
use super::old_files::OldFiles;
use super::old_set::RecordSource;
use super::salvage::{Progress, SalvageState, Step};

/// The owner of the export bucket, and the creator of its uploads.
const CREATOR: &str = "salvage";
/// Repeats the [`RecordSource`] of an index entry, so that an export need not read its body.
const SOURCE_HEADER: &str = "x-amz-meta-source";
const CREATE_TIMEOUT: Duration = Duration::from_mins(1);

/// The content of `index/UPLOAD_ID.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExportIndexEntry {
    /// The key of the copy in the export bucket.
    pub object: String,
    #[serde(flatten)]
    pub key: ObjectKey,
    pub version_id: String,
    /// Whether it was the key's current version on the old disks.
    pub is_latest: bool,
    pub last_modified: String,
    pub size: u64,
    #[serde(flatten)]
    pub source: RecordSource,
}

/// The export of one version.
pub(super) struct Export<'a> {
    gateway: &'a Arc<Gateway>,
    object: &'a ObjectInfo,
    entry: ExportIndexEntry,
    object_key: ObjectKey,
    index_key: ObjectKey,
}

impl<'a> Export<'a> {
    /// `object` is that of `version`.
    pub fn new(
        gateway: &'a Arc<Gateway>,
        key: &ObjectKey,
        version: &Version,
        object: &'a ObjectInfo,
        source: RecordSource,
    ) -> Self {
        let object_key = ObjectKey::new(EXPORT_BUCKET, format!("objects/{}", object.upload_id));
        let index_key = ObjectKey::new(EXPORT_BUCKET, format!("index/{}.json", object.upload_id));
        let entry = ExportIndexEntry {
            object: object_key.key.clone(),
            key: key.clone(),
            version_id: version.label.get_version_id().to_string(),
            is_latest: version.replaced.is_none(),
            last_modified: humantime::format_rfc3339_millis(object.modified.to_system_time())
                .to_string(),
            size: object.size,
            source,
        };
        Self { gateway, object, entry, object_key, index_key }
    }

    /// Copies the version if that `is_requested`. Without a `step`, it only determines the state.
    pub async fn advance_copy(
        &self,
        old_files: &OldFiles<'_>,
        is_requested: bool,
        step: Option<&mut Step<'_>>,
    ) -> Result<Progress, StoreError> {
        let copy = self.read_object(&self.object_key).await?;
        let copy = copy.filter(|(copy, _)| copy.etag == self.object.etag);
        // The condition keeps an export from hiding another object behind its copy.
        let conditions = match &copy {
            Some((copy, _)) => WriteConditions {
                if_match: Some(ETagPattern::OneOf(vec![copy.etag.to_string()])),
                ..WriteConditions::default()
            },
            None => WriteConditions {
                if_none_match: Some(ETagPattern::Any),
                ..WriteConditions::default()
            },
        };
        let has_copy = copy.is_some_and(|(_, is_readable)| is_readable);
        let indexed_source = self.read_indexed_source().await?.filter(|_| has_copy);
        if indexed_source.is_some_and(|source| !is_requested || source >= self.entry.source) {
            return Ok((SalvageState::Exported, 0));
        } else if !is_requested {
            return Ok((SalvageState::Absent, 0));
        }
        let set = &self.gateway.get_home_set(RegisterId::for_key(&self.object_key));
        let files = match self.object.data {
            ObjectData::Sharded { manifest, .. } if !has_copy => {
                match ObjectFiles::find_old_files(old_files, set, manifest).await? {
                    FileSearch::Recoverable(files) => Some(files),
                    _ => return Ok((SalvageState::TooFewDisks, 0)),
                }
            }
            _ => None,
        };
        let Some(step) = step else {
            return Ok((SalvageState::Exportable, if has_copy { 0 } else { self.object.size }));
        };

        let (deadline, admission) = (step.begin_copy(), step.admission);
        self.create_bucket().await?;
        match (&files, &self.object.data) {
            (Some(files), _) if self.object.etag.part_count.is_some() => {
                if let Some(remaining_bytes) =
                    self.upload_parts(files, conditions, admission, deadline).await?
                {
                    return Ok((SalvageState::Exportable, remaining_bytes));
                }
            }
            (Some(files), _) => {
                files
                    .copy_body(&files.parts[0], |body| self.put_copy(body, &conditions, admission))
                    .await?
            }
            (None, ObjectData::Inline(content)) if !has_copy => {
                if let Some(part) = derive_empty_part(self.object) {
                    let id = self.open_upload().await?;
                    let body = DecodedBody::from_content(Bytes::new(), part.checksum.clone());
                    self.upload_part(id, &part, body, admission).await?;
                    self.complete_upload(id, &[part], conditions).await?
                } else {
                    let checksum = self.object.checksum.clone().map(|(_, value)| value);
                    let body = DecodedBody::from_content(content.clone(), checksum);
                    self.put_copy(body, &conditions, admission).await?
                }
            }
            (None, _) => {}
        }
        // An export from other records may have made the copy, or have opened its upload.
        let (_, record) = self.gateway.locate_key(&self.object_key).await?;
        self.update_attributes(&record.into_object().ok_or(StoreError::NoSuchKey)?.attributes)
            .await?;
        self.put_index_entry(admission).await?;
        Ok((SalvageState::Exported, 0))
    }

    /// Also returns whether the object is readable. A later loss of a set can have taken its data.
    async fn read_object(&self, key: &ObjectKey) -> Result<Option<(ObjectInfo, bool)>, StoreError> {
        let (owner, record) = self.gateway.locate_key(key).await?;
        let Some(object) = record.into_object() else { return Ok(None) };
        let availability = owner.set.check_availability(owner.register, &object).await;
        Ok(Some((object, availability == Availability::Readable)))
    }

    async fn read_indexed_source(&self) -> Result<Option<RecordSource>, StoreError> {
        let Some((entry, true)) = self.read_object(&self.index_key).await? else { return Ok(None) };
        let header = entry.attributes.headers.get(SOURCE_HEADER);
        Ok(header.and_then(|header| serde_json::from_slice(header).ok()))
    }

    /// Gives a copy that was made from less current records the version's tags and lock. It never
    /// weakens the `stored` lock, which an operator may have set.
    async fn update_attributes(&self, stored: &ObjectAttributes) -> Result<(), StoreError> {
        let ObjectAttributes { tags, lock, .. } = &self.object.attributes;
        let mut changes = Vec::new();
        if *tags != stored.tags {
            changes.push(AttributeChange::Tags(tags.clone()));
        }
        if lock.legal_hold == Some(true) && stored.lock.legal_hold != Some(true) {
            changes.push(AttributeChange::LegalHold(true));
        }
        if let Some(retention) = lock.retention.filter(|&it| Some(it) != stored.lock.retention) {
            let retention = Some(combine_retentions(retention, stored.lock.retention));
            changes.push(AttributeChange::Retention { retention, bypasses_governance: true });
        }
        for change in &changes {
            self.gateway.change_attributes(&self.object_key, None, change, None, None).await?;
        }
        Ok(())
    }

    /// The bucket has object lock, so that the copies keep their retentions and legal holds.
    async fn create_bucket(&self) -> Result<(), StoreError> {
        match self.gateway.get_bucket(EXPORT_BUCKET).await {
            Err(StoreError::NoSuchBucket) => {}
            bucket => return bucket.map(drop),
        }
        let mut settings = BucketSettings::default();
        settings.set_versioning(true)?;
        settings.set_object_lock(Default::default())?;
        self.gateway
            .create_bucket_with_settings(EXPORT_BUCKET, CREATOR, &settings, None)
            .await
            .map(drop)
    }

    async fn put_copy(
        &self,
        body: DecodedBody,
        conditions: &WriteConditions,
        admission: &Admission,
    ) -> Result<(), StoreError> {
        let request = PutRequest {
            attributes: self.object.attributes.clone(),
            conditions: conditions.clone(),
            ..PutRequest::new(self.object_key.clone())
        };
        self.put_object(request, body, admission).await
    }

    async fn put_index_entry(&self, admission: &Admission) -> Result<(), StoreError> {
        let mut content =
            serde_json::to_vec(&self.entry).expect("the entry has only strings and numbers");
        content.push(b'\n');
        let source = serde_json::to_vec(&self.entry.source).expect("the source has no map");
        let headers = BTreeMap::from([
            ("content-type".into(), Bytes::from("application/json")),
            (SOURCE_HEADER.into(), source.into()),
        ]);
        let request = PutRequest {
            attributes: ObjectAttributes { headers, ..ObjectAttributes::default() },
            ..PutRequest::new(self.index_key.clone())
        };
        self.put_object(request, DecodedBody::from_content(content.into(), None), admission).await
    }

    async fn put_object(
        &self,
        request: PutRequest,
        body: DecodedBody,
        admission: &Admission,
    ) -> Result<(), StoreError> {
        let mut source = ExportSource(body);
        self.gateway
            .put_object(request, source.create_request(admission))
            .await
            .map_err(convert_error)?;
        Ok(())
    }

    /// Uploads the missing parts until `deadline`, and returns the bytes of those that remain. If
    /// none does, it completes the upload.
    async fn upload_parts(
        &self,
        files: &ObjectFiles<'_>,
        conditions: WriteConditions,
        admission: &Admission,
        deadline: Instant,
    ) -> Result<Option<u64>, StoreError> {
        let (gateway, key) = (self.gateway, &self.object_key);
        let id = self.open_upload().await?;
        let stored = gateway.list_parts(key, id).await?.parts;
        let stored = BTreeMap::from_iter(stored.iter().map(|part| (part.number, part.md5)));
        let mut missing = files.parts.clone();
        missing.retain(|part| stored.get(&part.number) != Some(&part.md5));
        let upload_part = |part: PartInfo| async move {
            files.copy_body(&part, |body| self.upload_part(id, &part, body, admission)).await
        };
        let skipped = copy_parts_until(missing, deadline, upload_part).await?;
        if !skipped.is_empty() {
            return Ok(Some(skipped.iter().map(|part| part.size).sum()));
        }
        self.complete_upload(id, &files.parts, conditions).await.map(|()| None)
    }

    async fn upload_part(
        &self,
        id: UploadId,
        part: &PartInfo,
        body: DecodedBody,
        admission: &Admission,
    ) -> Result<(), StoreError> {
        let request = PartRequest { number: part.number, signing_time: SigningTime::Unknown };
        let mut source = ExportSource(body);
        let body = source.create_request(admission);
        let upload = self.gateway.upload_part(&self.object_key, id, request, None, body);
        upload.await.map(drop).map_err(convert_error)
    }

    async fn complete_upload(
        &self,
        id: UploadId,
        parts: &[PartInfo],
        conditions: WriteConditions,
    ) -> Result<(), StoreError> {
        let parts = parts.iter().map(ListedPart::from).collect();
        let request = CompleteRequest::new(self.object_key.clone(), id, parts);
        self.gateway.complete_upload(CompleteRequest { conditions, ..request }).await.map(drop)
    }

    /// Returns the multipart upload that an earlier call has left, or else a new one.
    async fn open_upload(&self) -> Result<UploadId, StoreError> {
        let (_, record) = self.gateway.locate_key(&self.object_key).await?;
        if let Some(upload) =
            record.get_uploads().iter().find(|upload| upload.get_settings().is_some())
        {
            return Ok(upload.id);
        }
        let checksum = self.object.checksum.as_ref().map(|(kind, value)| (*kind, value.algorithm));
        let attributes = self.object.attributes.clone();
        // The command repeats a call that fails.
        let deadlines = OutageDeadlines {
            retry: Instant::now(),
            cancellation: Instant::now() + CREATE_TIMEOUT,
        };
        self.gateway
            .create_upload(&self.object_key, attributes, checksum, CREATOR, deadlines, None)
            .await
    }
}

/// Returns `new`, unless `stored` lasts longer. A compliance retention keeps its mode.
fn combine_retentions(new: Retention, stored: Option<Retention>) -> Retention {
    match stored {
        Some(stored) if stored.until > new.until => stored,
        Some(Retention { mode: mode @ RetentionMode::Compliance, .. }) => Retention { mode, ..new },
        _ => new,
    }
}

fn convert_error(error: WriteError) -> StoreError {
    match error {
        WriteError::Refused { cause, .. } => cause.unwrap_or(StoreError::NoPermit),
        WriteError::Failed(error) => error,
    }
}

/// A body that needs no authorization.
struct ExportSource(DecodedBody);

impl ExportSource {
    fn create_request<'a>(&'a mut self, admission: &'a Admission) -> BodyRequest<'a> {
        BodyRequest { admission, attempt: 1, deadline: None, has_waited: false, source: self }
    }
}

#[async_trait]
impl BodySource for ExportSource {
    fn get_declared_length(&self) -> u64 {
        self.0.get_length()
    }

    fn get_origin(&self) -> BodyOrigin {
        BodyOrigin::default()
    }

    fn get_start_signal(&self) -> &Arc<SetOnce<()>> {
        &self.0.start_signal
    }

    async fn authorize_request(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    async fn prepare_body(&mut self, _: Option<UploadChecksum>) -> Result<(), BodyError> {
        Ok(())
    }

    fn get_body(&mut self) -> &mut dyn Body {
        &mut self.0
    }
}
