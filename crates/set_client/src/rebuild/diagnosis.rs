//! Finds the shards of a part that match their block checksums but not the part's MD5.
//!
//! A pass reads every shard, decodes the part without some of them, and compares each shard with
//! the part encoded again. Only a pass whose MD5 matches discards a shard. The spare shards suggest
//! which members the next pass excludes.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk_types::IoClass;
use barrow_erasure::{CHECKSUM_SIZE, STORED_BLOCK_SIZE, ShardSegment};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiscardWrongShard, ExpectedBlock, RecordDecoding};
use barrow_protocol::records::FileRetention;
use barrow_types::{MemberIndex, MemberSet, PartInfo, READ_QUORUM, UploadRef, mark_rare_branch};
use futures::future::join_all;
use sha2::{Digest, Sha256};

use super::RETRY_TIMEOUT;
use super::locator::{list_exclusions, list_present, locate_wrong_blocks, select_shards};
use super::recoder::PartRecoder;
use crate::client::SetClient;
use crate::read::fetch::FetchRequest;
use crate::read::window::{Window, WindowShards};

/// The pauses before each further attempt to discard a wrong shard. After them, scrub finds it again.
const DISCARD_RETRY_DELAYS_S: [u64; 7] = [5, 10, 20, 40, 120, 600, 3600];

/// The result of one pass.
#[derive(Default)]
struct Comparison {
    has_matching_md5: bool,
    /// The first differing block of each shard that differs from the part as it was decoded.
    differences: BTreeMap<MemberIndex, ExpectedBlock>,
    /// The members that the spare shards show to be wrong. Only the first pass computes them.
    suspects: MemberSet,
    /// Other members that would explain the same stripes.
    alternatives: Vec<MemberSet>,
    /// The members that returned blocks.
    respondents: MemberSet,
    /// The members that did not return every block.
    incomplete: MemberSet,
}

/// No pass has given the part's MD5.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DecodingFailure {
    /// The members that did not return every block in every pass.
    pub unread: MemberSet,
}

impl SetClient {
    /// Checks all shards of `part` against its MD5. Returns the members whose shards are wrong,
    /// or `None` if no shards give that MD5. Those members discard and repair their shards, unless
    /// the part cannot be decoded without their correct blocks.
    pub async fn discard_wrong_shards(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> Result<Option<MemberSet>, StoreError> {
        let Ok(comparison) = self.find_matching_pass(upload, part, class).await? else {
            self.report_undecodable_part(upload, part).await;
            return Ok(None);
        };
        let wrong = comparison.differences.keys().copied().collect();
        if !self.discard_differing_shards(upload, part, comparison, class).await {
            let window = Window { upload, part: part.clone(), range: 0..part.size };
            let retry = || self.clone().retry_discard(upload, part.clone());
            drop(self.resources.discard_retries.run_task(&self.environment, &window, retry));
        }
        self.record_decoding(upload, part, false).await;
        Ok(Some(wrong))
    }

    /// Like [`Self::discard_wrong_shards`], for a `part` whose failure is already logged and counted.
    /// Returns `None` if it decodes now.
    pub async fn recheck_undecodable_part(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> Result<Option<DecodingFailure>, StoreError> {
        let comparison = self.find_matching_pass(upload, part, class).await?;
        let failure = comparison.as_ref().err().copied();
        if let Ok(comparison) = comparison {
            self.discard_differing_shards(upload, part, comparison, IoClass::Repair).await;
        }
        self.record_decoding(upload, part, failure.is_some()).await;
        Ok(failure)
    }

    /// Repair may restore the other shards without reading a wrong one that was kept for them.
    async fn retry_discard(
        self,
        upload: UploadRef,
        part: PartInfo,
    ) -> Result<Option<()>, StoreError> {
        for delay_s in DISCARD_RETRY_DELAYS_S {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            if matches!(self.read_retention(upload).await, Ok(FileRetention::Nothing)) {
                break;
            }
            if let Ok(Ok(comparison)) =
                self.find_matching_pass(upload, &part, IoClass::Repair).await
                && self.discard_differing_shards(upload, &part, comparison, IoClass::Repair).await
            {
                break;
            }
        }
        // An outcome without a value lets a later diagnosis start another task.
        Ok(None)
    }

    /// Sends the result to all members, and waits briefly for those that have not failed.
    async fn record_decoding(&self, upload: UploadRef, part: &PartInfo, is_undecodable: bool) {
        let live_count = (!self.get_health().failed).len();
        let call = RecordDecoding { upload, part: part.clone(), is_undecodable };
        self.poll_members(&call, |replies| replies.len() >= live_count).await;
    }

    /// Returns whether all shards that differ in `comparison` are discarded. Its MD5 must match.
    async fn discard_differing_shards(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        comparison: Comparison,
        class: IoClass,
    ) -> bool {
        let wrong: MemberSet = comparison.differences.keys().copied().collect();
        if !wrong.is_empty() && (!comparison.incomplete - wrong).len() < READ_QUORUM {
            let remainder = self.compare_shards(upload, part, wrong, class).await;
            if !remainder.is_ok_and(|comparison| comparison.has_matching_md5) {
                return false;
            }
        }
        let discards = comparison.differences.iter().map(|(&member, expected)| {
            let expected = expected.clone();
            mark_rare_branch!("a wrong shard is discarded");
            metrics::counter!("barrow_wrong_shards_total").increment(1);
            tracing::warn!(
                disk = self.get_member_name(member),
                directory = self.get_member_directory(member),
                upload_id = %upload.id,
                part_number = part.number,
                "a shard matches its block checksums but not its part's MD5"
            );
            self.call_member(member, &DiscardWrongShard { upload, part: part.clone(), expected })
        });
        join_all(discards).await.iter().all(Result::is_ok)
    }

    /// Logs, counts and records that no shards of `part` give its digest, and returns the error for that.
    pub(crate) async fn report_undecodable_part(
        &self,
        upload: UploadRef,
        part: &PartInfo,
    ) -> StoreError {
        mark_rare_branch!("no shards of a part give its digest");
        metrics::counter!("barrow_undecodable_parts_total").increment(1);
        tracing::error!(
            set = self.id.0,
            register = hex::encode(upload.register.0),
            upload_id = %upload.id,
            part_number = part.number,
            "a part does not match its MD5, and the wrong shards cannot be identified"
        );
        self.record_decoding(upload, part, true).await;
        create_undecodable_error(part)
    }

    async fn find_matching_pass(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> Result<Result<Comparison, DecodingFailure>, StoreError> {
        let first = self.compare_shards(upload, part, MemberSet::EMPTY, class).await?;
        let mut failure = DecodingFailure { unread: first.incomplete };
        if first.has_matching_md5 || first.differences.is_empty() {
            return Ok(first.has_matching_md5.then_some(first).ok_or(failure));
        }
        // One spare shard detects a wrong block without locating it, so each member is tried too.
        let Comparison { suspects, alternatives, respondents, .. } = first;
        let others = respondents - suspects;
        let extended = others.iter().map(|member| suspects | MemberSet::from_iter([member]));
        for excluded in [suspects].into_iter().chain(alternatives).chain(extended) {
            if excluded.is_empty() || (respondents - excluded).len() < READ_QUORUM {
                continue;
            }
            match self.compare_shards(upload, part, excluded, class).await {
                Ok(comparison) if comparison.has_matching_md5 => return Ok(Ok(comparison)),
                Ok(comparison) => failure.unread = failure.unread | comparison.incomplete,
                Err(_) => failure.unread = MemberSet::ALL,
            }
        }
        Ok(Err(failure))
    }

    async fn compare_shards(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        excluded: MemberSet,
        class: IoClass,
    ) -> Result<Comparison, StoreError> {
        let mut recoder = PartRecoder::new(self, upload, part);
        let mut comparison = Comparison::default();
        let mut reachable = !self.get_health().failed;
        for window in Window::split_range(upload, part.clone(), 0..part.size) {
            let stored = self.fetch_all_shards(&window, &mut reachable, class).await;
            let present = list_present(&stored);
            comparison.respondents = comparison.respondents | present;
            comparison.incomplete = comparison.incomplete | !present;

            let mut decoded = select_shards(&stored, !excluded);
            if (present - excluded).len() >= READ_QUORUM {
                window.reconstruct_missing(&mut decoded);
            } else {
                // Each stripe may still have 8 intact blocks.
                let request = FetchRequest {
                    window: window.clone(),
                    sources: !excluded,
                    holders: present,
                    class,
                    retry_timeout: RETRY_TIMEOUT,
                };
                decoded = self.fetch_window(&request).await?;
            }

            let segments = recoder.recode_window(&window, &decoded).await;
            let mut has_difference = false;
            for (member, blocks) in stored.iter().enumerate() {
                let segment = &segments[part.version.get_shard_index(member)];
                if let Some(blocks) = blocks
                    && let Some(expected) = find_difference(&window, blocks, segment)
                {
                    comparison.differences.entry(member).or_insert(expected);
                    has_difference = true;
                }
            }
            if has_difference && excluded.is_empty() {
                extend_suspects(&mut comparison, &window, &stored).await;
            }
        }
        comparison.has_matching_md5 = recoder.verify_digest().await;
        Ok(comparison)
    }
}

pub(crate) fn create_undecodable_error(part: &PartInfo) -> StoreError {
    let reason = format!("the shards of part {} do not decode to its MD5", part.number);
    StoreError::UnreadableRecord { reason }
}

/// Returns the first block in which the `stored` bytes of a shard differ from `expected`.
/// It ignores the checksums, which depend on the cluster version that wrote the shard.
pub(super) fn find_difference(
    window: &Window,
    stored: &[u8],
    expected: &ShardSegment,
) -> Option<ExpectedBlock> {
    let expected = expected.concat();
    let blocks = expected.chunks(STORED_BLOCK_SIZE).map(|it| &it[..it.len() - CHECKSUM_SIZE]);
    let pairs = stored.chunks(STORED_BLOCK_SIZE).zip(blocks);
    let (index, (_, block)) =
        pairs.enumerate().find(|(_, (stored, expected))| !stored.starts_with(expected))?;
    let start = window.get_shard_range().start + (index * STORED_BLOCK_SIZE) as u64;
    Some(ExpectedBlock {
        range: start..start + block.len() as u64,
        sha256: Sha256::digest(block).into(),
    })
}

async fn extend_suspects(comparison: &mut Comparison, window: &Window, shards: &WindowShards) {
    for (index, stripe) in window.split_stripes().enumerate() {
        let start = index * STORED_BLOCK_SIZE;
        let range = start..start + stripe.get_shard_length();
        let blocks = shards.each_ref().map(|shard| Some(shard.as_ref()?.slice(range.clone())));
        let wrong = locate_wrong_blocks(&stripe, &blocks, comparison.suspects);
        if !(wrong - comparison.suspects).is_empty() {
            let others = list_exclusions(&stripe, &blocks).filter(|&it| !(wrong - it).is_empty());
            comparison.alternatives.extend(others);
            comparison.suspects = comparison.suspects | wrong;
        }
        // A search can decode the stripe 300 times.
        tokio::task::yield_now().await;
    }
}
