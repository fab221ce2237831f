//! Decodes a part from sources outside the set, to rebuild its shards or to copy its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_disk_types::IoClass;
use barrow_protocol::StoreError;
use barrow_protocol::messages::WriteRebuiltShard;
use barrow_types::{MemberIndex, MemberSet, PartInfo, READ_QUORUM, UploadRef};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::decoded_body::DecodedBody;
use super::diagnosis::{create_undecodable_error, find_difference};
use super::locator::{list_present, locate_wrong_blocks, select_shards};
use super::recoder::PartRecoder;
use super::shard_call::RebuiltShardWriter;
use crate::client::SetClient;
use crate::read::window::{Window, WindowShards};

/// Reads 4 MiB from each disk.
const LARGE_WINDOW_BYTES: usize = 32 << 20;

/// Returns a byte range of a shard file, or the reason why it cannot be read.
pub type RangeReader<'a> =
    Box<dyn Fn(Range<u64>) -> BoxFuture<'a, Result<Bytes, String>> + Send + Sync + 'a>;

/// One copy of the shard of `member`. Any of its blocks may be damaged.
pub struct ShardSource<'a> {
    pub member: MemberIndex,
    /// `None` for the copy on the set's own disk.
    pub read_range: Option<RangeReader<'a>>,
    /// Set while the disk is read only for blocks that the others lack. Several parts may share it.
    pub is_straggler: Arc<AtomicBool>,
}

/// The salvage of one part. It identifies a source by its index in `sources`.
pub struct PartSalvage<'a> {
    set: &'a SetClient,
    whole_part: Window,
    sources: Vec<ShardSource<'a>>,
    /// The first defect of each source that has one.
    defects: Mutex<BTreeMap<usize, String>>,
}

impl<'a> PartSalvage<'a> {
    /// How long a salvage waits for a disk that it may not need.
    pub const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(5);

    pub fn new(
        set: &'a SetClient,
        upload: UploadRef,
        part: &PartInfo,
        sources: Vec<ShardSource<'a>>,
    ) -> Self {
        let whole_part = Window { upload, part: part.clone(), range: 0..part.size };
        Self { set, whole_part, sources, defects: Mutex::default() }
    }

    /// After [`Self::write_shards`] has succeeded, every other source has the whole correct shard.
    pub fn get_defects(&self) -> BTreeMap<usize, String> {
        self.defects.lock().clone()
    }

    /// Decodes the part, checks its MD5, and returns the `targets` that have committed their shard.
    /// Each stripe needs intact blocks of 8 members.
    pub async fn write_shards(&self, targets: MemberSet) -> Result<MemberSet, StoreError> {
        self.repeat_passes(|excluded| self.run_pass(targets, None, excluded)).await
    }

    /// Decodes the part into a body, and lets `store_body` consume that. The body fails before its
    /// end unless it has the part's MD5, and `store_body` may then get another one.
    pub async fn copy_body<F: Future<Output = Result<(), StoreError>>>(
        &self,
        store_body: impl Fn(DecodedBody) -> F,
    ) -> Result<(), StoreError> {
        let run_pass = |excluded| {
            let (sender, receiver) = mpsc::channel(1);
            let storing = store_body(DecodedBody::from_part(&self.whole_part.part, receiver));
            let decoding = async move {
                let outcome = self.run_pass(MemberSet::EMPTY, Some(&sender), excluded).await?;
                if outcome.is_some() {
                    _ = sender.send(None).await;
                }
                Ok(outcome)
            };
            async move {
                match futures::join!(decoding, storing) {
                    (Ok(Some(_)) | Err(StoreError::Body), stored) => stored.map(Some),
                    (failure, _) => failure.map(|_| None),
                }
            }
        };
        self.repeat_passes(run_pass).await
    }

    /// Calls `run_pass` with the source to exclude, until the result is not `None`.
    async fn repeat_passes<T, F: Future<Output = Result<Option<T>, StoreError>>>(
        &self,
        run_pass: impl Fn(Option<usize>) -> F,
    ) -> Result<T, StoreError> {
        if let Some(output) = run_pass(None).await? {
            return Ok(output);
        }
        // One spare block detects a wrong one without locating it, so each source is excluded in turn.
        for excluded in 0..self.sources.len() {
            if let Ok(Some(output)) = run_pass(Some(excluded)).await {
                return Ok(output);
            }
        }
        Err(create_undecodable_error(&self.whole_part.part))
    }

    /// Sends the shards to `targets`, and the decoded bytes to `body`. Returns `None`, and commits
    /// nothing, if the decoded part does not have its MD5. With an `excluded` source, it also omits
    /// the blocks that the spare ones show to be wrong.
    async fn run_pass(
        &self,
        targets: MemberSet,
        body: Option<&mpsc::Sender<Option<Bytes>>>,
        excluded: Option<usize>,
    ) -> Result<Option<MemberSet>, StoreError> {
        let (set, Window { upload, part, .. }) = (self.set, &self.whole_part);
        let call =
            WriteRebuiltShard { upload: *upload, part: part.clone(), class: IoClass::Repair };
        let open_stream = |member| RebuiltShardWriter::open_stream(set, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;
        let mut recoder = PartRecoder::new(set, *upload, part);
        let (mut wrong_sources, mut unsent) = (BTreeSet::new(), Vec::new());
        let mut remainder = Some(self.whole_part.clone());
        while let Some(mut window) = remainder.filter(|window| !window.range.is_empty()) {
            remainder = window.split_off(LARGE_WINDOW_BYTES);
            let shards = match excluded {
                None => self.read_without_stragglers(&window).await,
                Some(_) => {
                    join_all((0..self.sources.len()).map(|it| self.read_shard(it, &window))).await
                }
            };
            for stripe in Vec::from_iter(window.split_stripes()) {
                send_blocks(&mut writers, &unsent).await;
                let blocks = self.read_blocks(&window, &shards, &stripe, excluded).await;
                let mut data_blocks = self.select_blocks(&stripe, &blocks, excluded)?;
                if excluded.is_some() {
                    let wrong = locate_wrong_blocks(&stripe, &data_blocks, MemberSet::EMPTY);
                    data_blocks = select_shards(&data_blocks, !wrong);
                }
                stripe.reconstruct_missing(&mut data_blocks);
                let segments = recoder.recode_window(&stripe, &data_blocks).await;
                if let Some(body) = body {
                    for chunk in stripe.extract_data(&data_blocks) {
                        body.send(Some(chunk)).await.map_err(|_| StoreError::Body)?;
                    }
                }
                let get_segment = |member| &segments[part.version.get_shard_index(member)];
                wrong_sources.extend(blocks.iter().filter_map(|(&index, block)| {
                    let segment = get_segment(self.sources[index].member);
                    find_difference(&stripe, block, segment).map(|_| index)
                }));
                unsent = targets.iter().map(|member| get_segment(member).clone()).collect();
            }
        }
        if !recoder.verify_digest().await {
            return Ok(None);
        }
        for index in wrong_sources {
            self.record_defect(index, "it does not match the MD5 of its part".into());
        }
        // A disk commits its shard when the last byte arrives.
        send_blocks(&mut writers, &unsent).await;
        Ok(Some(RebuiltShardWriter::wait_for_commits(writers).await))
    }

    /// Like [`Self::read_shard`] for each source, but omits those that lag behind 8 members.
    async fn read_without_stragglers(&self, window: &Window) -> Vec<Option<Bytes>> {
        let mut shards = vec![None; self.sources.len()];
        let mut unanswered = BTreeSet::from_iter(0..shards.len());
        let mut reads: FuturesUnordered<_> = (0..shards.len())
            .filter(|&index| !self.sources[index].is_straggler.load(Relaxed))
            .map(|index| async move { (index, self.read_shard(index, window).await) })
            .collect();
        let mut respondents = MemberSet::EMPTY;
        loop {
            match timeout(Self::STRAGGLER_TIMEOUT, reads.next()).await {
                Ok(Some((index, shard))) => {
                    shards[index] = shard;
                    unanswered.remove(&index);
                    respondents.insert(self.sources[index].member);
                }
                Err(_) if respondents.len() < READ_QUORUM => {}
                Ok(None) | Err(_) => break,
            }
        }
        for index in unanswered {
            self.sources[index].is_straggler.store(true, Relaxed);
            self.record_defect(index, "its disk has not finished a read in time".into());
        }
        shards
    }

    /// Returns the unverified blocks of `window` in the source `index`.
    async fn read_shard(&self, index: usize, window: &Window) -> Option<Bytes> {
        let ShardSource { member, read_range, is_straggler } = &self.sources[index];
        let result = match read_range {
            Some(read_range) => read_range(window.get_shard_range()).await,
            None => {
                let result = self.set.read_verified_shard(*member, window, IoClass::Repair).await;
                result.map_err(|error| error.to_string())
            }
        };
        match result {
            Ok(bytes) if bytes.len() == window.get_shard_length() => {
                is_straggler.store(false, Relaxed);
                return Some(bytes);
            }
            Ok(_) => self.record_defect(index, "it is truncated".into()),
            Err(reason) => self.record_defect(index, reason),
        }
        None
    }

    /// Returns the intact blocks of `stripe` by source. `shards` are those of `window`. One bad
    /// sector fails the read of a whole window, so a stripe that lacks blocks is read by itself.
    async fn read_blocks(
        &self,
        window: &Window,
        shards: &[Option<Bytes>],
        stripe: &Window,
        excluded: Option<usize>,
    ) -> BTreeMap<usize, Bytes> {
        let offset = (stripe.get_shard_range().start - window.get_shard_range().start) as usize;
        let extract_block = |(index, shard): (usize, &Option<Bytes>)| {
            let block = shard.as_ref()?.slice(offset..offset + stripe.get_shard_length());
            self.verify_block(index, stripe, block)
        };
        let mut blocks: BTreeMap<_, _> =
            shards.iter().enumerate().filter_map(extract_block).collect();
        if self.select_blocks(stripe, &blocks, None).is_err() {
            let read_block = |index| async move {
                self.verify_block(index, stripe, self.read_shard(index, stripe).await?)
            };
            let unread = (0..shards.len()).filter(|&index| shards[index].is_none());
            let mut reads: FuturesUnordered<_> = unread.map(read_block).collect();
            while (excluded.is_some() || self.select_blocks(stripe, &blocks, None).is_err())
                && let Some(block) = reads.next().await
            {
                blocks.extend(block);
            }
        }
        blocks
    }

    fn verify_block(&self, index: usize, stripe: &Window, block: Bytes) -> Option<(usize, Bytes)> {
        let shard_index = stripe.part.version.get_shard_index(self.sources[index].member);
        let stripe_index = stripe.get_stripes().start;
        if stripe.get_identity().verify_blocks(shard_index, stripe_index, &block).is_err() {
            self.record_defect(index, format!("block {stripe_index} is corrupt"));
            return None;
        }
        Some((index, block))
    }

    /// Returns one of `blocks` for each member. Fails unless there are 8.
    fn select_blocks(
        &self,
        stripe: &Window,
        blocks: &BTreeMap<usize, Bytes>,
        excluded: Option<usize>,
    ) -> Result<WindowShards, StoreError> {
        let mut selected = WindowShards::default();
        for (&index, block) in blocks.iter().filter(|&(&index, _)| Some(index) != excluded) {
            selected[self.sources[index].member].get_or_insert_with(|| block.clone());
        }
        match list_present(&selected).len() {
            READ_QUORUM.. => Ok(selected),
            count => Err(StoreError::UnreadableRecord {
                reason: format!(
                    "only {count} disks return an intact block of stripe {} of part {}",
                    stripe.get_stripes().start,
                    stripe.part.number
                ),
            }),
        }
    }

    fn record_defect(&self, index: usize, reason: String) {
        self.defects.lock().entry(index).or_insert(reason);
    }
}

pub(super) async fn send_blocks(writers: &mut [RebuiltShardWriter<'_>], segments: &[Vec<Bytes>]) {
    for (writer, segment) in writers.iter_mut().zip(segments) {
        writer.send_blocks(segment).await;
    }
}
