//! The bytes that clients have sent, and which of them the cluster has acknowledged.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::{Context, Result};
use barrow_linearizability::ContentId;
use barrow_types::{ETag, Md5Digest, ObjectKey, PartNumber, UploadId};
use md5::{Digest, Md5};
use tokio::time::Instant;

use crate::client::Payload;

/// No larger object is stored in its register.
const MAX_INLINE_SIZE: usize = 12 << 10;

/// An object that a client has tried to publish.
#[derive(Clone)]
pub struct Content {
    pub id: ContentId,
    pub etag: ETag,
    pub parts: Vec<Payload>,
    /// When its first byte was sent.
    pub start: Instant,
}

impl Content {
    pub fn is_inline(&self) -> bool {
        self.etag.part_count.is_none() && self.parts[0].bytes.len() <= MAX_INLINE_SIZE
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.parts.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat()
    }
}

/// An acknowledged part of an object or of an open upload. No other part has its MD5.
#[derive(Clone, Debug, PartialEq)]
pub struct StoredBody {
    pub key: ObjectKey,
    pub md5: Md5Digest,
    /// `None` if the publication of its object was acknowledged.
    pub part: Option<(UploadId, PartNumber)>,
    pub is_inline: bool,
    pub acknowledgement_time: Instant,
}

#[derive(Default)]
pub struct Contents {
    objects: RefCell<Vec<Content>>,
    /// Includes those that have been deleted since, but no part that its client is replacing.
    pub stored_bodies: RefCell<Vec<StoredBody>>,
    /// The bodies whose latest UploadPart is running or has failed.
    unacknowledged_parts: RefCell<BTreeSet<Md5Digest>>,
}

impl Contents {
    pub fn add_single_part(&self, payload: Payload) -> Content {
        self.add_content(ETag { md5: payload.md5, part_count: None }, vec![payload], Instant::now())
    }

    pub fn add_multipart(&self, parts: &[Payload], start: Instant) -> Content {
        let md5 = Md5::digest(parts.iter().flat_map(|part| part.md5).collect::<Vec<_>>()).into();
        self.add_content(ETag { md5, part_count: Some(parts.len() as u16) }, parts.to_vec(), start)
    }

    fn add_content(&self, etag: ETag, parts: Vec<Payload>, start: Instant) -> Content {
        self.find_content(etag).unwrap_or_else(|_| {
            let content = Content { id: self.objects.borrow().len(), etag, parts, start };
            self.objects.borrow_mut().push(content.clone());
            content
        })
    }

    pub fn find_content(&self, etag: ETag) -> Result<Content> {
        let content = self.objects.borrow().iter().find(|content| content.etag == etag).cloned();
        content.with_context(|| format!("no client tried to publish ETag {etag}"))
    }

    /// A body with the `repeated` MD5 stays, because its repetition does not replace it.
    pub fn forget_part(&self, id: UploadId, number: PartNumber, repeated: Option<Md5Digest>) {
        let is_kept =
            |body: &StoredBody| body.part != Some((id, number)) || Some(body.md5) == repeated;
        self.stored_bodies.borrow_mut().retain(is_kept);
        self.unacknowledged_parts.borrow_mut().extend(repeated);
    }

    /// Returns whether a repetition of the part `body` can have replaced its attempt after `time`.
    pub fn is_repeated_after(&self, body: &StoredBody, time: Instant) -> bool {
        let is_repetition = |it: &StoredBody| {
            (it.md5, it.part) == (body.md5, body.part) && it.acknowledgement_time > time
        };
        body.part.is_some()
            && (self.unacknowledged_parts.borrow().contains(&body.md5)
                || self.stored_bodies.borrow().iter().any(is_repetition))
    }

    pub fn record_acknowledgement(
        &self,
        key: &ObjectKey,
        payload: &Payload,
        part: Option<(UploadId, PartNumber)>,
        is_inline: bool,
    ) {
        let (key, acknowledgement_time) = (key.clone(), Instant::now());
        let body = StoredBody { key, md5: payload.md5, part, is_inline, acknowledgement_time };
        self.stored_bodies.borrow_mut().push(body);
        self.unacknowledged_parts.borrow_mut().remove(&payload.md5);
    }
}
