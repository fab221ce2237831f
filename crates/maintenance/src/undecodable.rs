//! Keeps a disk's list of undecodable parts true.
//!
//! A part leaves the list once it is garbage, or once it decodes, as after the return of a disk. A
//! recheck tells all members its result, so a replaced disk learns of the part too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::records::FileRetention;
use barrow_types::{ManifestHash, MemberSet, PartInfo, UploadRef};
use tokio::time::{Instant, sleep};

use crate::maintained::MaintainedReplica;

const MIN_PAUSE: Duration = Duration::from_secs(10);
/// A pass is followed by a pause of this multiple of its duration, because all 12 members make one.
const PAUSE_FACTOR: u32 = 100;
const MAX_PAUSE: Duration = Duration::from_hours(1);

impl MaintainedReplica {
    /// Runs while the disk is open.
    pub(crate) async fn run_decoding_checks(self: Arc<Self>) {
        let worker = self.workers.register_worker("decoding-checks");
        let (mut pause, mut failed) = (Duration::ZERO, MemberSet::EMPTY);
        loop {
            self.disk.wait_for_findings(|findings| !findings.undecodable_parts.is_empty()).await;
            self.wait_for_next_pass(pause, failed).await;
            failed = self.set.get_health().failed;
            let started_at = Instant::now();
            for (upload, parts) in self.disk.list_undecodable_parts() {
                self.recheck_parts(upload, parts).await;
            }
            worker.track_run(self.disk.store_findings()).await;
            pause = match self.disk.list_undecodable_parts().is_empty() {
                true => Duration::ZERO,
                false => (started_at.elapsed() * PAUSE_FACTOR).min(MAX_PAUSE),
            };
        }
    }

    /// Ends `pause` early if a member returns that has failed during it, or is among `failed`.
    async fn wait_for_next_pass(&self, pause: Duration, mut failed: MemberSet) {
        let deadline = Instant::now() + pause;
        loop {
            failed = failed | self.set.get_health().failed;
            sleep(MIN_PAUSE + self.environment.generate_jitter(MIN_PAUSE)).await;
            if Instant::now() >= deadline || !(failed - self.set.get_health().failed).is_empty() {
                return;
            }
        }
    }

    async fn recheck_parts(&self, upload: UploadRef, parts: BTreeSet<PartInfo>) {
        for part in parts {
            let retention = self.set.read_retention(upload).await;
            let is_garbage = match retention {
                Ok(FileRetention::Nothing) => true,
                Ok(FileRetention::Manifest(hash)) => {
                    self.is_part_omitted(upload, hash, &part).await
                }
                Ok(FileRetention::All) | Err(_) => false,
            };
            if is_garbage {
                self.disk.set_part_undecodable(upload, part, false);
                continue;
            }
            let result = self.set.recheck_undecodable_part(upload, &part, IoClass::Scrub).await;
            // One part suffices to report an object, but an open upload may have replaced `part`.
            if result != Ok(None) && !matches!(retention, Ok(FileRetention::All)) {
                break;
            }
        }
    }

    /// Returns whether the manifest `hash` is known to lack `part`, as after its replacement.
    pub(crate) async fn is_part_omitted(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
        part: &PartInfo,
    ) -> bool {
        self.set.load_manifest(upload, hash).await.is_ok_and(|it| !it.parts.contains(part))
    }
}
