//! One key of one site: the production record, and the requests that its S3 server would serve.

use std::sync::Arc;

use barrow_protocol::records::*;
use barrow_types::{
    ETag, NodeId, ObjectAttributes, ObjectData, ObjectInfo, ObjectKey, Timestamp, VersionId,
};

use crate::targets::{RemoteEntry, RemoteKey, RemoteObject, RemoteSite, RemoteWrite};

pub const KEY: &str = "film";
/// Identifies the operation that has written an object. Only the properties read it.
const WRITE_TIME_HEADER: &str = "x-amz-meta-write-time";
/// No version is evicted, so the key's record has them all.
pub const VIEW: &NoncurrentView = &NoncurrentView { eviction_count: 0, target: None, newest: None };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteKind {
    Barrow,
    /// Barrow before cluster version 6, whose records and requests are those of release 0.5.0.
    BeforeUpgrade,
    /// It has no stamps, ids of its own format, and no condition on a delete marker.
    Minio,
}

pub struct Site {
    pub id: SiteId,
    pub kind: SiteKind,
    pub record: KeyRecord,
    pub rules: DeliveryRules,
    /// The site's clock in milliseconds, which may be wrong.
    pub now: Timestamp,
}

pub fn create_destination(target: usize) -> Destination {
    Destination { remote: target.to_string(), bucket: "masters".into() }
}

/// Returns the time of the operation that has written the original of `version`, unless it is a marker.
pub fn find_write_time(version: &Version) -> Option<u64> {
    str::from_utf8(&version.object.as_ref()?.attributes.headers[WRITE_TIME_HEADER])
        .ok()?
        .parse()
        .ok()
}

pub fn find_retention_end(version: &Version) -> Option<u64> {
    Some(version.object.as_ref()?.attributes.lock.retention?.until.0)
}

pub fn is_held(version: &Version) -> bool {
    version.object.as_ref().is_some_and(|it| it.attributes.lock.legal_hold == Some(true))
}

impl Site {
    pub fn new(id: SiteId, kind: SiteKind) -> Self {
        Self {
            id,
            kind,
            record: KeyRecord::default(),
            rules: DeliveryRules::default(),
            now: Timestamp(0),
        }
    }

    pub fn has_stamps(&self) -> bool {
        self.kind == SiteKind::Barrow
    }

    /// Oldest first.
    pub fn list_versions(&self) -> Vec<Version> {
        let updated = self.record.get_updates().iter().filter_map(|update| update.version.clone());
        let noncurrent = updated.filter(|version| version.replaced.is_some());
        let mut versions = Vec::from_iter(noncurrent.chain(self.record.copy_current()));
        versions.sort_by_key(|version| version.label.sequence);
        versions
    }

    /// Applies `change` as a gateway does, and checks the record's invariants and its stored form.
    pub fn commit_change<T>(
        &mut self,
        source: ChangeSource,
        change: impl FnOnce(&mut KeyRecord, &WritePolicy) -> T,
    ) -> T {
        let versioning = Versioning { revision: 1, status: VersioningStatus::Enabled };
        let rules = (!self.rules.replication.is_empty()).then(|| Arc::new(self.rules.clone()));
        let (site, has_stamps) = (self.id, self.has_stamps());
        let policy = WritePolicy {
            state: VersioningState { generation: 1, versioning },
            has_object_lock: true,
            now: self.now,
            delivery: DeliveryPolicy { rules, node: None, source, site, has_stamps },
            ..WritePolicy::default()
        };
        let previous = self.record.clone();
        let result = change(&mut self.record, &policy);
        self.record.check_transition(&previous).unwrap();
        result
    }

    pub fn put_rule(&mut self, target: usize, rule: Option<ReplicationRule>) {
        let mut rules = self.rules.replication.clone();
        rules.retain(|rule| rule.destination != create_destination(target));
        rules.extend(rule);
        self.rules.set_replication_rules(&rules, self.has_stamps().then_some(self.now));
    }

    /// Objects with the same `content` have the same entity tag.
    pub fn put_object(&mut self, time: u64, content: u8, mut attributes: ObjectAttributes) {
        attributes.headers.insert(WRITE_TIME_HEADER.into(), time.to_string().into());
        let etag = ETag { md5: [content; 16], part_count: None };
        let summary =
            PublishedObject { size: 1, etag, checksum: None, modified: self.now, version: None };
        let data = ObjectData::Inline(Default::default());
        let object =
            summary.into_info(barrow_types::UploadId { number: 0, nonce: 0 }, attributes, data);
        self.add_version(Some(object), ChangeSource::Client, WriteConditions::default()).unwrap();
    }

    pub fn add_version(
        &mut self,
        object: Option<ObjectInfo>,
        source: ChangeSource,
        conditions: WriteConditions,
    ) -> Result<(), KeyError> {
        let (key, nonce) = (&ObjectKey::new("masters", KEY), self.id.0);
        let (upload_id, epoch) =
            self.record.begin_put(key, nonce, self.now, NodeId(0), &conditions)?;
        let result = self.commit_change(source, |record, policy| match object {
            Some(object) => {
                let object = ObjectInfo { upload_id, modified: policy.now, ..object };
                record
                    .publish_version(epoch, Default::default(), object, &conditions, policy)
                    .map(drop)
            }
            None => {
                let request = &DeleteRequest { conditions, ..DeleteRequest::default() };
                record.delete_version(request, policy, VIEW, Some((upload_id, epoch))).map(drop)
            }
        });
        _ = self.record.abort_upload(upload_id);
        result
    }

    /// `has_stamps` is false for a sender that ignores them.
    pub fn describe_key(&self, has_stamps: bool) -> RemoteKey {
        let has_rules = !self.rules.replication.is_empty();
        let site = RemoteSite { id: self.id, has_rules, has_versioning: true };
        let current = self.record.copy_current();
        let describe = |version: &Version| match self.describe_object(version) {
            Some(object) => RemoteEntry::Object(object),
            None => {
                RemoteEntry::Marker { id: self.format_id(version), stamps: version.stamps.clone() }
            }
        };
        RemoteKey {
            site: (has_stamps && self.has_stamps()).then_some(site),
            current: current.as_ref().map(describe),
            unique_id: current.map(|version| version.label.get_unique_id()),
        }
    }

    pub fn describe_object(&self, version: &Version) -> Option<RemoteObject> {
        let object = version.object.as_ref()?;
        let order = object.attributes.headers.get(SOURCE_ORDER_HEADER);
        let order = order.map_or(0, |text| str::from_utf8(text).unwrap().parse().unwrap());
        Some(RemoteObject {
            id: self.format_id(version),
            size: object.size,
            etag: object.etag.to_string(),
            checksums: Vec::new(),
            source_id: version.find_source_id().map(str::to_owned),
            has_tags: false,
            lock: object.attributes.lock,
            modified: Timestamp(object.modified.0 / 1000 * 1000),
            stamps: match self.has_stamps() {
                true => version.stamps.clone(),
                false => Stamps { order, ..Stamps::default() },
            },
        })
    }

    pub fn find_version(&self, id: &str) -> Option<Version> {
        self.list_versions().into_iter().find(|version| self.format_id(version) == id)
    }

    /// Serves the PutObject, CompleteMultipartUpload or DeleteObject of another site.
    pub fn receive_version(
        &mut self,
        object: Option<ObjectInfo>,
        write: RemoteWrite,
    ) -> Result<(), KeyError> {
        let mut conditions = WriteConditions::default();
        match (write.observed.site, write.observed.find_object()) {
            (Some(_), _) => {
                let (stamps, expected_current) = (write.stamps.clone(), write.observed.unique_id);
                conditions.stamped_write =
                    Some(Box::new(StampedWrite { stamps, expected_current }));
            }
            _ if object.is_none() && self.kind == SiteKind::Minio => {}
            (None, Some(current)) => {
                conditions.if_match = Some(ETagPattern::OneOf(vec![current.etag.clone()]))
            }
            (None, None) => conditions.if_none_match = Some(ETagPattern::Any),
        }
        self.add_version(object, ChangeSource::Replication, conditions)
    }

    pub fn change_attributes(
        &mut self,
        id: VersionId,
        change: &AttributeChange,
        source: ChangeSource,
    ) {
        self.commit_change(source, |record, policy| {
            _ = record.change_attributes(Some(id), change, policy, VIEW)
        });
    }

    fn format_id(&self, version: &Version) -> String {
        let prefix = if self.kind == SiteKind::Minio { "minio-" } else { "" };
        format!("{prefix}{}", version.label.get_unique_id())
    }
}
