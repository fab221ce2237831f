//! The hints of one member, and the order in which they are evicted.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::messages::{HintAmount, HintGrant, OfferedUpload};
use barrow_types::{MemberIndex, PartNumber, PartVersion, UploadRef};
use tokio::time::Instant;

use super::{DeliveryOutcome, Hint};
use crate::health::selection::compute_affinity;

/// A hint is discarded after this many failed deliveries, so that its shard can be rebuilt.
const MAX_FAILURE_COUNT: u8 = 3;
/// Further uploads are offered once these have been delivered.
const MAX_OFFERED_UPLOADS: usize = 1024;
/// After a delivery has timed out, nothing is offered for this long, so that other nodes rebuild the shards.
const SUSPENSION_TIME: Duration = Duration::from_secs(30);

/// Orders uploads by their affinity to the member, which is the same on every gateway. A slow member
/// loses its streams in this order too.
type UploadKey = (u64, UploadRef);

struct Entry {
    hint: Hint,
    charged_bytes: u64,
    is_sending: bool,
    failure_count: u8,
}

struct UploadHints {
    entries: BTreeMap<(PartNumber, PartVersion), Entry>,
    extended_at: Instant,
}

fn measure_entries<'a>(entries: impl Iterator<Item = &'a Entry>) -> HintAmount {
    entries.map(|entry| HintAmount { count: 1, bytes: entry.hint.get_length() }).sum()
}

pub struct HintQueue {
    member: MemberIndex,
    /// Whether the member is neither slow nor failed.
    pub is_healthy: bool,
    suspended_until: Instant,
    /// No value is empty.
    uploads: BTreeMap<UploadKey, UploadHints>,
    charged_bytes: u64,
    /// The number of entries that are not being sent.
    waiting_count: usize,
}

impl HintQueue {
    pub fn new(member: MemberIndex, is_healthy: bool) -> Self {
        Self {
            member,
            is_healthy,
            suspended_until: Instant::now(),
            uploads: BTreeMap::new(),
            charged_bytes: 0,
            waiting_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.uploads.is_empty()
    }

    pub fn is_suspended(&self) -> bool {
        Instant::now() < self.suspended_until
    }

    pub fn has_upload(&self, upload: UploadRef) -> bool {
        self.uploads.contains_key(&self.build_key(upload))
    }

    pub fn has_waiting_hint(&self) -> bool {
        self.waiting_count > 0
    }

    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    /// Measures the hints for which `is_selected` holds. It gets whether the hint is being sent.
    pub fn measure_hints(&self, is_selected: fn(bool) -> bool) -> HintAmount {
        let entries = self.uploads.values().flat_map(|upload| upload.entries.values());
        measure_entries(entries.filter(|entry| is_selected(entry.is_sending)))
    }

    fn build_key(&self, upload: UploadRef) -> UploadKey {
        // Positive floats have the order of their bits.
        (compute_affinity(upload.id, self.member).to_bits(), upload)
    }

    pub fn insert_hint(&mut self, hint: Hint, charged_bytes: u64) {
        let now = Instant::now();
        let upload = (self.uploads.entry(self.build_key(hint.upload)))
            .or_insert(UploadHints { entries: BTreeMap::new(), extended_at: now });
        upload.extended_at = now;
        upload.entries.entry((hint.part.number, hint.part.version)).or_insert_with(|| {
            self.charged_bytes += charged_bytes;
            self.waiting_count += 1;
            Entry { hint, charged_bytes, is_sending: false, failure_count: 0 }
        });
    }

    /// Removes one waiting hint of the upload with the lowest affinity, if there is one.
    pub fn evict_hint(&mut self) {
        let victim = self.uploads.iter().find_map(|(&key, upload)| {
            let (&attempt, _) = upload.entries.iter().rfind(|(_, entry)| !entry.is_sending)?;
            Some((key, attempt))
        });
        if let Some((key, attempt)) = victim {
            self.remove_waiting_hint(key, attempt);
        }
    }

    /// Removes the waiting hints of uploads that got their last one `max_age` ago or earlier.
    /// Returns their number.
    pub fn remove_expired_hints(&mut self, max_age: Duration) -> u64 {
        let mut expired = Vec::new();
        for (&key, upload) in &self.uploads {
            if upload.extended_at.elapsed() >= max_age {
                let waiting = upload.entries.iter().filter(|(_, entry)| !entry.is_sending);
                expired.extend(waiting.map(|(&attempt, _)| (key, attempt)));
            }
        }
        expired.iter().for_each(|&(key, attempt)| self.remove_waiting_hint(key, attempt));
        expired.len() as u64
    }

    fn remove_waiting_hint(&mut self, key: UploadKey, attempt: (PartNumber, PartVersion)) {
        let entries = &mut self.uploads.get_mut(&key).expect("the upload has hints").entries;
        self.charged_bytes -= entries.remove(&attempt).expect("the hint exists").charged_bytes;
        self.waiting_count -= 1;
        if entries.is_empty() {
            self.uploads.remove(&key);
        }
    }

    pub fn list_offered_uploads(&self) -> Vec<OfferedUpload> {
        let describe_upload = |(&(_, upload), hints): (&UploadKey, &UploadHints)| {
            let waiting = hints.entries.values().filter(|entry| !entry.is_sending);
            OfferedUpload {
                upload,
                part_numbers: hints.entries.keys().map(|&(number, _)| number).collect(),
                waiting: measure_entries(waiting),
            }
        };
        let upload_count = if self.is_suspended() { 0 } else { MAX_OFFERED_UPLOADS };
        self.uploads.iter().rev().take(upload_count).map(describe_upload).collect()
    }

    /// Marks the hints that `grant` permits as being sent, and returns them grouped by upload.
    pub fn start_deliveries(&mut self, grant: &HintGrant) -> Vec<Hint> {
        let mut hints = Vec::new();
        for &(upload, count) in &grant.uploads {
            let key = self.build_key(upload);
            let Some(upload_hints) = self.uploads.get_mut(&key) else { continue };
            let waiting = upload_hints.entries.values_mut().filter(|entry| !entry.is_sending);
            for entry in waiting.take(count as usize) {
                entry.is_sending = true;
                hints.push(entry.hint.clone());
            }
        }
        self.waiting_count -= hints.len();
        hints
    }

    /// Returns whether `hint` was removed. Otherwise it waits for another delivery.
    pub fn finish_delivery(&mut self, hint: &Hint, outcome: DeliveryOutcome) -> bool {
        let has_failed = matches!(outcome, DeliveryOutcome::Failed | DeliveryOutcome::TimedOut);
        if outcome == DeliveryOutcome::TimedOut {
            self.suspended_until = Instant::now() + SUSPENSION_TIME;
        }
        let key = self.build_key(hint.upload);
        let attempt = (hint.part.number, hint.part.version);
        let entry = self.uploads.get_mut(&key).and_then(|upload| upload.entries.get_mut(&attempt));
        let entry = entry.expect("a hint stays while it is sent");
        entry.is_sending = false;
        entry.failure_count += u8::from(has_failed);
        self.waiting_count += 1;
        let is_finished = !has_failed || entry.failure_count >= MAX_FAILURE_COUNT;
        if is_finished {
            self.remove_waiting_hint(key, attempt);
        }
        is_finished
    }
}
