//! Keeps wrong shards, whose blocks match their checksums, from reaching a reader.
//!
//! A window is checked before any of its bytes is returned. A check at the end of a part would be
//! too late, because many clients keep what they have and resume a broken download from there.
//!
//! | Window | Evidence |
//! |---|---|
//! | A whole part that has a CRC | That CRC |
//! | Any other | The cross-checksums that other shards store |
//! | If those are absent or differ | The agreement of at least 11 shards |
//! | With fewer shards | The digest of the whole part, through the CRCs of its stripes |

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use barrow_erasure::compute_crc32c;
use barrow_protocol::StoreError;
use barrow_types::{MemberSet, READ_QUORUM, mark_rare_branch};
use bytes::Bytes;

use super::fetch::FetchRequest;
use super::part_hasher::{PartHasher, find_crc};
use super::window::{BlockCrcs, STANDARD_WINDOW_BYTES, Window, WindowShards};
use crate::client::SetClient;
use crate::rebuild::diagnosis::create_undecodable_error;
use crate::rebuild::locator::list_present;

/// Reads 4 MiB from each disk, which a slow one still finishes before the read times out.
const MAX_PASS_WINDOW_BYTES: usize = 32 << 20;

/// Each spare shard detects one wrong shard, because the errors of more can cancel.
const MIN_AGREEING_SHARD_COUNT: usize = READ_QUORUM + 3;

/// The CRC of each stripe of a part that has matched its digest.
pub type StripeCrcs = Arc<[u32]>;

impl SetClient {
    /// Returns the bytes of `request.window`. It reads around wrong shards, and has them repaired.
    ///
    /// The windows of one reader share `uses_cross_checksums`. Once those have failed, as for an
    /// object of an earlier release, later windows request all shards at once.
    pub(crate) async fn fetch_correct_data(
        &self,
        mut request: FetchRequest,
        uses_cross_checksums: &AtomicBool,
    ) -> Result<Vec<Bytes>, StoreError> {
        let window = request.window.clone();
        let mut received = WindowShards::default();
        if !has_own_crc(&window) && uses_cross_checksums.load(Ordering::Relaxed) {
            let required = window.get_cross_check_members();
            let mut crcs = BlockCrcs::default();
            let fetch = self.fetch_from_members(&request, required, Some(&mut crcs));
            if let Some(mut shards) = fetch.await? {
                received = shards.clone();
                if !(required - list_present(&shards)).is_empty() {
                    window.reconstruct_missing(&mut shards);
                }
                if window.matches_cross_checksums(&shards, &crcs) {
                    return Ok(window.extract_data(&shards));
                }
                uses_cross_checksums.store(false, Ordering::Relaxed);
            }
        }
        request.window = window.extend_to_stripes();
        let mut shards = self.fetch_checked_shards(&request, received).await?;
        if shards.is_none()
            && let Some(wrong) = self.find_wrong_members(&request).await?
        {
            mark_rare_branch!("a read avoids a wrong shard");
            request.sources = request.sources - wrong;
            shards = self.fetch_checked_shards(&request, WindowShards::default()).await?;
        }
        Ok(window.extract_data(&shards.ok_or_else(|| create_undecodable_error(&window.part))?))
    }

    /// Returns the data shards of a window of whole stripes, or `None` if a shard is wrong.
    async fn fetch_checked_shards(
        &self,
        request: &FetchRequest,
        received: WindowShards,
    ) -> Result<Option<WindowShards>, StoreError> {
        let window @ Window { part, .. } = &request.window;
        let needs_spare = !has_own_crc(window);
        let mut shards = self.fetch_shards(request, received, needs_spare).await?;
        let shard_count = list_present(&shards).len();
        let has_spare = needs_spare && shard_count > READ_QUORUM;
        if has_spare && !window.is_codeword(&shards) {
            return Ok(None);
        }
        window.reconstruct_missing(&mut shards);
        let is_correct = if has_spare
            && (shard_count >= MIN_AGREEING_SHARD_COUNT
                || window.matches_cross_checksums(&shards, &BlockCrcs::default()))
        {
            true
        } else if window.is_whole_part() {
            let mut hasher = PartHasher::new(&self.environment, part);
            hasher.append_chunks(window.extract_data(&shards)).await;
            hasher.matches_part(part).await
        } else {
            self.load_stripe_crcs(request).await?.is_some_and(|expected| {
                expected[window.get_stripes().start as usize..]
                    .starts_with(&compute_stripe_crcs(window, &shards))
            })
        };
        Ok(is_correct.then_some(shards))
    }

    /// Shares [`Self::read_stripe_crcs`] with the other readers of the part.
    async fn load_stripe_crcs(
        &self,
        request: &FetchRequest,
    ) -> Result<Option<StripeCrcs>, StoreError> {
        loop {
            let mut is_own_task = false;
            let read = || {
                is_own_task = true;
                self.clone().read_stripe_crcs(request.clone())
            };
            let crcs = self
                .resources
                .stripe_crcs
                .run_task(&self.environment, &request.window, read)
                .await?;
            // Another reader's task may have used a wrong shard that `request.sources` excludes.
            if crcs.is_some() || is_own_task || request.sources == MemberSet::ALL {
                return Ok(crcs);
            }
        }
    }

    /// Reads the whole part of `request`. Returns `None` if it does not match its digest.
    async fn read_stripe_crcs(
        self,
        mut request: FetchRequest,
    ) -> Result<Option<StripeCrcs>, StoreError> {
        mark_rare_branch!("a read with too few spare shards checks the whole part");
        metrics::counter!("barrow_read_whole_part_checks_total").increment(1);
        let Window { upload, part, .. } = request.window.clone();
        let _lease = self.hold_lease(upload);
        let (mut hasher, mut crcs) = (PartHasher::new(&self.environment, &part), Vec::new());
        let mut remainder = Some(Window { upload, part: part.clone(), range: 0..part.size });
        while let Some(mut window) = remainder.take() {
            let _reservation = self.resources.read_budget.reserve_bytes(self.id, |headroom| {
                // A client waits for the whole pass, and each window costs a busy disk's latency.
                let size =
                    headroom.large_window_bytes.clamp(STANDARD_WINDOW_BYTES, MAX_PASS_WINDOW_BYTES);
                remainder = window.split_off(size.min(headroom.demand_bytes));
                Some(window.get_memory_size())
            });
            request.window = window;
            let shards = self.fetch_window(&request).await?;
            crcs.extend(compute_stripe_crcs(&request.window, &shards));
            hasher.append_chunks(request.window.extract_data(&shards)).await;
        }
        Ok(hasher.matches_part(&part).await.then(|| crcs.into()))
    }

    async fn find_wrong_members(
        &self,
        FetchRequest { window, class, .. }: &FetchRequest,
    ) -> Result<Option<MemberSet>, StoreError> {
        let (set, class, Window { upload, part, .. }) = (self.clone(), *class, window.clone());
        let diagnose = || async move {
            let _lease = set.hold_lease(upload);
            set.discard_wrong_shards(upload, &part, class).await
        };
        let diagnoses = &self.resources.diagnoses;
        let result = diagnoses.run_task(&self.environment, window, diagnose).await;
        diagnoses.forget_result(window);
        result
    }
}

fn has_own_crc(window: &Window) -> bool {
    window.is_whole_part() && find_crc(&window.part).is_some()
}

/// The polynomial differs from that of the block checksums, so no error is invisible to both.
fn compute_stripe_crcs(window: &Window, shards: &WindowShards) -> Vec<u32> {
    window.extract_data(shards).chunks(READ_QUORUM).map(compute_crc32c).collect()
}
